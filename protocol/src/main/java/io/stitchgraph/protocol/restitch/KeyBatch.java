package io.stitchgraph.protocol.restitch;

/** Keys in one array, which a {@link KeyDictionary} resolves together so that their cache misses overlap. Reusable. */
public final class KeyBatch {
    public static final int CAPACITY = 64;

    final int[] offsets = new int[CAPACITY];
    final int[] lengths = new int[CAPACITY];
    final long[] hashes = new long[CAPACITY];
    final int[] indexes = new int[CAPACITY];
    int count;

    public void clear() {
        count = 0;
    }

    public int getCount() {
        return count;
    }

    public boolean isFull() {
        return count == CAPACITY;
    }

    public void addKey(int offset, int length) {
        offsets[count] = offset;
        lengths[count++] = length;
    }

    /** Returns the dictionary's index of the key at position, after {@link KeyDictionary#addKeys}. */
    public int getIndex(int position) {
        return indexes[position];
    }
}
