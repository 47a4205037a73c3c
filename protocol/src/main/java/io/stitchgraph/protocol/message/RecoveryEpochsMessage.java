package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.log.Checkpoint;
import org.jspecify.annotations.Nullable;

/** The first message of a frame, which names the sender's {@link RecoveryEpochs}. A frame without one has the initial history. */
public sealed interface RecoveryEpochsMessage extends Message {
    long recoveryEpochsId();

    /** Suffices for a receiver with the same history. */
    record Stamp(long recoveryEpochsId) implements RecoveryEpochsMessage {
        static Stamp decode(ByteReader reader) {
            return new Stamp(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(recoveryEpochsId);
        }
    }

    /**
     * An announcement to a peer, with the evidence that it describes the cluster's current history.
     *
     * @param hasRootQuorum whether the sender is in contact with a root that has a leader and a verified majority
     * @param hasEntries whether any log of the sender has an entry
     * @param rootLog the summary of the sender's root log, or null if it has no root replica
     */
    record Attestation(
            Announcement announcement,
            boolean hasRootQuorum,
            boolean hasEntries,
            @Nullable Checkpoint rootLog) implements RecoveryEpochsMessage {
        static Attestation decode(ByteReader reader) {
            return new Attestation(
                    Announcement.decode(reader),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean() ? Checkpoint.decode(reader) : null);
        }

        @Override
        public long recoveryEpochsId() {
            return announcement.recoveryEpochsId();
        }

        @Override
        public void encode(ByteWriter writer) {
            announcement.encode(writer);
            writer.writeBoolean(hasRootQuorum).writeBoolean(hasEntries).writeBoolean(rootLog != null);
            if (rootLog != null) {
                rootLog.encode(writer);
            }
        }
    }

    /** A history and its newest placement. A root replica sends one to its own server. */
    record Announcement(RecoveryEpochs recoveryEpochs, Placement placement) implements RecoveryEpochsMessage {
        static Announcement decode(ByteReader reader) {
            return new Announcement(RecoveryEpochs.decode(reader), Placement.decode(reader));
        }

        @Override
        public long recoveryEpochsId() {
            return recoveryEpochs.getId();
        }

        @Override
        public void encode(ByteWriter writer) {
            recoveryEpochs.encode(writer);
            placement.encode(writer);
        }
    }
}
