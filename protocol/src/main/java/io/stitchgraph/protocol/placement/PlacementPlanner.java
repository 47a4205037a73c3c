package io.stitchgraph.protocol.placement;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Chooses the servers of each group: never two on one machine, as many zones as possible, then equal load, with few
 * moves. Filling the least loaded servers in order makes the same three servers share their shards, so that Raft
 * messages and lookups for those shards share frames.
 *
 * <p>In a cluster with dedicated servers, the relays (the lowest ids) and the root's replicas get no shards, because
 * every write and fresh read waits in their queues. journal/large-cluster-latency.md has the measurements.
 *
 * <p>Every server derives the founding placement by itself, so that function is part of the storage format.
 */
public final class PlacementPlanner {
    public static final String REMOVED_ID_MESSAGE = "belongs to a removed server and cannot be used again";

    private static final int NO_SERVER = -1;
    private static final int SHARD_REPLICA_COUNT = 3;
    private static final int LARGE_ROOT_REPLICA_COUNT = 5;

    private final Map<Integer, ServerAddress> servers = new HashMap<>();
    private final List<ServerAddress> sortedServers;
    private final List<String> zones;
    private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
    private final int machineCount;

    /** These keep their replicas, and get more only if no other server can. */
    private final Set<Integer> downIds;

    private PlacementPlanner(List<ServerAddress> activeServers) {
        this(activeServers, Set.of());
    }

    private PlacementPlanner(List<ServerAddress> activeServers, Set<Integer> downIds) {
        this.downIds = downIds;
        activeServers.forEach(server -> servers.put(server.id(), server));
        sortedServers = activeServers;
        zones = activeServers.stream().map(ServerAddress::zone).distinct().toList();
        machineCount = (int)
                activeServers.stream().map(ServerAddress::machine).distinct().count();
    }

    public static Placement createFoundingPlacement(ClusterSettings settings) {
        var empty = new Placement.Group(List.of(), List.of());
        return plan(
                new Placement(
                        0,
                        sortServers(settings.foundingServers()),
                        List.of(),
                        empty,
                        Collections.nCopies(settings.shardCount(), empty)),
                Set.of(),
                settings);
    }

    /** Returns the number of relays in a cluster that uses them. */
    public static int computeRelayCount(int serverCount) {
        return Math.ceilDiv(serverCount, (int) Math.ceil(Math.sqrt(serverCount)));
    }

    /** Returns how many of these servers would host shards with the default settings. */
    public static int countShardServers(List<ServerAddress> servers) {
        List<ServerAddress> sorted = sortServers(servers);
        ClusterSettings settings = ClusterSettings.createDefault(0, 1, sorted);
        return listShardServers(sorted, new PlacementPlanner(sorted).planRoot(List.of(), 0), settings)
                .size();
    }

    /**
     * Returns the next placement, or current if it already reflects change.
     *
     * @param downIds the servers that are down, stalled or full, which get no further replica
     * @throws IllegalArgumentException with a message for the operator
     */
    public static Placement applyChange(
            Placement current, PlacementChange change, Set<Integer> downIds, ClusterSettings settings) {
        List<ServerAddress> servers = new ArrayList<>(current.servers());
        List<Integer> leavingIds = new ArrayList<>(current.leavingServerIds());
        switch (change) {
            case PlacementChange.AddServer(ServerAddress added) -> {
                if (servers.contains(added) && !leavingIds.contains(added.id())) {
                    return current;
                }
                for (ServerAddress server : servers) {
                    if (server.id() == added.id() || server.peerAddress().equals(added.peerAddress())) {
                        throw new IllegalArgumentException("the id or peerAddress is in use by server " + server.id());
                    }
                }
                if (current.getRemovedIds(settings).contains(added.id())) {
                    throw new IllegalArgumentException("id=" + added.id() + " " + REMOVED_ID_MESSAGE);
                }
                // A lone voter must trust its own disk, so a copy from before the growth would lead a second cluster.
                if (current.root().target().size() == 1) {
                    throw new IllegalArgumentException("a cluster with one replica of each shard cannot grow:"
                            + " export the graph and import it into a new cluster of three or more machines");
                }
                servers.add(added);
            }
            case PlacementChange.RemoveServer(int serverId) -> {
                if (leavingIds.contains(serverId)
                        || current.getRemovedIds(settings).contains(serverId)) {
                    return current;
                }
                if (!current.getServerIds().contains(serverId)) {
                    throw new IllegalArgumentException("no server has id=%d; the ids are %s"
                            .formatted(
                                    serverId,
                                    servers.stream().map(ServerAddress::id).toList()));
                }
                leavingIds.add(serverId);
            }
        }
        Placement next = plan(
                new Placement(current.epoch() + 1, sortServers(servers), leavingIds, current.root(), current.shards()),
                downIds,
                settings);
        // A root that waits for a server which does not run yet has four voters, so improveRoot grows it later.
        return change instanceof PlacementChange.AddServer
                        && next.root().target().size() > current.root().target().size()
                ? next.withRoot(current.root())
                : next;
    }

