package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.PARTITIONER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EdgeProbeTest {
    private static final int EDGE_COUNT = 20_000;

    private final StoreFixture fixture = new StoreFixture(1, StoreLimits.DEFAULT);

    @Test
    void findsExactlyStoredEdgesAlsoAfterRestart() {
        List<TextEdge> stored = createEdges("link");
        fixture.addEdges(7, stored);
        fixture.writeCheckpoint("checkpoint");
        checkProbes(stored);

        fixture.server.crash();
        fixture.startServer();
        assertThat(fixture.restoreCheckpoint("checkpoint")).isNull();
        fixture.runFor(Duration.ofSeconds(1));
        checkProbes(stored);
    }

    @Test
    void filtersEdgesOfLargeHubLikeOthers() {
        List<TextEdge> hubEdges = IntStream.range(0, 6 * EDGE_COUNT)
                .mapToObj(index -> new TextEdge("hub", "card:" + index, "link"))
                .toList();
        fixture.addEdges(7, hubEdges.subList(0, 5 * EDGE_COUNT));
        fixture.writeCheckpoint("checkpoint");
        fixture.runFor(Duration.ofSeconds(1));

        assertThat(readProbes(hubEdges.subList(5 * EDGE_COUNT, 6 * EDGE_COUNT)))
                .hasSizeLessThan(EDGE_COUNT / 100)
                .allMatch(probe -> probe.getVersion() == 0);
        assertThat(readProbes(hubEdges.subList(0, EDGE_COUNT)))
                .hasSize(EDGE_COUNT)
                .allMatch(probe -> probe.getVersion() == 7);
    }

    private void checkProbes(List<TextEdge> stored) {
        createProbe(stored.getFirst().toEdge());
        fixture.runFor(Duration.ofSeconds(1));
        assertThat(readProbes(stored)).hasSize(EDGE_COUNT).allMatch(probe -> probe.getVersion() == 7);
        assertThat(readProbes(createEdges("other")))
                .as("the absent edges that the filter accepts")
                .hasSizeBetween(1, EDGE_COUNT / 25)
                .allMatch(probe -> probe.getVersion() == 0);
    }

    /** One source has a tenth of the edges. */
    private static List<TextEdge> createEdges(String type) {
        return IntStream.range(0, EDGE_COUNT)
                .mapToObj(
                        index -> new TextEdge(index % 10 == 0 ? "hub" : "account:" + index / 3, "card:" + index, type))
                .toList();
    }

    private List<EdgeProbe> readProbes(List<TextEdge> edges) {
        List<EdgeProbe> probes = edges.stream()
                .map(TextEdge::toEdge)
                .map(this::createProbe)
                .filter(probe -> probe != null)
                .toList();
        return fixture.awaitResult(onDone -> fixture.store.readProbes(probes, () -> onDone.accept(probes)));
    }

    private EdgeProbe createProbe(Edge edge) {
        return fixture.store.createProbe(edge, PARTITIONER.hashKey(edge.source()), PARTITIONER.hashKey(edge.target()));
    }
}
