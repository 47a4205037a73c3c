package io.stitchgraph.core.memory;

import java.lang.foreign.MemorySegment;

/**
 * Loads many cache lines at once. Java has no prefetch instruction, and a load that misses blocks retirement, so only the
 * misses within one instruction window overlap. Callers therefore compute all addresses first, and the loads then run in
 * a loop of a few instructions. Single-threaded.
 */
public final class Prefetcher {
    private static final int CAPACITY = 256;

    /** A record of up to this length occupies only the lines of its first and its last byte. */
    private static final int SHORT_RECORD_BYTES = 48;

    private final MemorySegment[] pages = new MemorySegment[CAPACITY];
    private final int[] firstOffsets = new int[CAPACITY];
    private final int[] secondOffsets = new int[CAPACITY];
    private int count;

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private int sink;

    /** Adds the cache lines of two bytes of page. */
    public void addLines(MemorySegment page, long firstOffset, long secondOffset) {
        pages[count] = page;
        firstOffsets[count] = (int) firstOffset;
        secondOffsets[count] = (int) secondOffset;
        if (++count == CAPACITY) {
            loadLines();
        }
    }

    /** Adds the start of the record at address, unless that is NULL. */
    public void addRecord(PagedArena arena, long address) {
        if (address != PagedArena.NULL) {
            long offset = PagedArena.getOffset(address);
            addLines(arena.getPage(address), offset, offset + SHORT_RECORD_BYTES - 1);
        }
    }

    public void addElement(PagedArray array, int index) {
        long offset = array.getOffset(index);
        addLines(array.getPage(index), offset, offset + array.getElementBytes() - 1);
    }

    /** Loads the lines that were added since the last call. */
    public void loadLines() {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            MemorySegment page = pages[index];
            sum += page.get(Segments.BYTE, firstOffsets[index]) + page.get(Segments.BYTE, secondOffsets[index]);
        }
        sink += sum;
        count = 0;
    }
}
