package io.stitchgraph.testkit;

import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.function.LongFunction;

/** Segments on the Java heap, which are cheap to allocate and to collect. */
public final class HeapMemory implements Memory {
    private long maxHeapBytes = 384 << 20;
    private long maxIndexBytes = 1L << 36;
    private LongFunction<MemorySegment> pageableAllocator = this::allocate;

    @Override
    public MemorySegment allocate(long byteCount) {
        long[] words = new long[Math.toIntExact(Math.ceilDiv(byteCount, Long.BYTES))];
        return MemorySegment.ofArray(words).asSlice(0, byteCount);
    }

    @Override
    public MemorySegment allocatePageable(long byteCount) {
        return pageableAllocator.apply(byteCount);
    }

    /** Lets a test supply the segments that a disk would back. */
    public void setPageableAllocator(LongFunction<MemorySegment> allocator) {
        pageableAllocator = allocator;
    }

    /** Returns the smallest heap that a server gets unless another was set, whatever the heap of this process. */
    @Override
    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    @Override
    public long getMaxIndexBytes() {
        return maxIndexBytes;
    }

    /** Allocations beyond byteCount still succeed. */
    public void setMaxIndexBytes(long byteCount) {
        maxIndexBytes = byteCount;
    }

    public void setMaxHeapBytes(long byteCount) {
        maxHeapBytes = byteCount;
    }
}
