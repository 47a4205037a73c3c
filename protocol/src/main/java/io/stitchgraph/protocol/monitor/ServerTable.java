package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.message.MonitorMessage.DOWN_MILLIS;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.message.MonitorMessage.AgedReport;
import io.stitchgraph.protocol.message.MonitorMessage.ClusterHealth;
import io.stitchgraph.protocol.message.MonitorMessage.MissedHeartbeat;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The newest report that has reached this server from each other one. Owned by the event loop. */
final class ServerTable {
    /** Reports come every 500 ms, and a relay holds them for as long again. */
    static final long OVERDUE_MILLIS = 1500;

    /** report is null if heardNanos is known only from a summary. */
    private record Entry(@Nullable Report report, long heardNanos) {}

    private record ClockReading(long epochMillis, long readNanos) {}

    private final Map<Integer, Entry> entries = new HashMap<>();
    private final Map<Integer, ClockReading> clockReadings = new HashMap<>();
    private final Set<Integer> unforwardedIds = new TreeSet<>();

    /** Returns true if the report shows that its server has become ready or unready. */
    boolean addReport(AgedReport aged, long nowNanos) {
        Report report = aged.report();
        long heardNanos = nowNanos - aged.ageMillis() * MILLISECOND;
        Entry known = entries.get(report.serverId());
        Report knownReport = known == null ? null : known.report();
        // An age omits the time in transit, so a copy that went round a cycle would seem newer than the original.
        if (known == null
                || knownReport == null
                || (knownReport.reportId() != report.reportId() && heardNanos - known.heardNanos() >= 0)) {
            entries.put(report.serverId(), new Entry(report, heardNanos));
            addClockReading(report.serverId(), report.epochMillis(), heardNanos);
            unforwardedIds.add(report.serverId());
            return report.isReady() != (knownReport == null || knownReport.isReady());
        }
        return false;
    }

    /** Keeps the newest reading of each server. A reading alone does not count as a report. */
    void addClockReading(int serverId, long epochMillis, long readNanos) {
        clockReadings.merge(
                serverId,
                new ClockReading(epochMillis, readNanos),
                (known, added) -> added.readNanos() - known.readNanos() >= 0 ? added : known);
    }

    /** Returns the reports that have arrived since the last call, unless they are overdue already. */
    List<AgedReport> takeNewReports(long nowNanos) {
        List<AgedReport> reports = new ArrayList<>();
        for (int serverId : unforwardedIds) {
            Entry entry = entries.get(serverId);
            if (entry != null && entry.report() != null && getAgeMillis(entry, nowNanos) < OVERDUE_MILLIS) {
                reports.add(new AgedReport(entry.report(), getAgeMillis(entry, nowNanos)));
            }
        }
        unforwardedIds.clear();
        return reports;
    }

    /** Continues from another server's summary, made at summaryNanos, so that a change of leader resets no silence. */
    void inheritSummary(ClusterHealth summary, long summaryNanos, List<ServerAddress> servers) {
        Map<Integer, Long> silentMillis = new HashMap<>();
        summary.missedHeartbeats()
                .forEach(missedHeartbeat ->
                        silentMillis.put(missedHeartbeat.serverId(), missedHeartbeat.durationMillis()));
        for (ServerAddress server : servers) {
            long heardNanos = summaryNanos - silentMillis.getOrDefault(server.id(), 0L) * MILLISECOND;
            Entry known = entries.get(server.id());
            if (known == null || heardNanos - known.heardNanos() > OVERDUE_MILLIS * MILLISECOND) {
                entries.put(server.id(), new Entry(null, heardNanos));
            }
        }
    }

    /** Returns the reports of servers that are not overdue, by server id. */
    Map<Integer, Report> getRecentReports(List<ServerAddress> servers, long nowNanos) {
        Map<Integer, Report> reports = new HashMap<>();
        for (ServerAddress server : servers) {
            Entry entry = entries.get(server.id());
            if (entry != null && entry.report() != null && getAgeMillis(entry, nowNanos) < OVERDUE_MILLIS) {
                reports.put(server.id(), entry.report());
            }
        }
        return reports;
    }

    /** Returns what the wall clock of each server that is not overdue shows now, in epoch milliseconds. */
    long[] readClocks(List<ServerAddress> servers, long nowNanos) {
        return servers.stream()
                .map(server -> clockReadings.get(server.id()))
                .filter(reading -> reading != null && nowNanos - reading.readNanos() < OVERDUE_MILLIS * MILLISECOND)
                .mapToLong(reading -> reading.epochMillis() + (nowNanos - reading.readNanos()) / MILLISECOND)
                .toArray();
    }

