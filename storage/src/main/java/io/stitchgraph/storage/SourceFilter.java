package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * A Bloom filter of source hashes, with all bits of a hash in one word. The word index grows with the hash, so that
 * filling or probing it in run order accesses memory sequentially. Its size is capped: a run with more sources than a
 * filter of that size could reject gets a one-word filter that accepts everything.
 */
final class SourceFilter {
    private static final int SOURCES_PER_WORD = 6;
    private static final int MAX_WORD_COUNT = 1 << 19;
    /** With more sources, a filter of MAX_WORD_COUNT words would accept over a quarter of the absent ones. */
    private static final long MAX_SOURCE_COUNT = 20L * MAX_WORD_COUNT;

    /** The length is a power of two. */
    private final long[] words;

    SourceFilter(long expectedSourceCount) {
        this(new long[computeWordCount(expectedSourceCount)]);
    }

    private SourceFilter(long[] words) {
        this.words = words;
    }

    void addSource(int sourceHash) {
        words[getWordIndex(sourceHash)] |= computeMask(sourceHash);
    }

    boolean mayContainSource(int sourceHash) {
        long mask = computeMask(sourceHash);
        return (words[getWordIndex(sourceHash)] & mask) == mask;
    }

    /** Returns a filter of the same sources that is no larger than sourceCount requires. */
    SourceFilter shrinkFilter(long sourceCount) {
        int wordCount = sourceCount > MAX_SOURCE_COUNT ? 1 : Math.min(words.length, computeWordCount(sourceCount));
        int shift = Integer.numberOfTrailingZeros(words.length / wordCount);
        var folded = new long[wordCount];
        for (int index = 0; index < words.length; index++) {
            folded[index >> shift] |= words[index];
        }
        return new SourceFilter(folded);
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(words.length);
        for (long word : words) {
            writer.writeLong(word);
        }
    }

    static SourceFilter decode(ByteReader reader) {
        var words = new long[reader.readLength()];
        for (int index = 0; index < words.length; index++) {
            words[index] = reader.readLong();
        }
        return new SourceFilter(words);
    }

    /** Maps sourceHash to an index below count, preserving the signed order. */
    static int scaleHash(int sourceHash, int count) {
        return (int) ((((long) sourceHash - Integer.MIN_VALUE) * count) >>> Integer.SIZE);
    }

    private int getWordIndex(int sourceHash) {
        return scaleHash(sourceHash, words.length);
    }

    private static int computeWordCount(long sourceCount) {
        return Integer.highestOneBit(Math.clamp(2 * sourceCount / SOURCES_PER_WORD, 1, MAX_WORD_COUNT));
    }

    private static long computeMask(int sourceHash) {
        long bits = sourceHash * 0x9E3779B97F4A7C15L;
        // A long shift uses the low 6 bits of its distance.
        return 1L << (bits >>> 58) | 1L << (bits >>> 52) | 1L << (bits >>> 46) | 1L << (bits >>> 40);
    }
}
