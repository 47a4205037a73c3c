package io.stitchgraph.core.memory;

import static io.stitchgraph.core.memory.Segments.BYTE;
import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * A multimap from a 64-bit hash to the addresses of records in an arena. It keeps 8 bits of each hash, so
 * the caller compares the candidates' keys. Single-threaded.
 *
 * <p>It uses extendible hashing: growth splits one 4 KiB table and never rehashes the rest. A table has 64 buckets of
 * one cache line, probed linearly. A table of depth d holds the entries whose routing bits begin with its d-bit prefix.
 * The directory has an element for each prefix of the greatest depth, so a lookup finds its table without a branch.
 *
 * <p>Hashing a record again costs a cache miss, so the three spare bits of an address hold a <em>split hint</em>: up to
 * two routing bits that follow the table's prefix, and then a 1 that ends them. A split consumes one. An entry outside
 * its home bucket has no hint, because its position does not tell that bucket.
 */
public final class HashIndex {
    private static final int BUCKET_COUNT = 64;
    private static final int BUCKET_BYTES = Segments.CACHE_LINE_BYTES;
    private static final int TABLE_BYTES = BUCKET_COUNT * BUCKET_BYTES;
    private static final int SLOT_COUNT = 10;
    private static final int SPLIT_ENTRY_COUNT = BUCKET_COUNT * SLOT_COUNT * 9 / 10;
    private static final int MAX_DEPTH = 24;

    // A bucket: one tag byte for each slot, the number of used slots, and one 40-bit address for each slot.
    private static final int USED_SLOTS_OFFSET = SLOT_COUNT;
    private static final int ADDRESSES_OFFSET = BUCKET_BYTES - SLOT_COUNT * Segments.UINT40_BYTES;

    private static final int ROUTING_BIT_COUNT = 31;

    // An entry, from the low bits: the address, the split hint, the tag and the home bucket. A slot has the first
    // three.
    private static final int HINT_SHIFT = PagedArena.ADDRESS_BITS;
    private static final int TAG_SHIFT = HINT_SHIFT + 3;
    private static final int BUCKET_SHIFT = TAG_SHIFT + Byte.SIZE;
    private static final long ADDRESS_MASK = (1L << HINT_SHIFT) - 1;
    private static final long HINT_MASK = 0b111L << HINT_SHIFT;
    private static final long NEXT_ROUTING_BIT = 0b100L << HINT_SHIFT;

    /** The state of a lookup. Threads with their own may search at the same time. */
    public static final class Probe {
        private MemorySegment page = MemorySegment.NULL;
        private long offset;
        private int matches;
        private long hash;
        private int slot;
    }

    private final Prefetcher prefetcher;
    private final PagedArena records;
    private final LongUnaryOperator recordHasher;
    private final PagedArray tables;

    /** The prefix of each table that a split has added since the creation or the image, for {@link #undoLastSplit}. */
    private final IntArrayList splitPrefixes = new IntArrayList();

    private int[] directory = {0};
    private short[] entryCounts = new short[1];
    private byte[] depths = new byte[1];
    private long[] splitEntries = new long[0];
    private int tableCount;
    private int maxDepth;

    private final Probe ownProbe = new Probe();

    /** The recordHasher returns the hash of the record at an address. */
    public HashIndex(Memory memory, Prefetcher prefetcher, PagedArena records, LongUnaryOperator recordHasher) {
        this.prefetcher = prefetcher;
        this.records = records;
        this.recordHasher = recordHasher;
        this.tables = new PagedArray(memory, TABLE_BYTES);
    }

    /** Returns the probe of the methods that take none. */
    public Probe getOwnProbe() {
        return ownProbe;
    }

    /** Starts a lookup, and returns the first address that may have hash, or NULL. */
    public long findFirstCandidate(long hash) {
        return findFirstCandidate(hash, ownProbe);
    }

    public long findFirstCandidate(long hash, Probe probe) {
        return tableCount == 0 ? PagedArena.NULL : findFirstCandidate(findTable(hash), hash, probe);
    }

    /** Passes at least the addresses whose hashes are from minHash to maxHash, unsigned, and have the tag and the bucket of minHash. */
    public void forEachCandidate(long minHash, long maxHash, LongConsumer consumer) {
        var probe = new Probe();
        int lastIndex = tableCount == 0 ? -1 : getDirectoryIndex(maxHash);
        for (int index = getDirectoryIndex(minHash), table = -1; index <= lastIndex; index++) {
            if (directory[index] != table) {
                table = directory[index];
                for (long address = findFirstCandidate(table, minHash, probe);
                        address != PagedArena.NULL;
                        address = findNextCandidate(probe)) {
                    consumer.accept(address);
                }
            }
        }
    }

