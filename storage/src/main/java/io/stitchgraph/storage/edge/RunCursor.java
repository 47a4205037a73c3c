package io.stitchgraph.storage.edge;

import org.jspecify.annotations.Nullable;

/**
 * Iterates over one run. It views an edge while the last call returned true, and starts before the first edge. Both
 * methods throw {@link io.stitchgraph.platform.CorruptDataException} before they would expose damaged bytes.
 */
abstract class RunCursor extends EdgeView {
    /** The cursor may omit the entries that this skips. */
    @Nullable
    SkipFilter skipFilter;

    abstract boolean advanceEdge();

    /**
     * Moves to the first edge that does not precede bound. Until the next seek, the cursor may end at any edge whose
     * sort key exceeds maxSortKey.
     */
    abstract boolean seekEdge(EdgeView bound, long maxSortKey);

    /** Lets the cursor omit the entries whose versions are all below minVersion. */
    void setMinVersion(long minVersion) {}

    /** Lets the cursor omit reverse entries. */
    void skipReverseEntries() {}

    /** Returns whether the run has edge, which the cursor then views. */
    final boolean findEdge(EdgeView edge) {
        return seekEdge(edge, edge.sortKey) && compareEdge(edge) == 0;
    }

    /** Returns how many of the ascending sortKeys[0, count) are less than sortKey. */
    static int countLowerKeys(long[] sortKeys, int count, long sortKey) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sortKeys[middle] < sortKey) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