    /** Returns the next placement if it gives a server more shards or the root more replicas, and otherwise current. */
    public static Placement restoreShares(Placement current, Set<Integer> downIds, ClusterSettings settings) {
        Placement next = plan(current.withGroups(current.root(), current.shards()), downIds, settings);
        var planner = new PlacementPlanner(listStayingServers(current));
        if (planner.outlastsZoneLoss(current.root().target())
                && !planner.outlastsZoneLoss(next.root().target())) {
            next = next.withRoot(current.root());
        }
        return isBetterShared(current, next) ? next : current;
    }

    private static boolean isBetterShared(Placement current, Placement next) {
        return next.root().target().size() > current.root().target().size()
                || IntStream.range(0, next.shards().size())
                        .anyMatch(shardId -> !current.getGroup(shardId)
                                .target()
                                .containsAll(next.getGroup(shardId).target()));
    }

    /**
     * Returns the next placement, in which other servers take over the replicas of deadId, or current if none can. No
     * other replica moves, and deadId stays in the placement.
     *
     * @param canMove accepts the ids of the groups that may change
     * @param freeSlotCounts the servers that may get replicas, each with the number of shard replicas that fit
     */
    public static Placement replaceServer(
            Placement current,
            int deadId,
            IntPredicate canMove,
            Map<Integer, Integer> freeSlotCounts,
            ClusterSettings settings) {
        var planner = new PlacementPlanner(listStayingServers(current));
        current.shards().forEach(shard -> shard.target().forEach(id -> planner.replicaCounts.addTo(id, 1)));
        List<Integer> rootIds = new ArrayList<>(current.root().target());
        if (rootIds.contains(deadId) && canMove.test(Placement.ROOT)) {
            // As in planRoot, the highest ids come first.
            planner.replaceMember(
                    rootIds,
                    deadId,
                    id -> ((long) planner.getReplicaCount(id) << Integer.SIZE) - id,
                    freeSlotCounts::containsKey);
        }
        Map<Integer, Integer> remainingSlotCounts = planner.selectShardSlots(freeSlotCounts, rootIds, settings);
        boolean hasChanged = !rootIds.equals(current.root().target());
        List<List<Integer>> targets = new ArrayList<>();
        for (Placement.Group shard : current.shards()) {
            List<Integer> members = new ArrayList<>(shard.target());
            if (members.contains(deadId)
                    && canMove.test(targets.size())
                    && planner.replaceMember(
                            members,
                            deadId,
                            planner::getReplicaCount,
                            id -> remainingSlotCounts.getOrDefault(id, 0) > 0)) {
                planner.replicaCounts.addTo(members.getLast(), 1);
                remainingSlotCounts.merge(members.getLast(), -1, Integer::sum);
                hasChanged = true;
            }
            targets.add(members);
        }
        if (!hasChanged) {
            return current;
        }
        LeaderBalancer.balanceLeaders(targets);
        return current.withGroups(current.root().withTarget(rootIds), retargetShards(current, targets));
    }

    /**
     * Returns the next placement, in which each shard that depends on one zone moves a replica to a zone that it lacks, or
     * current if none can. The parameters are those of {@link #replaceServer}.
     */
    public static Placement spreadZones(
            Placement current, IntPredicate canMove, Map<Integer, Integer> freeSlotCounts, ClusterSettings settings) {
        var planner = new PlacementPlanner(listStayingServers(current));
        if (planner.zones.size() < SHARD_REPLICA_COUNT) {
            return current;
        }
        current.shards().forEach(shard -> shard.target().forEach(id -> planner.replicaCounts.addTo(id, 1)));
        Map<Integer, Integer> remainingSlotCounts =
                planner.selectShardSlots(freeSlotCounts, current.root().target(), settings);
        boolean hasChanged = false;
        List<List<Integer>> targets = new ArrayList<>();
        for (Placement.Group shard : current.shards()) {
            List<Integer> members = new ArrayList<>(shard.target());
            IntUnaryOperator countInSameZone = id ->
                    planner.countInZone(shard.target(), planner.getServer(id).zone());
            int oldId = Collections.max(
                    members,
                    Comparator.<Integer>comparingInt(countInSameZone::applyAsInt)
                            .thenComparingInt(planner::getReplicaCount));
            if (countInSameZone.applyAsInt(oldId) > 1
                    && canMove.test(targets.size())
                    && planner.replaceMember(
                            members,
                            oldId,
                            planner::getReplicaCount,
                            id -> countInSameZone.applyAsInt(id) == 0 && remainingSlotCounts.getOrDefault(id, 0) > 0)) {
                planner.replicaCounts.addTo(oldId, -1);
                planner.replicaCounts.addTo(members.getLast(), 1);
                remainingSlotCounts.merge(members.getLast(), -1, Integer::sum);
                hasChanged = true;
            }
            targets.add(members);
        }
        if (!hasChanged) {
            return current;
        }
        LeaderBalancer.balanceLeaders(targets);
        return current.withGroups(current.root(), retargetShards(current, targets));
    }