    /**
     * A server that nobody is known to have heard from is down from the start.
     *
     * @param previous its decisions on shortages stand until every server that is up has reported here
     * @param previousNanos when previous was made
     * @param relayIds the default relays
     */
    ClusterHealth createSummary(
            Placement placement,
            List<Integer> relayIds,
            @Nullable ClusterHealth previous,
            long previousNanos,
            long nowNanos) {
        ExcludedServers excludedServers = previous == null ? ExcludedServers.NONE : previous.excludedServers();
        List<Integer> unreadyIds = new ArrayList<>();
        List<Integer> stalledIds = new ArrayList<>();
        List<MissedHeartbeat> missedHeartbeats = new ArrayList<>();
        Set<Integer> downIds = new HashSet<>();
        Map<Integer, ResourceExhaustion> exhaustions = new HashMap<>();
        boolean hasAllReports = true;
        for (ServerAddress server : placement.servers()) {
            Entry entry =
                    entries.computeIfAbsent(server.id(), _ -> new Entry(null, nowNanos - DOWN_MILLIS * MILLISECOND));
            long silentMillis = getAgeMillis(entry, nowNanos);
            if (silentMillis >= OVERDUE_MILLIS) {
                missedHeartbeats.add(new MissedHeartbeat(server.id(), silentMillis));
            }
            if (silentMillis >= DOWN_MILLIS
                    || (entry.report() == null
                            ? excludedServers.unreadyIds().contains(server.id())
                            : !entry.report().isReady())) {
                unreadyIds.add(server.id());
            }
            if (silentMillis < DOWN_MILLIS
                    && (entry.report() == null
                            ? previous != null && previous.stalledIds().contains(server.id())
                            : entry.report().isDiskStalled())) {
                stalledIds.add(server.id());
            }
            if (silentMillis >= DOWN_MILLIS) {
                downIds.add(server.id());
            } else if (entry.report() == null) {
                hasAllReports = false;
            } else if (entry.report().capacity().exhaustion() != null) {
                exhaustions.put(server.id(), entry.report().capacity().exhaustion());
            }
        }
        Map<Integer, Report> reports = getRecentReports(placement.servers(), nowNanos);
        long elapsedMillis = Math.max(0, (nowNanos - previousNanos) / MILLISECOND);
        excludedServers = excludedServers.update(
                unreadyIds,
                new SpeedPolicy(placement, relayIds, collectLatencies(reports))
                        .updateVerdicts(excludedServers.verdicts(), elapsedMillis),
                reports.values().stream().anyMatch(report -> !report.isIdle()));
        boolean hasChecks = reports.values().stream().anyMatch(Report::hasChecks);
        List<Integer> differingIds = listDifferingIds(reports);
        // A difference stands until every server that is up has a recent report.
        if (previous != null
                && differingIds.isEmpty()
                && reports.size() + downIds.size() < placement.servers().size()) {
            differingIds = previous.differingIds();
        }
        if (previous != null && !hasAllReports) {
            return new ClusterHealth(
                    0,
                    missedHeartbeats,
                    previous.exhaustion(),
                    previous.exhaustionIds(),
                    previous.suspendedIds(),
                    stalledIds,
                    excludedServers,
                    hasChecks,
                    differingIds);
        }
        ResourceExhaustion limiting =
                ExhaustionPolicy.findLimitingExhaustion(placement, reports.values(), exhaustions, downIds);
        return new ClusterHealth(
                0,
                missedHeartbeats,
                limiting,
                exhaustions.keySet().stream().sorted().toList(),
                ExhaustionPolicy.listSuspendedIds(exhaustions, limiting),
                stalledIds,
                excludedServers,
                hasChecks,
                differingIds);
    }

    private static List<Integer> listDifferingIds(Map<Integer, Report> reports) {
        return reports.values().stream()
                .collect(Collectors.groupingBy(Report::accessDigest, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(group -> -group.size()))
                .skip(1)
                .flatMap(group -> group.stream().map(Report::serverId))
                .sorted()
                .toList();
    }

    /** Leaves out unready servers, which are avoided anyway, and may be slow only because they warm up. */
    private static Map<Integer, Latencies> collectLatencies(Map<Integer, Report> reports) {
        return reports.values().stream()
                .filter(Report::isReady)
                .collect(Collectors.toMap(Report::serverId, Report::latencies));
    }

    private static long getAgeMillis(Entry entry, long nowNanos) {
        return (nowNanos - entry.heardNanos()) / MILLISECOND;
    }
}
