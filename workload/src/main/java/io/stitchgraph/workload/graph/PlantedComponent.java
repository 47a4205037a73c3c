package io.stitchgraph.workload.graph;

/**
 * The spanning tree of one final component, and its state after any number of steps. Nodes are numbered from 0 to
 * stepCount, and their kinds cycle through account, card, device and address. A step is a merging edge from one node to
 * its parent, which has a lower index.
 */
public sealed interface PlantedComponent permits TreeComponent, ChainComponent, HubComponent {
    /** The number of nodes of one customer: an account, a card, a device and an address. */
    int CUSTOMER_NODES = 4;

    /** The role of a component in the graph. */
    enum Kind {
        SMALL,
        /** Every account of its first half is banned. */
        RING,
        /** A ring whose halves stay apart for long. Only its first account is banned. */
        LATE_RING,
        CHAIN,
        GIANT
    }

    /** Returns the id of node 0, whose low bits are zero. */
    long baseId();

    Kind kind();

    /** Returns Long.MAX_VALUE for a giant, which is one slice's branch of the giant component. */
    long stepCount();

    /** Returns the first node of a second half that the last step joins to the first, or 0 if there is none. */
    long splitIndex();

    default boolean isGiant() {
        return kind() == Kind.GIANT;
    }

    default Node getNode(long index) {
        return new Node(this, index);
    }

    /** Returns the node that the step attaches to its parent. */
    Node getStepNode(long step);

    /** Returns the step that attaches the node. For node 0, which has no parent, returns the step that creates it. */
    long getAttachStep(long index);

    /** Returns the lowest index in the node's component after completedSteps steps, or -1 if it does not exist yet. */
    long findRoot(long index, long completedSteps);

    /** Returns the size after completedSteps steps of the component whose root {@link #findRoot} returned. */
    long getSize(long rootIndex, long completedSteps);

    /** Returns true if the node is banned together with its attach step. */
    boolean isBanned(long index);

    /** The generator's label: returns true if the node belongs to a customer of a fraud ring, banned or not. */
    default boolean isInRing(long index) {
        return kind() == Kind.RING || kind() == Kind.LATE_RING;
    }

    /** Returns the number of bans that belong to the first completedSteps steps. All are connected to node 0. */
    long countBans(long completedSteps);

    /**
     * Returns an edge from a node other than node 0 to a node with a lower index. Ordinal 0 is the edge to its parent,
     * and each ordinal gives a different edge.
     */
    SyntheticEdge getEdge(long index, long ordinal);
}
