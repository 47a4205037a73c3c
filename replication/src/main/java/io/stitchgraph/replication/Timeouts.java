package io.stitchgraph.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The timeouts that several roles share, and how much longer all timers run in a cluster whose servers share machines.
 * There a frame costs a context switch and a cold cache, and a healthy server may wait 100 ms for a core. The usual
 * timers would answer that wait with more frames. Safety does not depend on these values. journal/shared-machines.md has
 * the measurements.
 *
 * @param batchNanos is added to each delay that lets messages share a frame
 */
public record Timeouts(long batchNanos) {
    public static final Timeouts DEFAULT = new Timeouts(0);

    /** How long a group must lack a majority before the requests that need it fail. It is never extended. */
    public static final long UNAVAILABLE_NANOS = MILLISECONDS.toNanos(2000);

    /** The shorter limit for a group that has just been unavailable, so that its requests do not fill the gateway. */
    public static final long STILL_UNAVAILABLE_NANOS = MILLISECONDS.toNanos(200);

    /** Fewer servers get a core within the default timeouts, even on one host. */
    private static final int MIN_CONTENDED_SERVER_COUNT = 25;

    private static final long NANOS_PER_NEIGHBOR = MILLISECONDS.toNanos(4);
    private static final long NANOS_PER_SERVER = MICROSECONDS.toNanos(100);
    /** Keeps a failover below 1 s, and leaves time for an attempt at each replica before a refusal at 2 s. */
    private static final long MAX_BATCH_NANOS = MILLISECONDS.toNanos(40);

    private static final int EXTRA_TIMEOUT_FACTOR = 8;

    /** Returns {@link #DEFAULT} for one server on each host, and for a small cluster. */
    public static Timeouts estimateForCluster(int serverCount, int hostCount) {
        if (serverCount < MIN_CONTENDED_SERVER_COUNT) {
            return DEFAULT;
        }
        long sharingNanos = NANOS_PER_NEIGHBOR * (serverCount - hostCount) / hostCount;
        return new Timeouts(Math.min(Math.min(sharingNanos, serverCount * NANOS_PER_SERVER), MAX_BATCH_NANOS));
    }

    /** Returns a timeout that causes a resend or a failover. baseNanos is its length with one server on each host. */
    public long extendTimeout(long baseNanos) {
        return baseNanos + getExtraTimeoutNanos();
    }

    /** Returns what is added to each timeout that causes a resend or a failover. */
    public long getExtraTimeoutNanos() {
        return EXTRA_TIMEOUT_FACTOR * batchNanos;
    }
}
