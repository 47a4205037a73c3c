package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;

import io.stitchgraph.oracle.BanPathGenerator;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.List;
import java.util.SplittableRandom;

/** Sends the requests of a {@link BanPathGenerator} to random servers, open-loop. */
final class BanPathWorkload {
    /** With their lowest values, every search of a check is pruned. */
    static final List<String> PRUNING_KNOBS = List.of("ballMinSearchCount", "unprunedReadCount");

    private static final List<Integer> COMMON_DEGREES = List.of(3, 5, 30, 30);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SearchClient searches;
    private final SplittableRandom random;
    private final BanPathGenerator generator;
    private boolean isStopped;

    BanPathWorkload(GraphCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        searches = new SearchClient(client);
        generator = new BanPathGenerator(drawElement(random, COMMON_DEGREES), "node:0");
    }

    void startCalls(int sequencesPerSecond) {
        if (!isStopped) {
            sendSteps(generator.createSteps(random));
            cluster.getScheduler()
                    .schedule(
                            random.nextLong(2_000_000_000L / sequencesPerSecond), () -> startCalls(sequencesPerSecond));
        }
    }

    void stopCalls() {
        isStopped = true;
    }

    List<TextEdge> takeLoadEdges() {
        return convertEdges(generator.takeLoadEdges());
    }

    List<TextEdge> takeRemovableEdges() {
        return convertEdges(generator.takeRemovableEdges());
    }

    List<String> takeRemovableKeys() {
        return generator.takeRemovableKeys();
    }

    private void sendSteps(List<BanPathGenerator.Step> steps) {
        if (isStopped || steps.isEmpty()) {
            return;
        }
        Call<?> call = switch (steps.getFirst()) {
            case BanPathGenerator.WriteBans(List<String> keys, boolean isBanned) ->
                client.writeBans(drawServerId(), keys, isBanned, DEFAULT_TIMEOUT_MILLIS);
            case BanPathGenerator.WriteEdges(List<Edge> edges, Search search) ->
                search == null
                        ? client.writeEdges(drawServerId(), convertEdges(edges), List.of(), DEFAULT_TIMEOUT_MILLIS)
                        : sendSearch(convertEdges(edges), search);
        };
        var _ = call.addCompletionHandler(_ ->
                cluster.getScheduler().schedule(0, () -> sendSteps(steps.subList(1, steps.size()))));
    }

    private Call<?> sendSearch(List<TextEdge> edges, Search search) {
        ReadMode mode =
                drawChance(random, 0.25) ? ReadMode.FRESH : new ReadMode.Stale(drawLogUniform(random, 200, 10_000));
        if (drawChance(random, 0.15)) {
            searches.findPath(
                    drawServerId(), search.withStartKey(search.startKeys().getFirst()), mode, DEFAULT_TIMEOUT_MILLIS);
        }
        return searches.writeAndSearch(drawServerId(), edges, search, mode, DEFAULT_TIMEOUT_MILLIS);
    }

    private int drawServerId() {
        return drawElement(random, cluster.getServerIds());
    }

    private static List<TextEdge> convertEdges(List<Edge> edges) {
        return edges.stream()
                .map(edge -> new TextEdge(edge.source(), edge.target(), edge.type()))
                .toList();
    }
}
