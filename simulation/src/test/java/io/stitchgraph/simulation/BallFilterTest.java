package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Searches from "center", which has 300 leaves and a ban at four hops, so that each is large without the filter. Every script ends
 * with the oracle. The builder is the server with the highest id.
 */
final class BallFilterTest {
    private static final int SERVER_COUNT = 7;
    private static final int BUILDER_ID = SERVER_COUNT - 1;
    private static final int MAX_DEGREE = 5;
    private static final ReadMode STALE = new ReadMode.Stale(3000);

    private ScriptedRemovals graph = createGraph(Map.of());

    @AfterEach
    void checkHistory() {
        graph.script.recoverAndAudit();
    }

    @Test
    void readsOnlyThePathOnEveryServer() {
        buildFilter();

        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            for (ReadMode mode : List.of(STALE, ReadMode.FRESH)) {
                long readCount = getCounter("pruned_search_reads");
                assertThat(checkPruned(serverId, List.of(), mode))
                        .containsExactly("center", "center299", "a", "b", "banned");
                assertThat(getCounter("pruned_search_reads") - readCount).isEqualTo(4);
            }
        }
        assertThat(getCounter("ball_filter_builds")).isEqualTo(1);
    }

    @Test
    void findsBanOfTheLastVersion() {
        writePath("center7", "c", "late");
        buildFilter();

        graph.writeBan("late", true);
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center7", "c", "late");
        graph.writeBan("late", false);
        graph.writeBan("c", true);
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center7", "c");
    }

    /** The component's count of bans is that of the filter's version. */
    @Test
    void findsBanThatReplacesAnotherWhileBuilderIsPaused() {
        writePath("center7", "c", "late");
        buildFilter();
        graph.script.getServer(BUILDER_ID).pause();

        graph.writeBan("banned", false);
        graph.writeBan("late", true);

        assertThat(check(0, List.of(), MAX_DEGREE, new ReadMode.Stale(30_000)))
                .containsExactly("center", "center7", "c", "late");
        graph.script.getServer(BUILDER_ID).resume();
    }

    @Test
    void findsPathsOfNewAndOwnEdges() {
        buildFilter();

        writePath("center8", "b");
        assertThat(checkPruned(List.of(), ReadMode.FRESH)).containsExactly("center", "center8", "b", "banned");
        assertThat(checkPruned(List.of(createEdge("banned", "center9")), STALE))
                .containsExactly("center", "center9", "banned");
        assertThat(checkPruned(List.of(createEdge("center", "banned")), STALE)).containsExactly("center", "banned");
    }

    @Test
    void passesHubsThatRemovalsHaveReduced() {
        writePath("center1", "far-hub", "banned");
        writePath("center", "near-hub", "banned");
        graph.writeEdges(createStar("far-hub", MAX_DEGREE - 1));
        graph.writeEdges(createStar("near-hub", MAX_DEGREE - 1));
        buildFilter();

        remove(Selection.selectEdges(List.of(createEdge("far-hub0", "far-hub"))));
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center1", "far-hub", "banned");
        remove(Selection.selectNodes(List.of("near-hub0"), /* blocks= */ false));
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "near-hub", "banned");
        assertThat(getCounter("ball_filter_builds")).isEqualTo(1);
    }

    @Test
    void passesHubsThatUnlistedRemovalHasReduced() {
        graph = createGraph(Map.of("ballDegreeLagMillis", 0));
        writePath("center1", "old-hub", "banned");
        writePath("new-hub", "banned");
        long oldVersion = graph.writeEdges(createStar("old-hub", MAX_DEGREE));
        buildFilter();
        long newVersion = graph.writeEdges(createStar("new-hub", MAX_DEGREE));
        for (int index = 0; index < 3; index++) {
            graph.script.runFor(Duration.ofSeconds(1));
            writePath("other", "other" + index);
        }
        writePath("center", "new-hub");

        remove(Selection.selectVersions(oldVersion, oldVersion));
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center1", "old-hub", "banned");
        remove(Selection.selectVersions(newVersion, newVersion));
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "new-hub", "banned");
        assertThat(getCounter("ball_filter_builds")).isEqualTo(1);
    }

    @Test
    void separatesHubFromLaterKeyWithItsFingerprint() {
        List<String> keys = findKeysWithOneFingerprint();
        String hub = keys.getFirst();
        writePath("center1", hub, "banned");
        long starVersion = graph.writeEdges(createStar(hub, MAX_DEGREE));
        buildFilter();

        writePath("center2", "c", keys.getLast(), "banned");
        writePath("center", "c");
        assertThat(checkPruned(List.of(), ReadMode.FRESH)).containsExactly("center", "c", keys.getLast(), "banned");
        remove(Selection.selectEdges(List.of(createEdge("center", "c"))));
        remove(Selection.selectVersions(starVersion, starVersion));
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center1", hub, "banned");
    }

    /** Degrees are near MAX_DEGREE, so that writes and removals turn many nodes into hubs and back. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void matchesOracleOnChangingRandomGraph(int radius) {
        graph = createGraph(Map.of(
                "ballRadius", radius, "unprunedReadCount", 1, "ballDegreeLagMillis", 200, "ballQueuedNodeCount", 16));
        var random = new SplittableRandom(radius);
        Supplier<String> drawKey = () -> "node" + random.nextInt(300);
        Supplier<TextEdge> drawEdge = () -> createEdge(drawKey.get(), drawKey.get());
        List<TextEdge> edges = Stream.generate(drawEdge).limit(600).toList();
        graph.writeEdges(edges);
        for (int round = 0; round < 30; round++) {
            graph.writeBan("node" + random.nextInt(8), random.nextInt(3) > 0);
            long version = graph.writeEdges(Stream.generate(drawEdge).limit(15).toList());
            switch (round % 4) {
                case 0 -> graph.startRemoval(Selection.selectEdges(edges.subList(20 * round, 20 * round + 10)));
                case 1 -> graph.startRemoval(Selection.selectNodes(List.of(drawKey.get()), /* blocks= */ false));
                case 2 -> graph.startRemoval(Selection.selectVersions(version, version));
                default -> {}
            }
            for (int index = 0; index < 40; index++) {
                var search = new Search(List.of(drawKey.get()), null, 5, MAX_DEGREE - index % 2, List.of(), 10_000);
                new SearchClient(graph.client)
                        .writeAndSearch(
                                index % SERVER_COUNT,
                                List.of(index % 8 == 0 ? drawEdge.get() : edges.get(599 - index)),
                                search,
                                index % 3 == 0 ? ReadMode.FRESH : STALE,
                                DEFAULT_TIMEOUT_MILLIS);
                graph.script.runFor(Duration.ofMillis(10));
            }
        }
        graph.client.waitForAllCalls();

        assertThat(getCounter("pruned_searches")).isGreaterThan(500);
        assertThat(getCounter("ball_filter_builds")).isEqualTo(1);
    }

    @Test
    void isBuiltAgainAfterLoad() {
        buildFilter();

        graph.loadEdges(List.of(createEdge("center2", "banned")));
        runChecks(MAX_DEGREE);
        runChecks(MAX_DEGREE);
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center2", "banned");
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "The filter is only in memory, and only searches start a build")
    void prunesFirstSearchAfterRestartOfAllServers() {
        buildFilter();

        IntStream.range(0, SERVER_COUNT)
                .forEach(serverId -> graph.script.getServer(serverId).crash());
        IntStream.range(0, SERVER_COUNT).forEach(graph.script.cluster::startServer);
        graph.script.runFor(Duration.ofSeconds(10));
        checkPruned(List.of(), STALE);
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "No server covers a new ban until the builder counts as dead")
    void prunesRightAfterCrashOfBuilder() {
        buildFilter();

        graph.script.getServer(BUILDER_ID).crash();
        graph.writeBan("b", true);
        long prunedCount = getCounter("pruned_searches");
        Call<CheckResult> call = sendCheck(0, List.of(createEdge("center0", "center")), MAX_DEGREE, STALE);
        findNodes(call);
        assertThat(Duration.ofNanos(call.getEndNanos() - call.getStartNanos())).isLessThan(Duration.ofSeconds(1));
        assertThat(getCounter("pruned_searches")).isEqualTo(prunedCount + 1);
    }

    @Test
    void continuesWithoutBuildWhenBuilderOrParentFails() {
        buildFilter();

        graph.script.getServer(BUILDER_ID).crash();
        writePath("center8", "b");
        graph.script.runFor(Duration.ofSeconds(8));
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center8", "b", "banned");

        graph.script.cluster.startServer(BUILDER_ID);
        graph.script.runFor(Duration.ofSeconds(8));
        runChecks(MAX_DEGREE);
        graph.script.getServer(BUILDER_ID - 1).pause();
        graph.writeBan("b", true);
        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center8", "b");
        graph.script.getServer(BUILDER_ID - 1).resume();
        assertThat(getCounter("ball_filter_builds")).isEqualTo(1);
    }

    @Test
    void coversBannedHubInSmallSegmentsAndPages() {
        graph = createGraph(Map.of("ballSegmentBytes", 256, "ballPageBytes", 256, "ballAnswerBytes", 256));
        graph.writeEdges(createStar("hub", 500));
        writePath("center3", "hub499");
        buildFilter();

        graph.writeBan("hub", true);

        assertThat(checkPruned(List.of(), STALE)).containsExactly("center", "center3", "hub499", "hub");
    }

    @Test
    void followsTheDegreeOfMostSearches() {
        graph = createGraph(Map.of("ballPeriodMillis", 2000));
        writePath("center1", "hub", "banned");
        graph.writeEdges(createStar("hub", MAX_DEGREE));
        buildFilter();

        for (int round = 0; round < 3; round++) {
            runChecks(2 * MAX_DEGREE);
        }

        long prunedCount = getCounter("pruned_searches");
        assertThat(check(0, List.of(), 2 * MAX_DEGREE, STALE)).containsExactly("center", "center1", "hub", "banned");
        assertThat(check(0, List.of(), MAX_DEGREE, STALE)).hasSize(5);
        assertThat(getCounter("pruned_searches")).isEqualTo(prunedCount + 2);
    }

    @Test
    void answersFromRootWithMoreEdgesThanMaxVisited() {
        graph.writeEdges(createStar("center", 4000));
        buildFilter();

        var search = new Search(List.of("center"), null, 4, MAX_DEGREE, List.of(), 300);
        assertThat(findNodes(new SearchClient(graph.client)
                        .writeAndSearch(0, List.of(), search, STALE, DEFAULT_TIMEOUT_MILLIS)))
                .hasSize(5);
    }

    @Test
    void isNotBuiltBeforeFinalization() {
        graph = createGraph(Map.of(ClusterVersionRange.FIRST_VERSION_KNOB, ClusterVersionRange.SUPPORTED.min()));

        buildFilter();
        assertThat(getCounter("ball_filter_builds")).isZero();

        graph.script.finalizeUpgrade();
        buildFilter();
        assertThat(checkPruned(List.of(), STALE)).hasSize(5);
    }

    private static ScriptedRemovals createGraph(Map<String, Integer> knobs) {
        return new ScriptedRemovals(1, ScriptedCluster.createWithKnobs(1, SERVER_COUNT, 4, knobs));
    }

    private List<String> findKeysWithOneFingerprint() {
        var settings = graph.script.cluster.getSettings();
        var partitioner = new Partitioner(settings.hashSeed(), settings.shardCount());
        Map<List<Integer>, String> keysByFingerprint = new HashMap<>();
        for (int index = 0; ; index++) {
            String key = "key" + index + ":";
            long hash = partitioner.hashKey(Keys.encodeKey(key));
            String earlier =
                    keysByFingerprint.put(List.of(partitioner.getShard(hash), Partitioner.getFingerprint(hash)), key);
            if (earlier != null) {
                return List.of(earlier, key);
            }
        }
    }

    private void buildFilter() {
        graph.writeEdges(createStar("center", 300));
        writePath("center299", "a", "b", "banned");
        graph.writeBan("banned", true);
        runChecks(MAX_DEGREE);
    }

    /** Sends enough checks to every running server to start a build, and waits for it. */
    private void runChecks(long maxDegree) {
        graph.script.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 3 * SERVER_COUNT; index++) {
            sendCheck(index % SERVER_COUNT, List.of(createEdge("center0", "center")), maxDegree, STALE);
        }
        graph.client.waitForAllCalls();
        graph.script.runFor(Duration.ofSeconds(2));
    }

    private void remove(Selection selection) {
        graph.waitForResult(graph.startRemoval(selection));
    }

    private void writePath(String... keys) {
        graph.writeEdges(IntStream.range(1, keys.length)
                .mapToObj(index -> createEdge(keys[index - 1], keys[index]))
                .toList());
    }

    private List<String> checkPruned(List<TextEdge> edges, ReadMode mode) {
        return checkPruned(0, edges, mode);
    }

    private List<String> checkPruned(int serverId, List<TextEdge> edges, ReadMode mode) {
        long prunedCount = getCounter("pruned_searches");
        List<String> nodes = check(serverId, edges, MAX_DEGREE, mode);
        assertThat(getCounter("pruned_searches")).isEqualTo(prunedCount + 1);
        return nodes;
    }

    /** Without edges it repeats a stored one, so that the search starts beside the commit. */
    private List<String> check(int serverId, List<TextEdge> edges, long maxDegree, ReadMode mode) {
        return findNodes(sendCheck(
                serverId, edges.isEmpty() ? List.of(createEdge("center0", "center")) : edges, maxDegree, mode));
    }

    private Call<CheckResult> sendCheck(int serverId, List<TextEdge> edges, long maxDegree, ReadMode mode) {
        var search = new Search(List.of("center"), null, 4, maxDegree, List.of(), 10_000);
        return new SearchClient(graph.client).writeAndSearch(serverId, edges, search, mode, DEFAULT_TIMEOUT_MILLIS);
    }

    private List<String> findNodes(Call<CheckResult> call) {
        NearestBan result =
                graph.client.waitForCall(call).getResult().nearestBans().getFirst();
        assertThat(result).isInstanceOf(NearestBan.Answer.class);
        return SearchClient.decodePath(((NearestBan.Answer) result).path()).nodes();
    }

    private long getCounter(String name) {
        return graph.script.getCounter(name);
    }
}
