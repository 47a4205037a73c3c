package io.stitchgraph.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * A blocking connection to this process's own HTTP server, which always sends Content-Length. A library client would
 * take compiler time from the server's classes, and Netty's would distort their type profiles.
 */
final class LoopbackConnection implements Closeable {
    private static final int TIMEOUT_MILLIS = 3000;
    private static final int MAX_RESPONSE_BYTES = 32 << 10;
    private static final String LENGTH_HEADER = "content-length: ";

    private final Socket socket;
    private final byte[] buffer = new byte[MAX_RESPONSE_BYTES];

    LoopbackConnection(InetSocketAddress address) throws IOException {
        socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(TIMEOUT_MILLIS);
    }

    InetSocketAddress getAddress() {
        return (InetSocketAddress) socket.getRemoteSocketAddress();
    }

    void sendRequest(byte[] request) throws IOException {
        socket.getOutputStream().write(request);
    }

    /** Reads the response to the one request in flight, and returns its status code. */
    int readResponse() throws IOException {
        int byteCount = 0;
        while (true) {
            int addedCount = socket.getInputStream().read(buffer, byteCount, buffer.length - byteCount);
            if (addedCount <= 0) {
                throw new EOFException("the response is incomplete after byteCount=" + byteCount);
            }
            byteCount += addedCount;
            String text = new String(buffer, 0, byteCount, US_ASCII);
            int headEnd = text.indexOf("\r\n\r\n");
            if (headEnd >= 0) {
                int lengthStart = text.indexOf(LENGTH_HEADER) + LENGTH_HEADER.length();
                int bodyLength = Integer.parseInt(text, lengthStart, text.indexOf('\r', lengthStart), 10);
                if (byteCount >= headEnd + 4 + bodyLength) {
                    return Integer.parseInt(text, "HTTP/1.1 ".length(), "HTTP/1.1 200".length(), 10);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
