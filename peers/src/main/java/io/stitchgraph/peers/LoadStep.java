package io.stitchgraph.peers;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One interval of batched writes and queries, with every answer checked. In an open loop, latency counts from the
 * scheduled time, and a request that fails or is never sent has an infinite latency. Runs once.
 */
final class LoadStep {
    static final int BATCH_SIZE = 100;

    private static final double QUERIES_PER_BATCH = BATCH_SIZE / PeerGraph.EDGES_PER_QUERY;
    private static final int MAX_PENDING_WRITES = 128;
    private static final int MAX_PENDING_QUERIES = 1024;

    /** In a closed loop, writes lead the queries by at most this many batches, and queries never lead. */
    private static final int MAX_LEAD_BATCHES = 64;

    private static final long POLL_NANOS = 200_000;
    private static final long START_DELAY_NANOS = 50_000_000;
    private static final long DRAIN_NANOS = 1_000_000_000;

    /** endEdgeIndex is where the next step continues. The rate counts edges per second. */
    record Result(
            int endEdgeIndex,
            double servedRate,
            double queryP50Millis,
            double queryP99Millis,
            double writeP50Millis,
            double writeP99Millis,
            int checkedCount,
            int wrongCount) {}

    private final PeerGraph graph;
    private final Peer peer;
    private final int firstEdgeIndex;
    private final int firstQueryIndex;
    private final boolean isClosedLoop;
    private final double batchIntervalNanos;
    private final double[] writeMillis;
    private final double[] queryMillis;
    private final long startNanos;
    private final long deadlineNanos;
    private final Semaphore writePermits = new Semaphore(MAX_PENDING_WRITES);
    private final Semaphore queryPermits = new Semaphore(MAX_PENDING_QUERIES);
    private final AtomicInteger sentBatchCount = new AtomicInteger();
    private final AtomicInteger sentQueryCount = new AtomicInteger();
    private final AtomicInteger checkedCount = new AtomicInteger();
    private final AtomicInteger wrongCount = new AtomicInteger();
    private final CompletableFuture<Void> writeFailure = new CompletableFuture<>();
    private final BitSet acknowledgedBatches = new BitSet();
    private volatile int acknowledgedBatchCount;

    /** An edgeRate of 0 runs a closed loop. The step ends early if the graph has no more edges. */
    LoadStep(PeerGraph graph, Peer peer, int firstEdgeIndex, double edgeRate, Duration duration) {
        this.graph = graph;
        this.peer = peer;
        this.firstEdgeIndex = firstEdgeIndex;
        firstQueryIndex = (int) (firstEdgeIndex / PeerGraph.EDGES_PER_QUERY);
        isClosedLoop = edgeRate == 0;
        batchIntervalNanos = isClosedLoop ? 0 : 1e9 * BATCH_SIZE / edgeRate;
        int batchCount = Math.min((graph.edgeCount - firstEdgeIndex) / BATCH_SIZE, (int)
                Math.ceil((double) duration.toNanos() / batchIntervalNanos));
        writeMillis = new double[batchCount];
        queryMillis = new double[(int) (batchCount * QUERIES_PER_BATCH)];
        Arrays.fill(writeMillis, Double.POSITIVE_INFINITY);
        Arrays.fill(queryMillis, Double.POSITIVE_INFINITY);
        startNanos = System.nanoTime() + START_DELAY_NANOS;
        deadlineNanos = startNanos + duration.toNanos() + (isClosedLoop ? 0 : DRAIN_NANOS);
    }

