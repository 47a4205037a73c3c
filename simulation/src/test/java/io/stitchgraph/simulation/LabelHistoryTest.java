package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Label snapshots, and the summaries of a heavy component at old versions. */
class LabelHistoryTest {
    private static final String GIANT = "account:giant";
    private static final String SNAPSHOT = "history/0/snapshot";

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 3);
    private final GraphCluster cluster = script.cluster;
    private final Map<Long, Long> sizesByVersion = new TreeMap<>();

    @Test
    void startsFromSnapshotsAndRepairsTheHistoryThatItSkipped() {
        growUntil(() -> sizesByVersion.size() == 300);
        script.getServer(0).crash();
        editDisk(0).flipBit("history/0/deltas", 0.05);
        cluster.startServer(0);
        cluster.waitUntilReady();

        assertThat(getCounters(0))
                .containsEntry("label_snapshots_restored", 3L)
                .containsEntry("damaged_files", 1L)
                .containsEntry("repaired_files", 1L)
                .containsEntry("scrub_passes", 0L);
        checkOldVersions();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesDamagedSnapshot(boolean isRunning) {
        growUntil(() -> hasFile(0, SNAPSHOT));
        script.runFor(Duration.ofSeconds(7));
        if (!isRunning) {
            script.getServer(0).crash();
        }
        editDisk(0).flipBit(SNAPSHOT, 0.5);
        cluster.startServer(0);
        script.runFor(Duration.ofSeconds(10));

        assertThat(getCounters(0)).containsEntry("damaged_files", 1L).containsEntry("repaired_files", 1L);
        assertThat(hasFile(0, SNAPSHOT)).isTrue();
        checkOldVersions();
    }

    @Test
    void finishesSnapshotAfterClockJumpInsideStep() {
        growUntil(() -> hasFile(0, SNAPSHOT + ".tmp"));
        // The first jump ends any pause, so a later one falls inside a step.
        for (int count = 0; count < 2 && hasFile(0, SNAPSHOT + ".tmp"); count++) {
            script.getServer(0).advanceClock(Duration.ofHours(1));
            script.runFor(Duration.ofNanos(50_000));
        }
        script.runFor(Duration.ofSeconds(10));

        assertThat(hasFile(0, SNAPSHOT + ".tmp")).isFalse();
        assertThat(hasFile(0, SNAPSHOT)).isTrue();
    }

    @Test
    void keepsPreviousSnapshotAfterPowerLossDuringTheNext() {
        growUntil(() -> hasFile(0, SNAPSHOT) && hasFile(0, SNAPSHOT + ".tmp"));
        script.getServer(0).losePower();
        cluster.startServer(0);
        cluster.waitUntilReady();

        assertThat(getCounters(0).get("label_snapshots_restored")).isPositive();
        assertThat(getCounters(0)).containsEntry("damaged_files", 0L);
        checkOldVersions();
    }

    /** The version after the gap is in a period for which the stitcher has written nothing. */
    @Test
    void findsSummaryAcrossVersionGap() {
        growUntil(() -> sizesByVersion.size() == 40);
        script.runFor(Duration.ofSeconds(2));
        cluster.getServerIds().forEach(serverId -> script.getServer(serverId).losePower());
        cluster.getServerIds().forEach(cluster::startServer);
        cluster.waitUntilReady();
        var answer = script.client.retryCall(() -> script.sendFreshRead(0, GIANT));

        assertThat(answer.stamp().version()).isGreaterThan(1 << 22);
        assertThat(answer.nodes().getFirst().size()).isEqualTo(41);
        assertThat(script.getCounter("summary_searches")).isPositive();
        sizesByVersion.put(answer.stamp().version(), 41L);
        growUntil(() -> sizesByVersion.size() == 60);
        checkOldVersions();
    }

    private void growUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(sizesByVersion).hasSizeLessThan(2000);
            long size = script.readNode(0, GIANT).size();
            long version = script.writeEdge(0, GIANT, "card:" + "x".repeat(40) + sizesByVersion.size());
            sizesByVersion.put(version, Math.max(size, 1) + 1);
            cluster.getScheduler().runUntil(condition, Duration.ofMillis(30));
        }
    }

    /** Reads after a restart of all servers, which empties the gateways' caches. */
    private void checkOldVersions() {
        cluster.getServerIds().forEach(serverId -> script.getServer(serverId).crash());
        script.recoverAndAudit();
        sizesByVersion.forEach((version, expectedSize) -> {
            var answer = script.client.retryCall(
                    () -> script.client.readComponents(1, List.of(GIANT), new ReadMode.Pinned(version), 5000));
            assertThat(answer.nodes().getFirst().size())
                    .as("version=%d", version)
                    .isEqualTo(expectedSize);
        });
    }

    private Map<String, Long> getCounters(int serverId) {
        return cluster.findStatus(serverId).orElseThrow().counters();
    }

    private boolean hasFile(int serverId, String path) {
        return script.getServer(serverId).getDisk().getFileSizes().containsKey(path);
    }

    private DiskEditor editDisk(int serverId) {
        return new DiskEditor(script.getServer(serverId).getDisk());
    }
}
