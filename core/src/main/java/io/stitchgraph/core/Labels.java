package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A label identifies a component. It is a positive long: the component's home shard in the low 12 bits, and above
 * them a sequence number that counts from 1 for each home shard, so the home shard finds a label by array index.
 */
public final class Labels {
    /** The label of a node that does not exist. */
    public static final long NONE = 0;

    private static final int SHARD_BITS = Integer.numberOfTrailingZeros(Partitioner.MAX_SHARD_COUNT);

    private Labels() {}

    public static int getHomeShard(long label) {
        return (int) label & (Partitioner.MAX_SHARD_COUNT - 1);
    }

    /** Writes a sequence number for each home shard. */
    public static void encodeSequences(int[] sequences, ByteWriter writer) {
        writer.writeList(IntList.of(sequences), (sequence, out) -> out.writeVarint(sequence));
    }

    public static int[] decodeSequences(ByteReader reader) {
        return new IntArrayList(reader.readList(ByteReader::readVarint32)).toIntArray();
    }

    public static long createLabel(int homeShard, int sequence) {
        return (long) sequence << SHARD_BITS | homeShard;
    }

    public static long getSequence(long label) {
        return label >>> SHARD_BITS;
    }

    /** Returns the index of label in its home shard's arrays. */
    public static int getHomeIndex(long label) {
        return (int) getSequence(label) - 1;
    }

    /** Returns a decoded label, after checking that a cluster with shardCount shards can assign it. */
    public static long checkLabel(long label, int shardCount) {
        long sequence = getSequence(label);
        if (sequence < 1 || sequence > Integer.MAX_VALUE || getHomeShard(label) >= shardCount) {
            throw new CorruptDataException("label=" + label + " is invalid with shardCount=" + shardCount);
        }
        return label;
    }
}
