package io.stitchgraph.core.delta;

import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * Lists one version's delta records in the order of their creation. A record is a shard, the label to select and a range
 * of the version's bytes, so listing a node copies nothing. The {@link DeltaEncoder} concatenates each shard's records,
 * and {@link DeltaBatch} decodes the result.
 *
 * <pre>
 * varint(label &lt;&lt; 2 | SELECT)           selects the label of the following records
 * varint(keyLength &lt;&lt; 2 | NODE) key      a new node has the selected label
 * varint(label &lt;&lt; 2 | LINK)             the selected label absorbs label
 * varint(size &lt;&lt; 2 | SUMMARY) varint(bannedCount) varint(length) shard set
 *                                       the selected label's summary; length is 0 if the set is unchanged
 * varint(SUMMARY) varint(size) varint(bannedCount)
 *                                       a rotated summary of the selected label, on the shard of the period
 * varint(SUMMARY) varint(0) varint(length) shard set
 *                                       a rotation marker, on the home shard: the label's summaries are rotated from now on
 * varint(FLAG_HEADER) varint(label) varint(size)
 *                                       label, which had that size and no ban, has merged into the selected one, which has a
 *                                       ban. It is on the home shard of label, and only the change feed reads it.
 * varint(BAN_HEADER) boolean varint(keyLength) key
 *                                       a ban change, after all other records
 * </pre>
 */
public final class DeltaWriter {
    static final int KIND_BITS = 2;
    static final int KIND_MASK = (1 << KIND_BITS) - 1;

    /** Equal to {@link GraphChanges#NEW_KEY}, so that the endpoint of a new key is also its record. */
    public static final int NODE = GraphChanges.NEW_KEY;

    public static final int LINK = 1;
    public static final int SUMMARY = 2;
    static final int SELECT = 3;

    /** The header of a node with an empty key, which cannot exist. */
    static final int BAN_HEADER = 0;

    /** The header of a link to {@link Labels#NONE}, which cannot exist. */
    static final int FLAG_HEADER = LINK;

    /** The size of a component of two new nodes. */
    public static final int PAIR_SIZE = 2;

    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_SHORT_HEADER_KEY_LENGTH = 0x7F >>> KIND_BITS;
    private static final long PAIR_SUMMARY_HEADER = PAIR_SIZE << KIND_BITS | SUMMARY;

    final ByteWriter bytes;

    /** NONE for a record that needs no label. */
    long[] labels = new long[INITIAL_CAPACITY];

    /** From the high bits down: the offset in 32 bits, the shard in 16 and the length in 16. */
    long[] ranges = new long[INITIAL_CAPACITY];

    int recordCount;

    /** The offset and the length of each ban change's key. */
    private final IntArrayList banKeyRanges = new IntArrayList();

    /** @param bytes holds the version's input, and receives the other records */
    public DeltaWriter(ByteWriter bytes) {
        this.bytes = bytes;
    }

    /** Has no branch, which would be unpredictable. */
    public static int countNodeHeaderBytes(int keyLength) {
        return 1 + ((MAX_SHORT_HEADER_KEY_LENGTH - keyLength) >>> (Integer.SIZE - 1));
    }

    static int getOffset(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    static int getShardId(long range) {
        return (int) range >>> Character.SIZE;
    }

    static int getLength(long range) {
        return (char) range;
    }

    /** The key is that of an endpoint in the input. */
    public void writeNode(int shardId, long label, int keyOffset, int keyLength) {
        addRecord(shardId, label, keyOffset - countNodeHeaderBytes(keyLength), keyOffset + keyLength);
    }

    public void writeLinks(MutableShardSet shards, long absorbedLabel, long label) {
        int offset = bytes.getLength();
        int endOffset = bytes.writeVarint(absorbedLabel << KIND_BITS | LINK).getLength();
        for (int shardId = shards.getNextShard(0); shardId >= 0; shardId = shards.getNextShard(shardId + 1)) {
            addRecord(shardId, label, offset, endOffset);
        }
    }

    public void writeSummary(
            long label, long size, long bannedCount, byte[] shards, int shardsOffset, int shardsLength) {
        int offset = bytes.getLength();
        bytes.writeVarint(size << KIND_BITS | SUMMARY).writeVarint(bannedCount);
        bytes.writeBytes(shards, shardsOffset, shardsLength);
        addRecord(Labels.getHomeShard(label), label, offset, bytes.getLength());
    }

    public void writeRotatedSummary(int shardId, long label, long size, long bannedCount) {
        int offset = bytes.getLength();
        bytes.writeVarint(SUMMARY).writeVarint(size).writeVarint(bannedCount);
        addRecord(shardId, label, offset, bytes.getLength());
    }

    public void writeRotationMarker(long label, byte[] shards, int shardsOffset, int shardsLength) {
        int offset = bytes.getLength();
        bytes.writeVarint(SUMMARY).writeVarint(0).writeBytes(shards, shardsOffset, shardsLength);
        addRecord(Labels.getHomeShard(label), label, offset, bytes.getLength());
    }

    /**
     * Writes the summary of two nodes without a ban.
     *
     * @param shards the result of {@link MutableShardSet#encodePair}
     */
    public void writePairSummary(long label, long shards) {
        int shardsLength = (int) (shards >>> MutableShardSet.PAIR_LENGTH_SHIFT);
        int offset = bytes.getLength();
        bytes.writeLong(PAIR_SUMMARY_HEADER | (long) shardsLength << 16 | shards << 24);
        addRecord(Labels.getHomeShard(label), label, offset, offset + 3 + shardsLength);
    }

    /** previousLabel may equal label. */
    public void writeFlag(long previousLabel, long previousSize, long label) {
        int offset = bytes.getLength();
        bytes.writeVarint(FLAG_HEADER).writeVarint(previousLabel).writeVarint(previousSize);
        addRecord(Labels.getHomeShard(previousLabel), label, offset, bytes.getLength());
    }

    /** The key is in the input. */
    public void writeBanChange(int shardId, boolean banned, int keyOffset, int keyLength) {
        int offset = bytes.getLength();
        bytes.writeVarint(BAN_HEADER).writeBoolean(banned).writeBytes(bytes.getArray(), keyOffset, keyLength);
        addRecord(shardId, Labels.NONE, offset, bytes.getLength());
        banKeyRanges.add(keyOffset);
        banKeyRanges.add(keyLength);
    }

    /** Returns the {@link ChangeDigest#shortenHash short hashes} of the keys of the ban changes since the last call. */
    public IntList drainBanHashes(Partitioner partitioner) {
        IntList hashes = new IntArrayList(banKeyRanges.size() / 2);
        for (int index = 0; index < banKeyRanges.size(); index += 2) {
            hashes.add(ChangeDigest.shortenHash(
                    partitioner.hashKey(bytes.getArray(), banKeyRanges.getInt(index), banKeyRanges.getInt(index + 1))));
        }
        banKeyRanges.clear();
        return hashes;
    }

    private void addRecord(int shardId, long label, int offset, int endOffset) {
        if (recordCount == labels.length) {
            labels = Arrays.copyOf(labels, 2 * recordCount);
            ranges = Arrays.copyOf(ranges, 2 * recordCount);
        }
        labels[recordCount] = label;
        ranges[recordCount++] = (long) offset << Integer.SIZE | (long) shardId << Character.SIZE | (endOffset - offset);
    }
}
