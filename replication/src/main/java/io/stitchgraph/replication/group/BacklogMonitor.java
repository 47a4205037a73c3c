package io.stitchgraph.replication.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a replica's checkpoints keep up with its log. A leader appends nothing while its backlog is full, although
 * the followers could commit without its disk. No safety property depends on this class. Owned by the event loop.
 */
public final class BacklogMonitor {
    /** A checkpoint begins at half of the backlog at the latest. */
    private static final double SLOW_BACKLOG_SHARE = 0.75;

    private static final long SLOW_HOLD_NANOS = SECONDS.toNanos(30);
    private static final long BLOCKED_DELAY_NANOS = SECONDS.toNanos(1);

    private long sampleNanos;
    private @Nullable Long lastSlowNanos;
    private @Nullable Long fullSinceNanos;

    void addSample(double backlogShare, long nowNanos) {
        sampleNanos = nowNanos;
        if (backlogShare >= SLOW_BACKLOG_SHARE) {
            lastSlowNanos = nowNanos;
        }
        if (backlogShare < 1) {
            fullSinceNanos = null;
        } else if (fullSinceNanos == null) {
            fullSinceNanos = nowNanos;
        }
    }

    /** Returns true if the backlog was nearly full in the last 30 s. */
    public boolean hasSlowCheckpoints() {
        return lastSlowNanos != null && sampleNanos - lastSlowNanos < SLOW_HOLD_NANOS;
    }

    /** Returns true if the backlog has been full for a second. */
    public boolean isBlocked() {
        return fullSinceNanos != null && sampleNanos - fullSinceNanos >= BLOCKED_DELAY_NANOS;
    }
}
