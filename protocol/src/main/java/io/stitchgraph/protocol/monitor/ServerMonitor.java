package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.monitor.ServerTable.DOWN_MILLIS;
import static io.stitchgraph.protocol.monitor.ServerTable.OVERDUE_MILLIS;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.MonitorMessage.AgedReport;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.message.MonitorMessage.Reports;
import io.stitchgraph.protocol.message.MonitorMessage.Summary;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the root about this server, and learns from it about all others. No safety property depends on either. Owned by
 * the event loop.
 *
 * <p>About twice a second a server adds its report, and those that it has received, to the frames that renew its
 * subscription. The receiver answers with its newest summary, so neither direction needs a frame of its own. The root's
 * leader makes the summary. While the root is not heard, so does each of its replicas that hears from most servers.
 * journal/server-monitor.md has the design.
 */
public final class ServerMonitor {
    /** Slightly below the 500 ms between the renewals of an idle server, so that each of them has a report. */
    private static final long REPORT_NANOS = 400 * MILLISECOND;

    /** One summary answers all the reports that arrive in this time. */
    private static final long SUMMARY_NANOS = 100 * MILLISECOND;

    private final ServerContext context;
    private final RootLink rootLink;
    private final Supplier<@Nullable Replica> rootReplica;
    private final ServerTable table = new ServerTable();
    private List<Integer> upstreamIds = List.of();
    private long reportNanos;
    private long contactNanos;
    private @Nullable Summary summary;
    private long summaryNanos;
    private long updateNanos;

    /** When this server became the one to make summaries, or null if it is not. */
    private @Nullable Long summarizingSinceNanos;

    public ServerMonitor(ServerContext context, RootLink rootLink, Supplier<@Nullable Replica> rootReplica) {
        this.context = context;
        this.rootLink = rootLink;
        this.rootReplica = rootReplica;
        reportNanos = context.getNanoTime();
        contactNanos = reportNanos;
        rootLink.setRenewalListener(this::sendReports);
    }

    public void handleMessage(int senderId, MonitorMessage message) {
        long nowNanos = context.getNanoTime();
        contactNanos = nowNanos;
        switch (message) {
            case Reports(List<AgedReport> reports) -> {
                reports.forEach(report -> table.addReport(report, nowNanos));
                Summary current = findSummary();
                if (current != null) {
                    context.send(senderId, current.withAge(getSummaryAgeMillis()));
                }
            }
            case Summary received -> {
                long receivedNanos = nowNanos - received.ageMillis() * MILLISECOND;
                // The margin keeps a copy that went round a cycle from passing as a newer summary.
                if (summarizingSinceNanos == null
                        && (summary == null || receivedNanos - summaryNanos > SUMMARY_NANOS)) {
                    summary = received;
                    summaryNanos = receivedNanos;
                }
            }
        }
    }

    /** Returns the state of each server of the placement. */
    public Map<Integer, ServerStatus.State> getStates() {
        Summary current = findSummary();
        boolean isCutOff = current == null || context.getNanoTime() - contactNanos >= DOWN_MILLIS * MILLISECOND;
        Map<Integer, ServerStatus.State> states = new TreeMap<>();
        listServers()
                .forEach(server ->
                        states.put(server.id(), isCutOff ? ServerStatus.State.UNKNOWN : ServerStatus.State.UP));
        if (current != null && !isCutOff) {
            current.silences().stream()
                    .filter(silence -> silence.durationMillis() >= DOWN_MILLIS)
                    .forEach(silence -> states.replace(silence.serverId(), ServerStatus.State.DOWN));
        }
        states.replace(context.serverId(), ServerStatus.State.UP);
        return states;
    }

    private void sendReports(List<Integer> newUpstreamIds) {
        long nowNanos = context.getNanoTime();
        if (nowNanos - reportNanos < REPORT_NANOS && upstreamIds.containsAll(newUpstreamIds)) {
            return;
        }
        reportNanos = nowNanos;
        upstreamIds = newUpstreamIds;
        var report = new Report(
                context.serverId(), nowNanos, context.view().getPlacement().epoch());
        table.addReport(new AgedReport(report, 0), nowNanos);
        updateSummary();
        var message = new Reports(table.takeNewReports(nowNanos));
        newUpstreamIds.stream().filter(id -> id != context.serverId()).forEach(id -> context.send(id, message));
    }

    /** Returns null unless the summary is recent enough to tell which servers are down. */
    private @Nullable Summary findSummary() {
        if (summarizingSinceNanos != null && context.getNanoTime() - summaryNanos >= SUMMARY_NANOS) {
            updateSummary();
        }
        return summary != null && getSummaryAgeMillis() < DOWN_MILLIS ? summary : null;
    }

    private void updateSummary() {
        long nowNanos = context.getNanoTime();
        if (!shouldSummarize()) {
            summarizingSinceNanos = null;
            return;
        }
        boolean wasPaused = nowNanos - updateNanos >= OVERDUE_MILLIS * MILLISECOND;
        updateNanos = nowNanos;
        if (summarizingSinceNanos == null || wasPaused) {
            summarizingSinceNanos = nowNanos;
            if (summary != null) {
                table.inheritSummary(summary, summaryNanos, listServers());
            }
        }
        // Without a recent summary to continue from, a server may be silent only because it reported elsewhere.
        if ((summary != null && getSummaryAgeMillis() < OVERDUE_MILLIS)
                || nowNanos - summarizingSinceNanos >= OVERDUE_MILLIS * MILLISECOND
                || table.countRecentServers(listServers(), nowNanos)
                        == listServers().size()) {
            summary = table.createSummary(listServers(), nowNanos);
            summaryNanos = nowNanos;
        }
    }

    private boolean shouldSummarize() {
        Replica root = rootReplica.get();
        if (root == null) {
            return false;
        }
        return (root.isLeader() && root.hasMajorityContact())
                || (rootLink.isRootUnavailable()
                        && 2 * table.countRecentServers(listServers(), context.getNanoTime())
                                > listServers().size());
    }

    private long getSummaryAgeMillis() {
        return (context.getNanoTime() - summaryNanos) / MILLISECOND;
    }

    private List<ServerAddress> listServers() {
        return context.view().getPlacement().servers();
    }
}
