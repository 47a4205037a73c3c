package io.stitchgraph.cli.cluster;

import io.stitchgraph.server.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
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

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The server's id.")
    int serverId;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Server.runServer(configFile, serverId);
        return 0;
    }
}
