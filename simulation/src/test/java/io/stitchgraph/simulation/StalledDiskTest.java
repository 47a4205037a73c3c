package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The root's audit waits for a server that loads its labels, unless that server's disk has stalled. */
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
}
