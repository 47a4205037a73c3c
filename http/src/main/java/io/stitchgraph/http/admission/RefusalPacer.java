package io.stitchgraph.http.admission;

import java.util.concurrent.TimeUnit;

/**
 * Limits the CPU time that clients which ignore Retry-After can take from accepted requests. A refusal costs a read and
 * a write however little else is done for it, but a connection sends nothing more until it has its response. So
 * refusals leave at a bounded rate, after an initial burst. journal/overload.md has the measurements. Owned by one HTTP
 * thread.
 */
public final class RefusalPacer {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 2500;
    private static final long BURST_NANOS = 250 * INTERVAL_NANOS;
    /** A refused body must still be read. This allows 10 MB a second. */
    private static final long NANOS_PER_BODY_BYTE = 100;

    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The time of the latest refusal if all had left INTERVAL_NANOS apart. */
    private long scheduledNanos;

    public RefusalPacer(long nowNanos) {
        scheduledNanos = nowNanos - BURST_NANOS;
    }

    /** Counts a refusal, and returns the delay of its response. */
    public long computeDelayMillis(long nowNanos) {
        long delayNanos = Math.clamp(scheduledNanos + INTERVAL_NANOS - nowNanos, -BURST_NANOS, MAX_DELAY_NANOS);
        scheduledNanos = nowNanos + delayNanos;
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(delayNanos));
    }

    /** Like {@link #computeDelayMillis(long)}, and charges bodyBytes to the refusals that follow. */
    public long computeDelayMillis(long nowNanos, long bodyBytes) {
        long delayMillis = computeDelayMillis(nowNanos);
        scheduledNanos += bodyBytes * NANOS_PER_BODY_BYTE;
        return delayMillis;
    }
}
