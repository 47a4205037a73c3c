package io.stitchgraph.workload.load;

import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.check.Oracle;
import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.load.Stage.Phase;
import io.stitchgraph.workload.report.BenchmarkReport;
import io.stitchgraph.workload.report.BenchmarkReport.Transfer;
import io.stitchgraph.workload.report.StepReport;
import io.stitchgraph.workload.search.SearchLimits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One run of the benchmark: preload, warm-up and measured steps, with every answer checked. Used by one thread. */
public final class Benchmark implements AutoCloseable {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration REFERENCE_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_STALLED_INTERVALS = 6;

    /** Lets every worker receive a stage before its first request is due. */
    private static final Duration START_DELAY = Duration.ofMillis(100);

    private final BenchmarkSettings settings;
    private final ClusterAccess access;
    private final ServerResources serverResources;
    private final Consumer<String> progressListener;
    private final Slice slice;
    private final SyntheticGraph graph;
    private final long startPosition;
    private final long preloadEndPosition;
    private final Stage mixedLoad;
    private final WriteLedger ledger;
    private final Oracle oracle;
    private final Tally tally = new Tally();
    private final LoadThreads loadThreads;
    private final List<Worker> workers = new ArrayList<>();
    private Transfer giantListing = Transfer.NONE;
    private boolean isDrained = true;

    private Benchmark(
            BenchmarkSettings settings,
            ClusterAccess access,
            ServerResources serverResources,
            Consumer<String> progressListener,
            LoadThreads loadThreads) {
        this.settings = settings;
        this.access = access;
        this.serverResources = serverResources;
        this.progressListener = progressListener;
        this.loadThreads = loadThreads;
        slice = settings.slice();
        startPosition = slice.countPayments(settings.position());
        preloadEndPosition =
                startPosition + slice.countPayments(settings.preload().edgeCount());
        mixedLoad = Stage.createMixedLoad(settings, preloadEndPosition);
        graph = new SyntheticGraph(settings.graph(), slice);
        ledger = new WriteLedger(graph, settings.preload().isBulk() ? preloadEndPosition : startPosition);
        // Another slice's process may finish its preload and start its mixed load at any time.
        oracle = new Oracle(graph, ledger, startPosition, isMeasuring() ? mixedLoad.endPosition() : preloadEndPosition);
    }

    /**
     * Runs the benchmark. Wrong answers and misses are part of the report.
     *
     * @throws IOException if no server is reachable at the start, a server rejects a request as invalid or
     *     unauthorized, or the preload stalls
     */
    public static BenchmarkReport run(
            BenchmarkSettings settings,
            ClusterAccess access,
            ServerResources serverResources,
            Consumer<String> progressListener,
            LoadThreads loadThreads)
            throws IOException, InterruptedException {
        try (Benchmark benchmark = new Benchmark(settings, access, serverResources, progressListener, loadThreads);
                Driver driver = Driver.open(settings, access)) {
            return benchmark.runStages(driver);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new IllegalStateException("the load generator failed: " + e.getCause(), e);
        }
    }

    @Override
    public void close() {
        workers.forEach(Worker::close);
    }

    private BenchmarkReport runStages(Driver driver) throws IOException, InterruptedException, ExecutionException {
        for (int index = 0; index < settings.threadCount(); index++) {
            Worker worker = new Worker(index, loadThreads.isPolling(), driver, settings, oracle, tally);
            loadThreads.factory().newThread(worker::runLoop).start();
            workers.add(worker);
        }
        combineFutures(workers.stream().map(Worker::connect).toList()).get();
        Transfer preload = settings.preload().isBulk() && preloadEndPosition > startPosition
                ? new BulkPreload(graph, startPosition, preloadEndPosition, progressListener)
                        .loadGraph(access, settings.preload().concurrency())
                : loadUntil(preloadEndPosition);
        List<StepReport> steps = isMeasuring() ? runMixedLoad() : List.of();
        long memoryBytes = serverResources.readMemoryBytes();
        long diskBytes = serverResources.readDiskBytes();
        verifySearches();
        long nextPosition = finishStream();
        return new BenchmarkReport(
                BenchmarkReport.FORMAT_VERSION,
                settings.graph(),
                slice.count(),
                List.of(slice.index()),
                preload,
                steps,
                giantListing,
                tally.getAnswers(),
                nextPosition,
                memoryBytes,
                diskBytes);
    }

