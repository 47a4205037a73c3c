package io.stitchgraph.replication.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.FramesRequest;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 2 is absent from a group whose checkpoint has 8 MiB. The entries cannot be compressed. */
@Tag("slow")
class ArchiveTest {
    private static final int CHECKPOINT_SIZE = 8 << 20;
    private static final int ENTRY_BYTES = 1000;

    /** Three tenths of the checkpoint, which exceeds the budget of one replica. */
    private static final int STRIPED_ENTRY_COUNT = 2500;

    private final TestCluster cluster = TestCluster.createGroup(1, 3);

    @BeforeEach
    void startCluster() {
        cluster.checkpointBytes = 128 << 10;
        cluster.sharedFileBytes = CHECKPOINT_SIZE / 8;
        cluster.hasRandomEntries = true;
        cluster.startAll().commitEntries(1700, 8);
        cluster.runForMillis(1000);
    }

    @Test
    void writesNothingWhileAllMembersKeepUp() {
        cluster.startLoad(Duration.ofMillis(20), () -> cluster.appendEntry(0, ENTRY_BYTES));
        cluster.getServer(0).getDisk().blockWrites(path -> path.contains("archive"));
        int checkpointCount = cluster.getMachine(0, 0).checkpointCount;
        cluster.waitUntil("checkpoints", () -> cluster.getMachine(0, 0).checkpointCount > checkpointCount + 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 300, STRIPED_ENTRY_COUNT})
    void sendsOnlyMissedEntriesAfterRestartsOfBothPeers(int entryCount) {
        cluster.getServer(2).crash();
        for (int serverId = 0; serverId < 2; serverId++) {
            cluster.commitEntries(entryCount / 2, ENTRY_BYTES);
            cluster.getServer(serverId).crash();
            cluster.startServer(serverId);
        }
        cluster.commitEntries(1, 8);
        assertThat(List.of(getArchiveBytes(0), getArchiveBytes(1))).allMatch(bytes -> bytes <= CHECKPOINT_SIZE / 4);
        long[] receivedBytes = {0};
        cluster.setMessageFilter((_, receiverId, message) -> {
            receivedBytes[0] += receiverId == 2 ? TestCluster.encodeMessage(0, message).length : 0;
            return true;
        });

        cluster.startAll();

        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
        assertThat(receivedBytes[0]).isLessThan(3L * entryCount * ENTRY_BYTES / 2);
        cluster.waitUntil(
                "empty archives",
                () -> listArchivePaths(0).isEmpty() && listArchivePaths(1).isEmpty());
    }

    @Test
    void requestsEachRangeOnceOverSlowLink() {
        missEntries(STRIPED_ENTRY_COUNT);
        List<FramesRequest> requests = new ArrayList<>();
        cluster.setMessageFilter(
                (_, _, message) -> !(message instanceof FramesRequest request) || requests.add(request));
        cluster.simulation.getNetwork().limitInboundBandwidth(2, 500_000);

        cluster.startAll();

        assertThat(requests).isNotEmpty().doesNotHaveDuplicates();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
    }

    /** One response occupies the link for longer than the contact timeout. */
    @Test
    void usesResponseThatHasDelayedHeartbeatsOfItsSource() {
        missEntries(STRIPED_ENTRY_COUNT);
        cluster.simulation.getNetwork().limitInboundBandwidth(2, 100_000);

        cluster.startServer(2);
        cluster.runForMillis(60_000);

        assertThat(cluster.isHealthy(2, 0)).isTrue();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
    }

    @Test
    void compressesEntriesThatLeaderStillHasInMemory() {
        cluster.checkpointBytes = 32 << 20;
        cluster.hasRandomEntries = false;
        List.of(0, 1, 2).forEach(id -> cluster.getServer(id).crash());
        cluster.startAll();
        missEntries(1000);
        long byteCount = cluster.simulation.getNetwork().getByteCount();
        cluster.startAll();
        assertThat(cluster.simulation.getNetwork().getByteCount() - byteCount).isLessThan(1000 * ENTRY_BYTES / 4);
    }

    @Test
    void replacesUncommittedTailOfOldLeader() {
        cluster.simulation.getNetwork().isolateServer(0);
        for (int entryIndex = 0; entryIndex < 100; entryIndex++) {
            cluster.appendEntry(0, 8);
        }
        cluster.runForMillis(3000);
        cluster.commitEntries(600, ENTRY_BYTES);
        cluster.simulation.getNetwork().healPartitions();
        cluster.awaitConvergence();
        assertThat(cluster.getMachine(0, 0).peerRestoreCount).isZero();
    }

