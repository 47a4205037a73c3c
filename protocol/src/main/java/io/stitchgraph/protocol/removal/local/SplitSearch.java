package io.stitchgraph.protocol.removal.local;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.protocol.removal.local.KnownGraph.Node;
import io.stitchgraph.protocol.removal.local.KnownGraph.Part;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plans the removal of listed edges or nodes by searching from the ends of the matching edges, until at most one search
 * in each component is unfinished. The plan of a later version reuses what is known to be connected, and reads the closed
 * parts again in one round. No removal may lie between the versions. Owned by the event loop.
 */
final class SplitSearch {
    /** A hub yields only this much in its first turn, and twice as much in each further one. */
    static final int FIRST_PAGE_BYTES = 512;

    private static final int MAX_PAGE_DOUBLINGS = 6;
    private static final int MAX_READS_PER_ROUND = 2048;

    /**
     * @param maxKnownNodeCount bounds the memory
     * @param maxChangeCount bounds the matching edges and the detached nodes, which a paused round reads
     */
    record Limits(int maxKnownNodeCount, int maxChangeCount) {}

    private final MatchingEdges matches;
    private final boolean removesIsolatedNodes;
    private final KnownGraph graph = new KnownGraph();
    private @Nullable PrefetchingReader previousReader;
    private boolean hasPlanned;

    SplitSearch(MatchingEdges matches, boolean removesIsolatedNodes) {
        this.matches = matches;
        this.removesIsolatedNodes = removesIsolatedNodes;
    }

    /** Passes the plan for the version of reader, or null if it exceeds limits. Calls must not overlap. */
    void findPlan(GraphReader reader, Limits limits, Consumer<@Nullable SplitPlan> callback) {
        graph.startVersion();
        var current = new PrefetchingReader(reader);
        PrefetchingReader previous = previousReader;
        // The first plan also reads the part that stays open, which no later one repeats.
        previousReader = hasPlanned ? current : null;
        hasPlanned = true;
        PendingCalls.runStep(
                pending -> {
                    if (previous != null) {
                        current.prefetchReads(previous, pending);
                    }
                },
                new Pass(current, limits, callback)::findEnds);
    }

    /** The work for one version. */
    private final class Pass {
        private final GraphReader reader;
        private final Limits limits;
        private final Consumer<@Nullable SplitPlan> callback;
        private final Map<Long, AffectedComponent> components = new LinkedHashMap<>();
        private final List<AffectedComponent> searchedComponents = new ArrayList<>();
        private final List<byte[]> removedKeys = new ArrayList<>();
        private final List<SplitPlan.DetachedPart> detachedParts = new ArrayList<>();
        private final NeighborEntry entry = new NeighborEntry();

        Pass(GraphReader reader, Limits limits, Consumer<@Nullable SplitPlan> callback) {
            this.reader = reader;
            this.limits = limits;
            this.callback = callback;
        }

        void findEnds() {
            PendingCalls.runStep(
                    pending -> matches.findEnds(reader, limits.maxChangeCount(), pending, graph::addEnd), () -> {
                        if (matches.getCount() > limits.maxChangeCount()) {
                            callback.accept(null);
                        } else {
                            PendingCalls.runStep(this::findComponents, this::startSearch);
                        }
                    });
        }

        private void findComponents(PendingCalls pending) {
            for (byte[] key : matches.listNodes()) {
                reader.findNode(key, pending.addCall(state -> {
                    if (state.label() != Labels.NONE) {
                        removeNode(openComponent(state.label(), pending), key, state.isBanned());
                    }
                }));
            }
            for (Part part : graph.listParts()) {
                reader.findNode(part.members.getFirst().key, pending.addCall(state -> {
                    part.isFirstMemberBanned = state.isBanned();
                    openComponent(state.label(), pending).parts.add(part);
                }));
            }
        }

        private AffectedComponent openComponent(long label, PendingCalls pending) {
            return components.computeIfAbsent(label, _ -> {
                var component = new AffectedComponent(label);
                reader.findSummary(label, pending.addCall(summary -> {
                    component.size = summary.size();
                    component.bannedCount = summary.bannedCount();
                }));
                return component;
            });
        }

        private void removeNode(AffectedComponent component, byte[] key, boolean isBanned) {
            removedKeys.add(key);
            component.lostKeys.add(key);
            component.removedBannedCount += isBanned ? 1 : 0;
        }

        private void startSearch() {
            searchedComponents.addAll(components.values());
            List<Node> reads = new ArrayList<>();
            searchedComponents.forEach(component -> component.selectChangeableNodes(reads));
            readNodes(reads);
        }

