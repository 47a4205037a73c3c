package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Runs the phases of a recording on the caller's thread: preload, load with faults, recovery, and the final export. */
final class Recorder {
    interface Condition {
        boolean isTrue() throws InterruptedException;
    }

    /** Runs while the clients send requests. */
    interface FaultPhase {
        void run(FaultRunner runner) throws IOException, InterruptedException;
    }

    private interface Step<T> {
        void run(T item) throws InterruptedException;
    }

    /** Ends the current phase, and becomes a {@link Event.Stall} in the history. */
    static final class StallException extends RuntimeException {
        StallException(String message) {
            super(message);
        }
    }

    /** Distinguishes a stall from a slow machine. It is not a speed limit. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    /** An operation may have to wait for several faults in a row. */
    static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration SEARCH_STEP_DURATION = Duration.ofSeconds(3);
    private static final int PRELOAD_BATCH_SIZE = 4000;
    private static final int MIN_SWEEP_CONCURRENCY = 10;
    private static final int SERVERS_PER_SWEEP_CLIENT = 25;
    /** A refusal takes up to 2 s, and costs little meanwhile. */
    private static final int MIN_REFUSAL_CONCURRENCY = 128;

    private final HistoryFile history;
    private final RecordingClient client;
    private final RandomGenerator random;
    private final RequestGenerator generator = new RequestGenerator();

    private boolean startsWithRetention;

    Recorder(HistoryFile history, RecordingClient client, long seed) {
        this.history = history;
        this.client = client;
        random = new SplittableRandom(seed);
    }

    /** Makes every fault meet files that a retention has replaced. In a short run, the first one may otherwise follow all faults. */
    Recorder setStartsWithRetention(boolean startsWithRetention) {
        this.startsWithRetention = startsWithRetention;
        return this;
    }

    void recordHistory(Workload.Intensity intensity, FaultPhase faultPhase) throws IOException, InterruptedException {
        Probes probes = Probes.discoverKeys(this, client.chooseServerId(random), client.getShardCount());
        waitForService(probes);
        var operations = new OperationClient(client, generator);
        var retentions = new RetentionClient(client, generator, operations, probes);
        var removals = new RemovalClient(client, generator, operations, retentions);
        removals.prepareExpiries(random, history::getTimeMicros);
        if (startsWithRetention) {
            removals.runOperation(random, RemovalClient.Kind.RETENTION);
            retentions.finishRetentions(random);
        }
        for (int count = 0; count < RequestGenerator.INITIAL_GIANT_SIZE; count += PRELOAD_BATCH_SIZE) {
            generator.setPreloadVersion(sendUntilSuccess(generator.createGiantWrite(random, PRELOAD_BATCH_SIZE))
                    .parseVersion());
        }
        try (var workload =
                new Workload(client, generator, operations, removals, probes, intensity, random.nextLong())) {
            workload.startClients();
            faultPhase.run(new FaultRunner(history, client, this, workload, probes));
            waitUntilReady();
            // On a slow machine the clients may not have grown the giant past the heavy threshold.
            sendUntilSuccess(generator.createGiantWrite(random, PRELOAD_BATCH_SIZE));
            waitForService(probes);
            operations.runLoad(random, false);
            for (RemovalClient.Kind kind : List.of(
                    RemovalClient.Kind.BRIDGE,
                    RemovalClient.Kind.RETENTION,
                    RemovalClient.Kind.BLOCK,
                    RemovalClient.Kind.EXPIRY)) {
                removals.runOperation(random, kind);
            }
            operations.runAudit(random);
        } catch (StallException e) {
            history.appendEvent(new Event.Stall(e.toString()));
        }
        try {
            removals.finishPendingOperation(random);
            retentions.finishRetentions(random);
            searchWithoutLoads(
                    new Workload(client, generator, operations, removals, probes, intensity, random.nextLong()),
                    removals);
            readFinalGraph(probes, retentions, removals.getRemovalVersions());
        } catch (StallException e) {
            history.appendEvent(new Event.Stall(e.toString()));
        }
    }

    /** Each load makes the servers build their ball filter again, which would repair an omission in its extensions. */
    private void searchWithoutLoads(Workload workload, RemovalClient removals) throws InterruptedException {
        try (workload) {
            workload.startBanPathClients(/* thinkMillis= */ 2);
            for (RemovalClient.Kind kind : List.of(RemovalClient.Kind.EDGES, RemovalClient.Kind.NODES)) {
                Thread.sleep(SEARCH_STEP_DURATION);
                removals.runOperation(random, kind);
            }
            Thread.sleep(SEARCH_STEP_DURATION);
        }
    }

