package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.Directory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Graphs of particular shapes, through the stitcher and the indexes. */
final class GraphScenarioTest {
    private static final int LARGE_COUNT = 100_000;

    @Test
    void ranksNextLargestComponentAfterAllRankedOnesHaveMerged() {
        var graph = new TestGraph(3);
        for (int index = 0; index < 128; index++) {
            graph.addEdge("hub" + index, "a" + index)
                    .addEdge("hub" + index, "b" + index)
                    .addEdge("hub" + index, "c" + index);
        }
        graph.commitVersion();
        graph.addEdge("ring", "d").addEdge("ring", "e").commitVersion();
        IntStream.range(1, 128).forEach(index -> graph.addEdge("hub0", "hub" + index));
        graph.commitVersion();
        graph.addEdge("pair", "f").commitVersion();
        assertThat(graph.stitcher.getLargestComponents().stream().map(component -> component.size()))
                .containsExactly(512L);
        graph.runRankingScans().forEach(graph.stitcher::addRankingResult);

        assertThat(graph.stitcher.getLargestComponents().stream().map(component -> component.size()))
                .containsExactly(512L, 3L, 2L);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,5000", "3,7", "3,400", "16,1", "16,60", "16,5000"})
    void partitionIsIndependentOfShardsBatchesOrderAndDirection(int shardCount, int batchSize) {
        var edgeRandom = new Random(5);
        var reference = new ReferenceGraph();
        List<List<String>> edges = new ArrayList<>();
        for (int index = 0; index < 2500; index++) {
            edges.add(Arrays.asList("n" + edgeRandom.nextInt(4000), "n" + edgeRandom.nextInt(4000)));
            reference.addEdge(edges.getLast().getFirst(), edges.getLast().getLast());
        }
        var orderRandom = new Random(31L * shardCount + batchSize);
        Collections.shuffle(edges, orderRandom);
        var graph = new TestGraph(shardCount);
        for (int index = 0; index < edges.size(); index++) {
            Collections.shuffle(edges.get(index), orderRandom);
            graph.addEdge(edges.get(index).getFirst(), edges.get(index).getLast());
            if (index % batchSize == 0) {
                graph.commitVersion();
            }
        }
        graph.commitVersion();

        Set<Set<String>> actual = new HashSet<>(edges.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(graph::getLabel, Collectors.toSet()))
                .values());
        assertThat(actual).isEqualTo(new HashSet<>(reference.findComponents()));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 1000, LARGE_COUNT})
    void connectsLongPathInRandomOrder(int batchSize) {
        List<Integer> order =
                new ArrayList<>(IntStream.range(1, LARGE_COUNT).boxed().toList());
        Collections.shuffle(order, new Random(batchSize));
        var graph = new TestGraph(3);
        for (int index = 0; index < order.size(); index++) {
            graph.addEdge("n" + order.get(index), "n" + (order.get(index) - 1));
            if (index % batchSize == 0) {
                graph.commitVersion();
            }
        }
        graph.commitVersion();

        long label = graph.getLabel("n0");
        Set<String> expectedKeys =
                IntStream.range(0, LARGE_COUNT).mapToObj(index -> "n" + index).collect(Collectors.toSet());
        assertThat(expectedKeys).allMatch(key -> graph.getLabel(key) == label);
        assertThat(graph.findSummary(label, graph.version).size()).isEqualTo(LARGE_COUNT);
        List<String> members = graph.listMembers(label, graph.version, false, 1000);
        assertThat(members).hasSize(LARGE_COUNT);
        assertThat(new HashSet<>(members)).isEqualTo(expectedKeys);
    }

    @Test
    void findsBannedLastNeighborOfHubWithoutScanning() {
        var graph = new TestGraph(1);
        for (int index = 1; index <= LARGE_COUNT; index++) {
            graph.addEdge("hub", "n" + index);
            if (index % 100 == 0) {
                graph.changeBan("unrelated" + index, true);
            }
            graph.commitVersion();
        }
        graph.changeBan("n" + LARGE_COUNT, true).commitVersion();

        long label = graph.getLabel("hub");
        Slice<byte[]> banned = graph.indexes.getFirst().listMembers(label, graph.version, true, new byte[0], 1);
        assertThat(banned.items()).containsExactly(("n" + LARGE_COUNT).getBytes(UTF_8));
        assertThat(banned.nextPosition()).isNull();
        assertThat(graph.findSummary(label, graph.version).bannedCount()).isEqualTo(1);
        assertThat(graph.findSummary(label, graph.version - 1).bannedCount()).isZero();
        assertThat(IntStream.rangeClosed(1, LARGE_COUNT))
                .allMatch(version -> graph.findSummary(label, version).size() == version + 1);
    }

    @Test
    void selfLoopCreatesOneNode() {
        var graph = new TestGraph(3);
        graph.addEdge("a", "a").addEdge("a", "a").commitVersion();

        assertThat(graph.listMembers(graph.getLabel("a"), 1, false, 10)).containsExactly("a");
        assertThat(graph.findNode("a", 0).label()).isEqualTo(Labels.NONE);
        assertThat(graph.addEdge("a", "a").commitVersion().shardDeltas()).isEmpty();
    }

    @Test
    void banCreatesNodeThatSurvivesItsRemoval() {
        var graph = new TestGraph(3);
        graph.changeBan("a", true).commitVersion();
        graph.changeBan("a", false).commitVersion();

        long label = graph.getLabel("a");
        assertThat(graph.findNode("a", 1)).isEqualTo(new TestGraph.Node(label, true));
        assertThat(graph.findNode("a", 2)).isEqualTo(new TestGraph.Node(label, false));
        assertThat(graph.findSummary(label, 0)).isNull();
        assertThat(graph.listMembers(label, 1, true, 10)).containsExactly("a");
        assertThat(graph.listMembers(label, 2, true, 10)).isEmpty();
        assertThat(graph.listMembers(label, 2, false, 10)).containsExactly("a");
    }

    @Test
    void distinguishesKeysWithEqualHashes() {
        var graph = new TestGraph(new Partitioner(1, 3, 0), 1000, 4);
        for (int index = 0; index < 200; index++) {
            graph.addEdge("account:0000000" + index, "0".repeat(index) + "7").commitVersion();
        }

        assertThat(graph.stitcher.getComponentCount()).isEqualTo(200);
        assertThat(graph.getLabel("account:0000000200")).isEqualTo(Labels.NONE);
        for (int index = 0; index < 200; index++) {
            assertThat(graph.listMembers(graph.getLabel("account:0000000" + index), graph.version, false, 10))
                    .containsExactly("account:0000000" + index, "0".repeat(index) + "7");
        }
    }

    @Test
    void labelOfPreviouslyLargestComponentSurvives() {
        var graph = new TestGraph(3);
        graph.addEdge("small1", "small2")
                .addEdge("large1", "large2")
                .addEdge("large1", "large3")
                .commitVersion();
        long smallLabel = graph.getLabel("small1");
        long largeLabel = graph.getLabel("large1");
        IntStream.range(0, 10).forEach(index -> graph.addEdge("small1", "new" + index));
        graph.addEdge("small1", "large1").commitVersion();

        assertThat(graph.getLabel("small1")).isEqualTo(largeLabel);
        assertThat(graph.findNode("small1", 1).label()).isEqualTo(smallLabel);
        assertThat(graph.findSummary(smallLabel, 2).size()).isEqualTo(2);
        assertThat(graph.listMembers(smallLabel, 2, false, 10)).isEmpty();
    }

    @Test
    void mergeOfLargeComponentsWritesOneLinkForEachShard() {
        var graph = new TestGraph(3);
        IntStream.range(0, 10_000)
                .forEach(index -> graph.addEdge("a", "a" + index).addEdge("b", "b" + index));
        graph.commitVersion();

        assertThat(graph.addEdge("a", "b").commitVersion().shardDeltas())
                .hasSize(3)
                .allMatch(deltas -> deltas.deltas().length < 16);
    }

    @Test
    void positionsAreEqualOnReplicasAtDifferentVersions() {
        var lagging = new TestGraph(1);
        var leading = new TestGraph(1);
        for (TestGraph graph : List.of(lagging, leading)) {
            IntStream.range(0, 50)
                    .forEach(index -> graph.addEdge("a" + index, "b" + index).commitVersion());
            IntStream.range(0, 50)
                    .forEach(index -> graph.addEdge("a0", "a" + index).changeBan("b" + index, true));
            graph.commitVersion();
        }
        IntStream.range(0, 500).forEach(index -> leading.addEdge("c", "c" + index));
        leading.changeBan("a7", true).changeBan("b7", false).commitVersion();
        leading.addEdge("c", "a0").commitVersion();

        long label = lagging.getLabel("a0");
        for (boolean bannedOnly : List.of(false, true)) {
            List<byte[]> members = TestGraph.readAllSlices(
                    position -> {
                        Slice<byte[]> expected =
                                lagging.indexes.getFirst().listMembers(label, 51, bannedOnly, position, 5);
                        assertThat(leading.indexes.getFirst().listMembers(label, 51, bannedOnly, position, 5))
                                .usingRecursiveComparison()
                                .isEqualTo(expected);
                        return expected;
                    },
                    5);
            assertThat(members).hasSize(bannedOnly ? 50 : 100);
        }
    }

    @Test
    void restoresWindowOfSeveralChunks() {
        var graph = new TestGraph(new Partitioner(1, 3), 1 << 16, 64);
        String prefix = "k".repeat(200);
        IntStream.range(0, 15_000).forEach(index -> graph.addEdge(prefix + index, prefix + (-1 - index)));
        List<byte[]> changes = graph.getPendingChanges();
        graph.commitVersion();
        Directory directory = graph.writeCheckpoint();

        List<String> expectedNames = new ArrayList<>(List.of("stitcher"));
        IntStream.range(0, 8).forEach(index -> expectedNames.add("stitcher-window-" + index));
        assertThat(directory.listNames()).isEqualTo(expectedNames);
        assertThat(TestGraph.stitchVersion(
                                graph.restoreStitcher(directory),
                                graph.partitioner,
                                2,
                                TestGraph.createReaders(changes))
                        .shardDeltas())
                .isEmpty();
    }

    @Test
    void windowStaysBoundedAndKeepsHeavyComponents() {
        var graph = new TestGraph(new Partitioner(1, 3), 8, 4);
        IntStream.range(0, 3).forEach(index -> graph.addEdge("hub", "n" + index));
        graph.commitVersion();
        long emptyBytes = new TestGraph(new Partitioner(1, 3), 8, 4).stitcher.getWindowBytes();
        IntStream.range(0, 1000)
                .forEach(index -> graph.addEdge("a" + index, "b" + index).commitVersion());
        var bareHub = new Endpoint(new byte[0], graph.getLabel("hub"), null);

        assertThat(graph.stitcher.getWindowFloor()).isBetween(graph.version - 6, graph.version - 3);
        assertThat(graph.stitcher.getWindowBytes() - emptyBytes).isBetween(1L, 1000L);
        assertThat(graph.addPair(graph.resolveKey("a0"), bareHub)
                        .commitVersion()
                        .heavyUpdates())
                .containsExactly(new HeavyUpdate(bareHub.label(), 6, 0));
    }

    @Test
    void memoryStartsSmallAndStaysBelowLimit() {
        var graph = new TestGraph(1);
        LabelIndex index = graph.indexes.getFirst();
        graph.addEdge("a", "b").commitVersion((1L << 53) - 10_000);
        assertThat(index.getMemoryBytes()).isLessThan(16 << 10);

        for (int node = 0; node < 400_000; node += 2) {
            graph.addEdge(
                    Long.toString(10_000_000 + node).repeat(3),
                    Long.toString(10_000_001 + node).repeat(3));
            if (node % 100 == 0) {
                graph.commitVersion();
            }
        }
        assertThat(index.getMemoryBytes() / index.getNodeCount()).isBetween(24L, 80L);
    }
}
