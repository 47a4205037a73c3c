package io.stitchgraph.protocol.restitch;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A directed graph of the nodes from 0 to nodeCount - 1, whose edges are computed and not stored. */
record SyntheticGraph(String name, int nodeCount, IntUnaryOperator getDegree, IntBinaryOperator getTarget) {
    static SyntheticGraph createPath(int nodeCount) {
        return new SyntheticGraph("path", nodeCount, node -> node + 1 < nodeCount ? 1 : 0, (node, _) -> node + 1);
    }

    /** Every other node has an edge to node 0. */
    static SyntheticGraph createTargetHub(int nodeCount) {
        return new SyntheticGraph("target hub", nodeCount, node -> node > 0 ? 1 : 0, (_, _) -> 0);
    }

    static SyntheticGraph createSourceHub(int nodeCount) {
        return new SyntheticGraph(
                "source hub", nodeCount, node -> node == 0 ? nodeCount - 1 : 0, (_, edge) -> edge + 1);
    }

    /**
     * Half of the nodes are sources, with 15 edges on average. A giant has 80% of the nodes, and its targets are
     * skewed. The other nodes form groups of 20. nodeCount must be a multiple of 100.
     */
    static SyntheticGraph createPayments(int nodeCount) {
        int giantCount = nodeCount / 5 * 4;
        return new SyntheticGraph(
                "payments",
                nodeCount,
                node -> drawFraction(node, -2) < 0.5 ? 1 + (int) (29 * drawFraction(node, -1)) : 0,
                (node, edge) -> {
                    double fraction = drawFraction(node, edge);
                    return node < giantCount
                            ? (int) (giantCount * (edge % 3 == 0 ? Math.pow(fraction, 8) : fraction))
                            : node / 20 * 20 + (int) (20 * fraction);
                });
    }

    /** About 1.2 edges for each node, which leaves components of all sizes, with loops and repeated edges. */
    static SyntheticGraph createSparse(int nodeCount) {
        return new SyntheticGraph("sparse", nodeCount, node -> drawFraction(node, -1) < 0.15 ? 4 : 0, (node, edge) ->
                (int) (nodeCount * drawFraction(node, edge)));
    }

    /** Returns the lowest node of each node's component, from a sequential union-find. */
    int[] computeComponents() {
        int[] parents = IntStream.range(0, nodeCount).toArray();
        for (int node = 0; node < nodeCount; node++) {
            for (int edge = getDegree.applyAsInt(node) - 1; edge >= 0; edge--) {
                int first = findRoot(parents, node);
                int second = findRoot(parents, getTarget.applyAsInt(node, edge));
                parents[Math.max(first, second)] = Math.min(first, second);
            }
        }
        for (int node = 0; node < nodeCount; node++) {
            parents[node] = parents[parents[node]];
        }
        return parents;
    }

    @Override
    public String toString() {
        return name;
    }

    private static int findRoot(int[] parents, int node) {
        int root = node;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    private static double drawFraction(int node, int edge) {
        return (HashCommon.murmurHash3(((long) node << 32) + edge + 12345) >>> 11) / 0x1p53;
    }
}
