package io.stitchgraph.client;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.schema.Routing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The servers of each key, as one Routing names them. Immutable. */
final class ShardMap {
    record Shard(@Nullable Endpoint leader, List<Endpoint> replicas) {}

    private final Hasher64 hasher;
    private final List<Shard> shards;

    ShardMap(Routing routing, Map<Integer, Endpoint> endpointsById) {
        hasher = Hashing.komihash5_0(routing.getHashSeed());
        shards = routing.getShardsList().stream()
                .map(shard -> new Shard(
                        endpointsById.get(shard.getLeader()),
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

    int getShardCount() {
        return shards.size();
    }

    int findShardId(byte[] key, int offset, int length) {
        return (int) (((hasher.hashBytesToLong(key, offset, length) & 0xFFFFFF) * shards.size()) >>> 24);
    }
}
