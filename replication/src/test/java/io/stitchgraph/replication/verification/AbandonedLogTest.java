package io.stitchgraph.replication.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedLogTest {
    /** The disk is from another run of the same group, in which it had more elections and more entries. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void neverVerifiesLogThatVerifiedMajorityContradicts(long seed) {
        TestCluster abandoned = TestCluster.createGroup(seed, 3).startAll();
        for (int restartIndex = 0; restartIndex < 5; restartIndex++) {
            List.of(0, 1, 2).forEach(id -> abandoned.getServer(id).crash());
            abandoned.startAll();
        }
        abandoned.commitEntries(30, 8);
        abandoned.runForMillis(500);
        SimulatedDisk.Snapshot disk = abandoned.getServer(0).getDisk().takeSnapshot();

        TestCluster cluster = TestCluster.createGroup(seed, 3).startAll();
        cluster.commitEntries(10, 8);
        cluster.runForMillis(500);
        List.of(0, 1, 2).forEach(id -> cluster.getServer(id).crash());
        cluster.getServer(0).losePower();
        cluster.getServer(0).getDisk().restoreSnapshot(disk);
        List.of(0, 1, 2).forEach(cluster::startServer);
        // The state machine would report the abandoned entries as a violation.
        cluster.waitUntil("the start", () -> cluster.getMachine(0, 0).lastIndex == 0);
        cluster.getMachine(0, 0).isApplyingPaused = true;

        for (int elapsedMillis = 0; elapsedMillis < 3000; elapsedMillis++) {
            cluster.runForMillis(1);
            assertThat(cluster.getReplica(0, 0).isInGroupHistory()).isFalse();
        }
        assertThat(cluster.getWaitReason(0)).startsWith("diverged");
        cluster.commitEntries(1, 8);
    }
}
