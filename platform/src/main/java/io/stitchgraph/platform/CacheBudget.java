package io.stitchgraph.platform;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The memory outside the heap that the caches of one server may use: whatever its graph and its jobs leave. Owned by the
 * event loop.
 */
public final class CacheBudget {
    /** Something in a cache. */
    public interface Entry {
        long getByteCount();

        /** Drops the entry, whose bytes have been released. */
        void evictEntry();
    }

    private final Set<Entry> entries = new LinkedHashSet<>();
    private long maxBytes = Long.MAX_VALUE;
    private long usedBytes;

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Evicts the largest entries until the others fit. */
    public void setMaxBytes(long byteCount) {
        maxBytes = Math.max(0, byteCount);
        while (usedBytes > maxBytes) {
            Entry largest = Collections.max(entries, Comparator.comparingLong(Entry::getByteCount));
            releaseEntry(largest);
            largest.evictEntry();
        }
    }

    /** Returns whether entry fits, which then counts until it is released or evicted. */
    public boolean reserveEntry(Entry entry) {
        if (entry.getByteCount() > maxBytes - usedBytes) {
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
}
