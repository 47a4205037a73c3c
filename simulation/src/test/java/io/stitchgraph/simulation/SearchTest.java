package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.stitchgraph.oracle.Search;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts for searches. Each ends with the oracle, which compares every answer with its own breadth-first search. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class SearchTest {
    private static final long NO_LIMIT = Long.MAX_VALUE;
    private static final long TIMEOUT_MILLIS = RecordingClient.DEFAULT_TIMEOUT_MILLIS;
    private static final ReadMode STALE = new ReadMode.Stale(3000);

    private final boolean allowsBallFilter;
    private final ScriptedCluster script;
    private final SearchClient searches;

    SearchTest(boolean allowsBallFilter) {
        this.allowsBallFilter = allowsBallFilter;
        script = new ScriptedCluster(
                1, 6, 4, 25, 4096, allowsBallFilter ? Knobs.DEFAULTS : ScriptedCluster.WITHOUT_BALL_FILTER);
        searches = new SearchClient(script.client);
    }

    @AfterEach
    void checkHistory() {
        script.recoverAndAudit();
    }

    @Test
    void findsShortestPathAroundHubsAndAlongTypes() {
        writePath("link", "start", "hub", "banned");
        writePath("link", "start", "a", "b", "banned");
        writePath("paid", "start", "c", "d", "e", "banned");
        writeStar("hub", "leaf", 3);
        banNode("banned");

        assertThat(findNodes(createSearch("start", null, 4, 5))).containsExactly("start", "hub", "banned");
        assertThat(findNodes(createSearch("start", null, 4, 4))).containsExactly("start", "a", "b", "banned");
        assertThat(findPath(createSearch("start", null, 2, 4))).isEqualTo(GraphPath.createNotFound(1));
        assertThat(findNodes(new Search(List.of("start"), null, 4, 4, List.of("paid"), 100)))
                .hasSize(5);
        assertThat(findNodes(createSearch("banned", null, 0, 0))).containsExactly("banned");
        assertThat(findNodes(createSearch("start", "banned", 4, 4))).containsExactly("start", "a", "b", "banned");
        assertThat(findNodes(createSearch("a", "hub", 4, 3))).hasSize(3).endsWith("hub");
        assertThat(findNodes(createSearch("hub", "hub", 0, 0))).containsExactly("hub");
        assertThat(findNodes(createSearch("absent", "absent", 4, 4))).isEmpty();
    }

    @Test
    void matchesOracleOnRandomGraphAtEveryServer() {
        var random = new SplittableRandom(1);
        Supplier<String> drawKey = () -> "node:" + Draws.drawLogUniform(random, 1, 3000);
        for (int batch = 0; batch < 6; batch++) {
            writeEdges(Stream.generate(() -> new TextEdge(drawKey.get(), drawKey.get(), "type" + random.nextInt(2)))
                    .limit(500)
                    .toList());
            banNode("node:" + random.nextInt(200, 600));
        }
        var mode = new ReadMode.Pinned(script.client.getObservedVersion());
        for (int index = 0; index < 300; index++) {
            var search = new Search(
                    Stream.generate(drawKey).limit(random.nextInt(1, 4)).toList(),
                    random.nextBoolean() ? drawKey.get() : null,
                    random.nextInt(9),
                    random.nextInt(4) == 0 ? NO_LIMIT : Draws.drawLogUniform(random, 1, 500),
                    random.nextInt(4) == 0 ? List.of("type0") : List.of(),
                    Draws.drawLogUniform(random, 1, 5000));
            Call<PathResult> first = searches.findPath(index % 6, search, mode, TIMEOUT_MILLIS);
            Call<PathResult> second = searches.findPath((index + 1) % 6, search, mode, TIMEOUT_MILLIS);
            script.client.waitForAllCalls();
            assertThat(first.getErrorCode())
                    .isIn(null, ErrorCode.LIMIT_EXCEEDED)
                    .isEqualTo(second.getErrorCode());
        }
    }

    @Test
    void givesUpOnlyIfBothEndsExceedMaxVisited() {
        writeStar("left", "left-leaf", 600);
        writeStar("right", "right-leaf", 600);
        writePath("link", "left", "a", "b", "c", "right");
        var mode = new ReadMode.Pinned(script.client.getObservedVersion());

        Call<PathResult> betweenHubs = script.client.waitForCall(searches.findPath(
                0, new Search(List.of("left"), "right", 4, 30, List.of(), 100), mode, TIMEOUT_MILLIS));

        assertThat(betweenHubs.getErrorCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(findNodes(new Search(List.of("left"), "c", 4, 30, List.of(), 4)))
                .hasSize(4);
        assertThat(findNodes(new Search(List.of("a"), "right", 4, 30, List.of(), 4)))
                .hasSize(4);
        assertThat(findNodes(new Search(List.of("left"), "right", 4, 30, List.of(), 605)))
                .hasSize(5);
    }

    @Test
    void pagesThroughLargeNodesInsideThePath() {
        writeStar("hub", "leaf:" + "k".repeat(100), 1500);
        banNode("leaf:" + "k".repeat(100) + 700);
        writePath("link", "start", "hub");

        assertThat(findNodes(createSearch("start", null, 2, 1501))).hasSize(3);
        assertThat(findNodes(createSearch("start", null, 2, 1500))).isEmpty();
    }

    @Test
    void readsHubOnceUnlessLimitOrVersionDiffers() {
        writePath("link", "start", "hub", "banned");
        banNode("banned");
        var beforeGrowth = new ReadMode.Pinned(script.client.getObservedVersion());
        writeStar("hub", "leaf", 3);

        assertThat(findNodes(createSearch("start", null, 4, 4))).isEmpty();
        assertThat(findNodes(createSearch("start", null, 4, 3))).isEmpty();
        assertThat(script.getCounter("hub_cache_hits")).isEqualTo(1);
        assertThat(findNodes(createSearch("start", null, 4, 5))).hasSize(3);
        Call<PathResult> older = searches.findPath(0, createSearch("start", null, 4, 4), beforeGrowth, TIMEOUT_MILLIS);
        assertThat(script.client.waitForCall(older).getResult().path().isFound())
                .isTrue();
    }

    @Test
    void readsUnchangedNodesOfOwnServerWithoutCall() {
        int shardId = IntStream.range(0, 4)
                .filter(id -> script.getReplicaIds(id).contains(0))
                .findFirst()
                .orElseThrow();
        List<String> keys = Stream.of("start", "middle", "banned")
                .map(type -> script.findKey(type, shardId))
                .toList();
        Search search = createSearch(keys.getFirst(), null, 4, 30);
        writePath("link", keys.toArray(String[]::new));
        banNode(keys.getLast());
        assertThat(findNodes(search)).isEqualTo(keys);
        long readCount = script.getCounter("neighborhood_reads");

        assertThat(findNodes(search)).isEqualTo(keys);
        assertThat(script.getCounter("neighborhood_reads")).isEqualTo(readCount);
        assertThat(script.getCounter("neighborhood_cache_hits")).isEqualTo(2);

        writePath("link", keys.getLast(), keys.getFirst());
        assertThat(findNodes(search)).containsExactly(keys.getFirst(), keys.getLast());
    }

    @Test
    void readsLargeLevelOnlyUpToFirstBan() {
        writeParallelPaths(1000);
        List<String> bannedKeys =
                IntStream.range(0, 100).mapToObj(index -> "outer" + index).toList();
        script.client.retryCall(() -> script.client.writeBans(0, bannedKeys, true, TIMEOUT_MILLIS));

        assertThat(check(List.of(), "center", 30, ReadMode.FRESH).path().edges())
                .hasSize(2);
        assertThat(script.getCounter("neighborhood_reads")).isBetween(2L, 200L);
    }

    /** Each search reads 400 nodes, and they arrive far faster than the window serves them. */
    @Test
    void refusesOnlyUnstartedLargeSearchesInOverload() {
        assumeFalse(allowsBallFilter, "pruned searches cause no overload");
        writeParallelPaths(200);
        writePath("link", "small", "neighbor", "banned");
        script.runFor(Duration.ofSeconds(2));
        check(List.of(), "center", 30, STALE);
        script.runFor(Duration.ofSeconds(1));
        long startCount = countNodeReads();
        script.cluster
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(10), Duration.ofMillis(10)));

        List<Call<CheckResult>> largeCalls = new ArrayList<>();
        List<Call<CheckResult>> smallCalls = new ArrayList<>();
        for (int index = 0; index < 400; index++) {
            largeCalls.add(sendCheck(List.of(), "center", 30, STALE, TIMEOUT_MILLIS));
            if (index % 20 == 0) {
                smallCalls.add(sendCheck(List.of(), "small", 30, STALE, TIMEOUT_MILLIS));
            }
            script.runFor(Duration.ofMillis(3));
        }
        script.client.waitForAllCalls();

        assertThat(smallCalls).allMatch(call -> getAnswer(call).path().isFound());
        List<Call<CheckResult>> refusedCalls = largeCalls.stream()
                .filter(call -> call.getResult().nearestBans().getFirst() instanceof NearestBan.Failure)
                .toList();
        int answeredCount = largeCalls.size() - refusedCalls.size();
        assertThat(answeredCount).isBetween(40, 200);
        assertThat(refusedCalls)
                .map(call ->
                        ((NearestBan.Failure) call.getResult().nearestBans().getFirst()).code())
                .containsOnly(ErrorCode.RESOURCE_EXHAUSTED);
        Call<CheckResult> lastRefused = refusedCalls.getLast();
        assertThat(Duration.ofNanos(lastRefused.getEndNanos() - lastRefused.getStartNanos()))
                .isLessThan(Duration.ofMillis(150));
        // A refused search has read its start node, in two pages at most.
        assertThat(countNodeReads() - startCount).isLessThan(410L * answeredCount + 3L * largeCalls.size());
    }

    @Test
    void readsNoEdgeInComponentWithoutBan() {
        writePath("link", "a", "b", "c");
        banNode("other");

        assertThat(findNodes(createSearch("a", null, 4, 30))).isEmpty();
        assertThat(check(List.of(new TextEdge("a", "d", "link")), "d", 30, STALE)
                        .path()
                        .isFound())
                .isFalse();
        assertThat(script.getCounter("neighborhood_reads")).isZero();
    }

    @Test
    void countsOnlyUnstoredOwnEdgesTowardDegrees() {
        writePath("link", "account", "device", "banned");
        banNode("banned");
        script.runFor(Duration.ofSeconds(2));
        var card = new TextEdge("account", "card", "link");
        var repeat = new TextEdge("account", "device", "link");

        NearestBan.Answer atLimit = check(List.of(card, repeat, card), "card", 2, STALE);
        NearestBan.Answer aboveLimit =
                check(List.of(card, new TextEdge("account", "account", "link")), "card", 2, STALE);

        assertThat(atLimit.edgeStamp().lagMillis()).isPositive();
        assertThat(atLimit.path().edges())
                .extracting(edge -> edge.version() == GraphPath.NO_VERSION)
                .containsExactly(true, false, false);
        assertThat(aboveLimit.edgeStamp().lagMillis()).isPositive();
        assertThat(aboveLimit.path()).isEqualTo(GraphPath.createNotFound(1));
    }

    @Test
    void readsNoNodeThatTheWriteCreates() {
        writePath("link", "account", "banned");
        banNode("banned");
        script.runFor(Duration.ofSeconds(2));
        check(List.of(), "account", 30, STALE);
        script.runFor(Duration.ofSeconds(1));
        long readCount = countNodeReads();

        NearestBan.Answer answer = check(
                List.of(new TextEdge("new", "card", "link"), new TextEdge("card", "account", "link")),
                "new",
                30,
                STALE);

        assertThat(answer.path().edges()).hasSize(3);
        assertThat(countNodeReads()).isEqualTo(readCount + 1);
    }

    @Test
    void searchesNoVersionBeforeRemoval() {
        writePath("link", "account", "device", "banned");
        writePath("link", "account", "p1", "p2", "p3", "p4", "banned");
        banNode("banned");
        script.runFor(Duration.ofSeconds(2));
        List<TextEdge> payment = List.of(new TextEdge("account", "card", "link"));
        Remover remover =
                startRemoval(Remover.Selection.selectEdges(List.of(new TextEdge("device", "banned", "link"))));

        List<Call<CheckResult>> calls = new ArrayList<>();
        while (!remover.isEnded() || calls.size() < 10) {
            calls.add(sendCheck(payment, "card", 30, STALE, TIMEOUT_MILLIS));
            script.runFor(Duration.ofMillis(2));
        }

        assertThat(getAnswer(calls.getFirst()).path().isFound()).isTrue();
        assertThat(check(payment, "card", 30, STALE).path().isFound()).isFalse();
        assertThat(calls).allSatisfy(this::getAnswer);
    }

    @Test
    void searchesStaleBesideRemovals() {
        writePath("link", "account", "device", "banned");
        writeStar("account", "leaf", 5);
        banNode("banned");
        script.runFor(Duration.ofSeconds(2));

        List<Call<CheckResult>> calls = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            Remover remover = startRemoval(
                    "removal" + index, Remover.Selection.selectNodes(List.of("leaf" + index), /* blocks= */ false));
            for (int count = 0; !remover.isEnded() || count < 50; count++) {
                calls.add(sendCheck(List.of(new TextEdge("account", "card", "link")), "card", 30, STALE, 1000));
                script.runFor(Duration.ofMillis(5));
            }
        }

        assertThat(calls).allMatch(call -> getAnswer(call).edgeStamp().lagMillis() > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void forgetsOnlyHubsThatRemovalReduces(boolean removesNode) {
        writePath("link", "start", "hub", "banned");
        writePath("link", "hub", "leaf");
        writePath("link", "other", "other-hub", "banned");
        writePath("link", "other-hub", "other-leaf");
        banNode("banned");
        for (String start : List.of("start", "other", "start", "other")) {
            assertThat(findNodes(createSearch(start, null, 4, 2))).isEmpty();
        }

        waitForRemoval(
                removesNode
                        ? Remover.Selection.selectNodes(List.of("leaf"), /* blocks= */ false)
                        : Remover.Selection.selectEdges(List.of(new TextEdge("hub", "leaf", "link"))));
        script.runFor(Duration.ofMillis(200));

        assertThat(findNodes(createSearch("start", null, 4, 2))).hasSize(3);
        assertThat(findNodes(createSearch("other", null, 4, 2))).isEmpty();
        assertThat(script.getCounter("hub_cache_hits")).isEqualTo(3);
    }

    @Test
    void readsHubAgainAfterRemoval() {
        writePath("link", "start", "hub", "banned");
        writePath("link", "hub", "leaf");
        banNode("banned");
        assertThat(findNodes(createSearch("start", null, 4, 2))).isEmpty();

        waitForRemoval(Remover.Selection.selectNodes(List.of("leaf"), /* blocks= */ false));

        assertThat(findNodes(createSearch("start", null, 4, 2))).hasSize(3);
    }

    @Test
    void ignoresOwnEdgesOfBlockedNode() {
        writePath("link", "card", "p1", "p2", "p3", "p4", "banned");
        writePath("link", "blocked", "other");
        banNode("banned");
        waitForRemoval(Remover.Selection.selectNodes(List.of("blocked"), /* blocks= */ true));
        script.runFor(Duration.ofSeconds(2));

        NearestBan.Answer answer = check(
                List.of(
                        new TextEdge("card", "blocked", "link"),
                        new TextEdge("card", "account", "link"),
                        new TextEdge("blocked", "banned", "link")),
                "card",
                30,
                STALE);

        assertThat(answer.edgeStamp().lagMillis()).isPositive();
        assertThat(answer.path().isFound()).isFalse();
    }

    @Test
    void searchesFreshWhileOtherShardsAreIdle() {
        writePath("link", "a", "banned");
        banNode("banned");
        script.runFor(Duration.ofSeconds(5));

        Call<CheckResult> call =
                sendCheck(List.of(new TextEdge("a", "b", "link")), "b", 30, ReadMode.FRESH, TIMEOUT_MILLIS);

        assertThat(getAnswer(call).path().edges()).hasSize(2).allMatch(edge -> edge.version() > 0);
        assertThat(Duration.ofNanos(call.getEndNanos() - call.getStartNanos())).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void looksUpOnlyKeysThatFilterAccepts() {
        prepareBanFilter();
        long lookupCount = script.getCounter("search_ban_lookups");
        assertThat(checkStar().path().isFound()).isFalse();
        assertThat(script.getCounter("search_ban_lookups")).isEqualTo(lookupCount);

        banNode("leaf7");

        assertThat(checkStar().path().edges()).hasSize(2);
        assertThat(script.getCounter("search_ban_lookups")).isEqualTo(lookupCount + 1);
        assertThat(script.getCounter("ban_filter_loads")).isEqualTo(1);
    }

    @Test
    void findsBanOfVersionWithoutDigestAndLoadsNothing() {
        prepareBanFilter();
        List<String> keys = new ArrayList<>(List.of("leaf7"));
        IntStream.range(0, 4000)
                .mapToObj(index -> "k".repeat(240) + index)
                .filter(key -> script.cluster.getShardId(key) == script.cluster.getShardId("leaf7"))
                .limit(900)
                .forEach(keys::add);
        script.client.retryCall(() -> script.client.writeBans(1, keys, true, TIMEOUT_MILLIS));

        assertThat(checkStar().path().edges()).hasSize(2);
        script.runFor(Duration.ofSeconds(1));
        assertThat(script.getCounter("ban_filter_loads")).isEqualTo(1);
    }

    @Test
    void findsBanAfterRemovalAndLoadsNothing() {
        writePath("link", "x", "y");
        prepareBanFilter();
        waitForRemoval(Remover.Selection.selectNodes(List.of("x"), /* blocks= */ false));
        banNode("leaf7");

        assertFilterIsCurrent(1);
    }

    @Test
    void findsBanFromGapInStream() {
        prepareBanFilter();
        script.cluster.getNetwork().isolateServer(0);
        script.client.retryCall(() -> script.client.writeBans(1, List.of("leaf7"), true, TIMEOUT_MILLIS));
        script.writeEdge(1, "x", "y");
        script.cluster.getNetwork().healPartitions();
        script.runFor(Duration.ofSeconds(3));

        assertFilterIsCurrent(2);
    }

    @Test
    void reportsFailedSearchBesideSuccessfulWrite() {
        int lostShardId = IntStream.range(0, 4)
                .filter(shardId -> script.getFollowerIds(shardId).stream().noneMatch(id -> id == 0))
                .findFirst()
                .orElseThrow();
        List<Integer> stoppedIds = script.getFollowerIds(lostShardId);
        int liveShardId = IntStream.range(0, 4)
                .filter(shardId -> !script.getReplicaIds(shardId).containsAll(stoppedIds))
                .findFirst()
                .orElseThrow();
        String start = script.findKey("start", liveShardId);
        String banned = script.findKey("banned", liveShardId);
        List<TextEdge> loop = List.of(new TextEdge(start, start, "link"));
        writePath("link", banned, banned);
        banNode(banned);
        writePath("link", banned, script.findKey("inner", lostShardId), start);
        stoppedIds.forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofSeconds(5));

        CheckResult result = script.client.retryCall(() -> sendCheck(loop, start, 30, STALE, 500));

        assertThat(result.components().nodes().getFirst().bannedCount()).isEqualTo(1);
        assertThat(result.nearestBans().getFirst()).isInstanceOf(NearestBan.Failure.class);
    }

    /** Leaves server 0 with a current filter, and a star whose component has a ban beyond the reach of its searches. */
    private void prepareBanFilter() {
        writeStar("center", "leaf", 20);
        writePath("link", "center", "p1", "p2", "p3", "p4", "banned");
        banNode("banned");
        script.runFor(Duration.ofSeconds(1));
        checkStar();
        script.runFor(Duration.ofSeconds(1));
    }

    /** Gives "center" pathCount paths of two edges, and a ban at five hops. */
    private void writeParallelPaths(int pathCount) {
        writeStar("center", "inner", pathCount);
        writeEdges(IntStream.range(0, pathCount)
                .mapToObj(index -> new TextEdge("inner" + index, "outer" + index, "link"))
                .toList());
        writePath("link", "center", "p1", "p2", "p3", "p4", "banned");
        banNode("banned");
    }

    private long countNodeReads() {
        return script.getCounter("neighborhood_reads") + script.getCounter("neighborhood_cache_hits");
    }

    private Remover startRemoval(Remover.Selection selection) {
        return startRemoval("removal", selection);
    }

    private Remover startRemoval(String requestId, Remover.Selection selection) {
        var caller = new OperationCaller(script.cluster, script.client, new SplittableRandom(1));
        return new Remover(
                script.cluster,
                script.client,
                caller,
                requestId,
                selection,
                /* removesIsolatedNodes= */ false,
                /* isDryRun= */ false);
    }

    private void waitForRemoval(Remover.Selection selection) {
        script.cluster.waitUntil("the removal has ended", Duration.ofSeconds(60), startRemoval(selection)::isEnded);
    }

    private void assertFilterIsCurrent(int expectedLoadCount) {
        assertThat(checkStar().path().edges()).hasSize(2);
        script.runFor(Duration.ofSeconds(1));
        assertThat(script.getCounter("ban_filter_loads")).isEqualTo(expectedLoadCount);
        long lookupCount = script.getCounter("search_ban_lookups");
        assertThat(checkStar().path().edges()).hasSize(2);
        assertThat(script.getCounter("search_ban_lookups")).isEqualTo(lookupCount + 1);
    }

    private NearestBan.Answer checkStar() {
        return check(List.of(new TextEdge("center", "card", "link")), "card", 30, STALE);
    }

    private NearestBan.Answer check(List<TextEdge> edges, String key, long maxDegree, ReadMode mode) {
        return getAnswer(sendCheck(edges, key, maxDegree, mode, TIMEOUT_MILLIS));
    }

    private NearestBan.Answer getAnswer(Call<CheckResult> call) {
        return (NearestBan.Answer)
                script.client.waitForCall(call).getResult().nearestBans().getFirst();
    }

    private Call<CheckResult> sendCheck(
            List<TextEdge> edges, String key, long maxDegree, ReadMode mode, long timeoutMillis) {
        return searches.writeAndSearch(0, edges, createSearch(key, null, 4, maxDegree), mode, timeoutMillis);
    }

    private static Search createSearch(String start, @Nullable String target, int maxHops, long maxDegree) {
        return new Search(List.of(start), target, maxHops, maxDegree, List.of(), 10_000);
    }

    private GraphPath findPath(Search search) {
        return script.client
                .waitForCall(searches.findPath(0, search, ReadMode.FRESH, TIMEOUT_MILLIS))
                .getResult()
                .path();
    }

    private List<String> findNodes(Search search) {
        return SearchClient.decodePath(findPath(search)).nodes();
    }

    private void writePath(String type, String... keys) {
        writeEdges(IntStream.range(1, keys.length)
                .mapToObj(index -> new TextEdge(keys[index - 1], keys[index], type))
                .toList());
    }

    private void writeStar(String center, String leafPrefix, int leafCount) {
        writeEdges(IntStream.range(0, leafCount)
                .mapToObj(index -> new TextEdge(leafPrefix + index, center, "link"))
                .toList());
    }

    private void writeEdges(List<TextEdge> edges) {
        script.client.retryCall(() -> script.client.writeEdges(0, edges, List.of(), TIMEOUT_MILLIS));
    }

    private void banNode(String key) {
        script.client.retryCall(() -> script.client.writeBans(0, List.of(key), true, TIMEOUT_MILLIS));
    }
}
