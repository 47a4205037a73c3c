package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/** The mean of the durations that were sampled in the last whole period of a second. Owned by the event loop. */
public final class RecentMean {
    public static final long UNKNOWN = 0;

    private static final long PERIOD_NANOS = 1000 * MILLISECOND;
    private static final int MIN_SAMPLE_COUNT = 50;

    private long periodStartNanos;
    private long sumNanos;
    private int sampleCount;
    private long meanNanos = UNKNOWN;

    public void addSample(long nowNanos, long sampleNanos) {
        advancePeriod(nowNanos);
        sumNanos += sampleNanos;
        sampleCount++;
    }

    /** Returns {@link #UNKNOWN} if the last period had few samples. */
    public long getMeanNanos(long nowNanos) {
        advancePeriod(nowNanos);
        return meanNanos;
    }

    private void advancePeriod(long nowNanos) {
        long elapsedNanos = Math.abs(nowNanos - periodStartNanos);
        if (elapsedNanos >= PERIOD_NANOS) {
            boolean isKnown = sampleCount >= MIN_SAMPLE_COUNT && elapsedNanos < 2 * PERIOD_NANOS;
            meanNanos = isKnown ? sumNanos / sampleCount : UNKNOWN;
            periodStartNanos = nowNanos;
            sumNanos = 0;
            sampleCount = 0;
        }
    }
}
