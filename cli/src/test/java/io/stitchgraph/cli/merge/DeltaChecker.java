package io.stitchgraph.cli.merge;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Generates pairs of new keys, and checks their deltas in constant memory. A pair is "account:" and "address:", each
 * followed by the same 16 hexadecimal digits. What spans shards is checked with sums of hashes, whose totals over all
 * checkers must be 0. It has its own decoder of the delta format. Single-threaded.
 */
final class DeltaChecker {
    private static final int KEY_BYTES = 24;
    private static final long SOURCE_PREFIX = toLong("account:");
    private static final long TARGET_PREFIX = toLong("address:");
    private static final int NODE_HEADER = KEY_BYTES << 2;
    private static final int SUMMARY_HEADER = 2 << 2 | 2;
    private static final int SELECT_KIND = 3;

    private final Partitioner partitioner;
    private final long[] labelSequences;

    /** Each pair of a version has both of its nodes created in that version, and there is no other node. */
    private long nodeSum;

    /** Both nodes of a pair have the same label. */
    private long labelSum;

    /** Each pair has a label of its own, with one summary that lists the shards of its nodes. */
    private long summarySum;

    private long nodeCount;

    DeltaChecker(Partitioner partitioner) {
        this.partitioner = partitioner;
        labelSequences = new long[partitioner.getShardCount()];
    }

    /** Writes the pair with the unique number pairId, and returns its share of the argument of {@link #expectPairs}. */
    static long writePair(ByteWriter changes, long pairId) {
        long bits = HashCommon.murmurHash3(pairId);
        long firstDigits = formatDigits((int) bits);
        long lastDigits = formatDigits((int) (bits >>> Integer.SIZE));
        changes.writeByte(NODE_HEADER)
                .writeLong(SOURCE_PREFIX)
                .writeLong(firstDigits)
                .writeLong(lastDigits);
        changes.writeByte(NODE_HEADER)
                .writeLong(TARGET_PREFIX)
                .writeLong(firstDigits)
                .writeLong(lastDigits);
        long pairHash = combineHashes(firstDigits, lastDigits);
        return combineHashes(pairHash, SOURCE_PREFIX) + combineHashes(pairHash, TARGET_PREFIX);
    }

    void expectPairs(long keyHashSum, long version) {
        nodeSum += keyHashSum * (2 * version + 1);
    }

    void checkDeltas(int shardId, long version, ByteReader deltas) {
        long label = Labels.NONE;
        while (deltas.hasRemaining()) {
            long header = deltas.readVarint();
            if ((header & 3) == SELECT_KIND) {
                label = header >>> 2;
            } else if (header == NODE_HEADER) {
                checkNode(shardId, version, label, deltas);
            } else {
                requireEqual(SUMMARY_HEADER, header, "record header");
                checkSummary(shardId, label, deltas);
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
        requireEqual(0, checkers.stream().mapToLong(checker -> checker.labelSum).sum(), "labelSum");
        requireEqual(
                0, checkers.stream().mapToLong(checker -> checker.summarySum).sum(), "summarySum");
    }

    static void requireEqual(long expected, long actual, String name) {
        if (expected != actual) {
            throw new IllegalStateException("%s is %d, expected %d".formatted(name, actual, expected));
        }
    }

    private void checkNode(int shardId, long version, long label, ByteReader deltas) {
        long keyHash = partitioner.hashKey(deltas.getArray(), deltas.getPosition(), KEY_BYTES);
        requireEqual(partitioner.getShard(keyHash), shardId, "shard of a node");
        long prefix = deltas.readLong();
        long pairHash = combineHashes(deltas.readLong(), deltas.readLong());
        nodeSum -= combineHashes(pairHash, prefix) * (2 * version + 1);
        labelSum += (prefix == SOURCE_PREFIX ? 1 : -1) * combineHashes(pairHash, label);
        summarySum += combineHashes(label, shardId);
        nodeCount++;
    }

    private void checkSummary(int shardId, long label, ByteReader deltas) {
        requireEqual(++labelSequences[shardId] * Partitioner.MAX_SHARD_COUNT + shardId, label, "label of a summary");
        requireEqual(0, deltas.readVarint(), "bannedCount");
        ShardSet shards = ShardSet.decode(deltas.readSlice());
        int firstShard = shards.getNextShard(0);
        int lastShard = Math.max(firstShard, shards.getNextShard(firstShard + 1));
        requireEqual(-1, shards.getNextShard(lastShard + 1), "third shard of a summary");
        summarySum -= combineHashes(label, firstShard) + combineHashes(label, lastShard);
    }

    private static long combineHashes(long first, long second) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second);
    }

    /** Returns 8 hexadecimal digits, one in each byte. */
    private static long formatDigits(int bits) {
        long nibbles = Long.expand(bits, 0x0F0F0F0F0F0F0F0FL);
        long letterBits = (nibbles + 0x0606060606060606L) >>> 4 & 0x0101010101010101L;
        return nibbles + 0x3030303030303030L + letterBits * ('a' - '0' - 10);
    }

    private static long toLong(String text) {
        return new ByteReader(text.getBytes(StandardCharsets.US_ASCII)).readLong();
    }
}
