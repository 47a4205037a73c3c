package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.testkit.SimulatedDisk;
import io.stitchgraph.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard with a dead replica outlasts a reboot of another if the survivors have every write that the root knows of. */
class WitnessTest {
    private static final int SHARD_COUNT = 6;
    private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(20);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void resumesAfterEachRebootBesideDeadServer(int deadId) {
        var script = new ScriptedCluster(1, 6, SHARD_COUNT);
        writeToEveryShard(script, "before", deadId);
        script.getServer(deadId).losePower();
        for (int rebootedId : listOtherIds(script, deadId)) {
            rebootServers(script, List.of(rebootedId));
            waitUntilOthersAreReady(script, deadId);
            writeToEveryShard(script, "after" + rebootedId, rebootedId);
        }
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void resumesAfterPowerLossThatLeavesOneServerDead(int deadId) {
        var script = new ScriptedCluster(1, 6, SHARD_COUNT);
        List<Integer> liveIds = listOtherIds(script, deadId);
        writeToEveryShard(script, "before", deadId);
        script.getServer(deadId).losePower();
        rebootServers(script, liveIds);
        waitUntilOthersAreReady(script, deadId);
        writeToEveryShard(script, "after", liveIds.getFirst());
        script.recoverAndAudit();
    }

    @Test
    void waitsAndSaysWhyWhenSurvivorsLackAcknowledgedWrite() {
        var shard = new LaggingShard();
        ScriptedCluster script = shard.script;
        script.writeEdge(shard.gatewayId, script.findKey("acknowledged", 0), "target");
        shard.loseLeaderAndRollBackFollower();
        script.runFor(RESUME_TIMEOUT);

        String expected = "shard 0 waits for servers [%d]: its running replicas lack acknowledged writes"
                .formatted(shard.leaderId);
        Call<?> write = script.client.waitForCall(script.sendEdge(shard.gatewayId, script.findKey("refused", 0), "x"));
        assertThat(write.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(write.describeFailure()).contains(expected);
        assertThat(script.cluster.findStatus(shard.laggingId).orElseThrow().replicas())
                .anyMatch(replica -> String.valueOf(replica.waitReason()).contains(expected));
        script.recoverAndAudit();
    }

    /** The old leader has committed an entry that no survivor has, and its report arrives after they have continued. */
    @Test
    void ignoresLateReportAndReplacesReplicaThatCommittedIt() {
        var shard = new LaggingShard();
        ScriptedCluster script = shard.script;
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        rootIds.forEach(id -> script.cluster.getNetwork().setLinkDelay(shard.leaderId, id, Duration.ofSeconds(12)));
        String lostKey = script.findKey("unacknowledged", 0);
        Call<?> lostWrite = script.client.writeEdges(
                shard.leaderId, List.of(new History.TextEdge(lostKey, lostKey, "link")), List.of(), 200);
        assertThat(script.client.waitForCall(lostWrite).isSuccessful()).isFalse();
        // A later entry makes the commit index durable.
        script.client.waitForCall(script.client.writeEdges(
                shard.leaderId, List.of(new History.TextEdge(lostKey, lostKey, "other")), List.of(), 200));
        shard.loseLeaderAndRollBackFollower();
        script.runFor(RESUME_TIMEOUT);
        script.writeEdge(shard.gatewayId, script.findKey("later", 0), "target");
        assertThat(script.readNode(shard.gatewayId, lostKey).componentId()).isNull();

        rootIds.forEach(id -> script.cluster.getNetwork().setLinkDelay(shard.leaderId, id, Duration.ZERO));
        script.cluster.startServer(shard.leaderId);
        script.cluster.waitUntil(
                "the old leader has diverged",
                RESUME_TIMEOUT,
                () -> script.cluster.describeServers().contains("diverged"));
        script.recoverAndAudit();
    }

    /** The root has fenced the shard, but the dead server returns before a survivor hears of that. */
    @Test
    void resumesInFencedTermAfterOrdinaryVerification() {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> replicaIds = script.getReplicaIds(findShardApartFromRoot(script));
        int shardId = findShardApartFromRoot(script);
        script.getServer(replicaIds.get(0)).crash();
        script.getReplicaIds(ROOT).forEach(id -> script.cluster.getNetwork().blockLink(id, replicaIds.get(1)));
        rebootServers(script, List.of(replicaIds.get(1)));
        script.runFor(Duration.ofSeconds(8));
        script.cluster.startServer(replicaIds.get(0));
        script.runFor(Duration.ofSeconds(1));
        script.recoverAndAudit();
        assertThat(script.cluster.findStatus(replicaIds.get(0)).orElseThrow().replicas())
                .anyMatch(replica -> replica.groupId() == shardId && replica.term() > 4000);
    }

    @Test
    void namesDeadServerWhenRootOfThreeMustWait() {
        var script = new ScriptedCluster(1, 3, 1);
        script.getServer(0).crash();
        rebootServers(script, List.of(1));
        script.runFor(Duration.ofSeconds(5));
        for (int serverId : List.of(1, 2)) {
            assertThat(script.client
                            .waitForCall(script.sendFreshRead(serverId, "a"))
                            .describeFailure())
                    .contains("cannot show that", "without servers [0]");
        }
        script.recoverAndAudit();
    }

    /** The new server has not reported yet, so it counts as down when the dead one is removed. */
    @Test
    void keepsRootVotersWhenDeadServerIsRemovedRightAfterAddition() {
        var script = new ScriptedCluster(1, 5, 1);
        script.getServer(0).losePower();
        var addition = new PlacementChange.AddServer(GraphCluster.createAddress(5));
        script.client.retryCall(() -> script.client.changePlacement(1, addition));
        script.runFor(Duration.ofSeconds(1));
        script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.RemoveServer(0)));
        script.cluster.retireServer(0);
        script.runFor(Duration.ofSeconds(5));
        assertThat(script.getReplicaIds(ROOT)).containsExactlyInAnyOrder(1, 2, 3, 4);

        script.cluster.startServer(5);
        script.runFor(Duration.ofMinutes(1));
        assertThat(script.getReplicaIds(ROOT)).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
        script.recoverAndAudit();
    }