    private Map<Integer, Integer> selectShardSlots(
            Map<Integer, Integer> freeSlotCounts, List<Integer> rootIds, ClusterSettings settings) {
        Map<Integer, Integer> slotCounts = new HashMap<>();
        listShardServers(sortedServers, rootIds, settings)
                .forEach(server -> slotCounts.put(server.id(), freeSlotCounts.getOrDefault(server.id(), 0)));
        return slotCounts;
    }

    /**
     * Returns the next placement if a root on eligible servers outlasts the loss of any zone and the current one does not,
     * or if it has more voters at no such cost. Otherwise returns current.
     *
     * @param mayShrink whether the root may lose a voter for that
     */
    public static Placement improveRoot(Placement current, IntPredicate isEligible, boolean mayShrink) {
        List<ServerAddress> stayingServers = listStayingServers(current);
        var stayingPlanner = new PlacementPlanner(stayingServers);
        List<Integer> oldRootIds = current.root().target();
        boolean wasTolerant = stayingPlanner.outlastsZoneLoss(oldRootIds);
        if ((wasTolerant || stayingPlanner.zones.size() < SHARD_REPLICA_COUNT)
                && oldRootIds.size() >= stayingPlanner.getRootReplicaCount()) {
            return current;
        }
        var planner = new PlacementPlanner(stayingServers.stream()
                .filter(server -> isEligible.test(server.id()))
                .toList());
        List<Integer> rootIds = planner.limitZoneShare(planner.planRoot(oldRootIds, 0));
        boolean isTolerant = !rootIds.isEmpty() && planner.outlastsZoneLoss(rootIds);
        boolean isBetter = isTolerant == wasTolerant
                ? rootIds.size() > oldRootIds.size() && rootIds.containsAll(oldRootIds)
                : isTolerant && (mayShrink || rootIds.size() >= oldRootIds.size());
        return isBetter ? current.withGroups(current.root().withTarget(rootIds), current.shards()) : current;
    }

    /** Takes the result of {@link #planRoot}, whose first three members are in as many zones as possible. */
    private List<Integer> limitZoneShare(List<Integer> rootIds) {
        List<Integer> firstIds = rootIds.subList(0, Math.min(SHARD_REPLICA_COUNT, rootIds.size()));
        return !outlastsZoneLoss(rootIds) && outlastsZoneLoss(firstIds) ? List.copyOf(firstIds) : rootIds;
    }

    private boolean outlastsZoneLoss(List<Integer> voterIds) {
        return zones.stream().allMatch(zone -> 2 * countInZone(voterIds, zone) < voterIds.size());
    }

    private static List<ServerAddress> listStayingServers(Placement placement) {
        return placement.servers().stream()
                .filter(server -> !placement.leavingServerIds().contains(server.id()))
                .toList();
    }

    private static List<Placement.Group> retargetShards(Placement placement, List<List<Integer>> targets) {
        return IntStream.range(0, targets.size())
                .mapToObj(shardId -> placement.shards().get(shardId).withTarget(targets.get(shardId)))
                .toList();
    }

    /** Returns servers without excludedIds, unless that leaves too few machines for a shard's replicas. */
    private static List<ServerAddress> excludeServers(List<ServerAddress> servers, Set<Integer> excludedIds) {
        List<ServerAddress> others = servers.stream()
                .filter(server -> !excludedIds.contains(server.id()))
                .toList();
        return new PlacementPlanner(others).machineCount < SHARD_REPLICA_COUNT ? servers : others;
    }

    private static List<ServerAddress> sortServers(List<ServerAddress> servers) {
        return servers.stream()
                .sorted(Comparator.comparingInt(ServerAddress::id))
                .toList();
    }

