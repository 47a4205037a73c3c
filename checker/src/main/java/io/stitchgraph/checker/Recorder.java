package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Runs the phases of a recording on the caller's thread: preload, load with faults, recovery, and the final export. */
final class Recorder {
    interface Condition {
        boolean isTrue() throws InterruptedException;
    }

    /** Runs while the clients send requests. */
    interface FaultPhase {
        void run(Recorder recorder, Probes probes) throws IOException, InterruptedException;
    }

    /** Ends the current phase, and becomes a {@link Event.Stall} in the history. */
    static final class StallException extends RuntimeException {
        StallException(String message) {
            super(message);
        }
    }

    /** Distinguishes a stall from a slow machine. It is not a speed limit. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    private static final int PRELOAD_BATCH_SIZE = 4000;

    private final HistoryFile history;
    private final RecordingClient client;
    private final Sampling sampling;
    private final RandomGenerator random;
    private final RequestGenerator generator = new RequestGenerator();

    Recorder(HistoryFile history, RecordingClient client, long seed) {
        this.history = history;
        this.client = client;
        sampling = Sampling.forServerCount(client.getServerIds().size());
        random = new SplittableRandom(seed);
    }

    void recordHistory(Workload.Intensity intensity, FaultPhase faultPhase) throws IOException, InterruptedException {
        Probes probes = Probes.discoverKeys(this, client.getShardCount());
        for (int count = 0; count < RequestGenerator.INITIAL_GIANT_SIZE; count += PRELOAD_BATCH_SIZE) {
            sendUntilSuccess(generator.createGiantWrite(random, PRELOAD_BATCH_SIZE));
        }
        try (var workload = new Workload(client, generator, probes, intensity, sampling, random.nextLong())) {
            workload.startClients();
            faultPhase.run(this, probes);
            waitUntilReady();
            // On a slow machine the clients may not have grown the giant past the heavy threshold.
            sendUntilSuccess(generator.createGiantWrite(random, PRELOAD_BATCH_SIZE));
            waitForService(probes);
        } catch (StallException e) {
            history.appendEvent(new Event.Stall(e.toString()));
        }
        try {
            readFinalGraph(probes);
        } catch (StallException e) {
            history.appendEvent(new Event.Stall(e.toString()));
        }
    }

    /** Waits until every server of the placement is ready and no replica is moving. */
    void waitUntilReady() throws InterruptedException {
        for (int serverId : client.getServerIds()) {
            var lastStatus = new AtomicReference<JsonNode>(MissingNode.getInstance());
            waitUntil(() -> "serverId=" + serverId + " is not ready: " + lastStatus, () -> {
                JsonNode status = client.fetchStatus(serverId);
                lastStatus.set(status);
                return status.path("ready").asBoolean()
                        && Placement.parseStatus(status).isStable();
            });
        }
    }

    /**
     * Waits until each probing server has completed a write and a fresh read that need every shard, and every other
     * server the same for one shard.
     */
    void waitForService(Probes probes) throws InterruptedException {
        if (sampling.isEnabled()) {
            waitForShards(client.getServerIds(), _ -> true, probes);
        }
        for (int serverId : listProbingServerIds()) {
            sendUntilSuccess(() -> serverId, probes.createGapProbe(true).withPurpose(Purpose.LOAD));
            sendUntilSuccess(() -> serverId, probes.createGapProbe(false).withPurpose(Purpose.LOAD));
        }
    }

    /** Waits until each sampled pair of a server and a selected shard has completed a write and a fresh read. */
    void waitForShards(List<Integer> serverIds, IntPredicate isSelectedShard, Probes probes)
            throws InterruptedException {
        List<Integer> shardIds = IntStream.range(0, client.getShardCount())
                .filter(isSelectedShard)
                .boxed()
                .toList();
        ExecutorService threads = Executors.newFixedThreadPool(
                sampling.stride(), Thread.ofVirtual().factory());
        try {
            List<Future<Exchange>> futures = sampling.listTargets(serverIds, shardIds).stream()
                    .map(target -> threads.submit(() -> {
                        sendUntilSuccess(target::serverId, probes.createShardProbe(target.shardId(), true));
                        return sendUntilSuccess(target::serverId, probes.createShardProbe(target.shardId(), false));
                    }))
                    .toList();
            for (Future<Exchange> future : futures) {
                future.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof StallException stall ? stall : new IllegalStateException("a probe failed", e);
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }

    Exchange sendUntilSuccess(Request request) throws InterruptedException {
        return sendUntilSuccess(() -> client.chooseServerId(random), request);
    }

    Exchange sendUntilSuccess(IntSupplier serverIds, Request request) throws InterruptedException {
        var lastExchange = new AtomicReference<Exchange>();
        waitUntil(() -> "no success; last attempt: " + lastExchange, () -> {
            Exchange exchange = client.sendRequest(serverIds.getAsInt(), request);
            lastExchange.set(exchange);
            return exchange.succeeded() && exchange.parseVersion() >= 0;
        });
        return Objects.requireNonNull(lastExchange.get());
    }

    static void waitUntil(Supplier<String> description, Condition condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        while (!condition.isTrue()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new StallException("after " + PROGRESS_TIMEOUT.toSeconds() + " s, " + description.get());
            }
            Thread.sleep(100);
        }
    }

    private List<Integer> listProbingServerIds() {
        return client.getServerIds().stream().filter(sampling::probesAllShards).toList();
    }

    private void readFinalGraph(Probes probes) throws InterruptedException {
        long version = sendUntilSuccess(probes.createGapProbe(true).withPurpose(Purpose.LOAD))
                .parseVersion();
        for (int shardId = 0; shardId < client.getShardCount(); shardId++) {
            sendUntilSuccess(Request.createGet(Request.EXPORT)
                    .withParameter("shard", shardId)
                    .withParameter("version", version)
                    .withPurpose(Purpose.FINAL_EXPORT));
        }
        sendUntilSuccess(Request.createGet(Request.EXPORT).withParameter("version", random.nextLong(version + 1)));
        for (int serverId : listProbingServerIds()) {
            for (long pinnedVersion : new long[] {version, random.nextLong(version + 1)}) {
                sendUntilSuccess(
                        () -> serverId,
                        generator.createBatchRead(random, 2000).withParameter("version", pinnedVersion));
            }
        }
    }
}
