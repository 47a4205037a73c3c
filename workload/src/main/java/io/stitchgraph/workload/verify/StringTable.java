package io.stitchgraph.workload.verify;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongBigArrayBigList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers distinct strings from 0, using their UTF-8 bytes and 20 to 36 more bytes for each. Not thread-safe. */
final class StringTable {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int PAGE_BYTES = 1 << 20;
    private static final int TABLE_BITS = 12;
    private static final int HASH_BITS = 26;
    private static final int HASH_MASK = (1 << HASH_BITS) - 1;

    /** A string's location: the page index, then its offset and its length in FIELD_BITS bits each. */
    private final LongBigArrayBigList locations = new LongBigArrayBigList();

    private static final int FIELD_BITS = 21;

    private final List<byte[]> pages = new ArrayList<>();
    private int pageOffset = PAGE_BYTES;

    /**
     * Hash tables with linear probing. A slot holds an index plus 1 and then HASH_BITS bits of the hash, or 0 if it is free.
     * Each table grows by itself, because one rehash of all strings would stall the reader of an export beyond its timeout.
     */
    private final long[][] tables = new long[1 << TABLE_BITS][4];

    private final int[] countsByTable = new int[1 << TABLE_BITS];

    /** Returns the most strings that one call of {@link #add} can have moved. */
    int getMaxRehashCount() {
        return Arrays.stream(countsByTable).max().orElseThrow();
    }

    long getCount() {
        return locations.size64();
    }

    /** Returns the index of value. A new value receives the next index. */
    long add(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        long hash = HASHER.hashBytesToLong(bytes);
        int tableIndex = (int) (hash >>> (Long.SIZE - TABLE_BITS));
        long[] slots = tables[tableIndex];
        int mask = slots.length - 1;
        int slot = (int) hash & HASH_MASK & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            long index = (slots[slot] >>> HASH_BITS) - 1;
            long location = locations.getLong(index);
            int offset = getOffset(location);
            if (Arrays.equals(getPage(location), offset, offset + getLength(location), bytes, 0, bytes.length)) {
                return index;
            }
        }
        appendBytes(bytes);
        slots[slot] = getCount() << HASH_BITS | (hash & HASH_MASK);
        if (++countsByTable[tableIndex] > mask / 3 * 2) {
            tables[tableIndex] = growSlots(slots);
        }
        return getCount() - 1;
    }

    String get(long index) {
        long location = locations.getLong(index);
        return new String(getPage(location), getOffset(location), getLength(location), StandardCharsets.UTF_8);
    }

    private void appendBytes(byte[] bytes) {
        if (bytes.length >= PAGE_BYTES) {
            throw new IllegalArgumentException("length=%d must be below %d bytes".formatted(bytes.length, PAGE_BYTES));
        }
        if (pageOffset + bytes.length >= PAGE_BYTES) {
            pages.add(new byte[PAGE_BYTES]);
            pageOffset = 0;
        }
        System.arraycopy(bytes, 0, pages.getLast(), pageOffset, bytes.length);
        locations.add((pages.size() - 1L) << (2 * FIELD_BITS) | (long) pageOffset << FIELD_BITS | bytes.length);
        pageOffset += bytes.length;
    }

    private static long[] growSlots(long[] oldSlots) {
        long[] slots = new long[2 * oldSlots.length];
        int mask = slots.length - 1;
        for (long entry : oldSlots) {
            if (entry != 0) {
                int slot = (int) entry & HASH_MASK & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = entry;
            }
        }
        return slots;
    }

    private byte[] getPage(long location) {
        return pages.get((int) (location >>> (2 * FIELD_BITS)));
    }

    private static int getOffset(long location) {
        return getLength(location >>> FIELD_BITS);
    }

    private static int getLength(long location) {
        return (int) location & ((1 << FIELD_BITS) - 1);
    }
}
