package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ReleasedArchive.SERVER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.upgrade.StampStore;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrates the files that earlier releases have written, on three servers of which server 2 lags. */
class ReleasedMigrationTest {
    private static final int SEED_COUNT = 15;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void waitsForEveryServerAndThenAuditsTheGraph(String release) throws Exception {
        GraphCluster cluster = ReleasedArchive.unpackArchive(release, directory).createCluster(1);
        var editor = new DiskEditor(cluster.getServer(0).getDisk());
        List<String> oldArchives = editor.listPaths("raft/archive/.*");
        List.of(0, 1).forEach(cluster::startServer);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        var client = new RecordingClient(cluster);
        assertThat(client.waitForCall(sendRead(client, 1)).describeFailure())
                .contains("UNAVAILABLE", "migrating: waiting for servers [2]");

        assertThat(editor.listPaths("raft/archive/.*")).noneMatch(oldArchives::contains);

        cluster.startServer(2);

        checkMigration(cluster);
        cluster.getScheduler().runFor(Duration.ofSeconds(30));
        List<OperationStatus> operations = client.retryCall(() -> client.sendCall(
                "listOperations",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.getOperations().listOperations(DEFAULT_TIMEOUT_MILLIS, callback)));
        assertThat(operations)
                .extracting(OperationStatus::record)
                .filteredOn(record -> record.definition().name().startsWith("migration-"))
                .singleElement()
                .returns(OperationRecord.State.DONE, OperationRecord::state)
                .returns(0L, record -> record.result().counts().get(OperationResult.MISMATCH_COUNT));
    }

    /** Each round interrupts some servers inside a disk operation, or just after a step of the migration. */
    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void finishesAfterCrashesAndPowerLosses(String release) throws Exception {
        ReleasedArchive archive = ReleasedArchive.unpackArchive(release, directory);
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            GraphCluster cluster = archive.createCluster(seed);
            var random = new Random(seed);
            for (int round = 0; round < 3; round++) {
                SERVER_IDS.forEach(cluster::startServer);
                SimulatedServer victim = cluster.getServer(random.nextInt(SERVER_IDS.size()));
                switch (random.nextInt(3)) {
                    case 0 -> {
                        victim.losePowerAfterOperations(random.nextInt(200));
                        cluster.getScheduler().runUntil(() -> !victim.isRunning(), Duration.ofSeconds(3));
                    }
                    case 1 -> runUntilEntry(cluster, victim, "prepared-stamp-");
                    default -> runUntilEntry(cluster, victim, "stamp-");
                }
                for (int serverId : SERVER_IDS) {
                    cluster.getServer(serverId).getDisk().clearFaults();
                    switch (random.nextInt(3)) {
                        case 0 -> cluster.getServer(serverId).losePower();
                        case 1 -> cluster.getServer(serverId).crash();
                        default -> {}
                    }
                }
            }
            SERVER_IDS.forEach(cluster::startServer);

            checkMigration(cluster);
        }
    }

    private static void runUntilEntry(GraphCluster cluster, SimulatedServer server, String prefix) {
        cluster.getScheduler()
                .runUntil(
                        () -> server.getDisk().openRoot().listNames().stream()
                                .anyMatch(name -> name.startsWith(prefix)),
                        Duration.ofSeconds(3));
    }

    private static void checkMigration(GraphCluster cluster) {
        cluster.waitUntilReady();
        assertThat(SERVER_IDS.stream()
                        .map(id ->
                                new StampStore(cluster.getServer(id).getDisk().openRoot()).readStamp())
                        .distinct())
                .singleElement()
                .matches(stamp -> stamp > Messenger.FOUNDING_STAMP);
        var client = new RecordingClient(cluster);
        for (int serverId : SERVER_IDS) {
            // Server 2 has missed the last requests, which unban account:3 and ban account:4.
            assertThat(client.retryCall(() -> sendRead(client, serverId)).nodes())
                    .extracting(Components.NodeState::banned)
                    .containsExactly(false, true);
        }
        cluster.waitUntil(
                "every server knows the cluster version",
                Duration.ofSeconds(5),
                () -> cluster.getStatuses().stream()
                        .allMatch(status -> status.clusterVersion() == ClusterVersionRange.SUPPORTED.max()));
    }

    private static Call<Components> sendRead(RecordingClient client, int serverId) {
        return client.readComponents(
                serverId, List.of("account:3", "account:4"), ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS);
    }
}
