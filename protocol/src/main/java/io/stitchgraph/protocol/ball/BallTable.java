package io.stitchgraph.protocol.ball;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps a node, by its shard and fingerprint, to a lower bound of its distance to a ban. The hubs at which paths from bans end have a
 * second such map. Entries are only added, and distances only fall. One thread writes, and any may read.
 *
 * <p>Each map of a shard is a <em>partition</em>, in which the first 11 bits of the fingerprint select a bucket. A bucket is an immutable
 * sorted array of entries of three bytes: the other 21 bits and the distance.
 */
public final class BallTable {
    public static final int MAX_RADIUS = 3;

    /** The distance of a node that is not in the ball. */
    public static final int OUTSIDE = MAX_RADIUS + 1;

    /** The number of nodes for one {@link #prefetchNodes}. */
    public static final int PREFETCH_COUNT = 64;

    private static final int PREFETCH_SENTINEL = 4099;
    private static final int BUCKET_BITS = 11;
    private static final int REMAINDER_BITS = Integer.SIZE - BUCKET_BITS;
    private static final int REMAINDER_MASK = (1 << REMAINDER_BITS) - 1;
    private static final int ENTRY_BYTES = 3;
    private static final int DISTANCE_BITS = 3;
    private static final int DISTANCE_MASK = (1 << DISTANCE_BITS) - 1;

    /** The buckets are in lazily allocated groups, because each job has a table of its own. */
    private static final int GROUP_BITS = 6;

    private static final int GROUP_SIZE = 1 << GROUP_BITS;
    private static final int ARRAY_OVERHEAD_BYTES = 24;

    private final AtomicReferenceArray<AtomicReferenceArray<byte[]>> groups;
    private final int shardCount;
    private long byteCount;
    private long entryCount;

    @SuppressWarnings("UnusedVariable") // See prefetchNodes.
    private int prefetchSum;

    // The entries that await flushEntries: ascending, and of one bucket.
    private final ByteWriter pendingEntries = new ByteWriter();
    private int pendingBucketIndex;
    private int pendingRemainder;

    public BallTable(int shardCount) {
        groups = new AtomicReferenceArray<>((2 * shardCount) << (BUCKET_BITS - GROUP_BITS));
        this.shardCount = shardCount;
    }

    /** Returns a distance up to {@link #MAX_RADIUS}, or {@link #OUTSIDE}. */
    public int getDistance(int shardId, int fingerprint) {
        return findDistance(shardId, fingerprint);
    }

    /** Like {@link #getDistance}, for a node that was a hub when it was reached. */
    int getHubDistance(int shardId, int fingerprint) {
        return findDistance(shardCount + shardId, fingerprint);
    }

    /** Passes the fingerprint of each hub of a shard. */
    void forEachHub(int shardId, IntConsumer consumer) {
        for (int index = 0; index < 1 << BUCKET_BITS; index++) {
            byte[] bucket = findBucket(((shardCount + shardId) << BUCKET_BITS) + index);
            for (int offset = 0; bucket != null && offset < bucket.length; offset += ENTRY_BYTES) {
                consumer.accept(index << REMAINDER_BITS | readEntry(bucket, offset) >>> DISTANCE_BITS);
            }
        }
    }

