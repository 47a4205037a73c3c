package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A vertex id has the id of its owning worker in the low 12 bits, and above them a dense index on that worker. */
public final class Vertices {
    private static final int OWNER_BITS = Integer.numberOfTrailingZeros(Partitioner.MAX_SHARD_COUNT);

    private Vertices() {}

    public static long createVertex(int ownerId, int index) {
        return (long) index << OWNER_BITS | ownerId;
    }

    public static int getOwner(long vertex) {
        return (int) vertex & (Partitioner.MAX_SHARD_COUNT - 1);
    }

    public static int getIndex(long vertex) {
        return (int) (vertex >>> OWNER_BITS);
    }

    /** Writes only as many bits of the owner as workerCount needs. */
    static void writeVertex(ByteWriter writer, long vertex, int workerCount) {
        writer.writeVarint(vertex >>> OWNER_BITS << countOwnerBits(workerCount) | getOwner(vertex));
    }

    static long readVertex(ByteReader reader, int workerCount) {
        long value = reader.readVarint();
        int ownerBits = countOwnerBits(workerCount);
        return value >>> ownerBits << OWNER_BITS | (value & ((1 << ownerBits) - 1));
    }

    private static int countOwnerBits(int workerCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(workerCount - 1);
    }
}
