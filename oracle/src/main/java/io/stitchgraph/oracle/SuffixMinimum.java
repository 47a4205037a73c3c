package io.stitchgraph.oracle;

import java.util.TreeMap;

/** Maps a bound to the lowest of the values that were added with a greater key, or to Long.MAX_VALUE. */
final class SuffixMinimum {
    /** Values increase strictly with keys. */
    private final TreeMap<Long, Long> values = new TreeMap<>();

    void addValue(long key, long value) {
        if (value < getMinimumAfter(key - 1)) {
            values.put(key, value);
            var earlier = values.headMap(key, false);
            while (!earlier.isEmpty() && earlier.lastEntry().getValue() >= value) {
                earlier.pollLastEntry();
            }
        }
    }

    long getMinimumAfter(long bound) {
        var entry = values.higherEntry(bound);
        return entry == null ? Long.MAX_VALUE : entry.getValue();
    }
}
