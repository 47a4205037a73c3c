package io.stitchgraph.oracle;

import java.util.Set;

/**
 * A removal that has reported the state done. One that has failed must have changed nothing, so it needs no record.
 *
 * @param outcome from the request until the client saw done, with the version that it reported
 * @param acceptedTime a time by which the client had the response to its request
 */
public record Removal(
        Selector selector, boolean removesIsolatedNodes, Outcome outcome, long acceptedTime, long removedEdgeCount) {
    /** What a removal names. */
    public sealed interface Selector {
        /** Returns false if the removal must keep edge, whatever clients have written. */
        boolean namesEdge(Edge edge, long firstVersion);
    }

    public record Edges(Set<Edge> edges) implements Selector {
        @Override
        public boolean namesEdge(Edge edge, long firstVersion) {
            return edges.contains(edge);
        }
    }

    public record Nodes(Set<String> keys, boolean blocks) implements Selector {
        @Override
        public boolean namesEdge(Edge edge, long firstVersion) {
            return keys.contains(edge.source()) || keys.contains(edge.target());
        }
    }

    /** Both bounds are inclusive. */
    public record VersionRange(long fromVersion, long toVersion) implements Selector {
        @Override
        public boolean namesEdge(Edge edge, long firstVersion) {
            return firstVersion >= fromVersion && firstVersion <= toVersion;
        }
    }

    /** The bulk load that took effect at version. Its removal keeps the edges that another write or load has stored too. */
    public record Load(Set<Edge> edges, long version) implements Selector {
        @Override
        public boolean namesEdge(Edge edge, long firstVersion) {
            return firstVersion <= version && edges.contains(edge);
        }
    }

    /**
     * Matches the edges that no write or load has stored since periodVersion.
     *
     * @param lastSeenTime at least the time in the request. A write that begins from then on keeps its edges.
     */
    public record Expiry(long periodVersion, long lastSeenTime) implements Selector {
        @Override
        public boolean namesEdge(Edge edge, long firstVersion) {
            return firstVersion < periodVersion;
        }
    }

    public long getVersion() {
        return outcome.version();
    }

    Set<String> getListedKeys() {
        return selector instanceof Nodes nodes ? nodes.keys() : Set.of();
    }
}
