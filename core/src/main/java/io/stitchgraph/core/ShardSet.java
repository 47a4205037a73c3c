package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of shard ids. */
public final class ShardSet {
    public static final ShardSet EMPTY = new ShardSet(new MutableShardSet());

    private final MutableShardSet members;

    private ShardSet(MutableShardSet members) {
        this.members = members;
    }

    public static ShardSet copyOf(MutableShardSet shards) {
        var members = new MutableShardSet();
        for (int shardId = shards.getNextShard(0); shardId >= 0; shardId = shards.getNextShard(shardId + 1)) {
            members.addShard(shardId);
        }
        return new ShardSet(members);
    }

    /** Returns the smallest member that is at least fromShard, or -1. */
    public int getNextShard(int fromShard) {
        return members.getNextShard(Math.max(fromShard, 0));
    }

    public void encode(ByteWriter writer) {
        members.encode(writer);
    }

    public static ShardSet decode(ByteReader reader) {
        var members = new MutableShardSet();
        members.addEncoded(reader);
        return new ShardSet(members);
    }

    int[] toArray() {
        return IntStream.iterate(getNextShard(0), shardId -> shardId >= 0, shardId -> getNextShard(shardId + 1))
                .toArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardSet otherSet && Arrays.equals(toArray(), otherSet.toArray());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(toArray());
    }

    @Override
    public String toString() {
        return Arrays.toString(toArray());
    }
}
