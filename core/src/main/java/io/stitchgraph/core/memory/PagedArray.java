package io.stitchgraph.core.memory;

import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A growable array of zero-initialized, fixed-size elements that never move. Page sizes double from about 512 bytes to
 * at most 1 MiB.
 */
public final class PagedArray {
    private final Memory memory;
    private final int elementBytes;
    private final int firstPageBits;
    private final int maxPageBits;
    private MemorySegment[] pages = new MemorySegment[4];
    private int pageCount;
    private long capacity;

    public PagedArray(Memory memory, int elementBytes) {
        this.memory = memory;
        this.elementBytes = elementBytes;
        int elementBits = Integer.SIZE - Integer.numberOfLeadingZeros(elementBytes - 1);
        this.firstPageBits = Math.max(9 - elementBits, 0);
        this.maxPageBits = PagedArena.PAGE_BITS - elementBits;
    }

    public void ensureCapacity(long elementCount) {
        while (capacity < elementCount) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            long pageElementCount = Math.clamp(capacity, 1L << firstPageBits, 1L << maxPageBits);
            pages[pageCount++] = memory.allocate(pageElementCount * elementBytes);
            capacity += pageElementCount;
        }
    }

    public MemorySegment getPage(int index) {
        int fullPageIndex = index >>> maxPageBits;
        return pages[
                fullPageIndex != 0
                        ? maxPageBits - firstPageBits + fullPageIndex
                        : Integer.SIZE - Integer.numberOfLeadingZeros(index >>> firstPageBits)];
    }

    /** Returns the byte offset of an element in its page. */
    public long getOffset(int index) {
        int pageBits = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(index | 1 << firstPageBits);
        return (long) (index & ((1 << Math.min(pageBits, maxPageBits)) - 1)) * elementBytes;
    }

    int getElementBytes() {
        return elementBytes;
    }

    public long getAllocatedBytes() {
        return capacity * elementBytes;
    }
}
