package io.stitchgraph.client;

import java.util.List;

/**
 * The result of a write whose check has searched the nearest bans.
 *
 * @param components the components of the checked nodes at version, in request order
 * @param nearestBans the outcome of each checked node's search, in the same order
 * @param skippedEdges the ascending indexes of the edges that were not stored
 */
public record CheckResult(
        List<Component> components, List<NearestBan> nearestBans, long version, List<Integer> skippedEdges) {}
