package io.stitchgraph.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.core.merge.Stitcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The largest components keep merging and changing while scans advance in steps, and their results arrive late. */
class RankingPropertyTest {
    private static final int HUB_COUNT = 900;
    private static final int SHARD_COUNT = 3;

    private record Component(String hub, HeavyUpdate totals) {}

    @ParameterizedTest
    @CsvSource({"1, 32, 64", "2, 4096, 64", "3, 64, 100000", "4, 4096, 100000"})
    void listsPrefixOfTrueRankingAtEveryVersion(long seed, int windowEntryCount, int heavyThreshold) {
        var random = new Random(seed);
        var graph = new TestGraph(new Partitioner(seed, SHARD_COUNT), windowEntryCount, heavyThreshold);
        for (int hub = 0; hub < HUB_COUNT; hub++) {
            for (int leaf = random.nextInt(40); leaf >= 0; leaf--) {
                graph.addEdge("hub" + hub, "leaf" + hub + "-" + leaf);
            }
            graph.commitVersion();
        }
        Map<RankingScan.Request, RankingScan> scans = new HashMap<>();
        List<RankingScan.Result> delayedResults = new ArrayList<>();
        int completedScanCount = 0;
        List<Component> components = listComponents(graph);
        while (components.size() > 100) {
            for (int mergeCount = 0; mergeCount < 3; mergeCount++) {
                graph.addEdge(
                        components.getFirst().hub(),
                        components.get(1 + random.nextInt(12)).hub());
            }
            graph.addEdge(components.get(random.nextInt(100)).hub(), "new" + graph.version);
            String banKey = components.get(random.nextInt(30)).hub();
            graph.changeBan(banKey, !graph.findNode(banKey, graph.version).banned())
                    .commitVersion();
            if (!delayedResults.isEmpty()) {
                RankingScan.Result result = delayedResults.remove(random.nextInt(delayedResults.size()));
                completedScanCount += graph.stitcher.addRankingResult(result) ? 1 : 0;
            }
            for (RankingScan.Request request : graph.stitcher.requestRankingScans()) {
                RankingScan.Result result = scans.computeIfAbsent(request, RankingScan::new)
                        .runStep(graph.indexes.get(request.shardId()), graph.version, 100);
                if (result != null && random.nextBoolean()) {
                    delayedResults.add(result);
                }
            }
            components = listComponents(graph);
            checkPrefix(graph.stitcher, components);
        }
        assertThat(completedScanCount).isGreaterThan(2);

        checkPrefix(graph.restoreStitcher(graph.writeCheckpoint()), components);
        for (int round = 0; round < 2; round++) {
            graph.runRankingScans().forEach(graph.stitcher::addRankingResult);
        }
        checkPrefix(graph.stitcher, components);
        assertThat(graph.stitcher.getLargestComponents()).hasSize(10);
        assertThat(graph.stitcher.requestRankingScans()).isEmpty();
    }

    private static void checkPrefix(Stitcher stitcher, List<Component> components) {
        List<HeavyUpdate> expected = components.stream().map(Component::totals).toList();
        List<HeavyUpdate> actual = stitcher.getLargestComponents();
        assertThat(actual).doesNotHaveDuplicates().isSubsetOf(expected);
        assertThat(actual.stream().map(HeavyUpdate::size).toList())
                .isEqualTo(expected.stream()
                        .limit(actual.size())
                        .map(HeavyUpdate::size)
                        .toList());
    }

    /** Returns every component, the largest first. */
    private static List<Component> listComponents(TestGraph graph) {
        Map<Long, Component> components = new HashMap<>();
        IntStream.range(0, HUB_COUNT)
                .mapToObj(index -> "hub" + index)
                .forEach(hub -> components.computeIfAbsent(graph.getLabel(hub), label -> {
                    Summary summary = graph.findSummary(label, graph.version);
                    return new Component(hub, new HeavyUpdate(label, summary.size(), summary.bannedCount()));
                }));
        return components.values().stream()
                .sorted(Comparator.comparingLong(
                        component -> -component.totals().size()))
                .toList();
    }
}
