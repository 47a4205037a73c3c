package io.stitchgraph.protocol.api;

import io.stitchgraph.core.VersionedEdge;
import java.util.List;

/**
 * A shortest path, or the statement that there is none.
 *
 * @param nodes the keys from the path's start to its end, or none if there is no path
 * @param edges the edge between each node and the next, in its stored direction
 */
public record GraphPath(List<byte[]> nodes, List<VersionedEdge> edges, int skippedHubCount) {
    /** The version of an edge of the request itself that the searched version lacks. */
    public static final long NO_VERSION = 0;

    public static GraphPath createNotFound(int skippedHubCount) {
        return new GraphPath(List.of(), List.of(), skippedHubCount);
    }

    public static GraphPath createWithoutEdges(byte[] key) {
        return new GraphPath(List.of(key), List.of(), 0);
    }

    public boolean isFound() {
        return !nodes.isEmpty();
    }
}
