package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/** The distinct keys of one write of edges with their hashes. A key's index is the order of its first appearance. */
final class WriteKeys {
    private final Partitioner partitioner;
    private final byte[][] keys;
    private final long[] hashes;
    /** Open addressing. A slot holds an index plus 1. */
    private final int[] slots;
    /** The index of each edge's source and target, and then of each check key. */
    private final int[] indexes;

    private final int edgeCount;
    private final int endpointCount;
    private int count;

    WriteKeys(Partitioner partitioner, List<Edge> edges, List<byte[]> checkKeys) {
        this.partitioner = partitioner;
        edgeCount = edges.size();
        int capacity = 2 * edgeCount + checkKeys.size();
        keys = new byte[capacity][];
        hashes = new long[capacity];
        slots = new int[HashCommon.nextPowerOfTwo(capacity + capacity / 2 + 1)];
        indexes = new int[capacity];
        for (int edge = 0; edge < edgeCount; edge++) {
            indexes[2 * edge] = addKey(edges.get(edge).source());
            indexes[2 * edge + 1] = addKey(edges.get(edge).target());
        }
        endpointCount = count;
        for (int position = 0; position < checkKeys.size(); position++) {
            indexes[2 * edgeCount + position] = addKey(checkKeys.get(position));
        }
    }

    int getCount() {
        return count;
    }

    int getSource(int edge) {
        return indexes[2 * edge];
    }

    int getTarget(int edge) {
        return indexes[2 * edge + 1];
    }

    int getCheckKey(int position) {
        return indexes[2 * edgeCount + position];
    }

    boolean isEndpoint(int index) {
        return index < endpointCount;
    }

    byte[] getKey(int index) {
        return keys[index];
    }

    long getHash(int index) {
        return hashes[index];
    }

    private int addKey(byte[] key) {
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
}
