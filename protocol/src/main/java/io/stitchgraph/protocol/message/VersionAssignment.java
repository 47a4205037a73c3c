package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The root's decision on the shard log entries in (fromIndex, toIndex].
 *
 * @param term the term of the entry at toIndex
 * @param version the version that contains the entries, or {@link #EXPIRED}
 */
public record VersionAssignment(long fromIndex, long toIndex, long term, long version) {
    public static final long EXPIRED = 0;

    public static VersionAssignment decode(ByteReader reader) {
        return new VersionAssignment(
                reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(fromIndex).writeVarint(toIndex).writeVarint(term).writeVarint(version);
    }
}
