package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.MonitorMessage.ClusterHealth;
import io.stitchgraph.protocol.message.MonitorMessage.GroupVoters;
import io.stitchgraph.protocol.message.MonitorMessage.MissedHeartbeat;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.replication.Replica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the root's leader, moves the replicas off a server that stays down, and gives a server that has returned its share
 * again. A replaced server stays in the placement, without replicas, so there is no state to store. Owned by the event
 * loop. journal/server-monitor.md has the design.
 */
final class ServerReplacer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerReplacer.class);
    private static final long DEFAULT_DELAY_MILLIS = 5 * 60_000;

    /** A server, and the majority of all, must have been up for this fraction of the delay. */
    private static final int STABLE_DIVISOR = 10;

    /** A new replica needs free space for its merges, and to grow. */
    private static final double SHARD_SIZE_FACTOR = 1.5;

    private final ServerContext context;
    private long delayMillis = DEFAULT_DELAY_MILLIS;
    private final Map<Integer, Long> lastUnavailableNanos = new HashMap<>();

    /** Since when each server that reports, but whose replicas cannot catch up, has been stalled, suspended or diverged. */
    private final Map<Integer, Long> blockedSinceNanos = new TreeMap<>();

    /** The servers that are unavailable, or were so recently. */
    private Set<Integer> downIds = Set.of();

    private List<Integer> longAbsentIds = List.of();
    private long stableSinceNanos;
    private long lastCallNanos;

    /** Planning takes long in a large cluster, so it is repeated only for another epoch or other downIds. */
    private @Nullable Placement rebalancedPlacement;

    private long rebalancedEpoch = -1;

    ServerReplacer(ServerContext context) {
        this.context = context;
        stableSinceNanos = context.getNanoTime();
        lastCallNanos = stableSinceNanos;
    }

    /** 0 turns replacement off. */
    void setDelayMillis(long delayMillis) {
        this.delayMillis = delayMillis;
    }

    /**
     * Returns the next placement, or placement. The root's leader calls it with each of its reports.
     *
     * @param reports the reports that are not overdue, by server id
     */
    Placement planNextPlacement(Placement placement, ClusterHealth summary, Map<Integer, Report> reports) {
        observeBlockedServers(summary, reports);
        Set<Integer> unavailableIds = new HashSet<>(summary.getDownServerIds());
        unavailableIds.addAll(blockedSinceNanos.keySet());
        boolean hasMostReports = 2 * reports.size() > placement.servers().size();
        boolean isStable = observeServers(unavailableIds, summary, hasMostReports);
        if (!hasMostReports) {
            return placement;
        }
        Placement improved = placement.root().isMoving() ? placement : improveRoot(placement, reports);
        if (improved.epoch() > placement.epoch()) {
            LOGGER.info(
                    "Moving the root to servers {}, where it outlasts more faults",
                    improved.root().target());
            return improved;
        }
        if (!isStable || placement.streamGroupIds().anyMatch(groupId -> isMoveInProgress(placement, groupId))) {
            return placement;
        }
        Map<Integer, Integer> freeSlotCounts = computeFreeSlotCounts(placement, reports);
        freeSlotCounts.keySet().removeAll(downIds);
        for (MissedHeartbeat missedHeartbeat : summary.missedHeartbeats()) {
            if (delayMillis > 0
                    && missedHeartbeat.durationMillis() >= MonitorMessage.DOWN_MILLIS
                    && missedHeartbeat.durationMillis() >= delayMillis) {
                Placement next = PlacementPlanner.replaceServer(
                        placement, missedHeartbeat.serverId(), this::hasLeader, freeSlotCounts, context.settings());
                if (next.epoch() > placement.epoch()) {
                    LOGGER.warn(
                            "Moving the replicas of server {}, which has been down for {} s, to other servers",
                            missedHeartbeat.serverId(),
                            missedHeartbeat.durationMillis() / 1000);
                    context.addCount(Counter.SERVER_REPLACEMENTS, 1);
                    return next;
                }
            }
        }
        Placement retargeted = retargetBlockedMoves(placement, reports, freeSlotCounts);
        Placement next = retargeted.epoch() > placement.epoch() ? retargeted : restoreShares(placement, freeSlotCounts);
        return next.epoch() > placement.epoch() ? next : spreadZones(placement, reports, freeSlotCounts);
    }

    /** Unlike equal shares, a third zone is worth a move while other servers fail repeatedly. */
    private Placement spreadZones(
            Placement placement, Map<Integer, Report> reports, Map<Integer, Integer> freeSlotCounts) {
        Placement next = PlacementPlanner.spreadZones(
                placement,
                shardId -> !placement.getGroup(shardId).isMoving()
                        && hasLeader(shardId)
                        && placement.getGroup(shardId).target().stream()
                                .allMatch(id -> reports.containsKey(id) && !blockedSinceNanos.containsKey(id)),
                freeSlotCounts,
                context.settings());
        if (next.epoch() > placement.epoch()) {
            LOGGER.info("Moving replicas of the shards that have a majority in one zone");
        }
        return next;
    }

    /** Gives other targets to the moves that wait for one blocked server. That server keeps the replicas that vote. */
    private Placement retargetBlockedMoves(
            Placement placement, Map<Integer, Report> reports, Map<Integer, Integer> freeSlotCounts) {
        // The terms of a diverged server belong to another history.
        Map<Integer, List<GroupVoters>> reportedVoters =
                ExhaustionPolicy.groupReportedVoters(reports.values().stream().filter(report -> !report.isDiverged()));
        for (Map.Entry<Integer, Long> blocked : blockedSinceNanos.entrySet()) {
            long blockedMillis = (context.getNanoTime() - blocked.getValue()) / MILLISECOND;
            if (delayMillis > 0 && blockedMillis >= delayMillis) {
                Placement next = PlacementPlanner.replaceServer(
                        placement,
                        blocked.getKey(),
                        groupId -> hasLeader(groupId)
                                && ExhaustionPolicy.listVoterSets(
                                                placement.getGroup(groupId),
                                                reportedVoters.getOrDefault(groupId, List.of()))
                                        .noneMatch(voterIds -> voterIds.contains(blocked.getKey())),
                        freeSlotCounts,
                        context.settings());
                if (next.epoch() > placement.epoch()) {
                    LOGGER.warn(
                            "Choosing other targets for the moves to server {}, which has been stalled, full or diverged for {} s",
                            blocked.getKey(),
                            blockedMillis / 1000);
                    return next;
                }
            }
        }
        return placement;
    }

    private void observeBlockedServers(ClusterHealth summary, Map<Integer, Report> reports) {
        Set<Integer> blockedIds = new HashSet<>(summary.stalledIds());
        blockedIds.addAll(summary.suspendedIds());
        reports.values().stream().filter(Report::isDiverged).forEach(report -> blockedIds.add(report.serverId()));
        blockedSinceNanos.keySet().retainAll(wasObservationInterrupted() ? Set.<Integer>of() : blockedIds);
        blockedIds.forEach(id -> blockedSinceNanos.putIfAbsent(id, context.getNanoTime()));
    }

    /** Returns true if this server was paused, or did not lead the root, since the last call. */
    private boolean wasObservationInterrupted() {
        return context.getNanoTime() - lastCallNanos >= MonitorMessage.DOWN_MILLIS * MILLISECOND;
    }

    private Placement improveRoot(Placement placement, Map<Integer, Report> reports) {
        List<Integer> rootIds = placement.root().target();
        // A root with an even number of voters awaits another, for as long as a server may take to return.
        boolean isIncomplete = rootIds.size() % 2 == 0 && !longAbsentIds.containsAll(downIds);
        return PlacementPlanner.improveRoot(
                placement,
                id -> reports.containsKey(id)
                        && (rootIds.contains(id) || reports.get(id).canAcceptReplica()),
                !isIncomplete);
    }

    /**
     * Updates downIds, and returns whether replicas may move. After an outage or a change of leader, servers that are
     * about to return must get the time to report. A server that restarts repeatedly delays only the moves that need it.
     */
    private boolean observeServers(Set<Integer> unavailableIds, ClusterHealth summary, boolean hasMostReports) {
        long nowNanos = context.getNanoTime();
        long stableNanos = delayMillis / STABLE_DIVISOR * MILLISECOND;
        boolean hasLongAbsentServerReturned = !unavailableIds.containsAll(longAbsentIds);
        if (!hasMostReports || hasLongAbsentServerReturned || wasObservationInterrupted()) {
            stableSinceNanos = nowNanos;
        }
        lastCallNanos = nowNanos;
        longAbsentIds = summary.missedHeartbeats().stream()
                .filter(missedHeartbeat ->
                        missedHeartbeat.durationMillis() >= Math.max(delayMillis, MonitorMessage.DOWN_MILLIS))
                .map(MissedHeartbeat::serverId)
                .toList();
        unavailableIds.forEach(id -> lastUnavailableNanos.put(id, nowNanos));
        lastUnavailableNanos.values().removeIf(timeNanos -> nowNanos - timeNanos > stableNanos);
        if (!lastUnavailableNanos.keySet().equals(downIds)) {
            downIds = Set.copyOf(lastUnavailableNanos.keySet());
            rebalancedEpoch = -1;
        }
        return nowNanos - stableSinceNanos >= stableNanos;
    }

    /** A move that waits for a server that is unavailable does not count, because it may wait forever. */
    private boolean isMoveInProgress(Placement placement, int groupId) {
        Placement.Group group = placement.getGroup(groupId);
        return group.isMoving() && hasLeader(groupId) && group.target().stream().noneMatch(downIds::contains);
    }

    private boolean hasLeader(int groupId) {
        List<Integer> leaderIds = context.view().getOverview().shardLeaders();
        return groupId == Placement.ROOT || (groupId < leaderIds.size() && leaderIds.get(groupId) != Replica.NO_LEADER);
    }

    private Placement restoreShares(Placement placement, Map<Integer, Integer> freeSlotCounts) {
        // In the first placement every server has its share.
        if (placement.epoch() == 0
                || placement.shards().stream()
                        .anyMatch(shard ->
                                shard.isMoving() || shard.target().stream().anyMatch(downIds::contains))) {
            return placement;
        }
        if (rebalancedEpoch != placement.epoch()) {
            rebalancedEpoch = placement.epoch();
            rebalancedPlacement = PlacementPlanner.restoreShares(placement, downIds, context.settings());
        }
        Placement next = rebalancedPlacement;
        if (next == null
                || next.epoch() == placement.epoch()
                || !hasCapacityForMoves(placement, next, freeSlotCounts)) {
            return placement;
        }
        LOGGER.info("Moving replicas to the servers that have less than their share");
        return next;
    }

    private static boolean hasCapacityForMoves(
            Placement current, Placement next, Map<Integer, Integer> freeSlotCounts) {
        Map<Integer, Integer> addedCounts = new HashMap<>();
        next.streamGroupIds()
                .forEach(groupId -> next.getGroup(groupId).target().stream()
                        .filter(id -> !current.getGroup(groupId).hosts().contains(id))
                        .forEach(id -> addedCounts.merge(id, groupId == Placement.ROOT ? 0 : 1, Integer::sum)));
        return addedCounts.entrySet().stream()
                .allMatch(added -> added.getValue() <= freeSlotCounts.getOrDefault(added.getKey(), -1));
    }

    /**
     * Returns how many more shard replicas fit on each server that may get replicas. Hashing makes the shards about
     * equal. A server with an older placement may still hold the replicas that it has lost.
     */
    private static Map<Integer, Integer> computeFreeSlotCounts(Placement placement, Map<Integer, Report> reports) {
        double diskBytes = estimateShardBytes(reports, Capacity::shardDiskBytes);
        double memoryBytes = estimateShardBytes(reports, Capacity::shardMemoryBytes);
        Map<Integer, Integer> freeSlotCounts = new HashMap<>();
        reports.forEach((serverId, report) -> {
            Capacity capacity = report.capacity();
            if (report.placementEpoch() == placement.epoch() && report.canAcceptReplica()) {
                freeSlotCounts.put(serverId, (int)
                        Math.min(capacity.spareDiskBytes() / diskBytes, capacity.spareMemoryBytes() / memoryBytes));
            }
        });
        return freeSlotCounts;
    }

    private static double estimateShardBytes(Map<Integer, Report> reports, ToLongFunction<Capacity> shardBytes) {
        return SHARD_SIZE_FACTOR
                * reports.values().stream()
                        .map(Report::capacity)
                        .mapToLong(shardBytes)
                        .reduce(1, Math::max);
    }
}
