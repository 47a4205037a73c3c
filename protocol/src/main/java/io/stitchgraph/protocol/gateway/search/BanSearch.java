package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.protocol.gateway.read.Services;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first banned node in breadth-first order, from roots that are not banned. It looks up only the nodes that the
 * {@link BanFilter} accepts, and does so after each slice, because a level can be far larger than its part before the ban.
 *
 * <p>It can start before the version of the bans is known, beside the commit of a write. It then pauses at the first slice with a
 * node that may be banned, and starts early lookups, which the gateway later advances to that version without a call. The
 * result is the same as with a known version. Owned by the event loop.
 */
final class BanSearch {
    private static final long UNKNOWN_VERSION = -1;
    private static final int MAX_EARLY_LOOKUPS = 256;

    /** This few lookups after a slice cost less than the slice, so they do not wait for a turn of their own. */
    private static final int MAX_UNSCHEDULED_LOOKUPS = 4;

    /** Is asked once, when the search is about to become large or to give up. */
    interface Successor {
        /** Returns true if this search must end without a result. */
        boolean takeOver();
    }

    private final Traversal traversal;
    private final BreadthFirstSearch levels;
    private final VisitedNodes nodes;
    private final BanFilter filter;
    private final Consumer<GraphPath> onResult;
    private long banVersion = UNKNOWN_VERSION;
    /** The nodes before this index are not banned at banVersion. */
    private int checkedCount;

    /** The nodes before this index have not paused the search. */
    private int filteredCount;

    private @Nullable Successor successor;
    private boolean isPaused;
    private IntList earlyCandidates = IntList.of();
    private @Nullable NodeReader earlyReader;

    BanSearch(Traversal traversal, List<byte[]> roots, @Nullable Successor successor, Consumer<GraphPath> onResult) {
        this.successor = successor;
        this.traversal = traversal;
        this.onResult = onResult;
        levels = new BreadthFirstSearch(traversal, roots);
        nodes = levels.getNodes();
        filter = traversal.services.host().getBanFilter();
        checkedCount = nodes.getCount();
        if (!filter.isCurrent()) {
            traversal.services.host().loadMissingBans();
        }
    }

    /** Call it once, before or after the first {@link #advanceSearch}. */
    void setBanVersion(long version) {
        banVersion = version;
        if (isPaused) {
            isPaused = false;
            advanceSearch();
        }
    }

    void advanceSearch() {
        if (banVersion == UNKNOWN_VERSION) {
            advanceEarly();
        } else if (checkedCount < nodes.getCount()) {
            IntList candidates = listCandidates(checkedCount, filter.isCompleteAt(banVersion));
            checkedCount = nodes.getCount();
            testCandidates(candidates);
        } else if (levels.isOverLimit()) {
            if (!yieldToSuccessor()) {
                traversal.failForLimit();
            }
        } else if (isExhausted()) {
            onResult.accept(GraphPath.createNotFound(traversal.getSkippedHubCount()));
        } else {
            visitSlice();
        }
    }

    private void visitSlice() {
        if (!traversal.needsPruning(levels.countNextReads()) || !yieldToSuccessor()) {
            levels.visitSlice(traversal.limits.maxVisited(), this::advanceSearch);
        }
    }

    private boolean yieldToSuccessor() {
        Successor next = successor;
        successor = null;
        return next != null && next.takeOver();
    }

    private boolean isExhausted() {
        return levels.isOverLimit()
                || (!levels.hasNextSlice()
                        && (levels.getFrontierSize() == 0 || levels.getDepth() == traversal.limits.maxHops()));
    }

    private void advanceEarly() {
        boolean usesFilter = filter.isCurrent();
        int sliceStart = Math.max(checkedCount, filteredCount);
        filteredCount = nodes.getCount();
        if (!isExhausted()
                && (!usesFilter || listCandidates(sliceStart, usesFilter).isEmpty())) {
            visitSlice();
            return;
        }
        isPaused = true;
        IntList candidates = listCandidates(checkedCount, usesFilter);
        if (!candidates.isEmpty() && candidates.size() <= MAX_EARLY_LOOKUPS) {
            earlyCandidates = candidates;
            earlyReader = createReader(candidates);
            earlyReader.startEarly();
        }
    }

    private IntList listCandidates(int startIndex, boolean usesFilter) {
        IntList candidates = new IntArrayList();
        for (int index = startIndex; index < nodes.getCount(); index++) {
            if (!usesFilter || filter.mayContainHash(nodes.getHash(index))) {
                candidates.add(index);
            }
        }
        return candidates;
    }

    private void testCandidates(IntList candidates) {
        if (candidates.isEmpty()) {
            advanceSearch();
        } else if (earlyReader != null && candidates.equals(earlyCandidates)) {
            earlyReader.readAt(banVersion, states -> handleStates(candidates, candidates.size(), states));
        } else if (candidates.size() <= MAX_UNSCHEDULED_LOOKUPS) {
            createReader(candidates).readAt(banVersion, states -> handleStates(candidates, candidates.size(), states));
        } else {
            traversal.scheduleSlice(
                    candidates.size(),
                    (count, _, onEnd) -> createReader(candidates.subList(0, count))
                            .readAt(banVersion, states -> {
                                onEnd.run();
                                handleStates(candidates, count, states);
                            }));
        }
    }

    /** states has the first count of candidates. */
    private void handleStates(IntList candidates, int count, NodeReader states) {
        earlyReader = null;
        for (int position = 0; position < count; position++) {
            if (states.isBanned(position)) {
                onResult.accept(nodes.tracePath(candidates.getInt(position), traversal.getSkippedHubCount()));
                return;
            }
        }
        candidates.removeElements(0, count);
        testCandidates(candidates);
    }

    private NodeReader createReader(IntList indexes) {
        Services gateway = traversal.services.gateway();
        gateway.context().addCount(Counter.SEARCH_BAN_LOOKUPS, indexes.size());
        return new NodeReader(
                gateway,
                traversal.request,
                indexes.intStream().mapToObj(nodes::copyKey).toList(),
                NodeReader.Purpose.LABELS);
    }
}
