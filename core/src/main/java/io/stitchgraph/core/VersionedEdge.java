package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** An edge with the first version that contains it. */
public record VersionedEdge(Edge edge, long version) {
    public void encode(ByteWriter writer) {
        edge.encode(writer);
        writer.writeVarint(version);
    }

    public static VersionedEdge decode(ByteReader reader) {
        return new VersionedEdge(Edge.decode(reader), reader.readVarint());
    }
}
