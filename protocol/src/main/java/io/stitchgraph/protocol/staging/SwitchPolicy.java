package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/**
 * Decides from the measured rounds when an operation's catch-up pauses the writes for its last round, and for how long at most. A pause
 * ends with its switch, so the timeout matters only if the round is slower than the measured ones. It is never shorter than the last
 * round, and exceeds {@link #NORMAL_TIMEOUT_MILLIS} only after several rounds in succession have not fitted in that time.
 */
final class SwitchPolicy {
    /** Below a request's default timeout, so that a paused write still succeeds. */
    static final int NORMAL_TIMEOUT_MILLIS = 2_000;

    /** A longer round gets no pause. */
    static final int MAX_ROUND_MILLIS = 20_000;

    private static final int MAX_TIMEOUT_MILLIS = 30_000;
    private static final int MIN_TIMEOUT_MILLIS = 200;

    /** A round this short leaves few changes for the next. */
    private static final long SHORT_ROUND_MILLIS = 50;

    /** A stall of a server lengthens one round, and its backlog the next. */
    private static final int MIN_SLOW_ROUND_COUNT = 3;

    private static final int MIN_SLOW_PAUSE_COUNT = 2;

    /** A plan whose staging took at most this long needs no further measurement. */
    private static final long MAX_FAST_STAGING_MILLIS = 300;

    /** After an aborted pause, writes run for this multiple of its duration. */
    private static final int RECOVERY_FACTOR = 2;

    /** What follows a round without a pause. */
    enum Decision {
        PAUSE,
        /** The rounds are getting shorter. */
        CATCH_UP,
        /** The round exceeded NORMAL_TIMEOUT_MILLIS, which may be transient. */
        CONFIRM_SLOW_ROUND,
        /** The round exceeded MAX_ROUND_MILLIS. */
        WAIT
    }

    private long lastRoundMillis = Long.MAX_VALUE;

    // The latest successive rounds above NORMAL_TIMEOUT_MILLIS, without and with a pause.
    private int slowRoundCount;
    private int slowPauseCount;

    private long abortedRoundMillis;
    private int timeoutMillis;

    /** The rounds have converged if this one was short, or hardly shorter than the one before. */
    Decision recordRound(long durationNanos) {
        long roundMillis = durationNanos / MILLISECOND;
        boolean hasConverged = roundMillis <= SHORT_ROUND_MILLIS || roundMillis > lastRoundMillis / 4 * 3;
        lastRoundMillis = roundMillis;
        slowRoundCount = roundMillis > NORMAL_TIMEOUT_MILLIS ? slowRoundCount + 1 : 0;
        if (roundMillis > MAX_ROUND_MILLIS) {
            return Decision.WAIT;
        } else if (!hasConverged) {
            return Decision.CATCH_UP;
        }
        return slowRoundCount == 0 || slowRoundCount >= MIN_SLOW_ROUND_COUNT
                ? Decision.PAUSE
                : Decision.CONFIRM_SLOW_ROUND;
    }

    /** Takes the duration of steps that equal a round, whose length does not follow the writes. Returns true if a pause should follow. */
    boolean recordStaging(long durationNanos) {
        lastRoundMillis = durationNanos / MILLISECOND;
        return lastRoundMillis <= MAX_FAST_STAGING_MILLIS;
    }

    /** Returns the timeout of the next pause: twice the expected round, and at least 1.5 times that of an aborted pause. */
    int startPause() {
        long expectedMillis = Math.max(lastRoundMillis, abortedRoundMillis);
        timeoutMillis = Math.clamp(
                Math.max(2 * expectedMillis, timeoutMillis * 3L / 2), MIN_TIMEOUT_MILLIS, computeMaxTimeoutMillis());
        return timeoutMillis;
    }

    /** Takes the duration of the round whose pause was aborted, and returns the delay before the catch-up continues, in nanoseconds. */
    long recordAbort(long durationNanos) {
        abortedRoundMillis = durationNanos / MILLISECOND;
        slowPauseCount = abortedRoundMillis > NORMAL_TIMEOUT_MILLIS ? slowPauseCount + 1 : 0;
        lastRoundMillis = Long.MAX_VALUE;
        return MILLISECOND * RECOVERY_FACTOR * Math.min(timeoutMillis, abortedRoundMillis);
    }

    /** A paused round may be slow because of the pause itself, so aborts alone cannot make the pauses grow further. */
    private int computeMaxTimeoutMillis() {
        if (slowRoundCount > 0) {
            return (int) Math.min(3 * lastRoundMillis, MAX_TIMEOUT_MILLIS);
        }
        return slowPauseCount >= MIN_SLOW_PAUSE_COUNT ? 2 * NORMAL_TIMEOUT_MILLIS : NORMAL_TIMEOUT_MILLIS;
    }
}
