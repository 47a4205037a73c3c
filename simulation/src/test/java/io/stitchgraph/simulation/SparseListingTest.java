package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Edge listings of a star whose hub is the source of every edge, so that nearly all members have none. */
class SparseListingTest {
    private static final int SERVER_COUNT = 3;
    private static final int SHARD_COUNT = 4;
    private static final int LEAF_COUNT = 80_000;
    private static final int BATCH_SIZE = 1000;
    private static final Duration ROUND_TRIP = Duration.ofMillis(100);

    private final ClusterSettings settings =
            ClusterSettings.createDefault(1, SHARD_COUNT, GraphCluster.createAddresses(SERVER_COUNT));
    private final GraphCluster cluster = new GraphCluster(1, settings);
    private final RecordingClient client = new RecordingClient(cluster);

    @Test
    void fillsSmallPagesInFewRoundTripsAndListsEachEdgeOnce() {
        var partitioner = new Partitioner(settings.hashSeed(), SHARD_COUNT);
        String hub = IntStream.range(0, 1000)
                .mapToObj(index -> "hub:" + index)
                .filter(key -> partitioner.getShard(Keys.encodeKey(key)) == SHARD_COUNT - 1)
                .findFirst()
                .orElseThrow();
        List<String> leaves = IntStream.range(0, LEAF_COUNT)
                .mapToObj(index -> "leaf:" + index)
                .toList();
        cluster.waitUntilReady();
        for (int index = 0; index < LEAF_COUNT; index += BATCH_SIZE) {
            List<TextEdge> edges = leaves.subList(index, index + BATCH_SIZE).stream()
                    .map(leaf -> new TextEdge(hub, leaf, "link"))
                    .toList();
            client.retryCall(() -> client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        }
        Duration delay = ROUND_TRIP.dividedBy(2);
        cluster.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(delay, delay));
        cluster.getScheduler().runFor(Duration.ofSeconds(2));

        List<String> targets = new ArrayList<>();
        ListingStart start =
                new ListingStart.Node(Keys.encodeKey(hub), false, new ReadMode.Pinned(client.getObservedVersion()));
        for (int pageIndex = 0; start != null; pageIndex++) {
            Call<Page<VersionedEdge>> call = readPage(start, pageIndex < 3 ? 10 : 10_000);
            Page<VersionedEdge> page = call.getResult();
            if (pageIndex < 3) {
                assertThat(page.items()).hasSize(10);
                assertThat((call.getEndNanos() - call.getStartNanos()) / ROUND_TRIP.toNanos())
                        .isLessThanOrEqualTo(pageIndex == 0 ? 6 : 1);
            }
            page.items().forEach(edge -> targets.add(Keys.decodeKey(edge.edge().target())));
            start = page.nextCursor() == null ? null : new ListingStart.Cursor(page.nextCursor());
        }
        assertThat(targets.stream().sorted().toList())
                .isEqualTo(leaves.stream().sorted().toList());
    }

    private Call<Page<VersionedEdge>> readPage(ListingStart start, int limit) {
        return client.waitForCall(client.<Page<VersionedEdge>>sendCall(
                "page",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.listEdges(start, limit, DEFAULT_TIMEOUT_MILLIS, callback)));
    }
}
