package io.stitchgraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingWatchTest {
    private static final int SERVER_ID = 20;

    private final List<Routing> routings = new ArrayList<>();

    @Test
    void publishesFewRoutingsForTheLeaderChangesOfALargeCluster() {
        RecordingServer server = startWatch(200);

        changeLeaders(server);
        server.runForMillis(4100);

        assertThat(routings).hasSizeBetween(2, 10);
        assertThat(routings.getLast().shards().getFirst().leaderId())
                .isEqualTo(server.context.view().getLeader(0));
    }

    @Test
    void publishesEachLeaderChangeOfASmallCluster() {
        changeLeaders(startWatch(24));

        assertThat(routings).hasSizeGreaterThanOrEqualTo(100);
    }

    @Test
    void publishesAtOnceWhetherThisServerIsAvoided() {
        RecordingServer server = startWatch(200);

        server.avoidServers(SERVER_ID);
        server.runForMillis(21);
        assertThat(routings.getLast().avoidedIds()).contains(SERVER_ID);

        server.avoidServers();
        server.runForMillis(21);
        assertThat(routings.getLast().avoidedIds()).doesNotContain(SERVER_ID);
    }

    @Test
    void tellsClientsToAvoidDedicatedServers() {
        RecordingServer server = startWatch(200);

        List<Integer> expectedIds =
                new ArrayList<>(IntStream.range(0, 14).boxed().toList());
        expectedIds.addAll(server.context.view().getHosts(Placement.ROOT));
        assertThat(routings.getLast().avoidedIds()).containsExactlyInAnyOrderElementsOf(expectedIds);
    }

    private RecordingServer startWatch(int serverCount) {
        var server = new RecordingServer(SERVER_ID, serverCount, 49, 100);
        server.runTask(() -> RoutingWatch.start(server.context, routings::add));
        return server;
    }

    /** Changes the leader of shard 0 a hundred times in 5 s. */
    private static void changeLeaders(RecordingServer server) {
        List<Integer> hostIds = server.context.view().getHosts(0);
        for (int count = 1; count <= 100; count++) {
            int leaderId = hostIds.get(count % hostIds.size());
            server.runTask(() -> server.context.view().setLeader(0, leaderId));
            server.runForMillis(50);
        }
    }
}