    /** The follower's link is slow, so it misses the promotion, and has a majority of the old voters but no leader. */
    @ParameterizedTest
    @ValueSource(ints = {300, 400, 500, 600})
    void resumesWhenFollowerMissedPromotionOfRebootedReplacement(int rebootMillis) {
        var script = new ScriptedCluster(1, 12, 2);
        int leaderId = script.getLeaderId(0);
        int deadId = script.getFollowerIds(0).getFirst();
        int followerId = script.getFollowerIds(0).getLast();
        List<Integer> oldIds = script.getReplicaIds(0);
        List<Integer> otherIds = script.cluster.getServerIds().stream()
                .filter(id -> !oldIds.contains(id))
                .toList();
        SimulatedNetwork network = script.cluster.getNetwork();
        script.writeEdge(leaderId, script.findKey("before", 0), "target");
        script.cluster.retireServer(deadId);
        otherIds.forEach(id -> network.blockLink(leaderId, id));
        script.client.retryCall(
                () -> script.client.changePlacement(followerId, new PlacementChange.RemoveServer(deadId)));
        script.runFor(Duration.ofSeconds(1));
        int newId = script.cluster
                .findStatus(followerId)
                .orElseThrow()
                .shards()
                .getFirst()
                .replicas()
                .getLast();
        network.setLinkDelay(leaderId, followerId, Duration.ofMillis(200));
        network.healPartitions();
        script.runFor(Duration.ofMillis(rebootMillis));
        network.isolateServer(followerId);
        script.getServer(newId).losePower();
        script.runFor(Duration.ofSeconds(3));
        network.setLinkDelay(leaderId, followerId, Duration.ZERO);

        script.cluster.startServer(newId);
        script.recoverAndAudit();
    }

    private static int findShardApartFromRoot(ScriptedCluster script) {
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        return IntStream.range(0, script.cluster.getSettings().shardCount())
                .filter(shardId -> script.getReplicaIds(shardId).stream().noneMatch(rootIds::contains))
                .findFirst()
                .orElseThrow();
    }

    private static void writeToEveryShard(ScriptedCluster script, String prefix, int gatewayId) {
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            script.writeEdge(gatewayId, script.findKey(prefix, shardId), "target");
        }
    }

    private static List<Integer> listOtherIds(ScriptedCluster script, int serverId) {
        return script.cluster.getServerIds().stream()
                .filter(id -> id != serverId)
                .toList();
    }

    private static void rebootServers(ScriptedCluster script, List<Integer> serverIds) {
        serverIds.forEach(id -> script.getServer(id).losePower());
        serverIds.forEach(script.cluster::startServer);
    }

    private static void waitUntilOthersAreReady(ScriptedCluster script, int deadId) {
        script.cluster.waitUntil(
                "every live server is ready",
                RESUME_TIMEOUT,
                () -> listOtherIds(script, deadId).stream()
                        .allMatch(id -> script.cluster
                                .findStatus(id)
                                .filter(status -> status.ready())
                                .isPresent()));
    }

    /** Shard 0 with one follower cut off, and a copy of the other follower's disk from that moment. */
    private static final class LaggingShard {
        final ScriptedCluster script = new ScriptedCluster(1, 12, 2);
        final int leaderId = script.getLeaderId(0);
        final int copiedId = script.getFollowerIds(0).getFirst();
        final int laggingId = script.getFollowerIds(0).getLast();
        final int gatewayId = script.findServerOutside(0);
        final SimulatedDisk.Snapshot snapshot;

        LaggingShard() {
            assertThat(script.getReplicaIds(0)).doesNotContainAnyElementsOf(script.getReplicaIds(ROOT));
            script.writeEdge(gatewayId, script.findKey("before", 0), "target");
            script.runFor(Duration.ofSeconds(2));
            snapshot = script.getServer(copiedId).getDisk().takeSnapshot();
            script.cluster.getNetwork().isolateServer(laggingId);
        }

        void loseLeaderAndRollBackFollower() {
            script.getServer(leaderId).crash();
            script.getServer(copiedId).losePower();
            script.getServer(copiedId).getDisk().restoreSnapshot(snapshot);
            script.cluster.startServer(copiedId);
            script.cluster.getNetwork().healPartitions();
        }
    }
}
