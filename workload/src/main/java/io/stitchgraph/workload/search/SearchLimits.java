package io.stitchgraph.workload.search;

import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;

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

    public SearchOptions createOptions() {
        return SearchOptions.DEFAULT.withMaxHops(maxHops).withMaxDegree(maxDegree);
    }

    public ReadMode createEdgeMode() {
        return maxLagMillis == 0 ? ReadMode.FRESH : ReadMode.stale(maxLagMillis);
    }
}
