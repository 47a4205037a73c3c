package io.stitchgraph.simulation;

import static io.stitchgraph.protocol.api.ServerStatus.State.DOWN;
import static io.stitchgraph.protocol.api.ServerStatus.State.UNKNOWN;
import static io.stitchgraph.protocol.api.ServerStatus.State.UP;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.api.ServerStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state of each server in the status. With 30 servers, server 0 is a relay and server 29 leads the root. */
class ServerStateTest {
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 2", "6, 0", "6, 5", "30, 0", "30, 3", "30, 29"})
    void reportsHungServerAsDownAndNoOther(int serverCount, int hungId) {
        var script = new ScriptedCluster(1, serverCount, 4);
        script.runFor(Duration.ofSeconds(5));
        script.getServer(hungId).pause();

        for (int millis = 100; millis <= 8000; millis += 100) {
            script.runFor(Duration.ofMillis(100));
            for (ServerStatus status : script.cluster.getStatuses()) {
                assertThat(listIds(status, DOWN)).isSubsetOf(millis < 2000 ? List.of() : List.of(hungId));
                if (millis >= 4500) {
                    assertThat(listIds(status, DOWN)).containsExactly(hungId);
                    assertThat(listIds(status, UNKNOWN)).isEmpty();
                }
            }
        }

        script.getServer(hungId).resume();
        for (int step = 0; step < 20; step++) {
            script.runFor(Duration.ofMillis(100));
            script.cluster
                    .getStatuses()
                    .forEach(status -> assertThat(listIds(status, DOWN)).isSubsetOf(hungId));
        }
        script.cluster
                .getStatuses()
                .forEach(status -> assertThat(listIds(status, UP)).hasSize(serverCount));
    }

    @Test
    void reportsOthersAsUnknownOnServerThatIsCutOff() {
        var script = new ScriptedCluster(2, 6, 4);
        int leaderId = script.getLeaderId(ROOT);
        script.cluster.getNetwork().isolateServer(leaderId);
        script.runFor(Duration.ofSeconds(4));

        for (ServerStatus status : script.cluster.getStatuses()) {
            if (status.serverId() == leaderId) {
                assertThat(listIds(status, UP)).containsExactly(leaderId);
                assertThat(listIds(status, UNKNOWN)).hasSize(5);
            } else {
                assertThat(listIds(status, DOWN)).containsExactly(leaderId);
            }
        }
    }

    @Test
    void keepsServerDownAcrossChangeOfRootLeader() {
        var script = new ScriptedCluster(3, 6, 4);
        int deadId = script.findServerOutside(ROOT);
        script.getServer(deadId).losePower();
        script.runFor(Duration.ofSeconds(5));
        script.getServer(script.getLeaderId(ROOT)).losePower();

        for (int step = 0; step < 50; step++) {
            script.runFor(Duration.ofMillis(100));
            script.cluster
                    .getStatuses()
                    .forEach(status -> assertThat(listIds(status, UP)).doesNotContain(deadId));
        }
    }

    @Test
    void reportsDeadServersWhileRootHasNoMajority() {
        var script = new ScriptedCluster(4, 9, 4);
        List<Integer> deadIds = script.getReplicaIds(ROOT).subList(0, 3);
        deadIds.forEach(id -> script.getServer(id).losePower());
        script.runFor(Duration.ofSeconds(5));

        assertThat(script.cluster.getStatuses()).hasSize(6).allSatisfy(status -> {
            assertThat(listIds(status, DOWN)).containsExactlyInAnyOrderElementsOf(deadIds);
            assertThat(listIds(status, UP)).hasSize(6);
        });
    }

    private static List<Integer> listIds(ServerStatus status, State state) {
        return status.serverStates().entrySet().stream()
                .filter(entry -> entry.getValue() == state)
                .map(Map.Entry::getKey)
                .toList();
    }
}