    /** Dedicates no server if that would leave too few machines for a shard's replicas. */
    private static List<ServerAddress> listShardServers(
            List<ServerAddress> servers, List<Integer> rootIds, ClusterSettings settings) {
        if (!settings.hasDedicatedServers(servers)) {
            return servers;
        }
        Set<Integer> dedicatedIds = new HashSet<>(rootIds);
        servers.subList(0, computeRelayCount(servers.size())).forEach(relay -> dedicatedIds.add(relay.id()));
        return excludeServers(servers, dedicatedIds);
    }

    private static Placement plan(Placement placement, Set<Integer> downIds, ClusterSettings settings) {
        Set<Integer> excludedIds = new HashSet<>(downIds);
        placement.shards().forEach(shard -> shard.target().forEach(excludedIds::remove));
        List<ServerAddress> stayingServers = listStayingServers(placement);
        var planner = new PlacementPlanner(excludeServers(stayingServers, excludedIds), downIds);
        int replicaCount = placement.shards().getFirst().target().size();
        if (planner.machineCount < replicaCount) {
            throw new IllegalArgumentException(
                    "%d machines would remain for %d replicas of each shard: add a server first"
                            .formatted(planner.machineCount, replicaCount));
        }
        List<Integer> oldRootIds = placement.root().target();
        var stayingPlanner = new PlacementPlanner(stayingServers);
        // A server that is down, or too new to have reported, is no reason to drop a voter that runs.
        int keptCount = Math.min(
                (int) oldRootIds.stream().filter(planner.servers::containsKey).count(),
                stayingPlanner.getRootReplicaCount());
        List<Integer> rootIds = planner.planRoot(oldRootIds, keptCount);
        // The founding placement cannot change, and a server that is down may yet complete the root. If the root then
        // still depends on one zone, improveRoot corrects it.
        boolean keepsSize =
                placement.epoch() == 0 || stayingPlanner.outlastsZoneLoss(stayingPlanner.planRoot(oldRootIds, 0));
        Placement.Group root = placement.root().withTarget(keepsSize ? rootIds : planner.limitZoneShare(rootIds));
        List<List<Integer>> targets = new PlacementPlanner(
                        excludeServers(listShardServers(stayingServers, root.target(), settings), excludedIds), downIds)
                .planShards(placement.shards(), placement.epoch() == 0);
        List<Placement.Group> shards = retargetShards(placement, targets);
        return new Placement(placement.epoch(), placement.servers(), placement.leavingServerIds(), root, shards)
                .removeDrainedServers();
    }

    private int getRootReplicaCount() {
        return machineCount >= LARGE_ROOT_REPLICA_COUNT
                ? LARGE_ROOT_REPLICA_COUNT
                : Math.min(SHARD_REPLICA_COUNT, machineCount);
    }

    /** Takes the highest ids, because relays have the lowest ids of their groups. */
    private List<Integer> planRoot(List<Integer> oldTarget, int minCount) {
        int count = Math.max(minCount, getRootReplicaCount());
        List<Integer> members = new ArrayList<>();
        while (members.size() < count) {
            members.add(chooseServer(
                    members,
                    id -> (((oldTarget.contains(id) ? 0L : 2L) + (downIds.contains(id) ? 1 : 0)) << Integer.SIZE) - id,
                    id -> oldTarget.contains(id) || !downIds.contains(id)));
        }
        return members;
    }

    private List<List<Integer>> planShards(List<Placement.Group> groups, boolean isFounding) {
        List<List<Integer>> targets = new ArrayList<>();
        for (Placement.Group group : groups) {
            List<Integer> members = new ArrayList<>(group.target());
            members.retainAll(servers.keySet());
            members.forEach(id -> replicaCounts.addTo(id, 1));
            targets.add(members);
        }
        for (List<Integer> members : targets) {
            while (members.size() < Math.min(SHARD_REPLICA_COUNT, machineCount)) {
                addLeastLoaded(members);
            }
        }
        if (isFounding) {
            moveReplicas(targets, 0);
            assignFoundingLeaders(targets);
        } else {
            // A move from a server with an average load could make a second move to that server necessary.
            int maxCount = replicaCounts.values().intStream().max().orElseThrow();
            int minCount = servers.keySet().stream()
                    .mapToInt(this::getReplicaCount)
                    .min()
                    .orElseThrow();
            for (int sourceCount = maxCount; sourceCount > minCount + 1; sourceCount--) {
                moveReplicas(targets, sourceCount);
            }
            moveReplicas(targets, 0);
            LeaderBalancer.balanceLeaders(targets);
        }
        return targets;
    }

