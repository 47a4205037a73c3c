package io.stitchgraph.storage.edge;

/** An immutable sequence of distinct edges in the order of {@link EdgeView}. Thread-safe. */
interface Run {
    boolean mayContainSource(int sourceHash);

    default boolean mayContainEdge(long sortKey) {
        return mayContainSource(EdgeView.getSourceHash(sortKey));
    }

    /**
     * Opens a cursor that reads at least readAheadBytes whenever it reads from disk. It may omit edges whose version
     * exceeds maxVersion.
     */
    RunCursor openCursor(int readAheadBytes, long maxVersion);

    /** Returns the same edges with versionOffset added to their versions. */
    Run shiftVersions(long versionOffset);
}