    /** Waits until every server of the placement is ready and no replica is moving. */
    void waitUntilReady() throws InterruptedException {
        runForEach(client.getServerIds(), computeSweepConcurrency(), serverId -> {
            var lastStatus = new AtomicReference<JsonNode>(MissingNode.getInstance());
            waitUntil(() -> "serverId=" + serverId + " is not ready: " + lastStatus, () -> {
                JsonNode status = client.fetchStatus(serverId);
                lastStatus.set(status);
                return status.path("ready").asBoolean()
                        && Placement.parseStatus(status).isStable();
            });
        });
    }

    /** Waits until every server has completed a write and a fresh read that need every shard. */
    void waitForService(Probes probes) throws InterruptedException {
        List<Request> requests = List.of(
                probes.createSweepProbe(probes.listShardIds(), true),
                probes.createSweepProbe(probes.listShardIds(), false));
        waitForSuccesses(client.getServerIds().stream()
                .map(serverId -> new Sweeps.Task(serverId, requests))
                .toList());
    }

    void waitForSuccesses(List<Sweeps.Task> tasks) throws InterruptedException {
        runForEach(tasks, computeSweepConcurrency(), task -> {
            for (Request request : task.requests()) {
                sendUntilSuccess(task::serverId, request);
            }
        });
    }

    /** Repeats each request until it has a response that {@link MajorityChecker} can judge. */
    void waitForVerdicts(List<Sweeps.Task> tasks) throws InterruptedException {
        runForEach(
                tasks, Math.max(MIN_REFUSAL_CONCURRENCY, client.getServerIds().size() / 2), task -> {
                    for (Request request : task.requests()) {
                        sendUntil(
                                task::serverId,
                                request,
                                exchange -> exchange.status() != 0 && exchange.status() != 429);
                    }
                });
    }

    Exchange sendUntilSuccess(Request request) throws InterruptedException {
        return sendUntilSuccess(() -> client.chooseServerId(random), request);
    }

    Exchange sendUntilSuccess(IntSupplier serverIds, Request request) throws InterruptedException {
        return sendUntil(serverIds, request, exchange -> exchange.succeeded() && exchange.parseVersion() >= 0);
    }

    static void waitUntil(Supplier<String> description, Condition condition) throws InterruptedException {
        waitUntil(PROGRESS_TIMEOUT, description, condition);
    }

    static void waitUntil(Duration timeout, Supplier<String> description, Condition condition)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.isTrue()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new StallException("after " + timeout.toSeconds() + " s, " + description.get());
            }
            Thread.sleep(100);
        }
    }

    /** Returns the number of servers that work on requests for all shards at a time. */
    private int computeSweepConcurrency() {
        return Math.max(MIN_SWEEP_CONCURRENCY, client.getServerIds().size() / SERVERS_PER_SWEEP_CLIENT);
    }

    private Exchange sendUntil(IntSupplier serverIds, Request request, Predicate<Exchange> isFinal)
            throws InterruptedException {
        return sendUntil(client, serverIds, request, PROGRESS_TIMEOUT, isFinal);
    }

    static Exchange sendUntil(
            RecordingClient client,
            IntSupplier serverIds,
            Request request,
            Duration timeout,
            Predicate<Exchange> isFinal)
            throws InterruptedException {
        var lastExchange = new AtomicReference<Exchange>();
        waitUntil(timeout, () -> "no success; last attempt: " + lastExchange, () -> {
            Exchange exchange = client.sendRequest(serverIds.getAsInt(), request);
            lastExchange.set(exchange);
            return isFinal.test(exchange);
        });
        return Objects.requireNonNull(lastExchange.get());
    }

    private static <T> void runForEach(List<T> items, int concurrency, Step<T> step) throws InterruptedException {
        ExecutorService threads =
                Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory());
        try {
            List<Future<T>> futures = items.stream()
                    .map(item -> threads.submit(() -> {
                        step.run(item);
                        return item;
                    }))
                    .toList();
            for (Future<T> future : futures) {
                future.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof StallException stall ? stall : new IllegalStateException("a probe failed", e);
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }

    private void readFinalGraph(Probes probes, RetentionClient retentions, List<Long> removalVersions)
            throws InterruptedException {
        long version = sendUntilSuccess(probes.createGapProbe(true).withPurpose(Purpose.LOAD))
                .parseVersion();
        generator.addVersion(version);
        retentions.exportShards(random, version);
        for (long removalVersion : removalVersions) {
            retentions.exportShards(random, removalVersion - 1);
        }
        sendUntilSuccess(
                Request.createGet(Request.EXPORT).withParameter("version", generator.chooseAnyVersion(random)));
        var tasks = new ArrayList<Sweeps.Task>();
        for (int serverId : client.getServerIds()) {
            tasks.add(new Sweeps.Task(
                    serverId,
                    LongStream.of(version, generator.chooseAnyVersion(random))
                            .mapToObj(pinnedVersion ->
                                    generator.createBatchRead(random, 2000).withParameter("version", pinnedVersion))
                            .toList()));
        }
        waitForSuccesses(tasks);
    }
}
