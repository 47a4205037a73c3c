package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(withExceptions = AssertionError.class, value = "the status has no field for a stalled disk")
    void reportsUnhealthyStatusWhileSyncsOfMajorityBlock() {
        var script = new ScriptedCluster(1, 3, 3);
        script.getServer(0).getDisk().blockSyncs();
        script.getServer(1).getDisk().blockSyncs();
        script.sendEdge(2, "account:1", "card:1");
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.cluster.getStatuses()).anyMatch(status -> !status.ready() || status.writeRefusal() != null);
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