    private long findFirstCandidate(int table, long hash, Probe probe) {
        probe.page = tables.getPage(table);
        probe.offset = getHomeBucketOffset(table, hash);
        probe.hash = hash;
        probe.matches = matchTags(probe.page, probe.offset, hash);
        return findNextCandidate(probe);
    }

    /** Continues a lookup that has not returned NULL yet. */
    public long findNextCandidate() {
        return findNextCandidate(ownProbe);
    }

    public long findNextCandidate(Probe probe) {
        while (probe.matches == 0) {
            if (probe.page.get(BYTE, probe.offset + USED_SLOTS_OFFSET) < SLOT_COUNT) {
                return PagedArena.NULL;
            }
            probe.offset = getNextBucketOffset(probe.offset);
            probe.matches = matchTags(probe.page, probe.offset, probe.hash);
        }
        probe.slot = Integer.numberOfTrailingZeros(probe.matches);
        probe.matches &= probe.matches - 1;
        return Segments.getUint40(probe.page, getAddressOffset(probe.offset, probe.slot)) & ADDRESS_MASK;
    }

    /** Replaces the last candidate of the current lookup by address, whose record has the same hash. */
    public void replaceCandidate(long address) {
        long offset = getAddressOffset(ownProbe.offset, ownProbe.slot);
        MemorySegment page = tables.prepareWrite(findTable(ownProbe.hash), ownProbe.offset, BUCKET_BYTES);
        Segments.setUint40(page, offset, (Segments.getUint40(page, offset) & ~ADDRESS_MASK) | address);
    }

    /** An insertion only ever moves an entry to a table that is added later. */
    public int getTableCount() {
        return tableCount;
    }

    /** Replaces each address in one table by the result of replacer: a record with the same hash, or NULL to remove it. */
    public void replaceEntries(int table, LongUnaryOperator replacer) {
        int entryCount = entryCounts[table];
        int hintedCount = removeEntries(table);
        int firstUnhinted = SPLIT_ENTRY_COUNT - (entryCount - hintedCount);
        for (int index = 0; index < hintedCount; index++) {
            restoreEntry(table, splitEntries[index], replacer);
        }
        for (int index = firstUnhinted; index < SPLIT_ENTRY_COUNT; index++) {
            restoreEntry(table, splitEntries[index], replacer);
        }
    }

    private void restoreEntry(int table, long entry, LongUnaryOperator replacer) {
        long address = replacer.applyAsLong(entry & ADDRESS_MASK);
        if (address != PagedArena.NULL) {
            boolean isInHomeBucket = (entry & HINT_MASK) != 0;
            reinsertEntry(
                    table,
                    isInHomeBucket
                            ? (entry & ~ADDRESS_MASK) | address
                            : createEntry(recordHasher.applyAsLong(address), address, depths[table]));
        }
    }

    /**
     * Merges the last table into the one that it was split from, and returns false if they would not fit one. No later
     * split has touched either, so both have the same depth.
     */
    public boolean undoLastSplit() {
        if (splitPrefixes.isEmpty()) {
            return false;
        }
        int lastTable = tableCount - 1;
        int depth = depths[lastTable];
        int table = directory[(splitPrefixes.topInt() - 1) << (maxDepth - depth)];
        if (entryCounts[table] + entryCounts[lastTable] > SPLIT_ENTRY_COUNT) {
            return false;
        }
        var addresses = new LongArrayList();
        for (int half : new int[] {table, lastTable}) {
            int entryCount = entryCounts[half];
            int hintedCount = removeEntries(half);
            addresses.addElements(addresses.size(), splitEntries, 0, hintedCount);
            addresses.addElements(
                    addresses.size(),
                    splitEntries,
                    SPLIT_ENTRY_COUNT - (entryCount - hintedCount),
                    entryCount - hintedCount);
        }
        assignPrefix(splitPrefixes.popInt(), depth, table);
        depths[table] = (byte) (depth - 1);
        tables.truncate(--tableCount);
        addresses.forEach((long entry) -> {
            long address = entry & ADDRESS_MASK;
            reinsertEntry(table, createEntry(recordHasher.applyAsLong(address), address, depth - 1));
        });
        return true;
    }

