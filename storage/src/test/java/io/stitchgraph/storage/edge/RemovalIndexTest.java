package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.PARTITIONER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RemovalIndexTest {
    private static final int EDGES_PER_REMOVAL = 900;

    /** Index n has the removals with the versions 1 to n, each of which lists edge 0 and further edges of its own. */
    private final List<RemovalIndex> indexes = new ArrayList<>(List.of(new RemovalIndex(PARTITIONER)));

    RemovalIndexTest() {
        for (int version = 1; version <= 10; version++) {
            int offset = version * EDGES_PER_REMOVAL;
            List<Edge> edges = IntStream.range(0, EDGES_PER_REMOVAL)
                    .mapToObj(index -> createEdge(index == 0 ? 0 : offset + index))
                    .toList();
            indexes.add(indexes.getLast()
                    .withRemovals(List.of(new Removal(version, List.of(new RemovalRule.Edges(edges))))));
        }
    }

    @Test
    void keepsEachCopyExactWhileLaterOnesShareItsListings() {
        for (int lastVersion = 0; lastVersion <= 10; lastVersion++) {
            for (int version = 1; version <= 10; version++) {
                assertThat(findListing(lastVersion, version * EDGES_PER_REMOVAL + 1, Long.MAX_VALUE))
                        .isEqualTo(version <= lastVersion ? version : 0);
                assertThat(findListing(lastVersion, 0, version)).isEqualTo(Math.min(version, lastVersion));
            }
        }
    }

    @Test
    void listsPagesOfEdgesAcrossRemovals() {
        RemovalIndex index = indexes.getLast();

        assertThat(index.listEdges(2, 5, EDGES_PER_REMOVAL - 1, 2))
                .map(VersionedEdge::version)
                .containsExactly(3L, 4L);
        assertThat(index.listEdges(2, 5, 3 * EDGES_PER_REMOVAL - 1, 2))
                .map(VersionedEdge::version)
                .containsExactly(5L);
        assertThat(index.listEdges(2, 5, 3 * EDGES_PER_REMOVAL, 2)).isEmpty();
    }

    /** A walk through all rules would take 10^11 steps for each of the two questions. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void skipsTheExpiriesThatCannotAffectAnEntry() {
        long lastVersion = 2_000_000;
        var removals = new RemovalIndex(PARTITIONER)
                .withRemovals(LongStream.rangeClosed(1, lastVersion / 10)
                        .mapToObj(period -> new Removal(10 * period, List.of(new RemovalRule.Expiry(10 * period - 25))))
                        .toList());
        var history = new EdgeHistory(VersionMarks.EMPTY.withRemoval(lastVersion), removals);
        EdgeView entry = EdgeView.createFor(createEdge(0), PARTITIONER);
        entry.version = 1;
        entry.addVersion(lastVersion - 2);

        assertThat(LongStream.range(0, 500_000)
                        .allMatch(_ -> history.findFirstVersion(entry, lastVersion) == lastVersion - 2
                                && history.isRepeat(entry, lastVersion + 1)))
                .isTrue();
    }

    private long findListing(int lastVersion, int edgeNumber, long maxVersion) {
        return indexes.get(lastVersion)
                .findLastListing(EdgeView.createFor(createEdge(edgeNumber), PARTITIONER), maxVersion);
    }

    private static Edge createEdge(int number) {
        return new StoreFixture.TextEdge("account:" + number, "card", "link").toEdge();
    }
}
