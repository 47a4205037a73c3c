package io.stitchgraph.storage;

import java.util.Arrays;

/**
 * Iterates over one run. It views an edge while the last call returned true, and starts before the first edge. Both
 * methods throw {@link io.stitchgraph.platform.CorruptDataException} before they would expose damaged bytes.
 */
abstract class RunCursor extends EdgeView {
    abstract boolean advanceEdge();

    /** Moves to the first edge that does not precede bound. */
    abstract boolean seekEdge(EdgeView bound);

    /** Returns how many of the ascending sortKeys[0, count) are less than sortKey. */
    static int countLowerKeys(long[] sortKeys, int count, long sortKey) {
        int match = Arrays.binarySearch(sortKeys, 0, count, sortKey);
        int index = match >= 0 ? match : -match - 1;
        while (index > 0 && sortKeys[index - 1] == sortKey) {
            index--;
        }
        return index;
    }
}
