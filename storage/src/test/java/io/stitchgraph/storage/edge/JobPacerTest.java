package io.stitchgraph.storage.edge;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The job's steps take no simulated time, so only the pacer limits them. */
class JobPacerTest {
    private static final int STEP_BYTES = 1000;
    private static final int JOB_STEP_COUNT = 10_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final EventLoop loop = cluster.getServer(0).start().loop();
    private long addedBytes = 123_456;
    private boolean isEnabled = true;
    private final JobPacer pacer =
            new JobPacer(loop, STEP_BYTES, JobPacer.MIN_STEPS_PER_SECOND, () -> addedBytes, () -> isEnabled);
    private int stepCount;

    @Test
    void advancesAtTheMinimumRateUnderALightLoad() {
        runStep();
        addBytesFor10Seconds(1);
        assertThat(stepCount).isBetween(10 * JobPacer.MIN_STEPS_PER_SECOND, 10 * JobPacer.MIN_STEPS_PER_SECOND + 2);
    }

    @Test
    void advancesInProportionToTheAddedBytes() {
        runStep();
        addBytesFor10Seconds(10 * STEP_BYTES);
        int expectedCount = 1000 * JobPacer.WRITTEN_BYTES_PER_ADDED_BYTE + 10 * JobPacer.MIN_STEPS_PER_SECOND;
        assertThat(stepCount).isBetween(expectedCount, expectedCount + 2);
    }

    @Test
    void isUnlimitedOnceDisabled() {
        runStep();
        addBytesFor10Seconds(1);
        isEnabled = false;
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        assertThat(stepCount).isEqualTo(JOB_STEP_COUNT);
    }

    private void runStep() {
        pacer.runWhenDue(() -> {
            if (++stepCount < JOB_STEP_COUNT) {
                loop.execute(this::runStep);
            }
        });
    }

    private void addBytesFor10Seconds(int bytesPer100Millis) {
        for (int index = 0; index < 100; index++) {
            addedBytes += bytesPer100Millis;
            cluster.getScheduler().runFor(Duration.ofMillis(100));
        }
    }
}
