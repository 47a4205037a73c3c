package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.Draws.drawMillis;

import io.stitchgraph.testkit.SimulatedServer;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops and pauses server processes for the {@link FaultInjector}, and restarts each after a random time. */
final class ProcessFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessFaults.class);
    private static final int MAX_DRAIN_MILLIS = 600;

    private final GraphCluster cluster;
    private final SimulationConfig config;
    private final SplittableRandom random;
    private final MajorityMonitor majorityMonitor;
    private final LatentDamage latentDamage;
    private final Set<Integer> restartingIds = new HashSet<>();
    private final Set<Integer> failingDiskIds = new HashSet<>();
    private final List<IntConsumer> restartListeners = new ArrayList<>();
    private boolean isStopped;

    ProcessFaults(
            GraphCluster cluster,
            SimulationConfig config,
            SplittableRandom random,
            MajorityMonitor majorityMonitor,
            LatentDamage latentDamage) {
        this.cluster = cluster;
        this.config = config;
        this.random = random;
        this.majorityMonitor = majorityMonitor;
        this.latentDamage = latentDamage;
    }

    /** Stopped servers are still restarted. */
    void stopFaults() {
        isStopped = true;
    }

    /** listener gets the id of each stopped server just before its next start. */
    void addRestartListener(IntConsumer listener) {
        restartListeners.add(listener);
    }

    boolean isRestarting(int serverId) {
        return restartingIds.contains(serverId);
    }

    /** Allows serverId to stop itself after a disk error. */
    void expectDiskFailure(int serverId) {
        failingDiskIds.add(serverId);
    }

    void prepareServer(int serverId) {
        SimulatedServer server = cluster.getServer(serverId);
        server.setClockRate(random.nextDouble(GraphCluster.MIN_CLOCK_RATE, 2 - GraphCluster.MIN_CLOCK_RATE));
        server.setFailureHandler(failure -> {
            boolean isExpected = (failure instanceof UncheckedIOException && failingDiskIds.contains(serverId))
                    || latentDamage.acceptRefusal(serverId, failure);
            if (!isExpected) {
                throw new IllegalStateException("serverId=" + serverId + " failed: " + failure, failure);
            }
            LOGGER.info("serverId={} stopped itself: {}", serverId, failure.toString());
        });
    }

    void scheduleRestart(int serverId) {
        if (!cluster.getServer(serverId).isRunning() && restartingIds.add(serverId)) {
            scheduleRecovery(() -> {
                restartingIds.remove(serverId);
                if (cluster.getServerIds().contains(serverId)) {
                    latentDamage.removeRefusedFile(serverId);
                    if (!cluster.getServer(serverId).isRunning()) {
                        restartListeners.forEach(listener -> listener.accept(serverId));
                    }
                    cluster.startServer(serverId);
                    // Recovery is itself interrupted now and then.
                    if (!isStopped && config.faults().contains(Fault.CRASH) && drawChance(random, 0.1)) {
                        cluster.getServer(serverId).crashAfterOperations(random.nextInt(30));
                    }
                }
            });
        }
    }

    void scheduleRecovery(Runnable recovery) {
        Duration delay = drawChance(random, 0.3)
                ? drawMillis(random, 1, 100)
                : drawMillis(random, 100, FaultInjector.MAX_FAULT_MILLIS);
        cluster.getScheduler().schedule(delay.toNanos(), () -> {
            recovery.run();
            majorityMonitor.updateOutages();
        });
    }

    /** The supervisor restarts each server. The next one does not wait for that, so the steps may overlap. */
    void drainServers(List<Integer> serverIds) {
        if (isStopped || serverIds.isEmpty()) {
            return;
        }
        int serverId = serverIds.getFirst();
        GraphCluster.Incarnation incarnation = cluster.getIncarnation(serverId);
        if (incarnation.isRunning() && cluster.getServerIds().contains(serverId)) {
            incarnation.setDraining(true);
            cluster.getScheduler()
                    .schedule(drawMillis(random, 1, MAX_DRAIN_MILLIS).toNanos(), () -> {
                        if (incarnation.isRunning() && isStopped) {
                            incarnation.setDraining(false);
                        } else if (incarnation.isRunning()) {
                            cluster.getServer(serverId).crash();
                            majorityMonitor.updateOutages();
                        }
                    });
        }
        scheduleRecovery(() -> drainServers(serverIds.subList(1, serverIds.size())));
    }

    void keepServerDown(int deadId) {
        cluster.getServer(deadId).crash();
        restartingIds.add(deadId);
        cluster.getScheduler()
                .schedule(drawMillis(random, 5_000, 15_000).toNanos(), () -> restartingIds.remove(deadId));
    }

    /** Ends {@link #keepServerDown} early. */
    void releaseServer(int serverId) {
        restartingIds.remove(serverId);
    }

    /** Stops the server now, or in the middle of one of its next disk tasks. */
    void stopServer(SimulatedServer server, boolean losesPower) {
        if (random.nextBoolean()) {
            (losesPower ? (Runnable) server::losePower : (Runnable) server::crash).run();
        } else if (losesPower) {
            server.losePowerAfterOperations(drawLogUniform(random, 1, 60) - 1);
        } else {
            server.crashAfterOperations(drawLogUniform(random, 1, 60) - 1);
        }
    }

    void resumeServer(int serverId) {
        if (cluster.getServer(serverId).isPaused()) {
            LOGGER.info("resuming serverId={}", serverId);
            cluster.getServer(serverId).resume();
        }
    }
}
