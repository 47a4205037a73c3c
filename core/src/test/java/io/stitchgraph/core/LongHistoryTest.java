package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.label.LabelIndex;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cost of a component that has changed in many versions. */
@Tag("slow")
class LongHistoryTest {
    private static final int HEAVY_THRESHOLD = 512;
    private static final int VERSION_COUNT = 50_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 48})
    void spreadsSummariesOfGiantEvenly(int shardCount) {
        TestGraph graph = createGiant(shardCount, true);
        long[] previousBytes = IntStream.range(0, shardCount)
                .mapToLong(graph::countHistoryBytes)
                .toArray();
        IntStream.range(0, VERSION_COUNT)
                .forEach(index -> graph.addEdge("giant", "n" + index).commitVersion());

        LongSummaryStatistics growth = IntStream.range(0, shardCount)
                .mapToLong(shardId -> graph.countHistoryBytes(shardId) - previousBytes[shardId])
                .summaryStatistics();
        assertThat((double) growth.getMax()).isLessThan(1.2 * growth.getAverage());
        long label = graph.getLabel("giant");
        assertThat(IntStream.rangeClosed(1, VERSION_COUNT + 1))
                .allMatch(version -> graph.findSummary(label, version).size() == HEAVY_THRESHOLD + version);
    }

    /** Release 0.3.0 sent every summary to the home shard, which now keeps at most two for each period in memory. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsSummariesOfGiantOutOfMemory(boolean rotatesSummaries) {
        TestGraph graph = createGiant(2, rotatesSummaries);
        int homeShard = Labels.getHomeShard(graph.getLabel("giant"));
        long previousBytes = graph.indexes.get(homeShard).getMemoryBytes();
        for (int index = 0; graph.version < VERSION_COUNT; index++) {
            if (graph.partitioner.getShard(("n" + index).getBytes(UTF_8)) != homeShard) {
                graph.addEdge("giant", "n" + index).commitVersion();
            }
        }
        assertThat(graph.indexes.get(homeShard).getMemoryBytes() - previousBytes)
                .isLessThanOrEqualTo(rotatesSummaries ? 0 : VERSION_COUNT / 4);
    }

    @Test
    void returnsSummaryOfUnchangedGiantToItsHomeShard() {
        TestGraph graph = new TestGraph(new Partitioner(1, 3), 1 << 12, 8);
        IntStream.range(0, 8).forEach(index -> graph.addEdge("giant", "n" + index));
        graph.commitVersion();
        long label = graph.getLabel("giant");
        LabelIndex home = graph.indexes.get(Labels.getHomeShard(label));
        IntStream.range(0, 30).forEach(_ -> graph.commitVersion());

        assertThat(home.findSummary(label, 10)).isInstanceOf(SummaryReference.class);
        assertThat(home.findSummary(label, graph.version)).isEqualTo(graph.findSummary(label, 10));
        assertThat(IntStream.range(0, 30))
                .allMatch(_ -> graph.commitVersion().shardDeltas().isEmpty());
    }

    @Test
    void listsBannedMemberInOneCallAfterManyUnbans() {
        int keyCount = 20_000;
        var graph = new TestGraph(1);
        IntStream.range(0, keyCount).forEach(index -> graph.addEdge("giant", "n" + index));
        graph.commitVersion();
        IntStream.range(0, keyCount).forEach(index -> graph.changeBan("n" + index, true));
        graph.commitVersion();
        IntStream.range(0, keyCount - 1).forEach(index -> graph.changeBan("n" + index, false));
        graph.commitVersion();
        IntStream.range(0, keyCount - 1).forEach(index -> graph.changeBan("n" + index, true));
        graph.commitVersion();
        IntStream.range(0, keyCount)
                .filter(index -> index != 777)
                .forEach(index -> graph.changeBan("n" + index, false));
        graph.commitVersion();

        assertSingleBannedMember(graph, 3, "n" + (keyCount - 1));
        assertSingleBannedMember(graph, 5, "n777");
    }

    private static void assertSingleBannedMember(TestGraph graph, long version, String expectedKey) {
        Slice<byte[]> slice =
                graph.indexes.getFirst().listMembers(graph.getLabel("giant"), version, true, new byte[0], 1);
        assertThat(slice.items()).containsExactly(expectedKey.getBytes(UTF_8));
        assertThat(slice.nextPosition()).isNull();
    }

    private static TestGraph createGiant(int shardCount, boolean rotatesSummaries) {
        var graph = new TestGraph(new Partitioner(1, shardCount), 1 << 12, HEAVY_THRESHOLD);
        graph.rotatesSummaries = rotatesSummaries;
        IntStream.range(0, HEAVY_THRESHOLD).forEach(index -> graph.addEdge("giant", "first" + index));
        graph.commitVersion();
        return graph;
    }
}
