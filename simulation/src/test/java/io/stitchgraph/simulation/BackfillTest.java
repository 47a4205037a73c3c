package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ReleasedArchive.SERVER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.StoredEdge;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives the edges in the files of earlier releases their reverse entries, and compares each node's edges with an export. */
class BackfillTest {
    private static final int SEED_COUNT = 4;
    private static final String INCOMPLETE_MESSAGE = "still being indexed by their targets";

    @TempDir
    private Path directory;

    private GraphCluster cluster;
    private RecordingClient client;

    /** Each interruption follows a confirmed page. A listing in between must be complete or refused. */
    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void finishesThroughCrashesAndPowerLosses(String release) throws Exception {
        ReleasedArchive archive = ReleasedArchive.unpackArchive(release, directory);
        int interruptionCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            startCluster(archive, seed);
            var random = new Random(seed);
            for (int round = 0; round < 4; round++) {
                long pageCount = countPages() + 1 + random.nextInt(4);
                if (cluster.getScheduler().runUntil(() -> countPages() >= pageCount, Duration.ofSeconds(10))) {
                    interruptionCount++;
                    cluster.getScheduler().runFor(Duration.ofNanos(random.nextInt(2_000_000)));
                }
                Call<Page<VersionedEdge>> call = sendListing(random.nextInt(3), "device:0", ReadMode.FRESH, 1000);
                for (int serverId : random.nextInt(3) == 0 ? SERVER_IDS : List.of(random.nextInt(3))) {
                    if (random.nextBoolean()) {
                        cluster.getServer(serverId).crash();
                    } else {
                        cluster.getServer(serverId).losePower();
                    }
                    cluster.startServer(serverId);
                }
                if (client.waitForCall(call).isSuccessful()) {
                    assertThat(call.getResult().items()).hasSize(8);
                }
            }
            cluster.waitUntilReady();
            client.retryCall(() -> client.writeEdges(
                    0,
                    List.of(new TextEdge("account:1", "card:1", "paid_with"), new TextEdge("new:1", "card:1", "link")),
                    List.of(),
                    DEFAULT_TIMEOUT_MILLIS));
            checkEveryNode();
        }
        assertThat(interruptionCount).isGreaterThanOrEqualTo(2 * SEED_COUNT);
    }

    @Test
    void refusesNeighborsWhileFullDisksPauseIt() throws Exception {
        startCluster(ReleasedArchive.unpackArchive("0.5.0", directory), 1);
        SERVER_IDS.forEach(id -> cluster.getServer(id).getDisk().setFreeBytes(900 << 20));
        cluster.waitUntilReady();
        cluster.getScheduler().runFor(Duration.ofSeconds(10));

        assertThat(client.waitForCall(sendListing(0, "device:0", ReadMode.FRESH, 10))
                        .describeFailure())
                .contains("UNAVAILABLE", INCOMPLETE_MESSAGE, "0% complete");

        SERVER_IDS.forEach(id -> cluster.getServer(id).getDisk().setFreeBytes(SimulatedDisk.TOTAL_BYTES / 2));
        checkEveryNode();
    }

    /** The first edge of the path is a reverse entry, so a search of a partial backfill would find another path or none. */
    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void refusesSearchesUntilTheyAreExact(String release) throws Exception {
        startCluster(ReleasedArchive.unpackArchive(release, directory), 1);
        SERVER_IDS.forEach(id -> cluster.getServer(id).getDisk().setFreeBytes(900 << 20));
        cluster.waitUntilReady();
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
        var searches = new SearchClient(client);
        var search = new Search(List.of("card:1"), "card:71", 4, 30, List.of(), 10_000);
        assertThat(client.waitForCall(searches.findPath(0, search, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS))
                        .describeFailure())
                .contains("UNAVAILABLE", INCOMPLETE_MESSAGE);

        SERVER_IDS.forEach(id -> cluster.getServer(id).getDisk().setFreeBytes(SimulatedDisk.TOTAL_BYTES / 2));
        var banSearch = new Search(List.of("card:4"), null, 4, 30, List.of(), 10_000);
        List<Call<PathResult>> reads = new ArrayList<>();
        List<Call<CheckResult>> checks = new ArrayList<>();
        while (checks.size() < 10_000
                && reads.stream().filter(Call::isSuccessful).count() < 50) {
            cluster.getScheduler().runUntil(() -> countPages() > 0, Duration.ofSeconds(30));
            ReadMode mode = reads.size() % 2 == 0 ? ReadMode.FRESH : new ReadMode.Stale(2000);
            reads.add(searches.findPath(reads.size() % 3, search, mode, DEFAULT_TIMEOUT_MILLIS));
            checks.add(searches.writeAndSearch(checks.size() % 3, List.of(), banSearch, mode, DEFAULT_TIMEOUT_MILLIS));
            cluster.getScheduler().runFor(Duration.ofMillis(2));
        }
        client.waitForAllCalls();

        assertThat(reads.getFirst().describeFailure()).contains(INCOMPLETE_MESSAGE);
        assertThat(reads)
                .filteredOn(Call::isSuccessful)
                .isNotEmpty()
                .allSatisfy(call -> assertThat(
                                SearchClient.decodePath(call.getResult().path()).nodes())
                        .containsExactly("card:1", "account:1", "card:71"));
        List<NearestBan> outcomes = checks.stream()
                .map(call -> call.getResult().nearestBans().getFirst())
                .toList();
        assertThat(outcomes.getFirst()).isInstanceOf(NearestBan.Failure.class);
        GraphPath expectedPath = ((NearestBan.Answer) outcomes.getLast()).path();
        assertThat(expectedPath.isFound()).isTrue();
        assertThat(outcomes).allSatisfy(outcome -> {
            switch (outcome) {
                case NearestBan.Failure failure -> assertThat(failure.message()).contains(INCOMPLETE_MESSAGE);
                case NearestBan.Answer answer ->
                    assertThat(SearchClient.decodePath(answer.path())).isEqualTo(SearchClient.decodePath(expectedPath));
            }
        });
    }

    @Test
    void sendsNothingAgainAfterRestart() throws Exception {
        startCluster(ReleasedArchive.unpackArchive("0.5.0", directory), 1);
        checkEveryNode();
        long pageCount = countPages();

        SERVER_IDS.forEach(id -> cluster.getServer(id).crash());
        SERVER_IDS.forEach(cluster::startServer);
        checkEveryNode();

        assertThat(countPages()).isEqualTo(pageCount).isGreaterThan(9);
    }

    private void startCluster(ReleasedArchive archive, long seed) throws IOException {
        cluster = archive.createCluster(seed);
        client = new RecordingClient(cluster);
        SERVER_IDS.forEach(cluster::startServer);
    }

    private long countPages() {
        return cluster.sumCounters().getOrDefault("backfill_pages", 0L);
    }

    /** Reads at the latest version, and at one from before the upgrade. */
    private void checkEveryNode() {
        cluster.waitUntilReady();
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
        var export = new ChunkedExport(client, 0, null, ReadMode.FRESH);
        export.waitForLastCall().getResult();
        List<StoredEdge> edges = export.getAnswer().edges();
        assertThat(edges).hasSizeGreaterThan(600);
        long earlierVersion =
                edges.stream().mapToLong(StoredEdge::version).sorted().toArray()[edges.size() / 2];
        for (long version : List.of(export.getAnswer().version(), earlierVersion)) {
            Map<String, Set<StoredEdge>> edgesByNode = new TreeMap<>();
            edges.stream()
                    .filter(stored -> stored.version() <= version)
                    .forEach(stored -> Stream.of(
                                    stored.edge().source(), stored.edge().target())
                            .forEach(key -> edgesByNode
                                    .computeIfAbsent(key, _ -> new HashSet<>())
                                    .add(stored)));
            edgesByNode.forEach((key, expected) -> {
                var call = sendListing(Math.floorMod(key.hashCode(), 3), key, new ReadMode.Pinned(version), 1000);
                assertThat(client.waitForCall(call).getResult().items().stream().map(StoredEdge::decodeEdge))
                        .as("key=%s version=%d", key, version)
                        .containsExactlyInAnyOrderElementsOf(expected);
            });
        }
    }

    private Call<Page<VersionedEdge>> sendListing(int serverId, String key, ReadMode mode, int limit) {
        var start = new ListingStart.Node(Keys.encodeKey(key), false, mode);
        return client.sendCall(
                "neighbors",
                serverId,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.listNeighbors(start, limit, DEFAULT_TIMEOUT_MILLIS, callback));
    }
}
