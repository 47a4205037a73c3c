package io.stitchgraph.client;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups single edges into concurrent requests. Thread-safe.
 *
 * <p>A batch is sent when it is full or when no request is in flight, so a slow producer waits for no timer and a fast
 * one fills its batches. {@link #write} blocks while a full batch waits for a request slot. An edge is acknowledged
 * only once {@link #flush} or {@link #close} has returned, or {@link #getAcknowledgedCount} covers it. After a request
 * has failed in spite of retries, write, flush and close throw its error: as an {@link UnknownOutcomeException} if any
 * edge after the acknowledged count may be stored.
 */
public final class EdgeWriter implements AutoCloseable {
    private static final int MAX_EDGES_PER_REQUEST = 10_000;

    private final Function<List<Edge>, CompletableFuture<EdgeWriteResult>> sender;
    private final AtomicLong skippedCount = new AtomicLong();
    private final int maxBatchSize;
    private final int maxConcurrentRequests;
    /** The sequence number of the first edge of each unacknowledged request, in ascending order. */
    private final Set<Long> unacknowledgedOffsets = new LinkedHashSet<>();

    private List<Edge> batch = new ArrayList<>();
    private long sentCount;
    /** The edges of the requests that failed and certainly stored nothing. */
    private long unstoredCount;

    private long version;
    private LongConsumer versionListener = ignored -> {};
    private LongConsumer skipListener = ignored -> {};
    private boolean isClosed;
    private @Nullable RuntimeException failure;

    EdgeWriter(
            Function<List<Edge>, CompletableFuture<EdgeWriteResult>> sender,
            int maxBatchSize,
            int maxConcurrentRequests) {
        if (maxBatchSize < 1 || maxBatchSize > MAX_EDGES_PER_REQUEST) {
            throw new IllegalArgumentException(
                    "maxBatchSize=" + maxBatchSize + " must be from 1 to " + MAX_EDGES_PER_REQUEST);
        }
        ClientOptions.requirePositive("maxConcurrentRequests", maxConcurrentRequests);
        this.sender = sender;
        this.maxBatchSize = maxBatchSize;
        this.maxConcurrentRequests = maxConcurrentRequests;
    }

    public synchronized void write(Edge edge) {
        Objects.requireNonNull(edge, "edge");
        waitUntil(() -> batch.size() < maxBatchSize);
        if (isClosed) {
            throw new IllegalStateException("the edge writer is closed");
        }
        batch.add(edge);
        sendBatchIfDue();
    }

    /** Waits until all edges written so far are acknowledged. Returns a version that contains them, or 0 for none. */
    public synchronized long flush() {
        long writtenCount = sentCount + batch.size();
        waitUntil(() -> writtenCount <= sentCount || unacknowledgedOffsets.size() < maxConcurrentRequests);
        if (writtenCount > sentCount) {
            sendBatch();
        }
        waitUntil(() -> getAcknowledgedCount() >= writtenCount);
        return version;
    }

    /** Returns N such that the first N written edges are all acknowledged. A producer can resume from there. */
    public synchronized long getAcknowledgedCount() {
        return unacknowledgedOffsets.isEmpty()
                ? sentCount
                : unacknowledgedOffsets.iterator().next();
    }

    /** listener gets each request's version before its edges count as acknowledged. It must neither block nor throw. */
    public synchronized void setVersionListener(LongConsumer listener) {
        versionListener = Objects.requireNonNull(listener, "listener");
    }

    /** Like {@link #setVersionListener}, for the index among the written edges of each one that names a blocked node. */
    public synchronized void setSkipListener(LongConsumer listener) {
        skipListener = Objects.requireNonNull(listener, "listener");
    }

    /** Flushes and rejects further edges. It does not close the client. */
    @Override
    public synchronized void close() {
        isClosed = true;
        flush();
    }

    private void sendBatchIfDue() {
        int requestCount = unacknowledgedOffsets.size();
        boolean isDue = batch.size() == maxBatchSize ? requestCount < maxConcurrentRequests : requestCount == 0;
        if (isDue && !batch.isEmpty() && failure == null) {
            sendBatch();
        }
    }

    private void sendBatch() {
        List<Edge> edges = batch;
        long offset = sentCount;
        batch = new ArrayList<>();
        sentCount += edges.size();
        unacknowledgedOffsets.add(offset);
        sender.apply(edges).whenComplete((result, error) -> handleResult(offset, edges.size(), result, error));
        notifyAll();
    }

    private synchronized void handleResult(
            long offset, int edgeCount, EdgeWriteResult result, @Nullable Throwable error) {
        if (error == null) {
            skippedCount.addAndGet(result.skippedEdges().size());
            result.skippedEdges().forEach(index -> skipListener.accept(offset + index));
            versionListener.accept(result.version());
            unacknowledgedOffsets.remove(offset);
            version = Math.max(version, result.version());
            sendBatchIfDue();
        } else {
            Throwable cause = error instanceof CompletionException ? error.getCause() : error;
            if (cause instanceof StitchgraphException && !(cause instanceof UnknownOutcomeException)) {
                unstoredCount += edgeCount;
            }
            if (failure == null) {
                failure = cause instanceof StitchgraphException known ? known : new IllegalStateException(error);
            }
        }
        notifyAll();
    }

    private void waitUntil(BooleanSupplier condition) {
        try {
            while (failure == null && !condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw describeOutcome(
                    new StitchgraphException(ErrorCode.CANCELLED, "the calling thread was interrupted", e));
        }
        // Each throw needs a new instance: try-with-resources cannot add an exception to itself as suppressed.
        if (failure instanceof StitchgraphException known) {
            throw describeOutcome(new StitchgraphException(known.getCode(), known.getDetail(), known));
        } else if (failure != null) {
            throw new IllegalStateException("a request failed with an unexpected exception", failure);
        }
    }

    private StitchgraphException describeOutcome(StitchgraphException error) {
        return sentCount - getAcknowledgedCount() > unstoredCount ? new UnknownOutcomeException(error) : error;
    }

    /** Returns how many of the acknowledged edges name a blocked node, and so are not stored. Any thread may call it. */
    public long getSkippedCount() {
        return skippedCount.get();
    }
}
