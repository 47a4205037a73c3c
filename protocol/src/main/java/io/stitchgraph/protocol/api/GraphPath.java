package io.stitchgraph.protocol.api;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.VersionedEdge;
import java.util.List;

/**
 * A shortest path, or the statement that there is none.
 *
 * @param nodes the keys from the path's start to its end, or none if there is no path
 * @param edges the edge between each node and the next, in its stored direction
 * @param banNote that of the ban at which the path ends, or NONE in a search for a target
 */
public record GraphPath(List<byte[]> nodes, List<VersionedEdge> edges, int skippedHubCount, BanNote banNote) {
    /** The version of an edge of the request itself that the searched version lacks. */
    public static final long NO_VERSION = 0;

    public GraphPath(List<byte[]> nodes, List<VersionedEdge> edges, int skippedHubCount) {
        this(nodes, edges, skippedHubCount, BanNote.NONE);
    }

    public static GraphPath createNotFound(int skippedHubCount) {
        return new GraphPath(List.of(), List.of(), skippedHubCount);
    }

    public static GraphPath createWithoutEdges(byte[] key) {
        return new GraphPath(List.of(key), List.of(), 0);
    }

    public GraphPath withBanNote(BanNote note) {
        return new GraphPath(nodes, edges, skippedHubCount, note);
    }

    public boolean isFound() {
        return !nodes.isEmpty();
    }
}
