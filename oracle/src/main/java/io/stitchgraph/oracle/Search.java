package io.stitchgraph.oracle;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for a shortest path from any of startKeys to target, or to a banned node if target is null.
 *
 * @param maxDegree Long.MAX_VALUE if there is no limit
 * @param edgeTypes empty for all types
 */
public record Search(
        List<String> startKeys,
        @Nullable String target,
        int maxHops,
        long maxDegree,
        List<String> edgeTypes,
        int maxVisited) {
    public Search withStartKey(String key) {
        return new Search(List.of(key), target, maxHops, maxDegree, edgeTypes, maxVisited);
    }
}