    private void verifySearches() throws InterruptedException, ExecutionException {
        SearchLimits limits = settings.load().search();
        if (limits != null && isMeasuring()) {
            progressListener.accept("repeating a sample of the searches");
            try (var client = new StitchgraphClient(access.createClientOptions().setTimeout(REFERENCE_TIMEOUT))) {
                tally.verifiedSearchCount.add(
                        tally.searchSample.verifyAnswers(client, limits, tally::recordWrongAnswer));
            }
        }
    }

    private boolean isMeasuring() {
        return !settings.load().stepDuration().isZero();
    }

    /** Writes the payments before endPosition in a closed loop. */
    private Transfer loadUntil(long endPosition) throws IOException, InterruptedException, ExecutionException {
        if (ledger.getSentPosition() >= endPosition) {
            return Transfer.NONE;
        }
        long startNanos = System.nanoTime();
        long startEdgeCount = tally.acknowledgedEdgeCount.sum();
        CompletableFuture<?> completion =
                combineFutures(startStage(Stage.createPreload(settings.preload(), endPosition), startNanos));
        long edgeCount = 0;
        int stalledIntervalCount = 0;
        while (!waitUntil(completion, System.nanoTime() + PROGRESS_INTERVAL.toNanos())) {
            long previousCount = edgeCount;
            edgeCount = tally.acknowledgedEdgeCount.sum() - startEdgeCount;
            stalledIntervalCount = edgeCount == previousCount ? stalledIntervalCount + 1 : 0;
            if (stalledIntervalCount == MAX_STALLED_INTERVALS) {
                throw new IOException("loading stopped after %d edges: no write was acknowledged for %d s"
                        .formatted(edgeCount, MAX_STALLED_INTERVALS * PROGRESS_INTERVAL.toSeconds()));
            }
            reportProgress("loading");
        }
        return new Transfer(
                tally.acknowledgedEdgeCount.sum() - startEdgeCount,
                (double) (System.nanoTime() - startNanos) / 1e9,
                tally.failedAttemptCount.sum());
    }

    private List<StepReport> runMixedLoad() throws InterruptedException, ExecutionException {
        long originNanos = System.nanoTime() + computeStartDelay().toNanos();
        List<Phase> phases = mixedLoad.getMeasuredPhases();
        List<CompletableFuture<StageRun.Result>> results = startStage(mixedLoad, originNanos);
        CompletableFuture<?> completion = combineFutures(results);
        FutureTask<Transfer> lister = new FutureTask<>(new GiantLister(
                access,
                oracle,
                tally,
                originNanos + phases.getFirst().startNanos(),
                originNanos + mixedLoad.getEndNanos()));
        if (settings.load().listsGiant()) {
            Thread.ofPlatform().name("giant-lister").daemon().start(lister);
        }
        try {
            List<CpuSample> samples = new ArrayList<>();
            samples.add(sampleCpuAt(originNanos + phases.getFirst().startNanos(), completion, "warming up"));
            for (Phase phase : phases) {
                progressListener.accept(
                        "step " + samples.size() + " begins"); // bin/benchmark times its faults by this.
                samples.add(sampleCpuAt(originNanos + phase.endNanos(), completion, "step " + samples.size()));
            }
            completion.get();
            giantListing = settings.load().listsGiant() ? lister.get() : Transfer.NONE;
            isDrained = results.stream().allMatch(result -> result.join().isDrained());
            List<StepReport> steps = results.stream()
                    .map(result -> result.join().recorder().createReports())
                    .reduce((first, second) -> StepReport.combineLists(first, second, StepReport::combine))
                    .orElseThrow();
            return IntStream.range(0, steps.size())
                    .mapToObj(index -> samples.get(index + 1).attachUsage(steps.get(index), samples.get(index)))
                    .toList();
        } finally {
            lister.cancel(true);
        }
    }

