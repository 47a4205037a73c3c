package io.stitchgraph.protocol.placement;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RemovedIdsTest {
    @Test
    void refusesIdOfFounderThatWasRemovedWithoutRecord() {
        List<ServerAddress> servers = createServers();
        Placement remaining =
                PlacementPlanner.createFoundingPlacement(ClusterSettings.createDefault(1, 2, servers.subList(0, 3)));
        var addition = new PlacementChange.AddServer(servers.getLast());

        assertThatThrownBy(() -> PlacementPlanner.applyChange(
                        remaining, addition, Set.of(), ClusterSettings.createDefault(1, 2, servers)))
                .hasMessageContaining(PlacementPlanner.REMOVED_ID_MESSAGE);
    }

    private static List<ServerAddress> createServers() {
        return IntStream.range(0, 4)
                .mapToObj(id -> new ServerAddress(id, "host" + id + ":1", "http://host" + id, "host" + id, "zone"))
                .toList();
    }
}
