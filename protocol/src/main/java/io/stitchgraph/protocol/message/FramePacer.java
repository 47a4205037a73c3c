package io.stitchgraph.protocol.message;

/**
 * Chooses the interval between a server's frames on one link. It is 0 while the server sends few frames, and grows while
 * it sends more than its budget. It never exceeds the round trip, so pacing at most doubles a hop.
 * journal/link-pacing.md has the measurements. Owned by the event loop.
 */
final class FramePacer {
    /** A saturated small machine sends only about 6,000, because its latency grows until it does. */
    private static final long BUDGET_FRAMES_PER_SECOND = 4000;

    private static final long WINDOW_NANOS = 10_000_000;
    private static final long MAX_INTERVAL_NANOS = 5_000_000;

    /** On a faster network frames are cheap, and pacing would only delay reads. */
    private static final long MIN_ROUND_TRIP_NANOS = 1_000_000;

    /** A shorter interval would cost more in timers than it saves in frames. */
    private static final long MIN_INTERVAL_NANOS = 100_000;

    private long maxIntervalNanos;
    private long intervalNanos;
    private long windowStartNanos;
    private long windowFrameCount;

    FramePacer(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void setRoundTripNanos(long roundTripNanos) {
        maxIntervalNanos = roundTripNanos < MIN_ROUND_TRIP_NANOS ? 0 : Math.min(roundTripNanos, MAX_INTERVAL_NANOS);
    }

    boolean isPacing() {
        return intervalNanos > 0;
    }

    void countFrame() {
        windowFrameCount++;
    }

    long computeIntervalNanos(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            double load = windowFrameCount * 1e9 / elapsedNanos / BUDGET_FRAMES_PER_SECOND;
            long nextNanos = load > 1
                    ? intervalNanos + intervalNanos / 8 + MIN_INTERVAL_NANOS
                    : (long) (intervalNanos * Math.min(load, 0.95));
            nextNanos = Math.min(nextNanos, maxIntervalNanos);
            intervalNanos = nextNanos < MIN_INTERVAL_NANOS ? 0 : nextNanos;
            windowStartNanos = nowNanos;
            windowFrameCount = 0;
        }
        return intervalNanos;
    }
}
