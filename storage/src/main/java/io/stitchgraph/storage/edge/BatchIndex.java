package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The location and the version of each record of an {@link EdgeBatch}, in the batch's order. */
final class BatchIndex {
    private static final int TYPICAL_RECORD_BYTES = 48;

    private final byte[] array;
    private final IntArrayList offsets;
    private final IntArrayList lengths;
    private final LongArrayList versions;

    BatchIndex(byte[] array, int offset, int length) {
        this.array = array;
        offsets = new IntArrayList(estimateCount(length));
        lengths = new IntArrayList(estimateCount(length));
        versions = new LongArrayList(estimateCount(length));
        EdgeBatch.readBatch(array, offset, length, this::addGroup);
    }

    /** Returns about the number of records in a batch of length bytes. */
    static int estimateCount(int length) {
        return Math.ceilDiv(length, TYPICAL_RECORD_BYTES);
    }

    byte[] getArray() {
        return array;
    }

    int getCount() {
        return offsets.size();
    }

    int getOffset(int index) {
        return offsets.getInt(index);
    }

    int getLength(int index) {
        return lengths.getInt(index);
    }

    long getVersion(int index) {
        return versions.getLong(index);
    }

    /** Sets the keys and the version of view, but not its sort key. */
    void readEntry(int index, EdgeView view) {
        view.parseRecord(new ByteReader(array, getOffset(index), getLength(index)));
        view.version = getVersion(index);
    }

    private void addGroup(long version, byte[] records, int offset, int length) {
        for (var reader = new ByteReader(records, offset, length); reader.hasRemaining(); ) {
            int start = reader.getPosition();
            reader.skipBytes(reader.readLength());
            reader.skipBytes(reader.readLength());
            reader.skipBytes(reader.readLength());
            offsets.add(start);
            lengths.add(reader.getPosition() - start);
            versions.add(version);
        }
    }
}
