package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Every replica of a cluster's only shard gets the delta history of another cluster. Equal cluster ids stand for the
 * unbound files of release 0.3.0, and a power loss raises the terms as the upgrade does.
 */
class ForeignHistoryTest {
    private static final String PATH = "history/0/deltas";
    private static final List<String> OWN_KEYS = List.of("own", "both");

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void servesNothingFromHistoryOfAnotherCluster(int serverCount) {
        ScriptedCluster script = createCluster(serverCount, OWN_KEYS);
        ScriptedCluster other = createCluster(1, List.of("foreign", "both"));
        for (int startCount = 0; startCount < 2; startCount++) {
            restartWithHistory(script, other);
            checkRefusal(script);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void servesHistoryThatMatchesStoredEdges(int serverCount) {
        ScriptedCluster script = createCluster(serverCount, OWN_KEYS);
        restartWithHistory(script, createCluster(1, OWN_KEYS));
        assertThat(script.readNode(0, "own").size()).isEqualTo(3);
        script.recoverAndAudit();
    }

    @Test
    @ExpectedToFail("The labels are only required to connect a sample of the stored edges")
    void servesNothingFromForeignHistoryThatHasSampledEdges() {
        var other = new ScriptedCluster(1, 1, 1);
        List<History.TextEdge> edges = List.of(
                new History.TextEdge("own", "target", "link"), new History.TextEdge("foreign", "target", "link"));
        other.client.retryCall(() -> other.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        other.runFor(Duration.ofSeconds(5));
        ScriptedCluster script = createCluster(1, List.of("own"));
        restartWithHistory(script, other);
        checkRefusal(script);
    }

    private static ScriptedCluster createCluster(int serverCount, List<String> keys) {
        var script = new ScriptedCluster(1, serverCount, 1);
        keys.forEach(key -> script.writeEdge(0, key, "target"));
        script.runFor(Duration.ofSeconds(5));
        return script;
    }

    private static void restartWithHistory(ScriptedCluster script, ScriptedCluster source) {
        byte[] history = new DiskEditor(source.getServer(0).getDisk()).readFile(PATH);
        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).losePower();
            new DiskEditor(script.getServer(serverId).getDisk()).writeFile(PATH, history);
        }
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(15));
    }

    private static void checkRefusal(ScriptedCluster script) {
        for (int serverId : script.cluster.getServerIds()) {
            for (ReadMode mode : List.of(new ReadMode.Fresh(), new ReadMode.Pinned(1))) {
                var read = script.client.waitForCall(
                        script.client.readComponents(serverId, List.of("foreign"), mode, DEFAULT_TIMEOUT_MILLIS));
                assertThat(read.isSuccessful())
                        .as("serverId=%d, mode=%s", serverId, mode)
                        .isFalse();
            }
        }
        assertThat(script.cluster.getServerIds())
                .anySatisfy(id -> assertThat(script.client
                                .waitForCall(script.sendFreshRead(id, "own"))
                                .describeFailure())
                        .contains("diverged: file " + PATH));
    }
}
