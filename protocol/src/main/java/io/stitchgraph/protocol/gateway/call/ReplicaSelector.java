package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** Chooses the replica for each attempt of a read. Owned by the event loop. */
final class ReplicaSelector {
    private static final long FALLBACK_NANOS = 1000 * MILLISECOND;

    /** A replica that answered when the nearest one did not. */
    private record FallbackReplica(int serverId, long startNanos) {}

    private final ServerContext context;
    private final Int2ObjectOpenHashMap<FallbackReplica> fallbacksByShard = new Int2ObjectOpenHashMap<>();

    ReplicaSelector(ServerContext context) {
        this.context = context;
        context.view().addExclusionListener(fallbacksByShard::clear);
    }

    int chooseFirstReplica(int shardId) {
        FallbackReplica fallback = fallbacksByShard.isEmpty() ? null : fallbacksByShard.get(shardId);
        if (fallback != null && context.getNanoTime() - fallback.startNanos() < FALLBACK_NANOS) {
            return fallback.serverId();
        }
        fallbacksByShard.remove(shardId);
        return context.view().getNearestHost(shardId);
    }

    /** Returns the replica after previousId. The second attempt skips avoided servers, and later ones try all. */
    int chooseNextReplica(int shardId, int previousId, int attemptCount) {
        List<Integer> hosts = context.view().getHosts(shardId);
        int previousIndex = hosts.indexOf(previousId);
        for (int offset = 1; attemptCount == 1 && offset < hosts.size(); offset++) {
            int serverId = hosts.get((previousIndex + offset) % hosts.size());
            if (!context.view().getAvoidedIds().contains(serverId)) {
                return serverId;
            }
        }
        return hosts.get((previousIndex + 1) % hosts.size());
    }

    void recordAnswer(int shardId, int senderId, int attemptCount) {
        if (senderId == context.view().getNearestHost(shardId)) {
            fallbacksByShard.remove(shardId);
        } else if (attemptCount > 1) {
            fallbacksByShard.put(shardId, new FallbackReplica(senderId, context.getNanoTime()));
        }
    }
}
