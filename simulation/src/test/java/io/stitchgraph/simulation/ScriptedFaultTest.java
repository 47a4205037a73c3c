package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The interleavings that the design must survive. Each repetition has its own seed, and so its own timing. */
class ScriptedFaultTest {
    private static final int SEED_COUNT = 4;

    private final long seed;

    ScriptedFaultTest(RepetitionInfo repetition) {
        seed = repetition.getCurrentRepetition();
    }

    @RepeatedTest(SEED_COUNT)
    void pausedFormerRootLeaderServesNoOldVersion() {
        var script = new ScriptedCluster(seed, 3, 1);
        int formerLeaderId = script.getLeaderId(ROOT);
        int otherId = script.getFollowerIds(ROOT).getFirst();
        script.writeEdge(formerLeaderId, "a", "b");
        script.getServer(formerLeaderId).pause();
        // Without the partition, the new leader's queued frames would depose it before it reads.
        script.cluster.getNetwork().isolateServer(formerLeaderId);
        long version = script.writeEdge(otherId, "b", "c");

        Call<Components> read = script.sendFreshRead(formerLeaderId, "a");
        script.getServer(formerLeaderId).resume();
        script.runFor(Duration.ofMillis(200));
        assertThat(read.isDone()).isFalse();
        script.cluster.getNetwork().healPartitions();

        Components result = script.client.waitForCall(read).getResult();
        assertThat(result.stamp().version()).isGreaterThanOrEqualTo(version);
        assertThat(result.nodes().getFirst().size()).isEqualTo(3);
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void newShardLeaderReportsWhatItsPredecessorCommitted() {
        var script = new ScriptedCluster(seed, 9, 1);
        int leaderId = script.getLeaderId(0);
        int gatewayId = script.findServerOutside(0);
        int readerId = script.getLeaderId(ROOT);
        commitWithoutReport(script, gatewayId, List.of(leaderId), () -> script.sendEdge(gatewayId, "a", "b"));
        assertThat(script.readNode(readerId, "a").size()).isZero();

        script.getServer(leaderId).losePower();
        script.runFor(Duration.ofSeconds(2));
        assertThat(script.readNode(readerId, "a").size()).isEqualTo(2);
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void reportOfShardThatReturnsAfterWindowExpires() {
        var script = new ScriptedCluster(seed, 12, 2);
        int gatewayId = script.findServerOutside(0);
        int writerId = script.getLeaderId(ROOT);
        String lateKey = script.findKey("late", 0);
        String hubKey = script.findKey("hub", 1);
        String absorbedKey = script.findKey("absorbed", 1);
        script.writeEdge(writerId, absorbedKey, absorbedKey);
        commitWithoutReport(
                script, gatewayId, script.getReplicaIds(0), () -> script.sendEdge(gatewayId, lateKey, absorbedKey));
        script.getReplicaIds(0).forEach(id -> script.getServer(id).crash());
        script.cluster.startServer(gatewayId);

        // The label in the committed entry is absorbed, and that merge then leaves the window.
        script.writeEdge(writerId, hubKey, script.findKey("spoke", 1));
        script.writeEdge(writerId, hubKey, absorbedKey);
        for (int index = 0; index < 4 * ScriptedCluster.WINDOW_ENTRY_COUNT; index++) {
            script.writeEdge(writerId, script.findKey("source" + index, 1), script.findKey("target" + index, 1));
        }
        assertThat(script.getCounter("expired_reports")).isZero();
        script.recoverAndAudit();

        assertThat(script.getCounter("expired_reports")).isPositive();
        assertThat(script.readNode(writerId, lateKey).size()).isZero();
        script.writeEdge(gatewayId, lateKey, absorbedKey);
        assertThat(script.readNode(writerId, hubKey).size()).isEqualTo(4);
    }

    @RepeatedTest(SEED_COUNT)
    void timedOutBanInLogStaysOnlyIfUnbanReportsIt() {
        var script = new ScriptedCluster(seed, 9, 1);
        int gatewayId = script.findServerOutside(0);
        script.writeEdge(gatewayId, "a", "b");
        script.cluster.getNetwork().partitionServers(script.getReplicaIds(0), script.getReplicaIds(ROOT));
        Call<BanResult> ban = script.client.waitForCall(script.client.writeBans(gatewayId, List.of("a"), true, 100));
        assertThat(ban.getErrorCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);

        // The unban reads "not banned" while the ban is committed and has no version yet.
        Call<BanResult> unban = script.client.writeBans(gatewayId, List.of("a"), false, DEFAULT_TIMEOUT_MILLIS);
        script.runFor(Duration.ofMillis(100));
        script.cluster.getNetwork().healPartitions();
        boolean isSkipped =
                !script.client.waitForCall(unban).getResult().skippedKeys().isEmpty();
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.readNode(gatewayId, "a").banned()).isEqualTo(isSkipped);

        script.client.retryCall(() -> script.client.writeBans(gatewayId, List.of("a"), false, DEFAULT_TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.readNode(gatewayId, "a").banned()).isFalse();
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void timedOutBanInNetworkDoesNotUndoUnban() {
        var script = new ScriptedCluster(seed, 9, 1);
        int gatewayId = script.findServerOutside(0);
        int leaderId = script.getLeaderId(0);
        int otherGatewayId = script.getLeaderId(ROOT);
        script.writeEdge(gatewayId, "a", "b");
        script.cluster.getNetwork().setLinkDelay(gatewayId, leaderId, Duration.ofSeconds(1));
        Call<BanResult> ban = script.client.waitForCall(script.client.writeBans(gatewayId, List.of("a"), true, 300));
        assertThat(ban.getErrorCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);

        script.client.retryCall(
                () -> script.client.writeBans(otherGatewayId, List.of("a"), false, DEFAULT_TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.readNode(otherGatewayId, "a").banned()).isFalse();
        script.cluster.getNetwork().setLinkDelay(gatewayId, leaderId, Duration.ZERO);
        script.recoverAndAudit();
    }

    @RepeatedTest(SEED_COUNT)
    void olderDiskAndStaleReplicaDoNotFormMajority() {
        var script = new ScriptedCluster(seed, 3, 1);
        int serverA = script.getLeaderId(0);
        int serverB = script.getFollowerIds(0).getFirst();
        int serverC = script.getFollowerIds(0).getLast();
        script.writeEdge(serverA, "a", "b");
        script.runFor(Duration.ofMillis(100));
        SimulatedDisk.Snapshot olderDisk = script.getServer(serverB).getDisk().takeSnapshot();
        script.cluster.getNetwork().isolateServer(serverC);
        script.writeEdge(serverA, "b", "c");

        script.getServer(serverA).crash();
        if (seed % 2 == 0) {
            script.getServer(serverB).crash();
        } else {
            script.getServer(serverB).losePower();
        }
        script.getServer(serverB).getDisk().restoreSnapshot(olderDisk);
        script.cluster.startServer(serverB);
        script.cluster.getNetwork().healPartitions();
        script.runFor(Duration.ofSeconds(10));

        for (int serverId : List.of(serverB, serverC)) {
            assertThat(script.client
                            .waitForCall(script.sendFreshRead(serverId, "a"))
                            .getErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(script.client
                            .waitForCall(script.sendEdge(serverId, "x", "y"))
                            .getErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
        assertThat(script.cluster.findStatus(serverB).orElseThrow().ready()).isFalse();
        script.recoverAndAudit();
        assertThat(script.readNode(serverB, "a").size()).isEqualTo(3);
    }

    @RepeatedTest(SEED_COUNT)
    void shardWithoutMajorityIsRefusedByNameWhileOthersWork() {
        var script = new ScriptedCluster(seed, 12, 2);
        int gatewayId = script.getLeaderId(ROOT);
        String lostKey = script.findKey("lost", 0);
        String healthyKey = script.findKey("healthy", 1);
        long version = script.writeEdge(gatewayId, lostKey, lostKey);
        script.getFollowerIds(0).forEach(id -> script.getServer(id).losePower());
        script.runFor(Duration.ofSeconds(2));

        for (ReadMode mode : List.of(ReadMode.FRESH, new ReadMode.Stale(60_000), new ReadMode.Pinned(version))) {
            Call<Components> read =
                    script.client.readComponents(gatewayId, List.of(lostKey), mode, DEFAULT_TIMEOUT_MILLIS);
            assertThat(script.client.waitForCall(read).describeFailure())
                    .startsWith("UNAVAILABLE")
                    .contains("shard 0");
        }
        assertThat(script.client
                        .waitForCall(script.sendEdge(gatewayId, lostKey, healthyKey))
                        .describeFailure())
                .startsWith("UNAVAILABLE")
                .contains("shard 0");
        assertThat(script.client
                        .waitForCall(script.sendEdge(gatewayId, healthyKey, healthyKey))
                        .isSuccessful())
                .isTrue();
        script.recoverAndAudit();
    }

    /** Commits a write in shard 0 while cutOffIds cannot reach the root, then crashes the gateway, which would retry. */
    private static void commitWithoutReport(
            ScriptedCluster script, int gatewayId, List<Integer> cutOffIds, Runnable write) {
        assertThat(script.getReplicaIds(ROOT)).doesNotContainAnyElementsOf(script.getReplicaIds(0));
        script.cluster.getNetwork().partitionServers(cutOffIds, script.getReplicaIds(ROOT));
        write.run();
        script.runFor(Duration.ofMillis(100));
        script.getServer(gatewayId).crash();
    }
}
