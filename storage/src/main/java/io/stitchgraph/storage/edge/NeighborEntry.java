package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/**
 * A reusable view of one edge of a {@link Neighborhood}, as its node sees it. It is encoded as {@code neighbor:bytes
 * type:bytes version:varint}, and the type of an incoming edge has the prefix of a reverse entry.
 */
public final class NeighborEntry {
    private byte[] array = EdgeView.EMPTY;
    private int startOffset;
    private int keyOffset;
    private int keyLength;
    private int typeOffset;
    private int versionOffset;
    private int endOffset;
    private boolean isIncoming;
    private long version;

    /** Writes edge as its target sees it if isIncoming, and otherwise as its source does. */
    public static void writeEdge(Edge edge, boolean isIncoming, long version, ByteWriter writer) {
        writer.writeBytes(isIncoming ? edge.source() : edge.target())
                .writeVarint(edge.type().length + (isIncoming ? 1L : 0L));
        if (isIncoming) {
            writer.writeByte(EdgeView.REVERSE_PREFIX);
        }
        writer.writeRaw(edge.type(), 0, edge.type().length).writeVarint(version);
    }

    static void writeEntry(EdgeView entry, long firstVersion, ByteWriter writer) {
        writer.writeBytes(entry.array, entry.targetOffset, entry.targetLength)
                .writeBytes(entry.array, entry.typeOffset, entry.typeLength)
                .writeVarint(firstVersion);
    }

    /** Consumes one entry, and returns this view of it. */
    public NeighborEntry readEntry(ByteReader reader) {
        array = reader.getArray();
        startOffset = reader.getPosition();
        keyLength = reader.readLength();
        keyOffset = reader.skipBytes(keyLength);
        typeOffset = reader.skipBytes(reader.readLength());
        isIncoming = array[typeOffset] == EdgeView.REVERSE_PREFIX;
        typeOffset += isIncoming ? 1 : 0;
        versionOffset = reader.getPosition();
        version = reader.readVarint();
        endOffset = reader.getPosition();
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the offset of the neighbor's key. */
    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return keyLength;
    }

    /** Returns the edge's first version since it was last absent. */
    public long getVersion() {
        return version;
    }

    public boolean hasType(byte[] type) {
        return Arrays.equals(array, typeOffset, versionOffset, type, 0, type.length);
    }

    /** Returns a hash of what {@link #hasEdgeOf} compares. */
    public long hashEdge(Partitioner partitioner) {
        return partitioner.hashKey(array, startOffset, versionOffset - startOffset);
    }

    /** Returns true if two entries of one node differ at most in their versions. */
    public boolean hasEdgeOf(NeighborEntry other) {
        return Arrays.equals(array, startOffset, versionOffset, other.array, other.startOffset, other.versionOffset);
    }

    public void appendTo(ByteWriter writer) {
        writer.writeRaw(array, startOffset, endOffset - startOffset);
    }

    /** Returns the edge as it was written. nodeKey is the key of the node whose neighborhood has this entry. */
    public VersionedEdge copyEdge(byte[] nodeKey) {
        byte[] key = Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength);
        byte[] type = Arrays.copyOfRange(array, typeOffset, versionOffset);
        return new VersionedEdge(isIncoming ? new Edge(key, nodeKey, type) : new Edge(nodeKey, key, type), version);
    }
}
