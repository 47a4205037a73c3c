package io.stitchgraph.platform;

import java.lang.foreign.MemorySegment;

/** Zero-filled, 8-byte-aligned memory. A segment is released when it becomes unreachable. Thread-safe. */
public interface Memory {
    /** Allocates memory outside the Java heap. Its pages may stay unmapped until they are first touched. */
    MemorySegment allocate(long byteCount);

    /** Like {@link #allocate}, for a segment with a short life: no other segment keeps its memory from being released. */
    default MemorySegment allocateUnshared(long byteCount) {
        return allocate(byteCount);
    }

    /** Allocates memory that the operating system can page out to a scratch file, for history that is rarely read. */
    MemorySegment allocatePageable(long byteCount);

    /** Frees the pages of a segment from {@link #allocate} now, and not at a garbage collection. Its content is lost. */
    default void discard(MemorySegment segment) {}

    /** Like {@link #discard}, for a segment from {@link #allocatePageable}. */
    default void discardPageable(MemorySegment segment) {}

    /** Starts to release the segments that have become unreachable, which otherwise waits for a lack of memory. */
    default void releaseUnreachable() {}

    /** Returns the maximum size of the Java heap. */
    long getMaxHeapBytes();

    default MemoryBudget getBudget() {
        return new MemoryBudget(getMaxHeapBytes());
    }

    /** Returns how much of {@link #allocate} the indexes, jobs and caches of this server can use before the machine runs out. */
    long getMaxIndexBytes();
}
