package io.stitchgraph.protocol.removal.local;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.RemovalRule;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The listed edges and nodes of a removal. It finds the stored edges that they match. Owned by the event loop. */
final class MatchingEdges {
    private static final int PAGE_BYTES = 32 << 10;

    private record EdgeKey(ByteBuffer source, ByteBuffer target, ByteBuffer type) {
        EdgeKey(Edge edge) {
            this(ByteBuffer.wrap(edge.source()), ByteBuffer.wrap(edge.target()), ByteBuffer.wrap(edge.type()));
        }
    }

    private final Partitioner partitioner;

    // The index of the first rule that lists each item. No edge here has a listed node.
    private final Map<ByteBuffer, Integer> nodeRules = new LinkedHashMap<>();
    private final Map<EdgeKey, Integer> edgeRules = new HashMap<>();

    /** The listed edges that no version has had so far. */
    private final Map<EdgeKey, Edge> absentEdges = new LinkedHashMap<>();

    private final long[] listedEdgeCounts;
    private final long[] nodeEdgeCounts;
    private long nodeEdgeCount;

    MatchingEdges(Partitioner partitioner, List<RemovalRule> rules) {
        this.partitioner = partitioner;
        listedEdgeCounts = new long[rules.size()];
        nodeEdgeCounts = new long[rules.size()];
        for (int index = 0; index < rules.size(); index++) {
            if (rules.get(index) instanceof RemovalRule.Nodes(List<byte[]> keys)) {
                for (byte[] key : keys) {
                    nodeRules.putIfAbsent(ByteBuffer.wrap(key), index);
                }
            }
        }
        for (int index = 0; index < rules.size(); index++) {
            if (rules.get(index) instanceof RemovalRule.Edges(List<Edge> edges)) {
                for (Edge edge : edges) {
                    if (!isMatch(edge)) {
                        edgeRules.put(new EdgeKey(edge), index);
                        absentEdges.put(new EdgeKey(edge), edge);
                    }
                }
            }
        }
    }

    List<byte[]> listNodes() {
        return nodeRules.keySet().stream().map(ByteBuffer::array).toList();
    }

    /** Returns the listed edges that the last {@link #findEnds} has not found. */
    List<Edge> listAbsentEdges() {
        return List.copyOf(absentEdges.values());
    }

    boolean isMatch(Edge edge) {
        return isListedNode(edge.source()) || isListedNode(edge.target()) || edgeRules.containsKey(new EdgeKey(edge));
    }

    /** Divides {@link #getCount} among the rules. */
    long[] countByRule() {
        return IntStream.range(0, nodeEdgeCounts.length)
                .mapToLong(index -> listedEdgeCounts[index] + nodeEdgeCounts[index])
                .toArray();
    }

    /** Returns the number of matching edges that the last {@link #findEnds} has seen. */
    long getCount() {
        return nodeEdgeCount + edgeRules.size() - absentEdges.size();
    }

    /**
     * Passes the ends of the matching edges, except listed nodes, and perhaps except those that an earlier call has passed.
     * It stops once {@link #getCount} exceeds maxCount.
     */
    void findEnds(GraphReader reader, long maxCount, PendingCalls pending, Consumer<byte[]> consumer) {
        nodeEdgeCount = 0;
        Arrays.fill(nodeEdgeCounts, 0);
        for (Edge edge : listAbsentEdges()) {
            byte[] position = Neighborhood.createPosition(edge, partitioner);
            reader.readNeighborhood(
                    edge.source(),
                    /* pageBytes= */ 1,
                    position,
                    pending.addCall(page -> {
                        if (page.entries().hasRemaining() && isSameEdge(edge, page.entries())) {
                            absentEdges.remove(new EdgeKey(edge));
                            listedEdgeCounts[requireNonNull(edgeRules.get(new EdgeKey(edge)))]++;
                            consumer.accept(edge.source());
                            consumer.accept(edge.target());
                        }
                    }));
        }
        int pageBytes = Math.max(PAGE_BYTES / Math.max(1, nodeRules.size()), SplitSearch.FIRST_PAGE_BYTES);
        listNodes().forEach(key -> readNode(reader, key, pageBytes, new byte[0], maxCount, pending, consumer));
    }

    private void readNode(
            GraphReader reader,
            byte[] key,
            int pageBytes,
            byte[] position,
            long maxCount,
            PendingCalls pending,
            Consumer<byte[]> consumer) {
        reader.readNeighborhood(key, pageBytes, position, pending.addCall(page -> {
            var entry = new NeighborEntry();
            while (page.entries().hasRemaining() && nodeEdgeCount <= maxCount) {
                Edge edge = entry.readEntry(page.entries()).copyEdge(key).edge();
                boolean isOutgoing = Arrays.equals(edge.source(), key);
                byte[] neighbor = isOutgoing ? edge.target() : edge.source();
                if (!isListedNode(neighbor)) {
                    consumer.accept(neighbor);
                }
                // An edge between two listed nodes counts at its source.
                if (isOutgoing || !isListedNode(neighbor)) {
                    nodeEdgeCount++;
                    nodeEdgeCounts[requireNonNull(nodeRules.get(ByteBuffer.wrap(key)))]++;
                }
            }
            if (page.nextPosition().length > 0 && nodeEdgeCount <= maxCount) {
                readNode(
                        reader,
                        key,
                        Math.min(2 * pageBytes, PAGE_BYTES),
                        page.nextPosition(),
                        maxCount,
                        pending,
                        consumer);
            }
        }));
    }

    private static boolean isSameEdge(Edge edge, ByteReader entries) {
        Edge stored =
                new NeighborEntry().readEntry(entries).copyEdge(edge.source()).edge();
        return new EdgeKey(stored).equals(new EdgeKey(edge));
    }

    private boolean isListedNode(byte[] key) {
        return nodeRules.containsKey(ByteBuffer.wrap(key));
    }
}
