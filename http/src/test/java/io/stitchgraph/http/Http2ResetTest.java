package io.stitchgraph.http;

import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Flags;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** A reset ends one stream, and not its connection. */
class Http2ResetTest {
    /** ":method: POST", ":scheme: http" and ":path: /" from HPACK's static table. */
    private static final byte[] HEADER_BLOCK = HexFormat.of().parseHex("838684");

    @Test
    void keepsConnectionAfterManyFramesOfRefusedStream() throws Exception {
        try (var server = new TestServer();
                var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
            writeFrame(socket, SETTINGS, 0, 0, new byte[0]);
            writeFrame(socket, HEADERS, Http2Flags.END_HEADERS, 1, HEADER_BLOCK);
            readUntil(socket, RST_STREAM);
            for (int index = 0; index < 300; index++) {
                writeFrame(socket, DATA, 0, 1, new byte[1]);
            }
            writeFrame(socket, PING, 0, 0, new byte[8]);
            readUntil(socket, PING);
        }
    }

    private static void writeFrame(Socket socket, byte type, int flags, int streamId, byte[] payload)
            throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload);
        socket.getOutputStream().write(frame.array());
    }

    private static void readUntil(Socket socket, byte expectedType) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        byte type;
        do {
            int lengthAndType = input.readInt();
            type = (byte) lengthAndType;
            input.skipNBytes(5 + (lengthAndType >>> 8));
            assertThat(type).isNotEqualTo(GO_AWAY);
        } while (type != expectedType);
    }
}
