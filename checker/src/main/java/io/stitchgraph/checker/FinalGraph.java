package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Report.Rule;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The final export, which assigns a version to each edge and ban change. The write checkers validate it. */
final class FinalGraph {
    final Map<Edge, Long> edgeVersions = new HashMap<>();
    final Map<String, NavigableMap<Long, Boolean>> banChanges = new HashMap<>();
    /** Known for the nodes that are the source of an edge or have a ban change. */
    final Map<String, Integer> shardIds = new HashMap<>();

    final Set<Integer> exportedShardIds = new TreeSet<>();
    private long version = -1;

    void addShardExport(Exchange export, Report report) {
        int shardId = Integer.parseInt(export.request().query().getOrDefault("shard", "0"));
        exportedShardIds.add(shardId);
        version = export.parseVersion();
        export.response()
                .lines()
                .map(Json::parseTree)
                .filter(line -> !line.has("end"))
                .forEach(line -> {
                    long lineVersion = line.required("version").asLong();
                    String key =
                            line.required(line.has("node") ? "node" : "source").asText();
                    Object duplicate = line.has("node")
                            ? banChanges
                                    .computeIfAbsent(key, _ -> new TreeMap<>())
                                    .put(lineVersion, line.required("banned").asBoolean())
                            : edgeVersions.put(Edge.parseJson(line), lineVersion);
                    Integer previousShardId = shardIds.put(key, shardId);
                    if (duplicate != null || (previousShardId != null && previousShardId != shardId)) {
                        report.addViolation(
                                Rule.EXACTNESS, "the final export repeats a line, or has a node on two shards", line);
                    }
                });
    }

    long getVersion() {
        return version;
    }

    NavigableMap<Long, Boolean> getBanChanges(String key) {
        return banChanges.getOrDefault(key, Collections.emptyNavigableMap());
    }

    boolean isBanned(String key, long atVersion) {
        var change = getBanChanges(key).floorEntry(atVersion);
        return change != null && change.getValue();
    }
}
