package io.stitchgraph.protocol.gateway.search;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.ball.Ball;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the path of a {@link BanSearch} from one root, and reads only the nodes whose {@link DistanceBounds} allow them on it. That path is
 * the first of the shortest ones, in the order of each node's edges. So this tries each length in turn, and visits the prefixes of
 * that length in the same order, the longest first. A node is read once. Owned by the event loop.
 *
 * <p>Like a BanSearch, it can start before the version of the bans is known, and then pauses at its first outcome.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole key, for its equals.
final class PrunedSearch {
    private static final long UNKNOWN_VERSION = -1;
    private static final int FIRST_PAGE_BYTES = 16 << 10;
    private static final int NEXT_PAGE_BYTES = 128 << 10;

    /** A later page counts as this many reads, so the search of a root with up to about 25,000 edges stays small. */
    private static final int NEXT_PAGE_COST = 6;

    /** An edge of the root costs only a test of the filter, so this many of them count as one toward maxVisited. */
    private static final int ROOT_EDGES_PER_VISIT = 16;

    private static final int MIN_UNSELECTED_READS = 16;
    private static final int MAX_LOOKUP_COUNT = 16;
    private static final int VISIT_BYTES = 192;

    /** The last node of a prefix, which is the neighbor with entryIndex of the node before. */
    private static final class Visit {
        final ByteBuffer key;
        final @Nullable Visit parent;
        final int entryIndex;
        int expandedCount;

        Visit(ByteBuffer key, @Nullable Visit parent, int entryIndex) {
            this.key = key;
            this.parent = parent;
            this.entryIndex = entryIndex;
        }
    }

    private final Traversal traversal;
    private final ByteBuffer root;
    private final Consumer<GraphPath> onResult;
    private final Map<ByteBuffer, NodeEdges> edgesByKey = new LinkedHashMap<>();

    /** The prefixes that are not expanded yet, by their hops and in order. The last queue has whole paths. */
    private final List<ArrayDeque<Visit>> levels = new ArrayList<>();

    private final Object2IntOpenHashMap<ByteBuffer> depthsByKey = new Object2IntOpenHashMap<>();
    private @Nullable Ball ball;
    private @Nullable DistanceBounds bounds;
    private long banVersion = UNKNOWN_VERSION;
    private boolean isPaused;
    private @Nullable NodeReader earlyReader;
    private @Nullable Runnable onStopped;

    /** The edges that have been read, which bound the nodes that have been reached. */
    private long entryCount;

    private @Nullable LongOpenHashSet reachedHashes;

    PrunedSearch(Traversal traversal, byte[] root, Consumer<GraphPath> onResult) {
        this.traversal = traversal;
        this.root = ByteBuffer.wrap(root);
        this.onResult = onResult;
        depthsByKey.defaultReturnValue(Integer.MAX_VALUE);
    }

    /** Returns the filter in use, or null unless the search has started and not been stopped. */
    @Nullable
    Ball getBall() {
        return ball;
    }

    /** Must precede the first {@link #start}. */
    void readRoot(Runnable onRead) {
        var edges = new NodeEdges(traversal, root.array(), Neighborhood.NO_MAX_DEGREE);
        edgesByKey.put(root, edges);
        readFirstPages(List.of(edges), Neighborhood.NO_MAX_DEGREE, onRead);
    }

    /** newBall must cover the edges and the degree of the traversal. A later start keeps the nodes that have been read. */
    void start(Ball newBall) {
        ball = newBall;
        List<Edge> ownEdges = traversal.ownEdges == null
                ? List.of()
                : traversal.ownEdges.getEdges().stream()
                        .filter(traversal::allowsType)
                        .toList();
        bounds = new DistanceBounds(newBall, root.array(), ownEdges);
        edgesByKey.values().forEach(NodeEdges::clearBounds);
        startLength(bounds.getRootBound());
        advanceSearch();
    }

    /** The filter must cover the bans of version. */
    void setBanVersion(long version) {
        banVersion = version;
        if (isPaused) {
            isPaused = false;
            advanceSearch();
        }
    }

    /** Runs onEnd once no read is in flight. The version of the bans must not have been set. */
    void stop(Runnable onEnd) {
        ball = null;
        earlyReader = null;
        if (isPaused) {
            isPaused = false;
            onEnd.run();
        } else {
            onStopped = onEnd;
        }
    }

    private void startLength(int length) {
        traversal.reserveMemory(-(long) VISIT_BYTES * depthsByKey.size());
        depthsByKey.clear();
        levels.clear();
        while (levels.size() <= length) {
            levels.add(new ArrayDeque<>(4));
        }
        addVisit(root, null, 0, 0);
    }

