package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.FinalGraph;
import java.util.Set;
import java.util.TreeSet;

/** Parses the final export of each shard into one {@link FinalGraph}. */
final class FinalExport {
    final FinalGraph graph;
    final Set<Integer> shardIds = new TreeSet<>();

    private long version = -1;

    FinalExport(Report report) {
        graph = new FinalGraph(report);
    }

    void addShardExport(Exchange export) {
        int shardId = Integer.parseInt(export.request().query().getOrDefault("shard", "0"));
        shardIds.add(shardId);
        version = export.parseVersion();
        export.response().lines().map(Json::parseTree).forEach(line -> {
            if (line.has("node")) {
                graph.addBanChange(
                        shardId,
                        line.required("node").asText(),
                        Json.getBoolean(line, "banned"),
                        Json.getLong(line, "version"));
            } else if (!line.has("end")) {
                graph.addEdge(shardId, Json.parseEdge(line), Json.getLong(line, "version"));
            }
        });
    }

    long getVersion() {
        return version;
    }
}
