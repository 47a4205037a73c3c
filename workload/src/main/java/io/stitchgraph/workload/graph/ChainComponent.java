package io.stitchgraph.workload.graph;

/**
 * A path, in which the parent of each node is the previous one. The first pairCount steps create separate pairs of
 * nodes. Each later step joins the next pair to the path, except for the last one, which attaches a new node.
 */
record ChainComponent(long baseId, long pairCount) implements PlantedComponent {
    @Override
    public Kind kind() {
        return Kind.CHAIN;
    }

    @Override
    public long stepCount() {
        return 2 * pairCount;
    }

    @Override
    public long splitIndex() {
        return 0;
    }

    @Override
    public Node getStepNode(long step) {
        return getNode(step < pairCount ? 2 * step + 1 : 2 * (step - pairCount + 1));
    }

    @Override
    public long getAttachStep(long index) {
        return index == 0 || index % 2 == 1 ? index / 2 : pairCount + index / 2 - 1;
    }

    @Override
    public long findRoot(long index, long completedSteps) {
        long pairIndex = index / 2;
        if (pairIndex <= completedSteps - pairCount) {
            return 0;
        }
        return pairIndex < Math.min(completedSteps, pairCount) ? 2 * pairIndex : -1;
    }

    @Override
    public long getSize(long rootIndex, long completedSteps) {
        return rootIndex == 0 ? Math.clamp(2 * (completedSteps - pairCount + 1), 2, stepCount() + 1) : 2;
    }

    @Override
    public boolean isBanned(long index) {
        return false;
    }

    @Override
    public long countBans(long completedSteps) {
        return 0;
    }

    @Override
    public SyntheticEdge getEdge(long index, long ordinal) {
        return new SyntheticEdge(getNode(index), getNode(index - 1), ordinal);
    }
}
