package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A virtual machine's snapshot with memory rolls back a disk together with its marker, so no start detects it. */
class RolledBackReplicaTest {
    private static final String LOSS = "shard 0 lacks acknowledged writes";

    private final ScriptedCluster script = new ScriptedCluster(1, 12, 2);
    private final int leaderId = script.getLeaderId(0);
    private final int rolledBackId = script.getFollowerIds(0).getFirst();
    private final int laggingId = script.getFollowerIds(0).getLast();

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void suspendsShardWhoseNewLeaderLacksVersionedEntries(int idleMillis) {
        Runnable rollback = stopLaggingReplica();
        for (int index = 0; index < 3; index++) {
            script.writeEdge(leaderId, script.findKey("lost" + index, 0), "target");
        }
        // After an idle period, the root has dropped the assignments.
        script.runFor(Duration.ofMillis(idleMillis));
        script.getServer(leaderId).crash();

        electLeaderWithoutWrites(rollback);

        checkSuspension();
    }

    /** The new leader passes its check, and only then the root versions an entry that the former leader had committed. */
    @Test
    void suspendsShardWhoseFormerLeaderReportsLostEntryLate() {
        Runnable rollback = stopLaggingReplica();
        script.getReplicaIds(ScriptedCluster.ROOT)
                .forEach(id -> script.cluster.getNetwork().setLinkDelay(leaderId, id, Duration.ofSeconds(8)));
        String key = script.findKey("lost", 0);
        script.sendEdge(leaderId, key, key);
        script.runFor(Duration.ofMillis(100));
        script.getServer(leaderId).losePower();
        electLeaderWithoutWrites(rollback);
        assertThat(script.cluster.describeServers()).doesNotContain("suspended");

        script.runFor(Duration.ofSeconds(5));

        checkSuspension();
    }

    /** The deposed leader hears from the root but not from its peers, so it sees a cut beyond its log. */
    @Test
    void deposedLeaderSuspendsNothing() {
        for (int peerId : List.of(rolledBackId, laggingId)) {
            script.cluster.getNetwork().blockLink(peerId, leaderId);
            script.cluster.getNetwork().blockLink(leaderId, peerId);
        }
        for (int index = 0; index < 200; index++) {
            script.sendEdge(laggingId, script.findKey("source" + index, 0), "target");
            script.runFor(Duration.ofMillis(20));
            assertThat(script.cluster.describeServers()).doesNotContain("suspended");
        }
        assertThat(script.getLeaderId(0)).isNotEqualTo(leaderId);
        script.client.waitForAllCalls();
        script.recoverAndAudit();
    }

    /** Returns the rollback of the other follower to this moment. */
    private Runnable stopLaggingReplica() {
        script.writeEdge(leaderId, script.findKey("kept", 0), "target");
        script.runFor(Duration.ofSeconds(2));
        script.getServer(laggingId).crash();
        return script.getServer(rolledBackId).createRollback();
    }

    private void electLeaderWithoutWrites(Runnable rollback) {
        rollback.run();
        script.cluster.startServer(rolledBackId);
        script.cluster.startServer(laggingId);
        script.runFor(Duration.ofSeconds(5));
    }

    /** Enough writes to take the log past the root's cut, where the indexes would match again. */
    private void checkSuspension() {
        for (int index = 0; index < 20; index++) {
            Call<?> write = script.sendEdge(laggingId, script.findKey("later" + index, 0), "target");
            assertThat(script.client.waitForCall(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(write.describeFailure()).contains(LOSS);
        }
        assertThat(script.cluster.describeServers()).contains("suspended: " + LOSS);
    }
}
