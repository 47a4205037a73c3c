package io.stitchgraph.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.TestCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every duration here is simulated time. */
class MembershipTest {
    @Test
    void growsAndShrinksUnderLoad() {
        TestCluster cluster = new TestCluster(1, 6, List.of(List.of(0))).startAll();
        for (List<Integer> voters : List.of(List.of(0, 1, 2), List.of(0, 1, 2, 3, 4), List.of(3, 4, 5), List.of(5))) {
            assertThat(moveGroup(cluster, voters)).as("longest stall").isLessThan(Duration.ofMillis(50));
            assertThat(cluster.getReplica(voters.getLast(), 0).getVoters()).containsExactlyInAnyOrderElementsOf(voters);
        }
    }

    @Test
    void replacesDeadVoter() {
        TestCluster cluster = new TestCluster(1, 4, List.of(List.of(0, 1, 2))).startAll();
        cluster.getServer(1).losePower();
        assertThat(moveGroup(cluster, List.of(0, 2, 3))).as("longest stall").isLessThan(Duration.ofMillis(50));
    }

    @Test
    void removedLeaderSkipsSuccessorWithUnappliedEntries() {
        var cluster = new TestCluster(1, 4, List.of(List.of(0, 1, 2)));
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().commitEntries(500, 200);
        cluster.getMachine(3, 0).isApplyingPaused = true;
        cluster.startLoad(Duration.ofMillis(2), () -> cluster.appendEntry(0, 100));
        cluster.setTargetVoters(0, List.of(3, 2, 1));
        cluster.waitUntil("the handover", () -> cluster.getReplica(1, 0).getLeaderId() > 0);
        assertThat(cluster.getReplica(1, 0).getLeaderId()).isEqualTo(2);
    }

    @Test
    void addsRemovedFounderAgain() {
        var cluster = new TestCluster(1, 4, List.of(List.of(0, 1, 2)));
        cluster.checkpointBytes = 1 << 20;
        moveGroup(cluster.startAll(), List.of(0, 1, 3));
        cluster.recreateReplica(2, 0);
        moveGroup(cluster, List.of(0, 1, 2));
        assertThat(cluster.getReplica(2, 0).getVoters()).contains(2);
    }

    @Test
    void doesNotReviveOutdatedMembershipFromRemovedReplicas() {
        TestCluster cluster = new TestCluster(1, 3, List.of(List.of(0, 1))).startAll();
        moveGroup(cluster, List.of(0));
        moveGroup(cluster, List.of(2));
        cluster.getServer(2).crash();
        cluster.recreateReplica(0, 0);
        cluster.runForMillis(5000);
        assertThat(cluster.getReplica(1, 0).getVoters()).containsExactly(0, 1);
        assertThat(cluster.findLeader(0)).isEqualTo(Replica.NO_LEADER);
    }

    @Test
    void deletesFilesOfRemovedReplica() {
        TestCluster cluster = TestCluster.createGroup(1, 3).startAll();
        cluster.commitEntries(500, 100);
        assertThat(cluster.getServer(2).getDisk().getFileSizes().keySet()).anyMatch(path -> path.contains("group-0"));
        cluster.getHost(2).removeReplica(0);
        cluster.runForMillis(100);
        assertThat(cluster.getServer(2).getDisk().getFileSizes().keySet()).noneMatch(path -> path.contains("group-0"));
    }

    @Test
    void requiresThreeOfFourVotersToCommit() {
        TestCluster cluster = TestCluster.createGroup(1, 4).startAll();
        cluster.setMessageFilter((_, receiverId, _) -> receiverId < 2);
        cluster.appendEntry(0, 8);
        cluster.runForMillis(2000);
        assertThat(cluster.getHistory(0).getEntryCount()).isZero();
    }

    @Test
    void transfersLeadershipOnlyToResponsiveVoter() {
        TestCluster cluster = TestCluster.createGroup(1, 3).startAll();
        cluster.getServer(1).crash();
        cluster.startLoad(Duration.ofMillis(1), () -> cluster.appendEntry(0, 100));
        cluster.runForMillis(1000);
        cluster.getReplica(0, 0).transferLeadership(1);
        assertThat(cluster.getReplica(0, 0).appendEntry(new byte[1])).isPositive();
        cluster.getReplica(0, 0).transferLeadership(2);
        assertThat(cluster.waitUntil("the transfer", () -> cluster.findLeader(0) == 2))
                .isLessThan(Duration.ofMillis(30));
    }

    /** Changes the voters under load, and returns the longest time without a commit. */
    private static Duration moveGroup(TestCluster cluster, List<Integer> voters) {
        cluster.startLoad(Duration.ofMillis(2), () -> cluster.appendEntry(0, 100));
        cluster.setTargetVoters(0, voters);
        Duration longestStall = Duration.ZERO;
        for (int commitCount = 0; commitCount < 300 || !cluster.hasReachedTarget(0); commitCount++) {
            int previousCount = cluster.getHistory(0).getEntryCount();
            Duration stall =
                    cluster.waitUntil("a commit", () -> cluster.getHistory(0).getEntryCount() > previousCount);
            longestStall = Collections.max(List.of(longestStall, stall));
            assertThat(commitCount).as("commits before reaching %s", voters).isLessThan(5000);
        }
        cluster.stopLoad();
        cluster.awaitConvergence();
        return longestStall;
    }
}
