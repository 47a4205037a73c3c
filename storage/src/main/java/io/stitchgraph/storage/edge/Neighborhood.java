package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/**
 * A page of the edges of one node in both directions, in an order that depends only on the edges.
 *
 * @param degree the number of the node's distinct edges from the request's position on, or maxDegree + 1 if there are more.
 *     With {@link #NO_MAX_DEGREE} it counts only the page.
 * @param entries a sequence of {@link NeighborEntry}, which is empty if degree exceeds maxDegree
 * @param nextPosition the position of the next page, or empty if there is none
 */
public record Neighborhood(long degree, ByteReader entries, byte[] nextPosition) {
    public static final long NO_MAX_DEGREE = Long.MAX_VALUE;

    /**
     * Appends the request for one node to those of {@link EdgeStore#readNeighborhoods}.
     *
     * @param pageBytes the page ends with the entry that reaches this size. With 0 only the degree is read.
     * @param position empty, or the nextPosition of the previous page
     */
    public static void writeRequest(byte[] key, long maxDegree, int pageBytes, byte[] position, ByteWriter requests) {
        requests.writeBytes(key)
                .writeVarint(maxDegree == NO_MAX_DEGREE ? 0 : maxDegree + 1)
                .writeVarint(pageBytes)
                .writeBytes(position);
    }

    /** Returns the position from which the neighborhood of the source of edge begins with edge, if that is stored. */
    public static byte[] createPosition(Edge edge, Partitioner partitioner) {
        var record = new ByteWriter();
        edge.encode(record);
        var bound = new EdgeView();
        bound.parseRecord(new ByteReader(record.toByteArray()));
        bound.updateSortKey(partitioner);
        return Positions.encodePosition(bound);
    }

    /** Returns the page of a node with more than maxDegree edges. */
    public static Neighborhood createForHub(long maxDegree) {
        return new Neighborhood(maxDegree + 1, new ByteReader(EdgeView.EMPTY), EdgeView.EMPTY);
    }

    /** Returns this page with an array of its own. */
    public Neighborhood copy() {
        int offset = entries.getPosition();
        return new Neighborhood(
                degree,
                new ByteReader(Arrays.copyOfRange(entries.getArray(), offset, offset + entries.getRemaining())),
                nextPosition);
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(degree)
                .writeBytes(entries.getArray(), entries.getPosition(), entries.getRemaining())
                .writeBytes(nextPosition);
    }

    public static Neighborhood decode(ByteReader reader) {
        return new Neighborhood(reader.readVarint(), reader.readSlice(), reader.readBytes());
    }
}
