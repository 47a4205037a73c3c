package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damaged and misplaced files on three servers, each of which hosts the root and both shards. */
@Tag("slow")
class DamageTest {
    private static final String HISTORY = "history/0/deltas";
    private static final String LABEL_FILE = "scratch/0-.*/labels/shared-labels-[0-9-]*";
    private static final String SHARD_CHECKPOINT = "raft/checkpoints/group-0-.*/";
    private static final String ROOT_CHECKPOINT = "raft/checkpoints/group-" + ROOT + "-.*/";

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 2);
    private final GraphCluster cluster = script.cluster;
    private int edgeCount;

    @BeforeEach
    void writeFirstEdges() {
        writeEdges(300);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "placement",
                HISTORY,
                SHARD_CHECKPOINT + "manifest",
                SHARD_CHECKPOINT + "shard",
                SHARD_CHECKPOINT + "edges",
                SHARD_CHECKPOINT + "shared-.*",
                ROOT_CHECKPOINT + "root",
                ROOT_CHECKPOINT + "stitcher",
                ROOT_CHECKPOINT + "stitcher-window-.*"
            })
    void repairsFileOnEachDiskInTurn(String pathRegex) {
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).flipBit(findLargestFile(serverId, pathRegex), 0.5);
            waitForRepairs(serverId + 1);
        }
        assertThat(script.getCounter("scrubbed_bytes")).isPositive();
        restartAllAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesUnreadableBlockInEachFile(boolean isRestarted) {
        for (String pathRegex : List.of(
                "placement",
                HISTORY,
                "raft/log-.*",
                SHARD_CHECKPOINT + "manifest",
                SHARD_CHECKPOINT + "shard",
                SHARD_CHECKPOINT + "shared-.*",
                ROOT_CHECKPOINT + "root")) {
            if (isRestarted) {
                script.getServer(0).crash();
            }
            String path = pathRegex.startsWith("raft/log")
                    ? editDisk(0).listPaths(pathRegex).getFirst()
                    : findLargestFile(0, pathRegex);
            long repairCount = script.getCounter("repaired_files");
            script.getServer(0).getDisk().markBlockUnreadable(path, 0);
            if (isRestarted) {
                cluster.startServer(0);
            }
            cluster.waitUntil(
                    "the repair of " + path,
                    Duration.ofSeconds(30),
                    () -> cluster.isReady()
                            && ((isRestarted && path.equals("placement"))
                                    || script.getCounter("repaired_files") > repairCount));
            script.runFor(Duration.ofSeconds(3));
        }
        script.getServer(0).getDisk().clearUnreadableBlocks();
        restartAllAndAudit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"scratch/0-.*/edges/shared-.*", ".*/shared-[0-9a-f]{24}-.*"})
    void repairsRunFilesThatAreDeletedWhileRunning(String pathRegex) {
        assertThat(editDisk(0).listPaths(pathRegex)).isNotEmpty();
        // As on a real disk, the open files stay readable.
        editDisk(0).listPaths(pathRegex).forEach(editDisk(0)::deleteFile);
        writeEdges(300);
        cluster.waitUntilReady();
        assertThat(script.getCounter("repaired_files")).isPositive().isEqualTo(script.getCounter("damaged_files"));
        restartAllAndAudit();
    }

    @Test
    void blocksRestartWhilePeerIsDamaged() {
        int leaderId = script.getLeaderId(0);
        int damagedId = script.getFollowerIds(0).getFirst();
        // The delay keeps the replica damaged for several heartbeats.
        cluster.getServerIds().stream()
                .filter(id -> id != damagedId)
                .forEach(id -> cluster.getNetwork().setLinkDelay(id, damagedId, Duration.ofMillis(150)));
        editDisk(damagedId).flipBit(findLargestFile(damagedId, SHARD_CHECKPOINT + "shared-.*"), 0.5);
        cluster.waitUntil(
                "the detection of the damage",
                Duration.ofSeconds(30),
                () -> cluster.findStatus(damagedId).orElseThrow().replicas().stream()
                        .anyMatch(
                                replica -> String.valueOf(replica.waitReason()).startsWith("damaged")));
        script.runFor(Duration.ofMillis(320));
        assertThat(cluster.findStatus(leaderId).orElseThrow().restartBlocker()).contains("shard 0");

        waitForRepairs(1);
        // The delay can also make that server count as slow, which the status names only if nothing else blocks.
        assertThat(cluster.findStatus(leaderId).orElseThrow().restartBlocker())
                .satisfiesAnyOf(
                        blocker -> assertThat(blocker).isNull(),
                        blocker -> assertThat(blocker).contains("server " + damagedId + ", which is slow"));
        cluster.getServerIds().forEach(id -> cluster.getNetwork().setLinkDelay(id, damagedId, Duration.ZERO));
        cluster.waitUntil(
                "the end of every blocker",
                Duration.ofSeconds(30),
                () -> cluster.findStatus(leaderId).orElseThrow().restartBlocker() == null);
    }

    /** The second server is down meanwhile, so that the first has an archive and spill files. */
    @ParameterizedTest
    @ValueSource(strings = {"raft/log-.*", "history/.*", "scratch/.*", "raft/archive.*", "raft/checkpoints/.*"})
    void keepsRunningWhileFilesAreDeleted(String pathRegex) {
        script.getServer(1).crash();
        script.runFor(Duration.ofSeconds(3));
        int deletedCount = 0;
        for (int index = 0; index < 1500; index++) {
            script.writeEdge(2, "account:" + "x".repeat(200) + index, "card:" + "y".repeat(200) + index);
            if (index == 500) {
                script.cluster.startServer(1);
            }
            if (index % 250 == 0 && index >= 500) {
                List<String> paths = editDisk(0).listPaths(pathRegex);
                paths.forEach(editDisk(0)::deleteFile);
                deletedCount += paths.size();
            }
        }
        assertThat(deletedCount).isPositive();
        script.runFor(Duration.ofSeconds(10));
        cluster.waitUntilReady();
        restartAllAndAudit();
    }

    /** The file is damaged before a checkpoint has recorded its checksums. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsNewLabelFile(boolean isDeleted) {
        var load = new ScriptedLoad(script, "new", "account:0");
        load.stageNodes();
        StageRequest.Switch request = load.prepareSwitch(load.pauseReports(1000));
        DiskEditor editor = editDisk(script.getFollowerIds(0).getFirst());
        damageNextLabelFile(editor, editor.listPaths(LABEL_FILE), isDeleted);
        load.sendSwitch(request);
        waitForRepairs(1);
    }

    /** As in release 0.4.0, the manifest's checksums come from the damaged file. No read of this replica needs that file. */
    @Test
    void repairsLabelFileWhoseManifestIncludesDamage() {
        var load = new ScriptedLoad(script, "new", "account:0");
        load.stageNodes();
        load.sendSwitch(load.prepareSwitch(load.pauseReports(1000)));
        script.runFor(Duration.ofSeconds(5));
        script.getServer(0).crash();
        DiskEditor editor = editDisk(0);
        String path = findLargestFile(0, SHARD_CHECKPOINT + "shared-labels-.*");
        byte[] content = editor.readFile(path);
        // The history has its own link to the intact file.
        editor.deleteFile(path);
        editor.writeFile(path, content);
        editor.flipBit(path, 0.5);
        editor.listPaths(SHARD_CHECKPOINT + "manifest").forEach(editor::deleteFile);
        ReplicationHost.bindFiles(script.getServer(0).start(), 0);
        script.getServer(0).crash();

        cluster.startServer(0);
        waitForRepairs(1);
    }

    /** Reads do not cover every byte of a run file, so the scrubber must. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.25, 0.75, 0.9, 0.95, 0.99, 0.9999})
    void repairsAnyPartOfRunFileWithoutReadOrRestart(double relativeOffset) {
        editDisk(0).flipBit(findLargestFile(0, SHARD_CHECKPOINT + "shared-.*"), relativeOffset);
        waitForRepairs(1);
        restartAllAndAudit();
    }

    /** A repair may replace the files, so each index is taken from a new list. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 0.9999})
    void repairsEachRunFileWithoutReadOrRestart(double relativeOffset) {
        String pathRegex = SHARD_CHECKPOINT + "shared-.*";
        int repairCount = 0;
        while (repairCount < editDisk(0).listPaths(pathRegex).size()) {
            editDisk(0).flipBit(editDisk(0).listPaths(pathRegex).get(repairCount), relativeOffset);
            waitForRepairs(++repairCount);
        }
        assertThat(repairCount).isGreaterThan(1);
        restartAllAndAudit();
    }

    @Test
    void repairsLogFromMemoryOnAllDisksAtOnce() {
        for (int serverId = 0; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            editor.listPaths("raft/log-.*").forEach(path -> editor.flipBit(path, 0));
        }
        script.runFor(Duration.ofSeconds(10));
        assertThat(script.getCounter("repaired_files")).isGreaterThanOrEqualTo(3);
        restartAllAndAudit();
    }

    /** The replica with the newest checkpoint needs a peer to take another, although no write follows the audit. */
    @Test
    void repairsCheckpointsOfIdleShardAfterPowerLoss() {
        List.of(0, 1, 2).forEach(serverId -> script.getServer(serverId).losePower());
        List.of(0, 1, 2).forEach(cluster::startServer);
        cluster.waitUntilReady();
        for (int serverId = 0; serverId < 3; serverId++) {
            script.getServer(serverId).crash();
            editDisk(serverId).flipBit(findLargestFile(serverId, SHARD_CHECKPOINT + "shared-.*"), 0.5);
            cluster.startServer(serverId);
            waitForRepairs(serverId + 1);
        }
        restartAllAndAudit();
    }

    @Test
    void repairsSpillFile() {
        for (int index = 0; editDisk(0).listPaths(ROOT_CHECKPOINT + "shared-.*").isEmpty(); index++) {
            assertThat(index).isLessThan(500);
            script.writeEdge(0, "account:" + "x".repeat(200) + index, "card:" + "y".repeat(200) + index);
        }
        script.runFor(Duration.ofSeconds(2));
        editDisk(0).flipBit(findLargestFile(0, ROOT_CHECKPOINT + "shared-.*"), 0.5);
        waitForRepairs(1);
        restartAllAndAudit();
    }

    /** The shards cannot store their deltas, so the root keeps its spill files. */
    @Test
    void keepsLastCheckpointsOfRootAfterItsSpillFilesAreDeleted() {
        cluster.getServerIds()
                .forEach(id -> script.getServer(id).getDisk().blockWrites(path -> path.startsWith("history/")));
        for (int index = 0; index < 400; index++) {
            script.client.waitForCall(
                    script.sendEdge(0, "account:" + "x".repeat(200) + index, "card:" + "y".repeat(200) + index));
            for (int serverId = 0; index == 200 && serverId < 3; serverId++) {
                List<String> paths = editDisk(serverId).listPaths("scratch/.*/shared-backlog-.*");
                assertThat(paths).isNotEmpty();
                paths.forEach(editDisk(serverId)::deleteFile);
            }
        }
        stopAll();
        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearFaults());
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    @Test
    void correctsCheckpointsOfRootOnceDisksHaveSpace() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).flipBit(findLargestFile(serverId, ROOT_CHECKPOINT + "root"), 0.5);
            script.getServer(serverId).getDisk().blockWrites(path -> path.matches(ROOT_CHECKPOINT + ".*"));
        }
        assertThat(sendWriteAfterStart().isSuccessful()).isFalse();
        stopAll();
        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearFaults());
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    /** The first damage uses up the spare segment, and its successor waits for space. */
    @Test
    void rewritesNoEntriesIntoDamagedSegmentWhileDiskIsFull() {
        DiskEditor editor = editDisk(0);
        List<String> paths = editor.listPaths("raft/log-.*");
        editor.disk().blockWrites(path -> path.startsWith("raft/log-") && !paths.contains(path));
        editor.disk().setFreeBytes(1 << 20);
        for (int round = 0; round < 3; round++) {
            editor.listPaths("raft/log-.*").stream()
                    .filter(paths::contains)
                    .forEach(path -> editor.invertBytes(path, 0, 16));
            script.runFor(Duration.ofSeconds(10));
        }
        assertThat(script.getCounter("damaged_files")).isPositive();
        Map<String, Long> sizes = editor.disk().getFileSizes();
        script.runFor(Duration.ofSeconds(60));
        assertThat(editor.disk().getFileSizes()).isEqualTo(sizes);
    }

    /** The lagging replica has missed only repeats, so it has every edge. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "a repair takes no edges from an older checkpoint")
    void servesAfterTwoEdgeStoresHaveLostSameEdgesBesideReplicaThatLags() {
        script.getServer(0).crash();
        for (int index = 0; index < 600; index++) {
            script.writeEdge(1, "account:0", "card:0");
            script.runFor(Duration.ofMillis(30));
        }
        stopAll();
        for (int serverId = 1; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            editor.listPaths("raft/archive/.*").forEach(editor::deleteFile);
            editor.listPaths(SHARD_CHECKPOINT + "shared-.*").forEach(path -> editor.invertBytes(path, 0, 16));
        }
        assertAcceptsWriteAfterStart();
    }

    @Test
    void repairsTwoHistoriesFromEachOtherAfterThirdIsLost() {
        stopAll();
        editDisk(0).flipBit(HISTORY, 0.1);
        editDisk(1).flipBit(HISTORY, 0.5);
        script.getServer(2).getDisk().wipe();
        script.recoverAndAudit();
        assertThat(script.getCounter("repaired_files")).isEqualTo(2);
        restartAllAndAudit();
    }

    @Test
    void repairsThreeRunningHistoriesFromEachOther() {
        List.of(0, 1, 2).forEach(serverId -> editDisk(serverId).flipBit(HISTORY, 0.1 + 0.35 * serverId));
        waitForRepairs(3);
        restartAllAndAudit();
    }

    @Test
    void keepsAnsweringAndNamesFileWhenNoReplicaCanRepairHistory() {
        List.of(0, 1, 2).forEach(serverId -> editDisk(serverId).invertBytes(HISTORY, 0, 16));
        script.runFor(Duration.ofSeconds(5));
        for (ServerStatus status : cluster.getStatuses()) {
            assertThat(status.gauges()).containsEntry("unrepaired_files", 1L);
            assertThat(status.replicas().getFirst().waitReason()).contains(HISTORY, "export");
        }
        for (int index = 0; index < edgeCount; index += 10) {
            assertThat(script.readNode(index % 3, "account:" + index).size()).isEqualTo(4);
        }
        writeEdges(10);
    }

    /** The snapshot that follows a gap has an index without those bytes, so a start does not read them either. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesGapAfterTransientReadErrorInEveryHistory(boolean isRestarted) {
        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().markBlockUnreadable(HISTORY, 0));
        script.runFor(Duration.ofSeconds(40));
        assertThat(cluster.isReady()).isFalse();
        if (isRestarted) {
            stopAll();
        }
        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());
        if (isRestarted) {
            cluster.getServerIds().forEach(cluster::startServer);
        }

        cluster.waitUntil("ready servers", Duration.ofSeconds(30), cluster::isReady);
        writeEdges(10);
        restartAllAndAudit();
    }

    @Test
    void servesAfterRestartWithSameVersionsDamagedInEveryHistory() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).flipBit(HISTORY, 0);
            editDisk(serverId).listPaths("history/0/snapshot").forEach(editDisk(serverId)::deleteFile);
        }
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.5, 0.998, 0.99999})
    void correctsSameInvertedBitInEveryHistoryAfterPowerLoss(double relativeOffset) {
        for (int serverId = 0; serverId < 3; serverId++) {
            script.getServer(serverId).losePower();
            editDisk(serverId).flipBit(HISTORY, relativeOffset);
            editDisk(serverId).listPaths("history/0/snapshot").forEach(editDisk(serverId)::deleteFile);
        }
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    @Test
    void savesLabelsInSnapshotWhenEveryRunningHistoryLosesSameVersions() {
        stopAfterSameLossInEveryHistory();
        assertAcceptsWriteAfterStart();
        assertThat(script.readNode(0, script.findKey("first", 0)).size()).isEqualTo(7);
    }

    @Test
    void keepsSnapshotThatCoversGapAfterReadErrorAtStart() {
        stopAfterSameLossInEveryHistory();
        for (int serverId = 0; serverId < 3; serverId++) {
            markHistoryUnreadable(serverId);
            cluster.startServer(serverId);
        }
        script.runFor(Duration.ofSeconds(5));
        stopAll();
        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());

        assertAcceptsWriteAfterStart();
    }

    /** Only the snapshots have the versions that every history has lost. No process restarts after the errors. */
    @Test
    void usesSnapshotThatCoversGapOnceItIsReadable() {
        stopAfterSameLossInEveryHistory();
        for (int serverId = 0; serverId < 3; serverId++) {
            markFilesUnreadable(serverId, "history/0/snapshot");
            cluster.startServer(serverId);
        }
        script.runFor(Duration.ofSeconds(20));

        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());

        assertAcceptsWriteAfterStart();
    }

    private void markHistoryUnreadable(int serverId) {
        int length = editDisk(serverId).readFile(HISTORY).length;
        for (int offset = 0; offset < length; offset += Directory.BLOCK_SIZE) {
            script.getServer(serverId).getDisk().markBlockUnreadable(HISTORY, offset);
        }
    }

    private void stopAfterSameLossInEveryHistory() {
        int[] positions = cluster.getServerIds().stream()
                .mapToInt(id -> editDisk(id).readFile(HISTORY).length)
                .toArray();
        for (String type : List.of("first", "second")) {
            script.writeEdge(0, script.findKey(type, 0), "card:0");
            script.runFor(Duration.ofSeconds(2));
        }
        for (int serverId = 0; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            editor.invertBytes(HISTORY, (positions[serverId] + 1.0) / editor.readFile(HISTORY).length, 16);
        }
        script.runFor(Duration.ofSeconds(15));
        stopAll();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "lost deltas are not recomputed from the edges")
    void servesAfterRestartWithSameBytesOverwrittenInEveryHistory() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).invertBytes(HISTORY, 0, 16);
            editDisk(serverId).listPaths("history/0/snapshot").forEach(editDisk(serverId)::deleteFile);
        }
        assertAcceptsWriteAfterStart();
    }

    @Test
    void servesAfterRestartWithDamagedRunInEveryEdgeStore() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).flipBit(findLargestFile(serverId, SHARD_CHECKPOINT + "shared-.*"), 0.2 + 0.3 * serverId);
        }
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    @Test
    void repairsRunsBesideIntactReplicaThatLags() {
        script.getServer(0).crash();
        for (int index = 0; index < 600; index++) {
            script.writeEdge(1, "missed:" + index, "card:0");
            script.runFor(Duration.ofMillis(30));
        }
        stopAll();
        for (int serverId = 1; serverId < 3; serverId++) {
            editDisk(serverId).listPaths("raft/archive/.*").forEach(editDisk(serverId)::deleteFile);
            editDisk(serverId).flipBit(findLargestFile(serverId, SHARD_CHECKPOINT + "shared-.*"), 0.5);
        }
        long electionCount = script.getCounter("elections");
        assertAcceptsWriteAfterStart();
        assertThat(script.getCounter("elections") - electionCount).isBetween(1L, 20L);
        restartAllAndAudit();
    }

    @Test
    void resumesAfterTransientReadErrorOnEveryReplica() {
        assertResumesAfterReadErrors(SHARD_CHECKPOINT + "shared-.*");
    }

    @Test
    void resumesAfterTransientReadErrorOnEveryRootReplica() {
        assertResumesAfterReadErrors(ROOT_CHECKPOINT + "root");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ROOT_CHECKPOINT + "root",
                ROOT_CHECKPOINT + "manifest",
                SHARD_CHECKPOINT + "shard",
                SHARD_CHECKPOINT + "shared-.*"
            })
    void resumesAfterLongAndRepeatedReadErrorsOnEveryReplica(String pathRegex) {
        for (int round = 1; round <= 3; round++) {
            stopAll();
            for (int serverId = 0; serverId < 3; serverId++) {
                markFilesUnreadable(serverId, pathRegex);
                cluster.startServer(serverId);
            }
            List<String> paths = editDisk(0).listPaths(pathRegex);
            script.runFor(Duration.ofSeconds(40));
            assertThat(cluster.isReady()).isFalse();
            assertThat(editDisk(0).listPaths(pathRegex)).containsAll(paths);
            cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());
            waitForRepairs(3 * round);
            writeEdges(10);
        }
        restartAllAndAudit();
    }

    /** A repair takes an unreadable run for a lost one, and waits for peers that lack the same keys. */
    @Test
    void repeatsRepairThatWaitsForPeersAfterReadError() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            editor.listPaths(SHARD_CHECKPOINT + "shared-.*").forEach(path -> editor.flipBit(path, 0.9999));
            markFilesUnreadable(serverId, SHARD_CHECKPOINT + "shared-.*");
            cluster.startServer(serverId);
        }
        script.runFor(Duration.ofSeconds(10));
        assertThat(cluster.isReady()).isFalse();

        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());

        waitForRepairs(3);
        restartAllAndAudit();
    }

    /** The appended prefix of the lagging server leaves no gap, and hides that the history had more. */
    @Test
    void findsUnreadEndOfHistoryAfterPrefixOfLaggingPeer() {
        script.runFor(Duration.ofSeconds(2));
        byte[] laggingHistory = editDisk(2).readFile(HISTORY);
        writeEdges(300);
        script.runFor(Duration.ofSeconds(20));
        stopAll();
        editDisk(2).deleteFile(HISTORY);
        editDisk(2).writeFile(HISTORY, laggingHistory);
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).listPaths("history/0/snapshot").forEach(editDisk(serverId)::deleteFile);
            if (serverId < 2) {
                markHistoryUnreadable(serverId);
            }
            cluster.startServer(serverId);
        }
        script.runFor(Duration.ofSeconds(5));
        assertThat(cluster.isReady()).isFalse();
        assertThat(editDisk(0).listPaths("history/0/deltas.*")).containsExactly(HISTORY);

        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());
        cluster.waitUntil("ready servers", Duration.ofSeconds(30), cluster::isReady);
        restartAllAndAudit();
    }

    @Test
    void repeatsRepairThatReadErrorHasEnded() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).flipBit(findLargestFile(serverId, SHARD_CHECKPOINT + "shard"), 0.5);
            markFilesUnreadable(serverId, SHARD_CHECKPOINT + "manifest");
            cluster.startServer(serverId);
        }
        script.runFor(Duration.ofSeconds(30));
        assertThat(cluster.isReady()).isFalse();

        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());

        waitForRepairs(3);
        restartAllAndAudit();
    }

    /** No peer can supply the ranges that the repair of runs takes for lost. */
    @Test
    void resumesAfterRepeatedReadErrorsOnOnlyReplica() {
        var single = new ScriptedCluster(1, 1, 1);
        for (int index = 0; index < 300; index++) {
            single.writeEdge(0, "account:" + index, "card:" + index / 3);
        }
        var editor = new DiskEditor(single.getServer(0).getDisk());
        for (int round = 1; round <= 3; round++) {
            single.runFor(Duration.ofSeconds(30));
            editor.listPaths(SHARD_CHECKPOINT + "shared-.*")
                    .forEach(path -> editor.disk().markBlockUnreadable(path, 0));
            single.runFor(Duration.ofSeconds(20));
            assertThat(single.cluster.isReady()).isFalse();
            editor.disk().clearUnreadableBlocks();
            single.cluster.waitUntil("the end of round=" + round, Duration.ofSeconds(15), single.cluster::isReady);
            single.writeEdge(0, "round:" + round, "card:0");
            assertThat(editor.listPaths(SHARD_CHECKPOINT + "manifest")).hasSizeLessThanOrEqualTo(2);
        }
        single.recoverAndAudit();
    }

    /** Each server loses the first block of another file. */
    @ParameterizedTest
    @ValueSource(strings = {"running", "crash", "power loss"})
    void combinesEdgeStoresThatHaveLostDifferentBlocks(String fault) {
        for (int index = 0; index < 100; index++) {
            script.writeEdge(0, "account:" + "x".repeat(200) + index, "card:" + "y".repeat(200) + index);
        }
        script.runFor(Duration.ofSeconds(30));
        for (int serverId = 0; serverId < 3; serverId++) {
            String path =
                    editDisk(serverId).listPaths(SHARD_CHECKPOINT + "shared-.*").get(serverId);
            if (fault.equals("crash")) {
                script.getServer(serverId).crash();
            } else if (fault.equals("power loss")) {
                script.getServer(serverId).losePower();
            }
            editDisk(serverId).invertBytes(path, 0, 16);
        }
        assertAcceptsWriteAfterStart();
        assertThat(script.getCounter("repaired_files")).isGreaterThanOrEqualTo(3);
        restartAllAndAudit();
    }

    @Test
    void keepsDamagedCheckpointUntilItsReplacementIsVerified() {
        script.getServer(0).crash();
        String path = findLargestFile(0, SHARD_CHECKPOINT + "shared-.*");
        editDisk(0).invertBytes(path, 0, 16);
        List.of(1, 2).forEach(id -> cluster.getNetwork().setLinkDelay(id, 0, Duration.ofMillis(150)));
        cluster.startServer(0);
        cluster.waitUntil(
                "the deletion of " + path,
                Duration.ofSeconds(30),
                () -> editDisk(0).listPaths(path).isEmpty());
        assertThat(script.getCounter("repaired_files")).isEqualTo(1);
    }

    @Test
    void repairsInvertedBitInEveryRunFileOfEdgesAndBans() {
        String key = script.findKey("banned", 0);
        script.client.retryCall(
                () -> script.client.writeBans(0, List.of(key), true, RecordingClient.DEFAULT_TIMEOUT_MILLIS));
        writeEdges(300);
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            editor.listPaths(SHARD_CHECKPOINT + "shared-.*").forEach(path -> editor.flipBit(path, 0.5));
        }
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    @Test
    void refusesWritesAndKeepsFilesWhenEveryEdgeStoreHasLostSameEdges() {
        List<String> paths = damageEveryRunFile();
        assertThat(sendWriteAfterStart().isSuccessful()).isFalse();
        assertThat(editDisk(0).listPaths(SHARD_CHECKPOINT + ".*")).containsAll(paths);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "no replica has those edges")
    void servesAfterEveryEdgeStoreHasLostSameEdges() {
        damageEveryRunFile();
        assertAcceptsWriteAfterStart();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SHARD_CHECKPOINT + "shard",
                SHARD_CHECKPOINT + "edges",
                SHARD_CHECKPOINT + "bans",
                ROOT_CHECKPOINT + "root",
                ROOT_CHECKPOINT + "stitcher",
                ROOT_CHECKPOINT + "stitcher-window-.*"
            })
    void servesAfterRestartWithDamagedStateFileInEveryCheckpoint(String pathRegex) {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).flipBit(findLargestFile(serverId, pathRegex), 0.5);
        }
        assertAcceptsWriteAfterStart();
        restartAllAndAudit();
    }

    /** Each manifest expects one inverted bit in an intact file, as after other damage that resembles such a bit. */
    @Test
    void refusesCorrectionOfStateFileThatFailsItsOwnChecksum() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            String path = findLargestFile(serverId, SHARD_CHECKPOINT + "shard");
            editor.flipBit(path, 0.5);
            editor.listPaths(SHARD_CHECKPOINT + "manifest").forEach(editor::deleteFile);
            ReplicationHost.bindFiles(script.getServer(serverId).start(), serverId);
            script.getServer(serverId).crash();
            editor.flipBit(path, 0.5);
        }
        List<String> paths = editDisk(0).listPaths(SHARD_CHECKPOINT + ".*");
        assertThat(sendWriteAfterStart().isSuccessful()).isFalse();
        assertThat(cluster.findStatus(0).orElseThrow().replicas().getFirst().waitReason())
                .contains("file shard fails its checksum");
        assertThat(editDisk(0).listPaths(SHARD_CHECKPOINT + ".*")).isEqualTo(paths);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "only single bits of a state file are corrected")
    void servesAfterRestartWithBytesOverwrittenInEveryStateFile() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            editDisk(serverId).invertBytes(findLargestFile(serverId, SHARD_CHECKPOINT + "shard"), 0, 8);
        }
        assertAcceptsWriteAfterStart();
    }

    @Test
    void fillsEmptyReplicaFromOnlyIntactPeer() {
        int leaderId = script.getLeaderId(0);
        int emptyId = script.getFollowerIds(0).getFirst();
        script.getServer(emptyId).losePower();
        script.getServer(emptyId).getDisk().wipe();
        editDisk(leaderId).flipBit(findLargestFile(leaderId, SHARD_CHECKPOINT + "shared-.*"), 0.9);
        cluster.startServer(emptyId);
        waitForRepairs(1);
        assertThat(cluster.findStatus(emptyId).orElseThrow().counters()).containsEntry("damaged_files", 0L);
        restartAllAndAudit();
    }

    @Test
    void replacesOlderRootFileOfPeer() {
        int serverId = script.getLeaderId(ROOT);
        int peerId = script.getFollowerIds(ROOT).getFirst();
        byte[] olderFile = editDisk(peerId).readFile(findLargestFile(peerId, ROOT_CHECKPOINT + "root"));
        writeEdges(300);
        script.getServer(serverId).crash();
        editDisk(serverId).writeFile(findLargestFile(serverId, ROOT_CHECKPOINT + "root"), olderFile);
        cluster.startServer(serverId);
        waitForRepairs(1);
        restartAllAndAudit();
    }

    @Test
    void replacesEdgesOfAnotherShard() {
        script.getServer(0).crash();
        DiskEditor editor = editDisk(0);
        String target = findLargestFile(0, SHARD_CHECKPOINT + "edges").replace("/edges", "");
        for (String path : editor.listPaths("raft/checkpoints/group-1-.*/(edges|shared-.*)")) {
            editor.writeFile(target + path.substring(path.lastIndexOf('/')), editor.readFile(path));
        }
        cluster.startServer(0);
        waitForRepairs(1);
        restartAllAndAudit();
    }

    @Test
    void replacesAndKeepsSwappedHistories() {
        script.getServer(0).crash();
        DiskEditor editor = editDisk(0);
        byte[] history = editor.readFile(HISTORY);
        editor.writeFile(HISTORY, editor.readFile("history/1/deltas"));
        editor.writeFile("history/1/deltas", history);
        cluster.startServer(0);
        waitForRepairs(2);
        assertThat(editor.readFile("history/1/deltas.rejected")).isEqualTo(history);
        restartAllAndAudit();
    }

    @Test
    void refusesLogSegmentOfPeerAndChangesNoSegment() {
        script.getServer(0).crash();
        String path = editDisk(1).listPaths("raft/log-.*").getFirst();
        editDisk(0).writeFile(path, editDisk(1).readFile(path));
        List<String> paths = editDisk(0).listPaths("raft/.*");
        cluster.startServer(0);
        assertThatThrownBy(() -> script.runFor(Duration.ofSeconds(1)))
                .hasStackTraceContaining(
                        "file " + path + " in the data directory belongs to another cluster or server");
        assertThat(editDisk(0).listPaths("raft/.*")).isEqualTo(paths);
        script.getServer(0).crash();
        editDisk(0).deleteFile(path);
        script.recoverAndAudit();
    }

    /** Polls more often than a worker task can finish, until a label file appears that is not among oldPaths. */
    private void damageNextLabelFile(DiskEditor editor, List<String> oldPaths, boolean isDeleted) {
        editor.listPaths(LABEL_FILE).stream()
                .filter(path -> !oldPaths.contains(path))
                .findFirst()
                .ifPresentOrElse(
                        isDeleted ? editor::deleteFile : path -> editor.flipBit(path, 0.5),
                        () -> cluster.getScheduler()
                                .schedule(20_000, () -> damageNextLabelFile(editor, oldPaths, isDeleted)));
    }

    /** Spreads the edges over many frames of the history, and lets the root drop their deltas. */
    private void writeEdges(int count) {
        for (int index = 0; index < count; index++, edgeCount++) {
            script.writeEdge(index % 3, "account:" + edgeCount, "card:" + edgeCount / 3);
            script.runFor(Duration.ofMillis(30));
        }
        script.runFor(Duration.ofSeconds(3));
    }

    private DiskEditor editDisk(int serverId) {
        return new DiskEditor(script.getServer(serverId).getDisk());
    }

    private String findLargestFile(int serverId, String pathRegex) {
        return editDisk(serverId).listPaths(pathRegex).stream()
                .max(Comparator.comparing(script.getServer(serverId).getDisk().getFileSizes()::get))
                .orElseThrow();
    }

    private void waitForRepairs(int repairCount) {
        cluster.waitUntil(
                "repairCount=" + repairCount,
                Duration.ofSeconds(30),
                () -> script.getCounter("repaired_files") >= repairCount && cluster.isReady());
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.getCounter("damaged_files")).isEqualTo(repairCount);
    }

    /** Returns the damaged paths of server 0. */
    private List<String> damageEveryRunFile() {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            DiskEditor editor = editDisk(serverId);
            editor.listPaths(SHARD_CHECKPOINT + "shared-.*").forEach(path -> editor.invertBytes(path, 0, 16));
        }
        return editDisk(0).listPaths(SHARD_CHECKPOINT + "shared-.*");
    }

    private Call<?> sendWriteAfterStart() {
        cluster.getServerIds().forEach(cluster::startServer);
        script.runFor(Duration.ofSeconds(30));
        return script.client.waitForCall(script.sendEdge(0, script.findKey("new", 0), "card:0"));
    }

    private void assertAcceptsWriteAfterStart() {
        Call<?> write = sendWriteAfterStart();
        assertThat(write.isSuccessful()).as(write::describeFailure).isTrue();
    }

    private void assertResumesAfterReadErrors(String pathRegex) {
        stopAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            script.getServer(serverId).getDisk().markBlockUnreadable(findLargestFile(serverId, pathRegex), 0);
            cluster.startServer(serverId);
        }
        script.runFor(Duration.ofSeconds(2));
        assertThat(script.getCounter("damaged_files")).isEqualTo(3);
        cluster.getServerIds().forEach(id -> script.getServer(id).getDisk().clearUnreadableBlocks());
        waitForRepairs(3);
        restartAllAndAudit();
    }

    private void markFilesUnreadable(int serverId, String pathRegex) {
        DiskEditor editor = editDisk(serverId);
        editor.listPaths(pathRegex).forEach(path -> editor.disk().markBlockUnreadable(path, 0));
    }

    private void stopAll() {
        cluster.getServerIds().forEach(serverId -> script.getServer(serverId).crash());
    }

    /** Shows that the repair has reached the disks: a start from them finds no more damage, and answers exactly. */
    private void restartAllAndAudit() {
        long damageCount = script.getCounter("damaged_files");
        stopAll();
        script.recoverAndAudit();
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.getCounter("damaged_files")).isEqualTo(damageCount);
    }
}
