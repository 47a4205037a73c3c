package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Listings of components with far more, slightly fewer and far fewer members on each shard than one scan returns. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ListingTest {
    private static final int SERVER_COUNT = 9;
    private static final int GIANT_SIZE = 45_000;
    private static final int BATCH_SIZE = 1000;
    private static final Duration ROUND_TRIP = Duration.ofMillis(6);

    private interface Listing<T> {
        void start(GraphService service, ListingStart start, int limit, long timeoutMillis, Callback<Page<T>> callback);
    }

    private final GraphCluster cluster = new GraphCluster(
            1, ClusterSettings.createDefault(1, SERVER_COUNT, GraphCluster.createAddresses(SERVER_COUNT)));
    private final RecordingClient client = new RecordingClient(cluster);
    private final ReadMode pinned;

    ListingTest() {
        cluster.waitUntilReady();
        writeStar("giant", 0, GIANT_SIZE);
        writeStar("medium", 0, 17_000);
        writeStar("small", 0, 1000);
        for (String type : List.of("giant", "small")) {
            client.retryCall(() -> client.writeBans(0, listKeys(type, 0, 1000), true, DEFAULT_TIMEOUT_MILLIS));
            client.retryCall(() -> client.writeBans(0, listKeys(type, 20, 1000), false, DEFAULT_TIMEOUT_MILLIS));
        }
        List<String> mediumKeys = listKeys("medium", 0, 3000);
        List<String> unbannedKeys =
                mediumKeys.stream().filter(key -> !key.matches(".*[0-2]")).toList();
        client.retryCall(() -> client.writeBans(0, mediumKeys, true, DEFAULT_TIMEOUT_MILLIS));
        client.retryCall(() -> client.writeBans(0, unbannedKeys, false, DEFAULT_TIMEOUT_MILLIS));
        pinned = new ReadMode.Pinned(client.getObservedVersion());
        writeStar("giant", GIANT_SIZE, GIANT_SIZE + BATCH_SIZE);
        Duration delay = ROUND_TRIP.dividedBy(2);
        cluster.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(delay, delay));
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({
        "giant, 45000, 100000",
        "giant, 45000, 9000",
        "giant, 45000, 700",
        "medium, 17000, 5000",
        "small, 1000, 90"
    })
    void listsEachItemOnceWhileTheLimitVaries(String type, int size, int maxLimit) {
        List<String> expectedKeys = listKeys(type, 0, size).stream().sorted().toList();
        Function<VersionedEdge, byte[]> getSource = edge -> edge.edge().source();

        assertThat(listAll(GraphService::listMembers, createStart(type, false), maxLimit, key -> key))
                .isEqualTo(expectedKeys);
        assertThat(listAll(GraphService::listEdges, createStart(type, false), maxLimit, getSource))
                .isEqualTo(expectedKeys);
    }

    @ParameterizedTest
    @CsvSource({"giant, 3", "small, 1000"})
    void skipsMembersThatAreNoLongerBanned(String type, int maxLimit) {
        assertThat(listAll(GraphService::listMembers, createStart(type, true), maxLimit, key -> key))
                .containsExactlyInAnyOrderElementsOf(listKeys(type, 0, 20));
    }

    @Test
    void listsMembersByComponentId() {
        String id = readPage(GraphService::listMembers, 0, createStart("small", false), 1)
                .getResult()
                .componentId();

        assertThat(listAll(GraphService::listMembers, new ListingStart.ComponentId(id, true, pinned), 7, key -> key))
                .containsExactlyInAnyOrderElementsOf(listKeys("small", 0, 20));
        for (String absentId : List.of(
                id + "-1",
                "c0",
                "czzzzzzzz",
                "c" + "z".repeat(20),
                "c" + Long.toString(1L << 40, Character.MAX_RADIX),
                "",
                "x")) {
            var start = new ListingStart.ComponentId(absentId, false, pinned);
            assertThat(readPage(GraphService::listMembers, 1, start, 10)
                            .getResult()
                            .componentId())
                    .isNull();
        }
    }

    @Test
    void listsNoMemberForTheIdOfAnAbsorbedComponent() {
        writeStar("absorbed", 0, BATCH_SIZE);
        writeStar("surviving", 0, 2 * BATCH_SIZE);
        var member = new ListingStart.Node(Keys.encodeKey("absorbed:0"), false, ReadMode.FRESH);
        Page<byte[]> before = readPage(GraphService::listMembers, 0, member, 10).getResult();
        var start = new ListingStart.ComponentId(before.componentId(), false, ReadMode.FRESH);
        assertThat(readPage(GraphService::listMembers, 1, start, 10).getResult().items())
                .hasSize(10);

        client.retryCall(() -> client.writeEdges(
                0, List.of(new TextEdge("absorbed:0", "surviving:0", "link")), List.of(), DEFAULT_TIMEOUT_MILLIS));

        assertThat(readPage(GraphService::listMembers, 1, start, 10).getResult().items())
                .isEmpty();
    }

    @Test
    void listsANodesBanChangesOldestFirst() {
        List<Long> versions = new ArrayList<>();
        for (boolean isBanned : List.of(true, true, false, true, false, true)) {
            client.retryCall(() -> client.writeBans(0, List.of("flipped:0"), isBanned, DEFAULT_TIMEOUT_MILLIS));
            versions.add(client.getObservedVersion());
        }
        List<BanChange> changes = new ArrayList<>();
        ListingStart start =
                new ListingStart.Node(Keys.encodeKey("flipped:0"), false, new ReadMode.Pinned(versions.get(4)));
        while (start != null) {
            Page<BanEvent> page = readPage(GraphService::listBanChanges, changes.size(), start, 3)
                    .getResult();
            page.items().forEach(event -> changes.add(event.change()));
            start = page.nextCursor() == null ? null : new ListingStart.Cursor(page.nextCursor());
        }

        assertThat(changes).extracting(BanChange::banned).containsExactly(true, false, true, false);
        assertThat(changes)
                .extracting(BanChange::version)
                .containsExactly(versions.get(0), versions.get(2), versions.get(3), versions.get(4));
    }

    /** A scan also visits unbanned members, so a short one ends among the items that the first page has listed. */
    @Test
    void resumesAmongSparseBannedMembersWithSmallerLimit() {
        Page<byte[]> firstPage = readPage(GraphService::listMembers, 0, createStart("medium", true), 350)
                .getResult();
        var start = new ListingStart.Cursor(Objects.requireNonNull(firstPage.nextCursor()));

        List<String> keys = new ArrayList<>(listAll(GraphService::listMembers, start, 10, key -> key));

        firstPage.items().forEach(key -> keys.add(Keys.decodeKey(key)));
        assertThat(keys)
                .containsExactlyInAnyOrderElementsOf(listKeys("medium", 0, 3000).stream()
                        .filter(key -> key.matches(".*[0-2]"))
                        .toList());
    }

    @Test
    void readsLaterPageOfTheGiantInOneRoundTrip() {
        int limit = 18_000;
        Page<byte[]> firstPage = readPage(GraphService::listMembers, 0, createStart("giant", false), limit)
                .getResult();
        var start = new ListingStart.Cursor(Objects.requireNonNull(firstPage.nextCursor()));

        Call<Page<byte[]>> call = readPage(GraphService::listMembers, 1, start, limit);

        assertThat(call.getResult().items()).hasSize(limit);
        assertThat(countRoundTrips(call)).isEqualTo(1);
        Page<byte[]> repetition =
                readPage(GraphService::listMembers, 5, start, limit).getResult();
        assertThat(repetition.nextCursor()).isEqualTo(call.getResult().nextCursor());
        assertThat(repetition.items())
                .containsExactlyElementsOf(call.getResult().items());
    }

    /** The label and the summary take at most one round trip each. */
    @Test
    void scansSmallComponentInOneRound() {
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            Call<Page<byte[]>> call = readPage(GraphService::listMembers, serverId, createStart("small", false), 1000);

            assertThat(call.getResult().items()).hasSize(1000);
            assertThat(call.getResult().nextCursor()).isNull();
            assertThat(countRoundTrips(call)).isLessThanOrEqualTo(3);
        }
    }

    private <T> List<String> listAll(Listing<T> listing, ListingStart first, int maxLimit, Function<T, byte[]> getKey) {
        var random = new SplittableRandom(maxLimit);
        List<String> keys = new ArrayList<>();
        for (ListingStart start = first; ; ) {
            int limit = random.nextInt(maxLimit) + 1;
            Page<T> page = readPage(listing, random.nextInt(SERVER_COUNT), start, limit)
                    .getResult();
            page.items().forEach(item -> keys.add(Keys.decodeKey(getKey.apply(item))));
            String cursor = page.nextCursor();
            if (cursor == null) {
                assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
                return keys.stream().sorted().toList();
            }
            assertThat(page.items()).hasSize(limit);
            start = new ListingStart.Cursor(cursor);
        }
    }

    private <T> Call<Page<T>> readPage(Listing<T> listing, int serverId, ListingStart start, int limit) {
        return client.waitForCall(client.<Page<T>>sendCall(
                "page",
                serverId,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> listing.start(service, start, limit, DEFAULT_TIMEOUT_MILLIS, callback)));
    }

    private ListingStart createStart(String type, boolean bannedOnly) {
        return new ListingStart.Node(Keys.encodeKey(type + ":0"), bannedOnly, pinned);
    }

    private void writeStar(String type, int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index += BATCH_SIZE) {
            List<TextEdge> edges = listKeys(type, index, index + BATCH_SIZE).stream()
                    .map(key -> new TextEdge(key, type + ":0", "link"))
                    .toList();
            client.retryCall(() -> client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        }
    }

    private static long countRoundTrips(Call<?> call) {
        return (call.getEndNanos() - call.getStartNanos()) / ROUND_TRIP.toNanos();
    }

    private static List<String> listKeys(String type, int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> type + ":" + index)
                .toList();
    }
}
