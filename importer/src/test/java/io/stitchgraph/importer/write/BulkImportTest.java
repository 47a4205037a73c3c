package io.stitchgraph.importer.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BulkImportTest {
    @Test
    void continuesHeartbeatsAfterOneHasThrown() throws InterruptedException {
        var heartbeats = new CountDownLatch(3);
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            BulkImport.scheduleHeartbeats(timer, Duration.ofMillis(1), () -> {
                heartbeats.countDown();
                throw new IllegalStateException("the heartbeat failed");
            });
            assertThat(heartbeats.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
