package io.stitchgraph.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.Response;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A blocking gRPC stream to this process's own server. It uses no library, for the reasons of {@link
 * LoopbackConnection}. It ignores the server's windows, so the requests in flight must stay below half of one.
 */
final class LoopbackStream implements Closeable {
    private static final int TIMEOUT_MILLIS = 3000;
    private static final int STREAM_ID = 1;
    private static final int DEFAULT_WINDOW_BYTES = 65_535;
    private static final short INITIAL_WINDOW_SETTING = 4;
    private static final int PREFIX_BYTES = 5;

    // Frame types and flags of HTTP/2.
    private static final int DATA = 0;
    private static final int HEADERS = 1;
    private static final int RST_STREAM = 3;
    private static final int SETTINGS = 4;
    private static final int WINDOW_UPDATE = 8;
    private static final int ACK = 1;
    private static final int END_HEADERS = 4;

    private static final List<String> HEADER_FIELDS = List.of(
            ":method=POST",
            ":scheme=http",
            ":path=/stitchgraph.v1.Stitchgraph/Exchange",
            ":authority=127.0.0.1",
            "content-type=application/grpc",
            "te=trailers");

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;
    private int frameRemainingBytes;

    LoopbackStream(InetSocketAddress address) throws IOException {
        socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        writeFrame(
                SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6)
                        .putShort(INITIAL_WINDOW_SETTING)
                        .putInt(Integer.MAX_VALUE)
                        .array());
        writeFrame(SETTINGS, ACK, 0, new byte[0]);
        writeFrame(
                WINDOW_UPDATE,
                0,
                0,
                ByteBuffer.allocate(4)
                        .putInt(Integer.MAX_VALUE - DEFAULT_WINDOW_BYTES)
                        .array());
        var headerBlock = new ByteArrayOutputStream();
        for (String field : HEADER_FIELDS) {
            headerBlock.write(0); // A literal name and value follow, each after its length.
            for (String text : field.split("=", 2)) {
                headerBlock.write(text.length());
                headerBlock.write(text.getBytes(US_ASCII));
            }
        }
        writeFrame(HEADERS, END_HEADERS, STREAM_ID, headerBlock.toByteArray());
    }

    /** request must fit into one frame of 16 KiB. It leaves with the next {@link #flush}. */
    void writeRequest(Request request) throws IOException {
        byte[] message = request.toByteArray();
        writeFrame(
                DATA,
                0,
                STREAM_ID,
                ByteBuffer.allocate(PREFIX_BYTES + message.length)
                        .put((byte) 0)
                        .putInt(message.length)
                        .put(message)
                        .array());
    }

    void flush() throws IOException {
        output.flush();
    }

    /** Returns the next response that is not a routing. */
    Response readResponse() throws IOException {
        while (true) {
            Response response = Response.parseFrom(
                    readData(ByteBuffer.wrap(readData(PREFIX_BYTES)).getInt(1)));
            if (!response.hasRouting()) {
                return response;
            }
        }
    }

    private byte[] readData(int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        for (int offset = 0; offset < byteCount; ) {
            while (frameRemainingBytes == 0) {
                readFrameHeader();
            }
            int length = Math.min(frameRemainingBytes, byteCount - offset);
            input.readFully(bytes, offset, length);
            frameRemainingBytes -= length;
            offset += length;
        }
        return bytes;
    }

    private void readFrameHeader() throws IOException {
        int lengthAndType = input.readInt();
        input.skipNBytes(Byte.BYTES + Integer.BYTES);
        switch (lengthAndType & 0xff) {
            case DATA -> frameRemainingBytes = lengthAndType >>> 8;
            case RST_STREAM -> throw new IOException("the server ended the synthetic stream");
            default -> input.skipNBytes(lengthAndType >>> 8);
        }
    }

    private void writeFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
        output.writeInt(payload.length << 8 | type);
        output.writeByte(flags);
        output.writeInt(streamId);
        output.write(payload);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
