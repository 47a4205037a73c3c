package io.stitchgraph.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Plans the probes that cover the pairs of a server and a Raft group, without sampling. A sweep is a finite list of
 * requests, so a larger cluster makes it longer and does not raise its rate.
 */
final class Sweeps {
    /** Requests that one server must answer, in order. */
    record Task(int serverId, List<Request> requests) {}

    private Sweeps() {}

    /**
     * Returns a write and a fresh read for each server of side. Both need every shard that has a majority on that side,
     * so they succeed only if each pair works. Without the root group, no such request can succeed.
     */
    static List<Task> planServiceSweep(Placement placement, List<Integer> side, Probes probes) {
        Set<Integer> lostGroups = placement.findGroupsWithoutMajority(side);
        List<Integer> shardIds = probes.listShardIds().stream()
                .filter(shardId -> !lostGroups.contains(shardId))
                .toList();
        if (lostGroups.contains(Placement.ROOT) || shardIds.isEmpty()) {
            return List.of();
        }
        List<Request> requests =
                List.of(probes.createSweepProbe(shardIds, true), probes.createSweepProbe(shardIds, false));
        return side.stream().map(serverId -> new Task(serverId, requests)).toList();
    }

    /**
     * Returns requests that must be refused, for each server of side and each group without a majority there. Each
     * needs one shard, because one refusing shard would hide a serving one in a batch. A group's own hosts come first.
     *
     * <p>On a side without the root group, the shards that have no replica there are left out: the root's task covers
     * writes and fresh reads, and nothing on that side could answer a pinned read.
     */
    static List<Task> planRefusalSweep(Placement placement, List<Integer> side, Probes probes) {
        Set<Integer> lostGroups = placement.findGroupsWithoutMajority(side);
        Set<Integer> sideIds = Set.copyOf(side);
        List<Integer> lostShardIds = probes.listShardIds().stream()
                .filter(lostGroups::contains)
                .filter(shardId -> !lostGroups.contains(Placement.ROOT)
                        || !Collections.disjoint(sideIds, placement.getReplicas(shardId)))
                .toList();
        var tasks = new ArrayList<Task>();
        for (int serverId : sortHostsFirst(placement, side, lostGroups)) {
            if (lostGroups.contains(Placement.ROOT)) {
                int shardId = serverId % probes.keysByShard().size();
                tasks.add(new Task(
                        serverId,
                        List.of(probes.createShardProbe(shardId, false), probes.createShardProbe(shardId, true))));
            }
            for (int shardId : lostShardIds) {
                tasks.add(new Task(
                        serverId,
                        List.of(
                                probes.createPinnedProbe(shardId),
                                probes.createShardProbe(shardId, false),
                                probes.createShardProbe(shardId, true))));
            }
        }
        return tasks;
    }

    private static List<Integer> sortHostsFirst(Placement placement, List<Integer> side, Set<Integer> groupIds) {
        Set<Integer> hostIds = Set.copyOf(groupIds.stream()
                .flatMap(groupId -> placement.getReplicas(groupId).stream())
                .toList());
        return side.stream()
                .sorted(Comparator.comparing(serverId -> !hostIds.contains(serverId)))
                .toList();
    }
}
