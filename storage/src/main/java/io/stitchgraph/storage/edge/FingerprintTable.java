package io.stitchgraph.storage.edge;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.random.RandomGenerator;

/**
 * Maps entries to one of their versions each, by fingerprints of 96 bits. A full table forgets entries. Used by one serial
 * worker.
 *
 * <p>A false match would lose an edge. So a fingerprint consists of two universal hashes with random seeds, whose bound on
 * collisions holds for any keys that a client chooses. An absent entry matches in the largest table with a probability of
 * about 2^-72.
 *
 * <p>A slot has two longs: 64 bits of the fingerprint, and then its other 32 bits above the version's offset from
 * baseVersion, which is 0 in an empty slot. An entry is in the emptier of two buckets in the same page.
 */
final class FingerprintTable {
    static final int SLOT_BYTES = 2 * Long.BYTES;
    static final int MIN_SLOT_COUNT = 256;

    private static final int BUCKET_SLOTS = 4;
    private static final int NEARBY_BUCKETS = MIN_SLOT_COUNT / BUCKET_SLOTS;
    private static final long OFFSET_MASK = 0xFFFFFFFFL;

    /** Each entry is on another page, and the pages of a group must fit the TLB. */
    private static final int PREFETCH_COUNT = 32;

    /** Shipments are out of order by less than this many versions, unless their origin was down. */
    private static final long BASE_MARGIN = 1 << 24;

    private final Hasher64 firstHasher;
    private final Hasher64 secondHasher;
    private final Memory memory;
    private MemorySegment slots = MemorySegment.NULL;
    private int bucketCount;
    private long baseVersion;
    private int entryCount;

    /** Keeps the loads of {@link #prefetchBuckets} from being eliminated. */
    @SuppressWarnings("unused")
    private long prefetchSum;

    /** The first call must be {@link #resizeTable}. */
    FingerprintTable(RandomGenerator random, Memory memory) {
        firstHasher = Hashing.polymurHash2_0(random.nextLong(), random.nextLong(), random.nextLong());
        secondHasher = Hashing.polymurHash2_0(random.nextLong(), random.nextLong(), random.nextLong());
        this.memory = memory;
    }

    int getEntryCount() {
        return entryCount;
    }

    /** slotCount is a power of two from MIN_SLOT_COUNT. */
    void resizeTable(int slotCount) {
        MemorySegment oldSlots = slots;
        slots = memory.allocateUnshared((long) slotCount * SLOT_BYTES);
        bucketCount = slotCount / BUCKET_SLOTS;
        entryCount = 0;
        for (long offset = 0; offset < oldSlots.byteSize(); offset += SLOT_BYTES) {
            long value = oldSlots.get(JAVA_LONG, offset + Long.BYTES);
            if (value != 0) {
                putValue(oldSlots.get(JAVA_LONG, offset), value);
            }
        }
    }

    /** Returns two longs for each of entries. */
    long[] computeFingerprints(BatchIndex entries) {
        var fingerprints = new long[2 * entries.getCount()];
        for (int index = 0; index < entries.getCount(); index++) {
            int offset = entries.getOffset(index);
            int length = entries.getLength(index);
            fingerprints[2 * index] = firstHasher.hashBytesToLong(entries.getArray(), offset, length);
            fingerprints[2 * index + 1] =
                    secondHasher.hashBytesToLong(entries.getArray(), offset, length) & ~OFFSET_MASK;
        }
        return fingerprints;
    }

    /** Returns the version of the entry with an index in fingerprints, or {@link EdgeHistory#ABSENT}. */
    long findVersion(long[] fingerprints, int index) {
        int slot = findSlot(fingerprints[2 * index], fingerprints[2 * index + 1]);
        return slot < 0 ? EdgeHistory.ABSENT : baseVersion + (getValue(slot) & OFFSET_MASK);
    }

    /** Keeps the higher of version and the entry's present one. */
    void putVersion(long[] fingerprints, int index, long version) {
        if (version - baseVersion > OFFSET_MASK) {
            slots.fill((byte) 0);
            entryCount = 0;
            baseVersion = version - BASE_MARGIN;
        }
        if (version > baseVersion) {
            putValue(fingerprints[2 * index], fingerprints[2 * index + 1] | (version - baseVersion));
        }
    }

    /**
     * Call it for each index in ascending order, before that entry's access. It loads the buckets of a group of entries
     * together, so that their cache misses overlap.
     */
    void prefetchBuckets(long[] fingerprints, int index) {
        if (index % PREFETCH_COUNT == 0) {
            long sum = 0;
            int end = Math.min(fingerprints.length, 2 * (index + PREFETCH_COUNT));
            for (int offset = 2 * index; offset < end; offset += 2) {
                sum += getValue(getFirstBucket(fingerprints[offset])) + getValue(getSecondBucket(fingerprints[offset]));
            }
            prefetchSum += sum;
        }
    }

    private void putValue(long key, long value) {
        int slot = findSlot(key, value & ~OFFSET_MASK);
        if (slot >= 0) {
            setSlot(slot, key, Math.max(value, getValue(slot)));
            return;
        }
        int firstBucket = getFirstBucket(key);
        int secondBucket = getSecondBucket(key);
        int firstCount = countEntries(firstBucket);
        int secondCount = countEntries(secondBucket);
        if (Math.min(firstCount, secondCount) == BUCKET_SLOTS) {
            // The version varies the victim, so that two entries do not keep displacing each other.
            setSlot(firstBucket + ((int) (key + value) & (BUCKET_SLOTS - 1)), key, value);
        } else {
            setSlot(firstCount <= secondCount ? firstBucket + firstCount : secondBucket + secondCount, key, value);
            entryCount++;
        }
    }

    private int findSlot(long key, long tag) {
        int slot = findInBucket(getFirstBucket(key), key, tag);
        return slot >= 0 ? slot : findInBucket(getSecondBucket(key), key, tag);
    }

    private int findInBucket(int firstSlot, long key, long tag) {
        for (int index = 0; index < BUCKET_SLOTS; index++) {
            if (slots.getAtIndex(JAVA_LONG, 2L * (firstSlot + index)) == key) {
                long value = getValue(firstSlot + index);
                if (value != 0 && (value & ~OFFSET_MASK) == tag) {
                    return firstSlot + index;
                }
            }
        }
        return -1;
    }

    private int countEntries(int firstSlot) {
        int count = 0;
        for (int index = 0; index < BUCKET_SLOTS; index++) {
            count += Long.signum(getValue(firstSlot + index) & OFFSET_MASK);
        }
        return count;
    }

    /** Returns its first slot. The high bits select it, so that a resize passes through both tables in order. */
    private int getFirstBucket(long key) {
        return BUCKET_SLOTS * (int) (((key >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE);
    }

    private int getSecondBucket(long key) {
        return getFirstBucket(key) ^ (BUCKET_SLOTS * (((int) (key >>> Byte.SIZE) & (NEARBY_BUCKETS - 1)) | 1));
    }

    private long getValue(int slot) {
        return slots.getAtIndex(JAVA_LONG, 2L * slot + 1);
    }

    private void setSlot(int slot, long key, long value) {
        slots.setAtIndex(JAVA_LONG, 2L * slot, key);
        slots.setAtIndex(JAVA_LONG, 2L * slot + 1, value);
    }
}
