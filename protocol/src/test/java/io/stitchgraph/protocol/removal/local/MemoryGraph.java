package io.stitchgraph.protocol.removal.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A graph on the heap, which answers the reads of each round in random order. */
final class MemoryGraph implements GraphReader {
    static final Partitioner PARTITIONER = new Partitioner(1, 3);

    record TextEdge(String source, String target) {
        Edge encode() {
            return new Edge(source.getBytes(UTF_8), target.getBytes(UTF_8), new byte[] {'t'});
        }
    }

    final Set<TextEdge> edges = new LinkedHashSet<>();
    final Set<String> bannedKeys = new HashSet<>();
    int readCount;
    int roundCount;

    private final Map<String, List<TextEdge>> edgesByNode = new LinkedHashMap<>();
    private final Map<String, Long> labels = new HashMap<>();
    private final List<Runnable> responses = new ArrayList<>();
    private List<Set<String>> components = List.of();

    void addEdge(String source, String target) {
        var edge = new TextEdge(source, target);
        if (edges.add(edge)) {
            new LinkedHashSet<>(List.of(source, target))
                    .forEach(key -> addNode(key).add(edge));
        }
    }

    List<TextEdge> addNode(String key) {
        return edgesByNode.computeIfAbsent(key, _ -> new ArrayList<>());
    }

    /** Labels the current edges. */
    void commitVersion() {
        components = findComponents(_ -> true);
        for (int index = 0; index < components.size(); index++) {
            long label = Labels.createLabel(0, index + 1);
            components.get(index).forEach(key -> labels.put(key, label));
        }
        readCount = 0;
        roundCount = 0;
    }

    Set<String> getMembers(long label) {
        return components.get(Labels.getHomeIndex(label));
    }

    List<Set<String>> findComponents(Predicate<TextEdge> isKept) {
        List<Set<String>> result = new ArrayList<>();
        Set<String> visited = new HashSet<>();
        for (String start : edgesByNode.keySet()) {
            var queue = new ArrayDeque<>(visited.add(start) ? List.of(start) : List.of());
            Set<String> component = new HashSet<>();
            while (!queue.isEmpty()) {
                component.add(queue.peek());
                edgesByNode.get(queue.remove()).stream()
                        .filter(isKept)
                        .flatMap(edge -> List.of(edge.source(), edge.target()).stream())
                        .filter(visited::add)
                        .forEach(queue::add);
            }
            if (!component.isEmpty()) {
                result.add(component);
            }
        }
        return result;
    }

    void answerReads(Random random) {
        for (; !responses.isEmpty(); roundCount++) {
            List<Runnable> round = new ArrayList<>(responses);
            responses.clear();
            Collections.shuffle(round, random);
            round.forEach(Runnable::run);
        }
    }

    /** A position is an index among the node's edges, or that of an edge, which yields another one if it is absent. */
    @Override
    public void readNeighborhood(byte[] key, int pageBytes, byte[] position, Consumer<Neighborhood> next) {
        readCount++;
        String node = new String(key, UTF_8);
        List<TextEdge> nodeEdges = edgesByNode.getOrDefault(node, List.of());
        int index = position.length == Integer.BYTES ? ByteBuffer.wrap(position).getInt() : 0;
        for (int candidate = 0; position.length > Integer.BYTES && candidate < nodeEdges.size(); candidate++) {
            byte[] edgePosition =
                    Neighborhood.createPosition(nodeEdges.get(candidate).encode(), PARTITIONER);
            index = Arrays.equals(position, edgePosition) ? candidate : index;
        }
        var entries = new ByteWriter();
        for (; index < nodeEdges.size() && entries.getLength() < pageBytes; index++) {
            TextEdge edge = nodeEdges.get(index);
            NeighborEntry.writeEdge(edge.encode(), !edge.source().equals(node), 1, entries);
        }
        byte[] nextPosition = index == nodeEdges.size()
                ? new byte[0]
                : ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
        responses.add(() -> next.accept(new Neighborhood(0, new ByteReader(entries.toByteArray()), nextPosition)));
    }

    @Override
    public void findNode(byte[] key, Consumer<NodeState> next) {
        String node = new String(key, UTF_8);
        responses.add(
                () -> next.accept(new NodeState(labels.getOrDefault(node, Labels.NONE), bannedKeys.contains(node))));
    }

    @Override
    public void findSummary(long label, Consumer<Summary> next) {
        responses.add(
                () -> next.accept(new Summary(getMembers(label).size(), countBans(getMembers(label)), ShardSet.EMPTY)));
    }

    long countBans(Set<String> keys) {
        return keys.stream().filter(bannedKeys::contains).count();
    }
}
