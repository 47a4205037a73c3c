package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of one shard's delta stream. The blocks are all that the shard has in (baseVersion, version], so a replica
 * that has applied baseVersion can advance to version.
 *
 * @param cutIndex at least the shard's cut at version, or {@link #UNKNOWN_CUT}
 */
public record ShardUpdate(
        int shardId,
        long baseVersion,
        long version,
        long cutIndex,
        List<DeltaBlock> blocks,
        List<VersionAssignment> assignments)
        implements Message {
    public static final long UNKNOWN_CUT = -1;
    public static final int FETCH_BYTES = 256 << 10;
    public static final int MAX_FETCH_BYTES = 2 << 20;

    /** Returns the answer to a fetch: a prefix of about maxBytes of the given blocks that follow afterVersion. */
    public static ShardUpdate createPrefix(
            int shardId,
            long afterVersion,
            Iterable<DeltaBlock> blocks,
            long lastVersion,
            long cutIndex,
            int maxBytes) {
        List<DeltaBlock> prefix = new ArrayList<>();
        int byteCount = 0;
        for (DeltaBlock block : blocks) {
            if (byteCount >= maxBytes) {
                return new ShardUpdate(shardId, afterVersion, prefix.getLast().version(), cutIndex, prefix, List.of());
            }
            if (block.version() > afterVersion) {
                prefix.add(block);
                byteCount += block.deltas().length;
            }
        }
        return new ShardUpdate(shardId, afterVersion, lastVersion, cutIndex, prefix, List.of());
    }

    static ShardUpdate decode(ByteReader reader) {
        return new ShardUpdate(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint() - 1,
                reader.readList(DeltaBlock::decode),
                reader.readList(VersionAssignment::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
        writer.writeVarint(shardId)
                .writeVarint(baseVersion)
                .writeVarint(version)
                .writeVarint(cutIndex + 1);
        writer.writeList(blocks, DeltaBlock::encode).writeList(assignments, VersionAssignment::encode);
    }

    /** Returns whether the deltas fill at least half of {@link #FETCH_BYTES}. */
    public boolean isLarge() {
        return blocks.stream().mapToLong(block -> block.deltas().length).sum() >= FETCH_BYTES / 2;
    }

    /** Returns the deltas up to maxVersion. */
    public ShardUpdate truncateAt(long maxVersion) {
        List<DeltaBlock> prefix =
                blocks.stream().filter(block -> block.version() <= maxVersion).toList();
        return new ShardUpdate(shardId, baseVersion, Math.min(version, maxVersion), UNKNOWN_CUT, prefix, List.of());
    }

    /** Returns an update that only tells a replica where the stream stands. */
    public ShardUpdate toPosition() {
        long lastBlockVersion =
                blocks.isEmpty() ? baseVersion : blocks.getLast().version();
        return new ShardUpdate(shardId, lastBlockVersion, version, cutIndex, List.of(), List.of());
    }
}
