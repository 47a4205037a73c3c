package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.RestoredDisksTest.copyDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.restoreDisks;
import static io.stitchgraph.simulation.RestoredDisksTest.writeToEveryShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.simulation.History.TextEdge;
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
    void joinsNoLineageOfAbandonedDirectory(boolean startsTogether) {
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

    @Test
    void ignoresPlacementOfMemberWhileRootServes() {
        abandonHistory(() -> addServers(1)).run();
        script.cluster.startServer(ABANDONED_ID);

        checkService(INTACT_IDS);
    }

    @Test
    @ExpectedToFail("Without a root, a member's higher epoch equals a placement that the others have missed")
    void ignoresPlacementOfMemberWhileRootIsDown() {
        abandonHistory(() -> addServers(1)).run();
        script.getServer(1).crash();
        script.runFor(Duration.ofSeconds(5));
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(5));

        assertThat(script.cluster.findStatus(0).orElseThrow().placementEpoch()).isZero();
    }

    /** Both histories begin with the same elections, so equal positions of their logs differ only in content. */
    @Test
    @ExpectedToFail(
            "Two upgrades to 0.4.0 share their lineage and their terms, and positions have no checksum of the log")
    void servesNothingFromAbandonedDirectoryWithSameTerms() {
        String lostKey = script.findKey("lost", 0);
        abandonHistory(() -> {
                    FOUNDER_IDS.forEach(id -> script.getServer(id).crash());
                    FOUNDER_IDS.forEach(script.cluster::startServer);
                    script.cluster.waitUntilReady();
                    var client = new RecordingClient(script.cluster);
                    client.retryCall(() -> client.writeEdges(
                            0, List.of(new TextEdge(lostKey, "target", "link")), List.of(), DEFAULT_TIMEOUT_MILLIS));
                })
                .run();
        script.cluster.startServer(ABANDONED_ID);
        script.runFor(Duration.ofSeconds(10));

        Call<Components> read = script.client.waitForCall(script.sendFreshRead(ABANDONED_ID, lostKey));
        assertThat(read.isSuccessful() ? read.getResult().nodes().getFirst().componentId() : null)
                .isNull();
    }

    private void addServers(int serverCount) {
        IntStream.range(3, 3 + serverCount).forEach(script::addServer);
        script.runFor(Duration.ofSeconds(2));
        IntStream.range(3, 3 + serverCount).forEach(script.cluster::retireServer);
    }

    /** Runs history, rolls the founders back, and writes. Returns the task that puts the abandoned directory in place. */
    private Runnable abandonHistory(Runnable history) {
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
        writeToEveryShard(script, "new");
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
