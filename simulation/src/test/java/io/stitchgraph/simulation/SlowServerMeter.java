package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Prints a {@link TrafficMeter}'s latencies for each period while the servers are equal, then uneven, and then while one
 * after another gets 20 ms more: a shard's leader, a relay and the root's leader. Requests go to the servers that are
 * not avoided, as those of a routing client do.
 *
 * <pre>
 * SlowServerMeter SERVER_COUNT EDGES_PER_SECOND QUERIES_PER_SECOND
 * </pre>
 */
public final class SlowServerMeter {
    private static final Duration PERIOD = Duration.ofSeconds(3);
    private static final Duration STEP = Duration.ofMillis(250);
    private static final Duration ADDED_DELAY = Duration.ofMillis(20);

    /** With the network's own latency, this gives a round trip of about 3 ms. */
    private static final long NORMAL_DELAY_NANOS = 550_000;

    private final TrafficMeter meter;
    private final GraphCluster cluster;
    private final int edgeRate;
    private final int queryRate;

    private SlowServerMeter(int serverCount, int edgeRate, int queryRate) {
        meter = new TrafficMeter(serverCount);
        cluster = meter.getCluster();
        this.edgeRate = edgeRate;
        this.queryRate = queryRate;
    }

    public static void main(String[] arguments) {
        new SlowServerMeter(
                        Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
                .runPhases();
    }

    private void runPhases() {
        cluster.getNetwork()
                .setConditions(
                        NetworkConditions.RELIABLE.withLatency(Duration.ofNanos(300_000), Duration.ofNanos(500_000)));
        cluster.getServerIds()
                .forEach(id -> cluster.getNetwork().setServerDelay(id, Duration.ofNanos(NORMAL_DELAY_NANOS)));
        runPhase("equal", 2);

        // A server's own round trip is then from 2.3 to 3.6 ms, and for every tenth from 5 to 10 ms.
        var random = new SplittableRandom(1);
        for (int serverId : cluster.getServerIds()) {
            long delayNanos =
                    serverId % 10 == 7 ? random.nextLong(1_500_000, 4_000_000) : random.nextLong(200_000, 850_000);
            cluster.getNetwork().setServerDelay(serverId, Duration.ofNanos(delayNanos));
        }
        runPhase("uneven", 3);

        delayServer("shard leader", cluster.findLeaderId(1).orElseThrow());
        delayServer("relay", 0);
        delayServer("root leader", cluster.findLeaderId(Placement.ROOT).orElseThrow());
    }

    private void delayServer(String role, int serverId) {
        cluster.getServerIds().forEach(id -> cluster.getNetwork().setLinkDelay(serverId, id, ADDED_DELAY));
        runPhase("slow " + role, 2);
        cluster.getServerIds().forEach(id -> cluster.getNetwork().setLinkDelay(serverId, id, Duration.ZERO));
    }

    private void runPhase(String name, int periodCount) {
        for (int period = 0; period < periodCount; period++) {
            long frameCount = cluster.getNetwork().getFrameCount();
            long electionCount = cluster.sumCounters().getOrDefault("elections", 0L);
            meter.takeLatencies();
            meter.startLoad(edgeRate, queryRate, PERIOD);
            List<Integer> gatewayIds = List.of();
            for (long step = 0; step < PERIOD.dividedBy(STEP); step++) {
                gatewayIds = cluster.getStatuses().stream()
                        .filter(status -> status.gauges().get("slow") == 0)
                        .map(ServerStatus::serverId)
                        .toList();
                meter.setGatewayIds(gatewayIds);
                cluster.getScheduler().runFor(STEP);
            }
            System.out.printf(
                    "%s, from %d s: %s; %d avoided, %d leader changes seen, %d frames/s%n",
                    name,
                    period * PERIOD.toSeconds(),
                    meter.takeLatencies(),
                    cluster.getServerIds().size() - gatewayIds.size(),
                    cluster.sumCounters().getOrDefault("elections", 0L) - electionCount,
                    (cluster.getNetwork().getFrameCount() - frameCount) / PERIOD.toSeconds());
        }
    }
}
