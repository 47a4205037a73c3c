package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/** A moving average of round-trip times, which decides when an unanswered message is sent to another replica. */
final class LatencyEstimate {
    private static final long MIN_HEDGE_NANOS = MILLISECOND;
    private static final long MAX_SAMPLE_NANOS = 100 * MILLISECOND;

    private long averageNanos = MILLISECOND;

    void addSample(long nanos) {
        averageNanos += (Math.min(nanos, MAX_SAMPLE_NANOS) - averageNanos) / 32;
    }

    long getHedgeNanos() {
        return MIN_HEDGE_NANOS + 2 * averageNanos;
    }
}
