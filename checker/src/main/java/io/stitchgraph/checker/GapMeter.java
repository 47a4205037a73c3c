package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Event.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Measures each fault's longest interval between two successful gap probes of one server, and counts elections. */
final class GapMeter {
    private final Map<Integer, NavigableSet<Long>> writeTimes = new TreeMap<>();
    private final Map<Integer, NavigableSet<Long>> readTimes = new TreeMap<>();
    /** For each group, when each term was first reported by a leader. */
    private final Map<List<Long>, Long> leaderTermTimes = new HashMap<>();

    void addProbe(Exchange probe) {
        (probe.request().modifiesGraph() ? writeTimes : readTimes)
                .computeIfAbsent(probe.serverId(), _ -> new TreeSet<>())
                .add(probe.endMicros());
    }

    void addStatus(long timeMicros, JsonNode status) {
        for (JsonNode replica : status.path("replicas")) {
            if (replica.path("leader").asBoolean()) {
                leaderTermTimes.merge(
                        List.of(
                                replica.path("groupId").asLong(),
                                replica.path("term").asLong()),
                        timeMicros,
                        Math::min);
            }
        }
    }

    void addTable(List<Fault> faults, Report report) {
        String format = "%-28s %-22s %7s %9s %9s %10s %9s %9s %9s";
        report.addNote(
                "Longest gap in ms at any unaffected server (at every server if all are affected), for requests that need all shards:");
        report.addNote(String.format(
                format, "fault", "servers", "held ms", "write", "read", "repair ms", "write", "read", "elections"));
        for (Fault fault : faults) {
            long electionCount = leaderTermTimes.values().stream()
                    .filter(time -> time >= fault.startMicros() && time <= fault.endMicros())
                    .count();
            report.addNote(String.format(
                    format,
                    fault.name(),
                    Fault.formatServerIds(fault.serverIds()),
                    (fault.repairMicros() - fault.startMicros()) / 1000,
                    findGapMillis(writeTimes, fault, false),
                    findGapMillis(readTimes, fault, false),
                    (fault.endMicros() - fault.repairMicros()) / 1000,
                    findGapMillis(writeTimes, fault, true),
                    findGapMillis(readTimes, fault, true),
                    electionCount));
        }
    }

    /** A gap that spans the repair belongs to the time before it. */
    private static long findGapMillis(
            Map<Integer, NavigableSet<Long>> timesByServer, Fault fault, boolean isAfterRepair) {
        List<Integer> serverIds = timesByServer.entrySet().stream()
                .filter(entry -> entry.getValue().first() < fault.startMicros()
                        && entry.getValue().last() > fault.startMicros())
                .map(Map.Entry::getKey)
                .toList();
        boolean affectsAll = fault.serverIds().containsAll(serverIds);
        long maxGapMicros = 0;
        for (int serverId : serverIds) {
            if (affectsAll || !fault.serverIds().contains(serverId)) {
                NavigableSet<Long> times = Objects.requireNonNull(timesByServer.get(serverId));
                Long time = isAfterRepair ? times.higher(fault.repairMicros()) : times.lower(fault.startMicros());
                while (time != null && time < (isAfterRepair ? fault.endMicros() : fault.repairMicros())) {
                    Long nextTime = times.higher(time);
                    maxGapMicros =
                            Math.max(maxGapMicros, Objects.requireNonNullElse(nextTime, fault.endMicros()) - time);
                    time = nextTime;
                }
            }
        }
        return maxGapMicros / 1000;
    }
}
