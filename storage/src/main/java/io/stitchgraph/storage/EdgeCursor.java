package io.stitchgraph.storage;

/**
 * Reads distinct edges in ascending order of the signed high 32 bits of their source's hash. The edges of two sources
 * with equal bits interleave. It blocks, belongs to one thread at a time, and allocates nothing for each edge.
 */
public interface EdgeCursor {
    /** Moves to the next edge, or returns false at the end. */
    boolean advanceEdge();

    /** Returns the array that holds the fields of the current edge until the next {@link #advanceEdge}. */
    byte[] getArray();

    int getSourceOffset();

    int getSourceLength();

    int getTargetOffset();

    int getTargetLength();

    int getTypeOffset();

    int getTypeLength();

    long getVersion();

    /** Returns whether the source differs from that of the previous edge. */
    boolean isNewSource();
}
