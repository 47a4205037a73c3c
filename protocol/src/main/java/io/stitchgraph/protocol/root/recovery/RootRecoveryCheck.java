package io.stitchgraph.protocol.root.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.ShardBacklog;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the root's leader after a {@link Recovery} from making or confirming a version until it knows that no server has
 * followed a history which its log lacks. It needs a leader of every shard, because a shard's log shows every assignment
 * that the root has dropped, and every server that answers. It waits while a server loads its labels, but not for a
 * dead server, nor for one whose disk has stalled. If one of those returns from a lost
 * history, the gap reveals that to its own replicas.
 *
 * <p>A loss that left no trace passes the recovery check, so a passed recovery check ends with an entry that skips every version that may
 * have been lost. If the recovery check fails, the cluster stays readable at pinned versions only, and every server is told why.
 * Only that entry ends the need for a recovery check, so each later leader repeats it. Owned by the event loop.
 */
public final class RootRecoveryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(RootRecoveryCheck.class);
    private static final long PERIOD_NANOS = 200 * MILLISECOND;

    /** The time for a late server to start. Counted in rounds, so that a pause of this process does not expire it. */
    private static final int SILENCE_ROUND_COUNT = 40;

    /** By forcing, the operator has declared the silent servers lost. */
    private static final int FORCED_SILENCE_ROUND_COUNT = 15;

    private final ServerContext context;
    private final Replica replica;
    private final RootState state;
    private final boolean isForced;
    private final Consumer<VersionGap> onPassed;
    private final CoalescingTask task;
    private final Set<Integer> pendingShardIds = new TreeSet<>();

    /** The rounds left until each unchecked server counts as lost. */
    private final Map<Integer, Integer> pendingServers = new TreeMap<>();

    /** The version of each server's root replica, as last reported. */
    private final Map<Integer, Long> rootVersionsByServer = new TreeMap<>();

    /** The newest version that is known to have committed before the recovery. */
    private long readableVersion;

    /** The newest version whose edges the leader of each shard has received. None is shipped during the check. */
    private final Map<Integer, Long> edgeVersionsByShard = new TreeMap<>();

    /** The highest oldest version of a shard replica. A restored root may lack the retention that has set it. */
    private long shardOldestVersion;

    private boolean hasFailed;

    /** @param onPassed is called in each round from the first that passes until {@link #close} */
    public RootRecoveryCheck(
            ServerContext context, Replica replica, RootState state, Recovery recovery, Consumer<VersionGap> onPassed) {
        this.replica = replica;
        this.context = context;
        this.state = state;
        this.onPassed = onPassed;
        isForced = recovery == Recovery.FORCED;
        // Without force, the leader's log is the newest of more than a majority, so its last entries are certain too.
        readableVersion = isForced ? getCertainVersion(state) : state.getVersion();
        IntStream.range(0, context.settings().shardCount()).forEach(pendingShardIds::add);
        context.view()
                .getPlacement()
                .servers()
                .forEach(server -> pendingServers.put(server.id(), getSilenceRoundCount()));
        task = new CoalescingTask(context, this::runRound);
        task.runSoon();
    }

    public void close() {
        task.close();
    }

    /**
     * Returns a version that committed before the recovery. The entries that were in flight then have
     * committed since, although the lost majority may have replaced them, so no shard learns of them until the recovery check passes.
     * A version whose deltas the root has dropped was not in flight.
     */
    public static long getCertainVersion(RootState state) {
        long version = state.getBacklogs().stream()
                .mapToLong(ShardBacklog::getTrimmedVersion)
                .reduce(state.getVersion() - RootState.MAX_ENTRIES_IN_FLIGHT, Math::max);
        for (VersionGap gap : state.getMetadata().gaps().reversed()) {
            if (gap.contains(version)) {
                version = gap.lastReadableVersion();
            }
        }
        return version;
    }

    public void handlePositions(int serverId, RecoveryCheckMessage.Positions positions) {
        positions
                .shards()
                .forEach(position -> shardOldestVersion = Math.max(shardOldestVersion, position.oldestVersion()));
        boolean isConsistent = Math.max(positions.latestVersion(), positions.rootVersion()) <= state.getVersion()
                && positions.shards().stream().allMatch(this::isInHistory);
        if (!isConsistent && !hasFailed) {
            hasFailed = true;
            LOGGER.error("{}; server {} has {}", describeState(), serverId, positions);
        }
        rootVersionsByServer.put(serverId, positions.rootVersion());
        transferLeadershipIfBehind(serverId, positions.rootVersion());
        if (positions.shards().stream().allMatch(RecoveryCheckMessage.ShardPosition::isLoaded)) {
            pendingServers.remove(serverId);
        }
        readableVersion = Math.max(readableVersion, positions.latestVersion());
        for (RecoveryCheckMessage.ShardPosition position : positions.shards()) {
            readableVersion = Math.max(readableVersion, position.version());
            if (position.isLeader()) {
                pendingShardIds.remove(position.shardId());
                edgeVersionsByShard.put(position.shardId(), position.handover().edgeVersion());
            }
            if (!position.isLoaded() && !position.isDiskStalled()) {
                pendingServers.put(serverId, getSilenceRoundCount());
            }
        }
    }

    /**
     * A follower with this log has the same version, unless one of the two has restored a misplaced checkpoint. If that is
     * this replica, the recovery check can pass under a successor, whose gap then reveals the damage here.
     */
    private void transferLeadershipIfBehind(int serverId, long rootVersion) {
        List<Integer> voterIds = replica.getVoters();
        long agreeingCount = voterIds.stream()
                .filter(id -> rootVersionsByServer.getOrDefault(id, 0L) == rootVersion)
                .count();
        if (rootVersion > state.getVersion() && agreeingCount > voterIds.size() / 2) {
            replica.transferLeadership(serverId);
        }
    }

    /** The version alone does not decide it: the log may end with entries that the lost majority had replaced. */
    private boolean isInHistory(RecoveryCheckMessage.ShardPosition position) {
        ShardBacklog backlog = state.getBacklog(position.shardId());
        return position.version() <= state.getVersion()
                && (!position.isLeader() || backlog.canContinueFrom(position.loggedCutIndex()))
                && HandoverCheck.isInHistory(position.handover(), state)
                && backlog.matchesLastBlock(
                        position.version(), position.lastBlockVersion(), position.lastBlockChecksum());
    }

    private void runRound() {
        pendingServers.replaceAll((_, roundCount) -> roundCount - 1);
        pendingServers.values().removeIf(roundCount -> roundCount < 0);
        if (!hasFailed && pendingServers.isEmpty() && pendingShardIds.isEmpty()) {
            VersionGap gap = VersionGap.createAfter(readableVersion, state.getVersion(), context.platform());
            LOGGER.info(
                    "the root group {}, and has every version that a server knows of; it logs {}",
                    describeRecovery(),
                    gap);
            onPassed.accept(gap);
        } else {
            // A newer placement must arrive before the gap. After it, that placement would count as lost.
            context.sendToAllServers(new StreamMessage.FetchPlacement(
                    context.view().getPlacement().epoch()));
            context.sendToAllServers(new RecoveryCheckMessage.FetchPositions(getCertainVersion(state)));
            context.sendToAllServers(new RecoveryCheckMessage.Suspension(Placement.ROOT, describeState()));
        }
        task.runWithin(PERIOD_NANOS);
    }

    private int getSilenceRoundCount() {
        return isForced ? FORCED_SILENCE_ROUND_COUNT : SILENCE_ROUND_COUNT;
    }

    private String describeRecovery() {
        return isForced ? "was verified by force" : "has restarted without a verified majority";
    }

    private String describeState() {
        if (!hasFailed) {
            return "the root group %s, and waits for servers %s and for leaders of shards %s%s"
                    .formatted(describeRecovery(), pendingServers.keySet(), pendingShardIds, describeShardWait());
        }
        String loss = isForced
                ? "the root group lost versions in a forced verification and is read-only;"
                : "the root group lacks versions that another server has seen, so its disks are older copies, and it is"
                        + " read-only; restore every disk from one moment, or";
        long certainVersion = edgeVersionsByShard.values().stream().reduce(getCertainVersion(state), Math::min);
        long oldestVersion = Math.max(
                shardOldestVersion,
                Math.max(state.getOldestVersion(), context.view().getOldestVersion()));
        return certainVersion <= state.getMetadata().getOldestVersion() || certainVersion < oldestVersion
                ? loss
                        + " export each shard with content=salvage, because no version with edges is certain, at version=0"
                : loss + " export the graph at version=" + certainVersion;
    }

    /** The remedy is in the reason of a shard that has its own, and does not only repeat the root's. */
    private String describeShardWait() {
        long nowNanos = context.getNanoTime();
        String rootReason = context.view().findSuspensionReason(Placement.ROOT, nowNanos);
        return pendingShardIds.stream()
                .map(shardId -> context.view().findSuspensionReason(shardId, nowNanos))
                .filter(reason -> reason != null && !reason.equals(rootReason))
                .findFirst()
                .map(reason -> "; " + reason)
                .orElse(
                        context.view().getPlacement().keepsHostsOf(state.getPlacement())
                                ? ""
                                : "; its disks are older copies than a server's that has seen replicas move. Restore every"
                                        + " disk from one moment");
    }
}
