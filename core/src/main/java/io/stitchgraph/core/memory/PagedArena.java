package io.stitchgraph.core.memory;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * An append-only allocator of unaligned records that never move and never span pages. Page sizes double from 1 KiB to
 * 1 MiB. An address is a page index and an offset.
 *
 * <p>Each page remembers the version at which it was opened, so that records can store a small difference.
 *
 * <p>Records of {@link #HIDDEN_VERSION} go to <em>hidden pages</em>, which later get a version or are dropped. Addresses
 * therefore depend on how the two kinds of records were interleaved. A <em>position</em> does not: it has the page's
 * ordinal among the visible pages in place of its index, so it is equal on all replicas.
 */
public final class PagedArena {
    public static final long NULL = 0;
    public static final int ADDRESS_BITS = 37;

    /** The version of a hidden record. It is above every other. */
    public static final long HIDDEN_VERSION = Long.MAX_VALUE;

    /** Pages stay below the size of a huge page, so that {@code Memory} can touch them ahead (journal/label-index.md). */
    public static final int PAGE_BITS = 20;

    private static final int FIRST_PAGE_BITS = 10;
    private static final int NO_PAGE = -1;
    private static final int MAX_PAGE_COUNT = 1 << (ADDRESS_BITS - PAGE_BITS);

    /** Keeps every address different from NULL. */
    private static final int FIRST_OFFSET = 1;

    /** Unused bytes at the end of a page, which let word accesses and prefetches pass the end of a record. */
    private static final int PADDING_BYTES = Segments.CACHE_LINE_BYTES;

    private final LongFunction<MemorySegment> allocator;
    private final CapturedPages capturedPages = new CapturedPages();
    private MemorySegment[] pages = new MemorySegment[4];
    private long[] baseVersions = new long[4];
    private int[] endOffsets = new int[4];
    private int[] pageSizes = new int[4];
    private int[] ordinals = new int[4];

    /** The indexes of the visible pages, by ordinal. */
    private final IntArrayList visiblePages = new IntArrayList();

    private final IntArrayList hiddenPages = new IntArrayList();

    /** The indexes below pageCount whose pages were dropped. */
    private final IntArrayList freePages = new IntArrayList();

    private boolean hasUnorderedVersions;
    private int reservedPage;
    private int pageCount;
    private long allocatedBytes;

    public PagedArena(LongFunction<MemorySegment> allocator) {
        this.allocator = allocator;
    }

    /** Returns the address of the next record, which has at most maxBytes (up to 900) until {@link #commitRecord}. */
    public long reserveRecord(int maxBytes, long version) {
        IntArrayList series = version == HIDDEN_VERSION ? hiddenPages : visiblePages;
        int page = series.isEmpty() ? NO_PAGE : series.topInt();
        if (page == NO_PAGE || endOffsets[page] + maxBytes + PADDING_BYTES > pageSizes[page]) {
            page = openPage(version, page == NO_PAGE ? getPageBytes(0) : Math.min(2 * pageSizes[page], 1 << PAGE_BITS));
            ordinals[page] = series.size();
            series.add(page);
        }
        reservedPage = page;
        return (long) page << PAGE_BITS | endOffsets[page];
    }

    /** While this is true, new pages have the base version 0, so that their records may come in any order. None may be hidden. */
    public void setUnorderedVersions(boolean isUnordered) {
        hasUnorderedVersions = isUnordered;
    }

    /** Ends the reserved record at endOffset in its page. */
    public void commitRecord(long endOffset) {
        endOffsets[reservedPage] = (int) endOffset;
    }

    public boolean isHidden(long address) {
        return getBaseVersion(address) == HIDDEN_VERSION;
    }

    /** Gives the hidden records version, which must be the newest, and orders them after all other records. */
    public void activateHiddenPages(long version) {
        for (int page : hiddenPages.toIntArray()) {
            baseVersions[page] = version;
            ordinals[page] = visiblePages.size();
            visiblePages.add(page);
        }
        hiddenPages.clear();
    }

    /** Releases the hidden pages. Nothing may refer to their records any more. */
    public void dropHiddenPages() {
        for (int page : hiddenPages.toIntArray()) {
            pages[page] = MemorySegment.NULL;
            allocatedBytes -= pageSizes[page];
            pageSizes[page] = 0;
            endOffsets[page] = FIRST_OFFSET;
            freePages.add(page);
        }
        hiddenPages.clear();
    }

    /** Returns the position of a visible record. */
    public long getPosition(long address) {
        return (long) ordinals[(int) (address >>> PAGE_BITS)] << PAGE_BITS | getOffset(address);
    }

    /** Returns the address of an arbitrary position, or NULL if no visible page has its ordinal. */
    public long findAddress(long position) {
        long ordinal = position >>> PAGE_BITS;
        return ordinal < visiblePages.size()
                ? (long) visiblePages.getInt((int) ordinal) << PAGE_BITS | getOffset(position)
                : NULL;
    }

    /** Returns the offset in the page of address up to which records may extend, if no page was ever hidden. */
    public static int getPageLimit(long address) {
        return getPageBytes((int) (address >>> PAGE_BITS)) - PADDING_BYTES;
    }

    public MemorySegment getPage(long address) {
        return pages[(int) (address >>> PAGE_BITS)];
    }

    /** Returns the page of address, for overwriting byteCount committed bytes there. */
    public MemorySegment prepareWrite(long address, int byteCount) {
        capturedPages.recordWrite((int) (address >>> PAGE_BITS), getOffset(address), byteCount);
        return getPage(address);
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

    /** Returns the address of the first visible record, or NULL. */
    public long getFirstRecord() {
        return findAddress(FIRST_OFFSET);
    }

    /** Returns the first record of the last visible page that was opened up to version, or else like {@link #getFirstRecord}. */
    public long findPageStart(long version) {
        int ordinal = version == 0 ? 0 : Math.max(0, visiblePages.size() - 1);
        while (ordinal > 0 && baseVersions[visiblePages.getInt(ordinal)] > version) {
            ordinal--;
        }
        return findAddress((long) ordinal << PAGE_BITS | FIRST_OFFSET);
    }

    /** Returns the address of the record after the one that ends at endOffset in the page of address, or NULL. */
    public long getFollowingRecord(long address, long endOffset) {
        long pageIndex = address >>> PAGE_BITS;
        if (endOffset < endOffsets[(int) pageIndex]) {
            return pageIndex << PAGE_BITS | endOffset;
        }
        return findAddress((ordinals[(int) pageIndex] + 1L) << PAGE_BITS | FIRST_OFFSET);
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
        visiblePages.clear();
    }

    /** Returns the used share of the address space. */
    public double getLimitShare() {
        return (double) (pageCount - freePages.size()) / MAX_PAGE_COUNT;
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** No page may be hidden. */
    public void saveImage(ImageWriter image) {
        ByteWriter fields = image.getFields().writeVarint(pageCount);
        for (int page = 0; page < pageCount; page++) {
            fields.writeVarint(pageSizes[page]).writeVarint(endOffsets[page]).writeLong(baseVersions[page]);
        }
        fields.writeList(visiblePages, (page, writer) -> writer.writeVarint(page));
        fields.writeList(freePages, (page, writer) -> writer.writeVarint(page));
        capturedPages.capturePages(image, pageCount, this::sliceCommittedBytes);
    }

    public void loadImage(ImageReader image) {
        ByteReader fields = image.getFields();
        for (int count = fields.readVarint32(); count > 0; count--) {
            int page = addPageIndex();
            pageSizes[page] = fields.readVarint32();
            endOffsets[page] = fields.readVarint32();
            baseVersions[page] = fields.readLong();
            pages[page] = pageSizes[page] == 0 ? MemorySegment.NULL : allocator.apply(pageSizes[page]);
            allocatedBytes += pageSizes[page];
            image.addPage(sliceCommittedBytes(page));
        }
        for (int page : fields.readList(ByteReader::readVarint32)) {
            ordinals[page] = visiblePages.size();
            visiblePages.add(page);
        }
        freePages.addAll(fields.readList(ByteReader::readVarint32));
    }

    private MemorySegment sliceCommittedBytes(int page) {
        return pages[page].asSlice(0, Math.min(endOffsets[page], pageSizes[page]));
    }

    private static int getPageBytes(int pageIndex) {
        return 1 << Math.min(FIRST_PAGE_BITS + pageIndex, PAGE_BITS);
    }

    private int openPage(long version, int pageBytes) {
        int page = freePages.isEmpty() ? addPageIndex() : freePages.popInt();
        if (pageSizes[page] == 0) {
            pages[page] = allocator.apply(pageBytes);
            pageSizes[page] = pageBytes;
            allocatedBytes += pageBytes;
        }
        baseVersions[page] = hasUnorderedVersions ? 0 : version;
        endOffsets[page] = FIRST_OFFSET;
        return page;
    }

    private int addPageIndex() {
        if (pageCount == MAX_PAGE_COUNT) {
            throw new IllegalStateException("the arena is full at allocatedBytes=" + allocatedBytes);
        }
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount);
            baseVersions = Arrays.copyOf(baseVersions, 2 * pageCount);
            endOffsets = Arrays.copyOf(endOffsets, 2 * pageCount);
            pageSizes = Arrays.copyOf(pageSizes, 2 * pageCount);
            ordinals = Arrays.copyOf(ordinals, 2 * pageCount);
        }
        return pageCount++;
    }
}
