package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.CheckResult;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.Page;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.VersionedEdge;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Compares the searches of the commands and of the Java client with a breadth-first search, on real processes. */
@Timeout(300)
class SearchCommandsIT extends RestoreTestBase {
    private static final int NODE_COUNT = 120;
    private static final int MAX_HOPS = 4;
    private static final int MAX_DEGREE = 4;
    private static final int NO_PATH = -1;
    private static final Set<String> BANNED_KEYS = Set.of("node:0", "node:1", "node:2", "node:3");

    private final Random random = new Random(1);
    private final TreeMap<Long, List<Edge>> edgesByVersion = new TreeMap<>();

    @Test
    void matchesBreadthFirstSearchInEveryReadMode() throws Exception {
        client.warmUp();
        assertThat(client.isRouted()).isTrue();
        client.writeBans(List.copyOf(BANNED_KEYS), true);
        long firstVersion = writeEdges(90);
        Set<Integer> distances = new TreeSet<>();
        for (int round = 0; round < 12; round++) {
            writeEdges(6);
            String key = drawKey();
            for (List<String> mode : List.of(
                    List.<String>of(), List.of("--max-lag-millis", "2000"), List.of("--version", "" + firstVersion))) {
                String path = runJsonCommand(mode, "path", key, "--max-degree", "" + MAX_DEGREE);
                int expectedDistance = computeDistance(key, listEdges(parseVersion(path)));
                assertThat(path)
                        .contains("\"hops\":" + (expectedDistance == NO_PATH ? "null" : expectedDistance) + ",");
                distances.add(expectedDistance);

                String neighbors = runJsonCommand(mode, "neighbors", key);
                Set<Edge> edges = listEdges(parseVersion(neighbors));
                assertThat(Pattern.compile("\"source\":\"(.*?)\",\"target\":\"(.*?)\"")
                                .matcher(neighbors)
                                .results()
                                .map(match -> new Edge(match.group(1), match.group(2))))
                        .containsExactlyInAnyOrderElementsOf(listEdgesAt(key, edges));
            }
            checkNearestBan(key, round % 2 == 0 ? ReadMode.FRESH : ReadMode.stale(2000));
            for (ReadMode mode : List.of(ReadMode.FRESH, ReadMode.stale(2000), ReadMode.pinned(firstVersion))) {
                checkNeighborPages(key, mode, /* limit= */ 2);
                checkNeighborPages(key, mode, /* limit= */ 1000);
            }
        }
        assertThat(distances).contains(NO_PATH).hasSizeGreaterThan(2);
    }

    /** A small limit uses the stream, and a large one HTTP. */
    private void checkNeighborPages(String key, ReadMode mode, int limit) {
        List<VersionedEdge> edges = new ArrayList<>();
        Page<VersionedEdge> page = client.readNeighborPage(key, limit, mode);
        edges.addAll(page.items());
        while (page.nextCursor() != null) {
            page = client.readNextNeighborPage(page.nextCursor(), limit);
            edges.addAll(page.items());
        }
        assertThat(edges)
                .map(edge -> new Edge(edge.source(), edge.target()))
                .containsExactlyInAnyOrderElementsOf(listEdgesAt(key, listEdges(page.version())));
    }

    private void checkNearestBan(String key, ReadMode mode) {
        List<Edge> payment = List.of(new Edge(key, drawKey()));
        CheckResult result =
                client.writeEdges(payment, List.of(key), SearchOptions.DEFAULT.withMaxDegree(MAX_DEGREE), mode);
        var answer = (NearestBan.Answer) result.nearestBans().getFirst();
        Set<Edge> edges = listEdges(answer.edgeVersion());
        edges.addAll(payment);
        assertThat(answer.path().isFound() ? answer.path().getHopCount() : NO_PATH)
                .isEqualTo(computeDistance(key, edges));
        edgesByVersion.putIfAbsent(result.version(), payment);
    }

    private long writeEdges(int edgeCount) {
        List<Edge> edges = IntStream.range(0, edgeCount)
                .mapToObj(_ -> new Edge(drawKey(), drawKey()))
                .toList();
        long version = 0;
        // Only a write of up to 16 edges has one version.
        for (int start = 0; start < edgeCount; start += 16) {
            List<Edge> part = edges.subList(start, Math.min(start + 16, edgeCount));
            version = client.writeEdges(part);
            edgesByVersion.putIfAbsent(version, part);
        }
        return version;
    }

    private String drawKey() {
        return "node:" + random.nextInt(NODE_COUNT);
    }

    private String runJsonCommand(List<String> mode, String... arguments) {
        return runSuccessfully(
                        cluster,
                        Stream.of(List.of(arguments), mode, List.of("--json"))
                                .flatMap(List::stream)
                                .toArray(String[]::new))
                .output();
    }

    /** The version of the read follows those of the edges. */
    private static long parseVersion(String json) {
        Matcher matcher = Pattern.compile("(?s).*\"version\":(\\d+)").matcher(json);
        assertThat(matcher.find()).as(json).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    private Set<Edge> listEdges(long version) {
        return edgesByVersion.headMap(version, true).values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static List<Edge> listEdgesAt(String key, Set<Edge> edges) {
        return edges.stream()
                .filter(edge -> edge.source().equals(key) || edge.target().equals(key))
                .toList();
    }

    private static int computeDistance(String start, Set<Edge> edges) {
        Set<String> reachedKeys = new HashSet<>(Set.of(start));
        for (int distance = 0; distance <= MAX_HOPS; distance++) {
            if (reachedKeys.stream().anyMatch(BANNED_KEYS::contains)) {
                return distance;
            }
            for (String key : List.copyOf(reachedKeys)) {
                List<Edge> neighborhood = listEdgesAt(key, edges);
                if (key.equals(start) || neighborhood.size() <= MAX_DEGREE) {
                    neighborhood.forEach(edge -> reachedKeys.addAll(List.of(edge.source(), edge.target())));
                }
            }
        }
        return NO_PATH;
    }
}
