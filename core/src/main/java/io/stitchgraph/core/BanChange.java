package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A change of a node's ban state at a version. */
public record BanChange(byte[] node, boolean banned, long version) {
    public void encode(ByteWriter writer) {
        writer.writeBytes(node).writeBoolean(banned).writeVarint(version);
    }

    public static BanChange decode(ByteReader reader) {
        return new BanChange(reader.readBytes(), reader.readBoolean(), reader.readVarint());
    }
}
