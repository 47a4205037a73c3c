package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/**
 * Reads distinct edges of an {@link EdgeSnapshot}, without allocating for each. It blocks, and one thread uses it at a
 * time. The getters are valid from a call of {@link #advanceEdge} that returned true until the next one.
 *
 * <p>Edges are ordered by the high 32 bits of their source's hash, as a signed number. So the edges of a source are
 * consecutive, except that they interleave with those of a source with the same 32 bits. The order
 * depends only on the edges.
 */
public interface EdgeCursor {
    /**
     * Moves to the next edge, or returns false at the end.
     *
     * @throws SnapshotUnavailableException if the remaining edges cannot be read; the store has been told of any damage
     */
    boolean advanceEdge();

    /** Returns whether the source differs from that of the previous edge, or this is the first one. */
    boolean isNewSource();

    /** Returns the array that holds the source, the target and the type. It must not be modified. */
    byte[] getArray();

    int getSourceOffset();

    int getSourceLength();

    int getTargetOffset();

    int getTargetLength();

    int getTypeOffset();

    int getTypeLength();

    default boolean isSelfLoop() {
        return Arrays.equals(
                getArray(),
                getSourceOffset(),
                getSourceOffset() + getSourceLength(),
                getArray(),
                getTargetOffset(),
                getTargetOffset() + getTargetLength());
    }

    /** Writes the record of the edge's reverse entry: see {@link EdgeBatch}. */
    void writeReverseRecord(ByteWriter writer);

    /** Returns the edge's first version since it was last absent, or 0 in a stage. */
    long getVersion();
}
