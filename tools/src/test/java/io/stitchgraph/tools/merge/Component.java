package io.stitchgraph.tools.merge;

import io.stitchgraph.platform.ByteWriter;

/**
 * A light component of up to 8 nodes.
 *
 * @param shards from the lowest byte up, one more than each of its shard ids in ascending order, and then zeros
 */
record Component(long label, int size, long shards) {
    static final int MAX_SIZE = Long.BYTES;

    /** Writes its endpoint, with the summary. */
    void writeEndpoint(ByteWriter changes) {
        changes.writeVarint(label << 2 | 2).writeByte(size).writeByte(0);
        changes.writeByte((Long.BYTES - Long.numberOfLeadingZeros(shards) / Byte.SIZE) << 1);
        long previous = 0;
        for (long rest = shards; rest != 0; rest >>>= Byte.SIZE) {
            changes.writeVarint((rest & 0xFF) - previous - 1);
            previous = rest & 0xFF;
        }
    }

    /** Returns the sum of {@link DeltaChecker#hashShard} over the shards that are not among excludedShards. */
    static long hashShards(long shards, long excludedShards) {
        long sum = 0;
        for (long rest = shards; rest != 0; rest >>>= Byte.SIZE) {
            long differences = excludedShards ^ ((rest & 0xFF) * 0x0101_0101_0101_0101L);
            boolean isExcluded = ((differences - 0x0101_0101_0101_0101L) & ~differences & 0x8080_8080_8080_8080L) != 0;
            sum += isExcluded ? 0 : DeltaChecker.hashShard((int) (rest & 0xFF) - 1);
        }
        return sum;
    }
}
