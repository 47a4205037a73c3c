package io.stitchgraph.client;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Starts no batch while an earlier one is overdue. A refused batch waits before its retry, so new ones would otherwise take
 * every free slot of a busy server until that batch times out. It can still lose them to the batches that are running, so its
 * timeout starts again if one of those has succeeded. Thread-safe.
 */
final class BatchLimiter {
    private static final class RunningBatch {
        final long startNanos = System.nanoTime();
        /** Completes normally once the batch has ended. */
        final CompletableFuture<Boolean> end = new CompletableFuture<>();
    }

    private final long overdueNanos;
    private final AtomicLong successCount = new AtomicLong();
    private final Queue<RunningBatch> runningBatches = new ConcurrentLinkedQueue<>();

    /** A batch is overdue after a quarter of timeoutNanos. */
    BatchLimiter(long timeoutNanos) {
        overdueNanos = timeoutNanos / 4;
    }

    /** Does not block. sender runs now, or on the thread that ends the last overdue batch. */
    <T> CompletableFuture<T> sendBatch(Supplier<CompletableFuture<T>> sender) {
        RunningBatch oldest = runningBatches.peek();
        if (oldest != null && System.nanoTime() - oldest.startNanos >= overdueNanos) {
            return oldest.end.thenCompose(ignored -> sendBatch(sender));
        }
        CompletableFuture<T> result = sendWhileOthersSucceed(sender);
        RunningBatch batch = new RunningBatch();
        runningBatches.add(batch);
        return result.whenComplete((value, error) -> {
            runningBatches.remove(batch);
            batch.end.complete(true);
        });
    }

    /** This ends, because only an overdue batch is repeated, and then no further one starts. */
    private <T> CompletableFuture<T> sendWhileOthersSucceed(Supplier<CompletableFuture<T>> sender) {
        long startCount = successCount.get();
        long startNanos = System.nanoTime();
        return sender.get()
                .thenApply(value -> {
                    successCount.incrementAndGet();
                    return value;
                })
                .exceptionallyCompose(error -> {
                    if (!(error.getCause() instanceof StitchgraphException refusal)
                            || refusal.getCode() != ErrorCode.RESOURCE_EXHAUSTED
                            || successCount.get() == startCount
                            || System.nanoTime() - startNanos < overdueNanos) {
                        return CompletableFuture.failedFuture(error);
                    }
                    // A later error must not say that nothing was stored.
                    return sendWhileOthersSucceed(sender)
                            .exceptionallyCompose(laterError -> CompletableFuture.failedFuture(
                                    refusal instanceof UnknownOutcomeException ? error : laterError));
                });
    }
}
