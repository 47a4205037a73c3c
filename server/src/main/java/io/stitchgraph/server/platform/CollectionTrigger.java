package io.stitchgraph.server.platform;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Starts a garbage collection when native segments, reachable or not, approach their budget. The collector looks only
 * at the heap, so it could leave the index of a removed replica resident while others grow in its place. Thread-safe.
 */
final class CollectionTrigger {
    private static final Cleaner CLEANER = Cleaner.create();

    private final long thresholdBytes;
    /** The least allocation between two collections, because the segments may all be in use. */
    private final long intervalBytes;

    private final Runnable collector;
    private final AtomicLong trackedBytes = new AtomicLong();
    private long bytesSinceCollection;
    private CompletableFuture<?> collection = CompletableFuture.completedFuture(null);

    /** collector runs on another thread, and blocks until the collection has ended. */
    CollectionTrigger(long budgetBytes, Runnable collector) {
        intervalBytes = budgetBytes / 16;
        thresholdBytes = budgetBytes - 2 * intervalBytes;
        this.collector = collector;
    }

    /** Counts segment, which must be the only one with its scope, until that scope is unreachable. Returns segment. */
    synchronized MemorySegment trackSegment(MemorySegment segment) {
        long byteCount = segment.byteSize();
        CLEANER.register(segment.scope(), () -> trackedBytes.addAndGet(-byteCount));
        bytesSinceCollection += byteCount;
        if (trackedBytes.addAndGet(byteCount) > thresholdBytes && bytesSinceCollection > intervalBytes) {
            startCollection();
        }
        return segment;
    }

    /** Does nothing while a collection is running. */
    synchronized void startCollection() {
        if (collection.isDone()) {
            bytesSinceCollection = 0;
            collection = CompletableFuture.runAsync(collector);
        }
    }
}
