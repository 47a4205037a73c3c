package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.cluster.ClusterDirectory.SharedConfig;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.JsonFiles;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.network.Endpoints;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of background server processes on this machine, on loopback and without tokens. The processes outlive this
 * object and this JVM. Every call reads the current state from the directory and the process table, and keeps
 * cluster.json current. Thread-safe.
 *
 * <p>It also runs one host's part of a deployment, from a directory with only that host's servers.
 */
public final class LocalCluster {
    static final Duration DEFAULT_START_TIMEOUT = Duration.ofMinutes(5);

    private static final int MAX_SERVER_COUNT = 1000;
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);
    /** A server that still runs after this time is paused or hung. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(9);

    private static final String MANIFEST_FILE = "cluster.json";

    /** File locks exclude only other processes. */
    private static final long MIN_FREE_BYTES = 4 << 20;

    private static final Object PROCESS_LOCK = new Object();

    private final ClusterDirectory directory;
    private final boolean isDeployment;
    private volatile List<URI> initialUrls;

    /** The content of cluster.json. */
    record Manifest(List<ManifestEntry> servers) {}

    /** One server in cluster.json. pid is null if the server is not running. */
    record ManifestEntry(int id, String url, @Nullable Long pid, String dataDirectory) {}

    private interface Change<T> {
        T apply(List<ServerProcess> servers) throws IOException, InterruptedException;
    }

    private LocalCluster(ClusterDirectory directory, boolean isDeployment, List<URI> initialUrls) {
        this.isDeployment = isDeployment;
        this.directory = directory;
        this.initialUrls = initialUrls;
    }

    /**
     * Creates a cluster on ports from basePort to below basePort + 4 * serverCount, unless path has one. Then starts the
     * servers that are not running, and returns when they serve.
     */
    public static LocalCluster start(Path path, int serverCount, int shardCount, int basePort)
            throws IOException, InterruptedException {
        return start(path, serverCount, shardCount, basePort, DEFAULT_START_TIMEOUT);
    }

    static LocalCluster start(Path path, int serverCount, int shardCount, int basePort, Duration timeout)
            throws IOException, InterruptedException {
        boolean isNew = createIfAbsent(new ClusterDirectory(path), serverCount, shardCount, basePort);
        LocalCluster cluster = open(path);
        try {
            cluster.startServers(timeout);
        } catch (IOException | InterruptedException exception) {
            if (isNew) {
                cluster.stop();
            }
            throw exception;
        }
        return cluster;
    }

    /** Opens an existing cluster without starting anything. */
    public static LocalCluster open(Path path) throws IOException {
        var directory = new ClusterDirectory(path);
        List<ServerConfig> configs = directory.readConfigs();
        boolean isDeployment = configs.getFirst().security() != null;
        if (isDeployment
                && configs.stream()
                                .map(config -> config.server().machine())
                                .distinct()
                                .count()
                        > 1) {
            throw new IOException(path + " was written by 'cluster init' for several hosts; copy each host's server"
                    + " directories to it, and run 'cluster start' or 'stitchgraph server' there");
        }
        return new LocalCluster(
                directory,
                isDeployment,
                configs.stream()
                        .map(config -> URI.create(config.server().url()))
                        .toList());
    }

    /** Returns a base port whose range is free now. */
    public static int findFreeBasePort(int serverCount) throws IOException {
        return LocalPorts.findFreeRange(4 * serverCount);
    }

    /** Returns the URLs, in id order, of the servers that the cluster had when it was opened or last started. */
    public List<URI> getUrls() {
        return initialUrls;
    }

    boolean isDeployment() {
        return isDeployment;
    }

    /**
     * Starts the servers that are not running, and returns when all serve. Those of a deployment only have to listen:
     * they depend on other hosts, and this one has no token. A local server whose addition is unfinished is not awaited,
     * because the cluster may not know it.
     */
    public void startServers(Duration timeout) throws IOException, InterruptedException {
        startServers(timeout, List.of());
    }

    /** Neither starts nor awaits the servers of excludedIds, and tells the servers that it starts to migrate without them. */
    void startServers(Duration timeout, List<Integer> excludedIds) throws IOException, InterruptedException {
        List<ServerProcess> awaitedServers = applyChange(allServers -> {
            List<ServerProcess> servers = allServers.stream()
                    .filter(server -> !excludedIds.contains(server.getId()))
                    .toList();
            List<ServerProcess> stoppedServers =
                    servers.stream().filter(server -> !server.isRunning()).toList();
            requireStoppedServer(!stoppedServers.isEmpty(), excludedIds);
            startProcesses(stoppedServers, allServers.size(), excludedIds);
            List<ServerConfig> unfinishedAdditions = directory.readUnfinishedAdditions();
            return servers.stream()
                    .filter(server -> isDeployment || !unfinishedAdditions.contains(server.getConfig()))
                    .toList();
        });
        if (isDeployment) {
            Readiness.waitUntilAllListen(awaitedServers, timeout);
        } else {
            initialUrls = Readiness.waitUntilServing(awaitedServers, timeout);
        }
    }

    /** Starts one server unless it is running, and returns once its process listens. It may not have caught up yet. */
    public void startServer(int serverId) throws IOException, InterruptedException {
        startServer(serverId, List.of());
    }

    void startServer(int serverId, List<Integer> excludedIds) throws IOException, InterruptedException {
        ServerProcess started = applyChange(servers -> {
            ServerProcess server = findServer(servers, serverId);
            requireStoppedServer(!server.isRunning(), excludedIds);
            if (!server.isRunning()) {
                startProcesses(List.of(server), servers.size(), excludedIds);
            }
            return server;
        });
        Readiness.waitUntilListening(started);
    }

    /** Kills one server, and returns when it has ended. */
    public void stopServer(int serverId) throws IOException, InterruptedException {
        applyChange(servers -> stopProcesses(List.of(findServer(servers, serverId))));
    }

    /** Lets one server, or all if serverId is null, hand over its work, and returns when it has ended. */
    void drainServers(@Nullable Integer serverId) throws IOException, InterruptedException {
        applyChange(servers -> {
            List<ServerProcess> targets = serverId == null ? servers : List.of(findServer(servers, serverId));
            targets.forEach(ServerProcess::terminateProcess);
            Polling.waitUntil(DRAIN_TIMEOUT, () -> targets.stream().noneMatch(ServerProcess::isRunning));
            return stopProcesses(targets);
        });
    }

    /** Kills all servers, and returns when they have ended. Their data stays. */
    public void stop() throws IOException, InterruptedException {
        applyChange(LocalCluster::stopProcesses);
    }

    /** Stops all servers, and deletes their markers and files. The directory stays only if it has other files. */
    public void delete() throws IOException, InterruptedException {
        stop();
        for (ServerConfig config : directory.readConfigs()) {
            Files.deleteIfExists(SharedMemoryMarker.getPath(
                    config.clusterId(), config.server().id()));
        }
        Files.delete(getManifestFile());
        directory.deleteServers();
    }

    /** Returns the process id of a server, or null if it is not running. */
    public @Nullable Long getPid(int serverId) throws IOException {
        return findServer(loadServers(), serverId).getPid();
    }

    Path getManifestFile() {
        return directory.getPath().resolve(MANIFEST_FILE);
    }

    /** Configures one more server on the lowest free ports. It neither runs nor belongs to the cluster yet. */
    ServerConfig configureServer(int serverId) throws IOException, InterruptedException {
        return applyChange(servers -> {
            Set<Integer> reservedPorts = new HashSet<>();
            servers.forEach(server -> reservedPorts.addAll(listPorts(server.getConfig())));
            int httpPort = LocalPorts.findFreePort(servers.getFirst().getUrl().getPort(), reservedPorts);
            int peerPort = LocalPorts.findFreePort(httpPort + 1, reservedPorts);
            ServerConfig config = createConfig(
                    SharedConfig.copyFrom(servers.getFirst().getConfig()), createAddress(serverId, httpPort, peerPort));
            directory.writeConfig(config);
            return config;
        });
    }

    /** Stops a server that has left the cluster, and keeps later starts from running it. Its data stays. */
    void forgetServer(int serverId) throws IOException, InterruptedException {
        applyChange(servers -> {
            stopProcesses(servers.stream()
                    .filter(server -> server.getId() == serverId)
                    .toList());
            directory.retireConfig(serverId);
            return servers;
        });
    }

    private static boolean createIfAbsent(ClusterDirectory directory, int serverCount, int shardCount, int basePort)
            throws IOException {
        if (directory.findNextServerId() > 0) {
            return false;
        }
        if (serverCount < 1 || serverCount > MAX_SERVER_COUNT) {
            throw new IllegalArgumentException("--servers " + serverCount + " must be from 1 to " + MAX_SERVER_COUNT);
        }
        int maxBasePort = 65_536 - 4 * serverCount;
        if (basePort < 1 || basePort > maxBasePort) {
            throw new IllegalArgumentException("--base-port " + basePort + " must be from 1 to " + maxBasePort);
        }
        List<ServerAddress> founders = IntStream.range(0, serverCount)
                .mapToObj(id -> createAddress(id, basePort + id, basePort + serverCount + id))
                .toList();
        SharedConfig shared = SharedConfig.createCluster(founders, shardCount, null);
        List<ServerConfig> configs =
                founders.stream().map(founder -> createConfig(shared, founder)).toList();
        synchronized (PROCESS_LOCK) {
            try (FileChannel _ = directory.acquireLock()) {
                if (directory.findNextServerId() > 0) {
                    return false;
                }
                for (ServerConfig config : configs) {
                    LocalPorts.requireFree(listPorts(config));
                }
                for (ServerConfig config : configs) {
                    directory.writeConfig(config);
                }
                return true;
            }
        }
    }

    /** Each server counts as a machine of its own, so that replicas may share this one. */
    private static ServerAddress createAddress(int serverId, int httpPort, int peerPort) {
        return new ServerAddress(
                serverId,
                LocalPorts.HOST + ":" + peerPort,
                "http://" + LocalPorts.HOST + ":" + httpPort,
                "local-" + serverId,
                "local");
    }

    private static ServerConfig createConfig(SharedConfig shared, ServerAddress server) {
        return shared.configureServer(server, URI.create(server.url()).getAuthority(), server.peerAddress(), "data");
    }

    private static List<Integer> listPorts(ServerConfig config) {
        return List.of(
                Endpoints.parseAddress(config.httpBindAddress()).getPort(),
                Endpoints.parseAddress(config.peerBindAddress()).getPort());
    }

    private static void requireStoppedServer(boolean hasStoppedServer, List<Integer> excludedIds) throws IOException {
        if (!hasStoppedServer && !excludedIds.isEmpty()) {
            throw new IOException(MigrationOptions.EXCLUSION_OPTION
                    + " takes effect when a server starts, and none is stopped; run 'cluster stop' first");
        }
    }

    private static void startProcesses(List<ServerProcess> servers, int clusterSize, List<Integer> excludedIds)
            throws IOException, InterruptedException {
        for (ServerProcess server : servers) {
            // The previous process may have been killed a moment ago, and still hold its ports.
            Polling.waitUntil(
                    Duration.ofSeconds(3),
                    () -> listPorts(server.getConfig()).stream().allMatch(LocalPorts::isFree));
            LocalPorts.requireFree(listPorts(server.getConfig()));
        }
        List<String> jvmOptions = ServerJvmOptions.chooseOptions(clusterSize);
        for (ServerProcess server : servers) {
            server.startProcess(jvmOptions, excludedIds);
        }
    }

    private static List<ServerProcess> stopProcesses(List<ServerProcess> servers)
            throws IOException, InterruptedException {
        servers.forEach(ServerProcess::killProcess);
        for (ServerProcess server : servers) {
            if (!Polling.waitUntil(STOP_TIMEOUT, server::hasStopped)) {
                throw new IOException(
                        "server " + server.getId() + " did not end within " + STOP_TIMEOUT.toSeconds() + " s");
            }
        }
        return servers;
    }

    private ServerProcess findServer(List<ServerProcess> servers, int serverId) throws IOException {
        return servers.stream()
                .filter(server -> server.getId() == serverId)
                .findFirst()
                .orElseThrow(() -> new IOException(directory.describeAbsentServer(serverId)));
    }

    private <T> T applyChange(Change<T> change) throws IOException, InterruptedException {
        synchronized (PROCESS_LOCK) {
            try (FileChannel _ = directory.acquireLock()) {
                List<ServerProcess> servers = loadServers();
                try {
                    return change.apply(servers);
                } finally {
                    writeManifest(servers);
                }
            }
        }
    }

    private List<ServerProcess> loadServers() throws IOException {
        List<ServerProcess.RunningServer> runningServers = ServerProcess.listRunningServers();
        List<ServerProcess> servers = new ArrayList<>();
        for (ServerConfig config : directory.readConfigs()) {
            servers.add(new ServerProcess(
                    config, directory.getConfigFile(config.server().id()), runningServers));
        }
        return servers;
    }

    private void writeManifest(List<ServerProcess> servers) throws IOException {
        List<ManifestEntry> entries = servers.stream()
                .filter(server -> Files.exists(directory.getConfigFile(server.getId())))
                .map(server -> new ManifestEntry(
                        server.getId(),
                        server.getUrl().toString(),
                        server.getPid(),
                        server.getDataDirectory().toString()))
                .toList();
        if (directory.getPath().toFile().getUsableSpace() < MIN_FREE_BYTES && Files.exists(getManifestFile())) {
            // A full disk has no space for a second copy, and must not keep the servers from stopping and starting.
            JsonFiles.overwriteFile(getManifestFile(), new Manifest(entries));
        } else {
            JsonFiles.writeFile(getManifestFile(), new Manifest(entries));
        }
    }
}
