package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code status} command. It takes the placement from one server and then asks every server for its own state. */
@Command(name = "status", description = "Show the cluster's health, its counts and its largest components.")
public final class StatusCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(names = "--all", description = "List every server, group and problem, however many there are.")
    private boolean listsAll;

    @Option(names = "--check", description = "Exit with 1 unless the cluster is healthy.")
    private boolean requiresHealth;

    @Override
    public Integer call() throws IOException {
        try (StitchgraphClient client =
                new StitchgraphClient(connection.createClientOptions().setTimeout(TIMEOUT))) {
            ClusterStatus view = client.getStatus();
            if (output.isJson()) {
                output.printLine(view.json().strip());
                output.flush();
                if (!requiresHealth) {
                    return 0;
                }
            }
            Set<Integer> refusingIds = ConcurrentHashMap.newKeySet();
            var health = new ClusterHealth(view, readServerStatuses(client, view, refusingIds), refusingIds);
            if (!output.isJson()) {
                new StatusReport(health, listsAll).formatLines().forEach(output::printLine);
                output.flush();
            }
            if (requiresHealth && health.getLevel() != ClusterHealth.Level.HEALTHY) {
                throw new IllegalStateException("the cluster is " + health.getLevel());
            }
        }
        return 0;
    }

    /** Returns the status of each server that answers, by id. Adds those that refuse the token to refusingIds. */
    private static Map<Integer, ClusterStatus> readServerStatuses(
            StitchgraphClient client, ClusterStatus view, Set<Integer> refusingIds) {
        Map<Integer, ClusterStatus> statuses = new ConcurrentHashMap<>(Map.of(view.serverId(), view));
        List<CompletableFuture<?>> requests = new ArrayList<>();
        for (ClusterStatus.Server server : view.servers()) {
            if (server.id() != view.serverId()) {
                requests.add(CompletableFuture.completedFuture(server.url())
                        .thenCompose(url -> client.async().getStatus(URI.create(url)))
                        .handle((status, error) -> {
                            if (error == null && status.serverId() == server.id()) {
                                statuses.put(server.id(), status);
                            } else if (error != null
                                    && error.getCause() instanceof StitchgraphException refusal
                                    && refusal.getCode() == ErrorCode.UNAUTHENTICATED) {
                                refusingIds.add(server.id());
                            }
                            return null;
                        }));
            }
        }
        requests.forEach(CompletableFuture::join);
        return statuses;
    }
}
