package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.function.IntPredicate;

/** Chooses the shard that logs a write of edges. No safety property depends on the choice. Owned by the event loop. */
final class LogSelector {
    private final ServerContext context;
    private final IntPredicate acceptsWrites;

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
     * Returns the shard of the first source, unless another source's is suspended. Its store can take no edge, so it must
     * refuse the write.
     */
    int findDefaultShard(WriteKeys keys, int edgeCount) {
        int searchCount = context.view().hasSuspendedGroup(context.getNanoTime()) ? edgeCount : 0;
        for (int edge = 0; edge < searchCount; edge++) {
            if (isSuspended(getSourceShard(keys, edge))) {
                return getSourceShard(keys, edge);
            }
        }
        return getSourceShard(keys, 0);
    }

    private int getSourceShard(WriteKeys keys, int edge) {
        return context.partitioner().getShard(keys.getHash(keys.getSource(edge)));
    }

    private boolean isSuspended(int shardId) {
        return context.view().findSuspensionReason(shardId, context.getNanoTime()) != null;
    }
}
