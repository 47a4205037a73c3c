package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Immutable edges in one array, in the encoding of {@link Edge#encode}, which is also that of a shard's log. A parser
 * builds the list, and the gateway reads its keys in place. {@link #get} copies an edge, and is for rare paths.
 */
public final class EdgeList extends AbstractList<Edge> implements RandomAccess {
    private final byte[] array;

    /** Edge i occupies the bytes from element firstIndex + i to the next element. */
    private final int[] offsets;

    private final int firstIndex;
    private final int size;

    private EdgeList(byte[] array, int[] offsets, int firstIndex, int size) {
        this.array = array;
        this.offsets = offsets;
        this.firstIndex = firstIndex;
        this.size = size;
    }

    /** Returns edges itself if it is an EdgeList. */
    public static EdgeList copyOf(List<Edge> edges) {
        if (edges instanceof EdgeList list) {
            return list;
        }
        var builder = new Builder(0);
        edges.forEach(builder::addEdge);
        return builder.build();
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the offset in {@link #getArray} of the edge at index, or of the list's end if index is its size. */
    public int getOffset(int index) {
        return offsets[firstIndex + Objects.checkIndex(index, size + 1)];
    }

    public int getByteCount() {
        return offsets[firstIndex + size] - offsets[firstIndex];
    }

    /** Returns the encoded size of the edge at index. */
    public int countBytes(int index) {
        return getOffset(index + 1) - getOffset(index);
    }

    public ByteReader openReader() {
        return new ByteReader(array, offsets[firstIndex], getByteCount());
    }

    @Override
    public Edge get(int index) {
        int offset = getOffset(Objects.checkIndex(index, size));
        return Edge.decode(new ByteReader(array, offset, getOffset(index + 1) - offset));
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public EdgeList subList(int fromIndex, int toIndex) {
        Objects.checkFromToIndex(fromIndex, toIndex, size);
        return new EdgeList(array, offsets, firstIndex + fromIndex, toIndex - fromIndex);
    }

    /** Collects the edges of one list. */
    public static final class Builder {
        private final ByteWriter writer;
        private int[] offsets = new int[6];
        private int size;

        public Builder(int expectedByteCount) {
            writer = new ByteWriter(expectedByteCount);
        }

        public int getSize() {
            return size;
        }

        /** Takes the source, the target and then the type of the next edge. The type ends it. */
        public Builder addKey(byte[] source, int offset, int length) {
            writer.writeBytes(source, offset, length);
            return this;
        }

        public void addType(byte[] source, int offset, int length) {
            writer.writeBytes(source, offset, length);
            finishEdge();
        }

        public void addEdge(Edge edge) {
            edge.encode(writer);
            finishEdge();
        }

        public EdgeList build() {
            return new EdgeList(writer.getArray(), offsets, 0, size);
        }

        private void finishEdge() {
            if (++size == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * size);
            }
            offsets[size] = writer.getLength();
        }
    }
}
