package io.stitchgraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long INTERVAL_NANOS = 500_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private boolean hasChecks = true;
    private int runCount;

    @Test
    void spacesTasksOnlyWhileThereAreChecks() {
        EventLoop loop = cluster.getServer(0).start().loop();
        var pacer = new Pacer(loop, () -> hasChecks);
        for (int count = 0; count < 1000; count++) {
            pacer.submitTask(() -> {
                runCount++;
                return INTERVAL_NANOS;
            });
        }
        assertThat(runCount).as("the burst").isEqualTo(5);

        cluster.getScheduler().runFor(Duration.ofMillis(100));
        assertThat(runCount).isBetween(203, 205);

        hasChecks = false;
        cluster.getScheduler().runFor(Duration.ofMillis(1));
        assertThat(runCount).isEqualTo(1000);
    }
}
