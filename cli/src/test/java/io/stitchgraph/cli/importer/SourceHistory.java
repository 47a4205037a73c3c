package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.VersionedEdge;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A generated history of one cluster, which writes the exports of any of its versions. */
final class SourceHistory {
    static final int SHARD_COUNT = 3;
    static final int ALL_SHARDS = -1;
    static final long LAST_VERSION = 90;
    /** Some of them have no edge. */
    static final List<String> ACCOUNTS =
            IntStream.range(0, 24).mapToObj(index -> "account:" + index).toList();

    private static final int EDGES_PER_VERSION = 6;

    final String clusterId;
    private final List<VersionedEdge> edges = new ArrayList<>();
    private final List<BanChange> changes = new ArrayList<>();

    /** Every version changes every shard, so the versions in a file say nothing about the other shards. */
    SourceHistory(String clusterId, Random random) {
        this.clusterId = clusterId;
        Set<String> bannedNodes = new HashSet<>();
        for (long version = 1; version <= LAST_VERSION; version++) {
            for (int index = 0; index < EDGES_PER_VERSION; index++) {
                String source = ACCOUNTS.get(SHARD_COUNT * random.nextInt(6) + index % SHARD_COUNT);
                edges.add(new VersionedEdge(source, "card:" + clusterId + edges.size(), "link", version));
            }
            String node = ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
            changes.add(new BanChange(node, bannedNodes.add(node) || !bannedNodes.remove(node), version));
        }
    }

    /** Returns the lines of an export. Without isNamed, the last one is that of release 0.3.0. */
    List<String> createExport(long version, int shard, boolean isNamed) {
        List<String> lines = new ArrayList<>();
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            for (BanChange change : changes) {
                if (isExported(change.node(), change.version(), version, shard, shardId)) {
                    lines.add("{\"node\":\"%s\",\"banned\":%b,\"version\":%d}"
                            .formatted(change.node(), change.banned(), change.version()));
                }
            }
            for (VersionedEdge edge : edges) {
                if (isExported(edge.source(), edge.version(), version, shard, shardId)) {
                    lines.add("{\"source\":\"%s\",\"target\":\"%s\",\"type\":\"link\",\"version\":%d}"
                            .formatted(edge.source(), edge.target(), edge.version()));
                }
            }
        }
        String origin = ",\"clusterId\":\"%s\"%s,\"shardCount\":%d"
                .formatted(clusterId, shard == ALL_SHARDS ? "" : ",\"shard\":" + shard, SHARD_COUNT);
        long edgeCount = lines.stream().filter(line -> line.contains("source")).count();
        lines.add("{\"end\":true,\"version\":%d,\"edgeCount\":%d%s}"
                .formatted(version, edgeCount, isNamed ? origin : ""));
        return lines;
    }

    Set<Edge> getEdges(long version) {
        return edges.stream()
                .filter(edge -> edge.version() <= version)
                .map(edge -> new Edge(edge.source(), edge.target(), edge.type()))
                .collect(Collectors.toSet());
    }

    boolean isBanned(String node, long version) {
        return changes.stream()
                .filter(change -> change.node().equals(node) && change.version() <= version)
                .reduce(false, (_, change) -> change.banned(), (_, last) -> last);
    }

    private static boolean isExported(String node, long recordVersion, long version, int shard, int shardId) {
        return recordVersion <= version
                && ACCOUNTS.indexOf(node) % SHARD_COUNT == shardId
                && (shard == ALL_SHARDS || shard == shardId);
    }
}
