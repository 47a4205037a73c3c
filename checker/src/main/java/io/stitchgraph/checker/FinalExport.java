package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.FinalGraph;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses the exports that define the graph: of each shard, at the last version and at the one before each removal. */
final class FinalExport {
    private record Export(FinalGraph graph, Set<Integer> shardIds) {}

    private final NavigableMap<Long, Export> exportsByVersion = new TreeMap<>();

    /** The exports have mostly the same edges, and share one instance of each. */
    private final Map<Edge, Edge> distinctEdges = new HashMap<>();

    private final Report report;

    FinalExport(Report report) {
        this.report = report;
        exportsByVersion.put(-1L, new Export(new FinalGraph(report), Set.of()));
    }

    void addShardExport(Exchange exchange) {
        int shardId = Integer.parseInt(exchange.request().query().getOrDefault("shard", "0"));
        Export export = exportsByVersion.computeIfAbsent(
                exchange.parseVersion(), _ -> new Export(new FinalGraph(report), new TreeSet<>()));
        export.shardIds().add(shardId);
        exchange.response().lines().map(Json::parseTree).forEach(line -> {
            if (line.has("source")) {
                export.graph()
                        .addEdge(
                                shardId,
                                distinctEdges.computeIfAbsent(Json.parseEdge(line), edge -> edge),
                                Json.getLong(line, "version"));
            } else if (line.has("node") && !line.has("bare")) {
                export.graph()
                        .addBanChange(
                                shardId,
                                line.required("node").asText(),
                                Json.getBoolean(line, "banned"),
                                Json.getLong(line, "version"));
            }
        });
    }

    /** Returns the last version, or -1. */
    long getVersion() {
        return exportsByVersion.lastKey();
    }

    /** Returns the graph of the last version. */
    FinalGraph getGraph() {
        return exportsByVersion.lastEntry().getValue().graph();
    }

    /** Returns the shards that were exported at the last version. */
    Set<Integer> getShardIds() {
        return exportsByVersion.lastEntry().getValue().shardIds();
    }

    /** Returns null unless version was exported from the same shards as the last. */
    @Nullable
    FinalGraph findGraph(long version) {
        Export export = exportsByVersion.get(version);
        return export != null && export.shardIds().equals(getShardIds()) ? export.graph() : null;
    }
}
