package io.stitchgraph.storage.edge;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A Bloom filter of the sort keys or the source hashes of one run file, with all bits of a key in one word. Each
 * partition of consecutive keys has its own words, so the builder needs no count in advance, works in the cache, and
 * treats a hub like any other source. Immutable.
 */
final class KeyFilter {
    private static final int KEYS_PER_PARTITION = 16_384;
    private static final int MASK_BIT_COUNT = 5;

    /** The filters of a file, in their stored order. They accept about 1% and 2% of the absent keys. */
    enum Kind {
        SORT_KEYS(12),
        SOURCE_HASHES(10);

        private final int bitsPerKey;

        Kind(int bitsPerKey) {
            this.bitsPerKey = bitsPerKey;
        }

        /** Returns about the memory of this filter of a file with summary. */
        long estimateBytes(RunSummary summary) {
            return Math.ceilDiv(
                    bitsPerKey * (this == SORT_KEYS ? summary.edgeCount() : summary.sourceCount()), Byte.SIZE);
        }
    }

    private final long[] firstKeys;
    /** The index of each partition's first word, and then the number of words. */
    private final int[] wordIndexes;

    private final MemorySegment words;

    private KeyFilter(long[] firstKeys, int[] wordIndexes, Memory memory) {
        this.firstKeys = firstKeys;
        this.wordIndexes = wordIndexes;
        words = memory.allocateUnshared((long) wordIndexes[firstKeys.length] * Long.BYTES);
    }

    static KeyFilter decode(ByteReader reader, Memory memory) {
        var firstKeys = new long[reader.readLength()];
        var wordIndexes = new int[firstKeys.length + 1];
        for (int index = 0; index < firstKeys.length; index++) {
            firstKeys[index] = reader.readLong();
            wordIndexes[index + 1] = reader.readVarint32();
        }
        var filter = new KeyFilter(firstKeys, wordIndexes, memory);
        for (int index = 0; index < wordIndexes[firstKeys.length]; index++) {
            filter.words.setAtIndex(JAVA_LONG, index, reader.readLong());
        }
        return filter;
    }

    /** Consumes what {@link #decode} would. */
    static void skipFilter(ByteReader reader) {
        int wordCount = 0;
        for (int count = reader.readLength(); count > 0; count--) {
            reader.readLong();
            wordCount = reader.readVarint32();
        }
        reader.skipBytes(wordCount * Long.BYTES);
    }

    boolean mayContainKey(long key) {
        long hash = HashCommon.murmurHash3(key);
        return findMissingBits(selectWordIndex(findPartition(key), hash), hash) == 0;
    }

    /**
     * Sets flag in those of flags[start, end) whose element of the ascending keys the filter accepts. The second loop has no branch that
     * depends on a word, so its cache misses overlap.
     */
    void flagKeys(long[] keys, int start, int end, long[] flags, long flag) {
        var selectedWords = new int[end - start];
        int partition = findPartition(keys[start]);
        for (int index = start; index < end; index++) {
            while (partition + 1 < firstKeys.length && firstKeys[partition + 1] <= keys[index]) {
                partition++;
            }
            selectedWords[index - start] = selectWordIndex(partition, HashCommon.murmurHash3(keys[index]));
        }
        for (int index = start; index < end; index++) {
            long missingBits = findMissingBits(selectedWords[index - start], HashCommon.murmurHash3(keys[index]));
            flags[index] |= flag & ~((missingBits | -missingBits) >> (Long.SIZE - 1));
        }
    }

    /** A key before the first partition is tested in that one. */
    private int findPartition(long key) {
        int match = Arrays.binarySearch(firstKeys, key);
        return Math.max(0, match >= 0 ? match : -match - 2);
    }

    private int selectWordIndex(int partition, long hash) {
        int start = wordIndexes[partition];
        return start + selectWord(hash, wordIndexes[partition + 1] - start);
    }

    private long findMissingBits(int wordIndex, long hash) {
        return computeMask(hash) & ~words.getAtIndex(JAVA_LONG, wordIndex);
    }

    private static int selectWord(long hash, int wordCount) {
        return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    private static long computeMask(long hash) {
        long mask = 0;
        for (int index = 0; index < MASK_BIT_COUNT; index++) {
            mask |= 1L << (hash >>> (6 * index)); // A long shift uses the low 6 bits of its distance.
        }
        return mask;
    }

    /** Receives distinct keys in ascending order. */
    static final class Builder {
        private final int bitsPerKey;
        private final LongArrayList pendingHashes = new LongArrayList();
        private final LongArrayList firstKeys = new LongArrayList();
        private final IntArrayList wordIndexes = IntArrayList.of(0);
        private final List<long[]> partitions = new ArrayList<>();

        Builder(Kind kind) {
            bitsPerKey = kind.bitsPerKey;
        }

        /** Returns a hash of key with uniform bits. */
        long addKey(long key) {
            if (pendingHashes.size() == KEYS_PER_PARTITION) {
                finishPartition();
            }
            if (pendingHashes.isEmpty()) {
                firstKeys.add(key);
            }
            long hash = HashCommon.murmurHash3(key);
            pendingHashes.add(hash);
            return hash;
        }

        /** Returns the size of the finished partitions. */
        long getByteCount() {
            return (long) wordIndexes.topInt() * Long.BYTES;
        }

        /** Writes what {@link KeyFilter#decode} consumes. Requires at least one key. */
        void writeFilter(ByteWriter writer) {
            finishPartition();
            writer.writeVarint(firstKeys.size());
            for (int index = 0; index < firstKeys.size(); index++) {
                writer.writeLong(firstKeys.getLong(index)).writeVarint(wordIndexes.getInt(index + 1));
            }
            for (long[] words : partitions) {
                for (long word : words) {
                    writer.writeLong(word);
                }
            }
            partitions.clear();
        }

        private void finishPartition() {
            var words = new long[Math.ceilDiv(pendingHashes.size() * bitsPerKey, Long.SIZE)];
            for (int index = 0; index < pendingHashes.size(); index++) {
                long hash = pendingHashes.getLong(index);
                words[selectWord(hash, words.length)] |= computeMask(hash);
            }
            partitions.add(words);
            wordIndexes.add(wordIndexes.topInt() + words.length);
            pendingHashes.clear();
        }
    }
}
