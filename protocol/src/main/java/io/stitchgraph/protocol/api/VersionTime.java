package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A version, and a time by which it had been committed. */
public record VersionTime(long version, long epochMillis) {
    /** The versions of one interval of this length share a time. */
    public static final long RESOLUTION_MILLIS = 100;

    public static VersionTime decode(ByteReader reader) {
        return new VersionTime(reader.readVarint(), reader.readVarint());
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(version).writeVarint(epochMillis);
    }
}
