package io.stitchgraph.http.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.stitchgraph.core.EdgeList;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.schema.Edge;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.WriteEdges;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The scanner must accept plain valid messages, and must agree with the general decoder on everything that it accepts. */
class EdgeMessageScannerTest {
    private static final GraphRequests REQUESTS =
            new GraphRequests(new KeyValidator(KeyValidator.DEFAULT_PLACEHOLDER_IDS));

    private static final List<byte[]> VALID_MESSAGES = List.of(
            createWrite("account:12345678", "paid_with", 2, 2).build().toByteArray(),
            createWrite("a:nulm", "", 1, 1).setSkipPlaceholders(true).build().toByteArray(),
            createWrite("k".repeat(130), "nuln", 1, 0)
                    .setSkipInvalid(true)
                    .build()
                    .toByteArray());

    @Test
    void acceptsPlainMessagesUpToTheLimits() {
        VALID_MESSAGES.forEach(
                message -> assertThat(compareWithDecoder(message)).isTrue());
        for (int length = 0; length <= 257; length++) {
            assertThat(compareWithDecoder(createWrite("k".repeat(length), "t", 1, 1)))
                    .isEqualTo(length >= 1 && length <= 256);
            assertThat(compareWithDecoder(createWrite("k", "t".repeat(length), 1, 0)))
                    .isEqualTo(length <= 64);
        }
        assertThat(compareWithDecoder(createWrite("k", "t", 10_000, 1000))).isTrue();
        assertThat(compareWithDecoder(createWrite("k", "t", 10_001, 0))).isFalse();
        assertThat(compareWithDecoder(createWrite("k", "t", 1, 1001))).isFalse();
        assertThat(compareWithDecoder(createWrite("k", "t", 0, 1))).isFalse();
    }

    @Test
    void agreesOnEveryReplacementOfOneByteAndEveryPrefix() {
        int acceptedCount = 0;
        for (byte[] message : VALID_MESSAGES) {
            for (int index = 0; index < message.length; index++) {
                compareWithDecoder(Arrays.copyOf(message, index));
                for (int replacement = 0; replacement < 256; replacement++) {
                    byte[] changed = message.clone();
                    changed[index] = (byte) replacement;
                    acceptedCount += compareWithDecoder(changed) ? 1 : 0;
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(1000);
    }

    private static WriteEdges.Builder createWrite(String key, String type, int edgeCount, int checkCount) {
        Edge edge = Edge.newBuilder()
                .setSource(ByteString.copyFromUtf8(key))
                .setTarget(ByteString.copyFromUtf8("card:9"))
                .setType(ByteString.copyFromUtf8(type))
                .build();
        return WriteEdges.newBuilder()
                .addAllEdges(Collections.nCopies(edgeCount, edge))
                .addAllCheck(Collections.nCopies(checkCount, ByteString.copyFromUtf8(key)));
    }

    private static boolean compareWithDecoder(WriteEdges.Builder write) {
        return compareWithDecoder(write.build().toByteArray());
    }

    /** Returns whether the scanner accepted message. The decoder throws if the scanner accepted an invalid one. */
    private static boolean compareWithDecoder(byte[] message) {
        GraphRequests.EdgeWrite scanned = EdgeMessageScanner.scanWrite(REQUESTS, message, 0, message.length);
        if (scanned != null) {
            var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(message));
            var call = UnknownFieldSet.newBuilder().addField(Request.WRITE_EDGES_FIELD_NUMBER, field.build());
            var request = new ProtobufRequest(Request.newBuilder()
                    .setId(1)
                    .setUnknownFields(call.build())
                    .build()
                    .toByteArray());
            request.readEnvelope();
            GraphRequests.EdgeWrite expected = request.decodeEdgeWrite(REQUESTS);
            assertThat(listBytes(scanned)).isEqualTo(listBytes(expected));
            assertThat(scanned.checkKeys()).containsExactlyElementsOf(expected.checkKeys());
            assertThat(scanned.skippedIndexes()).isEqualTo(expected.skippedIndexes());
        }
        return scanned != null;
    }

    private static byte[] listBytes(GraphRequests.EdgeWrite write) {
        EdgeList edges = EdgeList.copyOf(write.edges());
        return Arrays.copyOf(edges.getArray(), edges.getByteCount());
    }
}
