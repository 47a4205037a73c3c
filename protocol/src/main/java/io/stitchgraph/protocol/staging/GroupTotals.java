package io.stitchgraph.protocol.staging;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.restitch.LongArray;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The totals of a group of nodes that a stage makes one component, or a difference to them. {@link #addTotals} is commutative and
 * associative, so senders combine their totals in any order.
 */
public final class GroupTotals {
    private static final int SCALAR_COUNT = 6;

    public long size;
    public long bannedCount;

    /**
     * The label that the group keeps: its largest live one, the smallest in a tie, or else its reserved one. A live
     * component only grows, or is absorbed by one that is then larger, so a running maximum stays exact.
     */
    public long survivor = Labels.NONE;

    /** The survivor's size before the load, which is 0 for a reserved label. */
    public long survivorSize;

    /** The vertex that stores the group's totals. */
    public long root;

    private long rootWeight;
    private final long[] shardBits;

    public GroupTotals(int shardCount) {
        shardBits = new long[Math.ceilDiv(shardCount, Long.SIZE)];
    }

    public void offerSurvivor(long label, long labelSize) {
        boolean isBetter =
                survivor == Labels.NONE || labelSize > survivorSize || (labelSize == survivorSize && label < survivor);
        if (label != Labels.NONE && isBetter) {
            survivor = label;
            survivorSize = labelSize;
        }
    }

    /** Makes vertex the only candidate for the root. The candidate with the highest weight wins, which must exceed 0. */
    public void setRootCandidate(long vertex, long weight) {
        root = vertex;
        rootWeight = weight;
    }

    public void addShard(int shardId) {
        shardBits[shardId / Long.SIZE] |= 1L << shardId;
    }

    public void addShards(ShardSet shards) {
        for (int shardId = shards.getNextShard(0); shardId >= 0; shardId = shards.getNextShard(shardId + 1)) {
            addShard(shardId);
        }
    }

    public void forEachShard(IntConsumer action) {
        for (int index = 0; index < shardBits.length; index++) {
            for (long word = shardBits[index]; word != 0; word &= word - 1) {
                action.accept(index * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        }
    }

    public boolean hasShards() {
        return Arrays.stream(shardBits).anyMatch(word -> word != 0);
    }

    public MutableShardSet copyShards() {
        var shards = new MutableShardSet();
        forEachShard(shards::addShard);
        return shards;
    }

    public Summary toSummary() {
        return new Summary(size, bannedCount, ShardSet.copyOf(copyShards()));
    }

    public void addTotals(GroupTotals other) {
        size += other.size;
        bannedCount += other.bannedCount;
        offerSurvivor(other.survivor, other.survivorSize);
        if (other.rootWeight > rootWeight || (other.rootWeight == rootWeight && other.root < root)) {
            setRootCandidate(other.root, other.rootWeight);
        }
        for (int index = 0; index < shardBits.length; index++) {
            shardBits[index] |= other.shardBits[index];
        }
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(encodeZigZag(size)).writeVarint(encodeZigZag(bannedCount));
        writer.writeVarint(survivor).writeVarint(survivorSize).writeVarint(root).writeVarint(rootWeight);
        for (long word : shardBits) {
            writer.writeVarint(word);
        }
    }

    public GroupTotals decodeFrom(ByteReader reader) {
        size = decodeZigZag(reader.readVarint());
        bannedCount = decodeZigZag(reader.readVarint());
        survivor = reader.readVarint();
        survivorSize = reader.readVarint();
        root = reader.readVarint();
        rootWeight = reader.readVarint();
        for (int index = 0; index < shardBits.length; index++) {
            shardBits[index] = reader.readVarint();
        }
        return this;
    }

    /** A row that was never stored is all 0, which is the identity of {@link #addTotals}. */
    public GroupTotals loadRow(LongArray rows, int row) {
        int index = Math.multiplyExact(row, SCALAR_COUNT + shardBits.length);
        size = rows.get(index++);
        bannedCount = rows.get(index++);
        survivor = rows.get(index++);
        survivorSize = rows.get(index++);
        root = rows.get(index++);
        rootWeight = rows.get(index++);
        for (int wordIndex = 0; wordIndex < shardBits.length; wordIndex++) {
            shardBits[wordIndex] = rows.get(index++);
        }
        return this;
    }

    public void storeRow(LongArray rows, int row) {
        int index = Math.multiplyExact(row, SCALAR_COUNT + shardBits.length);
        rows.set(index++, size);
        rows.set(index++, bannedCount);
        rows.set(index++, survivor);
        rows.set(index++, survivorSize);
        rows.set(index++, root);
        rows.set(index++, rootWeight);
        for (long word : shardBits) {
            rows.set(index++, word);
        }
    }

    private static long encodeZigZag(long value) {
        return value << 1 ^ value >> (Long.SIZE - 1);
    }

    private static long decodeZigZag(long value) {
        return value >>> 1 ^ -(value & 1);
    }
}
