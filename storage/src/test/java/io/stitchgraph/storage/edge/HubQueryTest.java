package io.stitchgraph.storage.edge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Hub;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HubQueryTest {
    private static final int BACKGROUND_EDGE_COUNT = 20_000;

    /** With small limits, the estimate can decode only a part of the store. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ranksByExactDegreeAndGrowthWithoutRemovedHubs(boolean hasSmallLimits) {
        var fixture = new StoreFixture(1, hasSmallLimits ? StoreFixture.SMALL_LIMITS : StoreLimits.DEFAULT);
        writeEdges(
                fixture,
                1,
                IntStream.range(0, BACKGROUND_EDGE_COUNT)
                        .mapToObj(index -> new TextEdge("account:" + index, "card:" + index, "paid"))
                        .toList());
        writeEdges(fixture, 2, createStar("ip:old", 0, 3000));
        writeEdges(fixture, 3, createStar("ip:removed", 0, 2000));
        writeEdges(fixture, 4, createStar("ip:small", 0, 500));
        writeEdges(fixture, 10, createStar("ip:old", 2500, 3400));
        writeEdges(fixture, 11, createStar("ip:new", 0, 1000));
        fixture.store.addRemoval(
                new Removal(12, List.of(new RemovalRule.Nodes(List.of("ip:removed".getBytes(UTF_8))))));
        fixture.runWithCheckpoints(Duration.ofSeconds(30));

        assertThat(findHubs(fixture, 4, 0, 3))
                .containsExactly("ip:old 3000 3000", "ip:removed 2000 2000", "ip:small 500 500");
        assertThat(findHubs(fixture, 12, 0, 3))
                .containsExactly("ip:old 3400 3400", "ip:new 1000 1000", "ip:small 500 500");
        assertThat(findHubs(fixture, 12, 9, 2)).containsExactly("ip:new 1000 1000", "ip:old 3400 400");
        assertThat(findHubs(fixture, 12, 11, 2)).isEmpty();
    }

    /** The expiry matches the first run alone, and the range the second alone. */
    @Test
    void findsHubWhoseVersionsInEachRunMatchARemoval() {
        var fixture = new StoreFixture(1, StoreLimits.DEFAULT);
        writeEdges(fixture, 1, createStar("ip:renewed", 0, 30));
        fixture.stageEntries(5, createStar("ip:renewed", 0, 30));
        fixture.store.commitStage(5, 5);
        fixture.store.addRemoval(new Removal(6, List.of(new RemovalRule.Expiry(5))));
        fixture.store.addRemoval(new Removal(7, List.of(new RemovalRule.VersionRange(5, 5))));

        assertThat(findHubs(fixture, 7, 0, 1)).containsExactly("ip:renewed 30 30");
    }

    @Test
    void separatesKeysWithOneHash() {
        var fixture = new StoreFixture(1, StoreLimits.DEFAULT, new Partitioner(7, 1, 1));
        writeEdges(fixture, 1, createStar("ip:first", 0, 30));
        writeEdges(fixture, 2, createStar("ip:second", 0, 20));

        assertThat(findHubs(fixture, 2, 0, 2)).containsExactly("ip:first 30 30", "ip:second 20 20");
    }

    private static void writeEdges(StoreFixture fixture, long version, List<TextEdge> edges) {
        fixture.addBatch(StoreFixture.createBatch(version, edges));
        fixture.runWithCheckpoints(Duration.ofSeconds(5));
    }

    private static List<TextEdge> createStar(String hub, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(index -> new TextEdge("account:" + index, hub, "used"))
                .toList();
    }

    private static List<String> findHubs(StoreFixture fixture, long version, long afterVersion, int limit) {
        List<List<Hub>> results = new ArrayList<>();
        fixture.store.findHubs(version, afterVersion, limit, results::add);
        fixture.runFor(Duration.ofSeconds(30));
        return results.getFirst().stream()
                .map(hub -> new String(hub.key(), UTF_8) + " " + hub.degree() + " " + hub.addedEdgeCount())
                .toList();
    }
}
