package io.stitchgraph.replication.verification;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BootstrapTest {
    private final TestCluster cluster = TestCluster.createGroup(1, 3);

    @Test
    void foundsGroupOnlyOnRequestAndDespitePowerLoss() {
        startEmptyServers();
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
        assertThat(bootstrapServers(0)).containsExactly(1);
        cluster.getServer(0).losePower();
        cluster.startServer(0);
        assertThat(bootstrapServers(1, 2)).containsExactly(1, 1);
        cluster.commitEntries(1, 8);
        assertThat(cluster.getHistory(0).getLastTerm()).isEqualTo(1);
    }

    @Test
    void leavesEmptiedReplicasOfExistingGroupUnchanged() {
        startEmptyServers();
        bootstrapServers(0, 1, 2);
        cluster.commitEntries(5, 8);
        for (int serverId : List.of(0, 1)) {
            cluster.getServer(serverId).losePower();
            cluster.getServer(serverId).getDisk().wipe();
            cluster.startServer(serverId);
        }
        cluster.runForMillis(1000);
        assertThat(bootstrapServers(0, 1, 2)).containsExactly(0, 0, 0);
        cluster.runForMillis(10_000);
        assertThat(cluster.findLeader(0)).isEqualTo(NO_LEADER);
    }

    private void startEmptyServers() {
        cluster.disableFounding();
        IntStream.range(0, 3).forEach(cluster::startServer);
        cluster.runForMillis(10_000);
    }

    private List<Integer> bootstrapServers(int... serverIds) {
        List<Integer> replicaCounts = new ArrayList<>();
        for (int serverId : serverIds) {
            cluster.getServer(serverId).execute(() -> cluster.getHost(serverId).bootstrapReplicas(replicaCounts::add));
        }
        cluster.waitUntil("the bootstrap", () -> replicaCounts.size() == serverIds.length);
        return replicaCounts;
    }
}
