package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The automatic replacement of dead servers, with the default delay. Server K is in zone K % 3. */
class ServerReplacementTest {
    private static final Duration DELAY = Duration.ofMinutes(5);
    private static final Duration MOVE_TIME = Duration.ofSeconds(50);

    @Test
    void replacesDeadServerInItsZoneAndRestoresItsShare() {
        ScriptedCluster script = createCluster(6, 6);
        script.getServer(4).losePower();
        script.runFor(DELAY.minusSeconds(5));
        assertThat(getStatus(script).placementEpoch()).isZero();

        script.runFor(MOVE_TIME);
        assertThat(GraphCluster.getGroups(getStatus(script)))
                .allSatisfy(group -> assertThat(group.replicas())
                        .doesNotContain(4)
                        .containsExactlyInAnyOrderElementsOf(group.targetReplicas()));
        assertThat(getStatus(script).shards())
                .allSatisfy(
                        shard -> assertThat(shard.replicas()).map(id -> id % 3).containsExactlyInAnyOrder(0, 1, 2));
        assertThat(script.getReplicaIds(ROOT)).hasSize(5);
        assertThat(getStatus(script).servers()).map(ServerAddress::id).contains(4);

        // Every shard has three live replicas again, so it outlives a second loss.
        script.getServer(3).crash();
        writeToEveryShard(script, "second");
        script.cluster.startServer(3);
        script.cluster.startServer(4);
        script.runFor(MOVE_TIME);
        assertThat(IntStream.range(0, 6).map(id -> countShards(script, id))).containsOnly(3);
        script.recoverAndAudit();
    }

    @Test
    void replacesOneServerAtATime() {
        ScriptedCluster script = createCluster(9, 9);
        script.getServer(1).losePower();
        script.getServer(4).losePower();
        script.runFor(DELAY.minusSeconds(5));

        script.cluster.waitUntil(
                "a replacement begins", MOVE_TIME, () -> getStatus(script).placementEpoch() > 0);
        assertThat(List.of(countShards(script, 1), countShards(script, 4))).containsExactlyInAnyOrder(0, 3);
        script.runFor(MOVE_TIME);
        assertThat(List.of(countShards(script, 1), countShards(script, 4))).containsOnly(0);
        script.recoverAndAudit();
    }

    @Test
    void waitsUntilAnotherServerHasDiskSpace() {
        ScriptedCluster script = createCluster(4, 4);
        script.getServer(0).losePower();
        // The margin is 1 GiB, so writes are accepted, but no replica fits.
        List.of(1, 2, 3).forEach(id -> script.getServer(id).getDisk().setFreeBytes((1L << 30) + 100));
        script.runFor(DELAY.plus(MOVE_TIME));
        assertThat(getStatus(script).placementEpoch()).isZero();

        List.of(1, 2, 3).forEach(id -> script.getServer(id).getDisk().clearFaults());
        script.runFor(MOVE_TIME);
        assertThat(countShards(script, 0)).isZero();
        script.recoverAndAudit();
    }

    @Test
    void replacesNothingWhileHalfOfTheServersAreDown() {
        ScriptedCluster script = createCluster(12, 12);
        List.of(0, 3, 6, 9, 1, 2).forEach(id -> script.getServer(id).losePower());
        script.runFor(DELAY.plus(MOVE_TIME));

        assertThat(getStatus(script).root().leader()).isNotNull();
        assertThat(getStatus(script).placementEpoch()).isZero();
    }

    @Test
    void leavesPlacementAloneWithoutAnotherMachine() {
        ScriptedCluster script = createCluster(3, 3);
        script.getServer(0).losePower();
        script.runFor(DELAY.plus(MOVE_TIME));

        assertThat(getStatus(script).placementEpoch()).isZero();
        writeToEveryShard(script, "second");
    }

    @Test
    void givesReplacedServerNoReplicasWhenOperatorAddsAnother() {
        ScriptedCluster script = createCluster(4, 8);
        script.getServer(0).losePower();
        script.runFor(DELAY.plus(MOVE_TIME));
        script.cluster.startServer(4);
        long epoch = script.client.retryCall(
                () -> script.client.changePlacement(1, new PlacementChange.AddServer(GraphCluster.createAddress(4))));
        script.cluster.waitUntil(
                "the change arrives", MOVE_TIME, () -> getStatus(script).placementEpoch() >= epoch);

        assertThat(countShards(script, 0)).isZero();
        assertThat(countShards(script, 4)).isPositive();
        script.recoverAndAudit();
    }

    private static ScriptedCluster createCluster(int serverCount, int shardCount) {
        var script = new ScriptedCluster(serverCount, serverCount, shardCount);
        writeToEveryShard(script, "first");
        return script;
    }

    private static void writeToEveryShard(ScriptedCluster script, String type) {
        for (int shardId = 0; shardId < script.cluster.getSettings().shardCount(); shardId++) {
            script.writeEdge(getStatus(script).serverId(), script.findKey(type, shardId), "hub:1");
        }
    }

    private static ServerStatus getStatus(ScriptedCluster script) {
        return script.cluster.getStatuses().getLast();
    }

    private static int countShards(ScriptedCluster script, int serverId) {
        return (int) getStatus(script).shards().stream()
                .filter(shard -> shard.targetReplicas().contains(serverId))
                .count();
    }
}
