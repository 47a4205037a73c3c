package io.stitchgraph.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseTest {
    private final Response response = new Response();

    @Test
    void readsResponsesThatAreSplitAtAnyByte() throws ProtocolException {
        String body = "\r\n\r\nContent-Length: 1\r\n".repeat(40);
        String text =
                "HTTP/1.1 429 Too Many\r\nConnection: Close\r\ncontent-LENGTH:" + body.length() + "\r\n\r\n" + body;
        for (int split = 0; split < text.length(); split++) {
            assertThat(appendText(text.substring(0, split))).isFalse();
            assertThat(appendText(text.substring(split))).isTrue();
            assertThat(response.getStatus()).isEqualTo(429);
            assertThat(response.isKeepAlive()).isFalse();
            assertThat(response.getBodyText()).isEqualTo(body);
            response.clear();
        }
        assertThat(appendText("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")).isTrue();
        assertThat(response.isKeepAlive()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\n",
                "SSH-2.0-OpenSSH\r\n",
                "HTTP/1.1 2x0 OK\r\n",
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n",
                "HTTP/1.1 200 OK\r\nContent-Length: -1\r\n",
                "HTTP/1.1 200 OK\r\nContent-Length: 4294967298\r\n",
                "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}HTTP/1.1"
            })
    void rejectsAMalformedResponse(String text) {
        assertThatThrownBy(() -> appendText(text)).isInstanceOf(ProtocolException.class);
    }

    private boolean appendText(String text) throws ProtocolException {
        return response.appendBytes(Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII));
    }
}
