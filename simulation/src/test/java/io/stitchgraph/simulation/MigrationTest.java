package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.RestoredDisksTest.writeToEveryShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.upgrade.StampStore;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Directories whose stamp is deleted stand for those of an earlier release. A rollback of all disks with their markers begins a
 * second history with the same terms, as release 0.3.0 did with any copies.
 */
class MigrationTest {
    private static final int SHARD_COUNT = 3;
    private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);
    private static final int ABANDONED_ID = 2;
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(10);

    private ScriptedCluster script = new ScriptedCluster(1, 3, SHARD_COUNT);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 30})
    void finishesByItself(int serverCount) {
        script = new ScriptedCluster(1, serverCount, serverCount);
        writeToEveryShard(script, "kept");

        removeStamps();

        script.recoverAndAudit();
        checkEqualStamps();
    }

    /** Server 0 has the first placement, and knows neither the added server nor the newest writes. */
    @Test
    void finishesBesideServerWithOldPlacement() {
        writeToEveryShard(script, "kept");
        script.getServer(0).crash();
        script.cluster.startServer(3);
        script.client.retryCall(
                () -> script.client.changePlacement(1, new PlacementChange.AddServer(GraphCluster.createAddress(3))));
        script.runFor(SETTLE_DURATION);
        IntStream.range(0, 100).forEach(index -> script.writeEdge(1, "new" + index, "target"));
        removeStamps();
        startServers(List.of(0, 1, 2));
        checkRefusal(FOUNDER_IDS, "waiting for servers [3]");

        script.recoverAndAudit();
        checkEqualStamps();
    }

    @Test
    void givesStampToEmptiedAndAddedServers() {
        writeToEveryShard(script, "kept");
        removeStamps();
        wipeServer(0);
        script.recoverAndAudit();

        wipeServer(1);
        script.recoverAndAudit();
        script.addServer(3);

        script.recoverAndAudit();
        checkEqualStamps();
    }

    /** Server 1 has a prefix of both histories, so only server 0 shows that server 2 is abandoned. */
    @Test
    void servesNoAbandonedHistoryBesideLaggingAndDeadServers() {
        abandonHistory(() -> writeLostEdges(60), () -> {
            script.getServer(1).crash();
            script.runFor(Duration.ofSeconds(3));
            writeToEveryShard(script, "new");
        });

        startServers(List.of(1, ABANDONED_ID));
        checkRefusal(List.of(1, ABANDONED_ID), "waiting for servers [0]");
        startServers(List.of(0));
        checkRefusal(FOUNDER_IDS, "servers 0 and 2 have different");

        wipeServer(ABANDONED_ID);
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 400})
    void stopsAtAbandonedDirectoryWithoutHistories(int lostEdgeCount) {
        abandonHistory(
                () -> writeLostEdges(lostEdgeCount),
                () -> IntStream.range(0, 400).forEach(index -> script.writeEdge(0, "new" + index, "target")));
        var editor = new DiskEditor(script.getServer(ABANDONED_ID).getDisk());
        editor.listPaths("history/.*").forEach(editor::deleteFile);

        startServers(FOUNDER_IDS);

        checkRefusal(FOUNDER_IDS, "and 2 have different");
    }

    /** The abandoned log ends before the others' checkpoints. Only if its edge store has the lost edge can that be compared. */
    @Test
    void refusesOrReplacesShortAbandonedLog() {
        abandonHistory(() -> writeLostEdges(1), () -> {
            script.getServer(ABANDONED_ID).crash();
            IntStream.range(0, 400).forEach(index -> script.writeEdge(0, "new" + index, "target"));
        });
        var editor = new DiskEditor(script.getServer(ABANDONED_ID).getDisk());
        editor.listPaths("history/.*").forEach(editor::deleteFile);
        startServers(FOUNDER_IDS);
        if (readStamp(ABANDONED_ID) == Messenger.NO_STAMP) {
            checkRefusal(FOUNDER_IDS, "and 2 have different");
            return;
        }

        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            var export = new ChunkedExport(script.client, ABANDONED_ID, shardId, ReadMode.FRESH);
            export.waitForLastCall();
            assertThat(export.getAnswer().edges())
                    .extracting(stored -> stored.edge().source())
                    .isNotEmpty()
                    .doesNotContain("lost0");
        }
        script.recoverAndAudit();
    }

    @Test
    void stopsAtPlacementOfAbandonedHistory() {
        abandonHistory(
                () -> {
                    script.addServer(3);
                    script.client.retryCall(
                            () -> script.client.changePlacement(0, new PlacementChange.RemoveServer(3)));
                    script.runFor(Duration.ofSeconds(30));
                    script.cluster.retireServer(3);
                },
                () -> writeToEveryShard(script, "new"));
        var editor = new DiskEditor(script.getServer(ABANDONED_ID).getDisk());
        editor.listPaths("(history|raft)/.*").forEach(editor::deleteFile);

        startServers(FOUNDER_IDS);

        checkRefusal(FOUNDER_IDS, "server 2 has a placement of epoch");
    }

    @Test
    void stopsAtDamagedCheckpoint() {
        IntStream.range(0, 400).forEach(index -> script.writeEdge(0, "kept" + index, "target"));
        removeStamps();
        var editor = new DiskEditor(script.getServer(1).getDisk());
        editor.listPaths("raft/checkpoints/group-0-.*/shard").forEach(editor::deleteFile);

        startServers(FOUNDER_IDS);

        checkRefusal(FOUNDER_IDS, "server 1 cannot read its replica of shard 0");
        wipeServer(1);
        script.recoverAndAudit();
    }

    /** Any one server may have the option, and the excluded server may be the one that would coordinate. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesServerForGood(boolean isExcludedRunning) {
        writeToEveryShard(script, "kept");
        removeStamps();
        script.cluster.startServer(2);
        script.cluster.getIncarnation(2).excludeFromMigration(List.of(0));
        startServers(isExcludedRunning ? List.of(0, 1) : List.of(1));
        script.writeEdge(1, "new", "target");

        startServers(List.of(0));
        checkRefusal(List.of(0), "this server is excluded");
        FOUNDER_IDS.forEach(id -> script.getServer(id).crash());
        startServers(FOUNDER_IDS);

        assertThat(readStamp(0)).isEqualTo(Messenger.NO_STAMP);
        checkRefusal(List.of(0), "server 1 has finished a migration without the data directory of server 0");
        wipeServer(0);
        script.recoverAndAudit();
        checkEqualStamps();
    }

    /** Release 0.3.0 kept no record of a server that it added and removed, as the founders' earlier copies have none. */
    @Test
    void refusesOldDirectoryOfServerWhoseIdIsUsedAgain() {
        int reusedId = 3;
        writeToEveryShard(script, "kept");
        script.runFor(Duration.ofSeconds(2));
        List<Runnable> rollbacks = FOUNDER_IDS.stream()
                .map(id -> script.getServer(id).createRollback())
                .toList();
        script.addServer(reusedId);
        rollbacks.forEach(Runnable::run);
        removeStamps();
        Runnable oldDirectory = script.getServer(reusedId).createRollback();
        wipeServer(reusedId);
        startServers(FOUNDER_IDS);
        script.addServer(reusedId);
        writeToEveryShard(script, "new");

        oldDirectory.run();
        startServers(List.of(reusedId));

        checkRefusal(List.of(reusedId), "has finished a migration without the data directory of server 3");
        assertThat(script.readNode(0, "target").size()).isEqualTo(2 * SHARD_COUNT + 1);
    }

    /** The cluster is migrated, rolled back to the copies, and migrated again. */
    @Test
    void ignoresDirectoryOfEarlierMigration() {
        writeToEveryShard(script, "kept");
        removeStamps();
        List<Runnable> rollbacks = FOUNDER_IDS.stream()
                .map(id -> script.getServer(id).createRollback())
                .toList();
        startServers(FOUNDER_IDS);
        writeLostEdges(60);
        Runnable abandonedDirectory = script.getServer(ABANDONED_ID).createRollback();
        rollbacks.forEach(Runnable::run);
        startServers(FOUNDER_IDS);
        writeToEveryShard(script, "new");

        abandonedDirectory.run();
        startServers(FOUNDER_IDS);

        checkRefusal(List.of(ABANDONED_ID), "diverged: this data directory is from another migration");
        assertThat(script.readNode(0, "target").size()).isEqualTo(2 * SHARD_COUNT + 1);
        wipeServer(ABANDONED_ID);
        script.recoverAndAudit();
    }

    /** Equal cluster ids and first versions stand for the unbound files of release 0.3.0. Every replica has the same foreign file. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void stopsAtHistoryOfAnotherClusterInOnlyShard(int serverCount) {
        byte[] foreignHistory = new DiskEditor(createSingleShard(serverCount, List.of("foreign", "both"))
                        .getServer(0)
                        .getDisk())
                .readFile("history/0/deltas");
        script = createSingleShard(serverCount, List.of("own", "both"));
        removeStamps();
        for (int serverId : script.cluster.getServerIds()) {
            new DiskEditor(script.getServer(serverId).getDisk()).writeFile("history/0/deltas", foreignHistory);
        }

        startServers(script.cluster.getServerIds());

        checkRefusal(script.cluster.getServerIds(), "has files of two clusters: history/0/deltas");
    }

    private static ScriptedCluster createSingleShard(int serverCount, List<String> keys) {
        var cluster = new ScriptedCluster(1, serverCount, 1);
        keys.forEach(key -> cluster.writeEdge(0, key, "target"));
        cluster.runFor(Duration.ofSeconds(5));
        return cluster;
    }

    /** Runs history, rolls the founders back, and runs newHistory. Then all are stopped, and server 2 has its abandoned directory. */
    private void abandonHistory(Runnable history, Runnable newHistory) {
        writeToEveryShard(script, "kept");
        script.runFor(Duration.ofSeconds(2));
        List<Runnable> rollbacks = FOUNDER_IDS.stream()
                .map(id -> script.getServer(id).createRollback())
                .toList();
        FOUNDER_IDS.forEach(id -> script.getServer(id).crash());
        startServers(FOUNDER_IDS);
        history.run();
        script.runFor(Duration.ofSeconds(2));
        Runnable abandonedDirectory = script.getServer(ABANDONED_ID).createRollback();
        rollbacks.forEach(Runnable::run);
        startServers(FOUNDER_IDS);
        newHistory.run();
        script.runFor(Duration.ofSeconds(2));
        abandonedDirectory.run();
        removeStamps();
    }

    /** Uses its own client, so that the script's history has no write that is rolled back. */
    private void writeLostEdges(int edgeCount) {
        var client = new RecordingClient(script.cluster);
        for (int index = 0; index < edgeCount; index++) {
            List<TextEdge> edges = List.of(new TextEdge("lost" + index, "target", "link"));
            client.retryCall(() -> client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        }
    }

    /** Kills every server. */
    private void removeStamps() {
        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).crash();
            Directory directory = script.getServer(serverId).getDisk().openRoot();
            directory.listNames().stream()
                    .filter(name -> name.startsWith("stamp-") || name.equals("saved-stamp"))
                    .forEach(directory::deleteEntry);
            directory.sync();
        }
    }

    private void wipeServer(int serverId) {
        script.getServer(serverId).losePower();
        script.getServer(serverId).getDisk().wipe();
    }

    private void startServers(List<Integer> serverIds) {
        serverIds.forEach(script.cluster::startServer);
        script.runFor(SETTLE_DURATION);
    }

    private long readStamp(int serverId) {
        return new StampStore(script.getServer(serverId).getDisk().openRoot()).readStamp();
    }

    private void checkEqualStamps() {
        assertThat(script.cluster.getServerIds().stream().map(this::readStamp).distinct())
                .singleElement()
                .matches(stamp -> stamp > Messenger.FOUNDING_STAMP);
    }

    private void checkRefusal(List<Integer> serverIds, String expectedReason) {
        for (int serverId : serverIds) {
            ServerStatus status = script.cluster.findStatus(serverId).orElseThrow();
            assertThat(status.ready()).isFalse();
            assertThat(status.replicas())
                    .isNotEmpty()
                    .allSatisfy(replica -> assertThat(replica.waitReason()).contains(expectedReason));
            for (ReadMode mode : List.of(ReadMode.FRESH, new ReadMode.Pinned(1))) {
                var read = script.client.readComponents(serverId, List.of("target"), mode, DEFAULT_TIMEOUT_MILLIS);
                assertThat(script.client.waitForCall(read).describeFailure()).contains("UNAVAILABLE", expectedReason);
            }
        }
    }

    @Test
    void rejoinsAfterLosingItsEmptyDirectories() {
        script.writeEdge(0, "a", "b");
        long stamp = readStamp(2);
        script.getServer(2).crash();
        Directory directory = script.getServer(2).getDisk().openRoot();
        directory.listNames().stream()
                .filter(name -> name.startsWith("stamp-") || name.startsWith("cluster-version-"))
                .forEach(directory::deleteEntry);

        script.recoverAndAudit();

        assertThat(readStamp(2)).isEqualTo(stamp);
    }
}
