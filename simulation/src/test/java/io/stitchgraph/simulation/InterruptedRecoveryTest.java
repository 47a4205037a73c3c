package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RestoredDisksTest.writeToEveryShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.replication.Recovery;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A power loss during a recovery must not block the next one. */
class InterruptedRecoveryTest {
    private static final List<Integer> SERVER_IDS = List.of(3, 4, 5, 6);

    static IntStream listDelays() {
        return IntStream.of(0, 10, 30, 100, 300, 600, 1000);
    }

    /** A new replica knows only the founding voters, which have all been removed. */
    @ParameterizedTest
    @MethodSource("listDelays")
    void recoversFromTwoPowerLossesDuringMove(int delayMillis) {
        var script = new ScriptedCluster(delayMillis, 3, 6);
        writeToEveryShard(script, "kept");
        for (int founderId = 0; founderId < 3; founderId++) {
            script.addServer(founderId + 3);
        }
        for (int founderId : List.of(0, 1, 2)) {
            script.client.retryCall(
                    () -> script.client.changePlacement(3, new PlacementChange.RemoveServer(founderId)));
            script.cluster.retireServer(founderId);
            script.cluster.waitUntilReady();
        }
        script.cluster.startServer(6);
        script.client.retryCall(
                () -> script.client.changePlacement(3, new PlacementChange.AddServer(GraphCluster.createAddress(6))));
        script.runFor(Duration.ofMillis(delayMillis));

        restartAfterPowerLoss(script);
        assertThat(script.cluster.getScheduler().runUntil(() -> hasRaisedTerm(script), Duration.ofSeconds(30)))
                .isTrue();
        script.runFor(Duration.ofMillis(10));
        restartAfterPowerLoss(script);

        script.recoverAndAudit();
        assertThat(script.readNode(6, "target").size()).isEqualTo(7);
    }

    private static void restartAfterPowerLoss(ScriptedCluster script) {
        SERVER_IDS.forEach(id -> script.getServer(id).losePower());
        SERVER_IDS.forEach(script.cluster::startServer);
    }

    private static boolean hasRaisedTerm(ScriptedCluster script) {
        return script.cluster.getStatuses().stream()
                .flatMap(status -> status.replicas().stream())
                .anyMatch(replica -> replica.term() >= Recovery.WITHOUT_MAJORITY.raiseTerm(0));
    }
}
