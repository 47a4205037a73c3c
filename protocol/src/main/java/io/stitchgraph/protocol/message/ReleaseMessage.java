package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;

/** The messages with which a server proves, before it deletes a replica, that the group no longer needs it. */
public sealed interface ReleaseMessage extends Message {
    /** Asks a host of the group for a {@link Grant}. */
    record Query(int groupId) implements ReleaseMessage {
        static Query decode(ByteReader reader) {
            return new Query(reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(groupId);
        }
    }

    /** The group has committed its log up to committed, with a membership that lacks the receiver, and has a majority. */
    record Grant(int groupId, LogPosition committed) implements ReleaseMessage {
        static Grant decode(ByteReader reader) {
            return new Grant(reader.readVarint32(), LogPosition.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            committed.encode(writer.writeVarint(groupId));
        }
    }
}
