package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.EdgeList;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The distinct keys of some edges, as ranges of their array, with their hashes. Edge e has the endpoints 2e and 2e + 1,
 * and a key's index is the first endpoint that names it.
 */
final class WriteKeys {
    static final int NO_KEY = -1;

    // The fields of an endpoint in table. Only the first endpoint of a key has more than KEY.
    private static final int KEY = 0;
    private static final int OFFSET = 1;
    private static final int LENGTH = 2;
    private static final int HASH_LOW = 3;
    private static final int HASH_HIGH = 4;
    private static final int FIELD_COUNT = 5;

    private final byte[] array;
    private final int endpointCount;

    /** The fields of each endpoint, and then slots for open addressing, each with a key's index plus 1. */
    private final int[] table;

    WriteKeys(Partitioner partitioner, EdgeList edges) {
        array = edges.getArray();
        endpointCount = 2 * edges.size();
        table = new int[FIELD_COUNT * endpointCount + HashCommon.nextPowerOfTwo(endpointCount + edges.size())];
        ByteReader reader = edges.openReader();
        for (int endpoint = 0; endpoint < endpointCount; endpoint += 2) {
            addEndpoint(partitioner, endpoint, reader);
            addEndpoint(partitioner, endpoint + 1, reader);
            reader.skipBytes(reader.readLength());
        }
    }

    int getEndpointCount() {
        return endpointCount;
    }

    int getKey(int endpoint) {
        return table[FIELD_COUNT * endpoint + KEY];
    }

    int getSource(int edge) {
        return getKey(2 * edge);
    }

    int getTarget(int edge) {
        return getKey(2 * edge + 1);
    }

    byte[] getArray() {
        return array;
    }

    int getOffset(int key) {
        return table[FIELD_COUNT * key + OFFSET];
    }

    int getLength(int key) {
        return table[FIELD_COUNT * key + LENGTH];
    }

    long getHash(int key) {
        return (long) table[FIELD_COUNT * key + HASH_HIGH] << Integer.SIZE
                | Integer.toUnsignedLong(table[FIELD_COUNT * key + HASH_LOW]);
    }

    /** Returns the index of key, or NO_KEY if no edge names it. */
    int findKey(byte[] key, long hash) {
        return table[findSlot(key, 0, key.length, hash)] - 1;
    }

    private void addEndpoint(Partitioner partitioner, int endpoint, ByteReader reader) {
        int length = reader.readLength();
        int offset = reader.skipBytes(length);
        long hash = partitioner.hashKey(array, offset, length);
        int slot = findSlot(array, offset, length, hash);
        int start = FIELD_COUNT * endpoint;
        if (table[slot] == 0) {
            table[slot] = endpoint + 1;
            table[start + OFFSET] = offset;
            table[start + LENGTH] = length;
            table[start + HASH_LOW] = (int) hash;
            table[start + HASH_HIGH] = (int) (hash >>> Integer.SIZE);
        }
        table[start + KEY] = table[slot] - 1;
    }

    /** Returns the index in table of the key's slot, or of the free one that it would take. */
    private int findSlot(byte[] source, int offset, int length, long hash) {
        int firstSlot = FIELD_COUNT * endpointCount;
        int mask = table.length - firstSlot - 1;
        for (int probe = (int) (hash >>> Integer.SIZE); ; probe++) {
            int slot = firstSlot + (probe & mask);
            int key = table[slot] - 1;
            if (key == NO_KEY
                    || (getHash(key) == hash
                            && Arrays.equals(
                                    array,
                                    getOffset(key),
                                    getOffset(key) + getLength(key),
                                    source,
                                    offset,
                                    offset + length))) {
                return slot;
            }
        }
    }
}
