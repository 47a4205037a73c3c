package io.stitchgraph.protocol.shard.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.operation.LoadReceipts;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Decodes golden bytes: shard log entries that the encoders of release 0.5.0 have written. Never change the bytes. */
class ReleasedShardEntriesTest {
    private static final Bytes EDGE = encodeEdge("account:1", "card:2", "paid_with");

    @Test
    void decodesAssignmentsAndEdges() {
        ShardEntry entry = decodeEntry(
                "0702030502900305060200018f03030102031b096163636f756e743a3106636172643a3209706169645f7769746800");

        assertThat(entry.assignments())
                .containsExactly(
                        new VersionAssignment(3, 5, 2, 400), new VersionAssignment(5, 6, 2, VersionAssignment.EXPIRED));
        assertThat(entry.hasCompleteVersions()).isTrue();
        assertThat(entry.batches()).singleElement().satisfies(batch -> {
            assertThat(batch.resolvedVersion()).isEqualTo(399);
            assertThat(batch.changes().copy().array()).containsExactly(1, 2, 3);
            assertThat(batch.edges().copy().array()).isEqualTo(EDGE.array());
            assertThat(batch.banWrite()).isNull();
        });
    }

    /** The second batch is from an export with a history id, so the third shows that all of its fields are consumed. */
    @Test
    void decodesBans() {
        ShardEntry entry =
                decodeEntry("0600038f03030102030004fbffffffffffffff0102096163636f756e743a31096163636f756e743a32"
                        + "8e038d0303010203000506000000000000000001096163636f756e743a33026131120107070105100501048c03"
                        + "8b0303010203000407000000000000000101096163636f756e743a348a03");

        assertThat(entry.hasCompleteVersions()).isFalse();
        assertThat(entry.batches()).extracting(WriteBatch::resolvedVersion).containsExactly(399L, 397L, 395L);
        assertThat(entry.batches())
                .extracting(WriteBatch::banWrite)
                .extracting(write -> write.writeId() + " " + write.banned() + " "
                        + write.keys().stream()
                                .map(key -> new String(key, UTF_8))
                                .toList())
                .containsExactly("-5 true [account:1, account:2]", "6 false [account:3]", "7 true [account:4]");
    }

    @Test
    void decodesStageRecords() {
        ShardEntry entry = decodeEntry("03066401021b096163636f756e743a3106636172643a3209706169645f77697468"
                + "6501030102046605060101076701059003680809690a");

        assertThat(entry.stageRecords())
                .usingRecursiveComparison()
                .withEqualsForType(
                        (first, second) -> Arrays.equals(
                                first.copy().array(), second.copy().array()),
                        Bytes.class)
                .isEqualTo(List.of(
                        new StageRequest.AppendEdges(1, 2, EDGE),
                        new StageRequest.SealEdges(1, 3, LoadReceipts.EMPTY.withCount(2, 4)),
                        new StageRequest.AppendChunks(5, 6, List.of(new byte[] {7})),
                        new StageRequest.CommitLoad(1, 5, 400),
                        new StageRequest.DropEdges(8, 9),
                        new StageRequest.DropChunks(10)));
    }

    private static ShardEntry decodeEntry(String hexBytes) {
        return ShardEntry.decodeBytes(7, 2, HexFormat.of().parseHex(hexBytes));
    }

    private static Bytes encodeEdge(String source, String target, String type) {
        var writer = new ByteWriter();
        new Edge(source.getBytes(UTF_8), target.getBytes(UTF_8), type.getBytes(UTF_8)).encode(writer);
        return Bytes.wrap(writer.toByteArray());
    }
}
