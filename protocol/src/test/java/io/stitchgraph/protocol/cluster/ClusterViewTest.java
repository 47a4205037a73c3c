package io.stitchgraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterViewTest {
    /** The zones are in no regular order, so the rank of a server in its shard says nothing about its zone. */
    private static final String ZONES = "abccbabcaacbcabbac";

    private static ClusterView createView(int serverId) {
        List<ServerAddress> servers = IntStream.range(0, ZONES.length())
                .mapToObj(id -> new ServerAddress(
                        id, "host" + id + ":1", "http://host" + id, "host" + id, ZONES.substring(id, id + 1)))
                .toList();
        var settings = ClusterSettings.createDefault(1, servers.size(), servers);
        return new ClusterView(serverId, settings, PlacementPlanner.createFoundingPlacement(settings));
    }

    @Test
    void readsFromItsOwnZone() {
        for (int serverId = 0; serverId < ZONES.length(); serverId++) {
            ClusterView view = createView(serverId);
            for (int shardId = 0; shardId < ZONES.length(); shardId++) {
                assertThat(ZONES.charAt(view.getNearestHost(shardId))).isEqualTo(ZONES.charAt(serverId));
            }
        }
    }

    @Test
    void prefersAnotherZoneToAnAvoidedServer() {
        ClusterView view = createView(0);
        int shardId = IntStream.range(0, ZONES.length())
                .filter(id -> !view.getLocalShardIds().contains(id))
                .findFirst()
                .orElseThrow();
        int avoidedId = view.getNearestHost(shardId);

        view.setExcludedServers(new ExcludedServers(1, List.of(avoidedId), List.of(), false));

        assertThat(view.getNearestHost(shardId)).isIn(view.getHosts(shardId)).isNotEqualTo(avoidedId);
    }
}
