package io.stitchgraph.workload.verify;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers distinct strings from 0, using their UTF-8 bytes and about 20 more bytes for each. Not thread-safe. */
final class StringTable {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_SLOT_COUNT = 1 << 30;

    /** A string's location: the page index, then its offset and its length in FIELD_BITS bits each. */
    private final LongArrayList locations = new LongArrayList();

    private static final int FIELD_BITS = 21;

    private final List<byte[]> pages = new ArrayList<>();
    private int pageOffset = PAGE_BYTES;

    /** Open addressing with linear probing. A slot holds an index plus 1, or 0 if it is free. */
    private int[] slots = new int[1 << 10];

    int getCount() {
        return locations.size();
    }

    /** Returns the index of value. A new value receives the next index. */
    int add(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        int mask = slots.length - 1;
        int slot = HASHER.hashBytesToInt(bytes) & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            long location = locations.getLong(slots[slot] - 1);
            int offset = getOffset(location);
            if (Arrays.equals(getPage(location), offset, offset + getLength(location), bytes, 0, bytes.length)) {
                return slots[slot] - 1;
            }
        }
        appendBytes(bytes);
        slots[slot] = getCount();
        if (getCount() > slots.length / 2) {
            growSlots();
        }
        return getCount() - 1;
    }

    String get(int index) {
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
        if (slots.length == MAX_SLOT_COUNT) {
            throw new IllegalStateException("cannot hold more than " + MAX_SLOT_COUNT / 2 + " distinct keys");
        }
        slots = new int[2 * slots.length];
        int mask = slots.length - 1;
        for (int index = 0; index < getCount(); index++) {
            long location = locations.getLong(index);
            int slot = HASHER.hashBytesToInt(getPage(location), getOffset(location), getLength(location)) & mask;
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = index + 1;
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
