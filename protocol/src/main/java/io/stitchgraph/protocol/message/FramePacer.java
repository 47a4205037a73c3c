package io.stitchgraph.protocol.message;

/**
 * Chooses the interval between a server's frames on one link. It is 0 while the server sends few frames, and grows while
 * it sends more than its budget. It is at most the round trip, or up to two on a server that is far above its budget
 * even then, such as the root's leader.
 *
 * <p>The two ends of a link take turns: a frame from the peer releases the held one. So a request waits for its link, and its
 * response usually does not.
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

    /** Returns the least time between two frames on a link. hasTurn is true if the peer has sent one after the first. */
    static long computeGapNanos(long intervalNanos, boolean hasTurn) {
        return hasTurn ? intervalNanos * 3 / 4 : intervalNanos * 3 / 2;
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
            nextNanos = Math.min(nextNanos, (long) (maxIntervalNanos * Math.clamp(load / 2, 1, 2)));
            intervalNanos = nextNanos < MIN_INTERVAL_NANOS ? 0 : nextNanos;
            windowStartNanos = nowNanos;
            windowFrameCount = 0;
        }
        return intervalNanos;
    }
}
