package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The replicas of each Raft group, from a status response.
 *
 * @param replicas server ids by shard id, and by {@link #ROOT} for the root group
 * @param isStable false while a replica is moving
 */
record Placement(long epoch, Map<Integer, List<Integer>> replicas, boolean isStable) {
    static final int ROOT = -1;

    static Placement parseStatus(JsonNode status) {
        var groups = new TreeMap<Integer, JsonNode>();
        groups.put(ROOT, status.required("root"));
        status.required("shards")
                .forEach(shard -> groups.put(shard.required("id").asInt(), shard));
        var replicas = new TreeMap<Integer, List<Integer>>();
        groups.forEach((groupId, group) -> replicas.put(groupId, Json.getIntegers(group.required("replicas"))));
        boolean isStable = groups.values().stream()
                .allMatch(group -> Set.copyOf(Json.getIntegers(group.required("replicas")))
                        .equals(Set.copyOf(Json.getIntegers(group.required("targetReplicas")))));
        return new Placement(status.required("placementEpoch").asLong(), replicas, isStable);
    }

    List<Integer> getReplicas(int groupId) {
        return Objects.requireNonNull(replicas.get(groupId));
    }

    /** Returns the shards that have a replica on one of serverIds. */
    List<Integer> findShardsOn(List<Integer> serverIds) {
        Set<Integer> serverIdSet = Set.copyOf(serverIds);
        return replicas.keySet().stream()
                .filter(groupId -> groupId != ROOT && !Collections.disjoint(serverIdSet, getReplicas(groupId)))
                .toList();
    }

    /** Returns the groups that have no majority among serverIds. */
    Set<Integer> findGroupsWithoutMajority(List<Integer> serverIds) {
        Set<Integer> serverIdSet = Set.copyOf(serverIds);
        return replicas.entrySet().stream()
                .filter(group -> 2
                                * group.getValue().stream()
                                        .filter(serverIdSet::contains)
                                        .count()
                        <= group.getValue().size())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
