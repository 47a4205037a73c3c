package io.stitchgraph.client;

/**
 * A node with many edges.
 *
 * @param degree the number of its distinct edges in both directions
 * @param addedEdgeCount how many of those are new; 0 unless the hubs are ranked by growth
 */
public record Hub(String node, long degree, long addedEdgeCount) {}
