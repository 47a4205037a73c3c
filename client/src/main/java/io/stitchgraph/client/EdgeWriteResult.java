package io.stitchgraph.client;

import java.util.List;

/**
 * The result of a write that may skip edges.
 *
 * @param components the components of the checked nodes at version, in request order
 * @param skippedEdges the ascending indexes of the edges that were not stored
 */
public record EdgeWriteResult(List<Component> components, long version, List<Integer> skippedEdges) {}
