package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster bootstrap} command. */
@Command(
        name = "bootstrap",
        description = {
            "Create the cluster on new servers that were started without their founding files. Needs the admin token.",
            "It waits until all servers answer, and changes nothing if one of them knows of an election."
        })
final class BootstrapCommand implements Callable<Integer> {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "The time to wait for the servers. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 900;

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        List<URI> urls;
        try (StitchgraphClient client = connection.createClient()) {
            urls = awaitAnswer(client.async()::getStatus).servers().stream()
                    .map(server -> URI.create(server.url()))
                    .toList();
        }
        try (var client = new StitchgraphClient(connection.createClientOptions(urls))) {
            for (URI url : urls) {
                ClusterStatus status = awaitAnswer(() -> client.async().getStatus(url));
                if (status.replicas().stream().anyMatch(replica -> replica.term() > 0)) {
                    output.printf("Server %d knows the cluster already, so nothing was changed.%n", status.serverId());
                    return 0;
                }
            }
            // A replica that is told late would take the first election for a recovery.
            List<CompletableFuture<Integer>> requests =
                    urls.stream().map(client.async()::bootstrapServer).toList();
            for (int index = 0; index < urls.size(); index++) {
                URI url = urls.get(index);
                if (requests.get(index).handle((_, failure) -> failure != null).join()) {
                    awaitAnswer(() -> client.async().bootstrapServer(url));
                }
            }
        }
        output.printf("The cluster is created on %d servers.%n", urls.size());
        return 0;
    }

    /** Repeats request while its server cannot be reached, until the command's timeout. */
    private <T> T awaitAnswer(Supplier<CompletableFuture<T>> request) throws InterruptedException {
        while (true) {
            try {
                return request.get().join();
            } catch (CompletionException exception) {
                if (!(exception.getCause() instanceof StitchgraphException failure)) {
                    throw exception;
                }
                if (!failure.getCode().isTransient()
                        || Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() >= timeoutSeconds) {
                    throw failure;
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
