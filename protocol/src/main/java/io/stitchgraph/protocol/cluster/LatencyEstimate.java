package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/** A moving average of response times, which decides when an unanswered message is sent again. */
public final class LatencyEstimate {
    private static final long MIN_HEDGE_NANOS = MILLISECOND;

    private final long maxSampleNanos;
    private long averageNanos = MILLISECOND;

    /** A longer sample counts as maxSampleNanos, so that an outage does not delay the retries after it. */
    public LatencyEstimate(long maxSampleNanos) {
        this.maxSampleNanos = maxSampleNanos;
    }

    public void addSample(long nanos) {
        averageNanos += (Math.min(nanos, maxSampleNanos) - averageNanos) / 32;
    }

    public long getAverageNanos() {
        return averageNanos;
    }

    public long getHedgeNanos() {
        return MIN_HEDGE_NANOS + 2 * averageNanos;
    }
}
