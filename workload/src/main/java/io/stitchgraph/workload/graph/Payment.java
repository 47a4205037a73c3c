package io.stitchgraph.workload.graph;

import java.util.List;

/**
 * One to four related edges of one component.
 *
 * @param bans the nodes that are banned at this position of the stream
 */
public record Payment(Kind kind, List<SyntheticEdge> edges, List<Node> bans) {
    /** What every edge of the payment does when the stream is applied in order. */
    public enum Kind {
        /** Joins two components, or attaches a new node. */
        MERGE,
        /** Is new, between two nodes that are already connected. */
        LINK,
        /** Equals an earlier edge. */
        REPEAT
    }
}
