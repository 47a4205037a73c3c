package io.stitchgraph.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * A Bloom filter of the sort keys of one run file, in memory only. It accepts about 1% of the absent edges. All bits of
 * an edge are in one word. The words of one source lie in a window whose position grows with the source's hash, so that
 * filling the filter in run order stays in the cache, and a hub saturates only its own window.
 */
final class EdgeFilter {
    private static final int BITS_PER_EDGE = 12;
    private static final int MASK_BIT_COUNT = 5;
    private static final int MAX_WINDOW_WORDS = 1024;

    /** A word has about 22 bits set. With this many, it accepts over a third of the absent edges. */
    private static final int SATURATED_BIT_COUNT = 52;

    private final MemorySegment words;
    private final int windowWords;
    private final int windowCount;

    EdgeFilter(long maxEdgeCount, Memory memory) {
        int wordCount = Math.clamp(maxEdgeCount * BITS_PER_EDGE / Long.SIZE, 1, Integer.MAX_VALUE);
        windowWords = Math.min(MAX_WINDOW_WORDS, Integer.highestOneBit(wordCount));
        windowCount = wordCount - windowWords + 1;
        words = memory.allocate((long) wordCount * Long.BYTES);
    }

    void addEdge(long sortKey) {
        long bits = mixBits(sortKey);
        long index = getWordIndex(sortKey, bits);
        words.setAtIndex(JAVA_LONG, index, words.getAtIndex(JAVA_LONG, index) | computeMask(bits));
    }

    /** A saturated word would accept every edge of its hub, so it accepts none. Those edges are written again. */
    boolean mayContainEdge(long sortKey) {
        long bits = mixBits(sortKey);
        long mask = computeMask(bits);
        long word = words.getAtIndex(JAVA_LONG, getWordIndex(sortKey, bits));
        return (word & mask) == mask && Long.bitCount(word) < SATURATED_BIT_COUNT;
    }

    private long getWordIndex(long sortKey, long bits) {
        return SourceFilter.scaleHash(EdgeView.getSourceHash(sortKey), windowCount)
                + ((bits >>> 24) & (windowWords - 1));
    }

    private static long mixBits(long sortKey) {
        return (sortKey ^ (sortKey >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
    }

    private static long computeMask(long bits) {
        long mask = 0;
        for (int index = 1; index <= MASK_BIT_COUNT; index++) {
            mask |= 1L << (bits >>> (Long.SIZE - 6 * index)); // A long shift uses the low 6 bits of its distance.
        }
        return mask;
    }
}
