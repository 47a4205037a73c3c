package io.stitchgraph.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * An append-only allocator of unaligned records that never move and never span pages. Page sizes double from 1 KiB to
 * 1 MiB. An address is a page index and an offset. It depends only on the sequence of calls, so it is equal on all
 * replicas.
 *
 * <p>Each page remembers the version at which it was opened, so that records can store a small difference.
 */
public final class PagedArena {
    public static final long NULL = 0;
    public static final int ADDRESS_BITS = 37;

    /** Pages stay below the size of a huge page, so that {@code Memory} can touch them ahead (journal/label-index.md). */
    public static final int PAGE_BITS = 20;

    private static final int FIRST_PAGE_BITS = 10;
    private static final int MAX_PAGE_COUNT = 1 << (ADDRESS_BITS - PAGE_BITS);

    /** Keeps every address different from NULL. */
    private static final int FIRST_OFFSET = 1;

    /** Unused bytes at the end of a page, which let word accesses and prefetches pass the end of a record. */
    private static final int PADDING_BYTES = Segments.CACHE_LINE_BYTES;

    private final LongFunction<MemorySegment> allocator;
    private MemorySegment[] pages = new MemorySegment[4];
    private long[] baseVersions = new long[4];
    private int[] endOffsets = new int[4];
    private int pageCount;
    private long allocatedBytes;

    public PagedArena(LongFunction<MemorySegment> allocator) {
        this.allocator = allocator;
    }

    /** Returns the address of the next record, which has at most maxBytes (up to 900) until {@link #commitRecord}. */
    public long reserveRecord(int maxBytes, long version) {
        if (pageCount == 0 || endOffsets[pageCount - 1] + maxBytes + PADDING_BYTES > getPageBytes(pageCount - 1)) {
            openPage(version);
        }
        return (long) (pageCount - 1) << PAGE_BITS | endOffsets[pageCount - 1];
    }

    /** Ends the reserved record at endOffset in its page. */
    public void commitRecord(long endOffset) {
        endOffsets[pageCount - 1] = (int) endOffset;
    }

    /** Returns the offset in the page of address up to which records may extend. */
    public static int getPageLimit(long address) {
        return getPageBytes((int) (address >>> PAGE_BITS)) - PADDING_BYTES;
    }

    public MemorySegment getPage(long address) {
        return pages[(int) (address >>> PAGE_BITS)];
    }

    public static long getOffset(long address) {
        return address & ((1 << PAGE_BITS) - 1);
    }

    public long getBaseVersion(long address) {
        return baseVersions[(int) (address >>> PAGE_BITS)];
    }

    /** Returns whether byteCount bytes at an arbitrary address are inside the committed part of a page. */
    public boolean containsRange(long address, int byteCount) {
        long pageIndex = address >>> PAGE_BITS;
        return pageIndex < pageCount && getOffset(address) + byteCount <= endOffsets[(int) pageIndex];
    }

    /** Returns the address of the first record, or NULL. */
    public long getFirstRecord() {
        return pageCount == 0 ? NULL : FIRST_OFFSET;
    }

    /** Returns the address of the record after the one that ends at endOffset in the page of address, or NULL. */
    public long getFollowingRecord(long address, long endOffset) {
        long pageIndex = address >>> PAGE_BITS;
        if (endOffset < endOffsets[(int) pageIndex]) {
            return pageIndex << PAGE_BITS | endOffset;
        }
        return pageIndex + 1 < pageCount ? (pageIndex + 1) << PAGE_BITS | FIRST_OFFSET : NULL;
    }

    /** Loads the two cache lines that a short record can occupy. The caller must consume the result. */
    public int prefetchRecord(long address) {
        MemorySegment page = getPage(address);
        long offset = getOffset(address);
        return page.get(Segments.BYTE, offset) + page.get(Segments.BYTE, offset + 47);
    }

    /** Returns the committed part of each page, which later records do not overwrite until {@link #clear}. */
    public MemorySegment[] getCommittedSlices() {
        var slices = new MemorySegment[pageCount];
        Arrays.setAll(slices, index -> pages[index].asSlice(FIRST_OFFSET, endOffsets[index] - FIRST_OFFSET));
        return slices;
    }

    /** Discards all records and keeps the pages for reuse, without zeroing them. */
    public void clear() {
        pageCount = 0;
    }

    /** Returns the used share of the address space. */
    public double getLimitShare() {
        return (double) pageCount / MAX_PAGE_COUNT;
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    private static int getPageBytes(int pageIndex) {
        return 1 << Math.min(FIRST_PAGE_BITS + pageIndex, PAGE_BITS);
    }

    private void openPage(long version) {
        if (pageCount == MAX_PAGE_COUNT) {
            throw new IllegalStateException("the arena is full at allocatedBytes=" + allocatedBytes);
        }
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount);
            baseVersions = Arrays.copyOf(baseVersions, 2 * pageCount);
            endOffsets = Arrays.copyOf(endOffsets, 2 * pageCount);
        }
        if (pages[pageCount] == null) {
            pages[pageCount] = allocator.apply(getPageBytes(pageCount));
            allocatedBytes += getPageBytes(pageCount);
        }
        baseVersions[pageCount] = version;
        endOffsets[pageCount++] = FIRST_OFFSET;
    }
}
