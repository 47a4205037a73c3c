package io.stitchgraph.client;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how long a busy I/O thread pauses between two rounds of writes and reads. A system call and a wakeup cost as
 * much as ten calls, on the server too, so a pause that collects several calls saves most of both sides' work. It is a
 * small share of the calls' latency, and 0 at low rates. journal/payment-cpu.md has the measurements. Owned by one loop.
 */
final class CallPacer {
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    /** A shorter pause would be dominated by the kernel's timer slack. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final int LATENCY_DIVISOR = 16;
    private static final int MIN_CALLS_PER_INTERVAL = 3;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private long windowStartNanos;
    private long callCount;
    private long totalLatencyNanos;
    private long intervalNanos;

    CallPacer(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void recordLatency(long latencyNanos) {
        callCount++;
        totalLatencyNanos += latencyNanos;
    }

    /** Returns the interval that the calls of the last window justify, or 0. */
    long computeIntervalNanos(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            long candidateNanos =
                    Math.min(MAX_INTERVAL_NANOS, totalLatencyNanos / Math.max(1, callCount) / LATENCY_DIVISOR);
            boolean isUseful = candidateNanos >= MIN_INTERVAL_NANOS
                    && callCount * candidateNanos / MIN_CALLS_PER_INTERVAL >= elapsedNanos;
            intervalNanos = isUseful ? candidateNanos : 0;
            windowStartNanos = nowNanos;
            callCount = 0;
            totalLatencyNanos = 0;
        }
        return intervalNanos;
    }
}
