package io.stitchgraph.protocol.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Evens out the preferred leaders, starting from the current ones. A server hands a shard to another member, which hands
 * on one of its own, and so on to a server that leads at least two shards fewer than the first. When no such path is
 * left, no assignment has a lower maximum or a higher minimum.
 */
final class LeaderBalancer {
    /** For each server that hosts a shard, the member lists that it leads. */
    private final Map<Integer, List<List<Integer>>> ledShards = new TreeMap<>();

    private LeaderBalancer(List<List<Integer>> targets) {
        for (List<Integer> members : targets) {
            members.forEach(id -> ledShards.putIfAbsent(id, new ArrayList<>()));
            getLedShards(members.getFirst()).add(members);
        }
    }

    /** Reorders the member lists, whose first element is the preferred leader. */
    static void balanceLeaders(List<List<Integer>> targets) {
        var balancer = new LeaderBalancer(targets);
        boolean hasShifted = true;
        while (hasShifted) {
            hasShifted = false;
            int minCount = balancer.ledShards.values().stream()
                    .mapToInt(List::size)
                    .min()
                    .orElseThrow();
            for (int serverId : balancer.ledShards.keySet()) {
                hasShifted |= balancer.getLedShards(serverId).size() > minCount + 1 && balancer.shiftLeader(serverId);
            }
        }
    }

    /** Finds the shortest path from sourceId by a breadth-first search, and applies it. Returns false if there is none. */
    private boolean shiftLeader(int sourceId) {
        Map<Integer, List<Integer>> offeredShards = new HashMap<>();
        var queue = new ArrayDeque<>(List.of(sourceId));
        while (!queue.isEmpty()) {
            for (List<Integer> members : getLedShards(queue.removeFirst())) {
                for (int serverId : members) {
                    if (serverId == sourceId || offeredShards.putIfAbsent(serverId, members) != null) {
                        continue;
                    }
                    if (getLedShards(serverId).size() + 1
                            < getLedShards(sourceId).size()) {
                        for (int id = serverId; id != sourceId; ) {
                            id = replaceLeader(Objects.requireNonNull(offeredShards.get(id)), id);
                        }
                        return true;
                    }
                    queue.addLast(serverId);
                }
            }
        }
        return false;
    }

    /** Returns the former leader. */
    @SuppressWarnings("ReferenceEquality") // Two shards may have equal members.
    private int replaceLeader(List<Integer> members, int newLeaderId) {
        int oldLeaderId = members.getFirst();
        getLedShards(oldLeaderId).removeIf(shard -> shard == members);
        getLedShards(newLeaderId).add(members);
        Collections.swap(members, 0, members.indexOf(newLeaderId));
        return oldLeaderId;
    }

    private List<List<Integer>> getLedShards(int serverId) {
        return Objects.requireNonNull(ledShards.get(serverId));
    }
}
