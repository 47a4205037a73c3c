package io.stitchgraph.testkit;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.UnreadableDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A file as copy-on-write pages. Only a dirty page is mutable, so copies share the others and a preallocated file costs
 * one reference a page. Bytes past the size are zero.
 */
final class FileInode implements Inode {
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = Directory.BLOCK_SIZE;
    private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];
    private static final long NOT_TRUNCATED = Long.MAX_VALUE;

    private final BitSet dirtyPages = new BitSet();
    private final BitSet unreadablePages = new BitSet();
    private Content current = new Content();
    private Content durable = new Content();
    private long unsyncedTruncationSize = NOT_TRUNCATED;

    /** True after a {@link DiskEditor} has deleted one of its names. */
    boolean isUnlinkedExternally;

    long getSize() {
        return current.size;
    }

    /** Lasts until a write covers the whole page, or a truncation removes it. */
    void markUnreadable(long position) {
        unreadablePages.set(getPageIndex(position));
    }

    void clearUnreadablePages() {
        unreadablePages.clear();
    }

    void read(long position, ByteBuffer target) {
        for (long next = position; target.hasRemaining(); ) {
            int offset = (int) (next % PAGE_BYTES);
            int count = Math.min(target.remaining(), PAGE_BYTES - offset);
            if (unreadablePages.get(getPageIndex(next))) {
                throw new UnreadableDataException("cannot read at position=" + next + ": Input/output error");
            }
            target.put(current.getPage(getPageIndex(next)), offset, count);
            next += count;
        }
    }

    void write(long position, ByteBuffer source) {
        for (long next = position; source.hasRemaining(); ) {
            int pageIndex = getPageIndex(next);
            int offset = (int) (next % PAGE_BYTES);
            int count = Math.min(source.remaining(), PAGE_BYTES - offset);
            if (count < PAGE_BYTES && unreadablePages.get(pageIndex)) {
                throw SimulatedDisk.createFailure("position=" + next, "Input/output error");
            }
            unreadablePages.clear(pageIndex);
            byte[] page = current.getPage(pageIndex);
            if (source.slice(source.position(), count).equals(ByteBuffer.wrap(page, offset, count))) {
                source.position(source.position() + count);
            } else {
                if (!dirtyPages.get(pageIndex)) {
                    page = page.clone();
                    current.setPage(pageIndex, page);
                    dirtyPages.set(pageIndex);
                }
                source.get(page, offset, count);
            }
            next += count;
            current.size = Math.max(current.size, next);
        }
    }

    /** Shrinks the file. As with FileChannel, a larger size has no effect. */
    void truncate(long size) {
        if (size < current.size) {
            current.truncate(size);
            unreadablePages.clear(getPageIndex(size + PAGE_BYTES - 1), Integer.MAX_VALUE);
            dirtyPages.clear(getPageIndex(size + PAGE_BYTES - 1), Integer.MAX_VALUE);
            unsyncedTruncationSize = Math.min(unsyncedTruncationSize, size);
        }
    }

    void sync() {
        durable.truncate(unsyncedTruncationSize);
        for (int index = dirtyPages.nextSetBit(0); index >= 0; index = dirtyPages.nextSetBit(index + 1)) {
            durable.setPage(index, current.getPage(index));
        }
        durable.size = current.size;
        markClean();
    }

    @Override
    public void loseUnsyncedWrites(SplittableRandom random) {
        if (dirtyPages.isEmpty() && unsyncedTruncationSize == NOT_TRUNCATED && current.size == durable.size) {
            return;
        }
        switch (random.nextInt(4)) {
            case 0 -> sync();
            case 1 -> {}
            default -> persistRandomSectors(random);
        }
        current = durable.copyContent();
        markClean();
    }

    private void persistRandomSectors(SplittableRandom random) {
        durable.truncate(unsyncedTruncationSize);
        long size = random.nextBoolean() ? current.size : random.nextLong(durable.size, current.size + 1);
        double keepProbability = random.nextDouble();
        for (int index = dirtyPages.nextSetBit(0); index >= 0; index = dirtyPages.nextSetBit(index + 1)) {
            byte[] page = durable.getPage(index).clone();
            for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
                if (random.nextDouble() < keepProbability) {
                    System.arraycopy(current.getPage(index), offset, page, offset, SECTOR_BYTES);
                }
            }
            durable.setPage(index, page);
        }
        durable.size = current.size;
        durable.truncate(size);
    }

    /** Inverts one bit of a nonzero byte, which is certain to be data. Returns false if there is no such byte. */
    boolean flipRandomBit(SplittableRandom random) {
        int[] pageIndexes = IntStream.range(0, current.pages.length)
                .filter(index -> !Arrays.equals(current.getPage(index), ZERO_PAGE))
                .toArray();
        if (pageIndexes.length == 0) {
            return false;
        }
        sync();
        int pageIndex = pageIndexes[random.nextInt(pageIndexes.length)];
        byte[] page = current.getPage(pageIndex).clone();
        int[] offsets = IntStream.range(0, PAGE_BYTES)
                .filter(offset -> page[offset] != 0)
                .toArray();
        page[offsets[random.nextInt(offsets.length)]] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        current.setPage(pageIndex, page);
        durable.setPage(pageIndex, page);
        return true;
    }

    @Override
    public Inode copyInode(Map<Inode, Inode> copies) {
        return copies.computeIfAbsent(this, original -> {
            var copy = new FileInode();
            copy.current = current.copyContent();
            dirtyPages.stream()
                    .forEach(index ->
                            copy.current.setPage(index, current.getPage(index).clone()));
            copy.durable = copy.current.copyContent();
            return copy;
        });
    }

    private void markClean() {
        dirtyPages.clear();
        unsyncedTruncationSize = NOT_TRUNCATED;
    }

    private static int getPageIndex(long position) {
        return Math.toIntExact(position / PAGE_BYTES);
    }

    private static final class Content {
        private byte[][] pages = new byte[0][];
        private long size;

        byte[] getPage(int index) {
            return index < pages.length && pages[index] != null ? pages[index] : ZERO_PAGE;
        }

        void setPage(int index, byte[] page) {
            if (index >= pages.length) {
                pages = Arrays.copyOf(pages, Math.max(index + 1, pages.length * 2));
            }
            pages[index] = page;
        }

        void truncate(long newSize) {
            if (newSize >= size) {
                return;
            }
            size = newSize;
            pages = Arrays.copyOf(pages, Math.min(pages.length, getPageIndex(newSize + PAGE_BYTES - 1)));
            int offset = (int) (newSize % PAGE_BYTES);
            if (offset != 0) {
                byte[] lastPage = getPage(getPageIndex(newSize)).clone();
                Arrays.fill(lastPage, offset, PAGE_BYTES, (byte) 0);
                setPage(getPageIndex(newSize), lastPage);
            }
        }

        Content copyContent() {
            var copy = new Content();
            copy.pages = pages.clone();
            copy.size = size;
            return copy;
        }
    }
}
