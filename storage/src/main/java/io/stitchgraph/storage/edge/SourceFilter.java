package io.stitchgraph.storage.edge;

/**
 * A Bloom filter of source hashes on the heap, with all bits of a hash in one word. The word index grows with the hash, so that
 * filling or probing it in run order accesses memory sequentially.
 */
final class SourceFilter {
    private static final int SOURCES_PER_WORD = 6;
    private static final int MAX_WORD_COUNT = 1 << 19;

    /** The length is a power of two. */
    private final long[] words;

    SourceFilter(long expectedSourceCount) {
        words = new long[computeWordCount(expectedSourceCount)];
    }

    void addSource(int sourceHash) {
        words[getWordIndex(sourceHash)] |= computeMask(sourceHash);
    }

    boolean mayContainSource(int sourceHash) {
        long mask = computeMask(sourceHash);
        return (words[getWordIndex(sourceHash)] & mask) == mask;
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
