package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Covers what needs only one release. RollingUpgradeIT has two. */
class FinalizationTest {
    private final ScriptedCluster script = ScriptedCluster.createBeforeFinalization(1, 3, 3);

    @Test
    void namesSilentServerAndSucceedsOnceItAnswers() {
        script.getServer(2).crash();
        assertThat(script.client.waitForCall(script.sendFinalization()).describeFailure())
                .contains("UNAVAILABLE", "servers [2] do not answer");

        script.recoverAndAudit();

        assertThat(script.finalizeUpgrade()).isEqualTo(ClusterVersionRange.SUPPORTED.max());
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
}
