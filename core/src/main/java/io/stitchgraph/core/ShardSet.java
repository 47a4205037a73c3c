package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of shard ids. It stays encoded, because most sets only pass from one message to another. */
public final class ShardSet {
    public static final ShardSet EMPTY = new ShardSet(new byte[] {0});

    private static final byte SINGLETON_HEADER = 1 << 1;
    private static final byte BYTE_BITMAP_HEADER = 1 << 1 | 1;
    private static final int SINGLETON_COUNT = 128;

    /** The sets with an encoding of two bytes, which are all those of a small cluster: singletons, and then bitmaps. */
    private static final ShardSet[] SHORT_SETS = IntStream.range(0, SINGLETON_COUNT + 256)
            .mapToObj(index -> new ShardSet(
                    index < SINGLETON_COUNT
                            ? new byte[] {SINGLETON_HEADER, (byte) index}
                            : new byte[] {BYTE_BITMAP_HEADER, (byte) (index - SINGLETON_COUNT)}))
            .toArray(ShardSet[]::new);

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
        byte[] array = reader.getArray();
        if (array[offset] == SINGLETON_HEADER && array[offset + 1] >= 0) {
            return SHORT_SETS[array[offset + 1]];
        } else if (array[offset] == BYTE_BITMAP_HEADER) {
            return SHORT_SETS[SINGLETON_COUNT + Byte.toUnsignedInt(array[offset + 1])];
        }
        return new ShardSet(Arrays.copyOfRange(array, offset, reader.getPosition()));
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
