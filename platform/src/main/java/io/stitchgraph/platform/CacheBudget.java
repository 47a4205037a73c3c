package io.stitchgraph.platform;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The memory outside the heap that the caches of one server may use: half of what its indexes and its jobs leave. The
 * other half covers the dropped entries that await the garbage collector. Owned by the event loop.
 */
public final class CacheBudget {
    /** Something in a cache. */
    public interface Entry {
        long getByteCount();

        /** Drops the entry, whose bytes have been released. */
        void evictEntry();
    }

    private final Set<Entry> entries = new LinkedHashSet<>();
    private long spareBytes = Long.MAX_VALUE;
    private long jobBytes;
    private long rebuildBytes;
    private long usedBytes;

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getFreeBytes() {
        return getMaxBytes() - usedBytes;
    }

    /** Sets the memory that the indexes leave. */
    public void setSpareBytes(long byteCount) {
        spareBytes = byteCount;
        evictExcess();
    }

    /** Sets how much of the spare memory the jobs use. */
    public void setJobBytes(long byteCount) {
        jobBytes = byteCount;
        evictExcess();
    }

    /** Sets how much of the spare memory a label index uses that is being built beside the one that it will replace. */
    public void setRebuildBytes(long byteCount) {
        rebuildBytes = byteCount;
        evictExcess();
    }

    /** Returns whether entry fits, which then counts until it is released or evicted. */
    public boolean reserveEntry(Entry entry) {
        if (entry.getByteCount() > getFreeBytes()) {
            return false;
        }
        entries.add(entry);
        usedBytes += entry.getByteCount();
        return true;
    }

    public void releaseEntry(Entry entry) {
        if (entries.remove(entry)) {
            usedBytes -= entry.getByteCount();
        }
    }

    private long getMaxBytes() {
        return (spareBytes - jobBytes - rebuildBytes) / 2;
    }

    private void evictExcess() {
        while (!entries.isEmpty() && usedBytes > getMaxBytes()) {
            Entry largest = Collections.max(entries, Comparator.comparingLong(Entry::getByteCount));
            releaseEntry(largest);
            largest.evictEntry();
        }
    }
}
