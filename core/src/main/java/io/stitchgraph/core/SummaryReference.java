package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * Where the totals of a heavy component are: in the last summary record up to version, among the deltas that shardId has in
 * that version's {@link SummaryRotation period}.
 */
public record SummaryReference(int shardId, long version, ShardSet shards) implements StoredSummary {
    public void encode(ByteWriter writer) {
        shards.encode(writer.writeVarint(shardId).writeVarint(version));
    }

    public static SummaryReference decode(ByteReader reader) {
        return new SummaryReference(reader.readVarint32(), reader.readVarint(), ShardSet.decode(reader));
    }
}
