package io.stitchgraph.tools.merge;

import static io.stitchgraph.tools.merge.DeltaChecker.combineHashes;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/**
 * Generates pairs of a {@link Shape}, and the sums that their deltas must have. Half of the light components that it
 * uses are the newest of its pool, which the root has in its window, and half are the oldest. Single-threaded.
 *
 * <p>A key is "account:" or "address:" with 16 hexadecimal digits, or random bytes. In both forms, the second byte tells
 * the first key of a new pair from the others, and the keys of a new pair end with the same 8 bytes.
 */
final class PairGenerator {
    static final int MIN_RANDOM_KEY_BYTES = 2 + Long.BYTES;
    static final byte SOURCE_MARK = 'c';

    private static final long SOURCE_PREFIX = toLong("account:");
    private static final long TARGET_PREFIX = toLong("address:");
    private static final int TEXT_KEY_BYTES = 24;

    /** The pairs of one report, with the arguments of {@link DeltaChecker#expectReport}. */
    record Report(ByteWriter changes, long keyHashSum, long componentSum) {}

    private final Partitioner partitioner;
    private final Shape shape;
    private final int maxRandomKeyBytes;
    private final int poolSize;
    private final SplittableRandom random;
    private final ComponentPool pool = new ComponentPool();
    private long heavyLabel = Labels.NONE;
    private long nextPairId;
    private long keyHashSum;
    private long componentSum;

    /**
     * @param maxRandomKeyBytes 0 for keys of text
     * @param poolSize the number of components that the pool must have before they are used
     */
    PairGenerator(Partitioner partitioner, int generatorId, Shape shape, int maxRandomKeyBytes, int poolSize) {
        this.partitioner = partitioner;
        this.shape = shape;
        this.maxRandomKeyBytes = maxRandomKeyBytes;
        this.poolSize = poolSize;
        random = new SplittableRandom(generatorId);
        nextPairId = (long) generatorId << 48;
    }

    /** Returns the label that grows without a bound, or NONE. Until it is heavy, its changes keep it in the window. */
    long getHeavyLabel() {
        return heavyLabel;
    }

    /** Receives the current state of a component that no other generator uses. */
    void offerComponent(long label, int size, long shards) {
        if (shape.heavyPercent > 0 && heavyLabel == Labels.NONE) {
            heavyLabel = label;
        } else if (shape.attachPercent + shape.mergePercent > 0 && pool.getSize() < 2 * poolSize) {
            pool.addComponent(new Component(label, size, shards));
        }
    }

    Report generateReport(int pairCount) {
        var changes = new ByteWriter((2 + 2 * Math.max(TEXT_KEY_BYTES, maxRandomKeyBytes)) * pairCount + Long.BYTES);
        keyHashSum = 0;
        componentSum = 0;
        for (int index = 0; index < pairCount; index++) {
            long pairBits = HashCommon.murmurHash3(++nextPairId);
            int percent = random.nextInt(100) - shape.heavyPercent;
            boolean hasComponents = percent >= 0 && pool.getSize() > poolSize;
            if (percent < 0 && heavyLabel != Labels.NONE) {
                writeAttachedKey(changes, pairBits, heavyLabel);
                changes.writeVarint(heavyLabel << 2 | 1);
                componentSum += heavyLabel;
            } else if (hasComponents && percent < shape.attachPercent) {
                writeAttachment(changes, pairBits);
            } else if (hasComponents && percent < shape.attachPercent + shape.mergePercent) {
                writeMerge(changes);
            } else {
                writeKey(changes, SOURCE_PREFIX, pairBits);
                writeKey(changes, TARGET_PREFIX, pairBits);
            }
        }
        return new Report(changes, keyHashSum, componentSum);
    }

    private void writeAttachment(ByteWriter changes, long pairBits) {
        Component component = pool.takeComponent(random.nextBoolean());
        int shardId = writeAttachedKey(changes, pairBits, component.label());
        component.writeEndpoint(changes);
        expectSummary(component, 1, shardId + 1L);
    }

    private void writeMerge(ByteWriter changes) {
        Component first = pool.takeComponent(/* isNewest= */ true);
        Component second = pool.takeComponent(/* isNewest= */ false);
        first.writeEndpoint(changes);
        second.writeEndpoint(changes);
        boolean isFirstKept =
                first.size() != second.size() ? first.size() > second.size() : first.label() < second.label();
        Component survivor = isFirstKept ? first : second;
        Component absorbed = isFirstKept ? second : first;
        componentSum += combineHashes(absorbed.label(), survivor.label()) * Component.hashShards(absorbed.shards(), 0);
        expectSummary(survivor, absorbed.size(), absorbed.shards());
    }

    /** A summary lists the shards only if they have changed. */
    private void expectSummary(Component component, int addedSize, long addedShards) {
        long addedHash = Component.hashShards(addedShards, component.shards());
        long shardsHash = addedHash == 0 ? 0 : addedHash + Component.hashShards(component.shards(), 0);
        componentSum += DeltaChecker.hashSummary(component.label(), component.size() + addedSize, shardsHash);
    }

    /** Returns the key's shard. */
    private int writeAttachedKey(ByteWriter changes, long pairBits, long label) {
        int shardId = writeKey(changes, TARGET_PREFIX, pairBits);
        long suffix = new ByteReader(changes.getArray(), changes.getLength() - Long.BYTES, Long.BYTES).readLong();
        componentSum -= DeltaChecker.hashNode(shardId, label, /* isSource= */ false, suffix);
        return shardId;
    }

    /** Returns the key's shard. */
    private int writeKey(ByteWriter changes, long prefix, long pairBits) {
        int length =
                maxRandomKeyBytes == 0 ? TEXT_KEY_BYTES : random.nextInt(MIN_RANDOM_KEY_BYTES, maxRandomKeyBytes + 1);
        int offset = changes.writeVarint((long) length << 2).getLength();
        if (maxRandomKeyBytes == 0) {
            changes.writeLong(prefix).writeLong(formatDigits((int) pairBits));
            changes.writeLong(formatDigits((int) (pairBits >>> Integer.SIZE)));
        } else {
            changes.writeLong((random.nextLong() & ~0xFF00L) | (prefix & 0xFF00));
            while (changes.getLength() < offset + length - Long.BYTES) {
                changes.writeLong(random.nextLong());
            }
            changes.truncate(offset + length - Long.BYTES);
            changes.writeLong(pairBits);
        }
        long keyHash = partitioner.hashKey(changes.getArray(), offset, length);
        keyHashSum += keyHash;
        return partitioner.getShard(keyHash);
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
