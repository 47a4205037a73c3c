package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Comparator;

/**
 * A position in the change feed, whose events are ordered by version, shard and index in that shard's deltas. It follows
 * every event up to afterVersion, and of the next version those of the shards below shardId and skipCount of that shard's.
 */
public record FeedPosition(long afterVersion, int shardId, int skipCount) implements Comparable<FeedPosition> {
    private static final Comparator<FeedPosition> ORDER = Comparator.comparingLong(FeedPosition::afterVersion)
            .thenComparingInt(FeedPosition::shardId)
            .thenComparingInt(FeedPosition::skipCount);

    public static FeedPosition createAfter(long version) {
        return new FeedPosition(version, 0, 0);
    }

    public static FeedPosition decode(ByteReader reader) {
        return new FeedPosition(reader.readVarint(), reader.readVarint32(), reader.readVarint32());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeVarint(afterVersion).writeVarint(shardId).writeVarint(skipCount);
    }

    public boolean isInsideVersion() {
        return shardId > 0 || skipCount > 0;
    }

    /** Returns the first position of otherShardId that does not precede this one. */
    public FeedPosition moveToShard(int otherShardId) {
        return otherShardId == shardId
                ? this
                : new FeedPosition(otherShardId < shardId ? afterVersion + 1 : afterVersion, otherShardId, 0);
    }

    @Override
    public int compareTo(FeedPosition other) {
        return ORDER.compare(this, other);
    }
}