    /**
     * The result is negative for a late process, which then has a shorter warm-up. Its exit would leave a gap in the
     * graph, for which the other slices' next runs would report right answers as wrong.
     */
    private Duration computeStartDelay() {
        Instant startTime = settings.load().startTime();
        Duration delay = startTime == null ? START_DELAY : Duration.between(Instant.now(), startTime);
        if (delay.plus(settings.load().warmup()).isNegative()) {
            throw new IllegalArgumentException(
                    "the start time %s passed %d ms before this process was ready, which is more than the warm-up"
                            .formatted(startTime, delay.negated().toMillis()));
        }
        return delay;
    }

    /**
     * Writes the few payments up to a position from which another run can continue: the end of a round, and with several
     * slices the position that all of them know. Returns that position in edges, or -1 if there is none.
     */
    private long finishStream() throws IOException, InterruptedException, ExecutionException {
        boolean isSliced = slice.count() > 1;
        if (isMeasuring()
                && (!isDrained || settings.graph().giantCount() > 1 || (isSliced && mixedLoad.concurrency() > 0))) {
            return -1;
        }
        long endPosition = isMeasuring() && isSliced
                ? mixedLoad.endPosition()
                : Math.ceilDiv(ledger.getSentPosition(), SyntheticGraph.ROUND_PAYMENTS) * SyntheticGraph.ROUND_PAYMENTS;
        try {
            loadUntil(endPosition);
            return slice.countTotalEdges(endPosition);
        } catch (IOException e) {
            progressListener.accept(e.getMessage() + "; the report is valid, but this graph cannot be continued");
            return -1;
        }
    }

    private List<CompletableFuture<StageRun.Result>> startStage(Stage stage, long originNanos) {
        return workers.stream()
                .map(worker -> worker.startStage(stage, originNanos))
                .toList();
    }

    private record CpuSample(double generatorSeconds, double serverSeconds) {
        StepReport attachUsage(StepReport step, CpuSample start) {
            return step.withCpuSeconds(generatorSeconds - start.generatorSeconds, serverSeconds - start.serverSeconds);
        }
    }

    private CpuSample sampleCpuAt(long deadlineNanos, CompletableFuture<?> completion, String activity)
            throws InterruptedException, ExecutionException {
        while (deadlineNanos - System.nanoTime() > PROGRESS_INTERVAL.toNanos()
                && !waitUntil(completion, System.nanoTime() + PROGRESS_INTERVAL.toNanos())) {
            reportProgress(activity);
        }
        waitUntil(completion, deadlineNanos);
        Duration generatorTime =
                ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return new CpuSample((double) generatorTime.toNanos() / 1e9, serverResources.readCpuSeconds());
    }

    private void reportProgress(String activity) {
        progressListener.accept(String.format(
                Locale.ROOT,
                "%s: %,d edges acknowledged, %,d failed attempts, %,d wrong answers",
                activity,
                tally.acknowledgedEdgeCount.sum(),
                tally.failedAttemptCount.sum(),
                tally.getAnswers().wrongCount()));
    }

    /** Returns true if the future completed before the deadline. */
    private static boolean waitUntil(CompletableFuture<?> future, long deadlineNanos)
            throws InterruptedException, ExecutionException {
        try {
            future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        }
    }

    /** Completes when all futures have completed, or as soon as one fails. */
    private static CompletableFuture<?> combineFutures(List<? extends CompletableFuture<?>> futures) {
        CompletableFuture<?> all = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
        futures.forEach(future -> future.exceptionally(failure -> {
            all.completeExceptionally(failure);
            return null;
        }));
        return all;
    }
}
