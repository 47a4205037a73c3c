package io.stitchgraph.cli.cluster;

import io.stitchgraph.client.AccessSettings;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.JsonFiles;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory that {@code cluster start} or {@code cluster init} writes. Each server has a subdirectory {@code
 * server-ID} with everything that it needs to run. A removed server's subdirectory stays, without its config.json, so
 * that its id is never used again. It has the file {@code adding} until {@code cluster add-server} has finished.
 */
final class ClusterDirectory {
    private static final String SERVER_PREFIX = "server-";
    private static final String LOCK_FILE = ".lock";

    private static final String ADDING_FILE = "adding";

    /** Every replica has its own timers, files and frames. journal/capacity-limits.md has the measurements. */
    private static final int MAX_SHARDS_PER_SERVER = 64;

    private final Path path;

    /** What the configurations of all servers of a cluster have in common. */
    record SharedConfig(
            String clusterId,
            ClusterSettings settings,
            List<String> placeholderIds,
            ServerConfig.@Nullable Security security) {
        static SharedConfig createCluster(
                List<ServerAddress> founders, int shardCount, ServerConfig.@Nullable Security security) {
            int maxShardCount = MAX_SHARDS_PER_SERVER * founders.size();
            if (shardCount > maxShardCount && shardCount <= ServerConfig.MAX_SHARD_COUNT) {
                throw new IllegalArgumentException(
                        "--shards %d exceeds the limit of %d for each server, which is %d for this cluster"
                                .formatted(shardCount, MAX_SHARDS_PER_SERVER, maxShardCount));
            }
            var random = new SecureRandom();
            // Tools that read JSON numbers as doubles keep 53 bits.
            long hashSeed = random.nextLong(1L << 53);
            return new SharedConfig(
                    HexFormat.of().toHexDigits(random.nextLong()),
                    ClusterSettings.createDefault(hashSeed, shardCount, founders),
                    HttpServer.DEFAULT_PLACEHOLDER_IDS,
                    security);
        }

        static SharedConfig copyFrom(ServerConfig config) {
            return new SharedConfig(config.clusterId(), config.settings(), config.placeholderIds(), config.security());
        }

        ServerConfig configureServer(ServerAddress server, String httpBind, String peerBind, String dataDirectory) {
            return new ServerConfig(
                    ServerConfig.FORMAT_VERSION,
                    clusterId,
                    server,
                    httpBind,
                    peerBind,
                    dataDirectory,
                    security,
                    placeholderIds,
                    settings);
        }
    }

    ClusterDirectory(Path path) {
        this.path = path.toAbsolutePath().normalize();
    }

    Path getPath() {
        return path;
    }

    Path getServerDirectory(int serverId) {
        return path.resolve(SERVER_PREFIX + serverId);
    }

    Path getConfigFile(int serverId) {
        return getServerDirectory(serverId).resolve("config.json");
    }

