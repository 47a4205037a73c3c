package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;

/** An array outside the heap that grows with the highest index that is set. All other elements are 0. */
public final class LongArray {
    private final PagedArray elements;
    private int length;

    public LongArray(Memory memory) {
        elements = new PagedArray(memory, Long.BYTES);
    }

    /** Returns 1 more than the highest index that has been set. */
    public int getLength() {
        return length;
    }

    public long get(int index) {
        return index < length ? elements.getPage(index).get(Segments.LONG, elements.getOffset(index)) : 0;
    }

    public void set(int index, long value) {
        if (index >= length) {
            elements.ensureCapacity(index + 1L);
            length = Math.incrementExact(index);
        }
        elements.getPage(index).set(Segments.LONG, elements.getOffset(index), value);
    }

    public void append(long value) {
        set(length, value);
    }

    public void addValue(int index, long addend) {
        set(index, get(index) + addend);
    }

    void prefetchElement(int index, Prefetcher prefetcher) {
        if (index < length) {
            prefetcher.addElement(elements, index);
        }
    }
}
