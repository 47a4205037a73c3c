package io.stitchgraph.cli.cluster;

import io.stitchgraph.server.Server;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code server} command. */
@Command(name = "server", description = "Run one server in the foreground.")
public final class ServerCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The server's config.json, from 'cluster init' or 'cluster add-server'.")
    Path configFile;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "Refuse to start unless FILE is of the server with this id.")
    @Nullable
    Integer serverId;

    @Mixin
    MigrationOptions migration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A recreated pod has its name and a new address. By default the JVM keeps addresses for 30 s and failures for
        // 10 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Server.runServer(
                configFile,
                serverId != null
                        ? serverId
                        : ServerConfig.read(configFile).server().id(),
                migration.excludedIds);
        return 0;
    }
}
