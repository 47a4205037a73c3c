package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The three servers of an archive that released-data/create-cluster.sh has written, on ports of their own. */
final class ReleasedCluster implements AutoCloseable {
    static final List<Integer> SERVER_IDS = List.of(0, 1, 2);
    private static final int ARCHIVED_BASE_PORT = 7490;

    private final Path directory;
    private final int basePort;
    private final Map<Integer, Process> processes = new HashMap<>();

    ReleasedCluster(String release, Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        Path archive = Path.of("src/test/resources/released-data", "cluster-" + release + ".tar.gz");
        runProcess(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()), 0);
        basePort = TestPorts.reserveRange();
        for (int serverId : SERVER_IDS) {
            String config = Files.readString(getConfigFile(serverId));
            for (int offset = 0; offset < 2 * SERVER_IDS.size(); offset++) {
                config = config.replace(":" + (ARCHIVED_BASE_PORT + offset) + "\"", ":" + (basePort + offset) + "\"");
            }
            Files.writeString(getConfigFile(serverId), config);
        }
    }

    void startServer(int serverId, String... options) throws IOException {
        ProcessBuilder builder = prepareServer(getConfigFile(serverId), serverId);
        builder.command().addAll(List.of(options));
        processes.put(
                serverId,
                builder.redirectOutput(Redirect.appendTo(getLogFile(serverId).toFile()))
                        .start());
    }

    void killServer(int serverId) {
        processes.remove(serverId).destroyForcibly().onExit().join();
    }

    /** Starts the servers that are stopped, and waits until all are ready. */
    void startServers() throws IOException, InterruptedException {
        for (int serverId : SERVER_IDS) {
            if (!processes.containsKey(serverId)) {
                startServer(serverId);
            }
        }
        for (int serverId : SERVER_IDS) {
            waitForStatus(serverId, ClusterStatus::ready);
        }
    }

    void killServers() {
        List.copyOf(processes.keySet()).forEach(this::killServer);
    }

    ClusterStatus waitForStatus(int serverId, Predicate<ClusterStatus> condition)
            throws IOException, InterruptedException {
        try (StitchgraphClient client = openClient(serverId)) {
            while (true) {
                assertThat(processes.get(serverId).isAlive())
                        .as(readLog(serverId))
                        .isTrue();
                try {
                    ClusterStatus status = client.getStatus(getUrl(serverId));
                    if (condition.test(status)) {
                        return status;
                    }
                } catch (StitchgraphException _) {
                    // The port is not open yet.
                }
                Thread.sleep(100);
            }
        }
    }

    StitchgraphClient openClient(int serverId) {
        return new StitchgraphClient(new ClientOptions(List.of(getUrl(serverId))));
    }

    URI getUrl(int serverId) {
        return URI.create("http://127.0.0.1:" + (basePort + serverId));
    }

    String readLog(int serverId) throws IOException {
        return Files.readString(getLogFile(serverId));
    }

    Path getConfigFile(int serverId) {
        return directory.resolve("server-" + serverId + "/config.json");
    }

    private Path getLogFile(int serverId) {
        return directory.resolve("server-" + serverId + "/server.log");
    }

    @Override
    public void close() {
        killServers();
    }
}
