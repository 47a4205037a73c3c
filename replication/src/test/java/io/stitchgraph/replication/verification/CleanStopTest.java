package io.stitchgraph.replication.verification;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.testkit.ProcessStoppedError;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Server A stops cleanly while C is absent, so its stop record names B as the confirmer. */
class CleanStopTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void servesWithBareMajorityAfterEachMemberIsRecreated(int voterCount) {
        TestCluster cluster = startGroup(voterCount);
        int majority = voterCount / 2 + 1;
        IntStream.range(majority, voterCount)
                .forEach(id -> cluster.getServer(id).losePower());
        for (int stopIndex = 0; stopIndex < 2 * majority; stopIndex++) {
            stopAndDeleteMarker(cluster, stopIndex % majority);
            cluster.startServer(stopIndex % majority);
            cluster.commitEntries(1, 8);
        }
        long lastTerm = cluster.getHistory(0).getLastTerm();
        assertThat(Recovery.findBetween(0, Math.toIntExact(lastTerm))).isEqualTo(Recovery.NONE);
        cluster.startAll();
    }

    @Test
    void countsPeerThatHasJustHungAsAbsent() {
        TestCluster cluster = startGroup(3);
        cluster.getServer(C).pause();
        stopAndDeleteMarker(cluster, A);
        cluster.startServer(A);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getWaitReason(A)).isNull();
    }

    @Test
    void namesNoPeerThatIsStoppingToo() {
        TestCluster cluster = startGroup(3);
        cluster.getHost(B).setStopping(true);
        stopAndDeleteMarker(cluster, A);
        cluster.getServer(B).losePower();
        cluster.startServer(A);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getWaitReason(A)).isNull();
    }

    @Test
    void survivesCrashOfConfirmer() {
        TestCluster cluster = startGroupWithStopRecord();
        cluster.getServer(A).losePower();
        cluster.getServer(B).crash();
        cluster.startServer(A);
        cluster.startServer(B);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getWaitReason(A)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {B, C})
    void needsNoParticularPeerAfterStopInHealthyGroup(int failedId) {
        TestCluster cluster = startGroup(3);
        cluster.stopCleanly(A);
        cluster.getServer(failedId).losePower();
        cluster.startServer(A);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getWaitReason(A)).isNull();
    }

    @Test
    void usesRecordOnlyForFirstRunAfterStop() {
        TestCluster cluster = startGroupWithStopRecord();
        cluster.startServer(A);
        cluster.commitEntries(1, 8);
        cluster.getServer(A).losePower();
        cluster.startServer(A);
        assertNoLeader(cluster, "the disk may be an old copy");
    }

    /** The confirmer has died with the later entries, and C has never heard of the later run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCopyFromStopBesideOtherPeer(boolean hasMarker) {
        TestCluster cluster = startGroupWithStopRecord();
        SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
        if (!hasMarker) {
            cluster.getServer(A).losePower();
        }
        cluster.startServer(A);
        cluster.commitEntries(5, 8);
        cluster.getServer(B).crash();
        restoreDisk(cluster, stoppedDisk);
        cluster.startServer(C);
        assertNoLeader(cluster, "waiting for reports from server 1");
        cluster.startAll();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(10);
    }

    /** The confirmer lags, and C has died with the later entries. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCopyFromStopBesideLaggingConfirmer(boolean hasMarker) {
        TestCluster cluster = startGroupWithStopRecord();
        SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
        if (!hasMarker) {
            cluster.getServer(A).losePower();
        }
        cluster.startServer(A);
        cluster.waitUntil("verification", () -> cluster.getReplica(A, 0).isVerified());
        cluster.getServer(B).crash();
        cluster.startServer(C);
        cluster.commitEntries(5, 8);
        cluster.getServer(C).crash();
        restoreDisk(cluster, stoppedDisk);
        cluster.startServer(B);
        assertNoLeader(cluster, "the disk is empty, old or damaged");
        cluster.startAll();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(10);
    }

    /** A run that the confirmer never hears of would leave the copy from the stop valid. */
    @Test
    void waitsForConfirmerDespiteMarker() {
        TestCluster cluster = startGroupWithStopRecord();
        cluster.getServer(B).crash();
        cluster.startServer(C);
        for (int startIndex = 0; startIndex < 2; startIndex++) {
            cluster.getServer(A).crash();
            cluster.startServer(A);
            assertNoLeader(cluster, "waiting for reports from server 1");
        }
        cluster.startAll();
    }

    /** The claim has deleted the record, and the crash keeps it from reaching the confirmer. */
    @Test
    void waitsForConfirmerAfterCrashAtAnyStepOfClaim() {
        for (int operationCount = 1; operationCount < 40; operationCount++) {
            TestCluster cluster = startGroupWithStopRecord();
            SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
            cluster.getServer(A).crashAfterOperations(operationCount);
            try {
                cluster.startServer(A);
            } catch (ProcessStoppedError expected) {
                // The crash has struck during the recovery of the log.
            }
            cluster.runForMillis(100);
            cluster.getServer(A).getDisk().clearFaults();
            cluster.getServer(A).crash();
            cluster.getServer(B).crash();
            cluster.startServer(A);
            cluster.startServer(C);
            cluster.runForMillis(3000);
            boolean hasRunWithoutConfirmer = cluster.findLeader(0) != NO_LEADER;
            cluster.getServer(C).crash();
            restoreDisk(cluster, stoppedDisk);
            cluster.startServer(B);
            cluster.runForMillis(3000);
            assertThat(hasRunWithoutConfirmer && cluster.getReplica(A, 0).isVerified())
                    .as("an outdated copy is verified with operationCount=%d", operationCount)
                    .isFalse();
        }
    }

    @Test
    void refusesMachineThatServerLeftAfterStop() {
        TestCluster cluster = startGroupWithStopRecord();
        cluster.getServer(A).moveToOtherMachine();
        cluster.startServer(A);
        cluster.commitEntries(5, 8);
        cluster.getServer(B).crash();
        cluster.getServer(A).moveToOtherMachine();
        cluster.startServer(A);
        cluster.startServer(C);
        assertNoLeader(cluster, "waiting for reports from server 1");
    }

    /** The confirmer's disk lacks the later run's claim, so its report must not spare the group a recovery. An empty one stops it. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void requiresRecoveryBesideEmptyOrOldConfirmerDespiteMarker(int voterCount, boolean isEmpty) {
        TestCluster cluster = startGroup(voterCount);
        int majority = voterCount / 2 + 1;
        IntStream.range(majority, voterCount)
                .forEach(id -> cluster.getServer(id).crash());
        cluster.stopCleanly(A);
        SimulatedDisk.Snapshot confirmerDisk = cluster.getServer(B).getDisk().takeSnapshot();
        cluster.getServer(A).moveToOtherMachine();
        cluster.startServer(A);
        cluster.commitEntries(5, 8);
        IntStream.range(0, majority).forEach(id -> cluster.getServer(id).crash());
        cluster.getServer(A).moveToOtherMachine();
        cluster.getServer(B).losePower();
        if (isEmpty) {
            cluster.getServer(B).getDisk().wipe();
        } else {
            cluster.getServer(B).getDisk().restoreSnapshot(confirmerDisk);
        }
        // Only heartbeats pass: the test's state machine has no recovery check, so a leader would overwrite entries.
        cluster.setMessageFilter((_, _, _) -> false);
        List.of(A, B).forEach(cluster::startServer);
        cluster.runForMillis(3000);
        assertThat(cluster.getReplica(A, 0).isVerified()).isFalse();
        IntStream.range(majority, voterCount).forEach(cluster::startServer);
        if (isEmpty) {
            cluster.runForMillis(10_000);
            assertThat(cluster.getReplica(A, 0).isVerified()).isFalse();
            return;
        }
        cluster.waitUntil("verification", () -> cluster.getReplica(A, 0).isVerified());
        long term = cluster.getReplica(A, 0).getTerm();
        assertThat(Recovery.findBetween(0, Math.toIntExact(term))).isEqualTo(Recovery.WITHOUT_MAJORITY);
    }

    /** No voter can tell this from {@link #refusesCopyFromStopBesideEmptiedConfirmer}, so an operator must decide. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresEmptiedConfirmerWithAllVotersOnceForced(boolean hasMarker) {
        TestCluster cluster = startGroupWithStopRecord();
        if (!hasMarker) {
            cluster.getServer(A).losePower();
        }
        cluster.getServer(B).crash();
        cluster.getServer(B).getDisk().wipe();
        List.of(A, B, C).forEach(cluster::startServer);
        assertNoLeader(cluster, "server 1, which must confirm");
        cluster.getServer(A).execute(() -> cluster.getReplica(A, 0).forceVerification());
        cluster.startAll();
        cluster.commitEntries(1, 8);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    /** Only the confirmer knew of the later run, whose entries C lacks. */
    @Test
    void refusesCopyFromStopBesideEmptiedConfirmer() {
        TestCluster cluster = startGroupWithStopRecord();
        SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
        cluster.getServer(A).losePower();
        cluster.startServer(A);
        cluster.commitEntries(5, 8);
        cluster.getServer(B).losePower();
        cluster.getServer(B).getDisk().wipe();
        restoreDisk(cluster, stoppedDisk);
        List.of(B, C).forEach(cluster::startServer);
        assertNoLeader(cluster, "server 1, which must confirm");
    }

    @Test
    void servesOnceConfirmerReturnsWithItsOwnDisk() {
        TestCluster cluster = startGroupWithStopRecord();
        cluster.getServer(B).crash();
        Runnable rollback = cluster.getServer(B).createRollback();
        cluster.getServer(B).getDisk().wipe();
        List.of(A, B).forEach(cluster::startServer);
        assertNoLeader(cluster, "server 1, which must confirm");
        rollback.run();
        cluster.startServer(B);
        cluster.commitEntries(1, 8);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "5, 0", "5, 1", "5, 2", "5, 3", "5, 4"})
    void servesWithAnyMajorityAfterAllHaveStoppedInTurn(int voterCount, int firstStartedId) {
        TestCluster cluster = startGroup(voterCount);
        for (int serverId = 0; serverId < voterCount; serverId++) {
            cluster.getServer(serverId).setContainer(false);
            cluster.stopCleanly(serverId);
            cluster.runForMillis(2000);
        }
        IntStream.rangeClosed(0, voterCount / 2)
                .forEach(index -> cluster.startServer((firstStartedId + index) % voterCount));
        cluster.commitEntries(1, 8);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"true, 2000", "false, 70000"})
    void writesRecordBesideStoppedPeerInContainerOrMuchLater(boolean isContainer, int delayMillis) {
        TestCluster cluster = startGroup(3);
        cluster.stopCleanly(C);
        cluster.runForMillis(delayMillis);
        cluster.getServer(A).setContainer(isContainer);
        stopAndDeleteMarker(cluster, A);
        cluster.startServer(A);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getWaitReason(A)).isNull();
    }

    @Test
    void writesRecordAfterAllContactsHaveExpired() {
        TestCluster cluster = startGroup(3);
        cluster.getServer(C).crash();
        cluster.simulation.getNetwork().isolateServer(A);
        cluster.runForMillis(3000);
        cluster.simulation.getNetwork().healPartitions();
        cluster.stopCleanly(A);
        cluster.getServer(A).losePower();
        cluster.startServer(A);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getWaitReason(A)).isNull();
    }

    /** The confirmer's disk is from before the later run, and the only other voter with the claim is down. */
    @Test
    void refusesCopyFromStopBesideOldConfirmer() {
        TestCluster cluster = startGroupWithStopRecord();
        SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
        SimulatedDisk.Snapshot confirmerDisk = cluster.getServer(B).getDisk().takeSnapshot();
        cluster.startServer(A);
        cluster.commitEntries(5, 8);
        cluster.getServer(B).losePower();
        cluster.getServer(B).getDisk().restoreSnapshot(confirmerDisk);
        restoreDisk(cluster, stoppedDisk);
        cluster.startServer(B);
        assertNoLeader(cluster, "waiting for reports from server 1");
    }

    /** The later run has bypassed the confirmer, so the copy must learn of it from its third voter. */
    @Test
    void refusesCopyFromStopAfterRunWithoutConfirmerAmongFiveVoters() {
        TestCluster cluster = startGroup(5);
        List.of(3, 4).forEach(id -> cluster.getServer(id).crash());
        stopAndDeleteMarker(cluster, A);
        SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
        cluster.getServer(B).crash();
        List.of(3, 4, A).forEach(cluster::startServer);
        cluster.waitUntil("verification", () -> cluster.getWaitReason(A) == null);
        cluster.getServer(C).crash();
        cluster.commitEntries(5, 8);
        List.of(3, 4).forEach(id -> cluster.getServer(id).crash());
        restoreDisk(cluster, stoppedDisk);
        List.of(B, C).forEach(cluster::startServer);
        assertNoLeader(cluster, "the disk is empty, old or damaged");
        cluster.startAll();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(10);
    }

    /** The confirmer is replaced while A is stopped, and later returns with a membership that still has it. */
    @Test
    void refusesCopyFromStopBesideReplacedConfirmer() {
        int addedId = 3;
        TestCluster cluster = new TestCluster(1, 4, List.of(List.of(A, B, C))).startAll();
        cluster.commitEntries(5, 8);
        cluster.getServer(C).crash();
        stopAndDeleteMarker(cluster, A);
        SimulatedDisk.Snapshot stoppedDisk = cluster.getServer(A).getDisk().takeSnapshot();
        cluster.startServer(C);
        cluster.setTargetVoters(0, List.of(A, B, C, addedId));
        cluster.waitUntil("the addition", () -> cluster.hasReachedTarget(0));
        cluster.setTargetVoters(0, List.of(A, C, addedId));
        cluster.waitUntil("the removal", () -> cluster.hasReachedTarget(0));
        cluster.getServer(B).crash();
        cluster.startServer(A);
        cluster.awaitConvergence();
        cluster.getServer(C).crash();
        cluster.commitEntries(5, 8);
        cluster.getServer(addedId).crash();
        restoreDisk(cluster, stoppedDisk);
        List.of(B, C).forEach(cluster::startServer);
        assertNoLeader(cluster, "the disk is empty, old or damaged");
        cluster.startAll();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(10);
    }

    /** A real stop is announced first, which prevents this cycle. Neither record can confirm the other. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForAllVotersIfRecordsNameEachOther(boolean hasMarker) {
        TestCluster cluster = startGroup(3);
        cluster.getServer(C).crash();
        cluster.runForMillis(500);
        List.of(A, B)
                .forEach(id ->
                        cluster.getServer(id).execute(() -> cluster.getHost(id).recordStop(0, () -> {})));
        cluster.runForMillis(1000);
        for (int serverId : List.of(A, B)) {
            cluster.getServer(serverId).crash();
            if (!hasMarker) {
                cluster.getServer(serverId).losePower();
            }
        }
        List.of(A, B).forEach(cluster::startServer);
        assertNoLeader(cluster, "waiting for reports from server 1");
        assertThat(cluster.getWaitReason(B)).contains("waiting for reports from server 0");
        cluster.startAll();
    }

    /** Copies of all disks begin a second history, whose leader must check its log against the cluster. */
    @Test
    void recoversFromCopiesOfAllStoppedDisks() {
        TestCluster cluster = startGroup(3);
        List.of(C, A, B).forEach(id -> stopAndDeleteMarker(cluster, id));
        cluster.startServer(A);
        cluster.startServer(B);
        assertNoLeader(cluster, "unverified");
        cluster.startAll();
        assertThat(cluster.getReplica(cluster.findLeader(0), 0).getRecovery()).isEqualTo(Recovery.WITHOUT_MAJORITY);
    }

    private static TestCluster startGroup(int voterCount) {
        TestCluster cluster = TestCluster.createGroup(1, voterCount).startAll();
        cluster.commitEntries(5, 8);
        cluster.runForMillis(500);
        return cluster;
    }

    private static TestCluster startGroupWithStopRecord() {
        TestCluster cluster = startGroup(3);
        cluster.getServer(C).crash();
        cluster.stopCleanly(A);
        return cluster;
    }

    private static void stopAndDeleteMarker(TestCluster cluster, int serverId) {
        cluster.waitUntil("a durable verification", () -> cluster.getWaitReason(serverId) == null);
        cluster.stopCleanly(serverId);
        cluster.getServer(serverId).losePower();
    }

    private static void restoreDisk(TestCluster cluster, SimulatedDisk.Snapshot snapshot) {
        cluster.getServer(A).losePower();
        cluster.getServer(A).getDisk().restoreSnapshot(snapshot);
        cluster.startServer(A);
    }

    private static void assertNoLeader(TestCluster cluster, String expectedReason) {
        cluster.runForMillis(10_000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(cluster.getWaitReason(A)).contains(expectedReason);
    }
}
