package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the root's audit nor a group waits for a server whose disk has stalled. */
class StalledDiskTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void servesAfterPowerLossWhileOneHistoryReadBlocks(int stalledId) {
        var script = new ScriptedCluster(1, 3, 2);
        int gatewayId = (stalledId + 1) % 3;
        String key = script.findKey("account", 0);
        script.writeEdge(gatewayId, key, "card:1");
        script.runFor(Duration.ofSeconds(2));
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.getServer(stalledId).getDisk().blockReads("history/0/deltas"::equals);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(20));

        assertThat(script.readNode(gatewayId, key).size()).isEqualTo(2);
        script.writeEdge(gatewayId, key, "card:2");
        script.getServer(stalledId).crash();
        script.recoverAndAudit();
    }

    /** A slow load may still reveal lost versions. */
    @Test
    void waitsForSlowLabelLoad() {
        var script = new ScriptedCluster(1, 6, 6);
        int slowId = script.findServerOutside(ROOT);
        script.writeEdge(0, "account:1", "card:1");
        script.runFor(Duration.ofSeconds(2));
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.getServer(slowId).getDisk().setLatencyFactor(100_000);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.cluster.describeServers()).contains("waits for servers [" + slowId + "]");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void transfersLeadershipWhileSyncsBlock(int stalledId) {
        var script = new ScriptedCluster(1, 3, 3);
        int gatewayId = (stalledId + 1) % 3;
        List<Integer> initialLeaderIds = listLeaderIds(script);
        script.getServer(stalledId).getDisk().blockSyncs();
        List<String> keys = listShardKeys(script);
        keys.forEach(key -> script.writeEdge(gatewayId, key, "card:1"));
        script.runFor(Duration.ofSeconds(6));
        assertThat(listLeaderIds(script)).isEqualTo(initialLeaderIds).contains(stalledId);
        script.runFor(Duration.ofSeconds(6));

        assertThat(listLeaderIds(script)).doesNotContain(stalledId);
        script.client.retryCall(() -> script.client.writeBans(gatewayId, keys, true, 3000));
        assertLeadersUnchanged(script);
        script.getServer(stalledId).losePower();
        script.recoverAndAudit();
    }

    /** No successor could win its election. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void keepsLeadershipWhileSyncsOfMajorityBlock(int stalledCount) {
        var script = new ScriptedCluster(1, 3, 3);
        List<String> keys = listShardKeys(script);
        keys.forEach(key -> script.writeEdge(0, key, "card:1"));
        int rootLeaderId = script.getLeaderId(ROOT);
        for (int index = 0; index < stalledCount; index++) {
            script.getServer((rootLeaderId + index) % 3).getDisk().blockSyncs();
        }
        script.sendEdge(0, "account:other", "card:2");

        assertLeadersUnchanged(script);
        keys.forEach(key -> assertThat(script.readNode(0, key).size()).isEqualTo(4));
    }

    @Test
    void reportsUnhealthyStatusWhileSyncsOfMajorityBlock() {
        var script = new ScriptedCluster(1, 3, 3);
        script.getServer(0).getDisk().blockSyncs();
        script.getServer(1).getDisk().blockSyncs();
        script.sendEdge(2, "account:1", "card:1");
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.cluster.getStatuses()).anyMatch(status -> !status.ready() || status.writeRefusal() != null);
        assertThat(script.cluster.getStatuses())
                .allSatisfy(status -> assertThat(status.writeRefusal()).contains("servers [0, 1] have stalled"));
    }

    @Test
    void reportsStallOfMinorityWithoutWriteRefusal() {
        var script = new ScriptedCluster(1, 3, 3);
        stallDisk(script, 0);

        List<ServerStatus> statuses = script.cluster.getStatuses();
        assertThat(statuses).allMatch(status -> status.ready() && status.writeRefusal() == null);
        assertThat(statuses.stream().map(status -> status.gauges().get("disk_stalled")))
                .containsExactly(1L, 0L, 0L);
    }

    /** Each call takes 7 s. */
    @Test
    void reportsStallThroughoutConsecutiveLongCalls() {
        var script = new ScriptedCluster(1, 3, 3);
        script.getServer(0).getDisk().setLatencyFactor(700_000);
        script.sendEdge(1, "account:1", "card:1");
        script.runFor(Duration.ofSeconds(6));

        for (int second = 0; second < 25; second++) {
            assertThat(script.cluster.findStatus(0).orElseThrow().gauges()).containsEntry("disk_stalled", 1L);
            script.runFor(Duration.ofSeconds(1));
        }
    }

    /** Server 6 has no shard, and so is the first choice. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesReplicasToWarmingServerUnlessStalled(boolean isStalled) {
        var script = new ScriptedCluster(1, 7, 2);
        script.cluster.getIncarnation(6).setWarmingUp(true);
        script.runFor(Duration.ofSeconds(2));
        if (isStalled) {
            stallDisk(script, 6);
        }
        script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.RemoveServer(0)));
        script.cluster.getIncarnation(6).setWarmingUp(false);
        script.runFor(Duration.ofSeconds(20));

        assertThat(script.getReplicaIds(0)).doesNotContain(0);
        assertThat(script.getReplicaIds(0).contains(6)).isEqualTo(!isStalled);
    }

    @Test
    void replacesDownServersBesideStalledDisk() {
        ScriptedCluster script = startClusterWithReplacement();
        stallDisk(script, 6);
        for (int shardId = 0; shardId < 2; shardId++) {
            int downId = 3 * shardId;
            assertThat(script.getReplicaIds(shardId)).contains(downId);
            script.getServer(downId).crash();
            script.runFor(Duration.ofSeconds(30));

            assertThat(script.getReplicaIds(shardId)).hasSize(3).doesNotContain(downId, 6);
        }
    }

    @Test
    void replacesDownServerWhileMoveWaitsForStalledDisk() {
        ScriptedCluster script = startMoveToSpareServer();
        script.getServer(3).crash();
        stallDisk(script, 6);

        assertThat(script.getReplicaIds(0)).contains(0);
        assertThat(script.getReplicaIds(1)).hasSize(3).doesNotContain(3, 6);
    }

    @Test
    void finishesMoveWhoseTargetHasStalled() {
        ScriptedCluster script = startMoveToSpareServer();
        stallDisk(script, 6);
        script.runFor(Duration.ofMinutes(2));

        assertThat(script.getReplicaIds(0)).doesNotContain(0);
    }

    @Test
    void finishesMoveWhoseTargetIsFull() {
        ScriptedCluster script = startMoveToSpareServer();
        // The warm-up delays the promotion until the shortage has suspended the server.
        script.cluster.getIncarnation(6).setWarmingUp(true);
        script.getServer(6).getDisk().setFreeBytes(0);
        script.runFor(Duration.ofSeconds(6));
        script.cluster.getIncarnation(6).setWarmingUp(false);
        assertThat(script.getReplicaIds(0)).contains(0);
        script.runFor(Duration.ofMinutes(1));

        assertThat(script.getReplicaIds(0)).hasSize(3).doesNotContain(0, 6);
    }

    @Test
    void keepsSettledReplicasOfStalledServer() {
        ScriptedCluster script = startClusterWithReplacement();
        stallDisk(script, 3);
        script.runFor(Duration.ofMinutes(1));

        assertThat(script.cluster.findStatus(3).orElseThrow().gauges()).containsEntry("disk_stalled", 1L);
        assertThat(script.cluster.getStatuses()).allMatch(status -> status.placementEpoch() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSettledReplicaOfBlockedServerInMovingGroup(boolean isStalled) {
        ScriptedCluster script = startClusterWithReplacement();
        assertThat(script.getReplicaIds(0)).containsExactlyInAnyOrder(0, 1, 2);
        if (isStalled) {
            stallDisk(script, 2);
        } else {
            script.getServer(2).getDisk().setFreeBytes(0);
        }
        script.runFor(Duration.ofSeconds(30));
        // The warm-up delays the promotion, so the root's leader sees the move.
        script.cluster.getIncarnation(6).setWarmingUp(true);
        script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.RemoveServer(0)));
        script.runFor(Duration.ofSeconds(3));
        script.cluster.getIncarnation(6).setWarmingUp(false);
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.getReplicaIds(0)).containsExactlyInAnyOrder(1, 2, 6);
    }

    private static ScriptedCluster startMoveToSpareServer() {
        ScriptedCluster script = startClusterWithReplacement();
        script.getServer(0).crash();
        script.cluster.waitUntil(
                "the move begins",
                Duration.ofSeconds(30),
                () -> script.cluster
                        .getStatuses()
                        .getFirst()
                        .shards()
                        .getFirst()
                        .targetReplicas()
                        .contains(6));
        return script;
    }

    private static ScriptedCluster startClusterWithReplacement() {
        var script = new ScriptedCluster(1, 7, 2);
        script.cluster.setReplacementDelay(Duration.ofSeconds(10));
        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        return script;
    }

    private static void stallDisk(ScriptedCluster script, int serverId) {
        script.getServer(serverId).getDisk().blockSyncs();
        script.sendEdge(1, "account:1", "card:1");
        script.runFor(Duration.ofSeconds(12));
    }

    private static void assertLeadersUnchanged(ScriptedCluster script) {
        List<Integer> expectedIds = listLeaderIds(script);
        for (int step = 0; step < 300; step++) {
            script.runFor(Duration.ofMillis(100));
            assertThat(listLeaderIds(script)).isEqualTo(expectedIds);
        }
    }

    private static List<Integer> listLeaderIds(ScriptedCluster script) {
        return Stream.of(ROOT, 0, 1, 2).map(script::getLeaderId).toList();
    }

    private static List<String> listShardKeys(ScriptedCluster script) {
        return Stream.of(0, 1, 2)
                .map(shardId -> script.findKey("account", shardId))
                .toList();
    }
}
