package io.stitchgraph.protocol.api;

import java.util.List;
import java.util.Set;

/**
 * Where a client's calls are fastest, as one server sees it. An outdated routing costs only time.
 *
 * @param avoidedIds the servers that are slow, down, starting or about to stop, and in a large cluster the root's leader
 * @param shards by shard id
 */
public record Routing(
        int serverId, long hashSeed, List<ServerAddress> servers, Set<Integer> avoidedIds, List<Shard> shards) {
    /** The last known leader of a shard, and its voters. */
    public record Shard(int leaderId, List<Integer> replicaIds) {}
}
