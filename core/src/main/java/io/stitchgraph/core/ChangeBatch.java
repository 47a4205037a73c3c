package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;

/**
 * Decodes {@link GraphChanges} records into reusable parallel arrays with one element for each endpoint. A pair is
 * two consecutive elements. Offsets refer to the array of the reader.
 */
final class ChangeBatch {
    static final int CAPACITY = 128;
    static final int NO_SUMMARY = -1;

    final long[] labels = new long[CAPACITY];
    final int[] keyOffsets = new int[CAPACITY];
    final int[] keyLengths = new int[CAPACITY];
    final int[] summaryOffsets = new int[CAPACITY];
    final int[] summaryLengths = new int[CAPACITY];

    /** 1 for a ban, -1 for its removal and 0 for an endpoint of a pair. */
    final int[] banIncrements = new int[CAPACITY];

    private final int shardCount;

    ChangeBatch(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Replaces the content with the next records of reader, and returns the number of endpoints. */
    int readRecords(ByteReader reader) {
        int count = 0;
        while (count + 2 <= CAPACITY && reader.hasRemaining()) {
            long header = reader.readVarint();
            if ((header & GraphChanges.KIND_MASK) == GraphChanges.BAN_CHANGE) {
                readBanChange(reader, header, count++);
            } else {
                readEndpoint(reader, header, count++);
                readEndpoint(reader, reader.readVarint(), count++);
            }
        }
        return count;
    }

    private void readBanChange(ByteReader reader, long header, int index) {
        readEndpoint(reader, reader.readVarint(), index);
        banIncrements[index] = header >>> GraphChanges.KIND_BITS != 0 ? 1 : -1;
        if (labels[index] != Labels.NONE) {
            readKey(reader, reader.readVarint(), index);
        }
    }

    private void readEndpoint(ByteReader reader, long header, int index) {
        long value = header >>> GraphChanges.KIND_BITS;
        banIncrements[index] = 0;
        summaryOffsets[index] = NO_SUMMARY;
        switch ((int) header & GraphChanges.KIND_MASK) {
            case GraphChanges.NEW_KEY -> {
                labels[index] = Labels.NONE;
                readKey(reader, value, index);
            }
            case GraphChanges.BARE_LABEL -> labels[index] = Labels.checkLabel(value, shardCount);
            case GraphChanges.LABEL_WITH_SUMMARY -> {
                labels[index] = Labels.checkLabel(value, shardCount);
                summaryOffsets[index] = reader.getPosition();
                reader.readVarint();
                reader.readVarint();
                MutableShardSet.skipEncoded(reader);
                summaryLengths[index] = reader.getPosition() - summaryOffsets[index];
            }
            default -> throw new CorruptDataException("header=" + header + " does not start an endpoint");
        }
    }

    private void readKey(ByteReader reader, long length, int index) {
        keyLengths[index] = Keys.checkLength(length);
        keyOffsets[index] = reader.skipBytes(keyLengths[index]);
    }
}