    @Test
    void catchesUpUnderLoadOverSlowAndLossyLinks() {
        missEntries(1000);
        Duration oneWay = Duration.ofMillis(40);
        cluster.simulation
                .getNetwork()
                .setConditions(
                        NetworkConditions.RELIABLE.withLatency(oneWay, oneWay).withLoss(0.05));
        cluster.startLoad(Duration.ofMillis(5), () -> cluster.appendEntry(0, ENTRY_BYTES));
        cluster.startServer(2);
        cluster.waitUntil(
                "catch-up",
                () -> cluster.getMachine(2, 0).lastIndex > cluster.getHistory(0).getLastIndex() - 50);
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
    }

    @Test
    void waitsBrieflyForPeerThatHasOtherStripes() {
        missEntries(STRIPED_ENTRY_COUNT);
        cluster.getServer(1).crash();
        cluster.startServer(2);
        cluster.runForMillis(500);
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
    }

    @Test
    void takesCheckpointWhenStripesAreDamaged() {
        missEntries(STRIPED_ENTRY_COUNT);
        var editor = new DiskEditor(cluster.getServer(1).getDisk());
        listArchivePaths(1).forEach(path -> editor.flipBit(path, 0.5));
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isEqualTo(1);
    }

    @Test
    void usesOtherPeerWhenUnstripedFileIsMisplaced() {
        missEntries(400);
        var editor = new DiskEditor(cluster.getServer(1).getDisk());
        List<String> paths = listArchivePaths(1);
        editor.writeFile(paths.getFirst(), editor.readFile(paths.getLast()));
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
    }

    @Test
    void deletesArchiveThatExceedsBudgetOrSpareSpace() {
        missEntries(500);
        assertThat(getArchiveBytes(0)).isPositive();
        cluster.getServer(0).getDisk().setFreeBytes(1 << 29);
        cluster.commitEntries(5000, ENTRY_BYTES);
        cluster.runForMillis(1000);
        assertThat(listArchivePaths(0)).isEmpty();
        assertThat(listArchivePaths(1)).isEmpty();
    }

    @Test
    void deletesOwnCheckpointBeforeDownloadAndSurvivesPowerLoss() {
        cluster.disableArchives();
        missEntries(STRIPED_ENTRY_COUNT);
        cluster.startServer(2);
        cluster.waitUntil(
                "a partial download", () -> listCheckpointPaths("manifest").size() == 2);
        cluster.waitUntil("a deletion", () -> listCheckpointPaths("manifest").size() == 1);
        assertThat(cluster.getWaitReason(2)).startsWith("behind");
        assertThat(countCheckpointBytes()).isLessThan(CHECKPOINT_SIZE / 4);
        cluster.getServer(2).losePower();
        cluster.startAll();
    }

    @Test
    void keepsOwnCheckpointWhileOnlyOnePeerIsIntact() {
        cluster.disableArchives();
        missEntries(STRIPED_ENTRY_COUNT);
        List<String> ownPaths = listCheckpointPaths("state");
        cluster.setMessageFilter((_, _, message) -> !(message instanceof Chunk));
        cluster.getReplica(1, 0).rebuildFromPeers("injected damage");
        cluster.startServer(2);
        cluster.runForMillis(2000);
        assertThat(cluster.getWaitReason(2)).contains("fetching a checkpoint");
        assertThat(listCheckpointPaths("state")).hasSize(2).containsAll(ownPaths);
    }

    private void missEntries(int entryCount) {
        cluster.getServer(2).crash();
        cluster.commitEntries(entryCount, ENTRY_BYTES);
        cluster.runForMillis(2000);
    }

    private long getArchiveBytes(int serverId) {
        Map<String, Long> metrics = new HashMap<>();
        cluster.getHost(serverId).addMetrics(metrics, metrics);
        return metrics.get("log_archive_bytes");
    }

    private List<String> listArchivePaths(int serverId) {
        return new DiskEditor(cluster.getServer(serverId).getDisk()).listPaths("raft/archive/.*");
    }

    private List<String> listCheckpointPaths(String name) {
        return new DiskEditor(cluster.getServer(2).getDisk()).listPaths("raft/checkpoints/.*/" + name);
    }

    private long countCheckpointBytes() {
        return listCheckpointPaths(".*").stream()
                .mapToLong(cluster.getServer(2).getDisk().getFileSizes()::get)
                .sum();
    }
}
