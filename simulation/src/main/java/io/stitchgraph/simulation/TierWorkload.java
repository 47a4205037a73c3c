package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** Resizes the label tier under load and faults, so that mirrors are built and deleted at any moment. */
final class TierWorkload {
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(60);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private boolean isStopped;

    TierWorkload(GraphCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
    }

    /** Prefers few label servers, which have the most mirrors. */
    static int drawLabelServerCount(SplittableRandom random, int serverCount) {
        return Draws.drawLogUniform(random, 1, serverCount);
    }

    void startChanges() {
        cluster.getScheduler().schedule(Draws.drawMillis(random, 500, 15_000).toNanos(), () -> {
            if (!isStopped) {
                int count = Draws.drawChance(random, 0.2)
                        ? 0
                        : drawLabelServerCount(random, cluster.getServerIds().size());
                var change = new PlacementChange.SetLabelServerCount(count);
                // The count is invalid if a server has left meanwhile.
                var _ = client.<Long>sendUncheckedCall(
                        change.toString(),
                        Draws.drawElement(random, cluster.getServerIds()),
                        RecordingClient.DEFAULT_TIMEOUT_MILLIS,
                        (service, callback) ->
                                service.changePlacement(change, RecordingClient.DEFAULT_TIMEOUT_MILLIS, callback));
                startChanges();
            }
        });
    }

    void stopChanges() {
        isStopped = true;
    }

    /** A lookup passes over a mirror that is stuck, so no answer would reveal one. Returns the number of mirrors. */
    static long waitForMirrors(GraphCluster cluster) {
        cluster.waitUntil(
                () -> "the mirrors of these servers are ready: " + listUnreadyIds(cluster),
                READY_TIMEOUT,
                () -> listUnreadyIds(cluster).isEmpty());
        return cluster.getStatuses().stream()
                .mapToLong(status -> getGauge(status.gauges(), "mirrors_ready"))
                .sum();
    }

    private static List<Integer> listUnreadyIds(GraphCluster cluster) {
        return cluster.getStatuses().stream()
                .filter(status -> getGauge(status.gauges(), "mirrors_not_ready") > 0)
                .map(ServerStatus::serverId)
                .toList();
    }

    private static long getGauge(Map<String, Long> gauges, String name) {
        return Objects.requireNonNull(gauges.get(name));
    }
}
