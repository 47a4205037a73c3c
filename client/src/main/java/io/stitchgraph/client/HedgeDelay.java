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
    private volatile long slowNanos;

    HedgeDelay(long maxNanos) {
        this.maxNanos = maxNanos;
        estimateNanos = maxNanos;
        slowNanos = maxNanos;
    }

    long getNanos() {
        return estimateNanos;
    }

    void recordLatency(long latencyNanos) {
        long estimate = estimateNanos;
        long next = advanceEstimate(estimate, latencyNanos, 49);
        if (next != estimate) {
            estimateNanos = next;
        }
    }

    /** Adds latencyNanos to an estimate of the 90th percentile, and returns true if it is above that. */
    boolean classifyLatency(long latencyNanos) {
        long estimate = slowNanos;
        slowNanos = advanceEstimate(estimate, latencyNanos, 9);
        return latencyNanos > estimate;
    }

    private long advanceEstimate(long estimate, long latencyNanos, int raiseFactor) {
        long step = estimate / 500;
        return Math.min(
                maxNanos,
                Math.max(MIN_NANOS, latencyNanos > estimate ? estimate + raiseFactor * step : estimate - step));
    }
}
