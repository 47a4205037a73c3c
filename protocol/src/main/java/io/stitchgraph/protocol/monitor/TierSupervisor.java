package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MonitorMessage.Report;
import io.stitchgraph.protocol.placement.LabelTier;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.TierPlanner;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the label tier at its target size, and on fast servers. It runs on the root's leader. A new leader begins its
 * measurements anew. Owned by the event loop.
 */
final class TierSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(TierSupervisor.class);

    /** Longer than a restart, because a replacement copies all labels of the server. It also separates two replacements. */
    static final long REPLACEMENT_DELAY_NANOS = 60_000 * MILLISECOND;

    /** The most that one call counts, so that the time without the root's leadership does not. */
    private static final long MAX_STEP_NANOS = 1000 * MILLISECOND;

    private final ServerContext context;

    /** For each label server, the time for which it was avoided, less half of the time for which it was not. */
    private final Map<Integer, Long> avoidedNanos = new HashMap<>();

    private long lastCallNanos;
    private long replacementNanos;

    TierSupervisor(ServerContext context) {
        this.context = context;
        lastCallNanos = context.getNanoTime();
        replacementNanos = lastCallNanos;
    }

    /**
     * Returns the next placement, or placement.
     *
     * @param reports the reports that are not overdue, by server id
     */
    Placement planNextPlacement(Placement placement, Map<Integer, Report> reports) {
        LabelTier tier = placement.tier();
        if (tier.equals(LabelTier.NONE)) {
            return placement;
        }
        updateAvoidedTimes(tier);
        List<Report> readyReports = reports.values().stream()
                .filter(report -> report.isReady() && report.canAcceptReplica())
                .toList();
        // While a cluster starts, the first servers that are ready would be a poor choice.
        boolean hasChoice = 3 * readyReports.size() >= 2 * placement.servers().size();
        List<Integer> candidateIds = readyReports.stream()
                .filter(report -> hasChoice && !context.view().getAvoidedIds().contains(report.serverId()))
                .sorted(Comparator.comparingLong(
                                (Report report) -> report.latencies().roundTripMicros())
                        .thenComparingInt(Report::serverId))
                .map(Report::serverId)
                .toList();
        Set<Integer> unfitIds = tier.listServerIds().stream()
                .filter(id -> lastCallNanos - replacementNanos >= REPLACEMENT_DELAY_NANOS
                        && avoidedNanos.getOrDefault(id, 0L) >= REPLACEMENT_DELAY_NANOS
                        && context.view().getAvoidedIds().contains(id))
                .limit(1)
                .collect(Collectors.toSet());

        Placement next = TierPlanner.planTier(placement, candidateIds, unfitIds);
        if (!next.tier().sets().equals(tier.sets())) {
            replacementNanos = lastCallNanos;
            LOGGER.info("The label servers are now {}", next.tier().sets());
        }
        return next;
    }

    private void updateAvoidedTimes(LabelTier tier) {
        long stepNanos = Math.min(context.getNanoTime() - lastCallNanos, MAX_STEP_NANOS);
        lastCallNanos = context.getNanoTime();
        avoidedNanos.keySet().retainAll(tier.listServerIds());
        for (int id : tier.listServerIds()) {
            long changeNanos = context.view().getAvoidedIds().contains(id) ? stepNanos : -stepNanos / 2;
            avoidedNanos.put(
                    id, Math.clamp(avoidedNanos.getOrDefault(id, 0L) + changeNanos, 0, REPLACEMENT_DELAY_NANOS));
        }
    }
}
