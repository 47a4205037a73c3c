package io.stitchgraph.protocol.restitch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a neighbor of each frequent target key, so that its further edges become pairs of local vertices and do not
 * travel to its shard. It is direct-mapped, and copies a key only when its hash occurs twice in a row in its slot.
 */
final class HotKeyCache {
    static final long MISS = -1;

    private final long[] hashes;
    private final byte[] @Nullable [] keys;
    private final long[] neighbors;
    private final int maxKeyBytes;
    private int keyBytes;

    /** slotCount must be a power of 2. The cache starts again when its keys exceed maxKeyBytes. */
    HotKeyCache(int slotCount, int maxKeyBytes) {
        this.maxKeyBytes = maxKeyBytes;
        hashes = new long[slotCount];
        keys = new byte[slotCount][];
        neighbors = new long[slotCount];
    }

    /** Returns a vertex that is connected to the key. After {@link #MISS} the caller must connect neighbor to it. */
    long offerKey(byte[] array, int offset, int length, long hash, long neighbor) {
        int slot = CacheSlots.getSlot(hash, hashes.length);
        if (hashes[slot] != hash) {
            hashes[slot] = hash;
            return MISS;
        }
        byte[] key = keys[slot];
        if (key != null && Arrays.equals(key, 0, key.length, array, offset, offset + length)) {
            return neighbors[slot];
        }
        keyBytes += length - (key == null ? 0 : key.length);
        if (keyBytes > maxKeyBytes) {
            Arrays.fill(keys, null);
            keyBytes = length;
        }
        keys[slot] = Arrays.copyOfRange(array, offset, offset + length);
        neighbors[slot] = neighbor;
        return MISS;
    }
}
