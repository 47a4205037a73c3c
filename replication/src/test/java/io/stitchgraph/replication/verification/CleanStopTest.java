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
