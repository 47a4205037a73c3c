package io.stitchgraph.core.delta;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;

/** Decodes {@link DeltaWriter} records into reusable parallel arrays. Offsets refer to the array of the reader. */
public final class DeltaBatch {
    public static final int CAPACITY = 64;

    /** The kind of a ban change. The other kinds are those of {@link DeltaWriter}. */
    public static final int BAN_CHANGE = 4;

    /** Has the totals of a summary, without a shard set. */
    public static final int ROTATED_SUMMARY = 5;

    /** Has the shard set of a summary, without totals. */
    public static final int ROTATION_MARKER = 6;

    /** A bound on sizes and banned counts that keeps them within every encoding. */
    private static final long MAX_NODE_COUNT = 1L << 48;

    public final int[] kinds = new int[CAPACITY];
    public final long[] labels = new long[CAPACITY];

    /** The absorbed label of a link, or the size of a summary. */
    public final long[] values = new long[CAPACITY];

    /** The banned count of a summary, or the new state of a ban change as 0 or 1. */
    public final long[] bannedCounts = new long[CAPACITY];

    /** The bytes of the key, or of the shard set of a summary. */
    public final int[] offsets = new int[CAPACITY];

    public final int[] lengths = new int[CAPACITY];

    private final int shardCount;
    private final FlagListener flagListener;
    private long selectedLabel;

    /** Receives the records of {@link DeltaWriter#writeFlag}, which change no label and so are not in the arrays. */
    interface FlagListener {
        void handleFlag(long previousLabel, long previousSize, long label);
    }

    public DeltaBatch(int shardCount) {
        this(shardCount, (_, _, _) -> {});
    }

    DeltaBatch(int shardCount, FlagListener flagListener) {
        this.flagListener = flagListener;
        this.shardCount = shardCount;
    }

    public void beginVersion() {
        selectedLabel = Labels.NONE;
    }

    /** Replaces the content with the next records of reader, and returns their number. Skips a {@link StageDelta}. */
    public int readRecords(ByteReader reader) {
        int count = 0;
        while (count < CAPACITY && reader.hasRemaining()) {
            long header = reader.readVarint();
            long value = header >>> DeltaWriter.KIND_BITS;
            int kind = (int) header & DeltaWriter.KIND_MASK;
            if (kind == DeltaWriter.SELECT) {
                selectedLabel = Labels.checkLabel(value, shardCount);
            } else if (header == DeltaWriter.BAN_HEADER && isStageTag(reader)) {
                reader.skipBytes(reader.getRemaining());
            } else if (header == DeltaWriter.BAN_HEADER) {
                kinds[count] = BAN_CHANGE;
                bannedCounts[count] = reader.readBoolean() ? 1 : 0;
                readBytes(reader, Keys.checkLength(reader.readVarint()), count++);
            } else if (header == DeltaWriter.FLAG_HEADER) {
                flagListener.handleFlag(
                        Labels.checkLabel(reader.readVarint(), shardCount),
                        reader.readVarint(),
                        Labels.checkLabel(selectedLabel, shardCount));
            } else {
                readLabelRecord(reader, kind, value, count++);
            }
        }
        return count;
    }

    /** Returns a decoded banned count, after checking it and the size that it belongs to. */
    public static long checkBannedCount(long bannedCount, long size) {
        if (size < 1 || size > MAX_NODE_COUNT || bannedCount < 0 || bannedCount > size) {
            throw new CorruptDataException("size=%d and bannedCount=%d are not a summary".formatted(size, bannedCount));
        }
        return bannedCount;
    }

    /** Only a version's first record, which no label precedes, can be a stage's. */
    private boolean isStageTag(ByteReader reader) {
        return selectedLabel == Labels.NONE
                && reader.hasRemaining()
                && reader.getArray()[reader.getPosition()] >= StageDelta.FIRST_TAG;
    }

    private void readLabelRecord(ByteReader reader, int kind, long value, int index) {
        if (selectedLabel == Labels.NONE) {
            throw new CorruptDataException("a delta of kind=" + kind + " precedes the first label");
        }
        kinds[index] = kind;
        labels[index] = selectedLabel;
        switch (kind) {
            case DeltaWriter.NODE -> readBytes(reader, Keys.checkLength(value), index);
            case DeltaWriter.LINK -> values[index] = Labels.checkLabel(value, shardCount);
            default -> readSummary(reader, value, index);
        }
    }

    private void readSummary(ByteReader reader, long headerSize, int index) {
        long size = headerSize != 0 ? headerSize : reader.readVarint();
        if (headerSize == 0) {
            kinds[index] = size == 0 ? ROTATION_MARKER : ROTATED_SUMMARY;
        }
        if (size != 0) {
            values[index] = size;
            bannedCounts[index] = checkBannedCount(reader.readVarint(), size);
        }
        if (kinds[index] != ROTATED_SUMMARY) {
            readBytes(reader, reader.readVarintBelow(MutableShardSet.MAX_ENCODED_BYTES + 1), index);
        }
    }

    private void readBytes(ByteReader reader, int length, int index) {
        lengths[index] = length;
        offsets[index] = reader.skipBytes(length);
    }
}
