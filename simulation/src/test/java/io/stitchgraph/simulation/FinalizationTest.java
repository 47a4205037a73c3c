package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Covers what needs only one release. RollingUpgradeIT has two. */
class FinalizationTest {
    private final ScriptedCluster script = new ScriptedCluster(1, 3, 3);

    @Test
    void namesSilentServerAndSucceedsOnceItAnswers() {
        script.getServer(2).crash();
        assertThat(script.client.waitForCall(sendFinalization()).describeFailure())
                .contains("UNAVAILABLE", "servers [2] do not answer");

        script.recoverAndAudit();

        assertThat(script.client.retryCall(this::sendFinalization)).isEqualTo(ClusterVersionRange.SUPPORTED.max());
        assertThat(script.cluster.getStatuses().getFirst().gauges())
                .containsEntry("min_cluster_version", (long) ClusterVersionRange.SUPPORTED.max());
    }

    @Test
    void refusesDirectoryOfLaterVersionAndChangesNoFile() {
        script.writeEdge(0, "a", "b");
        script.getServer(2).crash();
        SimulatedDisk disk = script.getServer(2).getDisk();
        disk.openRoot().openDirectory("cluster-version-" + (ClusterVersionRange.SUPPORTED.max() + 1));
        Map<String, Long> fileSizes = disk.getFileSizes();

        script.cluster.startServer(2);

        assertThatThrownBy(() -> script.runFor(Duration.ofSeconds(1)))
                .hasMessageContaining("an upgrade has been finalized");
        assertThat(disk.getFileSizes()).isEqualTo(fileSizes);
    }

    private Call<Integer> sendFinalization() {
        return script.client.sendCall(
                "finalizeUpgrade",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.finalizeUpgrade(DEFAULT_TIMEOUT_MILLIS, callback));
    }
}
