package io.stitchgraph.protocol.upgrade;

import io.stitchgraph.protocol.message.MigrationMessage.Inventory;
import io.stitchgraph.protocol.message.MigrationMessage.Probe;
import io.stitchgraph.protocol.message.MigrationMessage.ReplicaExtent;
import io.stitchgraph.protocol.message.MigrationMessage.TermRange;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Decides whether the data directories of all servers belong to one history. Each pair of replicas is compared in all that
 * both hold, so a replica that lags passes, and cannot hide a difference between the others. Immutable.
 */
final class Comparison {
    /** Both servers must have the same digest for probe. */
    private record Pair(int firstId, int secondId, Probe probe) {}

    private final List<Pair> pairs = new ArrayList<>();
    private final Map<Integer, Set<Probe>> probesByServer = new HashMap<>();
    private final List<String> problems = new ArrayList<>();

    /** placement is the newest one of inventories, which are those of all servers by id. */
    Comparison(Placement placement, SortedMap<Integer, Inventory> inventories) {
        SortedMap<Integer, SortedMap<Integer, ReplicaExtent>> replicasByGroup = new TreeMap<>();
        inventories.forEach((serverId, inventory) -> inventory
                .replicas()
                .forEach(replica -> replicasByGroup
                        .computeIfAbsent(replica.groupId(), _ -> new TreeMap<>())
                        .put(serverId, replica)));
        replicasByGroup.values().forEach(this::compareGroup);
        compareRecoveryEpochs(inventories);
        comparePlacements(inventories);
        long rootLogCount =
                replicasByGroup.getOrDefault(Placement.ROOT, new TreeMap<>()).size();
        if (rootLogCount > placement.root().target().size() / 2) {
            findUnloggedPlacements(inventories);
        }
    }

    List<Probe> listProbes(int serverId) {
        return List.copyOf(probesByServer.getOrDefault(serverId, Set.of()));
    }

    /** Returns what the inventories alone show. No digest is needed unless this is empty. */
    List<String> listProblems() {
        return problems;
    }

    /** digests has the value of each server for each of its probes. */
    List<String> listDifferences(BiFunction<Integer, Probe, Long> digests) {
        return pairs.stream()
                .filter(pair -> !digests.apply(pair.firstId(), pair.probe())
                        .equals(digests.apply(pair.secondId(), pair.probe())))
                .map(pair -> describeDifference(
                        pair.firstId(),
                        pair.secondId(),
                        describeKind(pair.probe().kind()) + " of "
                                + describeGroup(pair.probe().groupId())))
                .distinct()
                .toList();
    }

    private void compareGroup(SortedMap<Integer, ReplicaExtent> replicas) {
        replicas.forEach((firstId, first) -> {
            if (replicas.size() > 1 && !first.damage().isEmpty()) {
                problems.add("server %d cannot read its replica of %s (%s)"
                        .formatted(firstId, describeGroup(first.groupId()), first.damage()));
            }
            replicas.tailMap(firstId + 1).forEach((secondId, second) -> {
                if (first.committed().conflictsWith(second.committed().position())
                        || second.committed().conflictsWith(first.committed().position())) {
                    problems.add(describeDifference(
                            firstId, secondId, "committed log entries of " + describeGroup(first.groupId())));
                }
                for (Probe probe : listCommonParts(first, second)) {
                    pairs.add(new Pair(firstId, secondId, probe));
                    probesByServer
                            .computeIfAbsent(firstId, _ -> new LinkedHashSet<>())
                            .add(probe);
                    probesByServer
                            .computeIfAbsent(secondId, _ -> new LinkedHashSet<>())
                            .add(probe);
                }
            });
        });
    }

    /** Within one history, two entries with the same index and term are equal, whether or not they are committed. */
    private static List<Probe> listCommonParts(ReplicaExtent first, ReplicaExtent second) {
        int groupId = first.groupId();
        List<Probe> probes = new ArrayList<>();
        for (TermRange firstRange : first.termRanges()) {
            for (TermRange secondRange : second.termRanges()) {
                if (firstRange.term() == secondRange.term()) {
                    probes.add(new Probe(
                            Probe.Kind.LOG,
                            groupId,
                            Math.max(firstRange.firstIndex(), secondRange.firstIndex()),
                            Math.min(firstRange.lastIndex(), secondRange.lastIndex())));
                }
            }
        }
        probes.add(
                new Probe(Probe.Kind.HISTORY, groupId, 1, Math.min(first.historyVersion(), second.historyVersion())));
        probes.add(new Probe(Probe.Kind.EDGES, groupId, 1, Math.min(first.edgeVersion(), second.edgeVersion())));
        // The store keeps only the last request of each key, so it has no earlier state to compare.
        if (first.banCutIndex() == second.banCutIndex()) {
            probes.add(new Probe(Probe.Kind.BANS, groupId, 1, first.banCutIndex()));
        }
        probes.removeIf(probe -> probe.first() > probe.last());
        return probes;
    }

    private void compareRecoveryEpochs(SortedMap<Integer, Inventory> inventories) {
        Map.Entry<Integer, Inventory> longest = inventories.entrySet().stream()
                .max(Comparator.comparingInt(
                        entry -> entry.getValue().recoveryEpochs().gaps().size()))
                .orElseThrow();
        inventories.forEach((serverId, inventory) -> {
            if (!longest.getValue().recoveryEpochs().startsWith(inventory.recoveryEpochs())) {
                problems.add(describeDifference(longest.getKey(), serverId, "recoveries"));
            }
        });
    }

    /** The placement of epoch 0 follows from the configuration, whose addresses may differ. */
    private void comparePlacements(SortedMap<Integer, Inventory> inventories) {
        Map<Long, Map.Entry<Integer, Inventory>> firstByEpoch = new HashMap<>();
        for (Map.Entry<Integer, Inventory> entry : inventories.entrySet()) {
            long epoch = entry.getValue().placementEpoch();
            Map.Entry<Integer, Inventory> first = firstByEpoch.computeIfAbsent(epoch, _ -> entry);
            if (epoch > 0
                    && first.getValue().placementChecksum() != entry.getValue().placementChecksum()) {
                problems.add(describeDifference(first.getKey(), entry.getKey(), "placements of epoch " + epoch));
            }
        }
    }

    /** A server that shares no group with another has only its placement to show its history. */
    private void findUnloggedPlacements(SortedMap<Integer, Inventory> inventories) {
        long loggedEpoch = inventories.values().stream()
                .mapToLong(Inventory::loggedPlacementEpoch)
                .max()
                .orElseThrow();
        inventories.forEach((serverId, inventory) -> {
            if (inventory.placementEpoch() > loggedEpoch) {
                problems.add("server %d has a placement of epoch %d, but the root's replicas end at epoch %d"
                        .formatted(serverId, inventory.placementEpoch(), loggedEpoch));
            }
        });
    }

    private static String describeDifference(int firstId, int secondId, String content) {
        return "servers %d and %d have different %s"
                .formatted(Math.min(firstId, secondId), Math.max(firstId, secondId), content);
    }

    private static String describeKind(Probe.Kind kind) {
        return switch (kind) {
            case LOG -> "log entries";
            case HISTORY -> "deltas";
            case EDGES -> "edges";
            case BANS -> "bans";
        };
    }

    private static String describeGroup(int groupId) {
        return groupId == Placement.ROOT ? "the root" : "shard " + groupId;
    }
}
