package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** SIGTERM for real server processes. */
@Timeout(300)
class DrainIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path path;

    @AfterEach
    void deleteCluster() throws Exception {
        LocalCluster.open(path).delete();
    }

    @Test
    void rootLeaderHandsOverAndItsPeersThenBlockRestarts() throws Exception {
        LocalCluster cluster = LocalCluster.start(path, 3, 3, TestPorts.reserveRange());
        int leaderId;
        try (var client = createClient(cluster, 0)) {
            client.writeEdges(List.of(new Edge("user:1", "card:1")));
            leaderId = client.getStatus().root().leader();
        }
        runCommand("cluster", "stop", "--directory", path, "--server", leaderId);
        assertThat(readLog(leaderId))
                .containsPattern(
                        "(?s)draining.*groupId=4096 has leaderId=[^%d].*handoverState=COMPLETE".formatted(leaderId))
                .doesNotContain("cut off");

        int otherId = (leaderId + 1) % 3;
        try (var client = createClient(cluster, otherId)) {
            assertThat(client.readConnected("user:1", "card:1", ReadMode.FRESH).connected())
                    .isTrue();
        }
        assertThat(fetchProbeStatus(cluster, otherId, "ready")).isEqualTo(200);
        assertThat(fetchProbeStatus(cluster, otherId, "restartable")).isEqualTo(503);
        cluster.startServers(LocalCluster.DEFAULT_START_TIMEOUT);
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1), () -> fetchProbeStatus(cluster, otherId, "restartable") == 200))
                .isTrue();
    }

    @Test
    void singleServerWaitsForNoSuccessor() throws Exception {
        LocalCluster cluster = LocalCluster.start(path, 1, 1, TestPorts.reserveRange());
        ProcessHandle process = ProcessHandle.of(cluster.getPid(0)).orElseThrow();
        process.destroy();
        process.onExit().join();
        assertThat(readLog(0)).contains("handoverState=NO_SUCCESSOR");
    }

    @Test
    void keepsPortOpenForDrainMillisDespitePausesInRequests() throws Exception {
        ProcessBuilder start = Commands.prepareMinimumHeapCluster(path, 3, 3, TestPorts.reserveRange());
        start.environment().merge("STITCHGRAPH_SERVER_JAVA_OPTS", " -Dstitchgraph.drainMillis=8000", String::concat);
        Commands.runProcess(start, 0);
        LocalCluster cluster = LocalCluster.open(path);
        ProcessHandle process = ProcessHandle.of(cluster.getPid(0)).orElseThrow();

        process.destroy();
        Thread.sleep(4500);

        assertThat(fetchProbeStatus(cluster, 0, "ready")).isEqualTo(503);
        try (var client =
                new StitchgraphClient(new ClientOptions(cluster.getUrls().subList(0, 1)).setHttpOnly(true))) {
            assertThat(client.writeEdges(List.of(new Edge("user:1", "card:1")))).isPositive();
        }
        process.onExit().join();
        assertThat(readLog(0)).contains("handoverState=COMPLETE");
    }

    private static StitchgraphClient createClient(LocalCluster cluster, int serverId) {
        return new StitchgraphClient(new ClientOptions(List.of(cluster.getUrls().get(serverId))));
    }

    private static int fetchProbeStatus(LocalCluster cluster, int serverId, String probe) throws IOException {
        var connection = (HttpURLConnection) cluster.getUrls()
                .get(serverId)
                .resolve("/health/" + probe)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        try {
            return connection.getResponseCode();
        } finally {
            connection.disconnect();
        }
    }

    private String readLog(int serverId) throws IOException {
        return Files.readString(path.resolve("server-" + serverId).resolve("server.log"));
    }
}
