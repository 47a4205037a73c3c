package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static io.stitchgraph.core.memory.Segments.BYTE;

import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * Stores many append-only histories of a size and a banned count. The caller keeps the newest entry of each.
 * Single-threaded.
 *
 * <p>An entry refers to the previous one. An entry of rank r also refers to the one 2^r - 1 entries earlier, and ranks
 * follow the skew binary numbers, so an append takes constant time and a search logarithmic time.
 *
 * <pre>
 * byte      rank: 0 in the first entry
 * compact   version, minus the base version of the page
 * compact   size, then banned count
 * compact   previous entry, if rank &gt;= 1
 * compact   jump entry, if rank &gt;= 2
 * </pre>
 */
final class HistoryStore {
    private static final int MAX_ENTRY_BYTES = 1 + 5 * Long.BYTES;
    private static final int VERSION_FIELD = 0;
    private static final int SIZE_FIELD = 1;
    private static final int BANNED_COUNT_FIELD = 2;
    private static final int PREVIOUS_FIELD = 3;
    private static final int JUMP_FIELD = 4;

    private final PagedArena arena;

    HistoryStore(Memory memory) {
        this.arena = new PagedArena(memory::allocate);
    }

    /** Appends to the history that ends with newest, or starts one if that is NULL, and returns the new entry. */
    long appendEntry(long newest, long version, long size, long bannedCount) {
        int rank = newest == NULL ? 0 : 1;
        long jump = NULL;
        if (newest != NULL && getRank(newest) > 0) {
            long middle = getJump(newest);
            if (getRank(middle) == getRank(newest)) {
                rank = getRank(newest) + 1;
                jump = getJump(middle);
            }
        }
        long address = arena.reserveRecord(MAX_ENTRY_BYTES, version);
        MemorySegment page = arena.getPage(address);
        long offset = PagedArena.getOffset(address);
        page.set(BYTE, offset, (byte) rank);
        offset = Segments.appendCompact(page, offset + 1, version - arena.getBaseVersion(address));
        offset = Segments.appendCompact(page, offset, size);
        offset = Segments.appendCompact(page, offset, bannedCount);
        if (rank >= 1) {
            offset = Segments.appendCompact(page, offset, newest);
        }
        if (rank >= 2) {
            offset = Segments.appendCompact(page, offset, jump);
        }
        arena.commitRecord(offset);
        return address;
    }

    /** Returns the last entry with at most version in the history that ends with newest, or NULL. */
    long findEntry(long newest, long version) {
        long entry = newest;
        while (getVersion(entry) > version) {
            if (getRank(entry) == 0) {
                return NULL;
            }
            long jump = getJump(entry);
            entry = getVersion(jump) > version ? jump : getField(entry, PREVIOUS_FIELD);
        }
        return entry;
    }

    void setUnorderedVersions(boolean isUnordered) {
        arena.setUnorderedVersions(isUnordered);
    }

    void activateHiddenEntries(long version) {
        arena.activateHiddenPages(version);
    }

    void dropHiddenEntries() {
        arena.dropHiddenPages();
    }

    long getSize(long entry) {
        return getField(entry, SIZE_FIELD);
    }

    long getBannedCount(long entry) {
        return getField(entry, BANNED_COUNT_FIELD);
    }

    long getVersion(long entry) {
        return arena.getBaseVersion(entry) + getField(entry, VERSION_FIELD);
    }

    void prefetchEntry(long entry, Prefetcher prefetcher) {
        long offset = PagedArena.getOffset(entry);
        prefetcher.addLines(arena.getPage(entry), offset, offset + 2 * Long.BYTES);
    }

    private int getRank(long entry) {
        return arena.getPage(entry).get(BYTE, PagedArena.getOffset(entry));
    }

    double getLimitShare() {
        return arena.getLimitShare();
    }

    long getAllocatedBytes() {
        return arena.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        arena.saveImage(image);
    }

    void loadImage(ImageReader image) {
        arena.loadImage(image);
    }

    private long getJump(long entry) {
        return getField(entry, getRank(entry) >= 2 ? JUMP_FIELD : PREVIOUS_FIELD);
    }

    private long getField(long entry, int field) {
        MemorySegment page = arena.getPage(entry);
        long offset = PagedArena.getOffset(entry) + 1;
        for (int index = 0; index < field; index++) {
            offset = Segments.skipCompact(page, offset);
        }
        return Segments.getCompact(page, offset);
    }
}
