package io.stitchgraph.core.delta;

import static io.stitchgraph.core.memory.Segments.ARRAY_LONG;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Distributes the records of a {@link DeltaWriter} over the shards. A first pass measures each shard's deltas, so the
 * second writes them straight into their final arrays. Its cost does not depend on the number of shards without deltas.
 */
public final class DeltaEncoder {
    /** An encoded SELECT record has up to 7 bytes in little-endian order, and their count at this shift. */
    private static final int SELECT_LENGTH_SHIFT = 56;

    private static final long CONTINUATION_BITS = 0x8080_8080_8080L;
    private static final byte[] NO_BYTES = {};

    private final byte[][] outputs;
    private final int[] lengths;
    private final long[] selectedLabels;
    private final IntArrayList changedShards = new IntArrayList();

    public DeltaEncoder(int shardCount) {
        outputs = new byte[shardCount][];
        lengths = new int[shardCount];
        selectedLabels = new long[shardCount];
    }

    /** Returns the deltas of each shard that has any, and empties records. */
    public List<ShardDeltas> drainRecords(DeltaWriter records) {
        measureRecords(records);
        List<ShardDeltas> result = new ArrayList<>(changedShards.size());
        for (int index = 0; index < changedShards.size(); index++) {
            int shardId = changedShards.getInt(index);
            outputs[shardId] = new byte[lengths[shardId]];
            result.add(new ShardDeltas(shardId, outputs[shardId]));
            lengths[shardId] = 0;
        }
        Segments.appendPadding(records.bytes);
        copyRecords(records);
        for (int index = 0; index < changedShards.size(); index++) {
            int shardId = changedShards.getInt(index);
            outputs[shardId] = NO_BYTES;
            lengths[shardId] = 0;
            selectedLabels[shardId] = Labels.NONE;
        }
        changedShards.clear();
        records.recordCount = 0;
        return result;
    }

    /** Also replaces the label of each record by the encoded SELECT that it needs, which may be empty. */
    private void measureRecords(DeltaWriter records) {
        long[] labels = records.labels;
        long[] ranges = records.ranges;
        for (int index = 0; index < records.recordCount; index++) {
            int shardId = DeltaWriter.getShardId(ranges[index]);
            long label = labels[index];
            if (lengths[shardId] == 0) {
                changedShards.add(shardId);
            }
            long select = label == Labels.NONE || label == selectedLabels[shardId] ? 0 : encodeSelect(label);
            selectedLabels[shardId] = label;
            labels[index] = select;
            lengths[shardId] += (int) (select >>> SELECT_LENGTH_SHIFT) + DeltaWriter.getLength(ranges[index]);
        }
    }

    /** A short record is copied in words. What those write beyond its end is overwritten by the shard's next record. */
    private void copyRecords(DeltaWriter records) {
        long[] selects = records.labels;
        long[] ranges = records.ranges;
        byte[] source = records.bytes.getArray();
        for (int index = 0; index < records.recordCount; index++) {
            int shardId = DeltaWriter.getShardId(ranges[index]);
            int offset = DeltaWriter.getOffset(ranges[index]);
            int length = DeltaWriter.getLength(ranges[index]);
            byte[] output = outputs[shardId];
            int selectPosition = lengths[shardId];
            int position = selectPosition + (int) (selects[index] >>> SELECT_LENGTH_SHIFT);
            lengths[shardId] = position + length;
            if (length <= Segments.SHORT_COPY_BYTES && position + Segments.SHORT_COPY_BYTES <= output.length) {
                ARRAY_LONG.set(output, selectPosition, selects[index]);
                ARRAY_LONG.set(output, position, (long) ARRAY_LONG.get(source, offset));
                ARRAY_LONG.set(output, position + 8, (long) ARRAY_LONG.get(source, offset + 8));
                ARRAY_LONG.set(output, position + 16, (long) ARRAY_LONG.get(source, offset + 16));
                ARRAY_LONG.set(output, position + 24, (long) ARRAY_LONG.get(source, offset + 24));
            } else {
                writeSelect(output, selectPosition, selects[index]);
                System.arraycopy(source, offset, output, position, length);
            }
        }
    }

    private static void writeSelect(byte[] output, int position, long select) {
        if (position + Long.BYTES <= output.length) {
            ARRAY_LONG.set(output, position, select);
            return;
        }
        for (int index = 0; index < select >>> SELECT_LENGTH_SHIFT; index++) {
            output[position + index] = (byte) (select >>> (index * Byte.SIZE));
        }
    }

    /** Spreads groups of 7 bits over the bytes, as {@link ByteWriter#writeVarint} does, but without a loop. */
    private static long encodeSelect(long label) {
        long value = label << DeltaWriter.KIND_BITS | DeltaWriter.SELECT;
        int extraBytes = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 7;
        long spread = (value & 0x0FFF_FFFFL) | (value >>> 28) << 32;
        spread = (spread & 0x0000_3FFF_0000_3FFFL) | (spread & 0x0FFF_C000_0FFF_C000L) << 2;
        spread = (spread & 0x007F_007F_007F_007FL) | (spread & 0x3F80_3F80_3F80_3F80L) << 1;
        return spread
                | (CONTINUATION_BITS & ((1L << (extraBytes * Byte.SIZE)) - 1))
                | (extraBytes + 1L) << SELECT_LENGTH_SHIFT;
    }
}
