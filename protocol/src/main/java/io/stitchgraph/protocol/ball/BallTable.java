package io.stitchgraph.protocol.ball;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps a node, by its shard and fingerprint, to a lower bound of its distance to a ban, and to whether it is a ban's neighbor. Entries are
 * only added, and distances only fall. One thread writes, and any may read.
 *
 * <p>The first 11 bits of the fingerprint select one of the shard's buckets. A bucket is an immutable sorted array of entries of
 * three bytes: the other 21 bits and a code.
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
    private static final int CODE_BITS = 3;
    private static final int CODE_MASK = (1 << CODE_BITS) - 1;

    // A code up to 3 is a distance. The next three are the distances from 2 of a ban's neighbor, which may be a hub.
    private static final int NEIGHBOR_CODE_OFFSET = 2;
    private static final int ABSENT_CODE = 7;

    /** The buckets are in lazily allocated groups, because each job has a table of its own. */
    private static final int GROUP_BITS = 6;

    private static final int GROUP_SIZE = 1 << GROUP_BITS;
    private static final int ARRAY_OVERHEAD_BYTES = 24;

    private final AtomicReferenceArray<AtomicReferenceArray<byte[]>> groups;
    private long byteCount;
    private long entryCount;

    @SuppressWarnings("UnusedVariable") // See prefetchNodes.
    private int prefetchSum;

    // The entries that await flushEntries: ascending, and of one bucket.
    private final ByteWriter pendingEntries = new ByteWriter();
    private int pendingBucketIndex;
    private int pendingRemainder;

    public BallTable(int shardCount) {
        groups = new AtomicReferenceArray<>(shardCount << (BUCKET_BITS - GROUP_BITS));
    }

    /** Returns a distance up to {@link #MAX_RADIUS}, or {@link #OUTSIDE}. */
    public int getDistance(int shardId, int fingerprint) {
        return decodeDistance(findCode(shardId, fingerprint));
    }

    /** Returns true if the node has been marked as a ban's neighbor, or has a distance of at most 1. */
    public boolean mayAdjoinBan(int shardId, int fingerprint) {
        return isNeighborCode(findCode(shardId, fingerprint));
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
        addCode(shardId, fingerprint, distance);
    }

    /** Like {@link #addNode}, for a ban's neighbor of any degree. */
    void addNeighborOfBan(int shardId, int fingerprint) {
        addCode(shardId, fingerprint, OUTSIDE + NEIGHBOR_CODE_OFFSET);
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

    private void addCode(int shardId, int fingerprint, int code) {
        int bucketIndex = getBucketIndex(shardId, fingerprint);
        int remainder = fingerprint & REMAINDER_MASK;
        if (bucketIndex != pendingBucketIndex || remainder <= pendingRemainder) {
            flushEntries();
        }
        pendingBucketIndex = bucketIndex;
        pendingRemainder = remainder;
        int entry = remainder << CODE_BITS | code;
        pendingEntries.writeByte(entry >>> 16).writeByte(entry >>> 8).writeByte(entry);
    }

    private int findCode(int shardId, int fingerprint) {
        byte[] bucket = findBucket(getBucketIndex(shardId, fingerprint));
        if (bucket == null) {
            return ABSENT_CODE;
        }
        int remainder = fingerprint & REMAINDER_MASK;
        int offset = findOffset(bucket, remainder);
        int entry = offset == bucket.length ? -1 : readEntry(bucket, offset);
        return entry >>> CODE_BITS == remainder ? entry & CODE_MASK : ABSENT_CODE;
    }

    /** Returns the offset of the first entry with at least remainder. Remainders are uniform, so it is near its interpolation. */
    private static int findOffset(byte[] bucket, int remainder) {
        int offset = interpolateOffset(bucket, remainder);
        while (offset > 0 && readEntry(bucket, offset - ENTRY_BYTES) >>> CODE_BITS >= remainder) {
            offset -= ENTRY_BYTES;
        }
        while (offset < bucket.length && readEntry(bucket, offset) >>> CODE_BITS < remainder) {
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
            int endOffset = findOffset(old, entry >>> CODE_BITS);
            System.arraycopy(old, oldOffset, merged, length, endOffset - oldOffset);
            length += endOffset - oldOffset;
            oldOffset = endOffset;
            if (oldOffset < old.length && readEntry(old, oldOffset) >>> CODE_BITS == entry >>> CODE_BITS) {
                entry = (entry & ~CODE_MASK) | combineCodes(entry & CODE_MASK, readEntry(old, oldOffset) & CODE_MASK);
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

    private static int combineCodes(int first, int second) {
        int distance = Math.min(decodeDistance(first), decodeDistance(second));
        return distance > 1 && (isNeighborCode(first) || isNeighborCode(second))
                ? distance + NEIGHBOR_CODE_OFFSET
                : distance;
    }

    private static int decodeDistance(int code) {
        return code <= MAX_RADIUS ? code : Math.min(code - NEIGHBOR_CODE_OFFSET, OUTSIDE);
    }

    private static boolean isNeighborCode(int code) {
        return code <= 1 || (code > MAX_RADIUS && code != ABSENT_CODE);
    }

    private static int getBucketIndex(int shardId, int fingerprint) {
        return shardId << BUCKET_BITS | fingerprint >>> REMAINDER_BITS;
    }

    private static int readEntry(byte[] array, int offset) {
        return (array[offset] & 0xFF) << 16 | (array[offset + 1] & 0xFF) << 8 | (array[offset + 2] & 0xFF);
    }
}
