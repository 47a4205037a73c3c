package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The reads of the builder of the ball filter, which any replica answers. They name nodes by their {@code
 * Partitioner.getFingerprint}, and concern every key of the shard that has it. They need cluster version 7.
 */
public sealed interface BallRequest extends GroupRequest {
    long version();

    /** Returns the first version that a retention must have kept. */
    default long getOldestVersion() {
        return version();
    }

    /** Like {@link GroupRequest.Scan#RETRY_NANOS}. */
    default long getRetryNanos() {
        return GroupRequest.Scan.RETRY_NANOS;
    }

    /**
     * Lists the nodes that were banned in (afterVersion, version], unless a removal has followed by then. From afterVersion 0 it
     * lists only those that are banned at version. The response is {@link BannedNodes}.
     */
    record ListBans(long afterVersion, long version, byte[] position) implements BallRequest {
        static ListBans decode(ByteReader reader) {
            return new ListBans(reader.readVarint(), reader.readVarint(), reader.readBytes());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(afterVersion).writeVarint(version).writeBytes(position);
        }
    }

    /** nextPosition is empty after the last page. */
    record BannedNodes(IntList fingerprints, byte[] nextPosition) {
        public static BannedNodes decode(ByteReader reader) {
            return new BannedNodes(readFingerprints(reader), reader.readBytes());
        }

        public void encode(ByteWriter writer) {
            writeFingerprints(fingerprints, writer);
            writer.writeBytes(nextPosition);
        }
    }

    /**
     * Asks which nodes have gained or lost edges in (afterVersion, version]. The response is {@link ChangedNodes}.
     *
     * @param acceptsGap false if a replica whose list begins after afterVersion must refuse, so that another one answers
     */
    record ListChanges(long afterVersion, long version, boolean acceptsGap) implements BallRequest {
        static ListChanges decode(ByteReader reader) {
            return new ListChanges(reader.readVarint(), reader.readVarint(), reader.readBoolean());
        }

        @Override
        public long getOldestVersion() {
            return afterVersion;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(afterVersion).writeVarint(version).writeBoolean(acceptsGap);
        }
    }

    /**
     * The changes up to endVersion, which may precede the request's version. The lists may have repeats and unchanged nodes.
     *
     * @param minAfterVersion the lists are incomplete if this exceeds the request's afterVersion
     * @param extendedNodes those that have gained an edge
     * @param reducedNodes the ends of the edges that a removal has listed
     * @param removedNodes those that a removal has listed
     * @param hasUnlistedRemoval true if any node may have lost edges, as in an expiry
     */
    record ChangedNodes(
            long minAfterVersion,
            long endVersion,
            IntList extendedNodes,
            IntList reducedNodes,
            IntList removedNodes,
            boolean hasUnlistedRemoval) {
        public static ChangedNodes decode(ByteReader reader) {
            return new ChangedNodes(
                    reader.readVarint(),
                    reader.readVarint(),
                    readFingerprints(reader),
                    readFingerprints(reader),
                    readFingerprints(reader),
                    reader.readBoolean());
        }

        public void encode(ByteWriter writer) {
            writer.writeVarint(minAfterVersion).writeVarint(endVersion);
            writeFingerprints(extendedNodes, writer);
            writeFingerprints(reducedNodes, writer);
            writeFingerprints(removedNodes, writer);
            writer.writeBoolean(hasUnlistedRemoval);
        }
    }

    /** The rest of the edges of the node with key. */
    record NextPage(int fingerprint, byte[] key, byte[] position) {
        public static NextPage decode(ByteReader reader) {
            return new NextPage(reader.readInt(), reader.readBytes(), reader.readBytes());
        }

        public void encode(ByteWriter writer) {
            writer.writeInt(fingerprint).writeBytes(key).writeBytes(position);
        }
    }

    /**
     * Reads the neighbors of the nodes that have at most maxDegree edges at degreeVersion. The response has, for each key and each of
     * nextPages, {@code fingerprint:int isHub:boolean}, and unless it is a hub {@code count:varint (shardId:varint fingerprint:int){count}
     * hasNext:boolean [NextPage]}. A response whose value is not 0 has only a string that says why they cannot be read yet.
     *
     * @param afterVersion only the edges of version whose first version is later are listed. If it equals version, none are read.
     */
    record Expand(
            long version,
            long afterVersion,
            long degreeVersion,
            long maxDegree,
            IntList fingerprints,
            List<NextPage> nextPages)
            implements BallRequest {
        /** Several times the cost of a node that is not cached, so that a large batch is not read on two replicas. */
        private static final long NANOS_PER_NODE = 600_000;

        static Expand decode(ByteReader reader) {
            return new Expand(
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    readFingerprints(reader),
                    reader.readList(NextPage::decode));
        }

        @Override
        public long getOldestVersion() {
            return degreeVersion;
        }

        @Override
        public long getRetryNanos() {
            return GroupRequest.Scan.RETRY_NANOS + NANOS_PER_NODE * fingerprints.size();
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(version).writeVarint(afterVersion);
            writeFingerprints(fingerprints, writer.writeVarint(degreeVersion).writeVarint(maxDegree));
            writer.writeList(nextPages, NextPage::encode);
        }
    }

    private static IntList readFingerprints(ByteReader reader) {
        int count = reader.readLength();
        IntList fingerprints = new IntArrayList(count);
        for (int index = 0; index < count; index++) {
            fingerprints.add(reader.readInt());
        }
        return fingerprints;
    }

    private static void writeFingerprints(IntList fingerprints, ByteWriter writer) {
        writer.writeVarint(fingerprints.size());
        fingerprints.forEach(writer::writeInt);
    }
}
