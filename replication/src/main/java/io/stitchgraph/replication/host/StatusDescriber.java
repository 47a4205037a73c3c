package io.stitchgraph.replication.host;

import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.consensus.CatchUp;
import io.stitchgraph.replication.consensus.LogReceiver;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.verification.DiskVerifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Explains to an operator why a replica is not yet a healthy voter. */
record StatusDescriber(
        GroupContext context, DiskVerifier verifier, StateMachineDriver driver, CatchUp catchUp, LogReceiver receiver) {
    /** Returns null for a healthy voter. */
    @Nullable
    String describeWait() {
        List<Integer> voters = context.log.getMembership().voters();
        String verificationWait = verifier.describeWait();
        if (receiver.hasDiverged()) {
            return "diverged: the group has lost entries that this replica committed; unless it rejoins by itself,"
                    + " save its data directory and then empty it";
        } else if (driver.getDamage() != null && !driver.isAwaitingReplacement()) {
            return "damaged: " + driver.getDamage() + "; fetching a checkpoint from a peer";
        } else if (verificationWait != null) {
            return verificationWait;
        } else if (driver.isRestoring()) {
            return "restoring a checkpoint";
        } else if (catchUp.checkpointFetcher.isFetching() || driver.isAwaitingReplacement()) {
            return "behind the leader's log; fetching a checkpoint";
        } else if (catchUp.isFetching()) {
            return "behind the leader's log; fetching the entries after index " + context.log.getCommitIndex();
        } else if (!voters.contains(context.serverId)) {
            return context.log.getMembership().isMember(context.serverId) ? "learner: not yet a voter" : "not a member";
        } else if (!context.peers.hasMajorityContact()) {
            return "no contact with a majority of the verified voters " + voters;
        }
        long lagCount = context.peers.findHighestCommitIndex() - driver.getAppliedIndex();
        return lagCount > Peers.MAX_CAUGHT_UP_LAG ? "behind by " + lagCount + " entries" : null;
    }
}
