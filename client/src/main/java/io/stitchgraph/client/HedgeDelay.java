package io.stitchgraph.client;

import java.util.concurrent.TimeUnit;

/**
 * Tracks the 98th percentile of one kind of call's latency: a slower sample raises the estimate by 49 times as much as
 * a faster one lowers it. Thread-safe; a lost update is one sample less.
 */
final class HedgeDelay {
    /** Below this, scheduling noise would trigger hedges. */
    private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final long maxNanos;
    private volatile long estimateNanos;

    HedgeDelay(long maxNanos) {
        this.maxNanos = maxNanos;
        estimateNanos = maxNanos;
    }

    long getNanos() {
        return estimateNanos;
    }

    void recordLatency(long latencyNanos) {
        long estimate = estimateNanos;
        long step = estimate / 500;
        long next = Math.min(
                maxNanos, Math.max(MIN_NANOS, latencyNanos > estimate ? estimate + 49 * step : estimate - step));
        if (next != estimate) {
            estimateNanos = next;
        }
    }
}
