package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ReadMode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issues in which service does not follow the majority of the needed shard. */
class AvailabilityLimitsTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "a replica learns of the loss only by a timeout")
    void refusesReadRightAfterShardHasLostItsMajority() {
        var script = new ScriptedCluster(1, 12, 2);
        int gatewayId = script.getLeaderId(ROOT);
        String key = script.findKey("account", 0);
        script.writeEdge(gatewayId, key, key);
        script.getFollowerIds(0).forEach(id -> script.getServer(id).losePower());
        script.runFor(Duration.ofMillis(100));

        assertThat(script.client
                        .waitForCall(script.sendFreshRead(gatewayId, key))
                        .isSuccessful())
                .isFalse();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "the root has no witness for a rebooted disk")
    void resumesRootOfThreeAfterRebootBesideDeadServer() {
        var script = new ScriptedCluster(1, 3, 1);
        script.getServer(0).losePower();
        script.getServer(1).losePower();
        script.cluster.startServer(1);
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.client.waitForCall(script.sendEdge(2, "a", "b")).isSuccessful())
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "a started server gets its metadata only from the root")
    void servesPinnedExportThroughServerThatHasRestartedWithoutRoot() {
        var script = new ScriptedCluster(1, 12, 2);
        int gatewayId = script.getFollowerIds(0).getFirst();
        String key = script.findKey("account", 0);
        ReadMode mode = new ReadMode.Pinned(script.writeEdge(gatewayId, key, key));
        BooleanSupplier isExported = () -> script.client
                .waitForCall(script.client.<ExportChunk>sendUncheckedCall(
                        "export",
                        gatewayId,
                        10_000,
                        (service, callback) -> service.startExport(0, mode, 10_000, callback)))
                .isSuccessful();
        script.runFor(Duration.ofSeconds(3));
        script.getReplicaIds(ROOT).stream()
                .filter(id -> !script.getReplicaIds(0).contains(id))
                .forEach(id -> script.getServer(id).losePower());
        script.runFor(Duration.ofSeconds(5));
        if (!isExported.getAsBoolean()) {
            throw new IllegalStateException("the export has failed before the restart");
        }

        script.getServer(gatewayId).crash();
        script.cluster.startServer(gatewayId);
        script.runFor(Duration.ofSeconds(30));

        assertThat(isExported.getAsBoolean()).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "a route has only one intermediary")
    void acceptsWriteWhenNoServerReachesBothLeaders() {
        var script = new ScriptedCluster(1, 12, 2);
        script.cluster.setIndirectRoutes(true);
        int rootLeaderId = script.getLeaderId(ROOT);
        int shardLeaderId = script.getLeaderId(0);
        List<Integer> shardIds = script.getReplicaIds(0);
        List<Integer> otherIds = script.cluster.getServerIds().stream()
                .filter(id -> !shardIds.contains(id))
                .toList();
        script.cluster.getNetwork().partitionServers(List.of(rootLeaderId), shardIds);
        script.cluster.getNetwork().partitionServers(List.of(shardLeaderId), otherIds);
        script.runFor(Duration.ofSeconds(10));

        Call<?> write = script.sendEdge(script.getFollowerIds(ROOT).getFirst(), script.findKey("account", 0), "card");
        assertThat(script.client.waitForCall(write).isSuccessful()).isTrue();
    }
}
