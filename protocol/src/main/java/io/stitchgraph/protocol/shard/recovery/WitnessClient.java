package io.stitchgraph.protocol.shard.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.WaitAnnouncer;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WitnessMessage;
import io.stitchgraph.protocol.message.WitnessMessage.Need;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard replica's side of the root's witness: it states what its disk holds, and acts on the answer. Owned by the event loop. */
public final class WitnessClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessClient.class);
    private static final long PERIOD_NANOS = 500 * MILLISECOND;

    /** The rounds without a verified majority or a leader before the root is asked. A server that is merely starting needs fewer. */
    private static final int GRACE_ROUND_COUNT = 8;

    private final ServerContext context;
    private final int shardId;
    private final Replica replica;
    private final ShardLog log;
    private final DeltaFollower follower;
    private final Runnable restartEmpty;
    private final WaitAnnouncer announcer;
    private final CoalescingTask task;
    private int outageRoundCount;
    private int fencedTerm;
    private long termNonce;
    private WitnessMessage.@Nullable Refusal refusal;

    /** @param restartEmpty deletes this replica and starts a new one */
    public WitnessClient(
            ServerContext context,
            int shardId,
            Replica replica,
            ShardLog log,
            DeltaFollower follower,
            Runnable restartEmpty) {
        this.context = context;
        this.shardId = shardId;
        this.replica = replica;
        this.log = log;
        this.follower = follower;
        this.restartEmpty = restartEmpty;
        announcer = new WaitAnnouncer(context, shardId, this::describeWait);
        task = new CoalescingTask(context, this::runRound);
        task.runAligned(PERIOD_NANOS);
    }

    public void close() {
        task.close();
        announcer.close();
    }

    public void handleMessage(WitnessMessage message) {
        switch (message) {
            case WitnessMessage.Grant grant -> {
                refusal = null;
                if (grant.nonce() == termNonce ? isFencedLeader() : !replica.isVerified()) {
                    replica.acceptWitness(grant.nonce(), grant.minTerm(), grant.floor());
                }
            }
            case WitnessMessage.Refusal received -> refusal = received;
            case WitnessMessage.Fenced fenced -> handleFenced(fenced);
            case WitnessMessage.Survivor _ -> {}
        }
    }

    private void handleFenced(WitnessMessage.Fenced fenced) {
        if (fenced.minTerm() > fencedTerm && !isFencedLeader()) {
            termNonce = context.platform().random().nextLong() | 1;
        }
        fencedTerm = Math.max(fencedTerm, fenced.minTerm());
        if (fenced.hasLeader() && replica.hasDiverged() && isDisposable(fenced.minTerm())) {
            LOGGER.warn(
                    "shard {} continued without entries that this replica committed and that no client was told of; the replica starts empty",
                    shardId);
            restartEmpty.run();
        }
    }

    /** A replica that has followed versions which the root lacks may hold the only copy of acknowledged writes. */
    private boolean isDisposable(int minTerm) {
        return replica.getLogTail().committed().term() < minTerm
                && log.isRestored()
                && follower.getGuard().isInRootHistory()
                && streamKnownVersions().noneMatch(context.view().getMetadata().content()::isUnused);
    }

    /** Returns the newest versions of which the labels and the log have a trace. */
    public LongStream streamKnownVersions() {
        return LongStream.concat(
                LongStream.of(follower.getLabels().getNewestBlock().version(), log.getLastAssignmentVersion()),
                listAssignments(replica.getLogTail()).stream().mapToLong(VersionAssignment::version));
    }

    private boolean isFencedLeader() {
        return replica.getTerm() < fencedTerm && replica.isLeader() && replica.hasMajorityContact();
    }

    private void runRound() {
        // A replica that has missed a membership change can have a majority of the old voters, and yet no leader.
        // Diverged followers are in contact with their leader, but accept none of its entries.
        boolean isServing = replica.hasMajorityContact()
                && replica.getLeaderId() != Replica.NO_LEADER
                && (replica.getLeaderId() != context.serverId() || replica.hasCommittedInCurrentTerm());
        outageRoundCount = isServing ? 0 : outageRoundCount + 1;
        if (replica.hasDiverged()) {
            sendStatement(Need.REJOIN);
        } else if (isFencedLeader()) {
            sendStatement(Need.TERM);
        } else if (outageRoundCount >= GRACE_ROUND_COUNT) {
            sendStatement(Need.EVIDENCE);
        } else {
            refusal = null;
        }
        task.runAligned(PERIOD_NANOS);
    }

    private void sendStatement(Need need) {
        if (!follower.getLabels().isLoaded()) {
            return;
        }
        Replica.LogTail tail = replica.getLogTail();
        // A learner's entries could be out of every voter's reach.
        boolean isVoter = replica.getVoters().contains(context.serverId());
        var statement = new WitnessMessage.Survivor(
                shardId,
                need,
                need == Need.TERM ? termNonce : tail.nonce(),
                replica.getTerm(),
                isVoter ? tail.last() : LogPosition.NONE,
                replica.getVoters(),
                listAssignments(tail).stream()
                        .mapToLong(VersionAssignment::toIndex)
                        .reduce(log.getCutIndex(), Math::max),
                follower.getLabels().getDurableVersion());
        context.view().getHosts(Placement.ROOT).forEach(serverId -> context.send(serverId, statement));
    }

    private static List<VersionAssignment> listAssignments(Replica.LogTail tail) {
        return tail.unappliedEntries().stream()
                .flatMap(bytes -> ShardEntry.decodeBytes(0, 0, bytes).assignments().stream())
                .toList();
    }

    private @Nullable String describeWait() {
        List<Integer> awaitedIds = replica.findAwaitedVoters();
        if (refusal != null && refusal.silentHostIds().isEmpty()) {
            return ("shard %d waits because its disks are older copies than the root's: all of its replicas run, and none"
                            + " has the shard's newest log. Restore every disk from one moment, or run force-verify and"
                            + " accept the loss")
                    .formatted(shardId);
        }
        if (refusal != null && (awaitedIds != null || isFencedLeader())) {
            return ("shard %d waits for %s: its running replicas lack acknowledged writes, so a disk is empty or an old copy."
                            + " Start the missing servers with their data directories. Force verification only if they are lost for good")
                    .formatted(shardId, isFencedLeader() ? "a newer disk" : "servers " + refusal.silentHostIds());
        }
        if (awaitedIds != null && replica.isAwaitingBootstrap()) {
            return WaitAnnouncer.describeEmptyGroup("shard " + shardId, awaitedIds);
        }
        if (awaitedIds != null && awaitedIds.isEmpty()) {
            return ("shard %d waits because several of its disks are empty or older copies than the servers last used. It"
                            + " resumes by itself if the root group finds its log complete")
                    .formatted(shardId);
        }
        return awaitedIds == null
                ? null
                : ("shard %d waits because a replica has restarted and cannot show that its disk is current without servers %s."
                                + " It resumes by itself once they start or the root group has checked its log")
                        .formatted(shardId, awaitedIds);
    }
}
