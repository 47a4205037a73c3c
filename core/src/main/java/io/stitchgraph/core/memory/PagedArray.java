package io.stitchgraph.core.memory;

import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A growable array of zero-initialized, fixed-size elements that never move. Page sizes double from about 512 bytes to
 * at most 1 MiB. The pages of a <em>hole</em> share one segment of zeros until they are written. That segment is only
 * read, so it takes no physical memory.
 */
public final class PagedArray {
    private final Memory memory;
    private final int elementBytes;
    private final int firstPageBits;
    private final int maxPageBits;
    private final CapturedPages capturedPages = new CapturedPages();
    private MemorySegment[] pages = new MemorySegment[4];
    private int pageCount;
    private final BitSet holePages = new BitSet();
    private long allocatedBytes;
    private MemorySegment zeros = MemorySegment.NULL;
    private long capacity;

    public PagedArray(Memory memory, int elementBytes) {
        this.memory = memory;
        this.elementBytes = elementBytes;
        int elementBits = Integer.SIZE - Integer.numberOfLeadingZeros(elementBytes - 1);
        this.firstPageBits = Math.max(9 - elementBits, 0);
        this.maxPageBits = PagedArena.PAGE_BITS - elementBits;
    }

    public void ensureCapacity(long elementCount) {
        addPages(elementCount, false);
    }

    /** Like {@link #ensureCapacity}, but the new elements may be written only through {@link #prepareWrite}. */
    public void addHole(long elementCount) {
        addPages(elementCount, true);
    }

    /** Sets the elements from start to end to zero. Each of their pages that has only zeros then becomes a hole. */
    public void clearElements(int start, int end) {
        for (int index = start; index < end; ) {
            MemorySegment page = getPage(index);
            long byteCount = Math.min(page.byteSize() - getOffset(index), (long) (end - index) * elementBytes);
            int pageIndex = getPageIndex(index);
            if (!holePages.get(pageIndex)) {
                if (byteCount == page.byteSize()
                        || clearRange(page, getOffset(index), byteCount).mismatch(sliceZeros(page.byteSize())) < 0) {
                    releasePage(pageIndex);
                    setHole(pageIndex, page.byteSize());
                }
            }
            index += (int) (byteCount / elementBytes);
        }
    }

    private static MemorySegment clearRange(MemorySegment page, long offset, long byteCount) {
        page.asSlice(offset, byteCount).fill((byte) 0);
        return page;
    }

    /** Releases the pages that have none of the first elementCount elements. */
    public void truncate(long elementCount) {
        while (pageCount > 0 && capacity - pages[pageCount - 1].byteSize() / elementBytes >= elementCount) {
            capacity -= pages[--pageCount].byteSize() / elementBytes;
            releasePage(pageCount);
        }
    }

    /** Returns the page of an element, for writing byteCount bytes at offset in that page. */
    public MemorySegment prepareWrite(int index, long offset, int byteCount) {
        int pageIndex = getPageIndex(index);
        capturedPages.recordWrite(pageIndex, offset, byteCount);
        if (holePages.get(pageIndex)) {
            allocatePage(pageIndex, pages[pageIndex].byteSize());
        }
        return pages[pageIndex];
    }

    public void saveImage(ImageWriter image) {
        image.getFields().writeVarint(pageCount);
        for (int page = 0; page < pageCount; page++) {
            image.getFields().writeBoolean(holePages.get(page));
        }
        capturedPages.capturePages(image, pageCount, this::getPageUnlessHole);
    }

    public void loadImage(ImageReader image) {
        for (int count = image.getFields().readVarint32(); count > 0; count--) {
            addPages(capacity + 1, image.getFields().readBoolean());
            image.addPage(getPageUnlessHole(pageCount - 1));
        }
    }

    private MemorySegment getPageUnlessHole(int page) {
        return holePages.get(page) ? MemorySegment.NULL : pages[page];
    }

    private MemorySegment sliceZeros(long byteCount) {
        if (zeros.byteSize() < byteCount) {
            zeros = memory.allocateUnshared(byteCount).asReadOnly();
        }
        return zeros.asSlice(0, byteCount);
    }

    private void setHole(int pageIndex, long pageBytes) {
        pages[pageIndex] = sliceZeros(pageBytes);
        holePages.set(pageIndex);
    }

    private void allocatePage(int pageIndex, long pageBytes) {
        pages[pageIndex] = memory.allocate(pageBytes);
        holePages.clear(pageIndex);
        allocatedBytes += pageBytes;
    }

    private void releasePage(int pageIndex) {
        allocatedBytes -= holePages.get(pageIndex) ? 0 : pages[pageIndex].byteSize();
        pages[pageIndex] = MemorySegment.NULL;
    }

    private void addPages(long elementCount, boolean isHole) {
        while (capacity < elementCount) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            long pageElementCount = Math.clamp(capacity, 1L << firstPageBits, 1L << maxPageBits);
            if (isHole) {
                setHole(pageCount++, pageElementCount * elementBytes);
            } else {
                allocatePage(pageCount++, pageElementCount * elementBytes);
            }
            capacity += pageElementCount;
        }
    }

    public MemorySegment getPage(int index) {
        return pages[getPageIndex(index)];
    }

    private int getPageIndex(int index) {
        int fullPageIndex = index >>> maxPageBits;
        return fullPageIndex != 0
                ? maxPageBits - firstPageBits + fullPageIndex
                : Integer.SIZE - Integer.numberOfLeadingZeros(index >>> firstPageBits);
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
        return allocatedBytes;
    }
}
