package io.stitchgraph.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.ChunkRequest;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CheckpointTest {
    private final TestCluster cluster = TestCluster.createGroup(1, 3);

    @Test
    void deletesCheckpointOfReplicaThatIsRemovedBeforeItsRestoreStarts() {
        TestCluster cluster = TestCluster.createGroup(1, 1).startAll();
        cluster.commitEntries(50, 1000);
        cluster.runForMillis(500);
        var disk = new DiskEditor(cluster.getServer(0).getDisk());
        assertThat(disk.listPaths("raft/checkpoints/.*")).isNotEmpty();
        cluster.getServer(0).crash();
        cluster.startServer(0);
        cluster.recreateReplica(0, 0);
        cluster.runForMillis(500);
        assertThat(disk.listPaths("raft/checkpoints/.*")).isEmpty();
    }

    @Test
    void boundsDiskUseDespiteIdleGroup() {
        TestCluster twoGroups = new TestCluster(1, 3, Collections.nCopies(2, List.of(0, 1, 2))).startAll();
        twoGroups.appendEntry(1, 8);
        twoGroups.commitEntries(3000, 100);
        Map<String, Long> fileSizes = twoGroups.getServer(0).getDisk().getFileSizes();
        assertThat(fileSizes.values().stream().mapToLong(Long::longValue).sum()).isLessThan(1 << 20);
        IntStream.range(0, 3).forEach(id -> twoGroups.getServer(id).losePower());
        twoGroups.startAll();
        assertThat(twoGroups.getHistory(1).getEntryCount()).isEqualTo(1);
    }

    @Test
    void catchesUpWhileLeaderKeepsTakingCheckpoints() {
        cluster.disableArchives();
        cluster.sharedFileBytes = 600_000;
        cluster.startAll().getServer(2).crash();
        cluster.startLoad(Duration.ofMillis(2), () -> cluster.appendEntry(0, 200));
        cluster.runForMillis(2500);
        Duration oneWay = Duration.ofMillis(30);
        cluster.simulation
                .getNetwork()
                .setConditions(
                        NetworkConditions.RELIABLE.withLatency(oneWay, oneWay).withLoss(0.05));
        int startCount = cluster.getMachine(0, 0).checkpointCount;
        cluster.startServer(2);
        cluster.waitUntil(
                "catch-up",
                () -> cluster.getMachine(2, 0).lastIndex > cluster.getHistory(0).getLastIndex() - 50);
        assertThat(cluster.getMachine(0, 0).checkpointCount - startCount).isGreaterThan(3);
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isEqualTo(1);
    }

    @Test
    void convergesInRoundsWhenGroupWritesSeveralBacklogsDuringTransfer() {
        cluster.disableArchives();
        cluster.sharedFileBytes = 4 << 20;
        cluster.startAll().commitEntries(1600, 8);
        cluster.getServer(2).crash();
        cluster.getServer(2).getDisk().wipe();
        // The backlog is 256 KiB, which the load writes in 2.4 s. The first transfer has 32 MiB and takes over 6 s.
        List.of(0, 1).forEach(id -> cluster.getReplica(id, 0).limitBacklog(256 << 10));
        Duration oneWay = Duration.ofMillis(100);
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(oneWay, oneWay));
        cluster.startLoad(Duration.ofMillis(20), () -> cluster.appendEntry(0, 2048));

        cluster.startServer(2);
        cluster.waitUntil(
                "catch-up",
                () -> cluster.isHealthy(2, 0)
                        && cluster.getMachine(2, 0).lastIndex
                                > cluster.getHistory(0).getLastIndex() - 20);

        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isGreaterThan(1);
    }

    /** One chunk for each group occupies the link for longer than the contact timeout and the source's lease. */
    @ParameterizedTest
    @CsvSource({"60, 20000", "180, 90000"})
    void sendsEachChunkOnceOverSlowLink(int groupCount, int durationMillis) {
        var cluster = new TestCluster(1, 3, Collections.nCopies(groupCount, List.of(0, 1, 2)));
        cluster.disableArchives();
        cluster.sharedFileBytes = 256 << 10;
        cluster.startAll().getServer(2).crash();
        cluster.startLoad(
                Duration.ofMillis(5), () -> IntStream.range(0, groupCount).forEach(id -> cluster.appendEntry(id, 100)));
        cluster.runForMillis(3000);
        cluster.stopLoad();
        cluster.runForMillis(2000);
        Set<Long> transferIds = new HashSet<>();
        List<String> chunkIds = new ArrayList<>();
        cluster.setMessageFilter((_, _, message) -> {
            if (message instanceof Manifest manifest) {
                transferIds.add(manifest.transferId());
            } else if (message instanceof Chunk chunk) {
                chunkIds.add(chunk.transferId() + "/" + chunk.fileIndex() + "/" + chunk.offset());
            }
            return true;
        });
        cluster.simulation.getNetwork().limitInboundBandwidth(2, 2_500_000);

        cluster.startServer(2);
        cluster.runForMillis(durationMillis);

        assertThat(chunkIds).hasSizeGreaterThan(2 * groupCount).doesNotHaveDuplicates();
        assertThat(transferIds).hasSize(groupCount);
        assertThat(IntStream.range(0, groupCount)).allMatch(groupId -> cluster.isHealthy(2, groupId));
    }

    /** The filter stands for a queue of chunks on one route, which heartbeats overtake on another. */
    @Test
    void repeatsNoChunkRequestWhileRouteChanges() {
        missCheckpoint();
        List<String> chunkIds = new ArrayList<>();
        cluster.setMessageFilter((_, _, message) ->
                !(message instanceof Chunk chunk && chunkIds.add(chunk.fileIndex() + "/" + chunk.offset())));

        cluster.startServer(2);
        for (int step = 0; step < 16; step++) {
            List.of(0, 1).forEach(cluster.getHost(2)::handleRouteChange);
            cluster.runForMillis(500);
        }

        assertThat(chunkIds).isNotEmpty().doesNotHaveDuplicates();
        cluster.setMessageFilter((_, _, _) -> true);
        cluster.awaitConvergence();
    }

    @Test
    void leavesSourceThatSendsHeartbeatsAndReceivesNothing() {
        missCheckpoint();
        Set<Integer> sourceIds = new HashSet<>();
        cluster.setMessageFilter((senderId, _, message) -> {
            if (message instanceof Manifest && sourceIds.add(senderId) && sourceIds.size() == 1) {
                cluster.simulation.getNetwork().blockLink(2, senderId);
            }
            return true;
        });

        cluster.startServer(2);
        cluster.runForMillis(15_000);

        assertThat(sourceIds).hasSize(2);
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isOne();
    }

    /** One chunk occupies the link for longer than the contact timeout. */
    @ParameterizedTest
    @ValueSource(ints = {125_000, 60_000, 30_000})
    void finishesDownloadThatDelaysHeartbeatsOfItsSource(int bytesPerSecond) {
        cluster.sharedFileBytes = 2 << 20;
        List.of(0, 1, 2).forEach(id -> cluster.getServer(id).crash());
        missCheckpoint();
        cluster.simulation.getNetwork().limitInboundBandwidth(2, bytesPerSecond);

        cluster.startServer(2);
        cluster.runForMillis(300_000);

        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isOne();
    }

    @Test
    void changesSourceThatLosesPowerDuringDownloadOverSlowLink() {
        cluster.sharedFileBytes = 2 << 20;
        List.of(0, 1, 2).forEach(id -> cluster.getServer(id).crash());
        missCheckpoint();
        cluster.simulation.getNetwork().limitInboundBandwidth(2, 125_000);
        cluster.startServer(2);
        cluster.runForMillis(30_000);
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();

        for (int sourceId : List.of(0, 1)) {
            cluster.getServer(sourceId).losePower();
            cluster.runForMillis(20_000);
            cluster.startServer(sourceId);
        }
        cluster.runForMillis(300_000);

        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isOne();
    }

    private void missCheckpoint() {
        cluster.disableArchives();
        cluster.startAll().getServer(2).crash();
        cluster.commitEntries(700, 100);
        cluster.runForMillis(2000);
    }

    @Test
    void skipsSharedFilesThatReceiverHas() {
        cluster.disableArchives();
        cluster.startAll().commitEntries(700, 100);
        cluster.awaitConvergence();
        cluster.getServer(2).crash();
        cluster.commitEntries(400, 100);
        cluster.runForMillis(2000);
        List<String> requestedNames = recordChunkRequests(_ -> true);
        cluster.startAll();
        assertThat(requestedNames).contains("shared-3", "state").doesNotContain("shared-0", "shared-1", "shared-2");
    }

    @Test
    void reportsNoDamageAfterRestartWithDiscardedCheckpoint() {
        cluster.disableArchives();
        cluster.sharedFileBytes = 600_000;
        cluster.startAll().commitEntries(700, 100);
        cluster.awaitConvergence();
        cluster.getServer(2).crash();
        cluster.commitEntries(400, 100);
        cluster.runForMillis(2000);
        recordChunkRequests(_ -> false);
        cluster.startServer(2);
        cluster.runForMillis(2000);
        assertThat(getCounters(2)).containsEntry("checkpoints_discarded", 1L);

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.getServer(2).losePower();
            cluster.startServer(2);
            cluster.runForMillis(2000);
            assertThat(getCounters(2)).containsEntry("damaged_files", 0L);
            assertThat(cluster.isHealthy(2, 0)).isFalse();
        }

        recordChunkRequests(_ -> true);
        cluster.awaitConvergence();
        assertThat(getCounters(2)).containsEntry("damaged_files", 0L);
    }

    private Map<String, Long> getCounters(int serverId) {
        Map<String, Long> counters = new HashMap<>();
        cluster.getHost(serverId).addMetrics(counters, new HashMap<>());
        return counters;
    }

    @Test
    void reusesSharedFilesOfAbortedTransfer() {
        cluster.disableArchives();
        cluster.startAll().getServer(2).crash();
        cluster.commitEntries(700, 100);
        cluster.runForMillis(2000);
        recordChunkRequests(name -> !name.equals("state"));
        cluster.startServer(2);
        cluster.runForMillis(1000);
        List<String> requestedNames = recordChunkRequests(_ -> true);
        cluster.awaitConvergence();
        assertThat(requestedNames).containsOnly("state");
    }

    @Test
    void rebuildsDamagedCheckpointFromPeers() {
        cluster.startAll().commitEntries(500, 100);
        cluster.runForMillis(500);
        cluster.getServer(2).crash();
        assertThat(cluster.getServer(2).getDisk().flipRandomBit(path -> path.endsWith("shared-0")))
                .isPresent();
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isEqualTo(1);
    }

    @Test
    void turnsToAnotherPeerWhenSendersFileIsDamaged() {
        cluster.disableArchives();
        cluster.startAll().getServer(2).crash();
        cluster.commitEntries(500, 100);
        cluster.runForMillis(2000);
        assertThat(cluster.getServer(0).getDisk().flipRandomBit(path -> path.endsWith("shared-0")))
                .isPresent();
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount)
                .as("no damaged copy reaches the receiver")
                .isEqualTo(1);
    }

    @Test
    void repairsTwoDamagedReplicasFromThird() {
        cluster.sharedFileBytes = 600_000;
        cluster.startAll().commitEntries(500, 100);
        cluster.runForMillis(500);
        for (int serverId = 0; serverId < 2; serverId++) {
            cluster.getServer(serverId).crash();
            var editor = new DiskEditor(cluster.getServer(serverId).getDisk());
            editor.flipBit(editor.listPaths(".*/shared-0").getFirst(), 0.9);
        }
        cluster.startAll();
        assertThat(cluster.getMachine(0, 0).peerRestoreCount).isEqualTo(1);
        assertThat(cluster.getMachine(1, 0).peerRestoreCount).isEqualTo(1);
    }

    @Test
    void repairsCheckpointsOfIdleGroupAfterPowerLossWithoutHidingRecovery() {
        cluster.startAll().commitEntries(500, 100);
        cluster.runForMillis(500);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).losePower());
        cluster.startAll();
        for (int serverId = 0; serverId < 3; serverId++) {
            var editor = new DiskEditor(cluster.getServer(serverId).getDisk());
            editor.flipBit(editor.listPaths(".*/state").getFirst(), 0.5);
        }
        cluster.runForMillis(5000);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).crash());
        cluster.startAll();
        assertThat(cluster.getReplica(cluster.findLeader(0), 0).getRecovery()).isEqualTo(Recovery.WITHOUT_MAJORITY);
    }

    @Test
    void replacesOlderFileOfSameSize() {
        cluster.startAll().commitEntries(300, 100);
        cluster.runForMillis(500);
        var editor = new DiskEditor(cluster.getServer(2).getDisk());
        byte[] olderState = editor.readFile(editor.listPaths(".*/state").getFirst());
        cluster.commitEntries(300, 100);
        cluster.runForMillis(500);
        cluster.getServer(2).crash();
        String path = editor.listPaths(".*/state").getFirst();
        assertThat(editor.readFile(path)).hasSameSizeAs(olderState).isNotEqualTo(olderState);
        editor.writeFile(path, olderState);
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isEqualTo(1);
    }

    @Test
    void keepsIntactVoterWhileRemainingOneIsDamaged() {
        cluster.startAll().commitEntries(10, 100);
        cluster.getReplica(0, 0).setTargetVoters(List.of(0, 1), serverId -> serverId != 1);
        cluster.runForMillis(2000);
        assertThat(cluster.getReplica(0, 0).getVoters()).contains(2);
        cluster.setTargetVoters(0, List.of(0, 1));
        cluster.awaitConvergence();
    }

    @Test
    void refusesCheckpointOfAnotherGroup() {
        TestCluster single = new TestCluster(1, 1, Collections.nCopies(2, List.of(0))).startAll();
        single.startLoad(Duration.ofMillis(5), () -> List.of(0, 1).forEach(id -> single.appendEntry(id, 300)));
        single.runForMillis(500);
        single.stopLoad();
        single.runForMillis(500);
        single.getServer(0).crash();
        var editor = new DiskEditor(single.getServer(0).getDisk());
        for (String name : List.of("state", "manifest")) {
            byte[] content =
                    editor.readFile(editor.listPaths(".*/group-1-.*/" + name).getFirst());
            editor.writeFile(editor.listPaths(".*/group-0-.*/" + name).getFirst(), content);
        }
        single.startServer(0);
        single.runForMillis(1000);
        assertThat(single.getWaitReason(0))
                .startsWith("damaged: file raft/checkpoints/group-0-")
                .contains("belongs to another cluster, group or checkpoint");
    }

    @Test
    void rebuildsLeaderOnRequest() {
        cluster.startAll().commitEntries(500, 100);
        cluster.getReplica(0, 0).rebuildFromPeers("injected damage");
        assertThat(cluster.getReplica(0, 0).isVerified()).isFalse();
        assertThat(cluster.getWaitReason(0)).contains("injected damage");
        cluster.awaitConvergence();
        assertThat(cluster.getMachine(0, 0).peerRestoreCount).isEqualTo(1);
    }

    @Test
    void rebuildsFromPeerInsteadOfReplayingRejectedLog() {
        cluster.startAll();
        cluster.getMachine(2, 0).rejectedEntryCount = 4;
        IntStream.range(0, 5).forEach(_ -> cluster.appendEntry(0, 8));
        cluster.runForMillis(3000);
        assertThat(cluster.getMachine(2, 0).rejectionCount).isEqualTo(1);
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isEqualTo(1);
        cluster.awaitConvergence();
    }

    @Test
    void recoversWhenOnlyDamagedReplicaHasNewestLog() {
        cluster.startAll().commitEntries(500, 100);
        cluster.setMessageFilter((_, _, _) -> false);
        IntStream.range(0, 200).forEach(_ -> cluster.appendEntry(0, 8));
        cluster.runForMillis(100);
        cluster.getServer(1).losePower();
        cluster.getServer(2).losePower();
        cluster.getReplica(0, 0).rebuildFromPeers("injected damage");
        cluster.setMessageFilter((_, _, message) -> !(message instanceof Manifest));
        cluster.startServer(1);
        cluster.startServer(2);
        cluster.commitEntries(1, 8);
        assertThat(cluster.findLeader(0)).isPositive();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(701);
    }

    @Test
    void keepsOnlyCopyOfDamagedCheckpoint() {
        TestCluster single = TestCluster.createGroup(1, 1).startAll();
        single.commitEntries(500, 100);
        single.getReplica(0, 0).rebuildFromPeers("injected damage");
        single.runForMillis(5000);
        assertThat(single.getWaitReason(0)).startsWith("damaged");
        single.getReplica(0, 0).forceVerification();
        single.awaitConvergence();
    }

    @Test
    void restoresOnlyCopyOfCheckpointOnceEveryChunkIsReadable() {
        TestCluster single = TestCluster.createGroup(1, 1);
        single.sharedFileBytes = 600_000;
        single.startAll().commitEntries(500, 100);
        single.runForMillis(1000);
        var editor = new DiskEditor(single.getServer(0).getDisk());
        // A restore reads only the first chunk of a shared file.
        editor.listPaths("raft/checkpoints/.*/shared-.*")
                .forEach(path -> editor.disk().markBlockUnreadable(path, 599_000));
        single.getReplica(0, 0).reportFileDamage("injected read error");
        for (int second = 0; second < 60; second++) {
            single.runForMillis(1000);
            assertThat(single.getWaitReason(0)).startsWith("damaged: injected read error");
        }
        editor.disk().clearUnreadableBlocks();
        single.runForMillis(9000);
        assertThat(single.getWaitReason(0)).isNull();
        single.commitEntries(1, 8);
        assertThat(single.getHistory(0).getEntryCount()).isEqualTo(501);
    }

    /** Returns the growing list of requested file names, and drops the requests that isDelivered rejects. */
    private List<String> recordChunkRequests(Predicate<String> isDelivered) {
        Map<Long, Manifest> manifests = new HashMap<>();
        List<String> names = new ArrayList<>();
        cluster.setMessageFilter((_, _, message) -> {
            if (message instanceof Manifest manifest) {
                manifests.put(manifest.transferId(), manifest);
            } else if (message instanceof ChunkRequest request) {
                Manifest manifest = manifests.get(request.transferId());
                return manifest != null
                        && names.add(manifest.files().get(request.fileIndex()).name())
                        && isDelivered.test(names.getLast());
            }
            return true;
        });
        return names;
    }
}