        private void readNodes(List<Node> nodes) {
            PendingCalls.runStep(
                    pending -> {
                        for (Node node : nodes) {
                            int pageBytes = FIRST_PAGE_BYTES << Math.min(node.pageCount, MAX_PAGE_DOUBLINGS);
                            reader.readNeighborhood(
                                    node.key, pageBytes, node.position, pending.addCall(page -> addPage(node, page)));
                        }
                    },
                    this::runRound);
        }

        private void addPage(Node node, Neighborhood page) {
            while (page.entries().hasRemaining() && graph.getNodeCount() <= limits.maxKnownNodeCount()) {
                Edge edge = entry.readEntry(page.entries()).copyEdge(node.key).edge();
                if (!matches.isMatch(edge)) {
                    graph.addEdge(node, Arrays.equals(edge.source(), node.key) ? edge.target() : edge.source());
                }
            }
            node.position = page.nextPosition();
            node.pageCount++;
            if (node.position.length > 0) {
                node.part.frontier.add(node);
            }
        }

        private void runRound() {
            if (graph.getNodeCount() > limits.maxKnownNodeCount()) {
                callback.accept(null);
                return;
            }
            List<Node> reads = new ArrayList<>();
            List<AffectedComponent> unfinished = List.copyOf(searchedComponents);
            searchedComponents.clear();
            for (AffectedComponent component : unfinished) {
                if (component.selectNodes(removesIsolatedNodes, MAX_READS_PER_ROUND, reads)) {
                    searchedComponents.add(component);
                }
            }
            if (!reads.isEmpty()) {
                readNodes(reads);
            } else if (countClosedNodes() > limits.maxChangeCount()) {
                callback.accept(null);
            } else {
                PendingCalls.runStep(
                        pending -> components.values().forEach(component -> detachParts(component, pending)),
                        this::sendPlan);
            }
        }

        private long countClosedNodes() {
            return graph.listParts().stream()
                    .filter(Part::isClosed)
                    .mapToLong(Part::getSize)
                    .sum();
        }

        /** The open part keeps the label, or else the largest. */
        private void detachParts(AffectedComponent component, PendingCalls pending) {
            List<Part> parts = new ArrayList<>();
            for (Part part : component.parts) {
                if (removesIsolatedNodes && !part.hasEdge && !part.isFirstMemberBanned) {
                    removeNode(component, part.members.getFirst().key, /* isBanned= */ false);
                } else {
                    parts.add(part);
                }
            }
            parts.sort(Comparator.comparing(Part::isClosed).thenComparingInt(part -> -part.getSize()));
            component.keptKeys = parts.isEmpty() ? List.of() : parts.getFirst().listKeys();
            parts.stream().skip(1).forEach(part -> detachPart(component, part, pending));
        }

        private void detachPart(AffectedComponent component, Part part, PendingCalls pending) {
            List<byte[]> keys = part.listKeys();
            long[] bannedCount = {part.isFirstMemberBanned ? 1 : 0};
            Consumer<Long> addPart = pending.addCall(count -> {
                detachedParts.add(new SplitPlan.DetachedPart(keys, count));
                component.lostKeys.addAll(keys);
                component.removedBannedCount += count;
            });
            PendingCalls.runStep(
                    lookups -> {
                        for (int index = 1; index < keys.size() && component.bannedCount > 0; index++) {
                            reader.findNode(
                                    keys.get(index),
                                    lookups.addCall(state -> bannedCount[0] += state.isBanned() ? 1 : 0));
                        }
                    },
                    () -> addPart.accept(bannedCount[0]));
        }

        private void sendPlan() {
            List<SplitPlan.Remainder> remainders = components.values().stream()
                    .map(component -> new SplitPlan.Remainder(
                            component.label,
                            component.size - component.lostKeys.size(),
                            component.bannedCount - component.removedBannedCount,
                            component.keptKeys,
                            component.lostKeys,
                            component.removedBannedCount))
                    .toList();
            callback.accept(new SplitPlan(removedKeys, detachedParts, remainders, listDependencyKeys()));
        }

        /** A part that keeps its label can only grow, unless it is an isolated node that stays for its ban. */
        private List<byte[]> listDependencyKeys() {
            Set<ByteBuffer> keys = new LinkedHashSet<>();
            Consumer<byte[]> addKey = key -> keys.add(ByteBuffer.wrap(key));
            matches.listNodes().forEach(addKey);
            components.values().forEach(component -> component.lostKeys.forEach(addKey));
            graph.listParts().stream()
                    .filter(part -> removesIsolatedNodes && !part.hasEdge)
                    .forEach(part -> part.listKeys().forEach(addKey));
            matches.listAbsentEdges().stream()
                    .filter(edge -> !keys.contains(ByteBuffer.wrap(edge.target())))
                    .forEach(edge -> addKey.accept(edge.source()));
            return keys.stream().map(ByteBuffer::array).toList();
        }
    }
}
