package io.stitchgraph.server.platform;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Slices of huge pages that another thread has already touched. A first touch can block for milliseconds, which the event
 * loop cannot afford (journal/label-index.md). The slices of one chunk belong to different replicas, so each is
 * released by itself. Thread-safe.
 */
final class PrefaultedPages {
    private static final long ALIGNMENT_BYTES = 4096;
    private static final long MIN_CHUNK_BYTES = 2 * Libc.HUGE_PAGE_BYTES;
    private static final long MAX_CHUNK_BYTES = 8 * Libc.HUGE_PAGE_BYTES;

    private MemorySegment chunk = MemorySegment.NULL;
    private long usedBytes;
    private @Nullable CompletableFuture<MemorySegment> nextChunk;
    private long chunkBytes = MIN_CHUNK_BYTES;

    /** Returns null while no chunk is ready. byteCount must be at most a huge page. */
    synchronized @Nullable MemorySegment allocate(long byteCount) {
        long alignedBytes = Math.ceilDiv(byteCount, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
        if (alignedBytes > chunk.byteSize() - usedBytes) {
            if (nextChunk == null) {
                prepareChunk();
                return null;
            }
            if (!nextChunk.isDone()) {
                return null;
            }
            chunk = nextChunk.join();
            usedBytes = 0;
            prepareChunk();
        }
        MemorySegment segment = Libc.sliceReleasable(chunk, usedBytes, byteCount);
        usedBytes += alignedBytes;
        return segment;
    }

    private void prepareChunk() {
        long byteCount = chunkBytes;
        chunkBytes = Math.min(chunkBytes + Libc.HUGE_PAGE_BYTES, MAX_CHUNK_BYTES);
        nextChunk = CompletableFuture.supplyAsync(() -> Libc.populate(Libc.mapHugePages(byteCount)));
    }
}
