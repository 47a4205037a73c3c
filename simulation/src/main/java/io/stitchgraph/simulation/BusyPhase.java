package io.stitchgraph.simulation;

import java.time.Duration;
import java.util.SplittableRandom;

/** What a healthy cluster always has beside its traffic: an audit that is repeated, and leaderships that move. */
final class BusyPhase {
    private static final Duration DRAIN_DURATION = Duration.ofMillis(500);

    private final GraphCluster cluster;
    private final OperationWorkload operations;
    private final SplittableRandom random;
    private final Duration auditInterval;
    private final Duration drainInterval;
    private boolean isStopped;

    BusyPhase(GraphCluster cluster, OperationWorkload operations, SplittableRandom random) {
        this.cluster = cluster;
        this.operations = operations;
        this.random = random;
        auditInterval = Draws.drawMillis(random, 100, 3_000);
        drainInterval = Draws.drawMillis(random, 1_000, 10_000);
    }

    void start() {
        repeatAudit();
        repeatDrain();
    }

    void stop() {
        isStopped = true;
    }

    private void repeatAudit() {
        if (!isStopped) {
            operations.startAuditUnlessRunning();
            cluster.getScheduler().schedule(auditInterval.toNanos(), this::repeatAudit);
        }
    }

    private void repeatDrain() {
        if (!isStopped) {
            GraphCluster.Incarnation incarnation =
                    cluster.getIncarnation(Draws.drawElement(random, cluster.getServerIds()));
            incarnation.setDraining(true);
            cluster.getScheduler().schedule(DRAIN_DURATION.toNanos(), () -> incarnation.setDraining(false));
            cluster.getScheduler().schedule(drainInterval.toNanos(), this::repeatDrain);
        }
    }
}
