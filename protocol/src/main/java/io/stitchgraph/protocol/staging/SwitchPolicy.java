package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/** Decides when an operation's catch-up pauses the writes for its last round, and for how long at most. */
final class SwitchPolicy {
    /** A round this short leaves few changes for the next. */
    private static final long SHORT_ROUND_NANOS = 50 * MILLISECOND;

    private static final int MIN_TIMEOUT_MILLIS = 200;
    private static final int MAX_FIRST_TIMEOUT_MILLIS = 600;

    /** Below a request's default timeout, so that a paused write still succeeds. */
    private static final int MAX_TIMEOUT_MILLIS = 2_000;

    /** After an aborted pause, writes run for this multiple of its timeout. */
    private static final int RECOVERY_FACTOR = 2;

    private long lastRoundNanos = Long.MAX_VALUE;
    private int timeoutMillis;

    /** Returns true if the next round should be paused: this one was short, or hardly shorter than the one before. */
    boolean recordRound(long durationNanos) {
        boolean hasConverged = durationNanos <= SHORT_ROUND_NANOS || durationNanos > lastRoundNanos / 4 * 3;
        lastRoundNanos = durationNanos;
        return hasConverged;
    }

    /** Returns the timeout of the next pause, which grows with each call. */
    int startPause() {
        timeoutMillis = timeoutMillis == 0
                ? Math.clamp(2 * (lastRoundNanos / MILLISECOND), MIN_TIMEOUT_MILLIS, MAX_FIRST_TIMEOUT_MILLIS)
                : Math.min(timeoutMillis * 3 / 2, MAX_TIMEOUT_MILLIS);
        return timeoutMillis;
    }

    /** Returns the delay before the catch-up continues. */
    long recordAbort() {
        lastRoundNanos = Long.MAX_VALUE;
        return MILLISECOND * RECOVERY_FACTOR * timeoutMillis;
    }
}
