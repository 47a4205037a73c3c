package io.stitchgraph.storage.edge;

import io.stitchgraph.core.VersionedEdge;
import java.util.List;

/**
 * What a read with a degree cap has found of one node.
 *
 * @param degree the number of the node's distinct edges in both directions, or the cap plus 1 if it has more than the cap
 * @param edges those edges, in an order that depends only on them, or none if the node has more than the cap
 */
public record Neighborhood(long degree, List<VersionedEdge> edges) {}
