package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A script for each bug that a seed has found. journal/simulation-findings.md has the causes. */
class RegressionTest {
    private static final int SEED_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final long seed;

    RegressionTest(RepetitionInfo repetition) {
        seed = repetition.getCurrentRepetition();
    }

    @RepeatedTest(SEED_COUNT)
    void removesReplicaThatIsRestoringCheckpoint() {
        var script = new ScriptedCluster(seed, 4, 4);
        script.getServer(0).crash();
        removeServer(script, 0);
        script.cluster.waitUntil("the replicas have moved", TIMEOUT, () -> countServers(script, 1) == 3);

        script.getServer(0).getDisk().setLatencyFactor(50);
        script.cluster.startServer(0);
        script.runFor(Duration.ofSeconds(5));
        assertThat(script.cluster.findStatus(0).orElseThrow().replicas()).isEmpty();
        script.cluster.retireServer(0);
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void removesReplicaThatHasJustCapturedCheckpoint() {
        var script = new ScriptedCluster(seed, 4, 4);
        script.getServer(0).getDisk().setLatencyFactor(50);
        removeServer(script, 0);
        for (int index = 0; index < 500; index++) {
            script.sendEdge(1, "x".repeat(200) + index, "y".repeat(200) + index);
            script.runFor(Duration.ofMillis(5));
        }
        script.cluster.waitUntil("the replicas have moved", TIMEOUT, () -> countServers(script, 0) == 3);
        script.runFor(Duration.ofSeconds(5));
        assertThat(script.cluster.findStatus(0).orElseThrow().replicas()).isEmpty();
        assertThat(script.getServer(0)
                        .getDisk()
                        .openRoot()
                        .openDirectory("raft")
                        .openDirectory("checkpoints")
                        .listNames())
                .isEmpty();
        script.cluster.retireServer(0);
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void survivesClockJumpWhileRemovedRootReplicaHasDiskWork() {
        var script = new ScriptedCluster(seed, 4, 1);
        script.getServer(3).crash();
        removeServer(script, 3);
        script.cluster.waitUntil("the replicas have moved", TIMEOUT, () -> countServers(script, 0) == 3);

        script.getServer(3).getDisk().setLatencyFactor(50);
        script.cluster.startServer(3);
        script.runFor(Duration.ofMillis(1));
        script.cluster.waitUntil("the server knows of its removal", TIMEOUT, () -> countServers(script, 3) == 3);
        script.getServer(3).advanceClock(Duration.ofHours(1));
        script.runFor(Duration.ofSeconds(5));
        assertThat(script.cluster.findStatus(3).orElseThrow().replicas()).isEmpty();
        script.cluster.retireServer(3);
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void emptyDiskRejoinsAfterEveryFoundingServerIsGone() {
        var script = new ScriptedCluster(seed, 3, 1);
        script.writeEdge(0, "a", "b");
        for (int oldId = 0; oldId < 3; oldId++) {
            int newId = oldId + 3;
            script.cluster.startServer(newId);
            changePlacement(script, new PlacementChange.AddServer(GraphCluster.createAddress(newId)));
            script.runFor(Duration.ofSeconds(3));
            removeServer(script, oldId);
            script.cluster.retireServer(oldId);
            script.cluster.waitUntilReady();
        }

        // After a power loss no root leader exists until the empty server has reported.
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.getServer(4).getDisk().wipe();
        script.recoverAndAudit();
        assertThat(script.readNode(4, "a").size()).isEqualTo(2);
    }

    @RepeatedTest(1)
    void refusesToGrowClusterOfOneServer() {
        var script = new ScriptedCluster(seed, 1, 1);
        assertThatThrownBy(() -> changePlacement(script, new PlacementChange.AddServer(GraphCluster.createAddress(1))))
                .hasMessageContaining("INVALID_ARGUMENT a cluster with one replica of each shard cannot grow");
    }

    private static void changePlacement(ScriptedCluster script, PlacementChange change) {
        int gatewayId = script.cluster.getStatuses().reversed().stream()
                .filter(ServerStatus::ready)
                .findFirst()
                .orElseThrow()
                .serverId();
        script.client.retryCall(() -> script.client.changePlacement(gatewayId, change));
    }

    private static void removeServer(ScriptedCluster script, int serverId) {
        changePlacement(script, new PlacementChange.RemoveServer(serverId));
    }

    private static int countServers(ScriptedCluster script, int viewerId) {
        return script.cluster.findStatus(viewerId).orElseThrow().servers().size();
    }
}
