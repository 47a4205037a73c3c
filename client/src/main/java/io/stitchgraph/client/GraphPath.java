package io.stitchgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shortest path, or the statement that there is none within the limits of the search.
 *
 * @param nodes the keys from the path's start to its end, or none if there is no path
 * @param edges the edge between each node and the next, in its stored direction. In a check, an edge of the write itself has
 *     the version 0 if the searched version lacks it.
 * @param skippedHubCount the nodes that the search did not expand because of maxDegree
 * @param reason that of the ban at which a path without a target ends, or null
 * @param reference likewise
 */
public record GraphPath(
        List<String> nodes,
        List<VersionedEdge> edges,
        long skippedHubCount,
        @Nullable String reason,
        @Nullable String reference) {
    public GraphPath(List<String> nodes, List<VersionedEdge> edges, long skippedHubCount) {
        this(nodes, edges, skippedHubCount, null, null);
    }

    public boolean isFound() {
        return !nodes.isEmpty();
    }

    /** Throws IllegalStateException if there is no path. */
    public int getHopCount() {
        if (!isFound()) {
            throw new IllegalStateException("a path that was not found has no hop count");
        }
        return edges.size();
    }
}
