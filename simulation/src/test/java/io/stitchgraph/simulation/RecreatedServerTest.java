package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server stops cleanly and returns without its marker, as a recreated pod does. */
@Tag("slow")
final class RecreatedServerTest {
    private ScriptedCluster script;

    /** The root verifies its replica by the stop record, and stands in for the lost replica of each shard after 4 s. */
    @ParameterizedTest
    @CsvSource({"3,0", "3,1", "3,2", "6,0"})
    void resumesWithoutVersionGapBesideLostServer(int serverCount, int lostId) {
        script = new ScriptedCluster(1, serverCount, 3);
        script.getServer(lostId).losePower();
        for (int serverId = 0; serverId < serverCount; serverId++) {
            if (serverId != lostId) {
                long version = writeToEveryShard("before" + serverId, serverId);
                recreateServer(serverId);
                assertThat(writeToEveryShard("after" + serverId, serverId)).isLessThan(version + 10);
            }
        }
        script.recoverAndAudit();
    }

    /** Either the confirmer, server 1, or the server that was absent at the stop has missed the last write. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesCopyFromStopBesideLaggingServer(int laggingId) {
        script = new ScriptedCluster(1, 3, 3);
        script.getServer(2).crash();
        SimulatedDisk.Snapshot stoppedDisk = recreateServer(0);
        writeToEveryShard("first", 0);
        if (laggingId == 1) {
            script.getServer(1).crash();
            script.cluster.startServer(2);
        }
        writeToEveryShard("last", 0);
        script.getServer(3 - laggingId).crash();
        restoreDisk(0, stoppedDisk);
        script.cluster.startServer(laggingId);
        script.runFor(Duration.ofSeconds(20));

        assertThat(script.client.waitForCall(script.sendFreshRead(0, "target")).isSuccessful())
                .isFalse();
        assertThat(script.client
                        .waitForCall(script.sendEdge(0, "refused", "target"))
                        .isSuccessful())
                .isFalse();
        script.recoverAndAudit();
    }

    /** A shard has no stop record. Its confirmer would know of no later run after the root has stood in for it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCopyFromStopAfterRootHasStoodInForRemainingReplica(boolean isLaterDiskEmpty) {
        returnToOldDiskAfterWitness(serverId -> {
            SimulatedDisk.Snapshot stoppedDisk = stopServer(serverId);
            if (isLaterDiskEmpty) {
                script.getServer(serverId).getDisk().wipe();
            }
            return () -> restoreDisk(serverId, stoppedDisk);
        });
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromReturnToEarlierMachineAfterRootHasStoodInForRemainingReplica(boolean changesRootLeader) {
        returnToOldDiskAfterWitness(serverId -> {
            script.getServer(serverId).moveToOtherMachine();
            return () -> {
                script.getServer(serverId).moveToOtherMachine();
                script.cluster.startServer(serverId);
            };
        });
        if (changesRootLeader) {
            script.getServer(script.getLeaderId(ROOT)).crash();
        }
        script.recoverAndAudit();
    }

    /** stopServer stops a replica's server, and returns the task that starts it on the disk of that moment. */
    private void returnToOldDiskAfterWitness(IntFunction<Runnable> stopServer) {
        script = new ScriptedCluster(1, 12, 3);
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        int shardId = IntStream.range(0, 3)
                .filter(id -> script.getReplicaIds(id).stream()
                                .filter(rootIds::contains)
                                .count()
                        < 2)
                .findFirst()
                .orElseThrow();
        int stoppedId = script.getReplicaIds(shardId).get(0);
        int remainingId = script.getReplicaIds(shardId).get(1);
        int absentId = script.getReplicaIds(shardId).get(2);
        int gatewayId = script.findServerOutside(shardId);
        script.writeEdge(gatewayId, script.findKey("first", shardId), "target");
        script.runFor(Duration.ofSeconds(1));
        script.getServer(absentId).crash();
        Runnable startOnOldDisk = stopServer.apply(stoppedId);
        script.getServer(remainingId).crash();
        List.of(stoppedId, absentId).forEach(script.cluster::startServer);
        script.writeEdge(gatewayId, script.findKey("last", shardId), "target");
        script.getServer(absentId).crash();
        startOnOldDisk.run();
        script.cluster.startServer(remainingId);
        script.runFor(Duration.ofSeconds(20));

        Call<?> write = script.client.waitForCall(script.sendEdge(gatewayId, script.findKey("refused", shardId), "x"));
        assertThat(write.isSuccessful()).isFalse();
    }

    @Test
    void skipsVersionsAfterRestoreOfAllCleanlyStoppedDisks() {
        script = new ScriptedCluster(1, 3, 3);
        long version = writeToEveryShard("before", 0);
        List.of(2, 1, 0).forEach(this::stopServer);
        script.recoverAndAudit();
        assertThat(writeToEveryShard("after", 0)).isGreaterThan(version + 1000);
    }

    /** Returns the disk at the stop. */
    private SimulatedDisk.Snapshot recreateServer(int serverId) {
        SimulatedDisk.Snapshot stoppedDisk = stopServer(serverId);
        script.cluster.startServer(serverId);
        return stoppedDisk;
    }

    private SimulatedDisk.Snapshot stopServer(int serverId) {
        var isStopped = new AtomicBoolean();
        script.cluster.getIncarnation(serverId).setDraining(true);
        script.runFor(Duration.ofMillis(400));
        script.cluster.getIncarnation(serverId).stopCleanly(() -> isStopped.set(true));
        script.cluster.waitUntil("the server has stopped", Duration.ofSeconds(1), isStopped::get);
        script.getServer(serverId).losePower();
        return script.getServer(serverId).getDisk().takeSnapshot();
    }

    private void restoreDisk(int serverId, SimulatedDisk.Snapshot snapshot) {
        script.getServer(serverId).losePower();
        script.getServer(serverId).getDisk().restoreSnapshot(snapshot);
        script.cluster.startServer(serverId);
    }

    /** Returns the last version. */
    private long writeToEveryShard(String type, int serverId) {
        return IntStream.range(0, 3)
                .mapToLong(shardId -> script.writeEdge(serverId, script.findKey(type, shardId), "target"))
                .max()
                .orElseThrow();
    }
}
