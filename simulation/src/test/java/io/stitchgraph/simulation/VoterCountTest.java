package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Majorities across zones and during moves, when a group's hosts are not its voters. Server K is in zone K % 3. */
class VoterCountTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(20);

    private ScriptedCluster script;

    /** Servers 2 and 5 are the third zone. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void regainsThirdZoneUnlessItsServerPausesRepeatedly(int pausingId) {
        foundCluster(6, 0, 1, 2, 3, 4, 5);
        script.getServer(2).pause();
        script.runFor(Duration.ofSeconds(6));
        removeServer(5);
        script.runFor(SETTLE_TIME);
        script.cluster.retireServer(5);
        script.getServer(2).resume();
        for (int pauseCount = 0; pauseCount < 4; pauseCount++) {
            script.getServer(pausingId).pause();
            script.runFor(Duration.ofSeconds(6));
            script.getServer(pausingId).resume();
            script.runFor(SETTLE_TIME);
        }

        if (pausingId == 2) {
            assertThat(IntStream.range(0, 6).mapToObj(script::getReplicaIds)).anyMatch(ids -> !ids.contains(2));
        } else {
            assertServesWithout(1, 0, 3);
        }
        script.recoverAndAudit();
    }

    @Test
    void outlastsLossOfZoneThatMostFoundersAreIn() {
        foundCluster(3, 0, 1, 2, 3, 6);
        script.runFor(Duration.ofSeconds(3));

        assertServesWithout(1, 0, 3, 6);
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void outlastsLossOfZoneAfterGrowth(int lastId) {
        foundCluster(3, 0, 1, 2);
        for (int serverId : List.of(3, lastId)) {
            script.cluster.startServer(serverId);
            addServer(serverId);
            script.cluster.waitUntilReady();
        }
        script.runFor(Duration.ofSeconds(3));

        assertThat(script.getReplicaIds(ROOT)).hasSize(lastId == 4 ? 5 : 3);
        assertServesWithout(1, 0, 3, 6);
    }

    @Test
    void outlastsLossOfZoneWhileRootWaitsForAddedServer() {
        foundCluster(3, 0, 1, 2, 3);
        addServer(4);
        script.runFor(SETTLE_TIME);
        assertThat(script.cluster.getStatuses()).allMatch(ServerStatus::ready);
        script.getServer(2).crash();
        script.runFor(Duration.ofSeconds(2));
        script.cluster.startServer(2);
        script.runFor(SETTLE_TIME);

        assertServesWithout(1, 0, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void outlastsLossOfZoneWhileMoveWaitsForSecondSuccessor(int firstId) {
        foundCluster(1, 0, 1, 2);
        int secondId = (firstId + 1) % 3;
        script.cluster.startServer(firstId + 3);
        script.getServer(firstId + 3).pause();
        addServer(secondId + 3);
        removeServer(secondId);
        addServer(firstId + 3);
        removeServer(firstId);
        script.getServer(firstId + 3).resume();
        script.runFor(SETTLE_TIME);

        assertServesWithout((firstId + 2) % 3, firstId, firstId + 3);
    }

    /** Servers K and K + 3 share a machine, and server 3 never starts. */
    @Test
    void outlastsLossOfMachineWhileMoveWaitsForSecondSuccessor() {
        List<ServerAddress> servers = GraphCluster.createAddresses(5).stream()
                .map(server -> new ServerAddress(
                        server.id(), server.peerAddress(), server.url(), "machine-" + server.id() % 3, "zone"))
                .toList();
        script = new ScriptedCluster(new ClusterSettings(1, 12, servers.subList(0, 3), 16, 8, 4096, 25, 0));
        for (ServerAddress server : servers.subList(3, 5)) {
            script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.AddServer(server)));
        }
        script.cluster.startServer(4);
        script.runFor(SETTLE_TIME);

        assertServesWithout(2, 1, 4);
    }

    @Test
    void removesServerWithoutWaitingForAnotherThatIsFull() {
        foundCluster(12, 0, 1, 2, 3, 4, 5);
        script.getServer(3).getDisk().setFreeBytes(0);
        script.runFor(Duration.ofSeconds(6));

        removeServer(0);
        script.runFor(SETTLE_TIME);

        assertThat(getStatus().servers()).map(ServerAddress::id).doesNotContain(0);
    }

    @Test
    void outlastsLossOfZoneAfterAutomaticReplacement() {
        foundCluster(3, 0, 1, 2, 3, 4, 6);
        script.getServer(4).losePower();
        script.runFor(Duration.ofMinutes(6));

        assertServesWithout(1, 0, 3, 6);
    }

    /** Between the promotion of server 3 and the removal of server 0, two of four voters are in their zone. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "a group changes one voter at a time")
    void outlastsLossOfZoneAtEveryStepOfMoveWithinIt() {
        for (int delayMillis = 0; delayMillis < 1500; delayMillis += 10) {
            foundCluster(1, 0, 1, 2);
            script.cluster.startServer(3);
            addServer(3);
            script.cluster.waitUntilReady();
            removeServer(script.getReplicaIds(0).contains(3) ? 3 : 0);
            script.runFor(Duration.ofMillis(delayMillis));

            assertServesWithout(1, 0, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromRebootWhileReplacementIsNotRunning(boolean isPowerLoss) {
        foundCluster(10, 0, 1, 2, 3, 4);
        script.getServer(4).losePower();
        script.runFor(Duration.ofSeconds(5));
        addServer(5);
        script.runFor(Duration.ofSeconds(5));

        for (int rebootedId = 0; rebootedId < (isPowerLoss ? 1 : 4); rebootedId++) {
            List<Integer> rebootedIds = isPowerLoss ? List.of(0, 1, 2, 3) : List.of(rebootedId);
            rebootedIds.forEach(id -> script.getServer(id).losePower());
            rebootedIds.forEach(script.cluster::startServer);
            script.runFor(SETTLE_TIME);
            assertServesWithout(rebootedId);
        }
        script.cluster.startServer(5);
        script.recoverAndAudit();
    }

    @Test
    void keepsFullVotersRunningWhileTheirSuccessorsAreLearners() {
        script = new ScriptedCluster(1, 12, 2);
        script.writeEdge(11, script.findKey("account", 0), "hub");
        List<Integer> fullIds = script.getReplicaIds(0).subList(0, 2);
        fullIds.forEach(id -> script.getServer(id).getDisk().setFreeBytes(0));
        List<Integer> spareIds = script.cluster.getServerIds().stream()
                .filter(id -> !script.getReplicaIds(0).contains(id))
                .toList();
        // The successors report to the root, and their disks keep them from catching up.
        spareIds.stream()
                .filter(id -> !script.getReplicaIds(ROOT).contains(id))
                .forEach(id -> script.getServer(id).getDisk().setLatencyFactor(100_000));
        script.runFor(Duration.ofSeconds(3));

        fullIds.forEach(id -> script.client.changePlacement(11, new PlacementChange.RemoveServer(id)));
        script.runFor(SETTLE_TIME);
        assertThat(script.getReplicaIds(0)).hasSize(5);

        assertThat(script.readNode(11, script.findKey("account", 0)).size()).isEqualTo(2);
    }

    @Test
    void resumesFullServerForPeerThatRebootsWithoutBeingDown() {
        foundCluster(3, 0, 1, 2);
        script.getServer(0).getDisk().setFreeBytes(0);
        script.runFor(Duration.ofSeconds(6));

        script.getServer(2).losePower();
        script.cluster.startServer(2);
        script.runFor(SETTLE_TIME);

        assertServesWithout(1);
        script.recoverAndAudit();
    }

    @Test
    void acceptsWritesBesideFullServerWhileAddedServerIsNotRunning() {
        foundCluster(6, 0, 1, 2);
        script.getServer(1).getDisk().setFreeBytes(900 << 20);
        addServer(3);
        script.runFor(SETTLE_TIME);

        assertServesWithout(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRootWhenServerIsRemovedRightAfterItsDeath(boolean isPowerLoss) {
        foundCluster(1, 0, 1, 2, 3, 4);
        script.getServer(3).losePower();
        script.runFor(Duration.ofSeconds(1));
        if (isPowerLoss) {
            script.getServer(0).losePower();
        } else {
            script.getServer(0).crash();
        }
        removeServer(0);
        script.runFor(SETTLE_TIME);

        assertThat(script.client
                        .waitForCall(script.client.readComponents(
                                1, List.of(), ReadMode.FRESH, RecordingClient.DEFAULT_TIMEOUT_MILLIS))
                        .isSuccessful())
                .isTrue();
    }

    @Test
    void removesServerWithoutWaitingForAnotherThatIsDown() {
        foundCluster(12, 0, 1, 2, 3, 4, 5);
        script.getServer(3).losePower();
        script.runFor(Duration.ofSeconds(5));

        removeServer(0);
        script.runFor(SETTLE_TIME);

        assertThat(getStatus().servers()).map(ServerAddress::id).doesNotContain(0);
        script.cluster.retireServer(0);
        script.recoverAndAudit();
    }

    @Test
    void removesTwoServersTogetherBesideDeadOne() {
        foundCluster(12, 0, 1, 2);
        script.getServer(2).losePower();
        for (int serverId : List.of(3, 4, 5)) {
            script.cluster.startServer(serverId);
            addServer(serverId);
        }
        script.runFor(SETTLE_TIME);

        removeServer(0);
        removeServer(1);
        script.runFor(SETTLE_TIME);

        assertThat(script.cluster.findStatus(3).orElseThrow().servers())
                .map(ServerAddress::id)
                .doesNotContain(0, 1);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "only the dead server can take the third replica")
    void replacesLiveServerBesideDeadOne() {
        startReplacementBesideDeadServer();
        assertThat(getStatus().servers()).map(ServerAddress::id).doesNotContain(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void finishesReplacementBesideDeadServerOnceThirdServerRuns(int thirdId) {
        startReplacementBesideDeadServer();
        assertServesWithout(1);
        script.cluster.startServer(thirdId);
        addServer(thirdId);
        // Only the automatic replacement of server 0 is certain to give server 4 that replica.
        script.runFor(thirdId == 0 ? SETTLE_TIME : Duration.ofMinutes(5));
        assertThat(getStatus().servers()).map(ServerAddress::id).doesNotContain(2);
    }

    /** The move waits, so the shard that has left the dead server still tolerates a further failure. */
    @Test
    void keepsThreeRunningVotersWhileRemovalWaitsForDeadServer() {
        startReplacementBesideDeadServer();
        List<String> keys = IntStream.range(0, 3)
                .mapToObj(shardId -> script.findKey("account", shardId))
                .toList();
        script.getServer(3).losePower();
        script.runFor(Duration.ofSeconds(6));

        assertThat(keys)
                .anyMatch(key -> script.client
                        .waitForCall(script.client.readComponents(
                                1, List.of(key), new ReadMode.Pinned(0), RecordingClient.DEFAULT_TIMEOUT_MILLIS))
                        .isSuccessful());
    }

    @Test
    void keepsCountingElectionsOfReplicasThatHaveMoved() {
        foundCluster(12, 0, 1, 2);
        long electionCount =
                script.cluster.findStatus(0).orElseThrow().counters().get("elections");

        script.cluster.startServer(3);
        addServer(3);
        script.cluster.waitUntilReady();

        assertThat(script.cluster.findStatus(0).orElseThrow().counters().get("elections"))
                .isGreaterThanOrEqualTo(electionCount);
    }

    @Test
    void dropsDeadVoterWhenRootShrinks() {
        foundCluster(5, 0, 1, 2, 3, 4);
        script.getServer(3).losePower();
        script.runFor(Duration.ofSeconds(5));

        removeServer(4);
        script.runFor(SETTLE_TIME);

        assertThat(getStatus().root().replicas()).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void keepsRootSpreadWhenReplacedServersReturn() {
        foundCluster(6, 0, 1, 2, 3, 4, 6);
        for (int lostId : List.of(4, 2)) {
            script.getServer(lostId).losePower();
            script.runFor(Duration.ofMinutes(6));
        }
        script.cluster.startServer(2);
        script.runFor(Duration.ofMinutes(1));
        long epoch = getStatus().placementEpoch();
        script.runFor(Duration.ofMinutes(1));

        assertThat(getStatus().placementEpoch()).isEqualTo(epoch);
        assertServesWithout(1, 0, 3, 6);
    }

    @Test
    void replacesDeadServerWhileAnotherRestartsRepeatedly() {
        foundCluster(9, IntStream.range(0, 9).toArray());
        script.getServer(4).losePower();
        for (int round = 0; round < 18; round++) {
            script.getServer(0).crash();
            script.runFor(Duration.ofSeconds(6));
            script.cluster.startServer(0);
            script.runFor(Duration.ofSeconds(14));
        }

        assertThat(getStatus().shards())
                .allSatisfy(shard -> assertThat(shard.replicas()).doesNotContain(4));
    }

    /** The addition moves one replica off server 0, and the removal must move one back. */
    private void startReplacementBesideDeadServer() {
        foundCluster(3, 0, 1, 2);
        script.getServer(0).losePower();
        script.runFor(Duration.ofSeconds(6));
        script.cluster.startServer(3);
        addServer(3);
        script.runFor(SETTLE_TIME);
        removeServer(2);
        script.runFor(SETTLE_TIME);
    }

    private void foundCluster(int shardCount, int... serverIds) {
        List<ServerAddress> founders =
                IntStream.of(serverIds).mapToObj(GraphCluster::createAddress).toList();
        script = new ScriptedCluster(new ClusterSettings(1, shardCount, founders, 16, 8, 4096, 25, 0));
        assertServesWithout(1);
    }

    private void addServer(int serverId) {
        var change = new PlacementChange.AddServer(GraphCluster.createAddress(serverId));
        script.client.retryCall(() -> script.client.changePlacement(1, change));
    }

    private void removeServer(int serverId) {
        script.client.retryCall(() -> script.client.changePlacement(1, new PlacementChange.RemoveServer(serverId)));
    }

    private ServerStatus getStatus() {
        return script.cluster.findStatus(1).orElseThrow();
    }

    /** Switches lostIds off, and expects a write to each shard to succeed at its first attempt. */
    private void assertServesWithout(int gatewayId, int... lostIds) {
        IntStream.of(lostIds)
                .filter(script.cluster.getServerIds()::contains)
                .forEach(id -> script.getServer(id).losePower());
        String type = "at" + script.cluster.getScheduler().getNanoTime();
        for (int shardId = 0; shardId < script.cluster.getSettings().shardCount(); shardId++) {
            Call<?> write = script.client.waitForCall(script.sendEdge(gatewayId, script.findKey(type, shardId), "hub"));
            assertThat(write.isSuccessful()).as(write::describeFailure).isTrue();
        }
    }
}
