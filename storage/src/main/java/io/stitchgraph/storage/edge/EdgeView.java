package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import java.util.Arrays;

/**
 * A reusable view of one edge inside an array, and the definition of the store's edge order.
 *
 * <p>Edges are ordered by sort key, then by source, target and type. The high half of the sort key is the source's
 * hash, which keeps a source's edges together. The low half hashes the target and type, so that one long comparison
 * orders nearly any two edges, even those of a hub. The order is part of the file and position formats.
 */
class EdgeView {
    static final byte[] EMPTY = {};

    long sortKey;
    long version;
    byte[] array = EMPTY;
    int sourceOffset;
    int sourceLength;
    int targetOffset;
    int targetLength;
    int typeOffset;
    int typeLength;

    /** Returns the part of a key's hash that is uniform within a shard, or the same part of a sort key. */
    static int getSourceHash(long hashOrSortKey) {
        return (int) (hashOrSortKey >> Integer.SIZE);
    }

    static long computeSortKey(int sourceHash, long targetHash, long typeHash) {
        return (long) sourceHash << Integer.SIZE | ((targetHash >>> Integer.SIZE) ^ (typeHash & 0xFFFFFFFFL));
    }

    static long getMinSortKey(int sourceHash) {
        return (long) sourceHash << Integer.SIZE;
    }

    static long getMaxSortKey(int sourceHash) {
        return getMinSortKey(sourceHash) | 0xFFFFFFFFL;
    }

    /** Returns a view that precedes every edge with sourceHash and follows every edge with a lower one. */
    static EdgeView createLowerBound(int sourceHash) {
        var bound = new EdgeView();
        bound.sortKey = getMinSortKey(sourceHash);
        return bound;
    }

    /** Consumes one {@link Edge#encode} record. Does not change sortKey or version. */
    final void parseRecord(ByteReader reader) {
        array = reader.getArray();
        sourceLength = reader.readLength();
        sourceOffset = reader.skipBytes(sourceLength);
        targetLength = reader.readLength();
        targetOffset = reader.skipBytes(targetLength);
        typeLength = reader.readLength();
        typeOffset = reader.skipBytes(typeLength);
    }

    final void updateSortKey(int sourceHash, Partitioner partitioner) {
        sortKey = computeSortKey(
                sourceHash,
                partitioner.hashKey(array, targetOffset, targetLength),
                partitioner.hashKey(array, typeOffset, typeLength));
    }

    /** Ignores the versions. */
    final int compareEdge(EdgeView other) {
        int order = Long.compare(sortKey, other.sortKey);
        if (order == 0) {
            order = compareField(sourceOffset, sourceLength, other.array, other.sourceOffset, other.sourceLength);
        }
        if (order == 0) {
            order = compareField(targetOffset, targetLength, other.array, other.targetOffset, other.targetLength);
        }
        if (order == 0) {
            order = compareField(typeOffset, typeLength, other.array, other.typeOffset, other.typeLength);
        }
        return order;
    }

    final boolean hasSource(byte[] other, int offset, int length) {
        return Arrays.equals(array, sourceOffset, sourceOffset + sourceLength, other, offset, offset + length);
    }

    final VersionedEdge copyEdge() {
        var edge = new Edge(
                Arrays.copyOfRange(array, sourceOffset, sourceOffset + sourceLength),
                Arrays.copyOfRange(array, targetOffset, targetOffset + targetLength),
                Arrays.copyOfRange(array, typeOffset, typeOffset + typeLength));
        return new VersionedEdge(edge, version);
    }

    private int compareField(int offset, int length, byte[] other, int otherOffset, int otherLength) {
        return Arrays.compareUnsigned(array, offset, offset + length, other, otherOffset, otherOffset + otherLength);
    }
}
