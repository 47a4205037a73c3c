package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.protocol.cluster.ServerContext;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Chooses the shard that logs a write of edges. No safety property depends on the choice. Owned by the event loop. */
final class LogSelector {
    private final ServerContext context;
    private final IntPredicate acceptsWrites;

    /** The results of selectShard since the last batches were sent, by defaultShardId. */
    private final Int2IntOpenHashMap selections = new Int2IntOpenHashMap();

    private final IntUnaryOperator rankShards = this::findBestShard;

    /** acceptsWrites tests whether this server's replica of a shard is in contact with a leader and a majority. */
    LogSelector(ServerContext context, IntPredicate acceptsWrites) {
        this.context = context;
        this.acceptsWrites = acceptsWrites;
    }

    /**
     * Returns a shard that this server leads, or else one that it hosts, because it exchanges frames with that leader
     * anyway. defaultShardId wins a tie, and is the result if there is neither, or if it is suspended.
     */
    int selectShard(int defaultShardId) {
        return selections.computeIfAbsent(defaultShardId, rankShards);
    }

    void clearSelections() {
        selections.clear();
    }

    private int findBestShard(int defaultShardId) {
        if (isSuspended(defaultShardId)) {
            return defaultShardId;
        }
        int bestId = defaultShardId;
        int bestRank = 0;
        for (int shardId : context.view().getLocalShardIds()) {
            int rank = (context.view().getLeader(shardId) == context.serverId() ? 3 : 1)
                    + (shardId == defaultShardId ? 1 : 0);
            if (rank > bestRank && acceptsWrites.test(shardId) && !isSuspended(shardId)) {
                bestId = shardId;
                bestRank = rank;
            }
        }
        return bestId;
    }

    /**
     * Returns the shard of the first source, unless the shard of any source or target is suspended. That shard could never
     * list the edge, so it must refuse the write.
     */
    int findDefaultShard(WriteKeys keys, long nowNanos) {
        if (context.view().hasSuspendedGroup(nowNanos)) {
            for (int endpoint = 0; endpoint < keys.getEndpointCount(); endpoint++) {
                int key = keys.getKey(endpoint);
                if (isSuspended(getShard(keys, key))) {
                    return getShard(keys, key);
                }
            }
        }
        return getShard(keys, keys.getSource(0));
    }

    private int getShard(WriteKeys keys, int key) {
        return context.partitioner().getShard(keys.getHash(key));
    }

    private boolean isSuspended(int shardId) {
        return context.view().findSuspensionReason(shardId, context.getNanoTime()) != null;
    }
}
