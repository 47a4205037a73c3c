package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.EdgeStoreTest.createEdges;
import static io.stitchgraph.storage.edge.StoreFixture.SMALL_LIMITS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskBudget;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PurgeProgressTest {
    private static final int EDGE_COUNT = 20_000;
    private static final int SOURCE_COUNT = 500;
    private static final long REMOVAL_VERSION = 2;
    private static final long MIN_FREE_BYTES =
            DiskBudget.computeMinFreeBytes(new Directory.Space(0, SimulatedDisk.TOTAL_BYTES));

    private final StoreFixture fixture = new StoreFixture(1, SMALL_LIMITS);

    @BeforeEach
    void removeNode() {
        fixture.addEdges(1, createEdges(0, EDGE_COUNT, SOURCE_COUNT));
        fixture.runWithCheckpoints(Duration.ofSeconds(60));
        fixture.store.addRemoval(
                new Removal(REMOVAL_VERSION, List.of(new RemovalRule.Nodes(List.of("account:7".getBytes(UTF_8))))));
    }

    @Test
    void endsBesideSnapshotsThatOverlap() {
        EdgeSnapshot snapshot = fixture.store.openSnapshot(REMOVAL_VERSION);
        for (int count = 0; count < 120 && !fixture.store.dropHiddenEntries(REMOVAL_VERSION); count++) {
            fixture.runWithCheckpoints(Duration.ofSeconds(1));
            EdgeSnapshot next = fixture.store.openSnapshot(REMOVAL_VERSION);
            snapshot.close();
            snapshot = next;
        }
        assertPurged();
    }

    @Test
    void isNotDoneWhileSnapshotKeepsTheDroppedEntries() {
        try (EdgeSnapshot snapshot = fixture.store.openSnapshot(1)) {
            runPurge();
            assertThat(fixture.store.dropHiddenEntries(REMOVAL_VERSION)).isFalse();
            assertThat(StoreFixture.readSnapshot(snapshot, 1)).hasSize(EDGE_COUNT);
        }
        assertPurged();
    }

    @Test
    void usesTheMarginAndReportsWhatIsMissingBelowIt() {
        fixture.server.getDisk().setFreeBytes(MIN_FREE_BYTES);
        runPurge();
        assertThat(fixture.store.dropHiddenEntries(REMOVAL_VERSION)).isFalse();
        assertThat(fixture.store.estimateMissingPurgeBytes()).isPositive();

        fixture.server.getDisk().setFreeBytes(MIN_FREE_BYTES + 2L * SMALL_LIMITS.minFileBytes());
        runPurge();
        assertPurged();
    }

    @Test
    void endsAcrossRestoresThatAreEachTooShortForIt() {
        int restoreCount = 0;
        for (; restoreCount < 40 && !fixture.store.dropHiddenEntries(REMOVAL_VERSION); restoreCount++) {
            fixture.runWithCheckpoints(Duration.ofMillis(500));
            fixture.replaceCheckpoint();
            assertThat(fixture.restoreCheckpoint(fixture.lastCheckpointName)).isNull();
        }

        assertThat(restoreCount).isGreaterThan(2);
        assertPurged();
    }

    @Test
    void dropsExpiredVersionsAndKeepsRenewedEdgesAcrossRestores() {
        fixture.addEdges(4, createEdges(EDGE_COUNT / 2, EDGE_COUNT, SOURCE_COUNT));
        fixture.store.addRemoval(new Removal(5, List.of(new RemovalRule.Expiry(3))));
        List<StoreFixture.Row> expectedRows = fixture.listRows(null, 5, 1000);

        for (int count = 0; count < 80 && !fixture.store.dropHiddenEntries(5); count++) {
            fixture.runWithCheckpoints(Duration.ofMillis(250));
            fixture.replaceCheckpoint();
            assertThat(fixture.restoreCheckpoint(fixture.lastCheckpointName)).isNull();
        }

        assertThat(fixture.store.dropHiddenEntries(5)).isTrue();
        assertThat(fixture.listRows(null, 5, 1000)).isEqualTo(expectedRows);
    }

    private void runPurge() {
        fixture.store.dropHiddenEntries(REMOVAL_VERSION);
        fixture.runWithCheckpoints(Duration.ofMinutes(2));
    }

    private void assertPurged() {
        assertThat(fixture.store.dropHiddenEntries(REMOVAL_VERSION)).isTrue();
        assertThat(fixture.store.estimateMissingPurgeBytes()).isZero();
        assertThat(fixture.listRows(null, REMOVAL_VERSION, 1000)).hasSize(EDGE_COUNT - EDGE_COUNT / SOURCE_COUNT);
    }
}
