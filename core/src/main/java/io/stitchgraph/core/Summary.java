package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The totals of a component at a version.
 *
 * @param shards the shards with members. It has no history, so at an old version it may be a superset.
 */
public record Summary(long size, long bannedCount, ShardSet shards) implements StoredSummary {
    public void encode(ByteWriter writer) {
        shards.encode(writer.writeVarint(size).writeVarint(bannedCount));
    }

    public static Summary decode(ByteReader reader) {
        return new Summary(reader.readVarint(), reader.readVarint(), ShardSet.decode(reader));
    }
}
