package io.stitchgraph.protocol.placement;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the label servers, and the shards whose labels each of them has. It moves no replica.
 *
 * <p>Label servers share as few shards as possible. So the followers of their logs are edge servers, and the bulk reads of
 * each shard have an edge server to go to.
 */
public final class TierPlanner {
    /** With three zones, each has a set. journal/two-tiers.md has the frames of other layouts. */
    public static final int SET_COUNT = 3;

    /** This many servers of 4 cores serve 300,000 edges a second. */
    private static final int MIN_DEFAULT_SERVER_COUNT = 36;

    private static final int LABEL_BYTES_PER_NODE = 51;

    /** With the heap and the server's own replicas, this leaves a fifth of the memory spare. */
    private static final double LABEL_MEMORY_SHARE = 0.4;

    private static final Comparator<List<Integer>> BY_SIZE = Comparator.comparingInt(List::size);

    private final Placement placement;
    private final LabelTier current;
    private final List<List<Integer>> sets = new ArrayList<>();

    private TierPlanner(Placement placement) {
        this.placement = placement;
        current = placement.tier();
        for (int index = 0; index < SET_COUNT; index++) {
            sets.add(new ArrayList<>(
                    index < current.sets().size() ? current.sets().get(index) : List.of()));
        }
    }

    /** Returns the number of label servers for a graph, or 0 if they would be no small part of a large cluster. */
    public static int chooseServerCount(List<ServerAddress> servers, long nodeCount, long memoryBytes) {
        long machineCount =
                servers.stream().map(ServerAddress::machine).distinct().count();
        double setSize = Math.ceil((double) LABEL_BYTES_PER_NODE * nodeCount / (LABEL_MEMORY_SHARE * memoryBytes));
        double count = Math.max(MIN_DEFAULT_SERVER_COUNT, SET_COUNT * setSize);
        return machineCount >= ClusterSettings.DEFAULT_DEDICATED_THRESHOLD && 2 * count <= machineCount
                ? (int) count
                : 0;
    }

    /**
     * Returns the next placement, or placement if the label servers stay the same.
     *
     * @param candidateIds the servers that may join the tier, the fastest first
     * @param unfitIds label servers that leave the tier if a candidate can replace them
     */
    public static Placement planTier(Placement placement, List<Integer> candidateIds, Set<Integer> unfitIds) {
        var planner = new TierPlanner(placement);
        planner.selectServers(candidateIds, unfitIds);
        LabelTier next = planner.createTier();
        return next.equals(placement.tier()) ? placement : placement.withTier(next);
    }

    private void selectServers(List<Integer> candidateIds, Set<Integer> unfitIds) {
        // A label server logs its writes in a shard that it hosts.
        Set<Integer> hostIds = new HashSet<>();
        placement.shards().forEach(shard -> hostIds.addAll(shard.target()));
        sets.forEach(ids -> ids.retainAll(hostIds));
        while (countServers() > current.targetCount()) {
            Collections.max(sets, BY_SIZE).removeLast();
        }
        List<Integer> freeIds = new ArrayList<>(candidateIds);
        freeIds.removeIf(id -> !hostIds.contains(id) || current.containsServer(id));
        for (Integer unfitId : unfitIds) {
            if (freeIds.size() > current.targetCount() - countServers()) {
                sets.forEach(ids -> ids.remove(/* element */ unfitId));
            }
        }
        while (countServers() < current.targetCount() && !freeIds.isEmpty()) {
            int setIndex = sets.indexOf(Collections.min(sets, BY_SIZE));
            Integer bestId = Collections.min(freeIds, createPreference(setIndex));
            freeIds.remove(/* element */ bestId);
            sets.get(setIndex).add(bestId);
        }
    }

    private Comparator<Integer> createPreference(int setIndex) {
        List<String> zones = placement.servers().stream()
                .map(ServerAddress::zone)
                .distinct()
                .sorted()
                .toList();
        int zoneGroupCount = Math.min(SET_COUNT, zones.size());
        Set<Integer> inZoneIds = placement.servers().stream()
                .filter(server -> zones.indexOf(server.zone()) % zoneGroupCount == setIndex % zoneGroupCount)
                .map(ServerAddress::id)
                .collect(Collectors.toSet());
        Set<Integer> selectedIds = sets.stream().flatMap(List::stream).collect(Collectors.toSet());
        Set<Integer> leaderIds = new HashSet<>();
        Map<Integer, Long> sharedCounts = new HashMap<>();
        for (Placement.Group shard : placement.shards()) {
            leaderIds.add(shard.target().getFirst());
            long selectedCount =
                    shard.target().stream().filter(selectedIds::contains).count();
            shard.target().forEach(id -> sharedCounts.merge(id, selectedCount, Long::sum));
        }
        return Comparator.<Integer, Boolean>comparing(id -> !inZoneIds.contains(id))
                .thenComparing(id -> !leaderIds.contains(id))
                .thenComparing(placement.root().target()::contains)
                .thenComparing(id -> sharedCounts.getOrDefault(id, 0L));
    }

    private int countServers() {
        return sets.stream().mapToInt(List::size).sum();
    }

    private LabelTier createTier() {
        if (countServers() == 0) {
            return LabelTier.NONE.withTargetCount(current.targetCount());
        }
        List<int[]> owners = sets.stream()
                .filter(ids -> !ids.isEmpty())
                .map(this::assignShards)
                .toList();
        return new LabelTier(
                current.targetCount(),
                sets.stream().map(List::copyOf).toList(),
                IntStream.range(0, placement.shards().size())
                        .mapToObj(shardId ->
                                owners.stream().map(ids -> ids[shardId]).toList())
                        .toList());
    }

    /** Returns the server of each shard in one set: a replica, which needs no mirror, the present one, or the least loaded. */
    private int[] assignShards(List<Integer> serverIds) {
        int shardCount = placement.shards().size();
        int maxLoad = Math.ceilDiv(shardCount, serverIds.size());
        Map<Integer, Integer> ownerIds = new HashMap<>();
        Map<Integer, Integer> loads = new HashMap<>();
        List<IntFunction<List<Integer>>> offers = List.of(
                shardId -> current.getCopies(shardId).stream()
                        .filter(placement.getGroup(shardId).target()::contains)
                        .toList(),
                shardId -> placement.getGroup(shardId).target(),
                current::getCopies,
                _ -> serverIds);
        for (IntFunction<List<Integer>> offer : offers) {
            for (int shardId = 0; shardId < shardCount; shardId++) {
                Integer bestId = ownerIds.containsKey(shardId)
                        ? null
                        : offer.apply(shardId).stream()
                                .filter(id -> serverIds.contains(id) && loads.getOrDefault(id, 0) < maxLoad)
                                .min(Comparator.comparing(id -> loads.getOrDefault(id, 0)))
                                .orElse(null);
                if (bestId != null) {
                    ownerIds.put(shardId, bestId);
                    loads.merge(bestId, 1, Integer::sum);
                }
            }
        }
        int[] owners = new int[shardCount];
        ownerIds.forEach((shardId, serverId) -> owners[shardId] = serverId);
        return owners;
    }
}
