package io.stitchgraph.core;

import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes one version's deltas for each shard, which {@link DeltaBatch} decodes. Its cost does not depend on the number
 * of shards without deltas.
 *
 * <pre>
 * varint(label &lt;&lt; 2 | SELECT)           selects the label of the following records
 * varint(keyLength &lt;&lt; 2 | NODE) key      a new node has the selected label
 * varint(label &lt;&lt; 2 | LINK)             the selected label absorbs label
 * varint(size &lt;&lt; 2 | SUMMARY) varint(bannedCount) varint(length) shard set
 *                                       the selected label's summary; length is 0 if the set is unchanged
 * varint(BAN_HEADER) boolean varint(keyLength) key
 *                                       a ban change, after all other records
 * </pre>
 */
final class DeltaWriter {
    static final int KIND_BITS = 2;
    static final int KIND_MASK = (1 << KIND_BITS) - 1;
    static final int NODE = 0;
    static final int LINK = 1;
    static final int SUMMARY = 2;
    static final int SELECT = 3;

    /** The header of a node with an empty key, which cannot exist. */
    static final int BAN_HEADER = 0;

    /** The most that a record takes besides its key or shard set, with a SELECT. */
    private static final int MAX_OVERHEAD_BYTES = 48;

    // With a ByteWriter for each shard, the capacity checks and field accesses cost more than the writes.
    private final byte[][] buffers;
    private final int[] lengths;
    private final long[] selectedLabels;
    private final IntArrayList changedShards = new IntArrayList();

    DeltaWriter(int shardCount) {
        this.buffers = new byte[shardCount][0];
        this.lengths = new int[shardCount];
        this.selectedLabels = new long[shardCount];
    }

    void writeNode(int shardId, long label, byte[] key, int offset, int length) {
        byte[] buffer = reserveRecord(shardId, length);
        int position = selectLabel(shardId, label, buffer);
        position = ByteWriter.putVarint(buffer, position, (long) length << KIND_BITS | NODE);
        lengths[shardId] = putBytes(buffer, position, key, offset, length);
    }

    void writeLink(int shardId, long absorbedLabel, long label) {
        byte[] buffer = reserveRecord(shardId, 0);
        int position = selectLabel(shardId, label, buffer);
        lengths[shardId] = ByteWriter.putVarint(buffer, position, absorbedLabel << KIND_BITS | LINK);
    }

    void writeSummary(long label, long size, long bannedCount, byte[] shards, int offset, int length) {
        int shardId = Labels.getHomeShard(label);
        byte[] buffer = reserveRecord(shardId, length);
        int position = selectLabel(shardId, label, buffer);
        position = ByteWriter.putVarint(buffer, position, size << KIND_BITS | SUMMARY);
        position = ByteWriter.putVarint(buffer, position, bannedCount);
        position = ByteWriter.putVarint(buffer, position, length);
        lengths[shardId] = putBytes(buffer, position, shards, offset, length);
    }

    /**
     * Writes the summary of the shard's selected label, which has two nodes and no ban.
     *
     * @param shards the result of {@link MutableShardSet#encodePair}
     */
    void writePairSummary(int shardId, long shards, int shardsLength) {
        long record = NewPairBatch.SIZE << KIND_BITS | SUMMARY | (long) shardsLength << 16 | shards << 24;
        Segments.ARRAY_LONG.set(reserveRecord(shardId, shardsLength), lengths[shardId], record);
        lengths[shardId] += 3 + shardsLength;
    }

    void writeBanChange(int shardId, boolean banned, byte[] key, int offset, int length) {
        byte[] buffer = reserveRecord(shardId, length);
        int position = ByteWriter.putVarint(buffer, lengths[shardId], BAN_HEADER);
        position = ByteWriter.putVarint(buffer, position, banned ? 1 : 0);
        position = ByteWriter.putVarint(buffer, position, length);
        lengths[shardId] = putBytes(buffer, position, key, offset, length);
    }

    /** Returns the deltas written since the last call. */
    List<ShardDeltas> drainDeltas() {
        List<ShardDeltas> result = new ArrayList<>(changedShards.size());
        for (int index = 0; index < changedShards.size(); index++) {
            int shardId = changedShards.getInt(index);
            result.add(new ShardDeltas(shardId, Arrays.copyOf(buffers[shardId], lengths[shardId])));
            lengths[shardId] = 0;
            selectedLabels[shardId] = Labels.NONE;
        }
        changedShards.clear();
        return result;
    }

    /** Returns the shard's buffer, with capacity for a record whose key or shard set has byteCount bytes. */
    private byte[] reserveRecord(int shardId, int byteCount) {
        int length = lengths[shardId];
        if (length == 0) {
            changedShards.add(shardId);
        }
        int capacity = length + byteCount + MAX_OVERHEAD_BYTES;
        if (capacity > buffers[shardId].length) {
            buffers[shardId] = Arrays.copyOf(buffers[shardId], Math.multiplyExact(2, capacity));
        }
        return buffers[shardId];
    }

    /** Returns the position of the next record. */
    private int selectLabel(int shardId, long label, byte[] buffer) {
        if (selectedLabels[shardId] == label) {
            return lengths[shardId];
        }
        selectedLabels[shardId] = label;
        return ByteWriter.putVarint(buffer, lengths[shardId], label << KIND_BITS | SELECT);
    }

    private static int putBytes(byte[] buffer, int position, byte[] source, int offset, int length) {
        System.arraycopy(source, offset, buffer, position, length);
        return position + length;
    }
}
