package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Steps the wall clocks of some or all servers by days to years, in both directions, and back. */
final class ClockFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockFaults.class);

    private final GraphCluster cluster;
    private final SplittableRandom random;
    private long stepCount;
    private boolean isStopped;

    ClockFaults(GraphCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    void scheduleStep() {
        cluster.getScheduler().schedule(Draws.drawMillis(random, 1_000, 8_000).toNanos(), () -> {
            if (isStopped) {
                return;
            }
            Duration error = stepCount > 0 && drawChance(random, 0.4)
                    ? Duration.ZERO
                    : Duration.ofDays(Draws.drawLogUniform(random, 2, 2_000) * (random.nextBoolean() ? 1L : -1L));
            double share = drawChance(random, 0.6) ? 1 : 0.5;
            setErrors(
                    cluster.getServerIds().stream()
                            .filter(_ -> drawChance(random, share))
                            .toList(),
                    error);
            stepCount++;
            scheduleStep();
        });
    }

    void stopFaults() {
        isStopped = true;
        setErrors(cluster.getServerIds(), Duration.ZERO);
    }

    long getStepCount() {
        return stepCount;
    }

    private void setErrors(List<Integer> serverIds, Duration error) {
        LOGGER.info("setting the wall clocks of serverIds={} to error={}", serverIds, error);
        serverIds.forEach(serverId -> cluster.getServer(serverId).setWallClockError(error));
    }
}
