package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A change of a node's ban state at a version, or a ban of a banned node with a new note. */
public record BanChange(byte[] node, boolean banned, long version, BanNote note) {
    public BanChange(byte[] node, boolean banned, long version) {
        this(node, banned, version, BanNote.NONE);
    }

    public void encode(ByteWriter writer) {
        note.encode(writer.writeBytes(node).writeBoolean(banned).writeVarint(version));
    }

    public static BanChange decode(ByteReader reader) {
        return new BanChange(reader.readBytes(), reader.readBoolean(), reader.readVarint(), BanNote.decode(reader));
    }
}
