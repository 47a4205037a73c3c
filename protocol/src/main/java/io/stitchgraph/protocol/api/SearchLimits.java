package io.stitchgraph.protocol.api;

import java.util.List;

/**
 * The paths that a search may return, and the work after which it may give up.
 *
 * @param maxDegree the highest degree of a node inside a path, or {@link #NO_MAX_DEGREE}
 * @param edgeTypes the types of a path's edges, or none for all types
 */
public record SearchLimits(int maxHops, long maxDegree, List<byte[]> edgeTypes, int maxVisited) {
    public static final long NO_MAX_DEGREE = Long.MAX_VALUE;
}
