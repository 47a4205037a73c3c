package io.stitchgraph.peers;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A seeded stream of distinct edges in random order, a stream of queries, and the right answer for each prefix of the
 * edges. A fifth of the nodes form a giant with power-law degrees. Immutable after construction.
 */
final class PeerGraph {
    static final double EDGES_PER_QUERY = 7.5;

    private static final double EDGES_PER_NODE = 7.5;
    private static final int MAX_SMALL_SIZE = 10_000;
    private static final double ZIPF_EXPONENT = 0.99;
    private static final String[] KEY_PREFIXES = {"account:", "card:", "device:", "address:"};

    final int nodeCount;
    final int edgeCount;

    /** The first half of the edges, in whole batches. */
    final int preloadEdgeCount;

    final String[] keys;
    final int[] sources;
    final int[] targets;
    final int[] querySources;
    final int[] queryTargets;
    private final int[] componentStarts;
    private final int[] componentSizes;

    /** Union by size without path compression. linkIndexes has the index of the edge that set each parent. */
    private final int[] parents;

    private final int[] linkIndexes;
    private final SplittableRandom random = new SplittableRandom(1);
    private int generatedEdgeCount;

    PeerGraph(int nodeCount) {
        this.nodeCount = nodeCount;
        edgeCount = (int) (nodeCount * EDGES_PER_NODE);
        preloadEdgeCount = edgeCount / 2 / LoadStep.BATCH_SIZE * LoadStep.BATCH_SIZE;
        keys = new String[nodeCount];
        sources = new int[edgeCount];
        targets = new int[edgeCount];
        querySources = new int[(int) (edgeCount / EDGES_PER_QUERY)];
        queryTargets = new int[querySources.length];
        componentStarts = new int[nodeCount];
        componentSizes = new int[nodeCount];
        parents = new int[nodeCount];
        linkIndexes = new int[nodeCount];
        int[] ids = createPermutation();
        Arrays.setAll(keys, node -> KEY_PREFIXES[ids[node] % KEY_PREFIXES.length] + ids[node]);
        generateEdges();
        buildReference();
        generateQueries();
    }

    /** Returns the root of node in the graph of the first prefixLength edges. */
    int findRoot(int node, int prefixLength) {
        int root = node;
        while (linkIndexes[root] < prefixLength) {
            root = parents[root];
        }
        return root;
    }

    boolean isConnected(int queryIndex, int prefixLength) {
        return findRoot(querySources[queryIndex], prefixLength) == findRoot(queryTargets[queryIndex], prefixLength);
    }

    private void generateEdges() {
        int giantSize = nodeCount / 5;
        int size;
        for (int start = giantSize; start < nodeCount; start += size) {
            // The probability density of size is proportional to size^-2.
            size = (int) (1 / random.nextDouble(1.0 / MAX_SMALL_SIZE, 0.5));
            if (nodeCount - start - size < 2) {
                size = nodeCount - start;
            }
            addComponent(start, size, Math.min(size * (size - 1) / 2, (int) (size * EDGES_PER_NODE)), 1);
        }
        addComponent(0, giantSize, edgeCount - generatedEdgeCount, 3);
        for (int index = edgeCount - 1; index > 0; index--) {
            int otherIndex = random.nextInt(index + 1);
            swapElements(sources, index, otherIndex);
            swapElements(targets, index, otherIndex);
        }
    }

    /** Adds a spanning tree, then distinct random edges. A degreeSkew above 1 gives power-law degrees. */
    private void addComponent(int start, int size, int componentEdgeCount, int degreeSkew) {
        Arrays.fill(componentStarts, start, start + size, start);
        Arrays.fill(componentSizes, start, start + size, size);
        var pairs = new LongOpenHashSet(componentEdgeCount);
        while (pairs.size() < componentEdgeCount) {
            boolean isTreeEdge = pairs.size() < size - 1;
            int source = isTreeEdge ? pairs.size() + 1 : random.nextInt(size);
            int target = (int) ((isTreeEdge ? source : size) * Math.pow(random.nextDouble(), degreeSkew));
            if (source != target && pairs.add((long) Math.min(source, target) * size + Math.max(source, target))) {
                sources[generatedEdgeCount] = start + source;
                targets[generatedEdgeCount++] = start + target;
            }
        }
    }

    private void buildReference() {
        int[] sizes = new int[nodeCount];
        Arrays.fill(sizes, 1);
        Arrays.fill(linkIndexes, Integer.MAX_VALUE);
        for (int index = 0; index < edgeCount; index++) {
            int first = findRoot(sources[index], index);
            int second = findRoot(targets[index], index);
            if (first != second) {
                int larger = sizes[first] >= sizes[second] ? first : second;
                int smaller = first + second - larger;
                parents[smaller] = larger;
                linkIndexes[smaller] = index;
                sizes[larger] += sizes[smaller];
            }
        }
    }

    /** The source is Zipf. The target is Zipf or, for half of the queries, in the source's final component. */
    private void generateQueries() {
        int[] nodesByRank = createPermutation();
        double[] cumulativeWeights = new double[nodeCount];
        double sum = 0;
        for (int rank = 0; rank < nodeCount; rank++) {
            sum += Math.pow(rank + 1, -ZIPF_EXPONENT);
            cumulativeWeights[rank] = sum;
        }
        for (int index = 0; index < querySources.length; index++) {
            int source = nodesByRank[drawRank(cumulativeWeights)];
            int target = source;
            while (target == source) {
                target = index % 2 == 0
                        ? nodesByRank[drawRank(cumulativeWeights)]
                        : componentStarts[source] + random.nextInt(componentSizes[source]);
            }
            querySources[index] = source;
            queryTargets[index] = target;
        }
    }

    private int drawRank(double[] cumulativeWeights) {
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[nodeCount - 1]));
        return index >= 0 ? index : -index - 1;
    }

    private int[] createPermutation() {
        int[] values = new int[nodeCount];
        Arrays.setAll(values, index -> index);
        for (int index = nodeCount - 1; index > 0; index--) {
            swapElements(values, index, random.nextInt(index + 1));
        }
        return values;
    }

    private static void swapElements(int[] values, int firstIndex, int secondIndex) {
        int value = values[firstIndex];
        values[firstIndex] = values[secondIndex];
        values[secondIndex] = value;
    }
}