    /**
     * Loads the cache lines of count nodes, in a loop without unpredictable branches, so that their misses overlap. A large table takes
     * three for each lookup. The operators map an index below count to a node.
     */
    void prefetchNodes(int count, IntUnaryOperator shardIds, IntUnaryOperator fingerprints) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            int fingerprint = fingerprints.applyAsInt(index);
            byte[] bucket = findBucket(getBucketIndex(shardIds.applyAsInt(index), fingerprint));
            sum += bucket == null ? 0 : bucket[interpolateOffset(bucket, fingerprint & REMAINDER_MASK)];
        }
        if (sum == PREFETCH_SENTINEL) {
            prefetchSum =
                    sum; // Keeps the compiler from dropping the loads, without a write that other threads' caches would
            // see.
        }
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getEntryCount() {
        return entryCount;
    }

    int getBucketCount() {
        return groups.length() << GROUP_BITS;
    }

    /** Takes effect by the next {@link #flushEntries}. Ascending fingerprints share the copy of their bucket. */
    public void addNode(int shardId, int fingerprint, int distance) {
        addEntry(shardId, fingerprint, distance);
    }

    /** Like {@link #addNode}. */
    void addHub(int shardId, int fingerprint, int distance) {
        addEntry(shardCount + shardId, fingerprint, distance);
    }

    public void flushEntries() {
        if (pendingEntries.getLength() > 0) {
            mergeBucket(pendingBucketIndex, pendingEntries.getArray(), 0, pendingEntries.getLength());
            pendingEntries.truncate(0);
        }
    }

    /** Writes the buckets from startIndex until endIndex, or until writer has maxBytes. Returns the index of the next one. */
    int encodeBuckets(int startIndex, int endIndex, int maxBytes, ByteWriter writer) {
        int index = startIndex;
        while (index < endIndex && writer.getLength() < maxBytes) {
            AtomicReferenceArray<byte[]> group = groups.get(index >>> GROUP_BITS);
            if (group == null) {
                index = Math.min(endIndex, (index | (GROUP_SIZE - 1)) + 1);
                continue;
            }
            byte[] bucket = group.get(index % GROUP_SIZE);
            if (bucket != null) {
                writer.writeVarint(index).writeBytes(bucket);
            }
            index++;
        }
        return index;
    }

    /** Adds what {@link #encodeBuckets} has written. */
    void mergeBuckets(ByteReader reader) {
        while (reader.hasRemaining()) {
            int bucketIndex = reader.readVarintBelow(getBucketCount());
            int length = reader.readLength();
            mergeBucket(bucketIndex, reader.getArray(), reader.skipBytes(length), length);
        }
    }

    private void addEntry(int partition, int fingerprint, int distance) {
        int bucketIndex = getBucketIndex(partition, fingerprint);
        int remainder = fingerprint & REMAINDER_MASK;
        if (bucketIndex != pendingBucketIndex || remainder <= pendingRemainder) {
            flushEntries();
        }
        pendingBucketIndex = bucketIndex;
        pendingRemainder = remainder;
        int entry = remainder << DISTANCE_BITS | distance;
        pendingEntries.writeByte(entry >>> 16).writeByte(entry >>> 8).writeByte(entry);
    }

    private int findDistance(int partition, int fingerprint) {
        byte[] bucket = findBucket(getBucketIndex(partition, fingerprint));
        if (bucket == null) {
            return OUTSIDE;
        }
        int remainder = fingerprint & REMAINDER_MASK;
        int offset = findOffset(bucket, remainder);
        int entry = offset == bucket.length ? -1 : readEntry(bucket, offset);
        return entry >>> DISTANCE_BITS == remainder ? entry & DISTANCE_MASK : OUTSIDE;
    }

    /** Returns the offset of the first entry with at least remainder. Remainders are uniform, so it is near its interpolation. */
    private static int findOffset(byte[] bucket, int remainder) {
        int offset = interpolateOffset(bucket, remainder);
        while (offset > 0 && readEntry(bucket, offset - ENTRY_BYTES) >>> DISTANCE_BITS >= remainder) {
            offset -= ENTRY_BYTES;
        }
        while (offset < bucket.length && readEntry(bucket, offset) >>> DISTANCE_BITS < remainder) {
            offset += ENTRY_BYTES;
        }
        return offset;
    }

    private static int interpolateOffset(byte[] bucket, int remainder) {
        return ENTRY_BYTES * (int) (((long) remainder * (bucket.length / ENTRY_BYTES)) >>> REMAINDER_BITS);
    }

    private byte @Nullable [] findBucket(int bucketIndex) {
        AtomicReferenceArray<byte[]> group = groups.get(bucketIndex >>> GROUP_BITS);
        return group == null ? null : group.get(bucketIndex % GROUP_SIZE);
    }

    private void mergeBucket(int bucketIndex, byte[] added, int addedOffset, int addedLength) {
        AtomicReferenceArray<byte[]> group = groups.get(bucketIndex >>> GROUP_BITS);
        if (group == null) {
            group = new AtomicReferenceArray<>(GROUP_SIZE);
            groups.set(bucketIndex >>> GROUP_BITS, group);
            byteCount += ARRAY_OVERHEAD_BYTES + GROUP_SIZE * Long.BYTES;
        }
        byte[] old = group.get(bucketIndex % GROUP_SIZE);
        byte[] merged = old == null
                ? Arrays.copyOfRange(added, addedOffset, addedOffset + addedLength)
                : mergeEntries(old, added, addedOffset, addedLength);
        int addedBytes = merged.length - (old == null ? 0 : old.length);
        byteCount += addedBytes + (old == null ? ARRAY_OVERHEAD_BYTES : 0);
        entryCount += addedBytes / ENTRY_BYTES;
        group.set(bucketIndex % GROUP_SIZE, merged);
    }

    private static byte[] mergeEntries(byte[] old, byte[] added, int addedOffset, int addedLength) {
        byte[] merged = new byte[old.length + addedLength];
        int length = 0;
        int oldOffset = 0;
        for (int offset = addedOffset; offset < addedOffset + addedLength; offset += ENTRY_BYTES) {
            int entry = readEntry(added, offset);
            int endOffset = findOffset(old, entry >>> DISTANCE_BITS);
            System.arraycopy(old, oldOffset, merged, length, endOffset - oldOffset);
            length += endOffset - oldOffset;
            oldOffset = endOffset;
            if (oldOffset < old.length && readEntry(old, oldOffset) >>> DISTANCE_BITS == entry >>> DISTANCE_BITS) {
                entry = Math.min(entry, readEntry(old, oldOffset));
                oldOffset += ENTRY_BYTES;
            }
            merged[length++] = (byte) (entry >>> 16);
            merged[length++] = (byte) (entry >>> 8);
            merged[length++] = (byte) entry;
        }
        System.arraycopy(old, oldOffset, merged, length, old.length - oldOffset);
        length += old.length - oldOffset;
        return length == merged.length ? merged : Arrays.copyOf(merged, length);
    }

    private static int getBucketIndex(int partition, int fingerprint) {
        return partition << BUCKET_BITS | fingerprint >>> REMAINDER_BITS;
    }

    private static int readEntry(byte[] array, int offset) {
        return (array[offset] & 0xFF) << 16 | (array[offset + 1] & 0xFF) << 8 | (array[offset + 2] & 0xFF);
    }
}
