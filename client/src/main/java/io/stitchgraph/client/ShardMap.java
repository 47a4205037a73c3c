package io.stitchgraph.client;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.schema.Routing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The servers of each key, as one Routing names them. Immutable. */
final class ShardMap {
    /** @param leaderShare the share of the shard's writes that its leader should get */
    record Shard(@Nullable Endpoint leader, double leaderShare, List<Endpoint> replicas) {}

    private final Hasher64 hasher;
    private final List<Shard> shards;
    private final List<Endpoint> leaders;

    /** The leaders of fewer shards than the average leader. */
    private final List<Endpoint> spareLeaders;

    ShardMap(Routing routing, Map<Integer, Endpoint> endpointsById) {
        hasher = Hashing.komihash5_0(routing.getHashSeed());
        Map<Integer, Long> shardCountsByLeader = routing.getShardsList().stream()
                .collect(Collectors.groupingBy(Routing.Shard::getLeader, Collectors.counting()));
        double meanShardCount = (double) routing.getShardsCount() / shardCountsByLeader.size();
        leaders = shardCountsByLeader.keySet().stream()
                .map(endpointsById::get)
                .filter(Objects::nonNull)
                .toList();
        spareLeaders = shardCountsByLeader.entrySet().stream()
                .filter(entry -> entry.getValue() < meanShardCount)
                .map(entry -> endpointsById.get(entry.getKey()))
                .filter(Objects::nonNull)
                .toList();
        shards = routing.getShardsList().stream()
                .map(shard -> new Shard(
                        endpointsById.get(shard.getLeader()),
                        meanShardCount / shardCountsByLeader.getOrDefault(shard.getLeader(), 1L),
                        shard.getReplicasList().stream()
                                .map(endpointsById::get)
                                .filter(Objects::nonNull)
                                .toList()))
                .toList();
    }

    @Nullable
    Shard findShard(String key) {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        return shards.isEmpty() ? null : shards.get(findShardId(bytes, 0, bytes.length));
    }

    /**
     * Returns the leader that should log a write of edges. Any shard can, at the cost of one remote lookup, so a server that
     * has taken over the shards of slow or failed ones gets no more of these writes than the others.
     */
    @Nullable
    Endpoint selectLogLeader(Shard shard) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return shard.leaderShare() >= 1 || spareLeaders.isEmpty() || random.nextDouble() < shard.leaderShare()
                ? shard.leader()
                : spareLeaders.get(random.nextInt(spareLeaders.size()));
    }

    /** Returns each server that leads a shard once. */
    List<Endpoint> getLeaders() {
        return leaders;
    }

    int getShardCount() {
        return shards.size();
    }

    int findShardId(byte[] key, int offset, int length) {
        return (int) (((hasher.hashBytesToLong(key, offset, length) & 0xFFFFFF) * shards.size()) >>> 24);
    }
}
