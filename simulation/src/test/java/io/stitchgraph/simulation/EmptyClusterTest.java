package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers that start on empty disks without their founding files, like the pods of the Helm chart. */
class EmptyClusterTest {
    private final ScriptedCluster script = new ScriptedCluster(1, 3, 3);

    @Test
    void advisesBootstrapIfAllDisksAreEmpty() {
        restartWithEmptyDisks(List.of(0, 1, 2));

        assertThat(describeFailedWrite()).contains("cluster bootstrap").doesNotContain("force-verify");
        assertThat(script.cluster.describeServers()).doesNotContain("force-verify");
    }

    @Test
    void namesServerThatBootstrapNeeds() {
        script.getServer(2).losePower();
        restartWithEmptyDisks(List.of(0, 1));

        assertThat(describeFailedWrite()).contains("Start servers [2]", "cluster bootstrap");
    }

    @Test
    void advisesNoBootstrapBesideReplicaWithData() {
        restartWithEmptyDisks(List.of(0, 1));

        assertThat(describeFailedWrite()).contains("UNAVAILABLE").doesNotContain("bootstrap");
        assertThat(script.cluster.describeServers()).doesNotContain("bootstrap");
    }

    private void restartWithEmptyDisks(List<Integer> serverIds) {
        for (int serverId : serverIds) {
            script.getServer(serverId).losePower();
            script.getServer(serverId).getDisk().wipe();
        }
        serverIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(10));
    }

    private String describeFailedWrite() {
        return script.client.waitForCall(script.sendEdge(0, "a", "b")).describeFailure();
    }
}
