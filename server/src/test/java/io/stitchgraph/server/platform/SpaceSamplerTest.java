package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Directory.Space;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SpaceSamplerTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void returnsLastSampleAndReportsPendingCallWhileQueryBlocks() throws InterruptedException {
        var permits = new Semaphore(1);
        var freeBytes = new AtomicLong(70);
        var sampler = new SpaceSampler(() -> {
            permits.acquireUninterruptibly();
            return new Space(freeBytes.get(), 100);
        });
        while (!permits.hasQueuedThreads()) {
            assertThat(sampler.getSpace().freeBytes()).isEqualTo(70);
            Thread.sleep(1);
        }
        freeBytes.set(30);
        assertThat(sampler.getSpace().freeBytes()).isEqualTo(70);
        assertThat(PendingFileCalls.measureOldestNanos()).isPositive();

        permits.release(1_000_000);
        while (sampler.getSpace().freeBytes() == 70) {
            Thread.sleep(1);
        }
        assertThat(sampler.getSpace().freeBytes()).isEqualTo(30);
    }
}