    /**
     * Prefetches the home bucket of the first count hashes, and the next one, in which a search continues if that is full.
     * Overwrites scratch.
     */
    public void prefetchBuckets(long[] hashes, int count, long[] scratch) {
        prefetchBuckets(hashes, count, scratch, prefetcher);
    }

    public void prefetchBuckets(long[] hashes, int count, long[] scratch, Prefetcher prefetcher) {
        if (tableCount == 0) {
            return;
        }
        // A loop of its own, so that the cache misses in the directory overlap.
        for (int index = 0; index < count; index++) {
            scratch[index] = findTable(hashes[index]);
        }
        for (int index = 0; index < count; index++) {
            int table = (int) scratch[index];
            long offset = getHomeBucketOffset(table, hashes[index]);
            prefetcher.addLines(tables.getPage(table), offset, getNextBucketOffset(offset));
        }
    }

    public void insertEntry(long hash, long address) {
        if (tableCount == 0) {
            addTable();
        }
        int table = findTable(hash);
        while (entryCounts[table] >= SPLIT_ENTRY_COUNT) {
            splitTable(hash);
            table = findTable(hash);
        }
        insertIntoTable(table, createEntry(hash, address, depths[table]), /* isRebuilding= */ false);
    }

    /** Returns the used share of the size at which the densest tables could reach MAX_DEPTH. */
    public double getLimitShare() {
        return (double) tableCount / (1 << (MAX_DEPTH - 1));
    }

    public long getAllocatedBytes() {
        return tables.getAllocatedBytes();
    }

    public void saveImage(ImageWriter image) {
        image.getFields().writeVarint(tableCount).writeVarint(maxDepth).writeVarint(depths.length);
        image.addPage(MemorySegment.ofArray(directory.clone()));
        image.addPage(MemorySegment.ofArray(entryCounts.clone()));
        image.addPage(MemorySegment.ofArray(depths.clone()));
        tables.saveImage(image);
    }

    public void loadImage(ImageReader image) {
        tableCount = image.getFields().readVarint32();
        maxDepth = image.getFields().readVarint32();
        directory = new int[1 << maxDepth];
        depths = new byte[image.getFields().readVarint32()];
        entryCounts = new short[depths.length];
        image.addPage(MemorySegment.ofArray(directory));
        image.addPage(MemorySegment.ofArray(entryCounts));
        image.addPage(MemorySegment.ofArray(depths));
        tables.loadImage(image);
    }

    /**
     * Maps the uniform fraction u in the high bits of hash to (2u + u^2) / 3, whose density falls by half across its
     * range. Tables therefore fill at different rates. With uniform routing they would all split at about the same
     * entry count, and the load factor would swing between 0.45 and 0.9.
     */
    private static int getRoutingBits(long hash) {
        long fraction = hash >>> 33;
        return (int) ((4 * fraction + ((fraction * fraction) >>> 30)) / 6);
    }

    private int findTable(long hash) {
        return directory[getDirectoryIndex(hash)];
    }

