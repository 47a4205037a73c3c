package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An id or a version never comes back with another meaning. */
class ComponentIdTest {
    private static final int COMPONENT_COUNT = 10;

    @Test
    void differsBetweenClustersWithSameLabels() {
        List<String> firstIds = listIds(writeComponents(new ScriptedCluster(1, 3, 1), "first"));
        List<String> secondIds = listIds(writeComponents(new ScriptedCluster(2, 3, 1), "second"));

        assertThat(firstIds).doesNotHaveDuplicates().doesNotContainAnyElementsOf(secondIds);
    }

    /** The second cluster has the configuration of the first, and more versions. */
    @ParameterizedTest
    @ValueSource(ints = {0, -60, 200})
    void refusesVersionsOfClusterThatItReplaces(int clockErrorYears) {
        var script = new ScriptedCluster(1, 3, 2);
        List<Components> earlierWrites = writeComponents(script, "earlier");
        var rebuilt = new GraphCluster(2, script.cluster.getSettings());
        Duration clockError = Duration.ofDays(365L * clockErrorYears).plusMinutes(1);
        rebuilt.getServerIds().forEach(id -> rebuilt.getServer(id).setWallClockError(clockError));
        rebuilt.waitUntilReady();
        var client = new RecordingClient(rebuilt);
        for (int index = 0; index < 10 * COMPONENT_COUNT; index++) {
            List<History.TextEdge> edges = List.of(new History.TextEdge("later:" + index, "target", "link"));
            client.retryCall(() -> client.writeEdges(0, edges, List.of(), 5000));
        }

        assertThat(client.getObservedVersion()).isLessThan(1L << 53);
        for (Components write : earlierWrites) {
            var mode = new ReadMode.Pinned(write.stamp().version());
            assertThat(client.waitForCall(client.readComponents(0, List.of("earlier:0"), mode, 5000))
                            .describeFailure())
                    .contains("INVALID_ARGUMENT");
        }
    }

    /** One backup is forced three times, so each history but the first has a gap at the same position. */
    @ParameterizedTest
    @ValueSource(ints = {0, -60, 200})
    void neverReusesIdsOrVersionsOfLostHistories(int clockErrorYears) {
        var script = new ScriptedCluster(1, 3, 2);
        List<Components> kept = writeComponents(script, "kept");
        script.runFor(Duration.ofSeconds(2));
        script.getServer(2).crash();
        SimulatedDisk.Snapshot backup = script.getServer(2).getDisk().takeSnapshot();
        List<Components> lost = new ArrayList<>(writeComponents(script, "lost"));
        for (int round = 0; round < 3; round++) {
            forceBackup(script, backup, Duration.ofDays(365L * clockErrorYears));
            List<Components> current = writeComponents(script, "round" + round);

            assertThat(listIds(current)).doesNotContainAnyElementsOf(listIds(lost));
            assertThat(current.getLast().stamp().version()).isLessThan(1L << 53);
            var client = new RecordingClient(script.cluster);
            for (int index = 0; index < COMPONENT_COUNT; index++) {
                List<String> keys = List.of("kept:" + index);
                Components read = client.retryCall(() -> client.readComponents(1, keys, ReadMode.FRESH, 5000));
                assertThat(listIds(List.of(read))).isEqualTo(listIds(List.of(kept.get(index))));
            }
            // This client has seen no version, so it does not report the refusal of an earlier one.
            var newClient = new RecordingClient(script.cluster);
            for (Components write : lost) {
                var mode = new ReadMode.Pinned(write.stamp().version());
                assertThat(newClient
                                .waitForCall(newClient.readComponents(0, List.of("a"), mode, 5000))
                                .describeFailure())
                        .contains("INVALID_ARGUMENT");
            }
            lost.addAll(current);
        }
    }

    /** The second history has no trace of the first, and its clock puts its versions below those of the first. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "only the clock orders the gaps of two histories")
    void skipsVersionsOfLostHistoryAfterClockHasGoneBack() {
        checkVersionsAfterClockHasGoneBack(Duration.ofHours(1));
    }

    @Test
    void skipsVersionsOfLostHistoryAfterClockHasGoneBackBeforeFirstVersion() {
        checkVersionsAfterClockHasGoneBack(Duration.ZERO);
    }

    private static void checkVersionsAfterClockHasGoneBack(Duration lostClockError) {
        var script = new ScriptedCluster(1, 3, 2);
        writeComponents(script, "kept");
        script.runFor(Duration.ofSeconds(2));
        script.getServer(2).crash();
        SimulatedDisk.Snapshot backup = script.getServer(2).getDisk().takeSnapshot();
        forceBackup(script, backup, lostClockError);
        long lostVersion = writeComponents(script, "lost").getLast().stamp().version();

        forceBackup(script, backup, lostClockError.minusHours(1));

        assertThat(writeComponents(script, "new").getFirst().stamp().version()).isGreaterThan(lostVersion);
    }

    private static void forceBackup(ScriptedCluster script, SimulatedDisk.Snapshot backup, Duration clockError) {
        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).losePower();
            script.getServer(serverId).getDisk().wipe();
            script.getServer(serverId).setWallClockError(clockError);
        }
        script.getServer(2).getDisk().restoreSnapshot(backup);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(2));
        for (int serverId : List.of(2, 0)) {
            GraphCluster.Incarnation incarnation = script.cluster.getIncarnation(serverId);
            incarnation.getLoop().execute(() -> incarnation.getService().forceVerification());
            script.runFor(Duration.ofSeconds(1));
        }
        script.cluster.waitUntilReady();
    }

    /** Uses a new client, because the script's own one reports a lost write as a violation. */
    private static List<Components> writeComponents(ScriptedCluster script, String type) {
        var client = new RecordingClient(script.cluster);
        List<Components> results = new ArrayList<>();
        for (int index = 0; index < COMPONENT_COUNT; index++) {
            String key = type + ":" + index;
            var edges = List.of(new History.TextEdge(key, key + "-card", "link"));
            results.add(client.retryCall(() -> client.writeEdges(0, edges, List.of(key), 5000)));
        }
        return results;
    }

    private static List<String> listIds(List<Components> results) {
        return results.stream()
                .map(result -> result.nodes().getFirst().componentId())
                .toList();
    }
}
