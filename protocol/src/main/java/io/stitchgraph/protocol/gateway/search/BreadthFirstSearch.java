package io.stitchgraph.protocol.gateway.search;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.SearchLimits;
import io.stitchgraph.protocol.gateway.call.BulkQueue;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Visits the nodes around some roots, one level at a time. The <em>frontier</em> is the last level. A <em>hub</em> is a node
 * other than a root whose degree exceeds maxDegree: it is visited, but not expanded.
 *
 * <p>The neighborhoods of a slice of the frontier are read in parallel, and expanded in the order of their nodes. So the
 * order of the visited nodes depends only on the graph, and not on replicas, slices or pages. Owned by the event loop.
 */
final class BreadthFirstSearch {
    private static final int FIRST_PAGE_BYTES = 8 << 10;
    private static final int NEXT_PAGE_BYTES = 64 << 10;

    private final Traversal traversal;
    private final VisitedNodes nodes;
    private final NeighborEntry entry = new NeighborEntry();
    private final int rootCount;
    private int depth;
    private int previousFrontierStart;
    private int frontierStart;
    private long reservedBytes;

    // The level in progress.
    private int maxNodeCount;
    private Runnable onSliceEnd = () -> {};
    private @Nullable NeighborhoodSlice slice;
    private int sliceStart;
    private int parent;

    // The node in progress.
    private int firstChild;
    private @Nullable Set<NeighborEntry> unstoredEdges;
    /** True if the own edges that turn out not to be stored may make the node a hub. */
    private boolean mayBecomeHub;

    BreadthFirstSearch(Traversal traversal, List<byte[]> roots) {
        this.traversal = traversal;
        nodes = new VisitedNodes(traversal.services.gateway().context().partitioner());
        roots.forEach(nodes::addRoot);
        rootCount = nodes.getCount();
        maxNodeCount = rootCount;
    }

    VisitedNodes getNodes() {
        return nodes;
    }

    /** Returns the number of hops from the roots to the frontier. */
    int getDepth() {
        return depth;
    }

    int getFrontierStart() {
        return frontierStart;
    }

    int getFrontierSize() {
        return nodes.getCount() - frontierStart;
    }

    /** Returns true if the frontier is incomplete, because more than maxVisited nodes have been reached. */
    boolean isOverLimit() {
        return nodes.getCount() > maxNodeCount;
    }

    /** Returns true if {@link #visitSlice} has left nodes of the level before the frontier to expand. */
    boolean hasNextSlice() {
        return parent < frontierStart && !isOverLimit();
    }

    /** Returns the number of nodes that remain to be read in the level of the next {@link #visitSlice}. */
    int countNextReads() {
        return hasNextSlice() ? frontierStart - parent : getFrontierSize();
    }

    /** Visits the next level, until more than maxVisited nodes besides the roots are reached. The frontier must not be empty. */
    void visitLevel(int maxVisited, Runnable onEnd) {
        visitSlice(maxVisited, () -> {
            if (hasNextSlice()) {
                visitLevel(maxVisited, onEnd);
            } else {
                onEnd.run();
            }
        });
    }

    /** Like {@link #visitLevel}, but ends after one slice, and continues the level that the last call has left. */
    void visitSlice(int maxVisited, Runnable onEnd) {
        if (!hasNextSlice()) {
            depth++;
            previousFrontierStart = frontierStart;
            parent = frontierStart;
            frontierStart = nodes.getCount();
        }
        maxNodeCount = rootCount + maxVisited;
        onSliceEnd = onEnd;
        readSlice();
    }

    /** Undoes the last {@link #visitLevel}. */
    void discardLevel() {
        nodes.truncate(frontierStart);
        frontierStart = previousFrontierStart;
        depth--;
    }

    private long getMaxDegree() {
        long maxDegree = traversal.limits.maxDegree();
        return depth == 1 || maxDegree == SearchLimits.NO_MAX_DEGREE ? Neighborhood.NO_MAX_DEGREE : maxDegree;
    }

    private void readSlice() {
        traversal.scheduleSlice(frontierStart - parent, (count, priority, onEnd) -> {
            var newSlice = new NeighborhoodSlice(traversal, count, getMaxDegree(), priority, _ -> {
                onEnd.run();
                expandSlice();
            });
            slice = newSlice;
            sliceStart = parent;
            for (int index = 0; index < count; index++) {
                newSlice.readFirstPage(
                        nodes.copyKey(sliceStart + index),
                        traversal.getContext().getKnob("searchFirstPageBytes", 64, FIRST_PAGE_BYTES));
            }
        });
    }

    private void expandSlice() {
        NeighborhoodSlice current = requireNonNull(slice);
        while (parent < sliceStart + current.getCount() && !isOverLimit()) {
            Neighborhood page = current.getNeighborhood(parent - sliceStart);
            if (page.degree() > getMaxDegree()) {
                traversal.recordHub(current.getKey(parent - sliceStart));
                parent++;
                continue;
            }
            firstChild = nodes.getCount();
            unstoredEdges = current.createOwnEntries(parent - sliceStart);
            mayBecomeHub = unstoredEdges != null && unstoredEdges.size() > getMaxDegree() - page.degree();
            if (!expandPage(page)) {
                return;
            }
        }
        current.releasePages();
        if (reserveMemory()) {
            slice = null;
            onSliceEnd.run();
        }
    }

    /** Returns false if the node continues with another page. */
    private boolean expandPage(Neighborhood page) {
        for (ByteReader entries = page.entries(); entries.hasRemaining() && !isNodeCutOff(); ) {
            entry.readEntry(entries);
            if (unstoredEdges != null) {
                unstoredEdges.remove(entry);
            }
            visitNeighbor(entry);
        }
        if (page.nextPosition().length > 0 && !isNodeCutOff()) {
            if (reserveMemory()) {
                readNextPage(page.nextPosition());
            }
            return false;
        }
        if (unstoredEdges != null && !isNodeCutOff()) {
            expandOwnEdges(unstoredEdges);
        }
        nodes.truncate(maxNodeCount + 1);
        parent++;
        return true;
    }

    private boolean isNodeCutOff() {
        return isOverLimit() && !mayBecomeHub;
    }

    private void readNextPage(byte[] position) {
        traversal.scheduleSlice(BulkQueue.SLICE_COST, (_, priority, onEnd) -> {
            var nextPage = new NeighborhoodSlice(traversal, 1, Neighborhood.NO_MAX_DEGREE, priority, result -> {
                onEnd.run();
                result.releasePages();
                if (expandPage(result.getNeighborhood(0))) {
                    expandSlice();
                }
            });
            nextPage.readPage(
                    nodes.copyKey(parent),
                    traversal.getContext().getKnob("searchNextPageBytes", 64, NEXT_PAGE_BYTES),
                    position);
        });
    }

    private void expandOwnEdges(Collection<NeighborEntry> entries) {
        long storedDegree =
                requireNonNull(slice).getNeighborhood(parent - sliceStart).degree();
        if (entries.size() > getMaxDegree() - storedDegree) {
            nodes.truncate(firstChild);
            traversal.recordHub(nodes.copyKey(parent));
        } else {
            entries.forEach(this::visitNeighbor);
        }
    }

    private void visitNeighbor(NeighborEntry neighbor) {
        if (traversal.allowsType(neighbor)) {
            nodes.addNeighbor(parent, neighbor);
        }
    }

    private boolean reserveMemory() {
        long addedBytes = nodes.getAllocatedBytes() - reservedBytes;
        reservedBytes += addedBytes;
        return traversal.reserveMemory(addedBytes);
    }
}
