package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * How far an edge store has dropped what its removals hide. Both are versions of removals, or 0.
 *
 * @param startedVersion the files have every addition up to it, and may lack what the removals up to it hide
 * @param finishedVersion the store has neither the entries that the removals up to it hide, nor the rules that list keys
 */
record Retention(long startedVersion, long finishedVersion) {
    static final Retention NONE = new Retention(0, 0);

    static Retention decode(ByteReader reader) {
        return new Retention(reader.readVarint(), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(startedVersion).writeVarint(finishedVersion);
    }
}
