package io.stitchgraph.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The export of the last version before a removal, or at the end, which assigns a version to each edge and ban change. */
public final class FinalGraph {
    final Map<Edge, Long> edgeVersions = new HashMap<>();
    final Map<String, NavigableMap<Long, Boolean>> banChanges = new TreeMap<>();
    final Map<String, Integer> shardIds = new HashMap<>();

    private final Findings findings;
    private @Nullable Map<String, List<Edge>> edgesByKey;

    public FinalGraph(Findings findings) {
        this.findings = findings;
    }

    public void addEdge(int shardId, Edge edge, long version) {
        checkItem(shardId, edge.source(), edgeVersions.put(edge, version) == null, edge);
    }

    public void addBanChange(int shardId, String key, boolean isBanned, long version) {
        Boolean previous = banChanges.computeIfAbsent(key, _ -> new TreeMap<>()).put(version, isBanned);
        checkItem(shardId, key, previous == null, "the ban change of " + key + " at version=" + version);
    }

    /** Returns null unless the node is the source of an edge or has a ban change. */
    public @Nullable Integer findShardId(String key) {
        return shardIds.get(key);
    }

    public boolean containsEdge(Edge edge, long version) {
        return edgeVersions.getOrDefault(edge, Long.MAX_VALUE) <= version;
    }

    public int getEdgeCount() {
        return edgeVersions.size();
    }

    /** Returns the edges of version that start or end at key. No edge may be added afterwards. */
    Stream<Edge> streamEdges(String key, long version) {
        if (edgesByKey == null) {
            edgesByKey = groupByKey(edgeVersions.keySet());
        }
        return edgesByKey.getOrDefault(key, List.of()).stream().filter(edge -> containsEdge(edge, version));
    }

    static Map<String, List<Edge>> groupByKey(Collection<Edge> edges) {
        Map<String, List<Edge>> groups = new HashMap<>();
        for (Edge edge : edges) {
            for (String key : Set.copyOf(List.of(edge.source(), edge.target()))) {
                groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(edge);
            }
        }
        return groups;
    }

    NavigableMap<Long, Boolean> getBanChanges(String key) {
        return banChanges.getOrDefault(key, Collections.emptyNavigableMap());
    }

    boolean isBanned(String key, long version) {
        var change = getBanChanges(key).floorEntry(version);
        return change != null && change.getValue();
    }

    private void checkItem(int shardId, String key, boolean isFirstCopy, Object item) {
        Integer previousShardId = shardIds.put(key, shardId);
        if (!isFirstCopy || (previousShardId != null && previousShardId != shardId)) {
            findings.addViolation(
                    Rule.EXACTNESS, "the final export repeats an item, or has a node on two shards", item);
        }
    }
}
