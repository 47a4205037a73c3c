package io.stitchgraph.workload.check;

import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.NodeIds;
import io.stitchgraph.workload.graph.PlantedComponent;
import io.stitchgraph.workload.graph.SyntheticGraph;

/**
 * Bounds the right answer for a node. The graph that a fresh answer reflects contains every write acknowledged before
 * the request was sent, and only writes sent before the response arrived. Components only grow, so those two graphs
 * give a lower and an upper bound, which are equal unless a write to the component is in flight. Thread-safe.
 */
public final class Oracle {
    /** Limits the work for one bound. Stopping early only loosens a lower bound. */
    private static final int MAX_SCANNED_STEPS = 256;

    /**
     * A node's component in one of the two graphs.
     *
     * @param rootId equal for two nodes if they are connected in that graph
     * @param size 0 if the node does not exist
     */
    public record Bound(long rootId, long size, long bannedCount, boolean isBanned) {
        boolean isConnectedTo(Bound other) {
            return rootId == other.rootId && (size > 0 || other.size > 0);
        }
    }

    /**
     * The writes that had been sent at one moment. A merge changes a rootId, so only upper bounds from the same instance
     * are comparable.
     */
    public record SentWrites(long mergeCount, boolean mayBeBridged) {}

    private final SyntheticGraph graph;
    private final WriteLedger ledger;
    private final long minPeerMergeCount;
    private final long maxPeerMergeCount;

    /** Each other slice holds at least minPeerPosition payments, and sends none from maxPeerPosition on. */
    public Oracle(SyntheticGraph graph, WriteLedger ledger, long minPeerPosition, long maxPeerPosition) {
        this.graph = graph;
        this.ledger = ledger;
        minPeerMergeCount = graph.countMerges(minPeerPosition);
        maxPeerMergeCount = graph.countMerges(maxPeerPosition);
    }

    public SyntheticGraph getGraph() {
        return graph;
    }

    public WriteLedger getLedger() {
        return ledger;
    }

    public Bound getLowerBound(Node node, Snapshot snapshot) {
        PlantedComponent component = node.component();
        // A request's own edges count, but its bans travel in another request and count only once acknowledged.
        long acknowledgedSteps =
                scanSteps(component, graph.countSteps(component, snapshot.watermark()), snapshot, false);
        long storedSteps = scanSteps(component, acknowledgedSteps, snapshot, true);
        boolean isBanned =
                component.isBanned(node.index()) && isStored(component, getAttachStep(node), snapshot, false);

        // Steps after the first unacknowledged one still connect a node to its parent.
        Node ancestor = node;
        long pathLength = 0;
        while (component.findRoot(ancestor.index(), storedSteps) < 0
                && ancestor.index() > 0
                && isStored(component, getAttachStep(ancestor), snapshot, true)) {
            ancestor = ancestor.getParent();
            pathLength++;
        }
        long rootIndex = component.findRoot(ancestor.index(), storedSteps);
        if (rootIndex < 0) {
            return new Bound(ancestor.getId(), pathLength == 0 ? 0 : pathLength + 1, isBanned ? 1 : 0, isBanned);
        }
        Bound bound = new Bound(
                component.getNode(rootIndex).getId(),
                component.getSize(rootIndex, storedSteps) + pathLength,
                rootIndex == 0 ? component.countBans(acknowledgedSteps) : 0,
                isBanned);
        return component.isGiant()
                ? addOtherBranches(bound, component, snapshot.watermark(), minPeerMergeCount, snapshot.isBridged())
                : bound;
    }

    /** Call this after the response has arrived. */
    public SentWrites getSentWrites() {
        return new SentWrites(
                ledger.getSentMergeCount(),
                graph.getParameters().giantCount() > 1
                        && (ledger.isBridgeSent() || graph.getSlice().count() > 1));
    }

