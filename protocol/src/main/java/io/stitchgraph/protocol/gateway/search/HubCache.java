package io.stitchgraph.protocol.gateway.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;

/**
 * The nodes that recent searches have found above their maxDegree. A degree only grows until the next removal, so later
 * searches need not read those nodes, which are both the most often visited and the slowest to read. Owned by the event loop.
 */
final class HubCache {
    /** The memory of an entry besides its key. */
    private static final int ENTRY_BYTES = 96;

    /** key has at least minDegree edges at version. */
    private record Hub(byte[] key, long minDegree, long version) {}

    private final EdgeVersions versions;
    private final long maxBytes;
    /** By the key's hash, oldest first. Reordering on each hit would cost more than reading an evicted hub again. */
    private final Long2ObjectLinkedOpenHashMap<Hub> hubs = new Long2ObjectLinkedOpenHashMap<>();

    private long byteCount;
    private long removalVersion;

    HubCache(EdgeVersions versions, long maxBytes) {
        this.versions = versions;
        this.maxBytes = maxBytes;
    }

    /** A removal invalidates every entry, and the key of an erased node must not stay in memory. */
    void clearAfterRemoval() {
        if (versions.getLastRemovalVersion() > removalVersion) {
            removalVersion = versions.getLastRemovalVersion();
            hubs.clear();
            byteCount = 0;
        }
    }

    /** Returns true only if key has more than maxDegree edges at version. */
    boolean containsHub(byte[] key, long keyHash, long maxDegree, long version) {
        Hub hub = hubs.get(keyHash);
        return hub != null
                && hub.minDegree() > maxDegree
                && Arrays.equals(hub.key(), key)
                && versions.keepsEdges(hub.version(), version);
    }

    void addHub(byte[] key, long keyHash, long minDegree, long version) {
        if (version < removalVersion) {
            return;
        }
        Hub replaced = hubs.putAndMoveToLast(keyHash, new Hub(key, minDegree, version));
        byteCount += key.length + (replaced == null ? ENTRY_BYTES : -replaced.key().length);
        while (byteCount > maxBytes) {
            byteCount -= hubs.removeFirst().key().length + ENTRY_BYTES;
        }
    }
}
