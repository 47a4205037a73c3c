package io.stitchgraph.protocol.job.model;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** The server of one worker, and the shard that it works on. A worker's id is the index of its assignment. */
public record Assignment(int shardId, int serverId) {
    public static Assignment decode(ByteReader reader) {
        return new Assignment(reader.readVarint32(), reader.readVarint32());
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(shardId).writeVarint(serverId);
    }
}
