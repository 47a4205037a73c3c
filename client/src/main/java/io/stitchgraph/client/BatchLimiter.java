package io.stitchgraph.client;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Starts no batch while an earlier one is overdue. A refused batch waits before its retry, so new ones would otherwise take
 * every free slot of a busy server until that batch times out. Thread-safe.
 */
final class BatchLimiter {
    private static final class RunningBatch {
        final long startNanos = System.nanoTime();
        /** Completes normally once the batch has ended. */
        final CompletableFuture<Boolean> end = new CompletableFuture<>();
    }

    private final long overdueNanos;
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
        CompletableFuture<T> result = sender.get();
        RunningBatch batch = new RunningBatch();
        runningBatches.add(batch);
        return result.whenComplete((value, error) -> {
            runningBatches.remove(batch);
            batch.end.complete(true);
        });
    }
}
