package io.stitchgraph.workload.graph;

/**
 * A tree of customers. Nodes attach in index order, with one exception: if splitIndex is not 0, that node attaches last.
 * The nodes from splitIndex upward then grow as a separate component until the last step joins the two.
 *
 * @param splitIndex 0 or a multiple of 4
 */
record TreeComponent(long baseId, long seed, Kind kind, long stepCount, long splitIndex, double hotKeyShare)
        implements PlantedComponent {
    private static final int ATTRIBUTE_NODES = CUSTOMER_NODES - 1;
    private static final int GIANT_BAN_INTERVAL = 4096;

    @Override
    public Node getStepNode(long step) {
        if (splitIndex == 0 || step < splitIndex - 1) {
            return getNode(step + 1);
        }
        return getNode(step == stepCount - 1 ? splitIndex : step + 2);
    }

    @Override
    public long getAttachStep(long index) {
        if (splitIndex == 0 || index < splitIndex) {
            return Math.max(0, index - 1);
        }
        return index == splitIndex ? stepCount - 1 : index - 2;
    }

    @Override
    public long findRoot(long index, long completedSteps) {
        if (completedSteps == stepCount) {
            return 0;
        }
        if (splitIndex == 0 || index < splitIndex) {
            return getAttachStep(index) < completedSteps ? 0 : -1;
        }
        return getAttachStep(Math.max(index, splitIndex + 1)) < completedSteps ? splitIndex : -1;
    }

    @Override
    public long getSize(long rootIndex, long completedSteps) {
        if (splitIndex == 0 || completedSteps == stepCount) {
            return completedSteps + 1;
        }
        return rootIndex == 0 ? Math.min(completedSteps + 1, splitIndex) : completedSteps - splitIndex + 2;
    }

    @Override
    public boolean isBanned(long index) {
        return switch (kind) {
            case SMALL, CHAIN -> false;
            case LATE_RING -> index == 0;
            case RING -> index < splitIndex && index % CUSTOMER_NODES == 0;
            case GIANT -> index % GIANT_BAN_INTERVAL == CUSTOMER_NODES;
        };
    }

    @Override
    public long countBans(long completedSteps) {
        return switch (kind) {
            case SMALL, CHAIN -> 0;
            case LATE_RING -> Math.min(completedSteps, 1);
            case RING -> completedSteps == 0 ? 0 : Math.min(completedSteps, splitIndex - 1) / CUSTOMER_NODES + 1;
            case GIANT -> (completedSteps + GIANT_BAN_INTERVAL - CUSTOMER_NODES) / GIANT_BAN_INTERVAL;
        };
    }

    /** The candidates are used in turn, and then again with another edge type. */
    @Override
    public SyntheticEdge getEdge(long index, long ordinal) {
        long hash = Hashing.hash(seed, index);
        long firstIndex = splitIndex != 0 && index > splitIndex ? splitIndex : 0;
        long customerCount = (index - firstIndex) / CUSTOMER_NODES;
        if (index % CUSTOMER_NODES != 0) {
            long accountCount = Hashing.toFraction(Hashing.mix(hash)) < hotKeyShare ? 1 : customerCount + 1;
            long account = selectCandidate(accountCount - 1, accountCount, ordinal, hash);
            return new SyntheticEdge(
                    getNode(firstIndex + account * CUSTOMER_NODES), getNode(index), ordinal / accountCount);
        }
        long attributeCount = customerCount * ATTRIBUTE_NODES;
        // A ring is a chain: each account uses the device of the previous one.
        long parent = kind == Kind.RING || kind == Kind.LATE_RING
                ? attributeCount - 2
                : Hashing.toSkewedIndex(hash, attributeCount);
        long attribute = selectCandidate(parent, attributeCount, ordinal, hash);
        long targetIndex = firstIndex + attribute / ATTRIBUTE_NODES * CUSTOMER_NODES + attribute % ATTRIBUTE_NODES + 1;
        return new SyntheticEdge(getNode(index), getNode(targetIndex), ordinal / attributeCount);
    }

    private static long selectCandidate(long parent, long candidateCount, long ordinal, long hash) {
        long remainder = ordinal % candidateCount;
        if (remainder == 0) {
            return parent;
        }
        long offset = (Hashing.toSkewedIndex(hash, candidateCount - 1) + remainder - 1) % (candidateCount - 1);
        return (parent + 1 + offset) % candidateCount;
    }
}
