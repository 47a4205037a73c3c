package io.stitchgraph.importer.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Passes items to a consumer in their order, in batches that run beside the producer, one at a time. After the consumer has
 * thrown, it gets no further item, and a later call throws its exception. One thread owns it.
 */
final class BatchPipeline<T> {
    private static final int MAX_PENDING_BATCH_COUNT = 8;

    private final int batchSize;
    private final Executor executor;
    private final Consumer<T> consumer;
    private final Deque<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
    private CompletableFuture<Void> lastBatch = CompletableFuture.completedFuture(null);
    private List<T> openBatch = new ArrayList<>();

    BatchPipeline(int batchSize, Executor executor, Consumer<T> consumer) {
        this.batchSize = batchSize;
        this.executor = executor;
        this.consumer = consumer;
    }

    /** Blocks while the consumer is MAX_PENDING_BATCH_COUNT batches behind. */
    void addItem(T item) {
        openBatch.add(item);
        if (openBatch.size() == batchSize) {
            submitBatch();
            if (pendingBatches.size() > MAX_PENDING_BATCH_COUNT) {
                awaitBatch(pendingBatches.removeFirst());
            }
        }
    }

    /** Returns once the consumer has processed every item. When it returns or throws, the consumer is not running. */
    void flushItems() {
        submitBatch();
        pendingBatches.clear();
        awaitBatch(lastBatch);
    }

    private void submitBatch() {
        List<T> batch = openBatch;
        openBatch = new ArrayList<>();
        lastBatch = lastBatch.thenRunAsync(() -> batch.forEach(consumer), executor);
        pendingBatches.addLast(lastBatch);
    }

    private static void awaitBatch(CompletableFuture<Void> batch) {
        try {
            batch.join();
        } catch (CompletionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        }
    }
}
