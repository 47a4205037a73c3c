package io.stitchgraph.core;

import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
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

    private final ByteWriter[] writers;
    private final long[] selectedLabels;
    private final IntArrayList changedShards = new IntArrayList();

    DeltaWriter(int shardCount) {
        this.writers = new ByteWriter[shardCount];
        this.selectedLabels = new long[shardCount];
    }

    void writeNode(int shardId, long label, byte[] key, int offset, int length) {
        selectLabel(shardId, label)
                .writeVarint((long) length << KIND_BITS | NODE)
                .writeRaw(key, offset, length);
    }

    void writeLink(int shardId, long absorbedLabel, long label) {
        selectLabel(shardId, label).writeVarint(absorbedLabel << KIND_BITS | LINK);
    }

    void writeSummary(long label, long size, long bannedCount, byte[] shards, int offset, int length) {
        selectLabel(Labels.getHomeShard(label), label)
                .writeVarint(size << KIND_BITS | SUMMARY)
                .writeVarint(bannedCount)
                .writeBytes(shards, offset, length);
    }

    void writeBanChange(int shardId, boolean banned, byte[] key, int offset, int length) {
        getWriter(shardId).writeVarint(BAN_HEADER).writeBoolean(banned).writeBytes(key, offset, length);
    }

    /** Returns the deltas written since the last call. */
    List<ShardDeltas> drainDeltas() {
        List<ShardDeltas> result = new ArrayList<>(changedShards.size());
        for (int index = 0; index < changedShards.size(); index++) {
            int shardId = changedShards.getInt(index);
            result.add(new ShardDeltas(shardId, writers[shardId].toByteArray()));
            writers[shardId].truncate(0);
            selectedLabels[shardId] = Labels.NONE;
        }
        changedShards.clear();
        return result;
    }

    private ByteWriter selectLabel(int shardId, long label) {
        ByteWriter writer = getWriter(shardId);
        if (selectedLabels[shardId] != label) {
            selectedLabels[shardId] = label;
            writer.writeVarint(label << KIND_BITS | SELECT);
        }
        return writer;
    }

    private ByteWriter getWriter(int shardId) {
        if (writers[shardId] == null) {
            writers[shardId] = new ByteWriter();
        }
        if (writers[shardId].getLength() == 0) {
            changedShards.add(shardId);
        }
        return writers[shardId];
    }
}
