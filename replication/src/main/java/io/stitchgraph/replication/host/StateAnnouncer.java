package io.stitchgraph.replication.host;

import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.DiskGenerations;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.raft.RaftCore;
import io.stitchgraph.replication.verification.DiskVerifier;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Describes one replica for its server's heartbeats, and requests them early after a change. Owned by the event loop. */
final class StateAnnouncer {
    /** The state whose change the peers learn at once. */
    private record Announcement(
            int term, int leaderId, long token, long nonce, Membership membership, DiskGenerations generations) {}

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final DiskVerifier verifier;
    private final StateMachineDriver driver;
    private final BooleanSupplier hasDiverged;
    private @Nullable Announcement announcement;

    StateAnnouncer(
            GroupContext context,
            RaftCore core,
            DiskVerifier verifier,
            StateMachineDriver driver,
            BooleanSupplier hasDiverged) {
        this.hasDiverged = hasDiverged;
        this.driver = driver;
        this.context = context;
        this.core = core;
        this.verifier = verifier;
        log = context.log;
    }

    Heartbeat.ReplicaState createReport(int receiverId, boolean isIdle) {
        return new Heartbeat.ReplicaState(
                log.getGroupId(),
                log.getTerm(),
                getAnnouncedLeaderId(),
                core.isCandidate() || core.isLeader(),
                isIdle,
                verifier.getDiskState(),
                log.getLastPosition(),
                log.getPosition(log.getCommitIndex()),
                log.getDeletedPosition(),
                log.getMembership(),
                log.getMembershipAt(log.getCommitIndex()),
                log.getDurableGenerations(),
                verifier.getToken(),
                verifier.getNonce(),
                verifier.getPeerNonce(receiverId),
                Math.min(log.getCommitIndex(), log.getDurableIndex()),
                driver.isIntact() && !hasDiverged.getAsBoolean());
    }

    void announceChanges() {
        var current = new Announcement(
                log.getTerm(),
                getAnnouncedLeaderId(),
                verifier.getToken(),
                verifier.getNonce(),
                log.getMembership(),
                log.getDurableGenerations());
        if (!current.equals(announcement)) {
            announcement = current;
            context.peers.getKnownMembers().forEach(context.monitor::announceState);
        }
    }

    private int getAnnouncedLeaderId() {
        return core.isLeader() && !log.isVoteDurable() ? Replica.NO_LEADER : core.getLeaderId();
    }
}
