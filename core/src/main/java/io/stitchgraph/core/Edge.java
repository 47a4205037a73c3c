package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** An edge as validated UTF-8 bytes. The arrays are never modified. */
public record Edge(byte[] source, byte[] target, byte[] type) {
    public void encode(ByteWriter writer) {
        writer.writeBytes(source).writeBytes(target).writeBytes(type);
    }

    public static Edge decode(ByteReader reader) {
        return new Edge(reader.readBytes(), reader.readBytes(), reader.readBytes());
    }
}
