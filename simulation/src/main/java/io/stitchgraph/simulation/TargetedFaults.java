package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.Draws.drawWeighted;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects a fault while a server is in one of its activities, such as a full merge or a phase of a load. Most of them
 * last a few milliseconds, so faults at random times rarely hit them. Each kind of activity has its own interval between
 * faults, so that the frequent ones do not displace the rare ones.
 */
final class TargetedFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(TargetedFaults.class);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(3);
    private static final Set<Fault> POSSIBLE_FAULTS = EnumSet.of(
            Fault.CRASH,
            Fault.POWER_LOSS,
            Fault.CLUSTER_CRASH,
            Fault.CLUSTER_POWER_LOSS,
            Fault.PAUSE,
            Fault.PARTITION,
            Fault.FULL_DISK,
            Fault.FAILED_SYNC,
            Fault.EMPTY_DISK,
            Fault.ROLLED_BACK_DISK,
            Fault.FLIPPED_BIT,
            Fault.LATENT_FLIPPED_BIT,
            Fault.MISPLACED_FILE,
            Fault.REMOVED_SERVER);

    private final GraphCluster cluster;
    private final FaultInjector injector;
    private final SplittableRandom random;
    private final List<Fault> faults;
    private final long maxIntervalNanos;

    /** The probability for each poll. With a low one, faults also hit the end of a long activity. */
    private final double faultProbability;

    private final Map<String, Long> nextFaultNanosByActivity = new HashMap<>();

    TargetedFaults(GraphCluster cluster, FaultInjector injector, SimulationConfig config, SplittableRandom random) {
        this.cluster = cluster;
        this.injector = injector;
        this.random = random;
        faults = config.faults().stream().filter(POSSIBLE_FAULTS::contains).toList();
        maxIntervalNanos = config.duration().toNanos();
        faultProbability = random.nextBoolean() ? 1 : drawLogUniform(random, 2, 50) / 100.0;
    }

    /** Repeats until the injector has stopped. */
    void pollActivities() {
        if (injector.isStopped() || faults.isEmpty()) {
            return;
        }
        for (int serverId : cluster.getServerIds()) {
            GraphCluster.Incarnation incarnation = cluster.getIncarnation(serverId);
            if (incarnation.isRunning()) {
                incarnation.listActivities().forEach(activity -> injectIfDue(activity, serverId));
            }
        }
        cluster.getScheduler().schedule(1 + random.nextLong(MAX_POLL_INTERVAL.toNanos()), this::pollActivities);
    }

    private void injectIfDue(String activity, int serverId) {
        long nowNanos = cluster.getScheduler().getNanoTime();
        long nextFaultNanos =
                nextFaultNanosByActivity.computeIfAbsent(activity, _ -> random.nextLong(maxIntervalNanos / 2));
        // A migration happens once after a start, so the next one may never come.
        if (!activity.equals("migration") && (nowNanos < nextFaultNanos || !drawChance(random, faultProbability))) {
            return;
        }
        Fault fault = drawWeighted(random, faults, Fault::getWeight);
        // The other end of a transfer, a worker of a job and the root's leader take part too.
        int victimId = drawChance(random, 0.7) ? serverId : injector.drawVictimId(fault);
        if (injector.injectIfAllowed(fault, victimId)) {
            LOGGER.info("serverId={} was in activity={}", serverId, activity);
            nextFaultNanosByActivity.put(activity, nowNanos + random.nextLong(2 * maxIntervalNanos));
        }
    }
}
