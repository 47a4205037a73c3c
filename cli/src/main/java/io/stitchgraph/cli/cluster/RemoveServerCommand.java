package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.network.PeerAdmission;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster remove-server} command. */
@Command(
        name = "remove-server",
        description = "Move all replicas off a live or dead server, and wait until it has left the cluster."
                + " Needs the admin token. Repeating it is safe.")
final class RemoveServerCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The server to remove.")
    int serverId;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description =
                    "The cluster's directory. Retires the server's configuration there, and stops a local server.")
    @Nullable
    Path path;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "SECONDS",
            description = "Time to wait for the replicas to move. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 3600;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean isLocal = false;
        if (path != null) {
            ServerConfig config = new ClusterDirectory(path).readConfigs().getFirst();
            isLocal = config.security() == null;
            connection.bindToCluster(config.clusterId());
        }
        PrintWriter output = spec.commandLine().getOut();
        removeFromCluster(output);
        if (path != null && isLocal) {
            LocalCluster.open(path).forgetServer(serverId);
        } else if (path != null) {
            new ClusterDirectory(path).retireConfig(serverId);
        }
        output.println("Server " + serverId + " is not in the cluster. Its process and its data are no longer needed.");
        return 0;
    }

    private void removeFromCluster(PrintWriter output) throws IOException, InterruptedException {
        List<URI> observerUrls;
        try (StitchgraphClient client = connection.createClient()) {
            observerUrls = listObserverUrls(client.getStatus());
        } catch (StitchgraphException exception) {
            // A server refuses with this reason only after it has left, and its groups have released its replicas.
            if (String.valueOf(exception.getMessage())
                    .contains("server " + serverId + " " + PeerAdmission.REMOVAL_MESSAGE)) {
                return;
            }
            throw exception;
        }
        try (var client = new StitchgraphClient(connection.createClientOptions(observerUrls))) {
            long placementEpoch = client.removeServer(serverId);
            output.println("Moving the replicas of server " + serverId + ".");
            if (!Polling.waitUntil(Duration.ofSeconds(timeoutSeconds), () -> hasLeft(client, placementEpoch))) {
                throw new IOException("server %d has not left after %d s; its replicas keep moving in the background"
                        .formatted(serverId, timeoutSeconds));
            }
        }
    }

    /** A removed server answers nothing, so the others take the call and report the progress. */
    private List<URI> listObserverUrls(ClusterStatus status) {
        List<URI> removedUrls = status.servers().stream()
                .filter(server -> server.id() == serverId)
                .flatMap(ConnectionOptions::parseAdvertisedUrl)
                .toList();
        List<URI> otherUrls = Stream.concat(
                        connection.getUrls().stream(),
                        status.servers().stream().flatMap(ConnectionOptions::parseAdvertisedUrl))
                .filter(url -> !removedUrls.contains(url))
                .distinct()
                .toList();
        return otherUrls.isEmpty() ? connection.getUrls() : otherUrls;
    }

    private boolean hasLeft(StitchgraphClient client, long placementEpoch) {
        try {
            ClusterStatus status = client.getStatus();
            return status.placementEpoch() >= placementEpoch
                    && status.servers().stream().noneMatch(server -> server.id() == serverId);
        } catch (StitchgraphException exception) {
            return false;
        }
    }
}
