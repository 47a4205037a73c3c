package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.PlacementChange;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeposedRootLeaderTest {
    @Test
    void doesNotRefuseChangeByOutdatedPlacement() {
        var script = new ScriptedCluster(1, 3, 2);
        int oldLeaderId = script.getLeaderId(ROOT);
        List<Integer> followerIds = script.getFollowerIds(ROOT);
        script.cluster.startServer(3);
        script.cluster
                .getNetwork()
                .partitionServers(List.of(oldLeaderId), List.of(followerIds.get(0), followerIds.get(1), 3));
        var addition = new PlacementChange.AddServer(GraphCluster.createAddress(3));
        script.client.retryCall(() -> script.client.changePlacement(followerIds.getFirst(), addition));

        Call<Long> removal =
                script.client.changePlacement(oldLeaderId, new PlacementChange.RemoveServer(followerIds.getLast()));
        script.cluster.getNetwork().healPartitions();

        assertThat(script.client.waitForCall(removal).isSuccessful()).isTrue();
    }
}
