package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ExportChunk;
import org.jspecify.annotations.Nullable;

/** Where a salvage continues among the origins. It begins with the salvaged shard, which may refuse it as a whole. */
record OriginPosition(int originId, byte[] logPosition) {
    static OriginPosition decode(ExportChunk.Position position) {
        var reader = new ByteReader(position.shardPosition());
        return reader.hasRemaining()
                ? new OriginPosition(reader.readVarint32(), reader.readBytes())
                : new OriginPosition(position.shardId(), new byte[0]);
    }

    /** Returns null after the last slice of the origin that precedes shardId. */
    byte @Nullable [] encodeNext(byte @Nullable [] nextLogPosition, int shardId, int shardCount) {
        if (nextLogPosition != null) {
            return new ByteWriter()
                    .writeVarint(originId)
                    .writeBytes(nextLogPosition)
                    .toByteArray();
        }
        int nextId = (originId + 1) % shardCount;
        return nextId == shardId
                ? null
                : new ByteWriter().writeVarint(nextId).writeBytes(new byte[0]).toByteArray();
    }
}
