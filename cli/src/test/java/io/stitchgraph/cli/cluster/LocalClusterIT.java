package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runFailingCommand;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The cluster commands with real server processes. The graph is a chain that grows by one edge at a time. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalClusterIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path path;

    /** The version that acknowledged each edge of the chain. */
    private final List<Long> versions = new ArrayList<>();

    @AfterEach
    void stopCluster() {
        if (Files.exists(path.resolve("cluster.json"))) {
            runCommand("cluster", "stop", "--directory", path);
        }
    }

    @Test
    void keepsEveryVersionAfterKillAndAfterReboot() throws Exception {
        startCluster(3);
        extendChain();
        for (JsonNode server : readManifest()) {
            ProcessHandle process = ProcessHandle.of(server.get("pid").asLong()).orElseThrow();
            assertThat(process.info().command().orElseThrow()).endsWith("/java");
            process.destroyForcibly();
            process.onExit().join();
        }
        runCommand("cluster", "start", "--directory", path);
        extendChain();

        runProcess(
                new ProcessBuilder(
                        "sh", "-c", "kill -STOP " + readManifest().get(0).get("pid")),
                0);
        stopCluster();
        assertThat(readManifest().findValues("pid")).hasSize(3).allMatch(JsonNode::isNull);
        for (ServerConfig config : new ClusterDirectory(path).readConfigs()) {
            Files.deleteIfExists(SharedMemoryMarker.getPath(
                    config.clusterId(), config.server().id()));
        }
        runCommand("cluster", "start", "--directory", path);
        extendChain();
    }

    /** The other tests see 2 processors. With 4 each, servers have HTTP threads, busy polling and a warm-up. */
    @Test
    void keepsEveryVersionAfterKillWithOptionsForTwelveProcessors() throws Exception {
        ProcessBuilder start =
                Commands.prepareCluster(path, 3, 3, TestPorts.reserveRange(), List.of("-XX:ActiveProcessorCount=12"));
        runProcess(start, 0);
        extendChain();
        for (JsonNode server : readManifest()) {
            ProcessHandle process = ProcessHandle.of(server.get("pid").asLong()).orElseThrow();
            assertThat(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")))
                    .contains("-XX:ActiveProcessorCount=4");
            process.destroyForcibly();
            process.onExit().join();
        }
        runProcess(start, 0);
        extendChain();
    }

    @Test
    void rebuildsEmptiedServerFromItsPeers() throws Exception {
        startCluster(3);
        extendChain();
        assertThat(path.resolve("server-0/server-0.founding")).doesNotExist();
        runCommand("cluster", "stop", "--directory", path, "--server", 0);
        FileDirectory.open(path.resolve("server-0")).deleteEntry("data");
        runCommand("cluster", "start", "--directory", path, "--server", 0);
        runCommand("cluster", "start", "--directory", path);
        runCommand("cluster", "stop", "--directory", path, "--server", 1);
        extendChain();
    }

    @Test
    void reportsHungServerThatWasAlreadyRunning() throws Exception {
        startCluster(3);
        runCommand("cluster", "stop", "--directory", path, "--server", 2);
        runProcess(
                new ProcessBuilder(
                        "sh", "-c", "kill -STOP " + readManifest().get(0).get("pid")),
                0);

        assertThat(runFailingCommand("cluster", "start", "--directory", path, "--timeout-seconds", 5))
                .contains("server 0 is not ready");
    }

    @Test
    void replacesDeadServer() throws Exception {
        startCluster(3);
        extendChain();
        runCommand("cluster", "stop", "--directory", path, "--server", 2);
        assertThat(runCommand("cluster", "add-server", "--directory", path)).contains("Server 3");
        String url = readManifest().get(0).get("url").asText();
        runCommand("cluster", "remove-server", "--url", url, "--id", 2, "--directory", path);
        assertThat(readManifest().findValuesAsText("id")).containsExactly("0", "1", "3");
        assertThat(runFailingCommand("cluster", "start", "--directory", path, "--server", 2))
                .contains("config.json.removed");
        try (var client = StitchgraphClient.create(url)) {
            assertThat(client.getStatus().shards())
                    .extracting(ClusterStatus.Group::replicas)
                    .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder(0, 1, 3));
        }
        runCommand("cluster", "start", "--directory", path);
        runCommand("cluster", "stop", "--directory", path, "--server", 0);
        extendChain();
    }

    @Test
    void refusesRemovedServersWhetherLiveOrDown() throws Exception {
        startCluster(5);
        extendChain();
        List<URI> urls = LocalCluster.open(path).getUrls();
        runCommand("cluster", "remove-server", "--url", urls.get(4), "--id", 4);
        runCommand("cluster", "stop", "--directory", path, "--server", 3);
        runCommand("cluster", "remove-server", "--url", urls.getFirst(), "--id", 3);
        runCommand("cluster", "start", "--directory", path, "--server", 3);
        for (int serverId : List.of(3, 4)) {
            Path log = path.resolve("server-" + serverId + "/server.log");
            String reason = "server " + serverId + " was removed";
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1), () -> Files.readString(log).contains(reason)))
                    .isTrue();
            try (var client = new StitchgraphClient(new ClientOptions(List.of(urls.get(serverId))).setMaxAttempts(1))) {
                assertThatThrownBy(() -> client.readComponent("node:0", ReadMode.pinned(versions.getFirst())))
                        .hasMessageContaining(reason);
                assertThatThrownBy(() -> client.writeBans(List.of("node:0"), false))
                        .hasMessageContaining(reason);
            }
            assertThat(runCommand("cluster", "remove-server", "--url", urls.get(serverId), "--id", serverId))
                    .contains("Server " + serverId + " is not in the cluster");
        }
        assertThat(runFailingCommand("cluster", "remove-server", "--url", urls.get(4), "--id", 2))
                .contains("server 4 was removed");
        extendChain();
        assertThat(runCommand("cluster", "start", "--directory", path, "--timeout-seconds", 60))
                .contains("3 servers are ready");

        // A directory that never knew these servers must not give their ids to a new one.
        for (int serverId : List.of(3, 4)) {
            runCommand("cluster", "stop", "--directory", path, "--server", serverId);
            new ClusterDirectory(path).deleteServer(serverId);
        }
        assertThat(runCommand("cluster", "add-server", "--directory", path)).contains("Server 5 is added");
    }

    @Test
    void stopsEmptyServerWhoseSettingsDiffer() throws Exception {
        startCluster(3);
        extendChain();
        runCommand("cluster", "stop", "--directory", path, "--server", 0);
        Path configFile = path.resolve("server-0/config.json");
        String original = Files.readString(configFile);
        FileDirectory.open(path.resolve("server-0")).deleteEntry("data");
        for (String setting : List.of("hashSeed", "shardCount")) {
            Files.writeString(configFile, original.replace(setting + "\" : ", setting + "\" : 1"));
            assertThat(runProcess(prepareServer(configFile, 0), 1))
                    .contains("stopping: the settings in " + configFile, setting + " is 1", "copy 'settings'");
        }
        Files.writeString(configFile, original);
        runCommand("cluster", "start", "--directory", path);
        runCommand("cluster", "stop", "--directory", path, "--server", 1);
        extendChain();

        stopCluster();
        try (Stream<Path> entries = Files.walk(path.resolve("server-0/data"))) {
            assertThat(entries)
                    .allSatisfy(entry -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(entry)))
                            .endsWith("------"));
        }
    }

    @Test
    void changesNoServerOfAnotherClusterAtTheSameAddress(@TempDir Path stoppedPath) throws Exception {
        startCluster(4);
        List<URI> urls = LocalCluster.open(path).getUrls();
        for (ServerConfig config : new ClusterDirectory(path).readConfigs()) {
            Path configFile = new ClusterDirectory(stoppedPath)
                    .getConfigFile(config.server().id());
            Files.createDirectory(configFile.getParent());
            Files.writeString(
                    configFile,
                    Files.readString(path.resolve(stoppedPath.relativize(configFile)))
                            .replace(config.clusterId(), "other"));
        }

        assertThat(runFailingCommand(
                        "cluster", "remove-server", "--url", urls.getFirst(), "--id", 3, "--directory", stoppedPath))
                .contains("clusterId=other");
        assertThat(runFailingCommand("cluster", "add-server", "--directory", stoppedPath))
                .contains("clusterId=other");
        assertThat(new ClusterDirectory(stoppedPath).readConfigs()).hasSize(4);
        try (var client = new StitchgraphClient(new ClientOptions(urls))) {
            assertThat(client.getStatus().servers()).hasSize(4);
        }
    }

    @Test
    void finishesInterruptedAddition() throws Exception {
        startCluster(3);
        extendChain();
        // The state that a kill leaves between the registration and the start of the process.
        ServerAddress server = LocalCluster.open(path).configureServer(3).server();
        try (var client =
                StitchgraphClient.create(readManifest().get(0).get("url").asText())) {
            client.addServer(
                    new ClusterStatus.Server(3, server.peerAddress(), server.url(), server.machine(), server.zone()));
            assertThat(runCommand("cluster", "add-server", "--directory", path)).contains("Server 3 is added");
            assertThat(LocalCluster.open(path).getPid(3)).isNotNull();
            assertThat(client.getStatus().servers()).hasSize(4);
        }
        assertThat(runCommand("cluster", "add-server", "--directory", path)).contains("Server 4 is added");
    }

    @Test
    void startsClusterAfterFailedAddition() throws Exception {
        startCluster(3);
        // The state that a failed registration leaves.
        LocalCluster.open(path).configureServer(3);
        stopCluster();

        assertThat(runCommand("cluster", "start", "--directory", path, "--timeout-seconds", 120))
                .contains("3 servers are ready");
        assertThat(runCommand("cluster", "add-server", "--directory", path)).contains("Server 3 is added");
        assertThat(runCommand("cluster", "start", "--directory", path)).contains("4 servers are ready");
    }

    @Test
    void countsTheReserveInTheSizeOfTheDataDirectory() throws Exception {
        startCluster(1);
        long reserveBytes = Files.size(path.resolve("server-0/data/reserve"));
        long fileBytes;
        try (Stream<Path> entries = Files.walk(path.resolve("server-0/data"))) {
            fileBytes = entries.filter(Files::isRegularFile)
                    .mapToLong(entry -> entry.toFile().length())
                    .sum();
        }
        try (var client =
                new StitchgraphClient(new ClientOptions(LocalCluster.open(path).getUrls()))) {
            assertThat(Polling.waitUntil(
                            Duration.ofSeconds(30),
                            () -> client.getStatus().getGauge("data_directory_bytes") > fileBytes - reserveBytes / 2))
                    .isTrue();
        }
    }

    @Test
    void refusesUnsafeStarts() throws Exception {
        assertThat(startCluster(1)).contains("no redundancy");
        extendChain();
        Path configFile = path.resolve("server-0/config.json");
        assertThat(runProcess(prepareServer(configFile, 0), 1)).hasLineCount(1).contains("is in use");
        assertThat(runProcess(prepareServer(configFile, 1), 1)).hasLineCount(1).contains("not of server 1");
        assertThat(runFailingCommand("cluster", "start", "--directory", path, "--servers", 2))
                .contains("was created with --servers 1");
        stopCluster();

        String original = Files.readString(configFile);
        Files.writeString(
                configFile, original.replace(ServerConfig.read(configFile).clusterId(), "other"));
        assertThat(runFailingCommand("cluster", "start", "--directory", path))
                .contains("server 0 exited", "belongs to another cluster");
        Files.writeString(configFile, original.replace("BindAddress\" : \"127.0.0.1", "BindAddress\" : \"0.0.0.0"));
        assertThat(runProcess(prepareServer(configFile, 0), 1)).hasLineCount(1).contains("without TLS and tokens");

        Files.writeString(configFile, original);
        runCommand("cluster", "start", "--directory", path);
        extendChain();

        assertThat(runFailingCommand("cluster", "add-server", "--directory", path))
                .contains("cannot grow: export the graph")
                .doesNotContain("--resume");
        assertThat(path.resolve("server-1")).doesNotExist();

        Files.createFile(path.resolve("notes.txt"));
        runCommand("cluster", "stop", "--directory", path, "--delete");
        assertThat(path.toFile().list()).containsExactly("notes.txt");
    }

    private String startCluster(int serverCount) throws IOException {
        int basePort = TestPorts.reserveRange();
        return runCommand("cluster", "start", "--directory", path, "--servers", serverCount, "--base-port", basePort);
    }

    private JsonNode readManifest() throws IOException {
        return new ObjectMapper()
                .readTree(path.resolve("cluster.json").toFile())
                .get("servers");
    }

    /** Appends ten edges, and checks the size of the chain at the version of every edge so far. */
    private void extendChain() throws IOException {
        var options = new ClientOptions(LocalCluster.open(path).getUrls()).setTimeout(Duration.ofMinutes(1));
        try (var client = new StitchgraphClient(options)) {
            for (int count = 0; count < 10; count++) {
                var edge = new Edge("node:" + versions.size(), "node:" + (versions.size() + 1), "link");
                versions.add(client.writeEdges(List.of(edge)));
            }
            for (int index = 0; index < versions.size(); index++) {
                assertThat(client.readComponent("node:0", ReadMode.pinned(versions.get(index)))
                                .component()
                                .size())
                        .isEqualTo(index + 2);
            }
        }
    }
}
