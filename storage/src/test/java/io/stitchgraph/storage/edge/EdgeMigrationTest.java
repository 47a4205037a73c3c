package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.SMALL_LIMITS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import io.stitchgraph.testkit.LegacyCheckpointWriter;
import io.stitchgraph.testkit.LegacyCheckpointWriter.StoredEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The migration of the runs of release 0.3.0, which is a full merge, under crashes and damage. */
class EdgeMigrationTest {
    private static final int EDGE_COUNT = 6000;
    private static final long LAST_VERSION = Long.MAX_VALUE;
    private static final Set<Row> EXPECTED_ROWS = Set.copyOf(createRows(0, EDGE_COUNT, 1));

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    /** Half of the rows follow a gap in the versions. */
    private static List<Row> createRows(int start, int end, long firstVersion) {
        return IntStream.range(start, end)
                .mapToObj(index -> new Row(
                        new TextEdge("account:" + index % 701, "card:" + index * 7919L, "t" + index % 40),
                        firstVersion + index + ((index % 2L) << 44)))
                .toList();
    }

    private static List<StoredEdge> createRun(int start, int end, long firstVersion) {
        return createRows(start, end, firstVersion).stream()
                .map(row -> new StoredEdge(
                        row.edge().source(), row.edge().target(), row.edge().type(), row.version()))
                .toList();
    }

    private static StoreFixture createLegacyStore(long seed) {
        var fixture = new StoreFixture(seed, SMALL_LIMITS);
        new LegacyCheckpointWriter(StoreFixture.PARTITIONER::hashKey)
                .writeCheckpoint(
                        fixture.root.openDirectory("legacy"),
                        "shared-legacy-",
                        List.of(createRun(4000, 5500, 9), createRun(0, 5000, 1), createRun(5000, EDGE_COUNT, 1)));
        fixture.lastCheckpointName = "legacy";
        return fixture;
    }

    private static void restartServer(StoreFixture fixture) {
        fixture.server.losePower();
        fixture.server.getDisk().clearFaults();
        fixture.startServer();
        assertThat(fixture.restoreCheckpoint(fixture.lastCheckpointName)).isNull();
    }

    private static void assertRows(StoreFixture fixture) {
        List<Row> rows = fixture.listRows(null, LAST_VERSION, 1000);
        assertThat(rows).hasSize(EDGE_COUNT);
        assertThat(Set.copyOf(rows)).isEqualTo(EXPECTED_ROWS);
    }

    private static boolean hasLegacyFile(StoreFixture fixture) {
        return fixture.root.openDirectory(fixture.lastCheckpointName).listNames().stream()
                .anyMatch(name -> name.contains("legacy"));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsEveryEdgeThroughPowerLosses(long seed) {
        StoreFixture fixture = createLegacyStore(seed);
        var random = new Random(seed);
        for (int round = 0; round < 4; round++) {
            restartServer(fixture);
            fixture.server.losePowerAfterOperations(1 + random.nextInt(60 << round));
            // This checkpoint has the legacy files and the first of their replacements.
            fixture.runFor(Duration.ofMillis(random.nextInt(100)));
            if (fixture.server.isRunning()) {
                fixture.replaceCheckpoint();
            }
            fixture.runWithCheckpoints(Duration.ofSeconds(1));
        }
        restartServer(fixture);
        assertRows(fixture);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(hasLegacyFile(fixture)).isFalse();
        restartServer(fixture);
        assertRows(fixture);
        assertThat(fixture.corruptionReports).isEmpty();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void neverMigratesDamage(long seed) {
        StoreFixture fixture = createLegacyStore(seed);
        fixture.server.getDisk().flipRandomBit(path -> path.startsWith("legacy/shared-"));
        fixture.server.crash();
        fixture.startServer();
        List<String> reports = new ArrayList<>();
        reports.add(fixture.restoreCheckpoint("legacy"));
        fixture.runWithCheckpoints(Duration.ofSeconds(5));
        reports.addAll(fixture.corruptionReports);

        assertThat(reports)
                .filteredOn(report -> report != null)
                .singleElement()
                .asString()
                .contains("shared-legacy");
        assertThat(fixture.store.openSnapshot(LAST_VERSION)).isNull();
        assertThat(hasLegacyFile(fixture)).isTrue();
    }

    @Test
    void requestsCheckpointAfterMigrationOfSmallRun() {
        var fixture = new StoreFixture(1, SMALL_LIMITS);
        new LegacyCheckpointWriter(StoreFixture.PARTITIONER::hashKey)
                .writeCheckpoint(fixture.root.openDirectory("legacy"), "shared-legacy-", List.of(createRun(0, 3, 1)));
        fixture.lastCheckpointName = "legacy";
        assertThat(fixture.restoreCheckpoint("legacy")).isNull();
        fixture.runWithCheckpoints(Duration.ofSeconds(30));

        assertThat(hasLegacyFile(fixture)).isFalse();
        assertThat(fixture.store.needsCheckpoint()).isFalse();
    }

    @Test
    void servesLegacyRunsUntilDiskHasSpaceAndKeepsPositions() {
        StoreFixture fixture = createLegacyStore(1);
        long legacyBytes = fixture.measureDiskBytes();
        fixture.server.getDisk().setFreeBytes(0);
        assertThat(fixture.restoreCheckpoint("legacy")).isNull();
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(fixture.peakDiskBytes).isEqualTo(legacyBytes);
        assertRows(fixture);
        List<Row> allRows = fixture.listRows(null, LAST_VERSION, 1000);
        byte[] position =
                fixture.readSlice(null, LAST_VERSION, StoreFixture.START, 40).nextPosition();

        fixture.server.getDisk().clearFaults();
        fixture.runWithCheckpoints(Duration.ofSeconds(5));

        assertThat(hasLegacyFile(fixture)).isFalse();
        List<Row> rows = new ArrayList<>();
        assertThat(fixture.collectRows(null, LAST_VERSION, position, 1000, rows))
                .isTrue();
        assertThat(rows).isEqualTo(allRows.subList(40, EDGE_COUNT));
    }
}