    private void advanceSearch() {
        Runnable task = onStopped;
        if (task != null) {
            onStopped = null;
            task.run();
            return;
        }
        while (!traversal.request.isDone()) {
            int length = levels.size() - 1;
            int depth = length;
            while (depth >= 0 && levels.get(depth).isEmpty()) {
                depth--;
            }
            if (length > traversal.limits.maxHops()) {
                finishOrPause(() -> onResult.accept(GraphPath.createNotFound(traversal.getSkippedHubCount())));
                return;
            } else if (depth < 0) {
                startLength(length + 1);
            } else if (depth == length) {
                testPaths(levels.getLast());
                return;
            } else if (!expandLevel(depth)) {
                if (isOverLimit()) {
                    finishOrPause(traversal::failForLimit);
                } else {
                    readLevel(depth);
                }
                return;
            }
        }
    }

    private void finishOrPause(Runnable finish) {
        isPaused = banVersion == UNKNOWN_VERSION;
        if (!isPaused) {
            finish.run();
        }
    }

    /** Expands the first prefixes of a level as far as their edges have been read, until the next has a slice. Returns false if it needs a read for any progress. */
    private boolean expandLevel(int depth) {
        ArrayDeque<Visit> level = levels.get(depth);
        int remainingHops = levels.size() - 2 - depth;
        int sliceSize = remainingHops == 0 ? MAX_LOOKUP_COUNT : computeSliceSize(depth + 1);
        while (!level.isEmpty()) {
            Visit visit = level.getFirst();
            NodeEdges edges = edgesByKey.get(visit.key);
            if (edges == null || (depth > 0 && edges.getNextPosition() != null)) {
                break;
            }
            for (; !edges.isHub() && visit.expandedCount < edges.getCount(); visit.expandedCount++) {
                if (levels.get(depth + 1).size() >= sliceSize) {
                    return true;
                }
                if (edges.getBound(visit.expandedCount, requireNonNull(bounds)) <= remainingHops) {
                    addVisit(copyKey(edges.getEntry(visit.expandedCount)), visit, visit.expandedCount, depth + 1);
                }
            }
            if (edges.getNextPosition() != null) {
                break;
            }
            level.removeFirst();
        }
        return level.isEmpty() || !levels.get(depth + 1).isEmpty();
    }

    /** An earlier prefix with at most as many hops to the same node makes this one useless. */
    private void addVisit(ByteBuffer key, @Nullable Visit parent, int entryIndex, int depth) {
        int previousDepth = depthsByKey.getInt(key);
        if (depth < previousDepth) {
            depthsByKey.put(key, depth);
            levels.get(depth).addLast(new Visit(key, parent, entryIndex));
            traversal.reserveMemory(previousDepth == Integer.MAX_VALUE ? VISIT_BYTES : 0);
        }
    }

    /** A node that the filter has selected is nearly always on the path, so the slices grow only after some have not been. */
    private int computeSliceSize(int depth) {
        int length = levels.size() - 1;
        boolean isSelected = length - depth <= requireNonNull(ball).coverage().radius();
        return Math.max(isSelected ? 1 : MIN_UNSELECTED_READS, edgesByKey.size() - length + 1);
    }

    private void readLevel(int depth) {
        ArrayDeque<Visit> level = levels.get(depth);
        NodeEdges first = edgesByKey.get(level.getFirst().key);
        if (first != null) {
            readNextPage(first);
            return;
        }
        long maxDegree = traversal.limits.maxDegree();
        readFirstPages(
                level.stream()
                        .filter(visit -> !edgesByKey.containsKey(visit.key))
                        .limit(computeSliceSize(depth))
                        .map(visit -> new NodeEdges(traversal, visit.key.array(), maxDegree))
                        .toList(),
                maxDegree,
                this::advanceSearch);
    }

    /** Reads at least the first of nodes. */
    private void readFirstPages(List<NodeEdges> nodes, long maxDegree, Runnable onRead) {
        traversal.scheduleSlice(nodes.size(), (count, priority, onEnd) -> {
            var slice = new NeighborhoodSlice(traversal, count, maxDegree, priority, result -> {
                onEnd.run();
                addPages(nodes, result, onRead);
            });
            int pageBytes = traversal.getContext().getKnob("prunedFirstPageBytes", 64, FIRST_PAGE_BYTES);
            nodes.subList(0, count).forEach(node -> slice.readFirstPage(node.key, pageBytes));
        });
    }

