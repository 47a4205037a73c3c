package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;

/** Numbers distinct keys from 0, in the order of their first addition, outside the heap. Keys are compared in full. */
public final class KeyDictionary {
    public static final int ABSENT = -1;

    // A record is the key's index, its length and its bytes.
    private static final int LENGTH_OFFSET = Integer.BYTES;
    private static final int KEY_OFFSET = LENGTH_OFFSET + Short.BYTES;

    private final Partitioner partitioner;
    private final Prefetcher prefetcher = new Prefetcher();
    private final PagedArena records;
    private final HashIndex recordsByKey;
    private final LongArray addresses;
    private final long[] scratch = new long[KeyBatch.CAPACITY];
    private final byte[] keyBuffer = new byte[Keys.MAX_LENGTH];

    public KeyDictionary(Memory memory, Partitioner partitioner) {
        this.partitioner = partitioner;
        records = new PagedArena(memory::allocate);
        recordsByKey = new HashIndex(
                memory,
                prefetcher,
                records,
                address -> partitioner.hashKey(keyBuffer, 0, readRecord(address, keyBuffer)));
        addresses = new LongArray(memory);
    }

    public int getCount() {
        return addresses.getLength();
    }

    /** Returns the index of a key, or {@link #ABSENT}. */
    public int findKey(byte[] array, int offset, int length) {
        return findKey(array, offset, length, partitioner.hashKey(array, offset, length));
    }

    /** Adds a key unless it is present, and returns its index. */
    public int addKey(byte[] array, int offset, int length) {
        return addKey(array, offset, length, partitioner.hashKey(array, offset, length));
    }

    /** Like {@link #addKey(byte[], int, int)} for each key of batch, in order. */
    public void addKeys(byte[] array, KeyBatch batch) {
        for (int position = 0; position < batch.count; position++) {
            batch.hashes[position] = partitioner.hashKey(array, batch.offsets[position], batch.lengths[position]);
        }
        recordsByKey.prefetchBuckets(batch.hashes, batch.count, scratch);
        prefetcher.loadLines();
        for (int position = 0; position < batch.count; position++) {
            prefetcher.addRecord(records, recordsByKey.findFirstCandidate(batch.hashes[position]));
        }
        prefetcher.loadLines();
        for (int position = 0; position < batch.count; position++) {
            batch.indexes[position] =
                    addKey(array, batch.offsets[position], batch.lengths[position], batch.hashes[position]);
        }
    }

    /** Copies a key to the start of target, and returns its length. */
    public int readKey(int index, byte[] target) {
        return readRecord(addresses.get(index), target);
    }

    private int readRecord(long address, byte[] target) {
        MemorySegment page = records.getPage(address);
        long offset = PagedArena.getOffset(address);
        int length = page.get(Segments.SHORT, offset + LENGTH_OFFSET);
        Segments.readBytes(page, offset + KEY_OFFSET, target, length);
        return length;
    }

    private int findKey(byte[] array, int keyOffset, int length, long hash) {
        for (long address = recordsByKey.findFirstCandidate(hash);
                address != PagedArena.NULL;
                address = recordsByKey.findNextCandidate()) {
            MemorySegment page = records.getPage(address);
            long offset = PagedArena.getOffset(address);
            if (page.get(Segments.SHORT, offset + LENGTH_OFFSET) == length
                    && Segments.equalsBytes(page, offset + KEY_OFFSET, array, keyOffset, length)) {
                return page.get(Segments.INT, offset);
            }
        }
        return ABSENT;
    }

    private int addKey(byte[] array, int keyOffset, int length, long hash) {
        int index = findKey(array, keyOffset, length, hash);
        return index != ABSENT ? index : appendKey(array, keyOffset, length, hash);
    }

    private int appendKey(byte[] array, int keyOffset, int length, long hash) {
        int index = getCount();
        long address = records.reserveRecord(KEY_OFFSET + length, 0);
        MemorySegment page = records.getPage(address);
        long offset = PagedArena.getOffset(address);
        page.set(Segments.INT, offset, index);
        page.set(Segments.SHORT, offset + LENGTH_OFFSET, (short) length);
        Segments.writeBytes(page, offset + KEY_OFFSET, array, keyOffset, length);
        records.commitRecord(offset + KEY_OFFSET + length);
        recordsByKey.insertEntry(hash, address);
        addresses.append(address);
        return index;
    }
}
