package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.Memory;
import io.stitchgraph.protocol.job.model.JobFailure;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One worker's memory outside the heap. It counts against the server's budget, and is returned to the operating system
 * when the job ends and no sooner. An allocation beyond the budget fails the job. Used by one thread at a time.
 */
public final class JobMemory implements Memory {
    public static final int SPILL_PAGE_BYTES = 16 << 10;

    /** The first segments are allocated singly, so that a small job stays small. */
    private static final long MAX_UNPOOLED_BYTES = 512 << 10;

    private static final long CHUNK_BYTES = 4 << 20;

    /** Cuts segments from large chunks. */
    private final class Pool {
        private final boolean isPageable;
        private final List<MemorySegment> chunks = new ArrayList<>();
        private MemorySegment unused = MemorySegment.NULL;
        private volatile long chunkBytes;

        Pool(boolean isPageable) {
            this.isPageable = isPageable;
        }

        MemorySegment allocate(long byteCount) {
            long alignedBytes = Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
            if (alignedBytes > unused.byteSize()) {
                boolean isPooled = isPageable || chunkBytes + alignedBytes > MAX_UNPOOLED_BYTES;
                addChunk(Math.max(alignedBytes, isPooled ? CHUNK_BYTES : 0));
            }
            MemorySegment segment = unused.asSlice(0, byteCount);
            unused = unused.asSlice(alignedBytes);
            return segment;
        }

        private synchronized void addChunk(long byteCount) {
            if (isReleased) {
                throw new JobException(JobFailure.Cause.UNAVAILABLE, "the job has ended");
            } else if (isPageable) {
                budget.reserveDisk(byteCount);
            } else {
                budget.reserveMemory(byteCount);
            }
            chunkBytes += byteCount;
            unused = isPageable ? memory.allocatePageable(byteCount) : memory.allocate(byteCount);
            chunks.add(unused);
        }

        synchronized void releaseChunks() {
            chunks.forEach(isPageable ? memory::discardPageable : memory::discard);
            chunks.clear();
            budget.releaseMemory(isPageable ? 0 : chunkBytes);
        }
    }

    private final Memory memory;
    private final JobBudget budget;
    private final Pool residentPool = new Pool(false);
    private final Pool pageablePool = new Pool(true);
    private final ArrayDeque<MemorySegment> freeSpillPages = new ArrayDeque<>();
    private volatile boolean isReleased;

    JobMemory(Memory memory, JobBudget budget) {
        this.memory = memory;
        this.budget = budget;
    }

    @Override
    public MemorySegment allocate(long byteCount) {
        return residentPool.allocate(byteCount);
    }

    /** Returns memory from a scratch file if memory is short, for data that is accessed sequentially. */
    @Override
    public MemorySegment allocatePageable(long byteCount) {
        boolean hasSpace = byteCount <= pageablePool.unused.byteSize();
        return (hasSpace || budget.shouldSpill(Math.max(byteCount, CHUNK_BYTES)) ? pageablePool : residentPool)
                .allocate(byteCount);
    }

    /** Returns {@link #SPILL_PAGE_BYTES} of pageable memory with any content. */
    public MemorySegment allocateSpillPage() {
        return freeSpillPages.isEmpty() ? allocatePageable(SPILL_PAGE_BYTES) : freeSpillPages.removeLast();
    }

    public void recycleSpillPage(MemorySegment page) {
        freeSpillPages.addLast(page);
    }

    @Override
    public long getMaxHeapBytes() {
        return memory.getMaxHeapBytes();
    }

    @Override
    public long getMaxIndexBytes() {
        return memory.getMaxIndexBytes();
    }

    /** Fails the job at once unless byteCount can still be allocated. */
    public void requireFreeBytes(long byteCount) {
        budget.requireFreeMemory(byteCount);
    }

    long getMemoryBytes() {
        return residentPool.chunkBytes;
    }

    long getSpilledBytes() {
        return pageablePool.chunkBytes;
    }

    void releaseAll() {
        isReleased = true;
        residentPool.releaseChunks();
        pageablePool.releaseChunks();
    }
}