    private void readNextPage(NodeEdges node) {
        traversal.scheduleSlice(
                NEXT_PAGE_COST,
                (_, priority, onEnd) -> new NeighborhoodSlice(
                                traversal, 1, Neighborhood.NO_MAX_DEGREE, priority, result -> {
                                    onEnd.run();
                                    addPages(List.of(node), result, this::advanceSearch);
                                })
                        .readPage(
                                node.key,
                                traversal.getContext().getKnob("prunedNextPageBytes", 64, NEXT_PAGE_BYTES),
                                requireNonNull(node.getNextPosition())));
    }

    private void addPages(List<NodeEdges> nodes, NeighborhoodSlice slice, Runnable onAdded) {
        slice.releasePages();
        long addedBytes = 0;
        for (int index = 0; index < slice.getCount(); index++) {
            NodeEdges node = nodes.get(index);
            int oldCount = node.getCount();
            addedBytes -= oldCount == 0 ? 0 : node.getByteCount();
            node.addPage(slice, index);
            addedBytes += node.getByteCount();
            entryCount += node.getCount() - oldCount;
            edgesByKey.put(ByteBuffer.wrap(node.key), node);
            if (node.isHub()) {
                traversal.recordHub(node.key);
            }
            addReachedNodes(node, oldCount);
        }
        traversal.getContext().addCount(Counter.PRUNED_SEARCH_READS, slice.getCount());
        if (traversal.reserveMemory(addedBytes)) {
            onAdded.run();
        }
    }

    /** Distinct nodes are counted only once the edges exceed the limit. */
    private boolean isOverLimit() {
        int rootCount = requireNonNull(edgesByKey.get(root)).getCount();
        if (reachedHashes == null
                && entryCount - rootCount + rootCount / ROOT_EDGES_PER_VISIT > traversal.limits.maxVisited()) {
            reachedHashes = new LongOpenHashSet();
            reachedHashes.add(traversal.getContext().partitioner().hashKey(root.array()));
            edgesByKey.values().forEach(node -> addReachedNodes(node, 0));
        }
        return reachedHashes != null && reachedHashes.size() - 1 > traversal.limits.maxVisited();
    }

    /** Only its last page tells whether a node other than the root is a hub. */
    private void addReachedNodes(NodeEdges node, int oldCount) {
        boolean isRoot = Arrays.equals(node.key, root.array());
        if (reachedHashes != null && (isRoot || (node.getNextPosition() == null && !node.isHub()))) {
            for (int index = isRoot ? oldCount : 0; index < node.getCount(); index++) {
                reachedHashes.add(node.getHash(index));
            }
        }
    }

    private void testPaths(ArrayDeque<Visit> paths) {
        List<Visit> tested = paths.stream().limit(MAX_LOOKUP_COUNT).toList();
        NodeReader reader = earlyReader;
        earlyReader = null;
        if (reader == null) {
            traversal.getContext().addCount(Counter.SEARCH_BAN_LOOKUPS, tested.size());
            reader = new NodeReader(
                    traversal.services.gateway(),
                    traversal.request,
                    tested.stream().map(visit -> visit.key.array()).toList(),
                    NodeReader.Purpose.LABELS);
        }
        if (banVersion == UNKNOWN_VERSION) {
            isPaused = true;
            earlyReader = reader;
            reader.startEarly();
            return;
        }
        reader.readAt(banVersion, states -> {
            for (int index = 0; index < tested.size(); index++) {
                if (states.isBanned(index)) {
                    onResult.accept(tracePath(tested.get(index)));
                    return;
                }
                paths.removeFirst();
            }
            advanceSearch();
        });
    }

    private GraphPath tracePath(Visit last) {
        List<byte[]> keys = new ArrayList<>(List.of(last.key.array()));
        List<VersionedEdge> edges = new ArrayList<>();
        for (Visit visit = last; visit.parent != null; visit = visit.parent) {
            NodeEdges parent = requireNonNull(edgesByKey.get(visit.parent.key));
            keys.add(parent.key);
            edges.add(parent.getEntry(visit.entryIndex).copyEdge(parent.key));
        }
        return new GraphPath(
                List.copyOf(keys.reversed()), List.copyOf(edges.reversed()), traversal.getSkippedHubCount());
    }

    private static ByteBuffer copyKey(NeighborEntry entry) {
        return ByteBuffer.wrap(Arrays.copyOfRange(
                entry.getArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength()));
    }
}
