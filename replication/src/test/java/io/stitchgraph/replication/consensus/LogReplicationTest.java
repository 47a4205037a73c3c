package io.stitchgraph.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.AppendResponse;
import io.stitchgraph.replication.raft.RaftCore;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every duration here is simulated time. */
class LogReplicationTest {
    private final TestCluster cluster = TestCluster.createGroup(1, 3);

    @Test
    void commitsPipelinedEntriesInOneRoundTrip() {
        cluster.startAll().runForMillis(500);
        Duration oneWay = Duration.ofMillis(10);
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(oneWay, oneWay));
        cluster.appendEntry(0, 8);
        cluster.runForMillis(5);
        cluster.appendEntry(0, 8);
        assertThat(cluster.waitUntil("two commits", () -> cluster.getHistory(0).getEntryCount() == 2))
                .isBetween(Duration.ofMillis(20), Duration.ofMillis(23));
    }

    @Test
    void commitsWithoutLeadersSync() {
        cluster.startAll().getServer(0).getDisk().setLatencyFactor(10_000);
        cluster.appendEntry(0, 8);
        assertThat(awaitApplied(0)).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void waitsForMajorityToSync() {
        cluster.startAll().getServer(1).getDisk().setLatencyFactor(10_000);
        cluster.getServer(2).crash();
        cluster.appendEntry(0, 8);
        assertThat(awaitApplied(0)).isGreaterThan(Duration.ofMillis(500));
    }

    @Test
    void tellsFollowersOfLastCommit() {
        cluster.startAll().appendEntry(0, 8);
        assertThat(awaitApplied(2)).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void resendsLostRequest() {
        cluster.startAll().runForMillis(500);
        cluster.setMessageFilter((_, _, _) -> false);
        cluster.appendEntry(0, 8);
        cluster.runForMillis(1);
        cluster.setMessageFilter((_, _, _) -> true);
        assertThat(awaitApplied(0)).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void replacesLongConflictingSuffixInFewRequests() {
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().simulation.getNetwork().isolateServer(0);
        IntStream.range(0, 1000).forEach(_ -> cluster.appendEntry(0, 8));
        cluster.runForMillis(1000);
        cluster.commitEntries(500, 8);
        List<Message> rejections = new ArrayList<>();
        cluster.setMessageFilter((_, _, message) ->
                !(message instanceof AppendResponse response) || response.isAccepted() || rejections.add(message));
        cluster.simulation.getNetwork().healPartitions();
        cluster.awaitConvergence();
        assertThat(rejections).hasSizeBetween(1, 4);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(500);
    }

    @Test
    void reportsLaggingFollower() {
        cluster.startAll().setMessageFilter((_, receiverId, _) -> receiverId != 2);
        cluster.commitEntries(300, 8);
        cluster.runForMillis(500);
        assertThat(cluster.getWaitReason(2)).matches("behind by 30. entries");
    }

    @Test
    void boundsUncommittedEntries() {
        cluster.startAll().simulation.getNetwork().isolateServer(0);
        long appendedCount = IntStream.range(0, 2 * RaftCore.MAX_UNCOMMITTED_ENTRIES)
                .filter(_ -> cluster.getReplica(0, 0).appendEntry(new byte[1]) != Replica.NOT_APPENDED)
                .count();
        assertThat(appendedCount).isEqualTo(RaftCore.MAX_UNCOMMITTED_ENTRIES);
    }

    @Test
    void replicatesLargestEntry() {
        cluster.startAll().commitEntries(1, Replica.MAX_ENTRY_BYTES);
        cluster.awaitConvergence();
        assertThatThrownBy(() -> cluster.getReplica(0, 0).appendEntry(new byte[Replica.MAX_ENTRY_BYTES + 1]))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void replaysMoreEntriesThanMicroRaftsLogHolds() {
        cluster.checkpointBytes = 64 << 20;
        cluster.startAll().getServer(2).crash();
        cluster.startLoad(Duration.ofMillis(2), () -> IntStream.range(0, 100).forEach(_ -> cluster.appendEntry(0, 8)));
        cluster.waitUntil("many commits", () -> cluster.getHistory(0).getEntryCount() > 30_000);
        cluster.stopLoad();
        cluster.getServer(0).crash();
        cluster.getServer(1).crash();
        cluster.startAll();
        assertThat(cluster.getMachine(2, 0).peerRestoreCount).isZero();
    }

    private Duration awaitApplied(int serverId) {
        return cluster.waitUntil("an applied entry", () -> cluster.getMachine(serverId, 0).lastIndex > 0);
    }
}
