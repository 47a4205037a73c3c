package io.stitchgraph.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.ChainedRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests replication at high rates. Server 0 leads, and every duration is simulated time. */
class BurstTest {
    private final TestCluster cluster = TestCluster.createGroup(1, 5);
    private final List<Integer> chainIds = new ArrayList<>();
    private int sentEntryCount;

    @Test
    void sendsEachEntryOnceInBurstAndToEveryFollowerAfterIt() {
        startBurst();
        assertThat(measureCopiesPerEntry()).isBetween(0.98, 1.02);
        cluster.stopLoad();
        cluster.startLoad(Duration.ofMillis(5), () -> cluster.appendEntry(0, 8));
        cluster.runForMillis(500);
        assertThat(measureCopiesPerEntry()).isBetween(3.9, 4.1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void bypassesPausedMemberAndLetsItRejoin(int chainIndex) {
        startBurst();
        int pausedId = chainIds.get(chainIndex);
        cluster.getServer(pausedId).pause();
        assertThat(awaitCommits(20)).isLessThan(Duration.ofMillis(250));
        cluster.runForMillis(2500);
        assertThat(chainIds).hasSize(3).doesNotContain(pausedId);
        cluster.getServer(pausedId).resume();
        cluster.waitUntil("the member's return", () -> chainIds.contains(pausedId));
        cluster.stopLoad();
        cluster.awaitConvergence();
    }

    @Test
    void commitsWhileFollowersCannotReachEachOther() {
        startBurst();
        for (int senderId : chainIds) {
            chainIds.forEach(receiverId -> cluster.simulation.getNetwork().blockLink(senderId, receiverId));
        }
        for (int round = 0; round < 200; round++) {
            assertThat(awaitCommits(20)).isLessThan(Duration.ofMillis(250));
        }
    }

    @Test
    void keepsSlowFollowerWithinTheLog() {
        cluster.checkpointBytes = 8 << 20;
        cluster.startAll();
        // With 2 MiB in flight, this follower takes about 14 MB/s of the 65 MB/s that are offered.
        cluster.simulation.getNetwork().setLinkDelay(4, 0, Duration.ofMillis(150));
        cluster.startLoad(Duration.ofMillis(2), () -> cluster.appendEntry(0, 128 << 10));
        cluster.runForMillis(4000);
        cluster.stopLoad();
        cluster.awaitConvergence();
        assertThat(cluster.getMachine(4, 0).peerRestoreCount).isZero();
        assertThat(cluster.getHistory(0).getEntryCount()).isGreaterThan(400);
    }

    /** The follower takes about 27 MB/s of the 65 MB/s that are offered. 10 MB/s would be 760 entries. */
    @Test
    void slowsDownOnlyToRateOfLaggingFollower() {
        cluster.checkpointBytes = 8 << 20;
        cluster.startAll();
        cluster.simulation.getNetwork().setLinkDelay(4, 0, Duration.ofMillis(75));
        cluster.startLoad(Duration.ofMillis(2), () -> cluster.appendEntry(0, 128 << 10));
        cluster.runForMillis(10_000);
        assertThat(cluster.getMachine(0, 0).lastIndex).isGreaterThan(1500);
        assertThat(cluster.getMachine(0, 0).lastIndex - cluster.getMachine(4, 0).lastIndex)
                .isLessThan(256);
        assertThat(cluster.getMachine(4, 0).peerRestoreCount).isZero();
    }

    @Test
    void spacesCheckpointsOfExtendedBacklog() {
        cluster.checkpointBytes = 64 << 10;
        cluster.startAll().getReplica(1, 0).extendBacklog(128 << 20);
        cluster.startLoad(Duration.ofMillis(10), () -> cluster.appendEntry(0, 4000));
        cluster.runForMillis(12_000);
        assertThat(cluster.getMachine(1, 0).checkpointCount).isEqualTo(3);
        assertThat(cluster.getMachine(2, 0).checkpointCount).isGreaterThan(50);
    }

    private void startBurst() {
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().setMessageFilter((senderId, receiverId, message) -> {
            if (senderId == 0 && message instanceof ChainedRequest chained) {
                sentEntryCount += chained.request().entries().size();
                chainIds.clear();
                chainIds.add(receiverId);
                chainIds.addAll(chained.nextIds());
            } else if (message instanceof AppendRequest request) {
                sentEntryCount += request.entries().size();
            }
            return true;
        });
        cluster.startLoad(Duration.ofMillis(1), () -> cluster.appendEntry(0, 1000));
        cluster.runForMillis(1000);
        assertThat(chainIds).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    private double measureCopiesPerEntry() {
        sentEntryCount = 0;
        awaitCommits(300);
        return sentEntryCount / 300.0;
    }

    private Duration awaitCommits(int entryCount) {
        int expectedCount = cluster.getHistory(0).getEntryCount() + entryCount;
        return cluster.waitUntil("commits", () -> cluster.getHistory(0).getEntryCount() >= expectedCount);
    }
}
