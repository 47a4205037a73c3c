package io.stitchgraph.workload.graph;

/**
 * The spanning tree of one final component, and its state after any number of steps.
 *
 * <p>Nodes are numbered from 0 to stepCount, and their kinds cycle through account, card, device and address. A step is
 * a merging edge from one node to its parent, which has a lower index. Nodes attach in index order, with one exception:
 * if splitIndex is not 0, that node attaches last. The nodes from splitIndex upward then grow as a separate component
 * until the last step joins the two. In a ring, every account below splitIndex is banned.
 *
 * @param baseId the id of node 0, whose low bits are zero
 * @param stepCount Long.MAX_VALUE for a giant, which is one slice's branch of the giant component
 * @param splitIndex 0 or a multiple of 4
 */
public record PlantedComponent(long baseId, long seed, Kind kind, long stepCount, long splitIndex, double hotKeyShare) {
    /** The number of nodes of one customer: an account, a card, a device and an address. */
    static final int CUSTOMER_NODES = 4;

    private static final int ATTRIBUTE_NODES = CUSTOMER_NODES - 1;
    private static final int GIANT_BAN_INTERVAL = 4096;

    /** The role of a component in the graph. */
    public enum Kind {
        SMALL,
        RING,
        GIANT
    }

    public boolean isGiant() {
        return kind == Kind.GIANT;
    }

    public Node getNode(long index) {
        return new Node(this, index);
    }

    /** Returns the node that the step attaches to its parent. */
    public Node getStepNode(long step) {
        if (splitIndex == 0 || step < splitIndex - 1) {
            return getNode(step + 1);
        }
        return getNode(step == stepCount - 1 ? splitIndex : step + 2);
    }

    /** Returns the step that attaches the node. For node 0, which has no parent, returns the step that creates it. */
    public long getAttachStep(long index) {
        if (splitIndex == 0 || index < splitIndex) {
            return Math.max(0, index - 1);
        }
        return index == splitIndex ? stepCount - 1 : index - 2;
    }

    /** Returns the lowest index in the node's component after completedSteps steps, or -1 if it does not exist yet. */
    public long findRoot(long index, long completedSteps) {
        if (completedSteps == stepCount) {
            return 0;
        }
        if (splitIndex == 0 || index < splitIndex) {
            return getAttachStep(index) < completedSteps ? 0 : -1;
        }
        return getAttachStep(Math.max(index, splitIndex + 1)) < completedSteps ? splitIndex : -1;
    }

    /** Returns the size after completedSteps steps of the component whose root {@link #findRoot} returned. */
    public long getSize(long rootIndex, long completedSteps) {
        if (splitIndex == 0 || completedSteps == stepCount) {
            return completedSteps + 1;
        }
        return rootIndex == 0 ? Math.min(completedSteps + 1, splitIndex) : completedSteps - splitIndex + 2;
    }

    /** Returns true if the node is banned together with its attach step. */
    public boolean isBanned(long index) {
        return switch (kind) {
            case SMALL -> false;
            case RING -> index < splitIndex && index % CUSTOMER_NODES == 0;
            case GIANT -> index % GIANT_BAN_INTERVAL == CUSTOMER_NODES;
        };
    }

    /** Returns the number of bans that belong to the first completedSteps steps. All are connected to node 0. */
    public long countBans(long completedSteps) {
        return switch (kind) {
            case SMALL -> 0;
            case RING -> completedSteps == 0 ? 0 : Math.min(completedSteps, splitIndex - 1) / CUSTOMER_NODES + 1;
            case GIANT -> (completedSteps + GIANT_BAN_INTERVAL - CUSTOMER_NODES) / GIANT_BAN_INTERVAL;
        };
    }

    /**
     * Returns an edge from a node other than node 0 to a node with a lower index. Ordinal 0 is the edge to its parent.
     * Each ordinal gives a different edge: the candidates are used in turn, and then again with another edge type.
     */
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
        long parent = kind == Kind.RING ? attributeCount - 2 : Hashing.toSkewedIndex(hash, attributeCount);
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
