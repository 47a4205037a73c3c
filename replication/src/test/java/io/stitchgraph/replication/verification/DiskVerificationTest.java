package io.stitchgraph.replication.verification;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.VolatileMarker;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.VoteKind;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskVerificationTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsWhenOnlyOldDiskAndCutOffReplicaRemain(boolean isRebooted) {
        TestCluster cluster = rollBackAcknowledgedWrites(isRebooted);
        cluster.runForMillis(10_000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(cluster.getWaitReason(B)).contains("unverified", "no report from [0]");
        assertThat(cluster.getReplica(C, 0).hasMajorityContact()).isFalse();
        cluster.startAll();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(10);
    }

    @Test
    void servesAfterForcedVerificationAndStopsReplicaThatDiverged() {
        TestCluster cluster = rollBackAcknowledgedWrites(true);
        cluster.runForMillis(1000);
        cluster.getHistory(0).discardEntriesAfter(cluster.getMachine(C, 0).lastIndex);
        cluster.getReplica(B, 0).forceVerification();
        cluster.waitUntil(
                "majority contact",
                () -> cluster.isHealthy(B, 0) && cluster.getReplica(B, 0).getLeaderId() > A);
        cluster.startServer(A);
        cluster.runForMillis(2000);
        assertThat(cluster.getWaitReason(A)).startsWith("diverged");
        assertThat(cluster.getReplica(A, 0).isVerified()).isFalse();
    }

    @Test
    void replacesNoCommittedEntryWithCheckpoint() {
        TestCluster cluster = rollBackAcknowledgedWrites(true);
        cluster.disableArchives();
        cluster.simulation.getNetwork().isolateServer(A);
        cluster.startServer(A);
        cluster.runForMillis(1000);
        cluster.getHistory(0).discardEntriesAfter(cluster.getMachine(C, 0).lastIndex);
        cluster.getReplica(B, 0).forceVerification();
        cluster.commitEntries(100, 1000);
        // After a restart, a log begins at its checkpoint.
        for (int serverId : List.of(B, C)) {
            cluster.getServer(serverId).crash();
            cluster.startServer(serverId);
        }
        cluster.runForMillis(1000);
        cluster.simulation.getNetwork().healPartitions();
        cluster.runForMillis(10_000);
        assertThat(cluster.getWaitReason(A)).startsWith("diverged");
        assertThat(cluster.getMachine(A, 0).lastIndex).isLessThan(20);
    }

    @Test
    @ExpectedToFail(
            withExceptions = IllegalStateException.class,
            value = "B and C are in the states that they would have if A had failed before the writes")
    void waitsAfterRollbackOfDiskTogetherWithMemory() {
        TestCluster cluster = startGroup(3);
        SimulatedDisk.Snapshot oldDisk = cluster.getServer(B).getDisk().takeSnapshot();
        VolatileMarker marker = cluster.getMarker(B);
        long[] oldSlots = IntStream.range(0, VolatileMarker.SLOT_COUNT)
                .mapToLong(marker::getSlot)
                .toArray();
        cluster.simulation.getNetwork().isolateServer(C);
        cluster.commitEntries(5, 8);
        cluster.getServer(A).crash();
        IntStream.range(0, oldSlots.length).forEach(index -> marker.setSlot(index, oldSlots[index]));
        cluster.getServer(B).crash();
        cluster.getServer(B).getDisk().restoreSnapshot(oldDisk);
        cluster.startServer(B);
        cluster.simulation.getNetwork().healPartitions();
        cluster.runForMillis(10_000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
    }

    @Test
    void servesWithAnyMajorityAfterProcessCrash() {
        TestCluster cluster = startGroup(3);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).crash());
        cluster.startServer(B);
        cluster.startServer(C);
        // One exchange of heartbeats shows that neither server has run on another disk.
        cluster.runForMillis(20);
        assertThat(cluster.getReplica(B, 0).isVerified()).isTrue();
        cluster.commitEntries(1, 8);
    }

    @Test
    void servesWithBareMajorityAfterRepeatedProcessCrashes() {
        TestCluster cluster = startGroup(3);
        cluster.getServer(B).moveToOtherMachine();
        cluster.startAll().getServer(A).losePower();
        for (int crashIndex = 0; crashIndex < 2; crashIndex++) {
            cluster.getServer(B).crash();
            cluster.startServer(B);
        }
        cluster.commitEntries(1, 8);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    /** A bare majority, with B on its second machine, acknowledges five writes. B then returns among the others. */
    @ParameterizedTest
    @CsvSource({"3,false", "3,true", "5,false", "5,true"})
    void distrustsDiskOfMachineThatServerReturnsTo(int voterCount, boolean isSecondDiskEmpty) {
        TestCluster cluster = startGroup(voterCount);
        cluster.getServer(B).moveToOtherMachine();
        if (isSecondDiskEmpty) {
            cluster.getServer(B).getDisk().wipe();
        }
        cluster.startAll();
        List<Integer> laggingIds = voterCount == 3 ? List.of(C) : List.of(3, 4);
        laggingIds.forEach(id -> cluster.getServer(id).crash());
        cluster.commitEntries(5, 8);
        IntStream.range(0, voterCount).forEach(id -> cluster.getServer(id).crash());
        cluster.getServer(B).moveToOtherMachine();
        cluster.startServer(B);
        laggingIds.forEach(cluster::startServer);
        cluster.runForMillis(10_000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(cluster.getWaitReason(B)).contains("the disk is empty, old or damaged");
        cluster.startAll().commitEntries(1, 8);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(11);
    }

    @Test
    void verifiesMovedServerOnlyOnceItsGenerationIsDurableOnPeers() {
        TestCluster cluster = startGroup(3);
        cluster.getServer(C).getDisk().setLatencyFactor(100_000);
        cluster.getServer(B).moveToOtherMachine();
        cluster.startServer(B);
        cluster.runForMillis(1000);
        assertThat(cluster.getWaitReason(B)).contains("unverified", "no report from [2]");
    }

    @Test
    void learnsGenerationsAgainAfterLosingDisk() {
        TestCluster cluster = startGroup(5);
        cluster.getServer(4).crash();
        cluster.getServer(B).moveToOtherMachine();
        cluster.startServer(B);
        cluster.waitUntil("verification", () -> cluster.isHealthy(B, 0));
        cluster.getServer(B).crash();
        cluster.getServer(3).crash();
        cluster.getServer(3).getDisk().wipe();
        cluster.startServer(3);
        cluster.startServer(4);
        cluster.waitUntil("verification", () -> cluster.isHealthy(3, 0));
        List.of(A, C).forEach(id -> cluster.getServer(id).crash());
        cluster.getServer(B).moveToOtherMachine();
        cluster.startServer(B);
        cluster.runForMillis(3000);
        assertThat(cluster.getWaitReason(B)).contains("the disk is empty, old or damaged");
    }

    @Test
    void staysUnverifiedAcrossProcessCrash() {
        TestCluster cluster = startGroup(3);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).losePower());
        cluster.startServer(B);
        cluster.getServer(B).crash();
        cluster.startServer(B);
        cluster.startServer(C);
        cluster.runForMillis(3000);
        assertThat(cluster.getReplica(B, 0).isVerified()).isFalse();
        cluster.startAll().commitEntries(1, 8);
    }

    @Test
    void restartsAfterPowerLossWithFourOfFiveAndOneEmptyDisk() {
        TestCluster cluster = startGroup(5);
        IntStream.range(0, 5).forEach(id -> cluster.getServer(id).losePower());
        cluster.getServer(1).getDisk().wipe();
        IntStream.range(1, 5).forEach(cluster::startServer);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    @Test
    void waitsWithTwoEmptyDisksOfThree() {
        TestCluster cluster = startGroup(3);
        for (int serverId : List.of(A, B)) {
            cluster.getServer(serverId).losePower();
            cluster.getServer(serverId).getDisk().wipe();
            cluster.startServer(serverId);
        }
        cluster.runForMillis(5000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(cluster.getWaitReason(A)).contains("lost data [0, 1]");
    }

    @Test
    void restartsSingleReplicaUnlessItsDiskIsEmpty() {
        TestCluster cluster = startGroup(1);
        cluster.getServer(A).losePower();
        cluster.startAll().getServer(A).losePower();
        cluster.getServer(A).getDisk().wipe();
        cluster.startServer(A);
        cluster.runForMillis(5000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(cluster.getWaitReason(A)).contains("empty");
    }

    @Test
    void rebuildsEmptyFollowerFromCompactedLogUnderSameLeader() {
        TestCluster cluster = startGroup(3);
        cluster.commitEntries(500, 100);
        cluster.runForMillis(1000);
        cluster.getServer(C).crash();
        cluster.getServer(C).getDisk().wipe();
        cluster.startAll();
        assertThat(cluster.getMachine(C, 0).peerRestoreCount).isEqualTo(1);
        assertThat(cluster.getReplica(C, 0).getTerm()).isEqualTo(1);
    }

    @Test
    void reportsRecoveryOnlyOnceItIsDurable() {
        TestCluster cluster = startGroup(3);
        cluster.getServer(C).crash();
        cluster.getServer(C).getDisk().wipe();
        cluster.setMessageFilter((_, _, _) -> false);
        cluster.startServer(C);
        cluster.runForMillis(500);
        cluster.getServer(C).getDisk().setLatencyFactor(1000);
        cluster.setMessageFilter((_, _, _) -> true);
        cluster.waitUntil("recovery", () -> cluster.isHealthy(C, 0));
        cluster.getServer(C).losePower();
        cluster.startServer(C);
        assertThat(cluster.getWaitReason(C)).contains("may be an old copy");
    }

    @Test
    void doesNotCommitForStaleLeaderWithUnverifiedFollower() {
        TestCluster cluster = startGroup(3);
        SimulatedDisk.Snapshot oldDisk = cluster.getServer(B).getDisk().takeSnapshot();
        cluster.commitEntries(1, 8);
        cluster.simulation.getNetwork().isolateServer(A);
        cluster.waitUntil("another leader", () -> cluster.findLeader(0) > A);
        cluster.commitEntries(1, 8);
        cluster.getServer(C).crash();
        cluster.getServer(B).losePower();
        cluster.getServer(B).getDisk().restoreSnapshot(oldDisk);
        cluster.startServer(B);
        cluster.simulation.getNetwork().healPartitions();
        long appliedIndex = cluster.getMachine(A, 0).lastIndex;
        assertThat(cluster.getReplica(A, 0).appendEntry(new byte[1])).isPositive();
        cluster.runForMillis(3000);
        assertThat(cluster.getMachine(A, 0).lastIndex).isEqualTo(appliedIndex);
        cluster.startAll();
    }

    @Test
    void ignoresAcknowledgementFromEarlierIncarnation() {
        TestCluster cluster = startGroup(5);
        SimulatedDisk.Snapshot oldDisk = cluster.getServer(1).getDisk().takeSnapshot();
        cluster.setMessageFilter((_, receiverId, message) -> !(message instanceof AppendRequest) || receiverId == 1);
        cluster.appendEntry(0, 8);
        cluster.runForMillis(10);
        cluster.simulation.getNetwork().partitionServers(List.of(0), List.of(1));
        cluster.getServer(1).losePower();
        cluster.getServer(1).getDisk().restoreSnapshot(oldDisk);
        cluster.startServer(1);
        cluster.waitUntil("verification", () -> cluster.getReplica(1, 0).isVerified());
        cluster.setMessageFilter((_, receiverId, message) -> !(message instanceof AppendRequest) || receiverId == 2);
        cluster.runForMillis(500);
        assertThat(cluster.getHistory(0).getEntryCount())
                .as("entry held by two of five")
                .isEqualTo(5);
        cluster.setMessageFilter((_, _, _) -> true);
        cluster.waitUntil("the commit", () -> cluster.getHistory(0).getEntryCount() == 6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesVoteRequestThatPredatesPeersVerification(boolean hasPeerRestarted) {
        TestCluster cluster = startGroup(5);
        List<VoteRequest> delayedRequests = new ArrayList<>();
        List<VoteResponse> votes = new ArrayList<>();
        cluster.setMessageFilter((senderId, receiverId, message) -> {
            if (message instanceof VoteRequest request && request.kind() == VoteKind.VOTE) {
                return receiverId == 3 && !delayedRequests.add(request);
            }
            return !(message instanceof VoteResponse vote) || vote.isPreVote() || (senderId == 3 && votes.add(vote));
        });
        cluster.getServer(0).crash();
        cluster.waitUntil("a candidate", () -> !delayedRequests.isEmpty());
        if (hasPeerRestarted) {
            cluster.getServer(4).losePower();
            cluster.startServer(4);
        }
        cluster.runForMillis(30);
        cluster.getHost(3).handleMessage(1, new ByteReader(TestCluster.encodeMessage(0, delayedRequests.getFirst())));
        cluster.runForMillis(30);
        assertThat(votes.stream().anyMatch(VoteResponse::isGranted)).isEqualTo(!hasPeerRestarted);
    }

    @Test
    void electsLeaderWhenOnlyLearnerHasLastEntry() {
        TestCluster cluster = new TestCluster(1, 4, List.of(List.of(0, 1, 2))).startAll();
        cluster.getReplica(0, 0).setTargetVoters(List.of(0, 1, 2, 3), _ -> false);
        cluster.runForMillis(1000);
        assertThat(cluster.getWaitReason(3)).startsWith("learner");
        cluster.setMessageFilter((_, receiverId, _) -> receiverId == 3);
        cluster.appendEntry(0, 8);
        cluster.runForMillis(10);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).losePower());
        cluster.getServer(0).getDisk().wipe();
        cluster.setMessageFilter((_, _, _) -> true);
        cluster.startServer(1);
        cluster.startServer(2);
        cluster.runForMillis(500);
        cluster.startAll().commitEntries(1, 8);
    }

    @Test
    void startsNoRecoveryFromLearnerWhileVotersAwaitConfirmation() {
        TestCluster cluster = startGroupWithLearner();
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).crash());
        cluster.getServer(3).losePower();
        cluster.simulation.getNetwork().setFilter((senderId, receiverId, _) -> senderId == 3 || receiverId == 3);
        IntStream.range(0, 4).forEach(cluster::startServer);
        cluster.runForMillis(3000);
        cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
        cluster.runForMillis(3000);
        assertThat(cluster.getReplica(3, 0).isVerified()).isTrue();
        int term = Math.toIntExact(cluster.getReplica(3, 0).getTerm());
        assertThat(Recovery.findBetween(1, term)).isEqualTo(Recovery.NONE);
    }

    @Test
    void namesOlderCopiesWhenOnlyLearnerHasCommittedEntries() {
        TestCluster cluster = startGroupWithLearner();
        List<SimulatedDisk.Snapshot> snapshots = IntStream.range(0, 3)
                .mapToObj(id -> cluster.getServer(id).getDisk().takeSnapshot())
                .toList();
        cluster.appendEntry(0, 8);
        cluster.runForMillis(1000);
        for (int id = 0; id < 3; id++) {
            cluster.getServer(id).losePower();
            cluster.getServer(id).getDisk().restoreSnapshot(snapshots.get(id));
        }
        IntStream.range(0, 3).forEach(cluster::startServer);
        cluster.runForMillis(5000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(cluster.getWaitReason(A)).contains("older copies", "force-verify");
    }

    private static TestCluster startGroupWithLearner() {
        TestCluster cluster = new TestCluster(1, 4, List.of(List.of(0, 1, 2))).startAll();
        cluster.getReplica(0, 0).setTargetVoters(List.of(0, 1, 2, 3), _ -> false);
        cluster.runForMillis(1000);
        assertThat(cluster.getWaitReason(3)).startsWith("learner");
        return cluster;
    }

    private static TestCluster startGroup(int voterCount) {
        TestCluster cluster = TestCluster.createGroup(1, voterCount).startAll();
        cluster.commitEntries(5, 8);
        cluster.runForMillis(500);
        return cluster;
    }

    /** C is cut off, A and B acknowledge five writes, A dies, B returns with an older disk and C reconnects. */
    private static TestCluster rollBackAcknowledgedWrites(boolean isRebooted) {
        TestCluster cluster = startGroup(3);
        SimulatedDisk.Snapshot oldDisk = cluster.getServer(B).getDisk().takeSnapshot();
        cluster.simulation.getNetwork().isolateServer(C);
        cluster.commitEntries(5, 8);
        cluster.getServer(A).crash();
        if (isRebooted) {
            cluster.getServer(B).losePower();
        } else {
            cluster.getServer(B).crash();
        }
        cluster.getServer(B).getDisk().restoreSnapshot(oldDisk);
        cluster.startServer(B);
        cluster.simulation.getNetwork().healPartitions();
        return cluster;
    }
}
