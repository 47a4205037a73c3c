package io.stitchgraph.workload.search;

/**
 * The limits of the search for the nearest ban that accompanies each write.
 *
 * @param maxLagMillis 0 for a fresh search
 */
public record SearchLimits(int maxHops, int maxDegree, long maxLagMillis) {
    public SearchLimits {
        if (maxHops < 0 || maxDegree < 0 || maxLagMillis < 0) {
            throw new IllegalArgumentException("maxHops=%d, maxDegree=%d and maxLagMillis=%d must not be negative"
                    .formatted(maxHops, maxDegree, maxLagMillis));
        }
    }
}
