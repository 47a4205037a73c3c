package io.stitchgraph.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stitchgraph.workload.MockCluster;
import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.GraphShape;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.TrafficProfile;
import io.stitchgraph.workload.load.BenchmarkSettings.Load;
import io.stitchgraph.workload.load.BenchmarkSettings.Preload;
import io.stitchgraph.workload.report.BenchmarkReport;
import io.stitchgraph.workload.report.Latency;
import io.stitchgraph.workload.report.Measure;
import io.stitchgraph.workload.report.ReportPrinter;
import io.stitchgraph.workload.report.StepReport;
import io.stitchgraph.workload.search.SearchLimits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(120)
@Tag("slow")
class BenchmarkTest {
    private static final List<Double> RATE = List.of(1500.0);

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private MockCluster cluster;
    private TrafficProfile profile = TrafficProfile.DEFAULT;
    private LoadThreads loadThreads = LoadThreads.createSleeping();
    private GraphParameters parameters;
    private SearchLimits search;
    private Protocol protocol = Protocol.HTTP;
    private Duration timeout = Duration.ofSeconds(20);
    private long preloadEdgeCount = 20_000;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new MockCluster(2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
        executor.shutdownNow();
    }

    @ParameterizedTest
    @EnumSource(names = {"DEFAULT", "NEW_NODES", "HOT_KEY", "HUGE_MERGE", "HUBS"})
    void acceptsACorrectCluster(TrafficProfile testedProfile) throws Exception {
        profile = testedProfile;
        BenchmarkReport report = runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 800, true));
        StepReport step = report.steps().getFirst();
        assertThat(report.answers().firstWrongAnswers()).isEmpty();
        assertThat(report.preload().itemCount()).isEqualTo(preloadEdgeCount);
        assertThat(step.countMisses()).isZero();
        assertThat(step.getLatency(Measure.WRITE_CHECK).count()).isBetween(350L, 610L);
        for (Measure measure : List.of(
                Measure.WRITE_CHECK_MERGING, Measure.READ_JUST_MERGED, Measure.READ_NEGATIVE, Measure.LISTING)) {
            assertThat(step.getLatency(measure).count()).as(measure.name()).isPositive();
        }
        assertThat(step.getLatency(Measure.HUGE_MERGE).count()).isEqualTo(profile == TrafficProfile.HUGE_MERGE ? 1 : 0);
    }

    @Test
    void reportsTheReceiveDelayOfPollingThreadsInOneLineForEachStep() throws Exception {
        preloadEdgeCount = 0;
        loadThreads = new LoadThreads(loadThreads.factory(), true);
        BenchmarkReport report = runBenchmark(Slice.WHOLE, 0, createLoad(List.of(1000.0, 2000.0), 400, false));
        StepReport step = report.steps().getLast();
        assertThat(step.getLatency(Measure.RECEIVE_DELAY).count())
                .isPositive()
                .isGreaterThanOrEqualTo(step.getLatency(Measure.SEND_DELAY).count());
        StringWriter text = new StringWriter();
        new ReportPrinter(new PrintWriter(text)).printCompactReport(report);
        assertThat(text.toString().lines())
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("offered served"),
                        line -> assertThat(line).startsWith("1k "),
                        line -> assertThat(line).matches("2k \\d+k \\|( [0-9./]+){5} \\|( [0-9./]+){2} \\| 0 .*"),
                        line -> assertThat(line).isEqualTo("wrong_answers 0"));
    }

    @Test
    void acceptsACorrectClusterThroughTheClient() throws Exception {
        protocol = Protocol.CLIENT;
        acceptsACorrectCluster(TrafficProfile.DEFAULT);
    }

    @Test
    void acceptsCorrectChainsAndReportsALostJoin() throws Exception {
        parameters = new GraphParameters(1, "test", 1, 0, 0, 1, 0, 40, 24, GraphShape.CHAINS, 10_000);
        BenchmarkReport report = runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 800, false));
        assertThat(report.answers().firstWrongAnswers()).isEmpty();

        preloadEdgeCount = 0;
        cluster.lostEdgeInterval = 20;
        BenchmarkReport next = runBenchmark(Slice.WHOLE, report.nextPosition(), createLoad(RATE, 800, false));
        assertThat(next.answers().wrongCount()).isPositive();
    }

    @Test
    void countsTheFailedCallsOfTheClientAsMisses() throws Exception {
        protocol = Protocol.CLIENT;
        cluster.fault = (_, exchange, _) -> exchange.getRequestURI().getPath().equals("/v1/connected") ? 418 : 200;
        StepReport step = runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 500, false))
                .steps()
                .getFirst();
        assertThat(step.getLatency(Measure.READ).missCount())
                .isPositive()
                .isEqualTo(step.failures().get("invalid_response"));
    }

    @Test
    void failsIfTheClientsWriteIsRejected() {
        protocol = Protocol.CLIENT;
        cluster.fault = (_, exchange, _) -> exchange.getRequestURI().getPath().equals("/v1/edges") ? 403 : 200;
        assertThatThrownBy(() -> runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 500, false)))
                .hasMessageContaining("PERMISSION_DENIED");
    }

    static Stream<Arguments> createDefects() {
        return Stream.of(
                createDefect("/v1/connected", "connected=true", response -> response.put("connected", true)),
                createDefect("/v1/connected", "connected=false", response -> response.put("connected", false)),
                createDefect("/v1/connected", "field connected is absent", response -> response.remove("connected")),
                createDefect("/v1/component", "is below version", response -> response.put("version", 1)),
                createDefect(
                        "/v1/component",
                        "bannedCount=0",
                        response -> response.put("bannedCount", 0).put("banned", false)),
                createDefect("/v1/component", "contradicts", response -> {
                    if (response.get("exists").asBoolean()) {
                        response.put("componentId", "c" + response.get("version"));
                    }
                }),
                createDefect("/v1/edges", "has size=", response -> {
                    ObjectNode check = (ObjectNode) response.get("components").get(0);
                    check.put("size", check.get("size").asLong() + 1);
                }),
                createDefect(
                        "/v1/members",
                        "listedMemberCount",
                        response -> ((ArrayNode) response.get("members")).remove(0)),
                createDefect(
                        "/v1/members", "non-member", response -> ((ArrayNode) response.get("members")).add("card:1")),
                createDefect("/v1/members", "repeats the member", response -> {
                    ArrayNode members = (ArrayNode) response.get("members");
                    members.set(0, members.get(members.size() - 1));
                }));
    }

    private static Arguments createDefect(String path, String expectedText, Consumer<ObjectNode> editor) {
        return argumentSet(path + " " + expectedText, path, expectedText, editor);
    }

    @ParameterizedTest
    @MethodSource("createDefects")
    void reportsWrongAnswers(String faultyPath, String expectedText, Consumer<ObjectNode> editor) throws Exception {
        cluster.responseEditor = (path, response) -> {
            if (path.equals(faultyPath)) {
                editor.accept(response);
            }
        };
        BenchmarkReport report = runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 500, false));
        assertThat(report.answers().firstWrongAnswers()).anyMatch(description -> description.contains(expectedText));
    }

    static Stream<Arguments> createWellFormedDefects() {
        return createDefects().filter(defect -> !defect.get()[1].toString().contains("absent"));
    }

    @ParameterizedTest
    @MethodSource("createWellFormedDefects")
    void reportsWrongAnswersThroughTheClient(String faultyPath, String expectedText, Consumer<ObjectNode> editor)
            throws Exception {
        protocol = Protocol.CLIENT;
        reportsWrongAnswers(faultyPath, expectedText, editor);
    }

    @ParameterizedTest
    @EnumSource
    void verifiesSearchesAndCountsTheirErrorsAsMisses(Protocol testedProtocol) throws Exception {
        protocol = testedProtocol;
        BenchmarkReport report = runSearches(result -> {
            if (result.get("edgeVersion").asLong() % 10 == 0) {
                result.removeAll()
                        .putObject("error")
                        .put("code", "LIMIT_EXCEEDED")
                        .put("message", "injected");
            }
        });
        StepReport step = report.steps().getFirst();
        assertThat(report.answers().firstWrongAnswers()).isEmpty();
        assertThat(report.answers().verifiedSearchCount()).isGreaterThan(100);
        assertThat(step.getLatency(Measure.WRITE_CHECK_NEAR_BAN).count()).isPositive();
        assertThat(step.countMisses()).isPositive().isEqualTo(step.failures().get("search: LIMIT_EXCEEDED"));
    }

    static Stream<Arguments> createSearchDefects() {
        return Stream.of(
                createSearchDefect("found no ban, expected", result -> {
                    result.put("found", false).putArray("nodes");
                    result.putArray("edges");
                }),
                createSearchDefect(
                        "is absent at edgeVersion",
                        result -> result.get("edges").forEach(edge -> ((ObjectNode) edge).put("type", "invented"))),
                createSearchDefect("does not end at a ban", result -> {
                    if (!result.get("edges").isEmpty()) {
                        ((ArrayNode) result.get("nodes"))
                                .remove(result.get("edges").size());
                        ((ArrayNode) result.get("edges"))
                                .remove(result.get("edges").size() - 1);
                    }
                }),
                createSearchDefect("are no path", result -> result.putArray("edges")),
                createSearchDefect("does not fit", result -> result.put("edgeVersion", 1)));
    }

    private static Arguments createSearchDefect(String expectedText, Consumer<ObjectNode> editor) {
        return argumentSet(expectedText, expectedText, editor);
    }

    @ParameterizedTest
    @MethodSource("createSearchDefects")
    void reportsWrongSearches(String expectedText, Consumer<ObjectNode> editor) throws Exception {
        assertThat(runSearches(editor).answers().firstWrongAnswers()).anyMatch(text -> text.contains(expectedText));
    }

    @Test
    void reportsAPathThroughAHub() throws Exception {
        cluster.ignoresMaxDegree = true;
        assertThat(runSearches(_ -> {}).answers().firstWrongAnswers()).anyMatch(text -> text.contains("leaves a hub"));
    }

    private BenchmarkReport runSearches(Consumer<ObjectNode> editor) throws Exception {
        profile = TrafficProfile.HUBS;
        search = new SearchLimits(4, 30, 0);
        cluster.responseEditor = (_, response) ->
                response.findValues("nearestBan").forEach(result -> editor.accept((ObjectNode) result));
        return runBenchmark(Slice.WHOLE, 0, createLoad(List.of(3000.0), 1000, false));
    }

    @ParameterizedTest
    @EnumSource
    void reportsLostWrites(Protocol testedProtocol) throws Exception {
        protocol = testedProtocol;
        cluster.lostEdgeInterval = 20;
        assertThat(runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 500, false))
                        .answers()
                        .wrongCount())
                .isPositive();
    }

    @Test
    void retriesWritesOfUnknownOutcomeAndCountsTheMisses() throws Exception {
        int[] statuses = {0, 429, 503, 504};
        cluster.fault = (_, _, _) -> {
            int draw = ThreadLocalRandom.current().nextInt(100);
            return draw < statuses.length ? statuses[draw] : 200;
        };
        BenchmarkReport report = runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 1000, false));
        StepReport step = report.steps().getFirst();
        Latency writes = step.getLatency(Measure.WRITE_CHECK);
        assertThat(report.answers().firstWrongAnswers()).isEmpty();
        assertThat(writes.missCount()).isPositive();
        assertThat(writes.p99Millis()).isGreaterThanOrEqualTo((double) timeout.toMillis());
        assertThat(step.getLatency(Measure.RETRIED_WRITE).count()).isGreaterThanOrEqualTo(writes.missCount());
        assertThat(step.failures()).containsKeys("connection lost", "status 503");

        cluster.fault = (_, _, _) -> 200;
        preloadEdgeCount = 0;
        BenchmarkReport next = runBenchmark(Slice.WHOLE, report.nextPosition(), createLoad(List.of(), 300, false));
        assertThat(next.answers().checkedCount()).isPositive();
        assertThat(next.answers().firstWrongAnswers()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void measuresAStallFromTheScheduledSendTime(Protocol testedProtocol) throws Exception {
        protocol = testedProtocol;
        preloadEdgeCount = 0;
        AtomicLong resumeNanos = new AtomicLong();
        cluster.fault = (_, exchange, _) -> {
            if (resumeNanos.get() == 0
                    && !exchange.getRequestURI().toString().matches("/v1/(edges|bans).*|.*[0-9a-f]{16}.*")) {
                return 200; // The client's warm-up names no key of the graph.
            }
            resumeNanos.compareAndSet(0, System.nanoTime() + TimeUnit.SECONDS.toNanos(1));
            TimeUnit.NANOSECONDS.sleep(resumeNanos.get() - System.nanoTime());
            return 200;
        };
        StepReport step = runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 1000, false))
                .steps()
                .getFirst();
        // Only 16 of about 600 writes have a connection during the stall, yet all of them wait for its end.
        assertThat(step.getLatency(Measure.WRITE_CHECK).p50Millis()).isGreaterThan(300);
        assertThat(step.writeService().longestGapMillis()).isEqualTo(1000);
        assertThat(step.readService().longestGapMillis()).isEqualTo(1000);
    }

    @Test
    void continuesThroughAPausedAndARestartedServer() throws Exception {
        preloadEdgeCount = 0;
        timeout = Duration.ofMillis(400);
        CountDownLatch firstRequest = new CountDownLatch(1);
        cluster.fault = (serverIndex, _, _) -> {
            firstRequest.countDown();
            Thread.sleep(serverIndex == 0 ? 60_000 : 0);
            return 200;
        };
        Future<BenchmarkReport> run =
                executor.submit(() -> runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 1500, false)));
        firstRequest.await();
        cluster.stopServer(1);
        cluster.restartServer(1);
        BenchmarkReport report = run.get();
        assertThat(report.answers().firstWrongAnswers()).isEmpty();
        assertThat(report.steps().getFirst().failures()).containsKey("timeout");
        assertThat(report.nextPosition())
                .as("every write was acknowledged in the end")
                .isPositive();
    }

    @Test
    void combinesTheReportsOfConcurrentSlices(@TempDir Path directory) throws Exception {
        Load load = createLoad(List.of(1000.0, 2000.0), 400, true);
        Future<BenchmarkReport> other = executor.submit(() -> runBenchmark(new Slice(1, 2), 0, load));
        BenchmarkReport first = runBenchmark(new Slice(0, 2), 0, load);
        Path file =
                Files.writeString(directory.resolve("report.json"), other.get().formatJson());
        BenchmarkReport combined = first.combine(BenchmarkReport.readJson(file));

        assertThat(combined.answers().firstWrongAnswers()).isEmpty();
        assertThat(combined.preload().itemCount()).isEqualTo(preloadEdgeCount);
        assertThat(combined.steps()).extracting(StepReport::offeredEdgeRate).containsExactly(1000.0, 2000.0);
        assertThat(countWrites(combined)).isEqualTo(countWrites(first) + countWrites(other.get()));
        assertThat((double) cluster.getEdgeCount() / combined.nextPosition()).isBetween(0.499, 0.501);
        assertThatThrownBy(() -> combined.combine(first)).hasMessageContaining("overlapping slices");
        StringWriter text = new StringWriter();
        new ReportPrinter(new PrintWriter(text)).printReport(combined);
        assertThat(text.toString())
                .containsPattern("\nwrite_check_p99_ms [0-9.]+\n")
                .endsWith("wrong_answers 0\n");

        preloadEdgeCount = 0;
        assertThat(runBenchmark(new Slice(1, 2), combined.nextPosition(), load)
                        .answers()
                        .firstWrongAnswers())
                .isEmpty();
    }

    @Test
    void failsIfTheTokenIsRejectedOrNoServerIsReachable() {
        cluster.fault = (_, exchange, _) ->
                "Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization")) ? 403 : 401;
        assertThatThrownBy(() -> runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 500, false)))
                .hasMessageContaining("status 403")
                .hasMessageNotContaining("secret");
        cluster.stopServer(0);
        cluster.stopServer(1);
        assertThatThrownBy(() -> runBenchmark(Slice.WHOLE, 0, createLoad(RATE, 500, false)))
                .hasMessageContaining("no server is reachable");
    }

    private static long countWrites(BenchmarkReport report) {
        return report.steps().getLast().getLatency(Measure.WRITE_CHECK).count();
    }

    @Test
    void sendsListingsWhileQueriesOfClosedLoopFillTheReadPool() throws Exception {
        var load = new Load(List.of(), 8, Duration.ZERO, Duration.ofSeconds(3), null, 1000, 1, 20, false, true, null);

        StepReport step = runBenchmark(Slice.WHOLE, 0, load).steps().getFirst();

        assertThat(step.getLatency(Measure.LISTING).count()).isGreaterThan(20);
        assertThat(step.getLatency(Measure.LISTING).p50Millis()).isLessThan(500);
    }

    @Test
    void startsLateOnlyWithinTheWarmUp() throws Exception {
        preloadEdgeCount = 0;
        BenchmarkReport report = runBenchmark(Slice.WHOLE, 0, createLateLoad(Duration.ofMillis(100)));
        assertThat(report.answers().firstWrongAnswers()).isEmpty();
        assertThat(report.nextPosition()).isPositive();
        assertThatThrownBy(() -> runBenchmark(Slice.WHOLE, 0, createLateLoad(Duration.ofSeconds(5))))
                .hasMessageContaining("more than the warm-up");
    }

    private static Load createLateLoad(Duration lateness) {
        Instant startTime = Instant.now().minus(lateness);
        return new Load(RATE, 8, Duration.ofSeconds(4), Duration.ofMillis(500), startTime, 0, 2, 0, false, true, null);
    }

    private Load createLoad(List<Double> rates, long stepMillis, boolean listsGiant) {
        return new Load(
                rates, 8, Duration.ZERO, Duration.ofMillis(stepMillis), null, 0, 2, 100, listsGiant, true, search);
    }

    private BenchmarkReport runBenchmark(Slice slice, long position, Load load)
            throws IOException, InterruptedException {
        BenchmarkSettings settings = new BenchmarkSettings(
                parameters == null ? profile.createParameters(1, "test") : parameters,
                slice,
                position,
                new Preload(preloadEdgeCount, 1000, 4),
                load,
                timeout,
                2,
                32,
                protocol,
                1);
        return Benchmark.run(
                settings,
                new ClusterAccess(cluster.getUrls(), "secret", null, false),
                ServerResources.UNKNOWN,
                _ -> {},
                loadThreads);
    }
}
