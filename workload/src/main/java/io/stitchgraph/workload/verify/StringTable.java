package io.stitchgraph.workload.verify;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.BigArrays;
import it.unimi.dsi.fastutil.longs.LongBigArrayBigList;
import it.unimi.dsi.fastutil.longs.LongBigArrays;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers distinct strings from 0, using their UTF-8 bytes and 20 to 36 more bytes for each. Not thread-safe. */
final class StringTable {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int PAGE_BYTES = 1 << 20;

    /** A string's location: the page index, then its offset and its length in FIELD_BITS bits each. */
    private final LongBigArrayBigList locations = new LongBigArrayBigList();

    private static final int FIELD_BITS = 21;

    private final List<byte[]> pages = new ArrayList<>();
    private int pageOffset = PAGE_BYTES;

    /** Open addressing with linear probing, in a big array. A slot holds an index plus 1, or 0 if it is free. */
    private long[][] slots = LongBigArrays.newBigArray(1 << 10);

    long getCount() {
        return locations.size64();
    }

    /** Returns the index of value. A new value receives the next index. */
    long add(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        long mask = BigArrays.length(slots) - 1;
        long slot = HASHER.hashBytesToLong(bytes) & mask;
        for (; BigArrays.get(slots, slot) != 0; slot = (slot + 1) & mask) {
            long index = BigArrays.get(slots, slot) - 1;
            long location = locations.getLong(index);
            int offset = getOffset(location);
            if (Arrays.equals(getPage(location), offset, offset + getLength(location), bytes, 0, bytes.length)) {
                return index;
            }
        }
        appendBytes(bytes);
        BigArrays.set(slots, slot, getCount());
        if (getCount() > mask / 3 * 2) {
            growSlots();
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

    private void growSlots() {
        long mask = 2 * BigArrays.length(slots) - 1;
        slots = LongBigArrays.newBigArray(mask + 1);
        for (long index = 0; index < getCount(); index++) {
            long location = locations.getLong(index);
            long slot = HASHER.hashBytesToLong(getPage(location), getOffset(location), getLength(location)) & mask;
            while (BigArrays.get(slots, slot) != 0) {
                slot = (slot + 1) & mask;
            }
            BigArrays.set(slots, slot, index + 1);
        }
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
