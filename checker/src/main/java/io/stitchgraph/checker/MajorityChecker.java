package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Event.Fault;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.ReferenceGraph;
import io.stitchgraph.oracle.ReferenceGraph.Component;
import io.stitchgraph.oracle.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks the requests that began and ended while a fault left a group without a majority on their server's side. */
final class MajorityChecker {
    static final long REFUSAL_DELAY_MICROS = 2_000_000;

    /** A fault, with the groups that lack a majority on the side of each server that is up. */
    private record Partition(Fault fault, Map<Integer, Set<Integer>> lostGroupsByServer) {}

    private final FinalExport finalExport;
    private final ReferenceGraph model;
    private final List<Partition> partitions = new ArrayList<>();
    private final Report report;
    /** For each fault and each shard that was probed although it and the root had a majority: whether a probe succeeded. */
    private final Map<String, Boolean> remainingShardResults = new TreeMap<>();

    /** Faults that begin while replicas move are skipped, because their majorities are unknown. */
    MajorityChecker(
            FinalExport finalExport,
            ReferenceGraph model,
            List<Fault> faults,
            NavigableMap<Long, Placement> placementsByMicros,
            Report report) {
        this.finalExport = finalExport;
        this.model = model;
        this.report = report;
        for (Fault fault : faults) {
            placementsByMicros.headMap(fault.repairMicros(), true).values().stream()
                    .max(Comparator.comparingLong(Placement::epoch))
                    .filter(placement -> placement.isStable()
                            && placementsByMicros
                                    .headMap(fault.startMicros(), true)
                                    .containsValue(placement))
                    .ifPresent(placement -> addPartition(fault, placement));
        }
    }

    void checkExchange(Exchange exchange) {
        for (Partition partition : partitions) {
            Fault fault = partition.fault();
            Set<Integer> lostGroups = partition.lostGroupsByServer().get(exchange.serverId());
            if (lostGroups != null
                    && exchange.startMicros() > fault.activeMicros()
                    && exchange.endMicros() < fault.repairMicros()) {
                checkDuringFault(exchange, fault, lostGroups);
            }
        }
    }

    void checkRemainingShards() {
        remainingShardResults.forEach((description, hasSucceeded) -> {
            if (!hasSucceeded) {
                report.addViolation(
                        Rule.PROGRESS,
                        "no probe succeeded although the shard and the root had a majority",
                        description);
            }
        });
    }

    private void addPartition(Fault fault, Placement placement) {
        var lostGroupsByServer = new HashMap<Integer, Set<Integer>>();
        for (List<Integer> side : Objects.requireNonNullElse(fault.sides(), List.<List<Integer>>of())) {
            Set<Integer> lostGroups = placement.findGroupsWithoutMajority(side);
            side.forEach(serverId -> lostGroupsByServer.putIfAbsent(serverId, lostGroups));
        }
        partitions.add(new Partition(fault, lostGroupsByServer));
    }

    private void addRemainingShardResult(Fault fault, Exchange probe, Set<Integer> groupIds) {
        remainingShardResults.merge(
                "%s at %d: %s, groups %s"
                        .formatted(
                                fault.name(),
                                fault.startMicros(),
                                probe.request().path(),
                                groupIds),
                probe.succeeded(),
                Boolean::logicalOr);
    }

    private void checkDuringFault(Exchange exchange, Fault fault, Set<Integer> lostGroups) {
        Request request = exchange.request();
        Set<Integer> neededGroups = findNeededGroups(exchange);
        boolean isAfterDelay = exchange.startMicros() > fault.activeMicros() + REFUSAL_DELAY_MICROS;
        boolean isShardProbe = request.purpose() == Purpose.SHARD_PROBE;
        if (Collections.disjoint(neededGroups, lostGroups)) {
            if (isShardProbe && isAfterDelay) {
                addRemainingShardResult(fault, exchange, neededGroups);
            } else if (request.purpose() == Purpose.SWEEP_PROBE && isAfterDelay && exchange.succeeded()) {
                report.addCount("writes and reads of a shard in sweeps during a fault", neededGroups.size() - 1);
                neededGroups.stream()
                        .filter(groupId -> groupId != Placement.ROOT)
                        .forEach(shardId -> addRemainingShardResult(
                                fault, exchange, new TreeSet<>(List.of(Placement.ROOT, shardId))));
            }
            return;
        }
        String context = "during %s, groups %s (-1 is the root) had no majority".formatted(fault.name(), lostGroups);
        report.addCount("requests that needed a lost majority", 1);
        if (exchange.succeeded() && needsCommitOf(request, lostGroups)) {
            report.addViolation(Rule.DURABILITY, "a write was acknowledged " + context, exchange);
        } else if (exchange.succeeded() && isAfterDelay) {
            report.addViolation(Rule.REFUSAL, "a read or check succeeded " + context, exchange);
        } else if (isShardProbe && isAfterDelay && (exchange.status() == 503 || exchange.status() == 504)) {
            report.addCount("probes refused for a lost majority", 1);
            if (exchange.status() != 503
                    || ResponseChecker.parseNamedGroup(exchange)
                            .filter(lostGroups::contains)
                            .isEmpty()) {
                report.addViolation(Rule.REFUSAL, "expected a 503 that names a lost group: " + context, exchange);
            }
        }
    }

    /**
     * Returns true if request is a write that no remaining groups can commit. Any shard may log edges, so their keys and the
     * check are reads, which may succeed for another 2 s.
     */
    private boolean needsCommitOf(Request request, Set<Integer> lostGroups) {
        if (!request.modifiesGraph()) {
            return false;
        }
        return lostGroups.contains(Placement.ROOT)
                || (request.path().equals(Request.EDGES)
                        ? lostGroups.containsAll(finalExport.getShardIds())
                        : request.listWrittenKeys().stream()
                                .map(finalExport.getGraph()::findShardId)
                                .filter(Objects::nonNull)
                                .anyMatch(lostGroups::contains));
    }

    /** Returns a subset of the groups that the request needs, which is exact for probes. */
    private Set<Integer> findNeededGroups(Exchange exchange) {
        Request request = exchange.request();
        var groupIds = new TreeSet<Integer>();
        if (request.requiresLatestVersion()) {
            groupIds.add(Placement.ROOT);
        }
        var keys = new ArrayList<>(request.listKeys());
        if (request.path().equals(Request.EXPORT)) {
            String shard = request.query().get("shard");
            groupIds.addAll(shard == null ? finalExport.getShardIds() : Set.of(Integer.valueOf(shard)));
        } else if (request.listingId() != 0
                && exchange.succeeded()
                && !request.path().equals(Request.NEIGHBORS)) {
            Component component = keys.isEmpty() ? null : model.findComponent(keys.getFirst(), exchange.parseVersion());
            if (component != null) {
                groupIds.addAll(component.shardIds());
            }
            keys.addAll(Json.getStrings(exchange.parseResponse().path("members")));
        }
        keys.stream()
                .map(finalExport.getGraph()::findShardId)
                .filter(Objects::nonNull)
                .forEach(groupIds::add);
        return groupIds;
    }
}
