package io.stitchgraph.cli.cluster;

import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster start} command. */
@Command(
        name = "start",
        description = {
            "Start a cluster of background processes on loopback, without tokens, and wait until it serves.",
            "On an existing directory, start the servers that are not running.",
            "The directory may also hold one host's servers from 'cluster init'."
        })
final class StartCommand implements Callable<Integer> {
    private static final int DEFAULT_SERVER_COUNT = 3;
    private static final int DEFAULT_BASE_PORT = 7400;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "Directory for the configuration, data and logs.")
    Path directory;

    @Option(names = "--servers", paramLabel = "N", description = "Server count. Default: " + DEFAULT_SERVER_COUNT + ".")
    @Nullable
    Integer serverCount;

    @Option(names = "--shards", paramLabel = "S", description = "Shard count, fixed at creation. Default: N.")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Use ports from P to below P + 4N. Default: " + DEFAULT_BASE_PORT + ".")
    @Nullable
    Integer basePort;

    @Option(
            names = "--server",
            paramLabel = "ID",
            description = "Start only this server of an existing cluster, and do not wait for it to catch up.")
    @Nullable
    Integer serverId;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "SECONDS",
            description = "Time to wait until the servers are ready. Default: ${DEFAULT-VALUE}.")
    long timeoutSeconds = LocalCluster.DEFAULT_START_TIMEOUT.toSeconds();

    @Mixin
    MigrationOptions migration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        verifyOptionsMatchDirectory();
        if (serverId != null) {
            LocalCluster.open(directory).startServer(serverId, migration.excludedIds);
            output.println("Server " + serverId + " is running.");
            return 0;
        }
        LocalCluster cluster = startCluster(Duration.ofSeconds(timeoutSeconds));
        List<URI> urls = cluster.getUrls();
        if (cluster.isDeployment()) {
            output.printf("This host's servers are running, and %s lists them.%n", cluster.getManifestFile());
            return 0;
        }
        output.printf(
                "%s ready. The API and the console are at %s, and %s lists every server.%n",
                urls.size() == 1 ? "1 server is" : urls.size() + " servers are",
                urls.getFirst(),
                cluster.getManifestFile());
        warnAboutRedundancy(spec, urls.size() + migration.excludedIds.size());
        return 0;
    }

    private LocalCluster startCluster(Duration timeout) throws IOException, InterruptedException {
        if (migration.excludedIds.isEmpty()) {
            int newServerCount = Objects.requireNonNullElse(serverCount, DEFAULT_SERVER_COUNT);
            return LocalCluster.start(
                    directory,
                    newServerCount,
                    Objects.requireNonNullElse(shardCount, newServerCount),
                    Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
                    timeout);
        }
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.startServers(timeout, migration.excludedIds);
        return cluster;
    }

    static void warnAboutRedundancy(CommandSpec spec, int serverCount) {
        if (serverCount < 3) {
            spec.commandLine()
                    .getOut()
                    .println("With fewer than 3 servers the cluster has no redundancy. Use it for development only.");
        }
    }

    private void verifyOptionsMatchDirectory() throws IOException {
        var clusterDirectory = new ClusterDirectory(directory);
        if (clusterDirectory.findNextServerId() > 0) {
            ServerConfig config = clusterDirectory.readConfigs().getFirst();
            var founders = config.settings().foundingServers();
            verifyOption("--servers", serverCount, founders.size());
            verifyOption("--shards", shardCount, config.settings().shardCount());
            verifyOption(
                    "--base-port",
                    basePort,
                    URI.create(founders.getFirst().url()).getPort());
        }
    }

    private void verifyOption(String name, @Nullable Integer value, int existingValue) throws IOException {
        if (value != null && value != existingValue) {
            throw new IOException("the cluster in %s was created with %s %d; omit the option or use a new directory"
                    .formatted(directory, name, existingValue));
        }
    }
}
