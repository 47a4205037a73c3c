package io.stitchgraph.protocol.shard.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.ReplicaMessage.HistoryProgress;
import io.stitchgraph.protocol.message.ReplicaMessage.SalvageDelegation;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.read.SalvageScan;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each new leader of a shard from writing until its log is known to hold every entry that the root has versioned.
 * After a {@link Recovery}, a replica must also serve every delta that the root has dropped. Owned by the event loop.
 *
 * <p>A current leader has every committed entry, and the root versions only committed entries, so a cut beyond its log
 * proves a loss. A deposed leader can see the same mismatch. The check therefore fails only once a majority of the voters
 * has stated, after the root's answer, that it is in no later term. The shard then stays read-only, and every server is
 * told why.
 */
public final class ShardRecoveryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRecoveryCheck.class);
    private static final long PERIOD_NANOS = 200 * MILLISECOND;

    private static final String EXPORT_ADVICE =
            "export all of its remaining writes with --content salvage. For one exact version, which may have fewer, export it";

    /** Enough for every running replica to report its delta history. */
    private static final int HISTORY_ROUND_COUNT = 10;

    private record HeldCall(Caller caller, Runnable retry) {}

    private final ServerContext context;
    private final int shardId;
    private final ShardLog log;
    private final DeltaFollower follower;
    private final LabelStore labels;
    private final long minRootVersion;
    private final Runnable onPassed;
    private final Runnable onFailed;
    private final CoalescingTask task;
    private final Replica replica;
    private final long term;
    private final Recovery recovery;

    /** The last report of each replica. */
    private final Map<Integer, HistoryProgress> progressByServer = new HashMap<>();

    /** The voters that were in no later term after the root's cut had exceeded the log. */
    private final Set<Integer> confirmingVoterIds = new HashSet<>();

    /** Identifies the queries that followed that answer of the root, or is 0 if there was none. */
    private long mismatchNonce;

    /** The calls of the first round, so the period bounds their number. */
    private final List<HeldCall> heldCalls = new ArrayList<>();

    private int roundCount;
    private boolean hasFailed;
    private int failedRoundCount;
    private OptionalInt delegateId = OptionalInt.empty();

    // From the root's last answer. The root gets no report and drops no delta of a shard whose recovery check has not
    // passed.
    private long rootVersion;
    private long rootTrimmedVersion;

    /** The rounds in which the log was complete, but no known delta history was. */
    private int shortHistoryRoundCount;

    /**
     * @param minRootVersion an answer from before this version is a late copy, which does not show the latest cut
     * @param onFailed is called in each round after the log has fallen short
     */
    public ShardRecoveryCheck(
            ServerContext context,
            int shardId,
            Replica replica,
            ShardLog log,
            DeltaFollower follower,
            long minRootVersion,
            Runnable onPassed,
            Runnable onFailed) {
        this.replica = replica;
        term = replica.getTerm();
        recovery = replica.getRecovery();
        this.context = context;
        this.shardId = shardId;
        this.log = log;
        this.follower = follower;
        labels = follower.getLabels();
        this.minRootVersion = minRootVersion;
        this.onPassed = onPassed;
        this.onFailed = onFailed;
        task = new CoalescingTask(context, this::sendMessages);
        task.runSoon();
    }

    /** Returns true if update shows that the root has versioned an entry which log lacks. */
    public static boolean contradictsLog(ShardUpdate update, ShardLog log) {
        for (VersionAssignment assignment : update.assignments()) {
            if (assignment.toIndex() > log.getCutIndex() && !hasEndOf(assignment, log)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasEndOf(VersionAssignment assignment, ShardLog log) {
        for (ShardEntry entry : log.getUnversionedEntries()) {
            if (entry.index() >= assignment.toIndex()) {
                return entry.isEndOf(assignment);
            }
        }
        return false;
    }

    /** Returns true if there is no sign of a loss, and only the root's answer is missing. */
    public boolean awaitsOnlyRoot() {
        return recovery == Recovery.NONE && mismatchNonce == 0;
    }

    /** Returns true if the call waits for the root's answer, and then for retry. A refusal would cost the gateway's backoff. */
    public boolean holdCall(Caller caller, Runnable retry) {
        if (!awaitsOnlyRoot() || roundCount > 1) {
            return false;
        }
        heldCalls.add(new HeldCall(caller, retry));
        return true;
    }

    /** The root's earlier leader may have lost the request. */
    public void handleRootRouteChange() {
        if (awaitsOnlyRoot()) {
            task.runSoon();
        }
    }

    public void handleTermAnswer(int senderId, RecoveryCheckMessage.TermAnswer answer) {
        if (hasFailed || answer.nonce() != mismatchNonce || answer.term() > term) {
            return;
        }
        confirmingVoterIds.add(senderId);
        List<Integer> voterIds = replica.getVoters();
        if (voterIds.stream().filter(confirmingVoterIds::contains).count() > voterIds.size() / 2) {
            hasFailed = true;
            LOGGER.error("{}", describeLoss());
            task.runSoon();
        }
    }

    public void close() {
        task.close();
        refuseHeldCalls();
    }

    public void handleHistoryProgress(int senderId, HistoryProgress progress) {
        progressByServer.put(senderId, progress);
    }

    /** Returns null until the shard is suspended, and the labels have every delta that a replica or the root can add. */
    public SalvageScan.@Nullable Snapshot findSalvageSnapshot() {
        if (Math.max(failedRoundCount, shortHistoryRoundCount) < HISTORY_ROUND_COUNT
                || !progressByServer.values().stream().allMatch(HistoryProgress::isLoaded)) {
            return null;
        }
        long version = labels.getVersion();
        long reachableVersion =
                Math.max(findNewestHistoryVersion(_ -> true), version >= rootTrimmedVersion ? rootVersion : 0);
        if (version < reachableVersion && !follower.lacksChunks()) {
            follower.waitForVersion(reachableVersion, () -> {});
            return null;
        }
        return new SalvageScan.Snapshot(term, version, /* hasEveryBan= */ version >= rootVersion);
    }

    public void handleAssignments(ShardUpdate update, long trimmedVersion) {
        if (mismatchNonce != 0 || update.version() < minRootVersion) {
            return;
        }
        rootVersion = update.version();
        rootTrimmedVersion = trimmedVersion;
        long cutIndex = log.getCutIndex();
        for (VersionAssignment assignment : update.assignments()) {
            if (assignment.fromIndex() == cutIndex && hasEndOf(assignment, log)) {
                cutIndex = assignment.toIndex();
            }
        }
        if (cutIndex < update.cutIndex()) {
            mismatchNonce = context.platform().random().nextLong() | 1;
            task.runSoon();
        } else if (recovery == Recovery.NONE) {
            List<HeldCall> calls = List.copyOf(heldCalls);
            heldCalls.clear();
            onPassed.run();
            calls.forEach(call -> call.retry().run());
        } else if (findNewestHistoryVersion(HistoryProgress::servesDeltas) >= trimmedVersion) {
            LOGGER.info("shard {} has recovered, and has every write that the root knows of", shardId);
            onPassed.run();
        } else if (labels.isLoaded()
                && findNewestHistoryVersion(_ -> true) < trimmedVersion
                && ++shortHistoryRoundCount == HISTORY_ROUND_COUNT) {
            LOGGER.error("{}", describeShortHistory());
        }
    }

    /** Returns the newest version in this replica's history, or in a reported one that matches filter. */
    private long findNewestHistoryVersion(Predicate<HistoryProgress> filter) {
        return progressByServer.values().stream()
                .filter(filter)
                .mapToLong(HistoryProgress::durableVersion)
                .reduce(labels.getVersion(), Math::max);
    }

    private void refuseHeldCalls() {
        heldCalls.forEach(call -> call.caller().sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId()));
        heldCalls.clear();
    }

    private void sendMessages() {
        if (++roundCount > 1) {
            refuseHeldCalls();
        }
        if (hasFailed) {
            delegateSalvage();
            context.sendToAllServers(new RecoveryCheckMessage.Suspension(shardId, describeLoss()));
            failedRoundCount++;
            onFailed.run();
        } else if (mismatchNonce != 0) {
            replica.getVoters()
                    .forEach(serverId ->
                            context.send(serverId, new RecoveryCheckMessage.TermQuery(shardId, mismatchNonce)));
        } else {
            context.view()
                    .getHosts(Placement.ROOT)
                    .forEach(serverId -> context.send(serverId, new RecoveryCheckMessage.FetchAssignments(shardId)));
            if (shortHistoryRoundCount >= HISTORY_ROUND_COUNT) {
                context.sendToAllServers(new RecoveryCheckMessage.Suspension(shardId, describeShortHistory()));
            }
        }
        task.runWithin(PERIOD_NANOS);
    }

    /** A replica that returns after the suspension may have the lost writes. Waiting lets another leader repeat the check first. */
    private void delegateSalvage() {
        OptionalInt newerId = replica.preserveNewerLogs();
        delegateId =
                context.view().getClusterVersion() >= ClusterVersionRange.RELEASE_070 ? newerId : OptionalInt.empty();
        if (delegateId.isPresent() && failedRoundCount >= HISTORY_ROUND_COUNT) {
            context.send(delegateId.getAsInt(), new SalvageDelegation(shardId, term, labels.getVersion()));
        }
    }

    /** Returns true while a replica with a newer log answers the salvage instead of this one. */
    public boolean hasDelegatedSalvage() {
        return delegateId.isPresent();
    }

    private String describeLoss() {
        String loss = recovery == Recovery.FORCED
                ? "lost acknowledged writes in a forced verification and is read-only;"
                : "lacks acknowledged writes, so its disks are older copies than the root group's, and it is read-only;"
                        + " restore every disk from one moment, or";
        return "shard %d %s %s at version=%d"
                .formatted(
                        shardId,
                        delegateId.isPresent()
                                ? loss + " keep server " + delegateId.getAsInt()
                                        + " running, which has a newer log, and"
                                : loss,
                        EXPORT_ADVICE,
                        Math.min(log.getShipping().getEdgeVersion(), labels.getVersion()));
    }

    private String describeShortHistory() {
        return ("shard %d lacks the labels after version=%d, so its disks are older copies than the root group's; start a"
                        + " replica with a newer disk, restore every disk from one moment, or %s at that version")
                .formatted(shardId, findNewestHistoryVersion(_ -> true), EXPORT_ADVICE);
    }
}
