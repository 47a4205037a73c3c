package io.stitchgraph.client;

import java.util.List;

/**
 * A shortest path, or the statement that there is none within the limits of the search.
 *
 * @param nodes the keys from the path's start to its end, or none if there is no path
 * @param edges the edge between each node and the next, in its stored direction. In a check, an edge of the write itself has
 *     the version 0 if the searched version lacks it.
 * @param skippedHubCount the nodes that the search did not expand because of maxDegree
 */
public record GraphPath(List<String> nodes, List<VersionedEdge> edges, long skippedHubCount) {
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
