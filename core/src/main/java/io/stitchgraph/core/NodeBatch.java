package io.stitchgraph.core;

import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/** The reusable input and output of {@code LabelIndex.findNodes}. Results have the order of the keys. */
public final class NodeBatch {
    private static final int INITIAL_CAPACITY = 16;

    private final ByteWriter keyBytes = new ByteWriter();

    /** Key i occupies the bytes from element i to element i + 1. */
    private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];

    private long[] versions = new long[INITIAL_CAPACITY];
    private long[] labels = new long[INITIAL_CAPACITY];
    private boolean[] bannedFlags = new boolean[INITIAL_CAPACITY];
    private int count;

    public void clear() {
        keyBytes.truncate(0);
        count = 0;
    }

    /** Adds a copy of a key, to be looked up at version. */
    public void addKey(byte[] array, int offset, int length, long version) {
        if (count == versions.length) {
            keyOffsets = Arrays.copyOf(keyOffsets, 2 * count + 1);
            versions = Arrays.copyOf(versions, 2 * count);
            labels = Arrays.copyOf(labels, 2 * count);
            bannedFlags = Arrays.copyOf(bannedFlags, 2 * count);
        }
        keyOffsets[count + 1] = keyBytes.writeRaw(array, offset, length).getLength();
        versions[count++] = version;
    }

    public int getCount() {
        return count;
    }

    /** Returns {@link Labels#NONE} if the key did not exist at its version. */
    public long getLabel(int index) {
        return labels[Objects.checkIndex(index, count)];
    }

    public boolean isBanned(int index) {
        return bannedFlags[Objects.checkIndex(index, count)];
    }

    public byte[] getKeyArray() {
        return keyBytes.getArray();
    }

    public int getKeyOffset(int index) {
        return keyOffsets[index];
    }

    public int getKeyLength(int index) {
        return keyOffsets[index + 1] - keyOffsets[index];
    }

    public long getVersion(int index) {
        return versions[index];
    }

    public void setResult(int index, long label, boolean banned) {
        labels[index] = label;
        bannedFlags[index] = banned;
    }
}
