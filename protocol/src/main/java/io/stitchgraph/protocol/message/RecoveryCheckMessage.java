package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** The messages with which a leader checks that its log lacks nothing that took effect. */
public sealed interface RecoveryCheckMessage extends Message {
    /** Tells a server why a group accepts no writes. It expires unless it is repeated. */
    record Suspension(int groupId, String reason) implements RecoveryCheckMessage {
        static Suspension decode(ByteReader reader) {
            return new Suspension(reader.readVarint32(), reader.readString());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(groupId).writeString(reason);
        }
    }

    /** Asks the root's leader for {@link Assignments}. */
    record FetchAssignments(int shardId) implements RecoveryCheckMessage {
        static FetchAssignments decode(ByteReader reader) {
            return new FetchAssignments(reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId);
        }
    }

    /** A shard's cut at the root, every assignment that the root still has for it, and the last delta block that it has dropped. */
    record Assignments(ShardUpdate update, long trimmedVersion) implements RecoveryCheckMessage {
        static Assignments decode(ByteReader reader) {
            return new Assignments(ShardUpdate.decode(reader), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            update.encode(writer);
            writer.writeVarint(trimmedVersion);
        }
    }

    /** Asks a shard's voter for its term. A verified voter returns a {@link TermAnswer}. */
    record TermQuery(int shardId, long nonce) implements RecoveryCheckMessage {
        static TermQuery decode(ByteReader reader) {
            return new TermQuery(reader.readVarint32(), reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeLong(nonce);
        }
    }

    record TermAnswer(int shardId, long nonce, long term) implements RecoveryCheckMessage {
        static TermAnswer decode(ByteReader reader) {
            return new TermAnswer(reader.readVarint32(), reader.readLong(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeLong(nonce).writeVarint(term);
        }
    }

    /** Asks a server for its {@link Positions}, and tells it a version at which it may read. */
    record FetchPositions(long rootVersion) implements RecoveryCheckMessage {
        static FetchPositions decode(ByteReader reader) {
            return new FetchPositions(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(rootVersion);
        }
    }

    /** The newest version that a server has seen, that of its root replica or 0, and the position of each shard replica. */
    record Positions(long latestVersion, long rootVersion, List<ShardPosition> shards) implements RecoveryCheckMessage {

        static Positions decode(ByteReader reader) {
            return new Positions(reader.readVarint(), reader.readVarint(), reader.readList(ShardPosition::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(latestVersion).writeVarint(rootVersion).writeList(shards, ShardPosition::encode);
        }
    }

    /**
     * One shard replica's position.
     *
     * @param isLoaded false while the labels are being loaded, so that version and the last block are unknown
     * @param isDiskStalled true while a read of the server's disk does not return, so that the load may never end
     * @param lastBlockChecksum the CRC32C of the deltas of lastBlockVersion
     * @param oldestVersion a retention has deleted this replica's earlier versions, or is deleting them
     */
    record ShardPosition(
            int shardId,
            boolean isLoaded,
            boolean isDiskStalled,
            boolean isLeader,
            long loggedCutIndex,
            long version,
            long lastBlockVersion,
            int lastBlockChecksum,
            HandoverPositions handover,
            long oldestVersion) {

        static ShardPosition decode(ByteReader reader) {
            return new ShardPosition(
                    reader.readVarint32(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readInt(),
                    HandoverPositions.decode(reader),
                    reader.readVarint());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(shardId)
                    .writeBoolean(isLoaded)
                    .writeBoolean(isDiskStalled)
                    .writeBoolean(isLeader);
            writer.writeVarint(loggedCutIndex).writeVarint(version);
            handover.encode(writer.writeVarint(lastBlockVersion).writeInt(lastBlockChecksum));
            writer.writeVarint(oldestVersion);
        }
    }
}
