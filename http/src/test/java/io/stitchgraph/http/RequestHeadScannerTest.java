package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The scanner must accept plain heads, and must agree with Netty's decoder on every head that it accepts. */
class RequestHeadScannerTest {
    private static final int MAX_COMPARED_BODY_BYTES = 1000;
    private static final List<String> PLAIN_HEADS = List.of(
            "GET /v1/connected?a=a%3A1&b=b HTTP/1.1\r\nHost: localhost:80\r\nAccept: */*\r\nConnection: Keep-Alive\r\n\r\n",
            "POST /e HTTP/1.1\r\ncontent-type: application/json\r\nContent-Length: 12\r\nAuthorization: B t\r\nX-3:1 \r\n\r\n",
            "POST / HTTP/1.1\r\nCONTENT-TYPE: Application/JSON; charset=utf-8\r\nContent-Length: 0\r\n\r\n");
    private static final List<String> HEADERS = List.of(
            "Host: a",
            "Host:b",
            "Host: ",
            "Content-Length: 3",
            "Content-Length:4",
            "Content-Length: 003",
            "Content-Length: 4294967299",
            "Content-Type: application/json",
            "Content-Type: application/jsonl",
            "Content-Type: text/plain",
            "Authorization: Bearer a",
            "Authorization:b",
            "Authorization: ",
            "Connection: close",
            "Connection: keep-alive",
            "Connection: keep-alive, close",
            "Transfer-Encoding: chunked",
            "Transfer-Encoding: gzip",
            "Expect: 100-continue",
            "Origin: http://example.com",
            "Sec-Fetch-Site: cross-site",
            "Sec-WebSocket-Key1: 1",
            "Sec-WebSocket-Key2: 2",
            "Upgrade: h2c",
            " folded: value",
            "User-Agent: test");

    private final RequestHeadScanner scanner = new RequestHeadScanner();

    @Test
    void acceptsPlainHeadsOnlyWhenTheyAreComplete() {
        for (String head : PLAIN_HEADS) {
            for (int length = 0; length < head.length(); length++) {
                assertThat(compareWithDecoder(head + head)).as(head).isTrue();
                assertThat(compareWithDecoder(head.substring(0, length))).isFalse();
            }
        }
        assertThat(compareWithDecoder("GET /" + "a".repeat(3000) + " HTTP/1.1\r\n\r\n"))
                .isFalse();
    }

    @Test
    void agreesOnEveryReplacementOfOneByte() {
        int acceptedCount = 0;
        for (String head : PLAIN_HEADS) {
            for (int index = 0; index < head.length(); index++) {
                for (char replacement = 0; replacement < 256; replacement++) {
                    String changed = head.substring(0, index) + replacement + head.substring(index + 1);
                    acceptedCount += compareWithDecoder(changed) ? 1 : 0;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(1000);
    }

    @Test
    void agreesOnEveryDeletionAndRepetitionOfARange() {
        int acceptedCount = 0;
        for (String head : PLAIN_HEADS) {
            for (int start = 0; start < head.length(); start++) {
                for (int end = start + 1; end <= head.length(); end++) {
                    acceptedCount += compareWithDecoder(head.substring(0, start) + head.substring(end)) ? 1 : 0;
                    acceptedCount += compareWithDecoder(head.substring(0, end) + head.substring(start)) ? 1 : 0;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(1000);
    }

    @Test
    void agreesOnEveryPairOfHeaders() {
        int acceptedCount = 0;
        for (String method : List.of("GET", "POST")) {
            for (String first : HEADERS) {
                for (String second : HEADERS) {
                    String head = method + " / HTTP/1.1\r\n" + first + "\r\n" + second + "\r\n\r\n";
                    acceptedCount += compareWithDecoder(head) ? 1 : 0;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(100);
    }

    /** Returns whether the scanner accepted text. Both must also agree on where the body starts and ends. */
    private boolean compareWithDecoder(String text) {
        ByteBuf input = Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1));
        RequestHead actual = scanner.scanHead(input);
        if (actual == null) {
            assertThat(input.readerIndex()).isZero();
            return false;
        }
        String body = "x".repeat((int) Math.min(actual.contentLength(), MAX_COMPARED_BODY_BYTES));
        var channel = new EmbeddedChannel(new HttpRequestDecoder());
        channel.writeInbound(Unpooled.copiedBuffer(text.substring(0, input.readerIndex()) + body, ISO_8859_1));
        HttpRequest expected = channel.readInbound();
        assertThat(expected.decoderResult().cause()).as(text).isNull();
        assertThat(actual).as(text).isEqualTo(RequestHead.fromRequest(expected));
        HttpContent content = channel.readInbound();
        assertThat(content.content().toString(ISO_8859_1)).as(text).isEqualTo(body);
        assertThat(content instanceof LastHttpContent).as(text).isEqualTo(body.length() == actual.contentLength());
        content.release();
        channel.finishAndReleaseAll();
        return true;
    }
}
