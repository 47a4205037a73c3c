package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one entry inside an array, and the definition of the store's order. A forward entry is an edge. A
 * reverse entry has the edge's target as its source and the other way around, and {@link #REVERSE_PREFIX} before its
 * type. An entry has one or more of the versions in which its edge was written.
 *
 * <p>Edges are ordered by sort key, then by source, target and type. The high half of the sort key is the source's
 * hash, which keeps a source's edges together. The low half hashes the target and type, so that one long comparison
 * orders nearly any two edges, even those of a hub. The order is part of the file and position formats.
 */
class EdgeView {
    static final byte[] EMPTY = {};

    /** No UTF-8 has this byte. */
    static final byte REVERSE_PREFIX = (byte) 0xFF;

    long sortKey;
    /** The lowest version. */
    long version;
    /** The other versions are the first laterCount of these, in ascending order. */
    long[] laterVersions = LongArrays.EMPTY_ARRAY;

    int laterCount;
    byte[] array = EMPTY;
    int sourceOffset;
    int sourceLength;
    int targetOffset;
    int targetLength;
    int typeOffset;
    int typeLength;

    /** The reader that has decoded the keys and still has them packed, or null. */
    @Nullable
    PackedBlockReader packedReader;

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

    /** Returns the forward entry of edge, with version 0. */
    static EdgeView createFor(Edge edge, Partitioner partitioner) {
        var record = new ByteWriter();
        edge.encode(record);
        var entry = new EdgeView();
        entry.parseRecord(new ByteReader(record.toByteArray()));
        entry.updateSortKey(partitioner);
        return entry;
    }

    /** Consumes one {@link Edge#encode} record. Does not change sortKey or version. */
    final void parseRecord(ByteReader reader) {
        array = reader.getArray();
        packedReader = null;
        sourceLength = reader.readLength();
        sourceOffset = reader.skipBytes(sourceLength);
        targetLength = reader.readLength();
        targetOffset = reader.skipBytes(targetLength);
        typeLength = reader.readLength();
        typeOffset = reader.skipBytes(typeLength);
    }

    final void writeRecord(ByteWriter writer) {
        writer.writeBytes(array, sourceOffset, sourceLength)
                .writeBytes(array, targetOffset, targetLength)
                .writeBytes(array, typeOffset, typeLength);
    }

    /** Writes the record of this forward entry's reverse entry. */
    final void writeReverseRecord(ByteWriter writer) {
        writer.writeBytes(array, targetOffset, targetLength)
                .writeBytes(array, sourceOffset, sourceLength)
                .writeVarint(typeLength + 1)
                .writeByte(REVERSE_PREFIX)
                .writeRaw(array, typeOffset, typeLength);
    }

    /** Consumes {@code sortKey:long version:long record laterCount:varint laterVersion:varint*}. */
    final void parseEntry(ByteReader reader) {
        sortKey = reader.readLong();
        version = reader.readLong();
        parseRecord(reader);
        setLaterCount(reader.readLength());
        for (int index = 0; index < laterCount; index++) {
            laterVersions[index] = reader.readVarint();
        }
    }

    /** Writes what {@link #parseEntry} consumes. */
    final void writeEntry(ByteWriter writer) {
        writeRecord(writer.writeLong(sortKey).writeLong(version));
        writeLaterVersions(writer);
    }

    final void writeLaterVersions(ByteWriter writer) {
        writer.writeVarint(laterCount);
        for (int index = 0; index < laterCount; index++) {
            writer.writeVarint(laterVersions[index]);
        }
    }

    final boolean isReverse() {
        return array[typeOffset] == REVERSE_PREFIX;
    }

    final boolean isSelfLoop() {
        return hasSource(array, targetOffset, targetLength);
    }

    /** Returns one of the 1 + laterCount versions, in ascending order. */
    final long getVersion(int index) {
        return index == 0 ? version : laterVersions[index - 1];
    }

    /** Keeps the first later versions, and leaves any further ones to the caller. */
    final void setLaterCount(int count) {
        if (count > laterVersions.length) {
            laterVersions = LongArrays.grow(laterVersions, count);
        }
        laterCount = count;
    }

    /** Does nothing if the entry has newVersion already. */
    final void addVersion(long newVersion) {
        long laterVersion = Math.max(version, newVersion);
        int index = -Arrays.binarySearch(laterVersions, 0, laterCount, laterVersion) - 1;
        if (newVersion != version && index >= 0) {
            version = Math.min(version, newVersion);
            setLaterCount(laterCount + 1);
            System.arraycopy(laterVersions, index, laterVersions, index + 1, laterCount - 1 - index);
            laterVersions[index] = laterVersion;
        }
    }

    final void shiftVersions(long versionOffset) {
        version += versionOffset;
        for (int index = 0; index < laterCount; index++) {
            laterVersions[index] += versionOffset;
        }
    }

    /** Computes the sort key from all three fields. */
    final void updateSortKey(Partitioner partitioner) {
        sortKey = computeSortKey(
                getSourceHash(partitioner.hashKey(array, sourceOffset, sourceLength)),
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

    /** Returns the edge as it was written, also for a reverse entry. */
    final Edge copyEdge() {
        byte[] source = Arrays.copyOfRange(array, sourceOffset, sourceOffset + sourceLength);
        byte[] target = Arrays.copyOfRange(array, targetOffset, targetOffset + targetLength);
        return isReverse()
                ? new Edge(target, source, Arrays.copyOfRange(array, typeOffset + 1, typeOffset + typeLength))
                : new Edge(source, target, Arrays.copyOfRange(array, typeOffset, typeOffset + typeLength));
    }

    private int compareField(int offset, int length, byte[] other, int otherOffset, int otherLength) {
        return Arrays.compareUnsigned(array, offset, offset + length, other, otherOffset, otherOffset + otherLength);
    }
}
