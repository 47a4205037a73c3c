package io.stitchgraph.core;

import static io.stitchgraph.core.Segments.BYTE;
import static io.stitchgraph.core.Segments.INT;
import static io.stitchgraph.core.Segments.LONG;
import static io.stitchgraph.core.Segments.SHORT;

import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.function.LongUnaryOperator;

/**
 * An insert-only multimap from a 64-bit hash to the addresses of records in an arena. It keeps 8 bits of each hash, so
 * the caller compares the candidates' keys. Single-threaded.
 *
 * <p>It uses extendible hashing: growth splits one 4 KiB table and never rehashes the rest. A table has 64 buckets of
 * one cache line, probed linearly. A table of depth d holds the entries whose routing bits end in its d-bit suffix, and
 * is registered in the directory only at that suffix. A lookup clears leading bits until it finds a table, so the
 * directory grows without being copied.
 */
final class HashIndex {
    private static final int BUCKET_COUNT = 64;
    private static final int BUCKET_BYTES = Segments.CACHE_LINE_BYTES;
    private static final int TABLE_BYTES = BUCKET_COUNT * BUCKET_BYTES;
    private static final int SLOT_COUNT = 10;
    private static final int SPLIT_ENTRY_COUNT = BUCKET_COUNT * SLOT_COUNT * 9 / 10;
    private static final int MAX_DEPTH = 24;

    // A bucket: one tag byte for each slot, the number of used slots, and one 40-bit address for each slot.
    private static final int USED_SLOTS_OFFSET = SLOT_COUNT;
    private static final int ADDRESSES_OFFSET = BUCKET_BYTES - SLOT_COUNT * Segments.UINT40_BYTES;

    // A directory element: the table's index plus 1 (0 if there is no table), its entry count and its depth.
    private static final int ENTRY_COUNT_OFFSET = 4;
    private static final int DEPTH_OFFSET = 6;

    private final PagedArena records;
    private final LongUnaryOperator recordHasher;
    private final PagedArray directory;
    private final PagedArray tables;
    private long[] splitAddresses = new long[0];
    private MemorySegment[] bucketPages = new MemorySegment[0];
    private int tableCount;
    private int maxDepth;

    // The state of the current lookup.
    private MemorySegment probePage = MemorySegment.NULL;
    private long probeOffset;
    private int probeMatches;
    private long probeHash;

    /** Consumes prefetched values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    /** The recordHasher returns the hash of the record at an address. */
    HashIndex(Memory memory, PagedArena records, LongUnaryOperator recordHasher) {
        this.records = records;
        this.recordHasher = recordHasher;
        this.directory = new PagedArray(memory, Long.BYTES);
        this.tables = new PagedArray(memory, TABLE_BYTES);
    }

    /** Starts a lookup, and returns the first address that may have hash, or NULL. */
    long findFirstCandidate(long hash) {
        if (tableCount == 0) {
            return PagedArena.NULL;
        }
        int table = getTable(findSuffix(hash));
        probePage = tables.getPage(table);
        probeOffset = getHomeBucketOffset(table, hash);
        probeHash = hash;
        probeMatches = matchTags(probePage, probeOffset, hash);
        return findNextCandidate();
    }

    /** Continues a lookup that has not returned NULL yet. */
    long findNextCandidate() {
        while (probeMatches == 0) {
            if (probePage.get(BYTE, probeOffset + USED_SLOTS_OFFSET) < SLOT_COUNT) {
                return PagedArena.NULL;
            }
            probeOffset = getNextBucketOffset(probeOffset);
            probeMatches = matchTags(probePage, probeOffset, probeHash);
        }
        int slot = Integer.numberOfTrailingZeros(probeMatches);
        probeMatches &= probeMatches - 1;
        return Segments.getUint40(probePage, getAddressOffset(probeOffset, slot));
    }