    /** Moves replicas off the servers that have at least minSourceCount, for as long as that is an improvement. */
    private void moveReplicas(List<List<Integer>> targets, int minSourceCount) {
        boolean hasMoved = true;
        while (hasMoved) {
            hasMoved = false;
            for (List<Integer> members : targets) {
                hasMoved |= moveOneReplica(members, minSourceCount);
            }
        }
    }

    /** Removes oldId from members and appends the best eligible server. Returns false if there is none. */
    private boolean replaceMember(
            List<Integer> members, int oldId, IntToLongFunction costFunction, IntPredicate isEligible) {
        int newId = findServer(members.stream().filter(id -> id != oldId).toList(), costFunction, isEligible);
        if (newId != NO_SERVER) {
            members.removeIf(id -> id == oldId);
            members.add(newId);
        }
        return newId != NO_SERVER;
    }

    private void addLeastLoaded(List<Integer> members) {
        int id = chooseServer(members, this::getReplicaCount, candidateId -> !downIds.contains(candidateId));
        members.add(id);
        replicaCounts.addTo(id, 1);
    }

    /** Moves a replica if that adds a zone, or evens out the load without losing a zone. */
    private boolean moveOneReplica(List<Integer> members, int minSourceCount) {
        for (int oldId : members.stream()
                .filter(id -> getReplicaCount(id) >= minSourceCount)
                .sorted(Comparator.comparingInt(id -> -getReplicaCount(id)))
                .toList()) {
            List<Integer> others = members.stream().filter(id -> id != oldId).toList();
            int newId = chooseServer(others, this::getReplicaCount, id -> id == oldId || !downIds.contains(id));
            if (countInZone(others, getServer(newId).zone())
                            < countInZone(others, getServer(oldId).zone())
                    || getReplicaCount(newId) + 1 < getReplicaCount(oldId)) {
                members.set(members.indexOf(oldId), newId);
                replicaCounts.addTo(oldId, -1);
                replicaCounts.addTo(newId, 1);
                return true;
            }
        }
        return false;
    }

    private static void assignFoundingLeaders(List<List<Integer>> targets) {
        Map<Integer, Integer> leaderCounts = new HashMap<>();
        for (List<Integer> members : targets) {
            int leaderId = Collections.min(members, Comparator.comparingInt(id -> leaderCounts.getOrDefault(id, 0)));
            Collections.swap(members, 0, members.indexOf(leaderId));
            leaderCounts.merge(leaderId, 1, Integer::sum);
        }
    }

    private int chooseServer(List<Integer> members, IntToLongFunction costFunction, IntPredicate isPreferred) {
        int preferredId = findServer(members, costFunction, isPreferred);
        return getServer(preferredId != NO_SERVER ? preferredId : findServer(members, costFunction, _ -> true))
                .id();
    }

    /**
     * Returns a server on a new machine, in the zone with the fewest members, and then with the lowest cost and id. A
     * plan calls it six times for each shard, at every start of a server, so it rejects most servers by their cost.
     */
    private int findServer(List<Integer> members, IntToLongFunction costFunction, IntPredicate isEligible) {
        List<String> machines =
                members.stream().map(id -> getServer(id).machine()).toList();
        int minZoneCount = zones.size() > members.size()
                ? 0
                : zones.stream()
                        .mapToInt(zone -> countInZone(members, zone))
                        .min()
                        .orElseThrow();
        int bestId = NO_SERVER;
        int bestZoneCount = Integer.MAX_VALUE;
        long bestCost = 0;
        for (ServerAddress server : sortedServers) {
            long cost = costFunction.applyAsLong(server.id());
            if ((bestZoneCount > minZoneCount || cost < bestCost)
                    && !machines.contains(server.machine())
                    && isEligible.test(server.id())) {
                int zoneCount = countInZone(members, server.zone());
                if (zoneCount < bestZoneCount || (zoneCount == bestZoneCount && cost < bestCost)) {
                    bestId = server.id();
                    bestZoneCount = zoneCount;
                    bestCost = cost;
                }
            }
        }
        return bestId;
    }

    private int countInZone(List<Integer> members, String zone) {
        int count = 0;
        for (int id : members) {
            count += getServer(id).zone().equals(zone) ? 1 : 0;
        }
        return count;
    }

    private int getReplicaCount(int serverId) {
        return replicaCounts.get(serverId);
    }

    private ServerAddress getServer(int serverId) {
        return Objects.requireNonNull(servers.get(serverId));
    }
}
