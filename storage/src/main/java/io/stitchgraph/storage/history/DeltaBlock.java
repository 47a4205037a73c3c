package io.stitchgraph.storage.history;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;

/** The encoded deltas of one shard at one version. The array is never modified. */
public record DeltaBlock(long version, byte[] deltas) {
    public int computeChecksum() {
        return CheckedFiles.computeChecksum(deltas, 0, deltas.length);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(version).writeBytes(deltas);
    }

    public static DeltaBlock decode(ByteReader reader) {
        return new DeltaBlock(reader.readVarint(), reader.readBytes());
    }
}
