package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A node that has no edge and no ban change, with the version that created it. */
public record BareNode(byte[] key, long version) {
    public void encode(ByteWriter writer) {
        writer.writeBytes(key).writeVarint(version);
    }

    public static BareNode decode(ByteReader reader) {
        return new BareNode(reader.readBytes(), reader.readVarint());
    }
}