    /**
     * Loads the buckets and the likely records of the first count hashes. Each pass is a short loop of
     * independent loads, which lets the processor overlap their cache misses. Overwrites scratch.
     */
    void prefetchEntries(long[] hashes, int count, long[] scratch) {
        if (tableCount <= 1) {
            return;
        }
        if (bucketPages.length < count) {
            bucketPages = new MemorySegment[hashes.length];
        }
        for (int index = 0; index < count; index++) {
            int table = getTable(findSuffix(hashes[index]));
            bucketPages[index] = tables.getPage(table);
            scratch[index] = getHomeBucketOffset(table, hashes[index]);
        }
        int sum = 0;
        // The search for an absent key continues in the next bucket if the first is full.
        for (int index = 0; index < count; index++) {
            sum += bucketPages[index].get(BYTE, scratch[index])
                    + bucketPages[index].get(BYTE, getNextBucketOffset(scratch[index]));
        }
        for (int index = 0; index < count; index++) {
            scratch[index] = findFirstCandidate(hashes[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += records.prefetchRecord(scratch[index]);
        }
        prefetchSink += sum;
    }

    void insertEntry(long hash, long address) {
        if (tableCount == 0) {
            createTable(0, 0);
        }
        int suffix = findSuffix(hash);
        while (directory.getPage(suffix).get(SHORT, directory.getOffset(suffix) + ENTRY_COUNT_OFFSET)
                >= SPLIT_ENTRY_COUNT) {
            splitTable(suffix);
            suffix = findSuffix(hash);
        }
        insertIntoTable(suffix, hash, address);
    }

    long getAllocatedBytes() {
        return directory.getAllocatedBytes() + tables.getAllocatedBytes();
    }

    /**
     * Maps the uniform fraction u in the high bits of hash to (2u + u^2) / 3, whose density falls by half across its
     * range. Tables therefore fill at different rates. With uniform routing they would all split at about the same
     * entry count, and the load factor would swing between 0.45 and 0.9.
     */
    private static int getRoutingBits(long hash) {
        long fraction = hash >>> 33;
        return Integer.reverse((int) ((4 * fraction + ((fraction * fraction) >>> 30)) / 3));
    }

    private int findSuffix(long hash) {
        int suffix = getRoutingBits(hash) & ((1 << maxDepth) - 1);
        while (getTable(suffix) < 0) {
            suffix ^= Integer.highestOneBit(suffix);
        }
        return suffix;
    }

    private int getTable(int suffix) {
        return directory.getPage(suffix).get(INT, directory.getOffset(suffix)) - 1;
    }

    private long getHomeBucketOffset(int table, long hash) {
        return tables.getOffset(table) + (hash & (BUCKET_COUNT - 1)) * BUCKET_BYTES;
    }

    private static long getNextBucketOffset(long bucketOffset) {
        return (bucketOffset & -TABLE_BYTES) | ((bucketOffset + BUCKET_BYTES) & (TABLE_BYTES - 1));
    }

    private static long getAddressOffset(long bucketOffset, int slot) {
        return bucketOffset + ADDRESSES_OFFSET + (long) slot * Segments.UINT40_BYTES;
    }

    /** Uses bits that choose neither the shard, the table nor the bucket. */
    private static byte getTag(long hash) {
        return (byte) (hash >>> 24);
    }

    /** Returns one bit for each used slot whose tag matches hash. */
    private static int matchTags(MemorySegment page, long bucketOffset, long hash) {
        long pattern = Byte.toUnsignedLong(getTag(hash)) * 0x0101010101010101L;
        long secondWord = page.get(LONG, bucketOffset + Long.BYTES);
        int usedSlots = (int) (secondWord >>> ((USED_SLOTS_OFFSET - Long.BYTES) * Byte.SIZE)) & 0xFF;
        int matches = findZeroBytes(page.get(LONG, bucketOffset) ^ pattern) | findZeroBytes(secondWord ^ pattern) << 8;
        return matches & ((1 << usedSlots) - 1);
    }

    /** Returns bit i set if byte i of word is zero. */
    private static int findZeroBytes(long word) {
        long lowBits = 0x7F7F7F7F7F7F7F7FL;
        long highBitOfZeroBytes = ~(((word & lowBits) + lowBits) | word | lowBits);
        return (int) ((highBitOfZeroBytes * 0x0002040810204081L) >>> 56);
    }

    private void insertIntoTable(int suffix, long hash, long address) {
        MemorySegment directoryPage = directory.getPage(suffix);
        long countOffset = directory.getOffset(suffix) + ENTRY_COUNT_OFFSET;
        directoryPage.set(SHORT, countOffset, (short) (directoryPage.get(SHORT, countOffset) + 1));
        int table = getTable(suffix);
        MemorySegment page = tables.getPage(table);
        long bucketOffset = getHomeBucketOffset(table, hash);
        while (page.get(BYTE, bucketOffset + USED_SLOTS_OFFSET) == SLOT_COUNT) {
            bucketOffset = getNextBucketOffset(bucketOffset);
        }
        int slot = page.get(BYTE, bucketOffset + USED_SLOTS_OFFSET);
        page.set(BYTE, bucketOffset + slot, getTag(hash));
        page.set(BYTE, bucketOffset + USED_SLOTS_OFFSET, (byte) (slot + 1));
        Segments.setUint40(page, getAddressOffset(bucketOffset, slot), address);
    }

    private void createTable(int suffix, int depth) {
        maxDepth = Math.max(maxDepth, depth);
        directory.ensureCapacity(1L << maxDepth);
        tables.ensureCapacity(++tableCount);
        directory.getPage(suffix).set(INT, directory.getOffset(suffix), tableCount);
        resetTable(suffix, depth);
    }

    private void resetTable(int suffix, int depth) {
        MemorySegment directoryPage = directory.getPage(suffix);
        directoryPage.set(SHORT, directory.getOffset(suffix) + ENTRY_COUNT_OFFSET, (short) 0);
        directoryPage.set(BYTE, directory.getOffset(suffix) + DEPTH_OFFSET, (byte) depth);
        int table = getTable(suffix);
        tables.getPage(table).asSlice(tables.getOffset(table), TABLE_BYTES).fill((byte) 0);
    }

    private void splitTable(int suffix) {
        int depth = directory.getPage(suffix).get(BYTE, directory.getOffset(suffix) + DEPTH_OFFSET);
        if (depth == MAX_DEPTH) {
            throw new IllegalStateException("a full table cannot split at depth=" + depth);
        }
        collectAddresses(getTable(suffix));
        int sum = 0;
        for (long address : splitAddresses) {
            sum += records.prefetchRecord(address);
        }
        prefetchSink += sum;
        resetTable(suffix, depth + 1);
        createTable(suffix | 1 << depth, depth + 1);
        for (long address : splitAddresses) {
            long hash = recordHasher.applyAsLong(address);
            insertIntoTable(suffix | (getRoutingBits(hash) & 1 << depth), hash, address);
        }
    }

    private void collectAddresses(int table) {
        if (splitAddresses.length == 0) {
            splitAddresses = new long[SPLIT_ENTRY_COUNT];
        }
        MemorySegment page = tables.getPage(table);
        int count = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            long bucketOffset = tables.getOffset(table) + (long) bucket * BUCKET_BYTES;
            int usedSlots = page.get(BYTE, bucketOffset + USED_SLOTS_OFFSET);
            for (int slot = 0; slot < usedSlots; slot++) {
                splitAddresses[count++] = Segments.getUint40(page, getAddressOffset(bucketOffset, slot));
            }
        }
    }
}
