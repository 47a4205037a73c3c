package io.stitchgraph.protocol;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs the operator's forced verification. An emptied server may first have to join the survivors' lineage. Each of its
 * replicas is then forced only after the reports of its group's survivors, which keep it from outvoting them. Owned by
 * the event loop.
 */
final class VerificationForcer {
    private static final long POLL_PERIOD_NANOS = 100 * MILLISECOND;

    private final ServerContext context;
    private final LocalReplicas replicas;
    private final LineageGate lineageGate;
    private final CoalescingTask pollTask;

    /** The survivors of each group whose forcing is pending. */
    private final Map<Integer, List<Integer>> survivorIdsByGroup = new TreeMap<>();

    private long joinNanos;

    VerificationForcer(ServerContext context, LocalReplicas replicas, LineageGate lineageGate) {
        this.context = context;
        this.replicas = replicas;
        this.lineageGate = lineageGate;
        pollTask = new CoalescingTask(context, this::forcePendingReplicas);
    }

    /** Returns the number of replicas that are forced or pending. A later call counts the silent survivors as lost. */
    int forceVerification() {
        List<Integer> survivorIds = lineageGate.joinCandidateLineage();
        if (!survivorIds.isEmpty()) {
            deferForcing(survivorIds);
        }
        if (!survivorIdsByGroup.isEmpty() && context.getNanoTime() - joinNanos < LineageGate.SURVIVOR_TIMEOUT_NANOS) {
            return survivorIdsByGroup.size();
        }
        survivorIdsByGroup.clear();
        List<Replica> unverified = context.view()
                .getPlacement()
                .streamGroupIds()
                .mapToObj(replicas::findReplica)
                .filter(replica -> replica != null && !replica.isVerified())
                .toList();
        unverified.forEach(Replica::forceVerification);
        return unverified.size();
    }

    private void deferForcing(List<Integer> survivorIds) {
        joinNanos = context.getNanoTime();
        Placement placement = replicas.createAnnouncement().placement();
        placement.streamGroupIds().forEach(groupId -> {
            List<Integer> hostIds = placement.getGroup(groupId).hosts();
            if (hostIds.contains(context.serverId())) {
                survivorIdsByGroup.put(
                        groupId, survivorIds.stream().filter(hostIds::contains).toList());
            }
        });
        pollTask.runAligned(POLL_PERIOD_NANOS);
    }

    private void forcePendingReplicas() {
        survivorIdsByGroup.entrySet().removeIf(entry -> tryForceReplica(entry.getKey(), entry.getValue()));
        if (!survivorIdsByGroup.isEmpty()) {
            pollTask.runAligned(POLL_PERIOD_NANOS);
        }
    }

    /** Returns false while the forcing of groupId remains pending. A replica starts once its placement is durable. */
    private boolean tryForceReplica(int groupId, List<Integer> survivorIds) {
        Replica replica = replicas.findReplica(groupId);
        if (replica == null) {
            return !replicas.createAnnouncement()
                    .placement()
                    .getGroup(groupId)
                    .hosts()
                    .contains(context.serverId());
        }
        if (replica.isVerified()) {
            return true;
        }
        boolean hasAllReports = survivorIds.stream().allMatch(replica::isPeerResponsive);
        if (hasAllReports) {
            replica.forceVerification();
        }
        return hasAllReports;
    }
}
