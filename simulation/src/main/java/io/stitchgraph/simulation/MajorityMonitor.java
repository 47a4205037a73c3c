package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a request is refused once a group that it needs has had no majority for 2 s: no replica has been in
 * contact with a majority of the voters, itself included, during that time. It knows the true state of machines and
 * links. A contact may pass through one other server. Frames wait for a paused replica, so its peers stay in contact
 * with it, but not it with them.
 */
final class MajorityMonitor {
    /** The promised 2 s on a slow clock, after frames that were still in flight. */
    private static final long REFUSAL_NANOS = (long) (Duration.ofSeconds(2).toNanos() / GraphCluster.MIN_CLOCK_RATE)
            + 2 * FaultInjector.MAX_FRAME_DELAY.toNanos();

    private record Link(int senderId, int receiverId) {}

    private final GraphCluster cluster;
    private final Map<Link, Long> outageStartNanos = new HashMap<>();
    private final Map<Integer, List<Integer>> votersByGroup = new HashMap<>();

    /** A contact with a majority of the previous voters may be as recent as this. */
    private final Map<Integer, Long> watchStartNanosByGroup = new HashMap<>();

    MajorityMonitor(GraphCluster cluster) {
        this.cluster = cluster;
    }

    /** Watches those of groups that are not moving. The voters of the others are not known. */
    void setGroups(List<ServerStatus.Group> groups) {
        // Only the outages of links in a watched group are current.
        outageStartNanos
                .keySet()
                .removeIf(link -> votersByGroup.values().stream()
                        .noneMatch(voterIds ->
                                voterIds.contains(link.senderId()) && voterIds.contains(link.receiverId())));
        for (ServerStatus.Group group : groups) {
            Set<Integer> voterIds = Set.copyOf(group.replicas());
            if (!voterIds.equals(Set.copyOf(group.targetReplicas()))) {
                votersByGroup.remove(group.id());
            } else if (!voterIds.equals(Set.copyOf(votersByGroup.getOrDefault(group.id(), List.of())))) {
                votersByGroup.put(group.id(), group.replicas());
                watchStartNanosByGroup.put(group.id(), cluster.getScheduler().getNanoTime());
            }
        }
    }

    /** Must be called whenever a server or a link has recovered, and should be called after each fault. */
    void updateOutages() {
        for (List<Integer> voterIds : votersByGroup.values()) {
            for (int senderId : voterIds) {
                voterIds.forEach(receiverId -> updateOutage(new Link(senderId, receiverId)));
            }
        }
    }

    /** Checks a call that needs groupId and has just succeeded. */
    void checkSuccess(Call<?> call, int groupId) {
        List<Integer> voterIds = votersByGroup.get(groupId);
        if (voterIds != null && !outageStartNanos.isEmpty()) {
            long minContactNanos = call.getStartNanos() - REFUSAL_NANOS;
            checkThat(
                    watchStartNanosByGroup.getOrDefault(groupId, 0L) > minContactNanos
                            || voterIds.stream().anyMatch(id -> hasMajorityContact(id, voterIds, minContactNanos)),
                    "%s succeeded although groupId=%d has had no majority for 2 s",
                    call,
                    groupId);
        }
    }

    /** A replica that was paused throughout has read no frame, however many reached its machine. */
    private boolean hasMajorityContact(int receiverId, List<Integer> voterIds, long minContactNanos) {
        List<Integer> contactIds = voterIds.stream()
                .filter(id -> outageStartNanos.getOrDefault(new Link(id, receiverId), Long.MAX_VALUE) > minContactNanos)
                .toList();
        return contactIds.contains(receiverId) && contactIds.size() > voterIds.size() / 2;
    }

    private void updateOutage(Link link) {
        if (canSend(link.senderId(), link.receiverId())
                || (cluster.hasIndirectRoutes()
                        && cluster.getServerIds().stream()
                                .anyMatch(id -> canSend(link.senderId(), id) && canSend(id, link.receiverId())))) {
            outageStartNanos.remove(link);
        } else {
            outageStartNanos.putIfAbsent(link, cluster.getScheduler().getNanoTime());
        }
    }

    private boolean canSend(int senderId, int receiverId) {
        SimulatedServer sender = cluster.getServer(senderId);
        return sender.isRunning()
                && !sender.isPaused()
                && cluster.getServer(receiverId).isRunning()
                && !cluster.getNetwork().isBlocked(senderId, receiverId);
    }
}
