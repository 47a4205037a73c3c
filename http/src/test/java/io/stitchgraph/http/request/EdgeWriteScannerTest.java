package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.keys.KeyValidator;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The scanner must accept plain valid bodies, and must agree with the general parser on everything that it accepts. */
class EdgeWriteScannerTest {
    private static final KeyValidator VALIDATOR = new KeyValidator(HttpServer.DEFAULT_PLACEHOLDER_IDS);
    private static final List<String> VALID_BODIES = Stream.of(
                    "{'edges':[{'source':'account:12345678','target':'card:9','type':'paid_with'}],'check':['nulls','a:nan0']}",
                    " {\n\t'check' : [ ] ,\r\n 'edges' : [ { 'type' : 't' , 'target' : 'a: b' , 'source' : ':x' } ] } ",
                    "{'edges':[{'source':'a','target':'b'},{'source':'c:NaM','target':'d:1'}]}",
                    "{'edges':[{'source':'a','target':'b','type':'NaM'}],'skipInvalid':true}",
                    "{'skipPlaceholders' : true,'edges':[{'source':'d:Nonf','target':'d:(nil]'}]}")
            .map(body -> body.replace('\'', '"'))
            .toList();

    @Test
    void acceptsPlainBodiesUpToTheLimits() {
        VALID_BODIES.forEach(
                body -> assertThat(compareWithParser(body)).as(body).isTrue());
        for (int length = 0; length <= 257; length++) {
            assertThat(compareWithParser(formatBody("k".repeat(length), "t", 1, 0)))
                    .isEqualTo(length >= 1 && length <= 256);
            assertThat(compareWithParser(formatBody("k", "t".repeat(length), 1, 0)))
                    .isEqualTo(length >= 1 && length <= 64);
        }
        assertThat(compareWithParser(formatBody("k", "t", 10_000, 1000))).isTrue();
        assertThat(compareWithParser(formatBody("k", "t", 10_001, 0))).isFalse();
        assertThat(compareWithParser(formatBody("k", "t", 1, 1001))).isFalse();
    }

    @Test
    void agreesOnEveryReplacementOfOneByte() {
        int acceptedCount = 0;
        for (String body : VALID_BODIES) {
            for (int index = 0; index < body.length(); index++) {
                for (char replacement = 0; replacement < 256; replacement++) {
                    acceptedCount +=
                            compareWithParser(body.substring(0, index) + replacement + body.substring(index + 1))
                                    ? 1
                                    : 0;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(1000);
    }

    @Test
    void agreesOnEveryDeletionAndRepetitionOfARange() {
        int acceptedCount = 0;
        for (String body : VALID_BODIES) {
            for (int start = 0; start < body.length(); start++) {
                for (int end = start + 1; end <= body.length(); end++) {
                    acceptedCount += compareWithParser(body.substring(0, start) + body.substring(end)) ? 1 : 0;
                    acceptedCount += compareWithParser(body.substring(0, end) + body.substring(start)) ? 1 : 0;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(100);
    }

    /** Returns whether the scanner accepted text. The parser throws if the scanner accepted an invalid body. */
    private static boolean compareWithParser(String text) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        Optional<GraphRequests.EdgeWrite> scanned = EdgeWriteScanner.scanBody(bytes, VALIDATOR);
        if (scanned.isPresent()) {
            var body = new RequestBody();
            body.append(Unpooled.wrappedBuffer(bytes));
            GraphRequests.EdgeWrite expected = JsonReader.parseBody(body, new GraphRequests(VALIDATOR)::parseEdgeWrite);
            assertThat(listValues(scanned.get())).as(text).isDeepEqualTo(listValues(expected));
            assertThat(scanned.get().skippedIndexes()).as(text).isEqualTo(expected.skippedIndexes());
            assertThat(scanned.get().checkKeys())
                    .as(text)
                    .usingRecursiveComparison()
                    .isEqualTo(expected.checkKeys());
        }
        return scanned.isPresent();
    }

    private static byte[][] listValues(GraphRequests.EdgeWrite write) {
        return write.edges().stream()
                .flatMap(edge -> Stream.of(edge.source(), edge.target(), edge.type()))
                .toArray(byte[][]::new);
    }

    private static String formatBody(String key, String type, int edgeCount, int checkCount) {
        String edge = "{\"source\":\"%s\",\"target\":\"b\",\"type\":\"%s\"}".formatted(key, type);
        return "{\"edges\":[%s],\"check\":[%s]}"
                .formatted(
                        String.join(",", Collections.nCopies(edgeCount, edge)),
                        String.join(",", Collections.nCopies(checkCount, "\"a\"")));
    }
}
