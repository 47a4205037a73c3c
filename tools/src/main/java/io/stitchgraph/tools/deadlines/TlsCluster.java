package io.stitchgraph.tools.deadlines;

import com.sun.management.OperatingSystemMXBean;
import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.ServerMain;
import io.stitchgraph.cli.cluster.Polling;
import io.stitchgraph.cli.cluster.ServerJvmOptions;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Child processes with TLS and tokens, as "cluster init" configures them. Each has a loopback address of its own. */
final class TlsCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final List<URI> urls;
    private final List<StitchgraphClient> clients = new ArrayList<>();
    private final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();

    /** Writes the configuration, and starts nothing. */
    TlsCluster(Path directory, int serverCount, int basePort) throws IOException {
        this.directory = directory;
        urls = IntStream.range(0, serverCount)
                .mapToObj(id -> URI.create("https://127.0.0." + (id + 1) + ":" + (basePort + 2 * id)))
                .toList();
        List<String> arguments = new ArrayList<>(List.of("cluster", "init", "--directory", directory.toString()));
        urls.forEach(url -> arguments.add(url.getAuthority()));
        int exitCode = Main.createCommandLine(List.of())
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(arguments.toArray(String[]::new));
        if (exitCode != 0) {
            throw new IOException("'cluster init' failed with exitCode=" + exitCode);
        }
        for (URI url : urls) {
            clients.add(new StitchgraphClient(new ClientOptions(List.of(url))
                    .setCaFile(getCaFile())
                    .setToken(Files.readString(getTokenFile("admin")).strip())
                    .setHttpOnly(true)
                    .setMaxAttempts(1)
                    .setIoThreadCount(1)));
        }
    }

    List<URI> getUrls() {
        return urls;
    }

    Path getCaFile() {
        return directory.resolve("ca.pem");
    }

    Path getTokenFile(String role) {
        return directory.resolve(role + ".token");
    }

    /** Returns an administrator's client that talks only to serverId. */
    StitchgraphClient getClient(int serverId) {
        return clients.get(serverId);
    }

    List<Integer> listRunningServers() {
        return List.copyOf(processes.keySet());
    }

    int findRootLeader() throws IOException, InterruptedException {
        return Objects.requireNonNull(waitForStatus(
                        listRunningServers().getFirst(), status -> status.root().leader() != null)
                .root()
                .leader());
    }

    /** Returns the running server with the lowest id that does not lead the root. */
    int findOtherServer() throws IOException, InterruptedException {
        int leaderId = findRootLeader();
        return listRunningServers().stream()
                .filter(id -> id != leaderId)
                .findFirst()
                .orElseThrow();
    }

    /** Returns once the servers are ready. Their JVM options are those of a local cluster of this size. */
    void startServers(List<Integer> serverIds) throws IOException, InterruptedException {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        for (int serverId : serverIds) {
            List<String> command = new ArrayList<>(List.of(ServiceProcess.OWN_JAVA.toString()));
            command.addAll(ServerJvmOptions.chooseOptions(
                    urls.size(), system.getAvailableProcessors(), system.getTotalMemorySize() >> 20, List.of()));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), ServerMain.class.getName(), "server"));
            command.addAll(List.of("--config", getConfigFile(serverId).toString(), "--id", String.valueOf(serverId)));
            processes.put(
                    serverId,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                    getLogFile(serverId).toFile()))
                            .start());
        }
        for (int serverId : serverIds) {
            waitForStatus(serverId, ClusterStatus::ready);
        }
    }

    /** Sends SIGKILL or SIGTERM, and returns when the process has ended. */
    void stopServer(int serverId, boolean isKill) throws IOException, InterruptedException {
        Process process = Objects.requireNonNull(processes.get(serverId));
        if (isKill) {
            process.destroyForcibly();
        } else {
            process.destroy();
        }
        if (!process.waitFor(TIMEOUT)) {
            throw new IOException("server %d still runs after %d s".formatted(serverId, TIMEOUT.toSeconds()));
        }
        processes.remove(serverId);
    }

    void pauseServer(int serverId, Duration duration) throws IOException, InterruptedException {
        long pid = Objects.requireNonNull(processes.get(serverId)).pid();
        String script = "kill -STOP %d && sleep %s && kill -CONT %d".formatted(pid, duration.toMillis() / 1e3, pid);
        if (new ProcessBuilder("sh", "-c", script).inheritIO().start().waitFor() != 0) {
            throw new IOException("'" + script + "' failed");
        }
    }

    /** Returns when the server has left the cluster. Its process keeps running. */
    void removeServer(int serverId) throws IOException, InterruptedException {
        int observerId = listRunningServers().stream()
                .filter(id -> id != serverId)
                .findFirst()
                .orElseThrow();
        getClient(observerId).removeServer(serverId);
        waitForStatus(observerId, status -> status.servers().stream().noneMatch(server -> server.id() == serverId));
    }

    /** Kills the servers. Their directories stay. Thread-safe and idempotent. */
    @Override
    public void close() throws IOException {
        clients.forEach(StitchgraphClient::close);
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
        for (int serverId = 0; serverId < urls.size(); serverId++) {
            Files.deleteIfExists(SharedMemoryMarker.getPath(
                    ServerConfig.read(getConfigFile(serverId)).clusterId(), serverId));
        }
    }

    private ClusterStatus waitForStatus(int serverId, Predicate<ClusterStatus> condition)
            throws IOException, InterruptedException {
        List<ClusterStatus> matches = new ArrayList<>();
        boolean isMet = Polling.waitUntil(TIMEOUT, () -> {
            if (!Objects.requireNonNull(processes.get(serverId)).isAlive()) {
                throw new IOException("server " + serverId + " exited; see " + getLogFile(serverId));
            }
            try {
                ClusterStatus status = getClient(serverId).getStatus();
                return condition.test(status) && matches.add(status);
            } catch (StitchgraphException _) {
                return false;
            }
        });
        if (!isMet) {
            throw new IOException("server %d has not reached the expected status after %d s; see %s"
                    .formatted(serverId, TIMEOUT.toSeconds(), getLogFile(serverId)));
        }
        return matches.getFirst();
    }

    private Path getConfigFile(int serverId) {
        return directory.resolve("server-" + serverId).resolve("config.json");
    }

    private Path getLogFile(int serverId) {
        return getConfigFile(serverId).resolveSibling("server.log");
    }
}
