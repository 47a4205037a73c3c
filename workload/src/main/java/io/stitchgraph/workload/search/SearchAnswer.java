package io.stitchgraph.workload.search;

import io.stitchgraph.client.Edge;
import io.stitchgraph.workload.check.WrongAnswerException;
import java.util.List;

/**
 * A successful search for the nearest ban, with the write that it accompanied.
 *
 * @param nodes the path from startKey to the ban; empty if none was found
 * @param edges the path's edges in the same order
 */
public record SearchAnswer(
        String startKey,
        List<Edge> ownEdges,
        long version,
        long edgeVersion,
        long lagMillis,
        List<String> nodes,
        List<Edge> edges) {
    public boolean isFound() {
        return !nodes.isEmpty();
    }

    /** Checks all that needs no knowledge of the graph. bannedCount is that of the start's component at version. */
    public void checkConsistency(SearchLimits limits, long bannedCount) throws WrongAnswerException {
        boolean isFresh = limits.maxLagMillis() == 0;
        if (edgeVersion > version || (isFresh && edgeVersion != version) || lagMillis > limits.maxLagMillis()) {
            throw new WrongAnswerException("edgeVersion=%d with lagMillis=%d does not fit version=%d and %s"
                    .formatted(edgeVersion, lagMillis, version, limits));
        }
        if (isFound() && bannedCount == 0) {
            throw new WrongAnswerException("the path %s ends at a ban, but bannedCount=0".formatted(nodes));
        }
        if (edges.size() > limits.maxHops() || !isPath()) {
            throw new WrongAnswerException("nodes=%s and edges=%s are no path of up to %d hops from %s"
                    .formatted(nodes, edges, limits.maxHops(), startKey));
        }
    }

    private boolean isPath() {
        if (!isFound()) {
            return edges.isEmpty();
        }
        boolean isPath = nodes.getFirst().equals(startKey) && nodes.size() == edges.size() + 1;
        for (int hop = 0; isPath && hop < edges.size(); hop++) {
            List<String> ends = List.of(edges.get(hop).source(), edges.get(hop).target());
            isPath = ends.equals(nodes.subList(hop, hop + 2)) || ends.reversed().equals(nodes.subList(hop, hop + 2));
        }
        return isPath;
    }
}
