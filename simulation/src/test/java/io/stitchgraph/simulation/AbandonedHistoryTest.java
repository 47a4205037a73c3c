package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RestoredDisksTest.copyDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.restoreDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.writeToEveryShard;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that returns from the history which a disk restore abandoned changes nothing, and loses nothing. */
class AbandonedHistoryTest {
    private static final int SHARD_COUNT = 6;
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(15);
    private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);
    private static final List<Integer> FOUR_IDS = List.of(0, 1, 2, 3);
    private static final int FIFTH_ID = 4;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void ignoresPlacementOfServersThatWereAddedAfterCopy(int lateCount) {
        var script = new ScriptedCluster(1, 3, SHARD_COUNT);
        restoreFoundersAfterGrowth(script);
        waitUntilReady(script, FOUNDER_IDS);
        writeToEveryShard(script, "new");
        List<Integer> lateIds = IntStream.range(6 - lateCount, 6).boxed().toList();
        lateIds.forEach(script.cluster::startServer);
        script.runFor(SETTLE_DURATION);

        checkService(script, FOUNDER_IDS);
        FOUNDER_IDS.forEach(id -> assertThat(listHistories(script, id)).hasSize(SHARD_COUNT));
        lateIds.forEach(id -> checkDiverged(script, id));
    }

    @Test
    void ignoresAddedServersThatStartTogetherWithRestoredOnes() {
        var script = new ScriptedCluster(1, 3, SHARD_COUNT);
        restoreFoundersAfterGrowth(script);
        IntStream.range(3, 6).forEach(script.cluster::startServer);
        waitUntilReady(script, FOUNDER_IDS);
        writeToEveryShard(script, "new");
        script.runFor(SETTLE_DURATION.multipliedBy(2));

        checkService(script, FOUNDER_IDS);
        IntStream.range(3, 6).forEach(id -> checkDiverged(script, id));
    }

    /** No recovery separates the two histories yet, and the added server has no evidence for its placement. */
    @Test
    void keepsFilesWhenAddedServerStartsLongBeforeRecovery() {
        var script = new ScriptedCluster(1, 3, SHARD_COUNT);
        restoreFoundersAfterGrowth(script);
        script.getServer(0).losePower();
        script.cluster.startServer(5);
        script.runFor(SETTLE_DURATION.multipliedBy(2));
        script.cluster.startServer(0);
        script.runFor(SETTLE_DURATION);

        FOUNDER_IDS.forEach(id -> assertThat(listHistories(script, id)).hasSize(SHARD_COUNT));
        writeToEveryShard(script, "new");
        checkService(script, FOUNDER_IDS);
        checkDiverged(script, 5);
    }

    @Test
    void deletesFilesOfMovedReplicaWithoutDelay() {
        var script = new ScriptedCluster(1, 4, SHARD_COUNT);
        IntStream.range(0, 50).forEach(index -> writeToEveryShard(script, "kept" + index));
        var disk = new DiskEditor(script.getServer(3).getDisk());
        assertThat(disk.listPaths("scratch/.*")).isNotEmpty();
        script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.RemoveServer(3)));
        script.runFor(SETTLE_DURATION);

        assertThat(disk.listPaths("(scratch|history|raft/checkpoints)/.*")).isEmpty();
    }

    /** The log and the history are deleted by different workers, so a power loss can keep the history alone. */
    @Test
    void deletesHistoryOfMovedReplicaThatOutlastedItsLog() {
        var script = new ScriptedCluster(1, 4, SHARD_COUNT);
        writeToEveryShard(script, "kept");
        int serverId = script.findServerOutside(0);
        byte[] history = new DiskEditor(script.getServer(script.getLeaderId(0)).getDisk()).readFile("history/0/deltas");
        var disk = new DiskEditor(script.getServer(serverId).getDisk());
        script.addServer(FIFTH_ID);
        assertThat(script.getReplicaIds(0)).doesNotContain(serverId);
        script.getServer(serverId).crash();
        disk.writeFile("history/0/deltas", history);
        script.cluster.startServer(serverId);
        script.runFor(SETTLE_DURATION);

        assertThat(disk.listPaths("history/0/.*")).isEmpty();
        script.recoverAndAudit();
    }

    @Test
    void ignoresRemovalThatRestoreUndid() {
        var script = new ScriptedCluster(1, 5, SHARD_COUNT);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, FOUR_IDS);
        script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.RemoveServer(3)));
        script.runFor(SETTLE_DURATION);
        assertThat(listHistories(script, 3)).isEmpty();
        restoreWithoutFifthServer(script, snapshots);

        assertThat(listHistories(script, 3)).isNotEmpty();
        checkService(script, FOUR_IDS);
        checkDiverged(script, FIFTH_ID);
    }

    /** Both boots of the copies can use the same terms, so the positions in the two logs do not tell them apart. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void isolatesServerFromEarlierBootOfSameCopies(long seed) {
        var script = new ScriptedCluster(seed, 5, SHARD_COUNT);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.cluster.getServerIds());
        restoreDisks(script, snapshots);
        script.cluster.waitUntilReady();
        snapshots.remove(FIFTH_ID);
        restoreWithoutFifthServer(script, snapshots);

        checkService(script, FOUR_IDS);
        checkDiverged(script, FIFTH_ID);
        script.getServer(FIFTH_ID).losePower();
        script.getServer(FIFTH_ID).getDisk().wipe();
        script.cluster.startServer(FIFTH_ID);
        script.cluster.waitUntilReady();
        checkService(script, script.cluster.getServerIds());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresGenerationsFromRebootsAfterCopy(boolean hasLostWrites) {
        var script = new ScriptedCluster(1, 5, SHARD_COUNT);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, FOUR_IDS);
        for (int rebootIndex = 0; rebootIndex < 2 * FOUR_IDS.size(); rebootIndex++) {
            script.getServer(rebootIndex % FOUR_IDS.size()).losePower();
            script.cluster.startServer(rebootIndex % FOUR_IDS.size());
            script.cluster.waitUntilReady();
            script.runFor(Duration.ofSeconds(1));
        }
        if (hasLostWrites) {
            writeToEveryShard(script, "lost");
        }
        restoreWithoutFifthServer(script, snapshots);

        checkService(script, FOUR_IDS);
    }

    /** The late server has no lost version, so it joins the history, with a log that ends in the highest term. */
    @Test
    void electsNoReplicaThatLacksCommittedEntries() {
        var script = new ScriptedCluster(1, 5, 1);
        int lateId = script.getReplicaIds(0).getFirst();
        List<Integer> restoredIds = script.cluster.getServerIds().stream()
                .filter(id -> id != lateId)
                .toList();
        int gatewayId = script.findServerOutside(0);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, restoredIds);
        for (int rebootIndex = 0; rebootIndex < 30; rebootIndex++) {
            script.getReplicaIds(0).forEach(id -> script.getServer(id).losePower());
            script.cluster.getServerIds().forEach(script.cluster::startServer);
            script.runFor(Duration.ofSeconds(1));
        }
        script.runFor(SETTLE_DURATION);
        script.getServer(lateId).losePower();
        restoreDisks(script, snapshots);
        waitUntilReady(script, restoredIds);
        script.writeEdge(gatewayId, "new", "target");
        script.cluster.startServer(lateId);
        script.runFor(SETTLE_DURATION);

        script.writeEdge(gatewayId, "later", "target");
        assertThat(script.readNode(gatewayId, "new").size()).isEqualTo(3);
    }

    @Test
    void admitsServerThatMissedRecoveryWithoutLoss() {
        var script = new ScriptedCluster(1, 5, SHARD_COUNT);
        writeToEveryShard(script, "kept");
        script.getServer(FIFTH_ID).losePower();
        for (int recoveryIndex = 0; recoveryIndex < 2; recoveryIndex++) {
            restoreDisks(script, copyDisks(script, FOUR_IDS));
            waitUntilReady(script, FOUR_IDS);
            writeToEveryShard(script, "new" + recoveryIndex);
        }
        script.cluster.startServer(FIFTH_ID);
        script.cluster.waitUntilReady();
        assertThat(script.readNode(FIFTH_ID, "target").size()).isEqualTo(3 * SHARD_COUNT + 1);
        assertThat(script.getReplicaIds(ROOT)).contains(FIFTH_ID);
    }

    private static void restoreFoundersAfterGrowth(ScriptedCluster script) {
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, FOUNDER_IDS);
        IntStream.range(3, 6).forEach(script::addServer);
        script.runFor(Duration.ofSeconds(2));
        IntStream.range(3, 6).forEach(script.cluster::retireServer);
        restoreDisks(script, snapshots);
    }

    /** Restores the first four servers, writes to them, and then starts the fifth with its own disk. */
    private static void restoreWithoutFifthServer(
            ScriptedCluster script, Map<Integer, SimulatedDisk.Snapshot> snapshots) {
        script.runFor(Duration.ofSeconds(2));
        script.getServer(FIFTH_ID).losePower();
        restoreDisks(script, snapshots);
        waitUntilReady(script, FOUR_IDS);
        writeToEveryShard(script, "new");
        script.cluster.startServer(FIFTH_ID);
        script.runFor(SETTLE_DURATION);
    }

    private static void waitUntilReady(ScriptedCluster script, List<Integer> serverIds) {
        script.cluster.waitUntil(
                "serverIds=" + serverIds + " are ready",
                Duration.ofSeconds(60),
                () -> serverIds.stream()
                        .allMatch(id -> script.cluster
                                .findStatus(id)
                                .filter(ServerStatus::ready)
                                .isPresent()));
    }

    /** Expects the writes with the prefixes "kept" and "new", and no others. */
    private static void checkService(ScriptedCluster script, List<Integer> serverIds) {
        for (int serverId : serverIds) {
            assertThat(script.cluster.findStatus(serverId).orElseThrow().ready())
                    .as(script.cluster::describeServers)
                    .isTrue();
            assertThat(script.readNode(serverId, "target").size()).isEqualTo(2 * SHARD_COUNT + 1);
        }
    }

    private static void checkDiverged(ScriptedCluster script, int serverId) {
        assertThat(script.cluster.findStatus(serverId).orElseThrow().replicas())
                .isNotEmpty()
                .allSatisfy(replica -> assertThat(replica.waitReason()).startsWith("diverged"));
        assertThat(listHistories(script, serverId)).isNotEmpty();
        assertThat(script.client
                        .waitForCall(script.sendFreshRead(serverId, "target"))
                        .describeFailure())
                .contains("UNAVAILABLE", "diverged");
    }

    static List<String> listHistories(ScriptedCluster script, int serverId) {
        return new DiskEditor(script.getServer(serverId).getDisk()).listPaths("history/.*/deltas");
    }
}
