package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallWindowTest {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long TIMEOUT_NANOS = 100 * MILLISECOND;

    private final CallWindow window = new CallWindow(null, 0);

    /** Returns how many of offeredCount calls got a slot. */
    private int acquireSlots(int offeredCount, long nowNanos) {
        int count = 0;
        while (count < offeredCount && window.tryAcquire(nowNanos) == null) {
            count++;
        }
        return count;
    }

    private void completeCalls(int count, long latencyNanos, long nowNanos) {
        for (int index = 0; index < count; index++) {
            window.recordSuccess(latencyNanos, TIMEOUT_NANOS, nowNanos);
            window.release();
        }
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
    void growsByHalfInEachRoundTripOnceRefusalsHaveEnded() {
        window.recordRefusal("busy", 0);
        long nowNanos = TimeUnit.MILLISECONDS.toNanos(100);
        int count = acquireSlots(1000, nowNanos);
        int inFlightCount = count;
        for (int index = 0; index < count; index++) {
            completeCalls(1, MILLISECOND, nowNanos);
            inFlightCount += acquireSlots(1000, nowNanos) - 1;
        }
        assertThat(inFlightCount).isEqualTo((3 * count + 1) / 2);
    }

    /** The server refuses only the first call, because the others wait in its sockets. It answers 10 in a millisecond. */
    @Test
    void keepsLatencyBelowTimeoutWithoutFurtherRefusals() {
        int baseMillis = 2;
        window.recordRefusal("busy", 0);
        long nowNanos = 0;
        int inFlightCount = 0;
        for (int round = 0; round < 200; round++) {
            inFlightCount += acquireSlots(100_000, nowNanos);
            long latencyNanos = Math.max(baseMillis * MILLISECOND, inFlightCount * MILLISECOND / 10);
            assertThat(latencyNanos).isLessThan(TIMEOUT_NANOS);
            if (round >= 10) {
                assertThat(latencyNanos).isGreaterThan(baseMillis * MILLISECOND);
            }
            nowNanos += latencyNanos;
            for (int index = inFlightCount; index > 0; index--) {
                completeCalls(1, latencyNanos, nowNanos);
                inFlightCount += acquireSlots(100_000, nowNanos) - 1;
            }
        }
        assertThat(inFlightCount).isGreaterThan(10 * baseMillis);
    }

    @Test
    void endsLimitAfterLatencyWithoutLoadHasRisen() {
        window.recordRefusal("busy", 0);
        completeCalls(acquireSlots(10, 0), MILLISECOND, 0);
        long nowNanos = 0;
        for (int round = 0; round < 30; round++) {
            nowNanos += 80 * MILLISECOND;
            completeCalls(acquireSlots(1000, nowNanos), 80 * MILLISECOND, nowNanos);
        }
        assertThat(window.isLimited(nowNanos)).isFalse();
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

        window.recordSuccess(MILLISECOND, TIMEOUT_NANOS, 0);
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
                    window.recordSuccess(MILLISECOND, TIMEOUT_NANOS, round);
                }
                window.release();
            }
            assertThat(round == 0 ? capacity : sentCount).isBetween(capacity, 2 * capacity);
        }
    }
}
