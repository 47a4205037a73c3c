package io.stitchgraph.core;

/**
 * Applies sets of exactly two new nodes without bans, which is what a burst of new keys consists of. The effect is that
 * of {@link MergeApplier} on each set in order, but each step is a loop of its own over the batch, and a summary is
 * encoded in one word. journal/merge-throughput.md has the measurements. Single-threaded.
 */
final class NewPairBatch {
    static final int SIZE = 2;

    /** The window's body of a live label starts with NONE, the size and the banned count. */
    private static final long BODY_PREFIX = SIZE << Byte.SIZE;

    private static final int BODY_PREFIX_BYTES = 3;

    private final StitcherState state;
    private final MergeGraph graph;
    private final DeltaWriter deltas;
    private final long[] bodies;
    private final int[] bodyLengths;

    NewPairBatch(StitcherState state, MergeGraph graph, DeltaWriter deltas, int capacity) {
        this.state = state;
        this.graph = graph;
        this.deltas = deltas;
        bodies = new long[capacity];
        bodyLengths = new int[capacity];
    }

    /** Applies the sets of roots from start to end, with their new labels and the hashes of those. */
    void applyPairs(int[] roots, long[] labels, long[] hashes, int start, int end) {
        for (int index = start; index < end; index++) {
            writeDeltas(roots[index], labels[index], index);
        }
        for (int index = start; index < end; index++) {
            state.window.setLabel(graph.getWindowEntry(roots[index]), labels[index]);
            state.window.setLabel(graph.getWindowEntry(graph.getNextMember(roots[index])), labels[index]);
        }
        for (int index = start; index < end; ) {
            index = state.window.addShortLabels(labels, hashes, bodies, bodyLengths, index, end);
        }
        for (int index = start; index < end; index++) {
            state.largestComponents.addComponent(labels[index], SIZE, 0);
        }
        state.nodeCount += (long) SIZE * (end - start);
        state.componentCount += end - start;
    }

    private void writeDeltas(int root, long label, int index) {
        int other = graph.getNextMember(root);
        int homeShard = graph.getShardId(root);
        int otherShard = graph.getShardId(other);
        long shards = MutableShardSet.encodePair(homeShard, otherShard);
        int shardsLength = (int) (shards >>> MutableShardSet.PAIR_LENGTH_SHIFT);
        deltas.writeNode(homeShard, label, graph.getArray(), graph.getByteOffset(root), graph.getByteCount(root));
        deltas.writeNode(otherShard, label, graph.getArray(), graph.getByteOffset(other), graph.getByteCount(other));
        deltas.writePairSummary(homeShard, shards, shardsLength);
        bodies[index] = BODY_PREFIX | shards << (BODY_PREFIX_BYTES * Byte.SIZE);
        bodyLengths[index] = BODY_PREFIX_BYTES + shardsLength;
    }
}
