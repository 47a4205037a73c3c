package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a listing continues, on any server. The items of a shard have one order on every replica.
 *
 * @param listedCount the items on earlier pages
 * @param openShards the shards that are listed in part, in the order in which they continue
 * @param minUnopenedShardId no item of this shard or a later one has been listed; all others are open or exhausted
 */
public record ListingCursor(
        GroupRequest.Scan.Kind kind,
        long label,
        long version,
        long listedCount,
        List<OpenShard> openShards,
        int minUnopenedShardId) {
    public static final String INVALID_MESSAGE = "cursor is not a nextCursor of this call on this cluster";
    static final byte[] START = new byte[0];

    private static final int FORMAT_VERSION = 2;

    /** @param skipCount the items after position that were on earlier pages */
    record OpenShard(int shardId, byte[] position, int skipCount) {
        static OpenShard createAtStart(int shardId) {
            return new OpenShard(shardId, START, 0);
        }

        private static OpenShard decode(ByteReader reader, int shardCount) {
            return new OpenShard(
                    reader.readVarintBelow(shardCount),
                    reader.readBytes(),
                    reader.readVarintBelow(GroupRequest.Scan.MAX_LIMIT));
        }

        private void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeBytes(position).writeVarint(skipCount);
        }
    }

    /**
     * The keyed hash rejects a cursor that is damaged or was made with another hash seed. One that passes may still come
     * from an earlier cluster with the same configuration, so a contradiction with the graph is the client's error.
     */
    String format(Partitioner partitioner) {
        var writer = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarint(kind.ordinal())
                .writeVarint(label)
                .writeVarint(version);
        writer.writeVarint(listedCount).writeList(openShards, OpenShard::encode).writeVarint(minUnopenedShardId);
        return CursorText.format(writer, partitioner);
    }

    /** Returns null if text is not a cursor of this cluster. */
    static @Nullable ListingCursor parse(String text, Partitioner partitioner) {
        return CursorText.parse(text, partitioner, reader -> {
            if (reader.readByte() != FORMAT_VERSION) {
                return null;
            }
            var kind = GroupRequest.Scan.Kind.values()[reader.readVarintBelow(GroupRequest.Scan.Kind.values().length)];
            long label = reader.readVarint();
            long version = reader.readVarint();
            long listedCount = reader.readVarint();
            int shardCount = partitioner.getShardCount();
            List<OpenShard> openShards = reader.readList(shardReader -> OpenShard.decode(shardReader, shardCount));
            int minUnopenedShardId = reader.readVarintBelow(shardCount + 1);
            return label > 0 && Labels.getHomeShard(label) < shardCount
                    ? new ListingCursor(kind, label, version, listedCount, openShards, minUnopenedShardId)
                    : null;
        });
    }
}
