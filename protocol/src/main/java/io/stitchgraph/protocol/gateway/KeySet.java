package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Partitioner;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** The distinct keys of one request with their hashes, numbered in the order of their first appearance. */
final class KeySet {
    private final Partitioner partitioner;
    private final byte[][] keys;
    private final long[] hashes;
    /** Open addressing. A slot holds an index plus 1. */
    private final int[] slots;

    private int count;

    KeySet(Partitioner partitioner, int capacity) {
        this.partitioner = partitioner;
        keys = new byte[capacity][];
        hashes = new long[capacity];
        slots = new int[HashCommon.nextPowerOfTwo(capacity + capacity / 2 + 1)];
    }

    /** Returns the index of key, which is new unless an equal key was added before. */
    int addKey(byte[] key) {
        long hash = partitioner.hashKey(key);
        int mask = slots.length - 1;
        int slot = (int) (hash >>> Integer.SIZE) & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int index = slots[slot] - 1;
            if (hashes[index] == hash && Arrays.equals(keys[index], key)) {
                return index;
            }
        }
        keys[count] = key;
        hashes[count] = hash;
        slots[slot] = ++count;
        return count - 1;
    }

    int getCount() {
        return count;
    }

    byte[] getKey(int index) {
        return keys[index];
    }

    long getHash(int index) {
        return hashes[index];
    }
}
