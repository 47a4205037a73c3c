package io.stitchgraph.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How much longer the timers of a cluster run because its servers share machines. There a frame costs a context switch
 * and a cold cache, and a healthy server may wait 100 ms for a core. The usual timers would answer that wait with more
 * frames. Safety does not depend on these values. journal/shared-machines.md has the measurements.
 *
 * @param batchNanos is added to each delay that lets messages share a frame
 */
public record Contention(long batchNanos) {
    public static final Contention NONE = new Contention(0);

    private static final long NANOS_PER_NEIGHBOR = MILLISECONDS.toNanos(4);
    private static final long NANOS_PER_SERVER = MICROSECONDS.toNanos(100);
    /** Keeps a failover below 1 s, and leaves time for an attempt at each replica before a refusal at 2 s. */
    private static final long MAX_BATCH_NANOS = MILLISECONDS.toNanos(40);

    private static final int EXTRA_TIMEOUT_FACTOR = 8;

    /** Returns {@link #NONE} for one server on each host. */
    public static Contention estimateForCluster(int serverCount, int hostCount) {
        long sharingNanos = NANOS_PER_NEIGHBOR * (serverCount - hostCount) / hostCount;
        return new Contention(Math.min(Math.min(sharingNanos, serverCount * NANOS_PER_SERVER), MAX_BATCH_NANOS));
    }

    /** Returns what is added to each timeout that causes a resend or a failover. */
    public long getExtraTimeoutNanos() {
        return EXTRA_TIMEOUT_FACTOR * batchNanos;
    }
}