    /** Throws if a write fails, because the stored edges are then unknown. */
    Result runLoad() throws InterruptedException, ExecutionException {
        var queries = CompletableFuture.runAsync(
                this::sendQueries, task -> Thread.ofPlatform().daemon().start(task));
        sendWrites();
        queries.get();
        writePermits.acquire(MAX_PENDING_WRITES);
        queryPermits.acquire(MAX_PENDING_QUERIES);
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        if (writeFailure.isDone()) {
            writeFailure.get();
        }
        double[] writes = isClosedLoop ? Arrays.copyOf(writeMillis, sentBatchCount.get()) : writeMillis;
        double[] reads = isClosedLoop ? Arrays.copyOf(queryMillis, sentQueryCount.get()) : queryMillis;
        return new Result(
                toEdgeIndex(sentBatchCount.get()),
                (double) sentBatchCount.get() * BATCH_SIZE / seconds,
                computePercentile(reads, 0.5),
                computePercentile(reads, 0.99),
                computePercentile(writes, 0.5),
                computePercentile(writes, 0.99),
                checkedCount.get(),
                wrongCount.get());
    }

    private void sendWrites() {
        for (int index = 0; index < writeMillis.length && isRunning(); index++) {
            while (isClosedLoop && index > sentQueryCount.get() / QUERIES_PER_BATCH + MAX_LEAD_BATCHES && isRunning()) {
                LockSupport.parkNanos(POLL_NANOS);
            }
            long scheduledNanos = waitUntilDue(index * batchIntervalNanos);
            writePermits.acquireUninterruptibly();
            int batchIndex = sentBatchCount.getAndIncrement();
            peer.writeEdges(toEdgeIndex(batchIndex), toEdgeIndex(batchIndex + 1))
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            writeMillis[batchIndex] = measureMillis(scheduledNanos);
                            acknowledgeBatch(batchIndex);
                        } else {
                            writeFailure.completeExceptionally(failure);
                        }
                        writePermits.release();
                    });
        }
    }

    private void sendQueries() {
        for (int count = 0; count < queryMillis.length && isRunning(); count++) {
            while (isClosedLoop && count > sentBatchCount.get() * QUERIES_PER_BATCH && isRunning()) {
                LockSupport.parkNanos(POLL_NANOS);
            }
            long scheduledNanos = waitUntilDue(count * batchIntervalNanos / QUERIES_PER_BATCH);
            queryPermits.acquireUninterruptibly();
            int index = sentQueryCount.getAndIncrement();
            int acknowledgedPrefix = toEdgeIndex(acknowledgedBatchCount);
            peer.readConnected(firstQueryIndex + index).whenComplete((isConnected, failure) -> {
                if (failure == null) {
                    queryMillis[index] = measureMillis(scheduledNanos);
                    checkAnswer(firstQueryIndex + index, isConnected, acknowledgedPrefix);
                }
                queryPermits.release();
            });
        }
    }

    /** True needs a path in the edges sent so far. False needs no path in those acknowledged before the query. */
    private void checkAnswer(int queryIndex, boolean isConnected, int acknowledgedPrefix) {
        int prefixLength = isConnected ? toEdgeIndex(sentBatchCount.get()) : acknowledgedPrefix;
        checkedCount.incrementAndGet();
        if (isConnected != graph.isConnected(queryIndex, prefixLength)) {
            wrongCount.incrementAndGet();
        }
    }

    private synchronized void acknowledgeBatch(int batchIndex) {
        acknowledgedBatches.set(batchIndex);
        int firstPendingIndex = acknowledgedBatchCount;
        acknowledgedBatchCount = acknowledgedBatches.nextClearBit(firstPendingIndex);
    }

    private int toEdgeIndex(int batchIndex) {
        return firstEdgeIndex + batchIndex * BATCH_SIZE;
    }

    private boolean isRunning() {
        return System.nanoTime() - deadlineNanos < 0 && !writeFailure.isDone();
    }

    /** Returns the value of System.nanoTime from which the request's latency counts. */
    private long waitUntilDue(double offsetNanos) {
        long dueNanos = startNanos + (long) offsetNanos;
        while (dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        return isClosedLoop ? System.nanoTime() : dueNanos;
    }

    private static double measureMillis(long scheduledNanos) {
        return (double) (System.nanoTime() - scheduledNanos) / 1e6;
    }

    private static double computePercentile(double[] latencies, double fraction) {
        Arrays.sort(latencies);
        return latencies.length == 0
                ? Double.POSITIVE_INFINITY
                : latencies[(int) Math.ceil(latencies.length * fraction) - 1];
    }
}
