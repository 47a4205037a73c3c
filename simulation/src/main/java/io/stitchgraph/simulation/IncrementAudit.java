package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.StoredEdge;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that the increment between two versions turns the export of the first into that of the second. */
final class IncrementAudit {
    private static final long TIMEOUT_MILLIS = RecordingClient.DEFAULT_TIMEOUT_MILLIS;

    /** The first version of each edge, and the ban state of each node. */
    private record Graph(Map<TextEdge, Long> edges, Map<String, Boolean> nodes) {
        void addChunks(List<ExportChunk> chunks) {
            for (ExportChunk chunk : chunks) {
                Set<String> removedKeys =
                        chunk.removedNodes().stream().map(Keys::decodeKey).collect(Collectors.toSet());
                nodes.keySet().removeAll(removedKeys);
                edges.keySet()
                        .removeIf(edge -> removedKeys.contains(edge.source()) || removedKeys.contains(edge.target()));
                chunk.removedEdges()
                        .forEach(edge -> edges.remove(StoredEdge.decodeEdge(new VersionedEdge(edge, 0))
                                .edge()));
            }
            chunks.stream()
                    .flatMap(chunk -> chunk.banChanges().stream())
                    .sorted(Comparator.comparingLong(BanChange::version))
                    .forEach(change -> nodes.put(Keys.decodeKey(change.node()), change.banned()));
            for (ExportChunk chunk : chunks) {
                chunk.bareNodes().forEach(node -> nodes.putIfAbsent(Keys.decodeKey(node.key()), false));
                chunk.edges().stream().map(StoredEdge::decodeEdge).forEach(stored -> {
                    edges.put(stored.edge(), stored.version());
                    nodes.putIfAbsent(stored.edge().source(), false);
                    nodes.putIfAbsent(stored.edge().target(), false);
                });
            }
        }
    }

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;

    IncrementAudit(GraphCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
    }

    /** Returns the number of the increment's lines about removals. */
    long checkRandomIncrement() {
        long oldestVersion = client.getVersions().getRequestedOldestVersion();
        long first = Math.max(oldestVersion, client.getVersions().drawReadableVersion(random));
        long second = Math.max(oldestVersion, client.getVersions().drawReadableVersion(random));
        return checkIncrement(
                Math.min(first, second), random.nextBoolean() ? Math.max(first, second) : client.getObservedVersion());
    }

    /** Returns the number of the increment's lines about removals. */
    long checkIncrement(long afterVersion, long version) {
        var increment = new Increment(afterVersion, /* hasHead= */ true, /* hasTail= */ true);
        List<ExportChunk> chunks = readChunks((service, callback) ->
                service.startIncrement(increment, null, new ReadMode.Pinned(version), TIMEOUT_MILLIS, callback));
        boolean isInTail = false;
        for (ExportChunk chunk : chunks) {
            int tailCount = chunk.edges().size() + chunk.bareNodes().size();
            checkThat(
                    !isInTail || tailCount == chunk.countLines(),
                    "%s has a line of its head after its tail",
                    increment);
            isInTail |= tailCount > 0;
            checkThat(
                    chunk.edges().stream().allMatch(edge -> edge.version() > afterVersion)
                            && chunk.banChanges().stream().allMatch(change -> change.version() > afterVersion),
                    "%s has an earlier edge or ban change",
                    increment);
        }
        Graph actual = readGraph(afterVersion);
        actual.addChunks(chunks);
        Graph expected = readGraph(version);
        checkEqual(expected.edges(), actual.edges(), increment, version);
        checkEqual(expected.nodes(), actual.nodes(), increment, version);
        return chunks.stream()
                .mapToLong(chunk ->
                        chunk.removedNodes().size() + chunk.removedEdges().size())
                .sum();
    }

    private static <K> void checkEqual(Map<K, ?> expected, Map<K, ?> actual, Increment increment, long version) {
        Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                .forEach(key -> checkThat(
                        Objects.equals(expected.get(key), actual.get(key)),
                        "%s up to version=%d gives %s=%s, expected %s",
                        increment,
                        version,
                        key,
                        String.valueOf(actual.get(key)),
                        String.valueOf(expected.get(key))));
    }

    private Graph readGraph(long version) {
        var graph = new Graph(new LinkedHashMap<>(), new LinkedHashMap<>());
        graph.addChunks(readChunks((service, callback) ->
                service.startExport(null, new ReadMode.Pinned(version), TIMEOUT_MILLIS, callback)));
        return graph;
    }

    private List<ExportChunk> readChunks(BiConsumer<GraphService, Callback<ExportChunk>> start) {
        List<ExportChunk> chunks = new ArrayList<>(List.of(readChunk(start)));
        while (chunks.getLast().next() != null) {
            ExportChunk.Position next = Objects.requireNonNull(chunks.getLast().next());
            chunks.add(readChunk((service, callback) -> service.continueExport(next, TIMEOUT_MILLIS, callback)));
        }
        return chunks;
    }

    private ExportChunk readChunk(BiConsumer<GraphService, Callback<ExportChunk>> request) {
        return client.retryCall(() ->
                client.sendCall("export", Draws.drawElement(random, cluster.getServerIds()), TIMEOUT_MILLIS, request));
    }
}
