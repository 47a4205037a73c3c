package io.stitchgraph.replication.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.log.DiskGenerations;
import io.stitchgraph.replication.log.DiskState;
import java.util.List;

/**
 * The periodic message between two servers, for all groups that they share. It never waits for a disk.
 *
 * @param sent the sender's process and clock
 * @param echoed the newest stamp that the sender has received from the receiver
 * @param syncNanos how long the sender's log currently takes to sync
 * @param isStopping whether the sender's process is about to end
 */
public record Heartbeat(
        Stamp sent, Stamp echoed, boolean needsReply, long syncNanos, boolean isStopping, List<ReplicaState> reports) {
    /** A time on the clock of one run of a server's process, which the random incarnation identifies. */
    public record Stamp(long incarnation, long nanos) {
        public static final Stamp NONE = new Stamp(0, 0);

        static Stamp decode(ByteReader reader) {
            return new Stamp(reader.readLong(), reader.readLong());
        }

        void encode(ByteWriter writer) {
            writer.writeLong(incarnation).writeLong(nanos);
        }
    }

    /**
     * The state of one replica. {@code DiskVerifier} explains the generations, the token and the nonces.
     *
     * @param leaderId the replica's leader; its own id only once its election is durable
     * @param isCandidate whether the replica may yet announce itself as the leader of term
     * @param isIdle whether the replica, as a leader without recent entries, sends heartbeats less often
     * @param deleted see {@code GroupLog.getDeletedPosition}
     * @param generations those that the replica holds durably
     * @param storedIndex the last index that is both committed and durable there
     * @param isIntact whether its state machine is running, it has not diverged, and it knows of no damage in its checkpoint
     */
    public record ReplicaState(
            int groupId,
            int term,
            int leaderId,
            boolean isCandidate,
            boolean isIdle,
            DiskState diskState,
            LogPosition last,
            LogPosition committed,
            LogPosition deleted,
            Membership membership,
            Membership committedMembership,
            DiskGenerations generations,
            long token,
            long nonce,
            long echoedNonce,
            long storedIndex,
            boolean isIntact) {
        static ReplicaState decode(ByteReader reader) {
            Membership membership = Membership.decode(reader);
            Membership committedMembership = reader.readBoolean() ? membership : Membership.decode(reader);
            return new ReplicaState(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readInt(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    DiskState.decode(reader),
                    LogPosition.decode(reader),
                    LogPosition.decode(reader),
                    LogPosition.decode(reader),
                    membership,
                    committedMembership,
                    DiskGenerations.decode(reader),
                    reader.readLong(),
                    reader.readVarint(),
                    reader.readVarint(),
                    LogPosition.readIndex(reader),
                    reader.readBoolean());
        }

        void encode(ByteWriter writer) {
            membership.encode(writer);
            boolean isCommitted = membership.equals(committedMembership);
            writer.writeBoolean(isCommitted);
            if (!isCommitted) {
                committedMembership.encode(writer);
            }
            writer.writeVarint(groupId).writeVarint(term).writeInt(leaderId).writeBoolean(isCandidate);
            last.encode(writer.writeBoolean(isIdle).writeVarint(diskState.ordinal()));
            committed.encode(writer);
            deleted.encode(writer);
            generations.encode(writer);
            writer.writeLong(token).writeVarint(nonce).writeVarint(echoedNonce);
            writer.writeVarint(storedIndex).writeBoolean(isIntact);
        }
    }

    public static Heartbeat decode(ByteReader reader) {
        return new Heartbeat(
                Stamp.decode(reader),
                Stamp.decode(reader),
                reader.readBoolean(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readList(ReplicaState::decode));
    }

    public void encode(ByteWriter writer) {
        sent.encode(writer);
        echoed.encode(writer);
        writer.writeBoolean(needsReply)
                .writeVarint(syncNanos)
                .writeBoolean(isStopping)
                .writeList(reports, ReplicaState::encode);
    }
}