    public Bound getUpperBound(Node node, SentWrites sent) {
        PlantedComponent component = node.component();
        long sentSteps = graph.countSteps(component, sent.mergeCount());
        // Another slice or the bridge may create a giant's first node.
        long rootIndex = component.isGiant() && node.index() == 0 ? 0 : component.findRoot(node.index(), sentSteps);
        if (rootIndex < 0) {
            return new Bound(node.getId(), 0, 0, false);
        }
        Bound bound = new Bound(
                component.getNode(rootIndex).getId(),
                component.getSize(rootIndex, sentSteps),
                rootIndex == 0 ? component.countBans(sentSteps) : 0,
                component.isBanned(node.index()));
        return component.isGiant()
                ? addOtherBranches(bound, component, sent.mergeCount(), maxPeerMergeCount, sent.mayBeBridged())
                : bound;
    }

    boolean mayBeConnected(Node first, Node second, SentWrites sent) {
        return getUpperBound(first, sent).isConnectedTo(getUpperBound(second, sent));
    }

    /** Returns true if the node with the given id may be in the same component as node. */
    boolean mayBeMember(long nodeId, Node node, SentWrites sent) {
        long index = NodeIds.getNodeIndex(nodeId);
        PlantedComponent component = node.component();
        if (!component.isGiant()) {
            return nodeId - index == component.baseId()
                    && index <= component.stepCount()
                    && mayBeConnected(component.getNode(index), node, sent);
        }
        int giantIndex = NodeIds.getGiantIndex(nodeId);
        int sliceIndex = NodeIds.getSliceIndex(nodeId);
        if (!NodeIds.isGiant(nodeId)
                || giantIndex >= graph.getParameters().giantCount()
                || sliceIndex >= graph.getSlice().count()
                || (giantIndex != NodeIds.getGiantIndex(component.baseId()) && !sent.mayBeBridged())) {
            return false;
        }
        long mergeCount = sliceIndex == graph.getSlice().index() ? sent.mergeCount() : maxPeerMergeCount;
        return index <= graph.countSteps(graph.getGiant(giantIndex), mergeCount);
    }

    /** Adds the other slices' branches of the giant, which have the same shape, and the other giant if it is joined. */
    private Bound addOtherBranches(
            Bound bound, PlantedComponent component, long mergeCount, long peerMergeCount, boolean isBridged) {
        long peerCount = graph.getSlice().count() - 1L;
        long size = bound.size();
        long bannedCount = bound.bannedCount();
        for (int giantIndex = 0; giantIndex < graph.getParameters().giantCount(); giantIndex++) {
            PlantedComponent giant = graph.getGiant(giantIndex);
            boolean isOther = giant.baseId() != component.baseId();
            if (isOther && isBridged) {
                long steps = graph.countSteps(giant, mergeCount);
                size += giant.getSize(0, steps);
                bannedCount += giant.countBans(steps);
            }
            if (peerCount > 0 && (!isOther || isBridged)) {
                long peerSteps = graph.countSteps(giant, peerMergeCount);
                size += peerCount * peerSteps;
                bannedCount += peerCount * giant.countBans(peerSteps);
            }
        }
        return new Bound(isBridged ? NodeIds.getGiantRootId(0) : bound.rootId(), size, bannedCount, bound.isBanned());
    }

    /** Returns the first step from firstStep on that is not known to be stored. */
    private long scanSteps(PlantedComponent component, long firstStep, Snapshot snapshot, boolean includesOwnClaim) {
        long step = firstStep;
        while (step - firstStep < MAX_SCANNED_STEPS && isStored(component, step, snapshot, includesOwnClaim)) {
            step++;
        }
        return step;
    }

    private boolean isStored(PlantedComponent component, long step, Snapshot snapshot, boolean includesOwnClaim) {
        long mergeIndex = graph.getMergeIndex(component, step);
        WriteLedger.Claim claim = snapshot.ownClaim();
        return (includesOwnClaim && mergeIndex >= claim.startMerge() && mergeIndex < claim.endMerge())
                || (mergeIndex != Long.MAX_VALUE && ledger.isAcknowledged(mergeIndex, snapshot));
    }

    private static long getAttachStep(Node node) {
        return node.component().getAttachStep(node.index());
    }
}
