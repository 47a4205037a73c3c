package io.stitchgraph.protocol.root.commit;

import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.root.state.TimeSamples;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the age of the samples from before cluster version 7, whose times include every step of the clocks. It goes back in
 * <em>strides</em>, none of which counts for more than an hour, and then for one more hour. A step of the clocks lies within one stride, so
 * one step never adds to an age, and each further one adds at most an hour. Owned by the event loop.
 */
final class FoldedAges {
    private static final long MAX_STRIDE_MILLIS = Duration.ofHours(1).toMillis();

    /** A stride ends at the first sample beyond this distance, so only a longer time without a version is counted short. */
    private static final long MIN_STRIDE_MILLIS = MAX_STRIDE_MILLIS / 2;

    /** A search can take milliseconds. An outdated result only delays a deletion. */
    private static final long CACHE_NANOS = Duration.ofMinutes(1).toNanos();

    private final Map<Long, Long> cutoffsByDuration = new HashMap<>();
    private long cacheStartNanos;

    /**
     * Returns the time of a sample that is at least durationMillis old, or 0.
     *
     * @param endMillis the served time up to which steps were folded
     * @param elapsedMillis the monotonic time since then
     */
    long findCutoffMillis(TimeSamples samples, long endMillis, long elapsedMillis, long durationMillis, long nowNanos) {
        if (cutoffsByDuration.isEmpty() || nowNanos - cacheStartNanos > CACHE_NANOS) {
            cutoffsByDuration.clear();
            cacheStartNanos = nowNanos;
        }
        return cutoffsByDuration.computeIfAbsent(
                durationMillis, _ -> searchSamples(samples, endMillis, durationMillis - elapsedMillis));
    }

    /** Call it when the samples' times move back. */
    void clearCache() {
        cutoffsByDuration.clear();
    }

    private static long searchSamples(TimeSamples samples, long endMillis, long ageMillis) {
        long cutoffMillis = endMillis;
        for (long remainingMillis = ageMillis + MAX_STRIDE_MILLIS; remainingMillis > 0; ) {
            VersionTime sample = samples.findVersion(cutoffMillis - Math.min(remainingMillis, MIN_STRIDE_MILLIS));
            if (sample == null) {
                return 0;
            }
            remainingMillis -= Math.min(cutoffMillis - sample.epochMillis(), MAX_STRIDE_MILLIS);
            cutoffMillis = sample.epochMillis();
        }
        return cutoffMillis;
    }
}
