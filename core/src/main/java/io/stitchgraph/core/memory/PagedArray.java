package io.stitchgraph.core.memory;

import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A growable array of zero-initialized, fixed-size elements that never move. Page sizes double from about 512 bytes to
 * at most 1 MiB. Whole pages of a <em>hole</em> share one page of zeros until they are written.
 */
public final class PagedArray {
    private final Memory memory;
    private final int elementBytes;
    private final int firstPageBits;
    private final int maxPageBits;
    private final CapturedPages capturedPages = new CapturedPages();
    private MemorySegment[] pages = new MemorySegment[4];
    private int pageCount;
    private int holePageCount;
    private MemorySegment zeroPage = MemorySegment.NULL;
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

    /** Sets the elements from start to end to zero, and makes them a hole. */
    public void clearElements(int start, int end) {
        for (int index = start; index < end; ) {
            MemorySegment page = getPage(index);
            long byteCount = Math.min(page.byteSize() - getOffset(index), (long) (end - index) * elementBytes);
            if (!isHole(index) && byteCount == getMaxPageBytes()) {
                pages[getPageIndex(index)] = acquireZeroPage();
            } else if (!isHole(index)) {
                page.asSlice(getOffset(index), byteCount).fill((byte) 0);
            }
            index += (int) (byteCount / elementBytes);
        }
    }

    /** Returns the page of an element, for writing byteCount bytes at offset in that page. */
    public MemorySegment prepareWrite(int index, long offset, int byteCount) {
        capturedPages.recordWrite(getPageIndex(index), offset, byteCount);
        if (isHole(index)) {
            pages[getPageIndex(index)] = memory.allocate(getMaxPageBytes());
            holePageCount--;
        }
        return getPage(index);
    }

    public void saveImage(ImageWriter image) {
        image.getFields().writeVarint(pageCount);
        for (int page = 0; page < pageCount; page++) {
            image.getFields().writeBoolean(pages[page].equals(zeroPage));
        }
        capturedPages.capturePages(image, pageCount, this::getPageUnlessHole);
    }

    public void loadImage(ImageReader image) {
        for (int count = image.getFields().readVarint32(); count > 0; count--) {
            boolean isHole = image.getFields().readBoolean();
            addPages(capacity + (isHole ? 1L << maxPageBits : 1), isHole);
            image.addPage(getPageUnlessHole(pageCount - 1));
        }
    }

    private MemorySegment getPageUnlessHole(int page) {
        return pages[page].equals(zeroPage) ? MemorySegment.NULL : pages[page];
    }

    private boolean isHole(int index) {
        return getPage(index).equals(zeroPage);
    }

    private long getMaxPageBytes() {
        return (long) elementBytes << maxPageBits;
    }

    private MemorySegment acquireZeroPage() {
        if (zeroPage.byteSize() == 0) {
            zeroPage = memory.allocate(getMaxPageBytes());
        }
        holePageCount++;
        return zeroPage;
    }

    private void addPages(long elementCount, boolean isHole) {
        while (capacity < elementCount) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            long pageElementCount = Math.clamp(capacity, 1L << firstPageBits, 1L << maxPageBits);
            long pageBytes = pageElementCount * elementBytes;
            boolean isShared = isHole && pageBytes == getMaxPageBytes() && capacity + pageElementCount <= elementCount;
            pages[pageCount++] = isShared ? acquireZeroPage() : memory.allocate(pageBytes);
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
        return capacity * elementBytes - holePageCount * getMaxPageBytes() + zeroPage.byteSize();
    }
}
