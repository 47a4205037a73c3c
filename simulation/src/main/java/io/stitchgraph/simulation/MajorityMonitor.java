package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a request is refused once a group that it needs has had no majority for 2 s. It knows the true state of
 * machines and links, and counts a group as without a majority only when that is certain.
 */
final class MajorityMonitor {
    /** The promised 2 s on a slow clock, after frames that were still in flight. */
    private static final long REFUSAL_NANOS = (long) (Duration.ofSeconds(2).toNanos() / GraphCluster.MIN_CLOCK_RATE)
            + 2 * FaultInjector.MAX_FRAME_DELAY.toNanos();

    private final GraphCluster cluster;
    private final Map<Integer, Long> outageStartNanos = new HashMap<>();
    private List<ServerStatus.Group> groups = List.of();

    MajorityMonitor(GraphCluster cluster) {
        this.cluster = cluster;
    }

    /** Sets the groups to watch. While replicas move, the voters are not known, and the list must be empty. */
    void setGroups(List<ServerStatus.Group> newGroups) {
        groups = newGroups;
        outageStartNanos.clear();
    }

    /** Must be called whenever a server or a link has recovered, and should be called after each fault. */
    void updateOutages() {
        for (ServerStatus.Group group : groups) {
            if (hasMajority(group.replicas())) {
                outageStartNanos.remove(group.id());
            } else {
                outageStartNanos.putIfAbsent(group.id(), cluster.getScheduler().getNanoTime());
            }
        }
    }

    /** Checks a call that needs groupId and has just succeeded. */
    void checkSuccess(Call<?> call, int groupId) {
        Long startNanos = outageStartNanos.get(groupId);
        if (startNanos != null) {
            checkThat(
                    call.getStartNanos() - startNanos < REFUSAL_NANOS,
                    "%s succeeded although groupId=%d has had no majority since micros=%d",
                    call,
                    groupId,
                    startNanos / 1000);
        }
    }

    private boolean hasMajority(List<Integer> voterIds) {
        SimulatedNetwork network = cluster.getNetwork();
        List<Integer> activeIds = voterIds.stream()
                .filter(id -> cluster.getServer(id).isRunning()
                        && !cluster.getServer(id).isPaused())
                .toList();
        return activeIds.stream()
                .anyMatch(id -> activeIds.stream()
                                .filter(peerId -> !network.isBlocked(id, peerId) || !network.isBlocked(peerId, id))
                                .count()
                        > voterIds.size() / 2);
    }
}
