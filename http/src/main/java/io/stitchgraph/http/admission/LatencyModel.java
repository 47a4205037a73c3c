package io.stitchgraph.http.admission;

import java.util.concurrent.TimeUnit;

/**
 * Predicts the latency of a call from the number of calls in flight. By Little's law the two are proportional in a
 * saturated system, wherever its bottleneck is. So the model is the ratio of the recent calls' latencies to the counts
 * in flight at their starts. Below saturation it overestimates the latency of a higher count. Owned by one HTTP thread.
 */
final class LatencyModel {
    /** The weight of a sample falls by the factor e in this time. */
    private static final double DECAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** The same for the peak rate of successes. */
    private static final double PEAK_DECAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A timeout counts as this multiple of timeoutNanos, because the call's real latency is unknown. */
    private static final int TIMEOUT_FACTOR = 2;

    /** A timeout beside fast successes comes from an unavailable shard, so it counts as at most this many of them. */
    private static final int MAX_SUCCESS_MULTIPLE = 4;

    /** A search that has timed out counts with this multiple of its write's queueing delay. */
    private static final int SEARCH_DELAY_FACTOR = 4;

    private final int maxUnloadedCount;
    private double latencySumNanos;
    private double inFlightSum;
    private double sampleCount;
    private double successSumNanos;
    private double successCount;
    private double peakSuccessCount;
    private double baseNanos;
    // Like successSumNanos and baseNanos, without the time after a write's commit for which it waits for its searches.
    private double commitSumNanos;
    private double baseCommitNanos;
    private long sampleNanos;
    private long successNanos;

    /** With up to maxUnloadedCount calls in flight, no latency counts as queueing delay. */
    LatencyModel(int maxUnloadedCount, long nowNanos) {
        this.maxUnloadedCount = maxUnloadedCount;
        sampleNanos = nowNanos;
        successNanos = nowNanos;
    }

    /** The latency of a call is commitNanos, plus searchNanos if it is a write that then waits for its searches. */
    void addSuccess(long commitNanos, long searchNanos, int inFlightCount, long nowNanos) {
        long latencyNanos = commitNanos + searchNanos;
        addSample((double) latencyNanos, inFlightCount, nowNanos);
        successSumNanos += latencyNanos;
        commitSumNanos += commitNanos;
        successCount++;
        peakSuccessCount =
                Math.max(successCount, peakSuccessCount * Math.exp((successNanos - nowNanos) / PEAK_DECAY_NANOS));
        successNanos = nowNanos;
        baseNanos = updateBase(baseNanos, successSumNanos / successCount);
        baseCommitNanos = updateBase(baseCommitNanos, commitSumNanos / successCount);
    }

    /**
     * Returns the searchNanos to count for a search that has timed out. Its real latency is unknown, and its timeout would
     * always fit. The estimate follows its write's queueing delay, so an overload causes refusals, and an unavailable shard does not.
     */
    long estimateSearchNanos(long commitNanos) {
        double delayNanos = Math.max(0, commitNanos - baseCommitNanos);
        return (long) (Math.max(0, baseNanos - baseCommitNanos) + SEARCH_DELAY_FACTOR * delayNanos);
    }

    void addTimeout(long timeoutNanos, int inFlightCount, long nowNanos) {
        double latencyNanos = (double) TIMEOUT_FACTOR * timeoutNanos;
        if (!isStalled(timeoutNanos, nowNanos)) {
            latencyNanos = Math.min(latencyNanos, MAX_SUCCESS_MULTIPLE * successSumNanos / successCount);
        }
        addSample(latencyNanos, inFlightCount, nowNanos);
    }

    /** Returns the number of calls that succeed in durationNanos at the recent peak rate. */
    double countPeakSuccesses(long durationNanos) {
        return peakSuccessCount * durationNanos / DECAY_NANOS;
    }

    /** Returns true if no call has succeeded for half of timeoutNanos. */
    boolean isStalled(long timeoutNanos, long nowNanos) {
        return successCount == 0 || nowNanos - successNanos > timeoutNanos / 2;
    }

    /**
     * Returns true if the queueing delay with inFlightCount calls takes at most maxShare of what remainingNanos leaves
     * after the latency without load, which the network and the disks cause.
     */
    boolean fitsDeadline(int inFlightCount, long remainingNanos, double maxShare) {
        return inFlightCount * latencySumNanos <= (baseNanos + maxShare * (remainingNanos - baseNanos)) * inFlightSum;
    }

    private double updateBase(double oldBaseNanos, double meanNanos) {
        return inFlightSum <= maxUnloadedCount * sampleCount ? meanNanos : Math.min(oldBaseNanos, meanNanos);
    }

    private void addSample(double latencyNanos, int inFlightCount, long nowNanos) {
        double weight = Math.exp((sampleNanos - nowNanos) / DECAY_NANOS);
        sampleNanos = nowNanos;
        latencySumNanos = latencySumNanos * weight + latencyNanos;
        inFlightSum = inFlightSum * weight + inFlightCount;
        sampleCount = sampleCount * weight + 1;
        successSumNanos *= weight;
        commitSumNanos *= weight;
        successCount *= weight;
    }
}
