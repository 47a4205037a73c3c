package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.PlacementChange;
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
        script.cluster.retireServer(0);
        script.recoverAndAudit();
    }

    private static void removeServer(ScriptedCluster script, int serverId) {
        int gatewayId = script.cluster.getServerIds().getLast();
        script.client.retryCall(
                () -> script.client.changePlacement(gatewayId, new PlacementChange.RemoveServer(serverId)));
    }

    private static int countServers(ScriptedCluster script, int viewerId) {
        return script.cluster.findStatus(viewerId).orElseThrow().servers().size();
    }
}
