package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A node with its label and ban state at some version. */
public record LabeledNode(byte[] key, long label, boolean banned) {
    public void encode(ByteWriter writer) {
        writer.writeBytes(key).writeVarint(label).writeBoolean(banned);
    }

    public static LabeledNode decode(ByteReader reader) {
        return new LabeledNode(reader.readBytes(), reader.readVarint(), reader.readBoolean());
    }
}
