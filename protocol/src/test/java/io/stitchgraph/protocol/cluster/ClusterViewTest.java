package io.stitchgraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({
        "24, 1, false, false",
        "25, 1, false, true",
        "48, 48, false, false",
        "49, 49, true, false",
        "49, 1, true, true"
    })
    void choosesRelaysByServerCountAndTimeoutsBySharedHosts(
            int serverCount, int hostCount, boolean expectsRelays, boolean expectsLongerTimeouts) {
        List<ServerAddress> servers = IntStream.range(0, serverCount)
                .mapToObj(id -> new ServerAddress(
                        id, "host" + id % hostCount + ":" + (id + 1), "http://host" + id, "machine" + id, "zone"))
                .toList();
        var settings = ClusterSettings.createDefault(1, serverCount, servers);

        var view = new ClusterView(0, settings, PlacementPlanner.createFoundingPlacement(settings));

        assertThat(view.hasRelays()).isEqualTo(expectsRelays);
        assertThat(view.getTimeouts().batchNanos() > 0).isEqualTo(expectsLongerTimeouts);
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
