package io.stitchgraph.replication.consensus;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.group.GroupContext;

/**
 * A follower's fast detection of a silent leader. It probes after a short silence, and gives up after a timeout that
 * grows with the longest recent delay of an answer, so a busy host or a slow network falls back to the fixed timeout of
 * {@link Election}. journal/fast-failover.md has the measurements. Owned by the event loop.
 */
final class LeaderProber {
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(25);
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(70);
    private static final int DELAY_FACTOR = 2;
    private static final long DELAY_HALF_LIFE_NANOS = SECONDS.toNanos(3);

    /** An answer after a longer time shows a real failure, which says nothing about the next one. */
    private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

    /** A follower that was itself stalled has not read the answer yet. */
    private static final int MIN_CHECK_COUNT = 5;

    private final GroupContext context;
    private long contactNanos;
    private int probedId = NO_LEADER;
    private long probeNanos;
    private int checkCount;

    /** It starts high, because the code of a new process is slow. */
    private long peakDelayNanos = MAX_DELAY_NANOS;

    private long peakNanos;

    LeaderProber(GroupContext context) {
        this.context = context;
        contactNanos = context.getNanoTime();
        peakNanos = contactNanos;
    }

    void recordLeaderMessage(int leaderId) {
        contactNanos = context.getNanoTime();
        checkCount = 0;
        recordAnswer(leaderId);
    }

    /** Also takes a message from a deposed leader, which shows how long the stall was that cost it its term. */
    void recordAnswer(int senderId) {
        if (senderId == probedId) {
            probedId = NO_LEADER;
            long nowNanos = context.getNanoTime();
            long delayNanos = nowNanos - probeNanos;
            if (delayNanos <= MAX_DELAY_NANOS && delayNanos > computeRecentDelayNanos(nowNanos)) {
                peakDelayNanos = delayNanos;
                peakNanos = nowNanos;
            }
        }
    }

    /** Probes the leader if it is silent, and returns true once it has timed out. Called in each tick. */
    boolean checkTimeout(int leaderId) {
        long nowNanos = context.getNanoTime();
        if (nowNanos - contactNanos < SILENCE_NANOS) {
            return false;
        }
        if (checkCount++ == 0) {
            probedId = leaderId;
            probeNanos = nowNanos;
            context.monitor.announceState(leaderId);
        }
        context.monitor.probePeer(leaderId);
        return checkCount > MIN_CHECK_COUNT
                && nowNanos - probeNanos > MIN_TIMEOUT_NANOS + DELAY_FACTOR * computeRecentDelayNanos(nowNanos);
    }

    private long computeRecentDelayNanos(long nowNanos) {
        return peakDelayNanos >> Math.min((nowNanos - peakNanos) / DELAY_HALF_LIFE_NANOS, Long.SIZE - 1);
    }
}
