package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.message.MonitorMessage.DOWN_MILLIS;
import static io.stitchgraph.protocol.monitor.ServerTable.OVERDUE_MILLIS;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.DiskHealth;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.MonitorMessage.AgedReport;
import io.stitchgraph.protocol.message.MonitorMessage.ClusterHealth;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.message.MonitorMessage.Reports;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.replication.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the root about this server, and learns from it about all others. No safety property depends on either. Owned by
 * the event loop.
 *
 * <p>About twice a second a server adds its report, and those that it has received, to the frames that renew its
 * subscription. The receiver answers with its newest summary, so neither direction needs a frame of its own. The root's
 * leader makes the summary. While the root is not heard, so does each of its replicas that hears from most servers.
 * A change in a server's readiness travels up, and a change of the avoided servers down, without waiting.
 * journal/server-monitor.md has the design.
 */
public final class ServerMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerMonitor.class);

    /** Slightly below the 500 ms between the renewals of an idle server, so that each of them has a report. */
    private static final long REPORT_NANOS = 400 * MILLISECOND;

    /** An occasional query must not slow down a bulk load on other servers. */
    private static final int MIN_REPORTED_CHECK_COUNT = 3;

    /** One summary answers all the reports that arrive in this time. */
    private static final long SUMMARY_NANOS = 100 * MILLISECOND;

    /** Servers that fill together report at different times, and the first of them must not stop meanwhile. */
    private static final long SUSPENSION_DELAY_NANOS = 2000 * MILLISECOND;

    private final ServerContext context;
    private final RootLink rootLink;
    private final Supplier<@Nullable RootReplica> rootReplica;
    private final Collection<ShardReplica> shards;
    private final Supplier<BlockList> blocks;
    private final IntSupplier gatewayCount;
    private final ServerReplacer replacer;
    private final ServerTable table = new ServerTable();
    private final SpeedMonitor speedMonitor;
    private final DiskMeter diskMeter;
    /** When each server last sent its reports here. */
    private final Map<Integer, Long> reporterNanos = new TreeMap<>();

    private LongSupplier accessDigest = () -> 0;
    private List<Integer> upstreamIds = List.of();
    private boolean isReportUrgent;
    private boolean wasReady = true;
    private ExcludedServers excludedServers = ExcludedServers.NONE;
    private long reportNanos;
    private long lastStallNanos;
    private long reportedCheckCount;
    private long contactNanos;
    private @Nullable ResourceExhaustion localExhaustion;
    private @Nullable String suspensionReason;
    private long unsuspendedNanos;
    private @Nullable ClusterHealth summary;
    private long summaryNanos;
    private long updateNanos;

    /** When this server became the one to make summaries, or null if it is not. */
    private @Nullable Long summarizingSinceNanos;

    /** shards is a view of the shard replicas on this server. */
    public ServerMonitor(
            ServerContext context,
            RootLink rootLink,
            Supplier<@Nullable RootReplica> rootReplica,
            Collection<ShardReplica> shards,
            Supplier<BlockList> blocks,
            IntSupplier gatewayCount) {
        this.shards = shards;
        this.blocks = blocks;
        this.gatewayCount = gatewayCount;
        replacer = new ServerReplacer(context);
        this.context = context;
        this.rootLink = rootLink;
        this.rootReplica = rootReplica;
        reportNanos = context.getNanoTime();
        contactNanos = reportNanos;
        unsuspendedNanos = reportNanos;
        speedMonitor = new SpeedMonitor(context);
        diskMeter = new DiskMeter(context);
        rootLink.setRenewalListener(this::sendReports);
        context.view().addExclusionListener(this::handleExclusionChange);
    }

    public void handleMessage(int senderId, MonitorMessage message) {
        long nowNanos = context.getNanoTime();
        switch (message) {
            case MonitorMessage.Probe probe -> speedMonitor.handleProbe(senderId, probe);
            case MonitorMessage.ClockReading(long epochMillis) -> {
                table.addClockReading(senderId, epochMillis, nowNanos);
                updateClock();
            }
            case Reports(List<AgedReport> reports) -> {
                contactNanos = nowNanos;
                reporterNanos.put(senderId, nowNanos);
                for (AgedReport report : reports) {
                    if (table.addReport(report, nowNanos)) {
                        reportSoon();
                    }
                }
                updateClock();
                ClusterHealth current = findSummary();
                if (current != null && current.excludedServers().revision() != excludedServers.revision()) {
                    updateView();
                }
                if (current != null) {
                    context.send(senderId, current.withAge(getSummaryAgeMillis()));
                }
            }
            case ClusterHealth received -> {
                contactNanos = nowNanos;
                long receivedNanos = nowNanos - received.ageMillis() * MILLISECOND;
                // The margin keeps a copy that went round a cycle from passing as a newer summary.
                long marginNanos = received.excludedServers().revision() > excludedServers.revision()
                        ? -SUMMARY_NANOS
                        : SUMMARY_NANOS;
                if (summarizingSinceNanos == null && (summary == null || receivedNanos - summaryNanos > marginNanos)) {
                    summary = received;
                    summaryNanos = receivedNanos;
                    updateView();
                }
            }
        }
    }

    /** Sets how long a server must be down before its replicas move. 0 means never. */
    public void setReplacementDelay(Duration delay) {
        replacer.setDelayMillis(delay.toMillis());
    }

    public SpeedMonitor getSpeedMonitor() {
        return speedMonitor;
    }

    public void setAccessDigest(LongSupplier accessDigest) {
        this.accessDigest = accessDigest;
    }

    /** Returns why the replicas of this server must exchange no messages, as if they were cut off, or null. */
    public @Nullable String getSuspensionReason() {
        return suspensionReason;
    }

    /**
     * Returns the servers whose shortage would make the cluster refuse writes if a group needed them for its majority. It
     * is empty while writes are refused anyway, because the remedy may be a restart of each server with more memory.
     */
    public List<Integer> listToleratedExhaustionIds() {
        return summary == null || summary.exhaustion() != null ? List.of() : summary.exhaustionIds();
    }

    /** Returns the memory that the label indexes can still take before new edges are refused. */
    public long getFreeMemoryBytes() {
        return measureCapacity().getCapacity().spareMemoryBytes();
    }

    public long getMaxRebuildBytes() {
        return measureCapacity().computeMaxRebuildBytes();
    }

    private CapacityMeter measureCapacity() {
        return new CapacityMeter(context, shards, rootReplica.get(), blocks.get(), gatewayCount.getAsInt());
    }

    public void addGauges(Map<String, Long> gauges) {
        diskMeter.addGauges(gauges);
        measureCapacity().addGauges(gauges);
        gauges.put("avoided_servers", (long) context.view().getAvoidedIds().size());
        gauges.put("disk_stalled", context.view().getDiskHealth().isStalled() ? 1L : 0L);
        speedMonitor.addGauges(gauges);
        ClusterHealth current = findSummary();
        List<Integer> differingIds = current == null ? List.of() : current.differingIds();
        gauges.put("differing_servers", (long) differingIds.size());
        gauges.put("access_settings_differ", differingIds.contains(context.serverId()) ? 1L : 0L);
        gauges.put("writes_refused", context.view().getExhaustion() == null ? 0L : 1L);
    }

    /** Returns the state of each server of the placement. */
    public Map<Integer, ServerStatus.State> getStates() {
        ClusterHealth current = findSummary();
        boolean isCutOff = current == null || context.getNanoTime() - contactNanos >= DOWN_MILLIS * MILLISECOND;
        Map<Integer, ServerStatus.State> states = new TreeMap<>();
        listServers()
                .forEach(server ->
                        states.put(server.id(), isCutOff ? ServerStatus.State.UNKNOWN : ServerStatus.State.UP));
        if (current != null && !isCutOff) {
            current.getDownServerIds().forEach(id -> states.replace(id, ServerStatus.State.DOWN));
        }
        states.replace(context.serverId(), ServerStatus.State.UP);
        return states;
    }

    private void handleExclusionChange() {
        if (wasReady != context.view().isReady()) {
            wasReady = context.view().isReady();
            reportSoon();
        }
        moveRootLeadership();
    }

    private void reportSoon() {
        isReportUrgent = true;
        rootLink.renewSoon();
    }

    /** The fastest replica that is able to lead takes over from an avoided one. */
    private void moveRootLeadership() {
        RootReplica root = rootReplica.get();
        List<Integer> successorIds = context.view().listSuccessors(Placement.ROOT);
        if (root != null && !successorIds.isEmpty()) {
            Map<Integer, Report> reports = getRecentReports();
            root.transferLeadership(successorIds.stream()
                    .sorted(Comparator.comparingLong(id -> {
                        Report report = reports.get(id);
                        return report == null
                                ? Long.MAX_VALUE
                                : report.latencies().roundTripMicros();
                    }))
                    .toList());
        }
    }

    private void sendReports(List<Integer> newUpstreamIds) {
        long nowNanos = context.getNanoTime();
        if (!isReportUrgent && nowNanos - reportNanos < REPORT_NANOS && upstreamIds.containsAll(newUpstreamIds)) {
            return;
        }
        reportNanos = nowNanos;
        isReportUrgent = false;
        upstreamIds = newUpstreamIds;
        updateDiskHealth();
        // Among many servers that share a host, a round trip shows the load of the moment, and frames are costly.
        Latencies latencies = speedMonitor.measureLatencies(
                excludedServers.isProbing() && context.getTimeouts().batchNanos() == 0);
        RootReplica root = rootReplica.get();
        Capacity capacity = measureCapacity().getCapacity();
        context.platform().cacheBudget().setSpareBytes(capacity.spareMemoryBytes());
        localExhaustion = capacity.exhaustion();
        long checkCount = context.counters()[Counter.CHECKS.ordinal()];
        Map<Integer, Replica> replicas = collectReplicas(root);
        var report = new Report(
                context.serverId(),
                nowNanos,
                context.platform().epochMillis().getAsLong(),
                context.view().getPlacement().epoch(),
                capacity,
                context.view().isReady()
                        && suspensionReason == null
                        && !context.view().getDiskHealth().isStalled(),
                context.view().getDiskHealth().isStalled(),
                context.view().getDivergence() != null,
                rootLink.isIdle(),
                latencies,
                checkCount - reportedCheckCount >= MIN_REPORTED_CHECK_COUNT,
                accessDigest.getAsLong(),
                listMovingGroups(replicas),
                replicas.entrySet().stream()
                        .filter(entry -> !entry.getValue().isVerified()
                                || entry.getValue().hasDiverged())
                        .map(Map.Entry::getKey)
                        .toList());
        reportedCheckCount = checkCount;
        table.addReport(new AgedReport(report, 0), nowNanos);
        updateClock();
        updateSummary();
        updateView();
        moveRootLeadership();
        var message = new Reports(table.takeNewReports(nowNanos));
        newUpstreamIds.stream().filter(id -> id != context.serverId()).forEach(id -> context.send(id, message));
        ClusterHealth current = summary;
        boolean isSummaryNew = summarizingSinceNanos != null && summaryNanos - nowNanos >= 0;
        if (root != null && current != null && isSummaryNew) {
            context.view().setServerReports(getRecentReports());
            root.updatePlacement(placement -> replacer.planNextPlacement(placement, current, getRecentReports()));
        }
    }

    private void updateClock() {
        RootReplica root = rootReplica.get();
        if (root != null) {
            root.updateClock(() -> table.readClocks(listServers(), context.getNanoTime()));
        }
    }

    private void updateDiskHealth() {
        DiskHealth health = context.measureDiskHealth();
        boolean wasStalled = context.view().getDiskHealth().isStalled();
        if (health.isStalled()) {
            lastStallNanos = context.getNanoTime();
        } else if (wasStalled && context.getNanoTime() - lastStallNanos < DiskHealth.HOLD_NANOS) {
            health = DiskHealth.STALLED;
        }
        if (health.isStalled() && !wasStalled) {
            LOGGER.warn("The disk has stalled: a file system call does not return, so the cluster avoids this server");
        } else if (!health.isStalled() && wasStalled) {
            LOGGER.info("The disk responds again");
        }
        context.view().setDiskHealth(health);
    }

    private Map<Integer, Replica> collectReplicas(@Nullable RootReplica root) {
        Map<Integer, Replica> replicas = new TreeMap<>();
        shards.forEach(shard -> replicas.put(shard.getShardId(), shard.getReplica()));
        if (root != null) {
            replicas.put(Placement.ROOT, root.getReplica());
        }
        return replicas;
    }

    private List<MonitorMessage.GroupVoters> listMovingGroups(Map<Integer, Replica> replicas) {
        List<MonitorMessage.GroupVoters> groups = new ArrayList<>();
        replicas.forEach((groupId, replica) -> {
            if (context.view().getPlacement().getGroup(groupId).isMoving()
                    && !replica.getVoters().isEmpty()) {
                groups.add(new MonitorMessage.GroupVoters(
                        groupId, replica.getTerm(), replica.isLeader(), replica.getVoters()));
            }
        });
        return groups;
    }

    private void updateView() {
        ClusterHealth current = findSummary();
        updateSuspension(current != null && current.suspendedIds().contains(context.serverId()));
        // A write that is admitted without a recent summary can commit before the next one arrives. So the last
        // decision
        // stands, and after a start this server's own shortage does.
        ResourceExhaustion exhaustion = summary == null ? localExhaustion : summary.exhaustion();
        ResourceExhaustion previous = context.view().getExhaustion();
        if (exhaustion != null && (previous == null || previous.maxBanCount() > exhaustion.maxBanCount())) {
            LOGGER.warn("From now on, {}", exhaustion.formatRefusal());
        } else if (exhaustion == null && previous != null) {
            LOGGER.info("Writes are accepted again");
        }
        context.view().setServerHealth(current == null ? Set.of() : current.getDownServerIds(), exhaustion);
        context.view().setStalledServerIds(current == null ? List.of() : current.stalledIds());
        context.view().setHasChecks(current != null && current.hasChecks());
        updateExcludedServers(current);
    }

    private void updateExcludedServers(@Nullable ClusterHealth current) {
        ExcludedServers previous = excludedServers;
        excludedServers = current == null ? ExcludedServers.NONE : current.excludedServers();
        speedMonitor.setVerdicts(excludedServers.verdicts());
        long nowNanos = context.getNanoTime();
        reporterNanos.values().removeIf(heardNanos -> nowNanos - heardNanos > OVERDUE_MILLIS * MILLISECOND);
        if (current != null && excludedServers.revision() > previous.revision()) {
            ClusterHealth message = current.withAge(getSummaryAgeMillis());
            reporterNanos.keySet().forEach(serverId -> context.send(serverId, message));
        }
        context.view().setExcludedServers(excludedServers);
    }

    private void updateSuspension(boolean isRequested) {
        long nowNanos = context.getNanoTime();
        if (!isRequested) {
            unsuspendedNanos = nowNanos;
        }
        ResourceExhaustion exhaustion = nowNanos - unsuspendedNanos >= SUSPENSION_DELAY_NANOS ? localExhaustion : null;
        if (exhaustion != null && suspensionReason == null) {
            LOGGER.error("The replicas of this server stop until it has room, because {}", exhaustion.reason());
        } else if (exhaustion == null && suspensionReason != null) {
            LOGGER.info("The replicas of this server resume");
        }
        suspensionReason = exhaustion == null ? null : exhaustion.reason();
    }

    /** Returns null unless the summary is recent enough to tell which servers are down. */
    private @Nullable ClusterHealth findSummary() {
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
                || getRecentReports().size() == listServers().size()) {
            summary = table.createSummary(
                    context.view().getPlacement(), context.view().listDefaultRelays(), summary, summaryNanos, nowNanos);
            summaryNanos = nowNanos;
        }
    }

    private boolean shouldSummarize() {
        RootReplica root = rootReplica.get();
        if (root == null) {
            return false;
        }
        return (root.getReplica().isLeader() && root.getReplica().hasMajorityContact())
                || (rootLink.isRootUnavailable()
                        && 2 * getRecentReports().size() > listServers().size());
    }

    private Map<Integer, Report> getRecentReports() {
        return table.getRecentReports(listServers(), context.getNanoTime());
    }

    private long getSummaryAgeMillis() {
        return (context.getNanoTime() - summaryNanos) / MILLISECOND;
    }

    private List<ServerAddress> listServers() {
        return context.view().getPlacement().servers();
    }
}
