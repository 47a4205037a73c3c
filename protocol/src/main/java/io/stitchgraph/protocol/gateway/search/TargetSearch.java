package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.SearchLimits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds a shortest path between some nodes and a target, from both sides. Invariant: no path has at most the sum of the
 * sides' depths. So a node of a new level that is in the other side's frontier completes a shortest path, unless it is a hub.
 *
 * <p>The side with the smaller frontier advances. One that exceeds the budget drops its last level, and the other goes on.
 * Once both have, the budget grows, up to maxVisited. So an end that is a hub costs little if the other end has few
 * neighbors, and the search gives up only if each side reaches more than maxVisited nodes. Owned by the event loop.
 */
final class TargetSearch {
    private static final int FIRST_BUDGET = 256;
    private static final int BUDGET_FACTOR = 16;

    private final Traversal traversal;
    private final BreadthFirstSearch forward;
    private final BreadthFirstSearch backward;
    private final Consumer<GraphPath> onResult;
    private final Set<BreadthFirstSearch> sidesOverBudget = new HashSet<>();
    private int budget;

    /** keys does not have target. */
    TargetSearch(Traversal traversal, List<byte[]> keys, byte[] target, Consumer<GraphPath> onResult) {
        this.traversal = traversal;
        this.onResult = onResult;
        forward = new BreadthFirstSearch(traversal, keys);
        backward = new BreadthFirstSearch(traversal, List.of(target));
        budget = Math.min(FIRST_BUDGET, traversal.limits.maxVisited());
    }

    void advanceSearch() {
        if (forward.getFrontierSize() == 0
                || backward.getFrontierSize() == 0
                || forward.getDepth() + backward.getDepth() == traversal.limits.maxHops()) {
            onResult.accept(GraphPath.createNotFound(traversal.getSkippedHubCount()));
            return;
        }
        if (sidesOverBudget.size() == 2) {
            if (budget == traversal.limits.maxVisited()) {
                traversal.failForLimit();
                return;
            }
            budget = Math.min(budget * BUDGET_FACTOR, traversal.limits.maxVisited());
            sidesOverBudget.clear();
        }
        BreadthFirstSearch smaller = forward.getFrontierSize() <= backward.getFrontierSize() ? forward : backward;
        BreadthFirstSearch side = sidesOverBudget.contains(smaller) ? getOtherSide(smaller) : smaller;
        side.visitLevel(budget, () -> testMeetings(side, listMeetings(side)));
    }

    private BreadthFirstSearch getOtherSide(BreadthFirstSearch side) {
        return side == forward ? backward : forward;
    }

    /** Returns the indexes in side of the nodes that are in both frontiers. */
    private IntList listMeetings(BreadthFirstSearch side) {
        BreadthFirstSearch other = getOtherSide(side);
        IntList meetings = new IntArrayList();
        for (int index = side.getFrontierStart(); index < side.getNodes().getCount(); index++) {
            if (other.getNodes().findNode(side.getNodes(), index) >= other.getFrontierStart()) {
                meetings.add(index);
            }
        }
        return meetings;
    }

    private void testMeetings(BreadthFirstSearch side, IntList meetings) {
        long maxDegree = traversal.limits.maxDegree();
        if (meetings.isEmpty()) {
            if (side.isOverLimit()) {
                side.discardLevel();
                sidesOverBudget.add(side);
            }
            advanceSearch();
        } else if (getOtherSide(side).getDepth() == 0 || maxDegree == SearchLimits.NO_MAX_DEGREE) {
            joinPaths(side, meetings.getInt(0));
        } else {
            traversal.scheduleSlice(meetings.size(), (count, priority, onEnd) -> {
                var degrees = new NeighborhoodSlice(traversal, count, maxDegree, priority, result -> {
                    onEnd.run();
                    result.releasePages();
                    handleDegrees(side, meetings, result);
                });
                for (int index = 0; index < count; index++) {
                    degrees.readFirstPage(side.getNodes().copyKey(meetings.getInt(index)), 0);
                }
            });
        }
    }

    private void handleDegrees(BreadthFirstSearch side, IntList meetings, NeighborhoodSlice degrees) {
        for (int index = 0; index < degrees.getCount(); index++) {
            if (degrees.getNeighborhood(index).degree() <= traversal.limits.maxDegree()) {
                joinPaths(side, meetings.getInt(index));
                return;
            }
            traversal.recordHub(degrees.getKey(index));
        }
        meetings.removeElements(0, degrees.getCount());
        testMeetings(side, meetings);
    }

    private void joinPaths(BreadthFirstSearch side, int index) {
        GraphPath head = forward.getNodes().tracePath(forward.getNodes().findNode(side.getNodes(), index), 0);
        GraphPath tail = backward.getNodes().tracePath(backward.getNodes().findNode(side.getNodes(), index), 0);
        onResult.accept(new GraphPath(
                Stream.concat(
                                head.nodes().stream(),
                                tail.nodes().reversed().stream().skip(1))
                        .toList(),
                Stream.concat(head.edges().stream(), tail.edges().reversed().stream())
                        .toList(),
                traversal.getSkippedHubCount()));
    }
}
