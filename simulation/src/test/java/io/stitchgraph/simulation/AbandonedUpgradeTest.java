package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.RestoredDisksTest.copyDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.restoreDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.writeToEveryShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.message.ComparisonMessage;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Release 0.3.0 continues from copies without a gap, and an upgrade to 0.4.0 made none either. A rollback of the disks
 * together with their markers does the same.
 */
class AbandonedUpgradeTest {
    private static final int SHARD_COUNT = 6;
    private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);
    private static final List<Integer> INTACT_IDS = List.of(0, 1);
    private static final int ABANDONED_ID = 2;

    private final ScriptedCluster script = new ScriptedCluster(1, 3, SHARD_COUNT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinsNoRecoveryEpochsOfAbandonedDirectory(boolean startsTogether) {
        Runnable abandonedDirectory = abandonHistory(() -> {
            var abandonedClient = new RecordingClient(script.cluster);
            for (int index = 0; index < 60; index++) {
                String source = "lost" + index;
                abandonedClient.retryCall(() -> abandonedClient.writeEdges(
                        0, List.of(new TextEdge(source, "target", "link")), List.of(source), DEFAULT_TIMEOUT_MILLIS));
            }
            restoreDisks(script, copyDisks(script, FOUNDER_IDS));
            script.cluster.waitUntilReady();
        });
        abandonedDirectory.run();
        if (startsTogether) {
            INTACT_IDS.forEach(id -> script.getServer(id).crash());
            script.cluster.startServer(ABANDONED_ID);
            script.cluster.startServer(0);
            script.runFor(Duration.ofSeconds(3));
        }
        FOUNDER_IDS.forEach(script.cluster::startServer);

        checkService(INTACT_IDS);
    }

    /** Servers 2 and 5 are alone in their zone. */
    @Test
    void movesNoReplicaToDivergedServer() {
        List.of(3, 4, 5).forEach(script::addServer);
        writeToEveryShard(script, "kept");
        script.runFor(Duration.ofSeconds(10));
        List<Integer> serverIds = script.cluster.getServerIds();
        List<Runnable> rollbacks = serverIds.stream()
                .map(id -> script.getServer(id).createRollback())
                .toList();
        ForcedVerificationTest.restartServers(script, serverIds);
        writeEdges(IntStream.range(0, SHARD_COUNT)
                .mapToObj(id -> script.findKey("lost", id))
                .toList());
        script.runFor(Duration.ofSeconds(2));
        Runnable abandonedDirectory = script.getServer(ABANDONED_ID).createRollback();
        rollbacks.forEach(Runnable::run);
        serverIds.forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        writeToEveryShard(script, "new");
        script.runFor(Duration.ofSeconds(2));
        abandonedDirectory.run();
        script.getServer(ABANDONED_ID).losePower();
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(15));
        assertThat(readAbsentNode(script.findKey("lost", 0)).describeFailure()).contains("diverged", "other deltas");

        script.client.retryCall(() -> script.client.changePlacement(0, new PlacementChange.RemoveServer(5)));
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.cluster.findStatus(0).orElseThrow().servers()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void ignoresPlacementOfAddedServer(int addedId) {
        abandonHistory(() -> addServers(3));
        script.runFor(Duration.ofSeconds(25));
        script.cluster.startServer(addedId);
        checkService(FOUNDER_IDS);

        List.of(1, 2).forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofSeconds(10));
        FOUNDER_IDS.forEach(script.cluster::startServer);
        checkService(FOUNDER_IDS);
    }

    /** For its first 20 s, server 0 cannot tell its successors from servers that were added in an abandoned history. */
    @Test
    void rejoinsAfterEveryKnownServerWasReplaced() {
        writeToEveryShard(script, "kept");
        script.getServer(0).crash();
        for (int addedId : List.of(3, 4, 5)) {
            script.cluster.startServer(addedId);
            var change = new PlacementChange.AddServer(GraphCluster.createAddress(addedId));
            script.client.retryCall(() -> script.client.changePlacement(1, change));
        }
        script.runFor(Duration.ofMinutes(7));
        for (int removedId : List.of(1, 2)) {
            script.client.retryCall(
                    () -> script.client.changePlacement(3, new PlacementChange.RemoveServer(removedId)));
            script.runFor(Duration.ofSeconds(30));
            script.cluster.retireServer(removedId);
        }
        script.writeEdge(3, "new", "target");

        script.cluster.startServer(0);
        script.runFor(Duration.ofSeconds(25));

        Call<Components> read = script.client.waitForCall(script.sendFreshRead(0, "target"));
        assertThat(read.getResult().nodes().getFirst().size()).isEqualTo(SHARD_COUNT + 2);
    }

    @Test
    void ignoresPlacementOfMemberWhileRootServes() {
        abandonHistory(() -> addServers(1)).run();
        script.cluster.startServer(ABANDONED_ID);

        checkService(INTACT_IDS);
    }

    @Test
    void ignoresPlacementOfMemberWhileRootIsDown() {
        startAbandonedMemberWhileRootIsDown(abandonHistory(() -> addServers(1)));

        assertThat(script.cluster.findStatus(0).orElseThrow().placementEpoch()).isZero();
        script.cluster.startServer(1);
        checkService(INTACT_IDS);
    }

    /** Neither history has a write, so only the terms of the root logs differ. */
    @Test
    void ignoresPlacementOfMemberWithEqualDeltas() {
        startAbandonedMemberWhileRootIsDown(abandonHistory(() -> addServers(1), () -> {}));

        assertThat(script.cluster.findStatus(0).orElseThrow().placementEpoch()).isZero();
    }

    /** The abandoned root log is longer and has the same terms, so only the deltas differ. */
    @Test
    void ignoresPlacementOfMemberWithSameTermsThatStartsFirst() {
        checkUpgradeThatAbandonedMemberStarts(() -> addServers(1));
    }

    @Test
    void joinsNoRecoveryEpochsOfMemberWithSameTermsThatStartsFirst() {
        checkUpgradeThatAbandonedMemberStarts(() -> {
            restoreDisks(script, copyDisks(script, FOUNDER_IDS));
            script.cluster.waitUntilReady();
        });
    }

    private void checkUpgradeThatAbandonedMemberStarts(Runnable lastAbandonedStep) {
        abandonHistory(() -> {
                    restartFounders();
                    writeEdges(IntStream.range(0, 60)
                            .mapToObj(index -> "lost" + index)
                            .toList());
                    lastAbandonedStep.run();
                })
                .run();
        raiseAllTerms();
        for (int serverId : List.of(ABANDONED_ID, 0, 1)) {
            script.cluster.startServer(serverId);
            script.runFor(Duration.ofSeconds(5));
        }

        checkService(INTACT_IDS);
    }

    @Test
    @ExpectedToFail("A root log that continues the receiver's, with a higher epoch, equals a change that it has missed")
    void ignoresPlacementOfMemberOnVoterThatStoppedBeforeBranch() {
        startAbandonedMemberBesideVoterFromBeforeBranch();

        assertThat(script.cluster.findStatus(0).orElseThrow().placementEpoch()).isZero();
    }

    /** The placement stops replicas of server 0, but no group has committed a membership without that server. */
    @Test
    void keepsFilesOfReplicasThatAbandonedPlacementStops() {
        startAbandonedMemberBesideVoterFromBeforeBranch();
        script.runFor(Duration.ofSeconds(30));

        ServerStatus status = script.cluster.findStatus(0).orElseThrow();
        assertThat(status.placementEpoch()).isPositive();
        assertThat(status.replicas().stream().filter(replica -> replica.groupId() != ScriptedCluster.ROOT))
                .hasSizeLessThan(SHARD_COUNT);
        assertThat(listHistories(0)).hasSize(SHARD_COUNT);
    }

    /** Both histories begin with the same elections, so equal positions of their logs differ only in content. */
    @Test
    void servesNothingFromAbandonedDirectoryWithSameTerms() {
        String lostKey = script.findKey("lost", 0);
        abandonWritesWithSameTerms(List.of(lostKey), () -> writeToEveryShard(script, "new"))
                .run();
        checkDivergenceAfterStart(lostKey);
        script.getServer(ABANDONED_ID).crash();
        checkDivergenceAfterStart(lostKey);
    }

    /** The abandoned log is the longest, so its server would win the elections and append it to the others. */
    @Test
    void isolatesLongerAbandonedDirectoryThatStartsTogetherWithOthers() {
        List<String> lostKeys =
                IntStream.range(0, 60).mapToObj(index -> "lost" + index).toList();
        abandonWritesWithSameTerms(lostKeys, () -> writeToEveryShard(script, "new"))
                .run();
        INTACT_IDS.forEach(id -> script.getServer(id).crash());
        INTACT_IDS.forEach(script.cluster::startServer);
        checkDivergenceAfterStart(lostKeys.getFirst());
    }

    @Test
    void keepsIntactReplicasWhileComparisonIsDelayed() {
        upgradeBesideLongerAbandonedDirectory();

        assertThat(readAbsentNode("lost0").describeFailure()).contains("diverged", "other deltas");
        checkService(INTACT_IDS);
        for (int serverId : INTACT_IDS) {
            Components answer = script.client.retryCall(() -> script.sendFreshRead(serverId, "lost0"));
            assertThat(answer.nodes().getFirst().componentId()).isNull();
            assertThat(script.cluster.findStatus(serverId).orElseThrow().replicas())
                    .hasSize(SHARD_COUNT + 1)
                    .allSatisfy(replica -> assertThat(replica.version())
                            .isEqualTo(answer.stamp().version()));
        }
    }

    @Test
    void acceptsWritesAfterUpgradeBesideLongerAbandonedDirectory() {
        upgradeBesideLongerAbandonedDirectory();

        assertThat(script.client.waitForCall(script.sendEdge(0, "a", "b")).isSuccessful())
                .isTrue();
    }

    /** Server 1 confirms only a prefix of server 0's history, and can catch up only from that server. */
    @Test
    void servesAtDifferentVersionsBesideDivergedServer() {
        prepareUpgradeWithLaggingVoter(() -> writeToEveryShard(script, "new"));
        List.of(0, ABANDONED_ID).forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(2));
        script.cluster.startServer(1);
        script.runFor(Duration.ofSeconds(10));

        assertThat(readAbsentNode("lost0").describeFailure()).contains("diverged", "other deltas");
        checkLastHistory();
    }

    /** Server 1 has a prefix of both histories. The others need server 0's disk report, which precedes its checksums. */
    @Test
    void awaitsLoadingVoterAfterConfirmationOfCommonPrefix() {
        upgradeWithBlockedLabelLoad(Duration.ofSeconds(3));
        assertThat(readAbsentNode("lost0").isSuccessful()).isFalse();

        restartAbandonedServerEmpty();
        checkLastHistory();
    }

    @Test
    void servesNoAbandonedHistoryBesideLaggingAndStalledVoters() {
        upgradeWithBlockedLabelLoad(Duration.ofSeconds(10));

        restartAbandonedServerEmpty();
        checkLastHistory();
    }

    @Test
    @ExpectedToFail("Beside a dead voter, an abandoned history and its prefix equal two intact replicas")
    void servesNoAbandonedHistoryBesideLaggingAndDeadVoters() {
        prepareUpgradeWithLaggingVoter(() -> {});
        List.of(1, ABANDONED_ID).forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(20));

        readAbsentNode("lost0");
    }

    @Test
    void servesIntactHistoryAfterRebootOnceStalledVoterStops() {
        rebootBesideLaggingAndStalledVoters();
        script.getServer(2).crash();
        script.runFor(Duration.ofSeconds(20));

        checkLastHistory();
    }

    @Test
    @ExpectedToFail("only the stalled voter could show that the longer history is abandoned")
    void servesIntactHistoryAfterRebootBesideLaggingAndStalledVoters() {
        rebootBesideLaggingAndStalledVoters();
        script.runFor(Duration.ofSeconds(20));

        checkLastHistory();
    }

    private void rebootBesideLaggingAndStalledVoters() {
        writeToEveryShard(script, "kept");
        writeWithoutLaggingVoter();
        raiseAllTerms();
        FOUNDER_IDS.forEach(id -> script.getServer(id).losePower());
        script.getServer(2).getDisk().blockReads(path -> path.endsWith("/deltas"));
        FOUNDER_IDS.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(strings = {"stalled", "crashed", "unreachable"})
    void servesIntactHistoryBesideLaggingVoterAndVoterThatNeverAnswers(String fault) {
        writeToEveryShard(script, "kept");
        writeWithoutLaggingVoter();
        raiseAllTerms();
        script.getServer(2).getDisk().blockReads(path -> path.endsWith("/deltas"));
        FOUNDER_IDS.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(1));
        if (fault.equals("crashed")) {
            script.getServer(2).crash();
        } else if (fault.equals("unreachable")) {
            INTACT_IDS.forEach(id -> script.cluster.getNetwork().blockLink(id, 2));
        }
        script.runFor(Duration.ofSeconds(20));

        checkLastHistory();
    }

    private void upgradeWithBlockedLabelLoad(Duration blockedTime) {
        prepareUpgradeWithLaggingVoter(() -> {});
        FOUNDER_IDS.forEach(id -> script.getServer(id).losePower());
        List.of(1, ABANDONED_ID).forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(2));
        script.getServer(0).getDisk().blockReads(path -> path.endsWith("/deltas"));
        script.cluster.startServer(0);
        script.runFor(blockedTime);
        script.getServer(0).crash();
        script.getServer(0).getDisk().blockReads(_ -> false);
        script.cluster.startServer(0);
        script.runFor(Duration.ofSeconds(10));
        readAbsentNode("lost0");
    }

    /** Server 1 receives sharedWrites after the rollback, and no later write. All servers are stopped on return. */
    private void prepareUpgradeWithLaggingVoter(Runnable sharedWrites) {
        List<String> lostKeys =
                IntStream.range(0, 60).mapToObj(index -> "lost" + index).toList();
        abandonWritesWithSameTerms(lostKeys, () -> {
                    sharedWrites.run();
                    writeWithoutLaggingVoter();
                })
                .run();
        raiseAllTerms();
    }

    private void restartAbandonedServerEmpty() {
        script.getServer(ABANDONED_ID).losePower();
        script.getServer(ABANDONED_ID).getDisk().wipe();
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(10));
    }

    private void writeWithoutLaggingVoter() {
        script.runFor(Duration.ofSeconds(2));
        script.getServer(1).crash();
        script.runFor(Duration.ofSeconds(3));
        writeToEveryShard(script, "last");
        script.runFor(Duration.ofSeconds(2));
    }

    private void checkLastHistory() {
        for (int serverId : INTACT_IDS) {
            assertThat(script.readNode(serverId, script.findKey("last", 0)).componentId())
                    .isNotNull();
            assertThat(script.readNode(serverId, "lost0").componentId()).isNull();
        }
        script.writeEdge(0, "a", "b");
    }

    private void raiseAllTerms() {
        FOUNDER_IDS.forEach(id -> script.getServer(id).crash());
        FOUNDER_IDS.forEach(this::raiseTerms);
    }

    /** Forcing raises the terms as an upgrade does. No other server may be running. */
    private void raiseTerms(int serverId) {
        script.cluster.startServer(serverId);
        script.runFor(Duration.ofSeconds(1));
        ForcedVerificationTest.forceServer(script, serverId);
        script.runFor(Duration.ofSeconds(1));
        script.getServer(serverId).crash();
    }

    /** The dropped queries stand for labels that load slowly. */
    private void upgradeBesideLongerAbandonedDirectory() {
        List<String> lostKeys =
                IntStream.range(0, 60).mapToObj(index -> "lost" + index).toList();
        abandonWritesWithSameTerms(lostKeys, () -> writeToEveryShard(script, "new"))
                .run();
        INTACT_IDS.forEach(id -> script.getServer(id).crash());
        raiseTerms(ABANDONED_ID);

        script.cluster
                .getNetwork()
                .setFilter((senderId, _, frame) -> senderId != ABANDONED_ID || !hasComparison(frame));
        FOUNDER_IDS.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(5));
        script.cluster.getNetwork().setFilter((_, _, _) -> true);
        script.runFor(Duration.ofSeconds(10));
    }

    @Test
    void servesNothingFromAbandonedDirectoryWithSameLastBlocks() {
        String lostKey = script.findKey("lost", 0);
        String commonKey = script.findKey("both", 0);
        abandonWritesWithSameTerms(
                        List.of(lostKey, commonKey), () -> writeEdges(List.of(script.findKey("new", 0), commonKey)))
                .run();
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(10));

        assertThat(readAbsentNode(lostKey).describeFailure()).contains("diverged", "other deltas");
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "only the histories show that logs with equal terms differ")
    void servesNothingFromAbandonedDirectoryWithoutHistory() {
        String lostKey = script.findKey("lost", 0);
        abandonWritesWithSameTerms(List.of(lostKey), () -> writeEdges(List.of(script.findKey("new", 0))))
                .run();
        listHistories(ABANDONED_ID)
                .forEach(new DiskEditor(script.getServer(ABANDONED_ID).getDisk())::deleteFile);
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(10));

        var export = new ChunkedExport(script.client, ABANDONED_ID, 0, ReadMode.FRESH);
        export.waitForLastCall();
        assertThat(export.getAnswer().edges())
                .extracting(stored -> stored.edge().source())
                .doesNotContain(lostKey);
    }

    private static boolean hasComparison(byte[] frame) {
        var reader = new ByteReader(frame);
        reader.readByte(); // The wire version.
        while (reader.hasRemaining()) {
            if (MessageCodec.decode(reader, Message.class) instanceof ComparisonMessage) {
                return true;
            }
        }
        return false;
    }

    private Runnable abandonWritesWithSameTerms(List<String> lostKeys, Runnable newHistory) {
        return abandonHistory(
                () -> {
                    restartFounders();
                    writeEdges(lostKeys);
                },
                newHistory);
    }

    private void restartFounders() {
        FOUNDER_IDS.forEach(id -> script.getServer(id).crash());
        FOUNDER_IDS.forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
    }

    /** Uses its own client, so that the script's history has no write that is rolled back. */
    private void writeEdges(List<String> keys) {
        var client = new RecordingClient(script.cluster);
        keys.forEach(key -> client.retryCall(() ->
                client.writeEdges(0, List.of(new TextEdge(key, "target", "link")), List.of(), DEFAULT_TIMEOUT_MILLIS)));
    }

    /** Reads key through the abandoned server, which must refuse or find no node. */
    private Call<Components> readAbsentNode(String key) {
        Call<Components> read = script.client.waitForCall(script.sendFreshRead(ABANDONED_ID, key));
        assertThat(read.isSuccessful() ? read.getResult().nodes().getFirst().componentId() : null)
                .isNull();
        return read;
    }

    private void checkDivergenceAfterStart(String lostKey) {
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(10));

        assertThat(readAbsentNode(lostKey).describeFailure()).contains("UNAVAILABLE", "diverged", "other deltas");
        assertThat(listHistories(ABANDONED_ID)).hasSize(SHARD_COUNT);
        checkService(INTACT_IDS);
    }

    private void startAbandonedMemberWhileRootIsDown(Runnable abandonedDirectory) {
        abandonedDirectory.run();
        script.getServer(1).crash();
        script.runFor(Duration.ofSeconds(5));
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(5));
    }

    private void startAbandonedMemberBesideVoterFromBeforeBranch() {
        Runnable directoryBeforeBranch = script.getServer(0).createRollback();
        abandonHistory(() -> addServers(1)).run();
        script.getServer(1).crash();
        directoryBeforeBranch.run();
        List.of(0, ABANDONED_ID).forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(5));
    }

    private List<String> listHistories(int serverId) {
        return AbandonedHistoryTest.listHistories(script, serverId);
    }

    private void addServers(int serverCount) {
        IntStream.range(3, 3 + serverCount).forEach(script::addServer);
        script.runFor(Duration.ofSeconds(2));
        IntStream.range(3, 3 + serverCount).forEach(script.cluster::retireServer);
    }

    private Runnable abandonHistory(Runnable history) {
        return abandonHistory(history, () -> writeToEveryShard(script, "new"));
    }

    /** Runs history, rolls the founders back, and runs newHistory. Returns the task that restores the abandoned directory. */
    private Runnable abandonHistory(Runnable history, Runnable newHistory) {
        writeToEveryShard(script, "kept");
        script.runFor(Duration.ofSeconds(2));
        List<Runnable> rollbacks = FOUNDER_IDS.stream()
                .map(id -> script.getServer(id).createRollback())
                .toList();
        history.run();
        script.runFor(Duration.ofSeconds(2));
        Runnable abandonedDirectory = script.getServer(ABANDONED_ID).createRollback();
        rollbacks.forEach(Runnable::run);
        FOUNDER_IDS.forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        newHistory.run();
        script.runFor(Duration.ofSeconds(2));
        return () -> {
            abandonedDirectory.run();
            script.getServer(ABANDONED_ID).losePower();
            script.runFor(Duration.ofSeconds(3));
        };
    }

    private void checkService(List<Integer> serverIds) {
        script.runFor(Duration.ofSeconds(10));
        for (int serverId : serverIds) {
            assertThat(script.cluster.findStatus(serverId).orElseThrow().placementEpoch())
                    .isZero();
            assertThat(script.readNode(serverId, "target").size()).isEqualTo(2 * SHARD_COUNT + 1);
        }
    }
}
