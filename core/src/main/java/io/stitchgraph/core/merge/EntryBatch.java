package io.stitchgraph.core.merge;

/** Entries that enter the {@link Window} together, so that their cache misses overlap. */
final class EntryBatch {
    static final int CAPACITY = 128;

    final long[] hashes = new long[CAPACITY];
    final long[] labels = new long[CAPACITY];

    /** The range of each body in an array that has {@code Segments.SHORT_COPY_BYTES} from the start of each. */
    final int[] offsets = new int[CAPACITY];

    final int[] lengths = new int[CAPACITY];

    /** The entry that each label replaces, or NO_ENTRY. Receives the added entries. */
    final long[] entries = new long[CAPACITY];

    int count;

    void setEntry(int index, long hash, long label, int offset, int length) {
        hashes[index] = hash;
        labels[index] = label;
        offsets[index] = offset;
        lengths[index] = length;
    }
}