    private int getDirectoryIndex(long hash) {
        return getRoutingBits(hash) >>> (ROUTING_BIT_COUNT - maxDepth);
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

    private static long createEntry(long hash, long address, int depth) {
        long nextRoutingBits = (long) getRoutingBits(hash) >>> (ROUTING_BIT_COUNT - depth - 2) & 0b11;
        return (hash & (BUCKET_COUNT - 1)) << BUCKET_SHIFT
                | Byte.toUnsignedLong(getTag(hash)) << TAG_SHIFT
                | (nextRoutingBits << 1 | 1) << HINT_SHIFT
                | address;
    }

    /** The caller must have prepared a write to the whole table. */
    private void reinsertEntry(int table, long entry) {
        insertIntoTable(table, entry, /* isRebuilding= */ true);
    }

    private void insertIntoTable(int table, long entry, boolean isRebuilding) {
        entryCounts[table]++;
        MemorySegment page = tables.getPage(table);
        long bucketOffset = getHomeBucketOffset(table, entry >>> BUCKET_SHIFT);
        long hintAndAddress = entry;
        int slot = page.get(BYTE, bucketOffset + USED_SLOTS_OFFSET);
        while (slot == SLOT_COUNT) {
            hintAndAddress = entry & ADDRESS_MASK;
            bucketOffset = getNextBucketOffset(bucketOffset);
            slot = page.get(BYTE, bucketOffset + USED_SLOTS_OFFSET);
        }
        if (!isRebuilding) {
            tables.prepareWrite(table, bucketOffset, BUCKET_BYTES);
        }
        page.set(BYTE, bucketOffset + slot, (byte) (entry >>> TAG_SHIFT));
        page.set(BYTE, bucketOffset + USED_SLOTS_OFFSET, (byte) (slot + 1));
        Segments.setUint40(page, getAddressOffset(bucketOffset, slot), hintAndAddress);
    }

    private int addTable() {
        if (tableCount == depths.length) {
            entryCounts = Arrays.copyOf(entryCounts, 2 * tableCount);
            depths = Arrays.copyOf(depths, 2 * tableCount);
        }
        tables.ensureCapacity(tableCount + 1L);
        return tableCount++;
    }

    /** Moves the entries of hash's table whose next routing bit is 1 to a new table. */
    private void splitTable(long hash) {
        int table = findTable(hash);
        int depth = depths[table] + 1;
        if (depth > maxDepth) {
            doubleDirectory();
        }
        int newTable = addTable();
        tables.prepareWrite(newTable, tables.getOffset(newTable), TABLE_BYTES);
        depths[table] = (byte) depth;
        depths[newTable] = (byte) depth;
        int newPrefix = getRoutingBits(hash) >>> (ROUTING_BIT_COUNT - depth) | 1;
        assignPrefix(newPrefix, depth, newTable);
        splitPrefixes.add(newPrefix);

        int hintedCount = removeEntries(table);
        for (int index = hintedCount; index < SPLIT_ENTRY_COUNT; index++) {
            prefetcher.addRecord(records, splitEntries[index] & ADDRESS_MASK);
        }
        prefetcher.loadLines();
        for (int index = 0; index < hintedCount; index++) {
            long entry = splitEntries[index];
            int nextRoutingBit = Long.signum(entry & NEXT_ROUTING_BIT);
            reinsertEntry(
                    table + nextRoutingBit * (newTable - table), // A branch would be mispredicted half of the time.
                    (entry & ~HINT_MASK) | ((entry & HINT_MASK) << 1 & HINT_MASK));
        }
        for (int index = hintedCount; index < SPLIT_ENTRY_COUNT; index++) {
            long address = splitEntries[index] & ADDRESS_MASK;
            long entryHash = recordHasher.applyAsLong(address);
            reinsertEntry(findTable(entryHash), createEntry(entryHash, address, depth));
        }
    }

    private void assignPrefix(int prefix, int depth, int table) {
        Arrays.fill(directory, prefix << (maxDepth - depth), (prefix + 1) << (maxDepth - depth), table);
    }

    private void doubleDirectory() {
        if (maxDepth == MAX_DEPTH) {
            throw new IllegalStateException("a full table cannot split at depth=" + maxDepth);
        }
        int[] doubled = new int[2 * directory.length];
        for (int prefix = 0; prefix < doubled.length; prefix++) {
            doubled[prefix] = directory[prefix >>> 1];
        }
        directory = doubled;
        maxDepth++;
    }

    /** Moves a table's entries to the two ends of splitEntries. Returns the count at the start, which have a routing bit. */
    private int removeEntries(int table) {
        if (splitEntries.length == 0) {
            splitEntries = new long[SPLIT_ENTRY_COUNT];
        }
        MemorySegment page = tables.prepareWrite(table, tables.getOffset(table), TABLE_BYTES);
        int hintedCount = 0;
        int lastFreeIndex = SPLIT_ENTRY_COUNT - 1;
        for (long bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            long bucketOffset = getHomeBucketOffset(table, bucket);
            int usedSlots = page.get(BYTE, bucketOffset + USED_SLOTS_OFFSET);
            page.set(BYTE, bucketOffset + USED_SLOTS_OFFSET, (byte) 0);
            for (int slot = 0; slot < usedSlots; slot++) {
                long entry = bucket << BUCKET_SHIFT
                        | Byte.toUnsignedLong(page.get(BYTE, bucketOffset + slot)) << TAG_SHIFT
                        | Segments.getUint40(page, getAddressOffset(bucketOffset, slot));
                int hintedIncrement = Long.signum(entry & HINT_MASK & ~NEXT_ROUTING_BIT);
                // Writing both ends avoids an unpredictable branch.
                splitEntries[hintedCount] = entry;
                splitEntries[lastFreeIndex] = entry;
                hintedCount += hintedIncrement;
                lastFreeIndex -= 1 - hintedIncrement;
            }
        }
        entryCounts[table] = 0;
        return hintedCount;
    }
}
