package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.Routing;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses servers as a routing client does. It follows the last routing of any server that it has used, which can be
 * outdated or come from a server that is cut off.
 */
final class ClientRouter {
    private final GraphCluster cluster;
    private final SplittableRandom random;
    private final Set<GraphCluster.Incarnation> watchedIncarnations = new HashSet<>();
    private @Nullable Routing routing;

    ClientRouter(GraphCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Subscribes to the routing of the server's current process, like a new stream. Returns serverId. */
    int watchServer(int serverId) {
        GraphCluster.Incarnation incarnation = cluster.getIncarnation(serverId);
        if (watchedIncarnations.add(incarnation)) {
            incarnation.getLoop().execute(() -> incarnation.getService().watchRouting(latest -> routing = latest));
        }
        return serverId;
    }

    /** Returns the leader of the shard with most of sourceKeys, unless it is unknown or avoided. */
    OptionalInt findWriteServer(List<String> sourceKeys) {
        List<Integer> shardIds = sourceKeys.stream().map(cluster::getShardId).toList();
        int shardId = shardIds.stream()
                .distinct()
                .max(Comparator.comparingLong(
                        id -> shardIds.stream().filter(id::equals).count()))
                .orElseThrow();
        return routing == null
                ? OptionalInt.empty()
                : chooseServer(routing, List.of(routing.shards().get(shardId).leaderId()));
    }

    /** Returns a replica of the key's shard that is not avoided, if one is known. */
    OptionalInt findReadServer(String key) {
        return routing == null
                ? OptionalInt.empty()
                : chooseServer(
                        routing, routing.shards().get(cluster.getShardId(key)).replicaIds());
    }

    private OptionalInt chooseServer(Routing current, List<Integer> candidateIds) {
        List<Integer> usableIds = candidateIds.stream()
                .filter(id -> !current.avoidedIds().contains(id)
                        && cluster.getServerIds().contains(id))
                .toList();
        return usableIds.isEmpty() ? OptionalInt.empty() : OptionalInt.of(Draws.drawElement(random, usableIds));
    }
}