    /** Creates the directory if needed, and excludes other processes until the result is closed. */
    FileChannel acquireLock() throws IOException {
        FileDirectory.open(path);
        FileChannel channel =
                FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Returns 0 if the directory has never held a cluster. */
    int findNextServerId() throws IOException {
        List<Integer> serverIds = listServerIds();
        return serverIds.isEmpty() ? 0 : serverIds.getLast() + 1;
    }

    /** Returns the configurations in id order, or throws if there is none. */
    List<ServerConfig> readConfigs() throws IOException {
        List<ServerConfig> configs = new ArrayList<>();
        for (int serverId : listServerIds()) {
            try {
                configs.add(ServerConfig.read(getConfigFile(serverId)));
            } catch (NoSuchFileException _) {
                // The server was removed, possibly by a concurrent command.
            }
        }
        if (configs.isEmpty()) {
            throw new IOException(path + " contains no cluster");
        }
        return configs;
    }

    /** Returns the configurations of the servers whose addition has not finished. */
    List<ServerConfig> readUnfinishedAdditions() throws IOException {
        return readConfigs().stream()
                .filter(config -> Files.exists(getAddingFile(config.server().id())))
                .toList();
    }

    void finishAddition(int serverId) throws IOException {
        Files.deleteIfExists(getAddingFile(serverId));
    }

    /** Writes a server's configuration, after its founding file or the file that marks its addition as unfinished. */
    void writeConfig(ServerConfig config) throws IOException {
        int serverId = config.server().id();
        FileDirectory directory = FileDirectory.open(getServerDirectory(serverId));
        PrivateFiles.restrictEntry(getServerDirectory(serverId));
        if (config.settings().foundingServers().contains(config.server())) {
            Files.writeString(
                    ServerConfig.getFoundingFile(getConfigFile(serverId), serverId),
                    "This server's first start creates the cluster and deletes this file. Never restore it.\n");
        } else {
            Files.writeString(getAddingFile(serverId), "Run 'cluster add-server' again to finish this addition.\n");
        }
        directory.sync();
        JsonFiles.writeFile(getConfigFile(serverId), config);
        directory.sync();
    }

    void updateAccessSettings(int serverId, AccessSettings settings) throws IOException {
        ServerConfig config = ServerConfig.read(getConfigFile(serverId));
        ServerConfig.Security security = config.security();
        if (security != null) {
            Map<Role, List<String>> tokenHashes = new EnumMap<>(Role.class);
            settings.tokenHashes().forEach((role, hashes) -> tokenHashes.put(Role.valueOf(role), hashes));
            security = new ServerConfig.Security(
                    security.caFile(),
                    security.peerCertificateFile(),
                    security.peerKeyFile(),
                    security.httpCertificateFile(),
                    security.httpKeyFile(),
                    tokenHashes);
        }
        JsonFiles.writeFile(
                getConfigFile(serverId),
                new SharedConfig(config.clusterId(), config.settings(), settings.placeholderIds(), security)
                        .configureServer(
                                config.server(),
                                config.httpBindAddress(),
                                config.peerBindAddress(),
                                config.dataDirectory()));
        FileDirectory.open(getServerDirectory(serverId)).sync();
    }

    void retireConfig(int serverId) throws IOException {
        Path configFile = getConfigFile(serverId);
        if (Files.exists(configFile)) {
            Files.move(configFile, getRetiredConfigFile(serverId));
            FileDirectory.open(getServerDirectory(serverId)).sync();
        }
    }

    /** Restores the retired configuration of an unfinished addition if it has the registered peerAddress. */
    void restoreRetiredAddition(int serverId, String peerAddress) throws IOException {
        Path retiredFile = getRetiredConfigFile(serverId);
        if (Files.exists(getAddingFile(serverId))
                && Files.exists(retiredFile)
                && ServerConfig.read(retiredFile).server().peerAddress().equals(peerAddress)) {
            Files.move(retiredFile, getConfigFile(serverId));
            FileDirectory.open(getServerDirectory(serverId)).sync();
        }
    }

    String describeAbsentServer(int serverId) {
        Path retiredFile = getRetiredConfigFile(serverId);
        return path + " has no server " + serverId
                + (Files.exists(retiredFile)
                        ? "; if a restore of disks has undone its removal, rename " + retiredFile + " to config.json"
                        : "");
    }

    void deleteServer(int serverId) {
        FileDirectory.open(path).deleteEntry(SERVER_PREFIX + serverId);
    }

    /** Deletes the servers' subdirectories, and this directory if nothing else is in it. */
    void deleteServers() throws IOException {
        FileDirectory root = FileDirectory.open(path);
        listServerIds().forEach(this::deleteServer);
        root.deleteEntry(LOCK_FILE);
        if (root.listNames().isEmpty()) {
            Files.delete(path);
        }
    }

    private Path getRetiredConfigFile(int serverId) {
        return getConfigFile(serverId).resolveSibling("config.json.removed");
    }

    private Path getAddingFile(int serverId) {
        return getServerDirectory(serverId).resolve(ADDING_FILE);
    }

    private List<Integer> listServerIds() throws IOException {
        if (!Files.isDirectory(path)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(path)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> name.matches(SERVER_PREFIX + "\\d{1,9}"))
                    .map(name -> Integer.valueOf(name.substring(SERVER_PREFIX.length())))
                    .sorted()
                    .toList();
        }
    }
}
