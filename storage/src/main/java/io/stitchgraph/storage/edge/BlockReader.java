package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;

/** Gives access to the edges of one block of a run file at a time, in any order. Not thread-safe. */
interface BlockReader {
    /** Returns the number of edges in the verified block, whose array must have 8 bytes of padding. */
    int loadBlock(ByteReader block);

    /** Returns true only if an entry is a reverse entry, without decoding it. It may return false for one. */
    default boolean isKnownReverse(int index) {
        return false;
    }

    /** Returns the index of the first edge whose source hash is at least sourceHash, or a lower index. */
    default int findSource(int sourceHash) {
        return 0;
    }

    /** Sets all fields of view. They are valid until the next call, which must pass the same view. */
    void readEdge(int index, EdgeView view);
}
