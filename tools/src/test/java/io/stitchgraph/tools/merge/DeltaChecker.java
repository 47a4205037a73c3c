package io.stitchgraph.tools.merge;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/**
 * Checks the deltas of some shards against what the {@link PairGenerator}s expect, in constant memory, and passes the
 * components to its generator. What spans shards is checked with sums of hashes, whose totals over all checkers must be
 * 0. It has its own decoder of the delta records. Single-threaded.
 */
final class DeltaChecker {
    private static final int NODE_KIND = 0;
    private static final int LINK_KIND = 1;
    private static final int SUMMARY_KIND = 2;
    private static final int PAIR_SIZE = 2;

    private final Partitioner partitioner;
    private final PairGenerator generator;
    private final long[] labelSequences;

    /** The last size in these shards of each heavy component, whose summaries rotate over the shards of all checkers. */
    private final Long2LongOpenHashMap rotatedSizes = new Long2LongOpenHashMap();

    /** Each key of a version is created in that version, and there is no other node. */
    private long nodeSum;

    /**
     * Both nodes of a new pair have the same label, whose summary lists their shards. Every other node, link and summary
     * is the one that its generator expects.
     */
    private long componentSum;

    private long heavySize = PAIR_SIZE;
    private long nodeCount;

    DeltaChecker(Partitioner partitioner, PairGenerator generator) {
        this.partitioner = partitioner;
        this.generator = generator;
        labelSequences = new long[partitioner.getShardCount()];
    }

    void expectReport(long keyHashSum, long reportComponentSum, long version) {
        nodeSum += keyHashSum * (2 * version + 1);
        componentSum += reportComponentSum;
    }

    void checkDeltas(int shardId, long version, ByteReader deltas) {
        long label = Labels.NONE;
        while (deltas.hasRemaining()) {
            long header = deltas.readVarint();
            long value = header >>> 2;
            switch ((int) header & 3) {
                case NODE_KIND -> checkNode(shardId, version, label, (int) value, deltas);
                case LINK_KIND -> componentSum -= combineHashes(value, label) * hashShard(shardId);
                case SUMMARY_KIND -> {
                    if (value == 0) {
                        checkRotatedSummary(shardId, label, deltas);
                    } else {
                        checkSummary(shardId, label, value, deltas);
                    }
                }
                default -> label = value;
            }
        }
    }

    static void verifyTotals(List<DeltaChecker> checkers) {
        requireEqual(
                1,
                Long.signum(checkers.stream()
                        .mapToLong(checker -> checker.nodeCount)
                        .sum()),
                "any node");
        requireEqual(0, checkers.stream().mapToLong(checker -> checker.nodeSum).sum(), "nodeSum");
        requireEqual(
                0,
                checkers.stream()
                        .mapToLong(checker -> checker.componentSum - checker.sumRotatedGrowth(checkers))
                        .sum(),
                "componentSum");
    }

    static void requireEqual(long expected, long actual, String name) {
        if (expected != actual) {
            throw new IllegalStateException("%s is %d, expected %d".formatted(name, actual, expected));
        }
    }

    /** The first term cancels within a new pair, and the second against the pair's summary. */
    static long hashNode(int shardId, long label, boolean isSource, long keySuffix) {
        return (isSource ? 1 : -1) * combineHashes(keySuffix, label) + label * hashShard(shardId);
    }

    static long hashSummary(long label, long size, long shardsHash) {
        return combineHashes(label, size) * (1 + shardsHash);
    }

    static long hashShard(int shardId) {
        return HashCommon.mix(shardId + 1L) | 1;
    }

    static long combineHashes(long first, long second) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second);
    }

    private void checkNode(int shardId, long version, long label, int keyLength, ByteReader deltas) {
        int offset = deltas.skipBytes(keyLength - Long.BYTES);
        long suffix = deltas.readLong();
        long keyHash = partitioner.hashKey(deltas.getArray(), offset, keyLength);
        requireEqual(partitioner.getShard(keyHash), shardId, "shard of a node");
        nodeSum -= keyHash * (2 * version + 1);
        componentSum += hashNode(shardId, label, deltas.getArray()[offset + 1] == PairGenerator.SOURCE_MARK, suffix);
        nodeCount++;
    }

    /** Returns the term of componentSum for the growth of this generator's heavy component that its home shard lacks. */
    private long sumRotatedGrowth(List<DeltaChecker> checkers) {
        long label = generator.getHeavyLabel();
        long size = checkers.stream()
                .mapToLong(checker -> checker.rotatedSizes.get(label))
                .reduce(heavySize, Math::max);
        return label * (size - heavySize);
    }

    private void checkRotatedSummary(int shardId, long label, ByteReader deltas) {
        long size = deltas.readVarint();
        if (size == 0) {
            requireEqual(shardId, Labels.getHomeShard(label), "shard of a rotation marker");
            ShardSet.decode(deltas.readSlice());
        } else {
            requireEqual(0, deltas.readVarint(), "bannedCount");
            rotatedSizes.mergeLong(label, size, Math::max);
        }
    }

    /** The shards of a heavy component are not checked. */
    private void checkSummary(int shardId, long label, long size, ByteReader deltas) {
        requireEqual(shardId, Labels.getHomeShard(label), "shard of a summary");
        requireEqual(0, deltas.readVarint(), "bannedCount");
        ByteReader encodedShards = deltas.readSlice();
        ShardSet shards = encodedShards.hasRemaining() ? ShardSet.decode(encodedShards) : ShardSet.EMPTY;
        requireEqual(0, encodedShards.getRemaining(), "bytes after a shard set");
        if (label == generator.getHeavyLabel()) {
            componentSum -= label * (size - heavySize);
            heavySize = size;
            return;
        }
        long shardsHash = 0;
        long shardBytes = 0;
        int shardCount = 0;
        for (int member = shards.getNextShard(0); member >= 0; member = shards.getNextShard(member + 1)) {
            shardsHash += hashShard(member);
            shardBytes |= (member + 1L) << (Byte.SIZE * shardCount++);
        }
        if (size == PAIR_SIZE) {
            requireEqual(++labelSequences[shardId] * Partitioner.MAX_SHARD_COUNT + shardId, label, "label of a pair");
            componentSum -= label * shardsHash * (shardCount == 1 ? PAIR_SIZE : 1);
        } else {
            componentSum -= hashSummary(label, size, shardsHash);
        }
        if (shardCount > 0 && size <= Component.MAX_SIZE) {
            generator.offerComponent(label, (int) size, shardBytes);
        }
    }
}
