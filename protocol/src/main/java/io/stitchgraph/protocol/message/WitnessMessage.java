package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import java.util.List;

/** The messages with which the root, as a witness, stands in for a shard's silent replica. */
public sealed interface WitnessMessage extends Message {
    int shardId();

    /** What a replica needs from the root. */
    enum Need {
        /** It has no verified majority. It asks for a {@link Grant} unless its nonce is 0. */
        EVIDENCE,
        /** It leads a term below the fence. */
        TERM,
        /** It has committed entries that the leader lacks. */
        REJOIN
    }

    /**
     * A replica's statement of what its disk holds. It is repeated while the need lasts.
     *
     * @param last the end of a voter's log
     * @param voters those of the newest membership in the log
     * @param loggedCutIndex the log, committed or not, holds the assignments up to this index
     * @param historyVersion the version of the last block of the delta history on disk
     */
    record Survivor(
            int shardId,
            Need need,
            long nonce,
            long term,
            LogPosition last,
            List<Integer> voters,
            long loggedCutIndex,
            long historyVersion)
            implements WitnessMessage {
        static Survivor decode(ByteReader reader) {
            return new Survivor(
                    reader.readVarint32(),
                    Need.values()[reader.readVarintBelow(Need.values().length)],
                    reader.readLong(),
                    reader.readVarint(),
                    LogPosition.decode(reader),
                    MessageCodec.decodeIds(reader),
                    reader.readVarint(),
                    reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(need.ordinal()).writeLong(nonce);
            last.encode(writer.writeVarint(term));
            MessageCodec.encodeIds(voters, writer);
            writer.writeVarint(loggedCutIndex).writeVarint(historyVersion);
        }
    }

    /** The root rejects terms below minTerm since after it heard nonce, and a log at floor has all that it knows of. */
    record Grant(int shardId, long nonce, int minTerm, LogPosition floor) implements WitnessMessage {
        static Grant decode(ByteReader reader) {
            return new Grant(
                    reader.readVarint32(), reader.readLong(), reader.readVarint32(), LogPosition.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            floor.encode(writer.writeVarint(shardId).writeLong(nonce).writeVarint(minTerm));
        }
    }

    /** The survivors lack something that took effect. Only the servers in silentHostIds can still have it. */
    record Refusal(int shardId, List<Integer> silentHostIds) implements WitnessMessage {
        static Refusal decode(ByteReader reader) {
            return new Refusal(reader.readVarint32(), reader.readList(ByteReader::readVarint32));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeList(silentHostIds, (id, out) -> out.writeVarint(id));
        }
    }

    /**
     * Tells a replica that the root rejects terms below minTerm.
     *
     * @param hasLeader whether a leader at or above minTerm has passed its audit, and the root has passed its own
     */
    record Fenced(int shardId, int minTerm, boolean hasLeader) implements WitnessMessage {
        static Fenced decode(ByteReader reader) {
            return new Fenced(reader.readVarint32(), reader.readVarint32(), reader.readBoolean());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(minTerm).writeBoolean(hasLeader);
        }
    }
}
