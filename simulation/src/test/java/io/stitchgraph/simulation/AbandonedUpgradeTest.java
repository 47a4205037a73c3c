package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.RestoredDisksTest.copyDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.restoreDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.writeToEveryShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A rollback of all disks together with their markers begins a second history without a recovery. A directory of the first
 * then returns. {@link MigrationTest} has the same directories at an upgrade.
 */
class AbandonedUpgradeTest {
    private static final int SHARD_COUNT = 6;
    private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);
    private static final List<Integer> INTACT_IDS = List.of(0, 1);
    private static final int ABANDONED_ID = 2;

    private ScriptedCluster script = new ScriptedCluster(1, 3, SHARD_COUNT);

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

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "A root log that continues the receiver's, with a higher epoch, equals a change that it has missed")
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
        // Whether the positions are equal depends on the order of events.
        for (int seed = 1; seed <= 8; seed++) {
            script = new ScriptedCluster(seed, 3, SHARD_COUNT);
            String lostKey = script.findKey("lost", 0);
            abandonWritesWithSameTerms(List.of(lostKey), () -> writeToEveryShard(script, "new"))
                    .run();
            script.cluster.startServer(ABANDONED_ID);
            script.runFor(Duration.ofSeconds(10));

            readAbsentNode(lostKey);
        }
    }

    /** From 400 writes up, the longer history's checkpoints have replaced the entries at which the shorter one ends. */
    @ParameterizedTest
    @CsvSource({"6, 6", "4, 12", "12, 4", "3, 400", "400, 3"})
    void isolatesAbandonedDirectory(int abandonedCount, int keptCount) {
        for (int seed = 1; seed <= 4; seed++) {
            script = new ScriptedCluster(seed, 3, 1);
            List<String> keptKeys = createKeys("new", keptCount);
            abandonWritesWithSameTerms(createKeys("lost", abandonedCount), () -> writeEdges(keptKeys))
                    .run();
            if (seed % 2 == 0) {
                INTACT_IDS.forEach(id -> script.getServer(id).crash());
            }
            FOUNDER_IDS.forEach(script.cluster::startServer);
            for (int readIndex = 0; readIndex < 20; readIndex++) {
                script.runFor(Duration.ofMillis(readIndex * 10L));
                readAbsentNode("lost0");
            }
            script.runFor(Duration.ofSeconds(10));

            assertThat(script.cluster.findStatus(ABANDONED_ID).orElseThrow().ready())
                    .isFalse();
            for (int serverId : INTACT_IDS) {
                assertThat(script.readNode(serverId, "target").size()).isEqualTo(keptCount + 2);
                assertThat(script.readNode(serverId, keptKeys.getLast()).componentId())
                        .isNotNull();
            }
            script.writeEdge(0, "a", "b");
        }
    }

    /** The edges join nothing new, so both histories have the same labels, and only their logs differ. */
    @Test
    void isolatesAbandonedDirectoryWithSameLabels() {
        script = new ScriptedCluster(1, 3, 1);
        writeEdges(List.of("a", "b", "c"));
        Consumer<String> linkToA = key -> {
            var client = new RecordingClient(script.cluster);
            client.retryCall(() ->
                    client.writeEdges(0, List.of(new TextEdge("a", key, "link")), List.of(), DEFAULT_TIMEOUT_MILLIS));
        };
        abandonHistory(
                        () -> {
                            restartFounders();
                            linkToA.accept("b");
                        },
                        () -> linkToA.accept("c"))
                .run();
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(10));

        assertThat(script.cluster.findStatus(ABANDONED_ID).orElseThrow().replicas())
                .filteredOn(replica -> replica.groupId() == 0)
                .singleElement()
                .satisfies(replica -> assertThat(replica.waitReason()).startsWith("diverged"));
    }

    /** Release 0.6.0 could not read such a position after a rollback. */
    @Test
    void beginsChecksumsWithTheFirstWriteAfterTheFinalization() {
        script = ScriptedCluster.createBeforeFinalization(1, 3, 1);
        Supplier<List<Integer>> checksums = () -> FOUNDER_IDS.stream()
                .map(id -> script.getReplica(id, 0)
                        .getReplica()
                        .getLogTail()
                        .last()
                        .checksum())
                .distinct()
                .toList();
        writeEdges(List.of("before"));
        assertThat(checksums.get()).containsExactly(LogPosition.NO_CHECKSUM);

        script.finalizeUpgrade();
        script.runFor(Duration.ofSeconds(2));
        writeEdges(List.of("after"));
        script.runFor(Duration.ofSeconds(2));

        assertThat(checksums.get()).hasSize(1).doesNotContain(LogPosition.NO_CHECKSUM);
    }

    private static List<String> createKeys(String prefix, int keyCount) {
        return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
    }

    @Test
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
