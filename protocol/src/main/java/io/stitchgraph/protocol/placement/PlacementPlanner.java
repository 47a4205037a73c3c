package io.stitchgraph.protocol.placement;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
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

    private static final int SHARD_REPLICA_COUNT = 3;
    private static final int LARGE_ROOT_REPLICA_COUNT = 5;

    private final Map<Integer, ServerAddress> servers = new HashMap<>();
    private final List<ServerAddress> sortedServers;
    private final List<String> zones;
    private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
    private final int machineCount;

    private PlacementPlanner(List<ServerAddress> activeServers) {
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
        return listShardServers(sorted, new PlacementPlanner(sorted).planRoot(List.of()), settings)
                .size();
    }

    /**
     * Returns the next placement, or current if it already reflects change.
     *
     * @throws IllegalArgumentException with a message for the operator
     */
    public static Placement applyChange(Placement current, PlacementChange change, ClusterSettings settings) {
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
                if (leavingIds.contains(added.id())) {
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
                if (leavingIds.contains(serverId) || servers.stream().noneMatch(server -> server.id() == serverId)) {
                    return current;
                }
                leavingIds.add(serverId);
            }
        }
        return plan(
                new Placement(current.epoch() + 1, sortServers(servers), leavingIds, current.root(), current.shards()),
                settings);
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
        List<ServerAddress> others = servers.stream()
                .skip(computeRelayCount(servers.size()))
                .filter(server -> !rootIds.contains(server.id()))
                .toList();
        return new PlacementPlanner(others).machineCount < SHARD_REPLICA_COUNT ? servers : others;
    }

    private static Placement plan(Placement placement, ClusterSettings settings) {
        var planner = new PlacementPlanner(placement.servers().stream()
                .filter(server -> !placement.leavingServerIds().contains(server.id()))
                .toList());
        int replicaCount = placement.shards().getFirst().target().size();
        if (planner.machineCount < replicaCount) {
            throw new IllegalArgumentException(
                    "%d machines would remain for %d replicas of each shard: add a server first"
                            .formatted(planner.machineCount, replicaCount));
        }
        Placement.Group root =
                placement.root().withTarget(planner.planRoot(placement.root().target()));
        List<List<Integer>> targets = new PlacementPlanner(
                        listShardServers(planner.sortedServers, root.target(), settings))
                .planShards(placement.shards(), placement.epoch() == 0);
        List<Placement.Group> shards = IntStream.range(0, targets.size())
                .mapToObj(shardId -> placement.shards().get(shardId).withTarget(targets.get(shardId)))
                .toList();
        return new Placement(placement.epoch(), placement.servers(), placement.leavingServerIds(), root, shards)
                .removeDrainedServers();
    }

    /** Takes the highest ids, because relays have the lowest ids of their groups. */
    private List<Integer> planRoot(List<Integer> oldTarget) {
        int count = machineCount >= LARGE_ROOT_REPLICA_COUNT
                ? LARGE_ROOT_REPLICA_COUNT
                : Math.min(SHARD_REPLICA_COUNT, machineCount);
        List<Integer> members = new ArrayList<>();
        while (members.size() < count) {
            members.add(chooseServer(members, id -> (oldTarget.contains(id) ? 0 : 1L << Integer.SIZE) - id));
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

    private void addLeastLoaded(List<Integer> members) {
        int id = chooseServer(members, this::getReplicaCount);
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
            int newId = chooseServer(others, this::getReplicaCount);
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

    /**
     * Returns a server on a new machine, in the zone with the fewest members, and then with the lowest cost and id. A
     * plan calls it six times for each shard, at every start of a server, so it rejects most servers by their cost.
     */
    private int chooseServer(List<Integer> members, IntToLongFunction costFunction) {
        List<String> machines =
                members.stream().map(id -> getServer(id).machine()).toList();
        int minZoneCount = zones.size() > members.size()
                ? 0
                : zones.stream()
                        .mapToInt(zone -> countInZone(members, zone))
                        .min()
                        .orElseThrow();
        int bestId = -1;
        int bestZoneCount = Integer.MAX_VALUE;
        long bestCost = 0;
        for (ServerAddress server : sortedServers) {
            long cost = costFunction.applyAsLong(server.id());
            if ((bestZoneCount > minZoneCount || cost < bestCost) && !machines.contains(server.machine())) {
                int zoneCount = countInZone(members, server.zone());
                if (zoneCount < bestZoneCount || (zoneCount == bestZoneCount && cost < bestCost)) {
                    bestId = server.id();
                    bestZoneCount = zoneCount;
                    bestCost = cost;
                }
            }
        }
        return getServer(bestId).id();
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
