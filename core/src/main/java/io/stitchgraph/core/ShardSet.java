package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of shard ids. It stays encoded, because most sets only pass from one message to another. */
public final class ShardSet {
    public static final ShardSet EMPTY = new ShardSet(new byte[] {0});

    private final byte[] encoded;
    private volatile @Nullable MutableShardSet members;

    private ShardSet(byte[] encoded) {
        this.encoded = encoded;
    }

    public static ShardSet copyOf(MutableShardSet shards) {
        var writer = new ByteWriter();
        shards.encode(writer);
        return new ShardSet(writer.toByteArray());
    }

    /** Returns the smallest member that is at least fromShard, or -1. */
    public int getNextShard(int fromShard) {
        return decodeMembers().getNextShard(Math.max(fromShard, 0));
    }

    public void encode(ByteWriter writer) {
        writer.writeRaw(encoded, 0, encoded.length);
    }

    public static ShardSet decode(ByteReader reader) {
        int offset = reader.getPosition();
        MutableShardSet.skipEncoded(reader);
        return new ShardSet(Arrays.copyOfRange(reader.getArray(), offset, reader.getPosition()));
    }

    private MutableShardSet decodeMembers() {
        MutableShardSet result = members;
        if (result == null) {
            result = new MutableShardSet();
            result.addEncoded(encoded, 0);
            members = result;
        }
        return result;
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
