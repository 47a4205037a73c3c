package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * An array outside the heap that grows with the highest index that is set. All other elements are 0. Pages have one
 * size, so that an access is a shift and a mask. Only the first page starts smaller, and is copied as it grows.
 */
public final class LongArray {
    private static final int PAGE_BITS = 14;
    private static final int PAGE_LENGTH = 1 << PAGE_BITS;
    private static final int MIN_CAPACITY = 64;

    private final Memory memory;
    private MemorySegment[] pages = {MemorySegment.NULL};
    private long capacity;
    private int length;

    public LongArray(Memory memory) {
        this.memory = memory;
    }

    /** Returns 1 more than the highest index that has been set. */
    public int getLength() {
        return length;
    }

    public long get(int index) {
        return index < length ? pages[index >>> PAGE_BITS].get(Segments.LONG, getOffset(index)) : 0;
    }

    public void set(int index, long value) {
        if (index >= length) {
            while (index >= capacity) {
                addCapacity();
            }
            length = Math.incrementExact(index);
        }
        pages[index >>> PAGE_BITS].set(Segments.LONG, getOffset(index), value);
    }

    public void append(long value) {
        set(length, value);
    }

    public void addValue(int index, long addend) {
        set(index, get(index) + addend);
    }

    void prefetchElement(int index, Prefetcher prefetcher) {
        if (index < length) {
            prefetcher.addLines(pages[index >>> PAGE_BITS], getOffset(index), getOffset(index));
        }
    }

    private static long getOffset(int index) {
        return (long) (index & (PAGE_LENGTH - 1)) * Long.BYTES;
    }

    private void addCapacity() {
        if (capacity < PAGE_LENGTH) {
            capacity = Math.max(MIN_CAPACITY, 4 * capacity);
            pages[0] = memory.allocate(capacity * Long.BYTES).copyFrom(pages[0]);
            return;
        }
        int pageIndex = (int) (capacity >>> PAGE_BITS);
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        pages[pageIndex] = memory.allocate((long) PAGE_LENGTH * Long.BYTES);
        capacity += PAGE_LENGTH;
    }
}
