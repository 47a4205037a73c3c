package io.stitchgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a search. Start from {@link #DEFAULT}. A null stands for the server's default.
 *
 * @param maxHops the most edges of a path: 0 to 64, or to 6 in a check. The default is 4.
 * @param maxDegree the most edges of a node inside a path. A check requires it, and other searches have no limit by default.
 * @param edgeTypes the types of a path's edges, or none for all types
 * @param maxVisited the search may fail with LIMIT_EXCEEDED if it reaches more nodes: 1 to 1,000,000. The default is 100,000,
 *     and 10,000 in a check.
 */
public record SearchOptions(
        @Nullable Integer maxHops,
        @Nullable Integer maxDegree,
        List<String> edgeTypes,
        @Nullable Integer maxVisited) {
    public static final SearchOptions DEFAULT = new SearchOptions(null, null, List.of(), null);

    public SearchOptions {
        edgeTypes = List.copyOf(edgeTypes);
    }

    public SearchOptions withMaxHops(int newMaxHops) {
        return new SearchOptions(newMaxHops, maxDegree, edgeTypes, maxVisited);
    }

    public SearchOptions withMaxDegree(int newMaxDegree) {
        return new SearchOptions(maxHops, newMaxDegree, edgeTypes, maxVisited);
    }

    public SearchOptions withEdgeTypes(List<String> newEdgeTypes) {
        return new SearchOptions(maxHops, maxDegree, newEdgeTypes, maxVisited);
    }

    public SearchOptions withMaxVisited(int newMaxVisited) {
        return new SearchOptions(maxHops, maxDegree, edgeTypes, newMaxVisited);
    }
}
