package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallWindowTest {
    private final CallWindow window = new CallWindow(null, 0);

    /** Returns how many of offeredCount calls got a slot. */
    private int acquireSlots(int offeredCount, long nowNanos) {
        int count = 0;
        while (count < offeredCount && window.tryAcquire(nowNanos) == null) {
            count++;
        }
        return count;
    }

    private void expireCalls(int count) {
        for (int index = 0; index < count; index++) {
            window.recordTimeout(/* isSent= */ true, 0);
            window.release();
        }
    }

    @Test
    void limitsNothingAfterTimeoutsAlone() {
        expireCalls(acquireSlots(1000, 0));
        assertThat(acquireSlots(1000, 0)).isEqualTo(1000);
    }

    @Test
    void limitsFloodThatExpiresUnsent() {
        int count = acquireSlots(10_000, 0);
        for (int index = 0; index < count; index++) {
            window.recordTimeout(/* isSent= */ false, 0);
            window.release();
        }
        assertThat(acquireSlots(1000, 0)).isLessThan(50);
    }

    @Test
    void doublesOnceRefusalsHaveEnded() {
        window.recordRefusal("busy", 0);
        long nowNanos = TimeUnit.MILLISECONDS.toNanos(100);
        int count = acquireSlots(1000, nowNanos);
        for (int index = 0; index < count; index++) {
            window.recordSuccess(nowNanos);
            window.release();
        }
        assertThat(acquireSlots(1000, nowNanos)).isEqualTo(2 * count);
    }

    @Test
    void forgetsFloodThatExpiresAfterRefusalAndEndsLimitLater() {
        acquireSlots(10_000, 0);
        window.recordRefusal("busy", 0);
        expireCalls(10_000);
        assertThat(acquireSlots(1000, 0)).isLessThan(50);
        assertThat(acquireSlots(1000, TimeUnit.SECONDS.toNanos(1))).isEqualTo(1000);
    }

    @Test
    void holdsBackReadsBesideFullWindowOnlyIfWritesSucceed() {
        CallWindow reads = new CallWindow(window, 0);
        window.recordRefusal("busy", 0);
        acquireSlots(1000, 0);
        for (int index = 0; index < 10; index++) {
            assertThat(reads.tryAcquire(0)).isNull();
        }

        window.recordSuccess(0);
        acquireSlots(1000, 0);
        assertThat(reads.tryAcquire(0)).hasMessageContaining("busy");
    }

    @Test
    void keepsServerBusyWithFewerRefusalsThanSuccesses() {
        int capacity = 100;
        for (int round = 0; round < 100; round++) {
            int sentCount = acquireSlots(40 * capacity, round);
            for (int index = 0; index < sentCount; index++) {
                if (index < sentCount - capacity) {
                    window.recordRefusal("busy", round);
                } else {
                    window.recordSuccess(round);
                }
                window.release();
            }
            assertThat(round == 0 ? capacity : sentCount).isBetween(capacity, 2 * capacity);
        }
    }
}
