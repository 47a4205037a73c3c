package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas from which a shard's deltas can be fetched: the root's leader, the shard's other replicas and then all
 * root replicas. This replica counts too while its own history has blocks beyond a gap.
 */
record DeltaSources(ServerContext context, LabelResources resources, int shardId, LabelStore labels) {
    record Fetch(int sourceId, long afterVersion, long sentNanos) {
        boolean isAnsweredBy(@Nullable ShardUpdate update) {
            return update == null || update.baseVersion() == afterVersion;
        }
    }

    int countSources() {
        return 1
                + listPeerIds().size()
                + context.view().getHosts(Placement.ROOT).size();
    }

    /** Returns whether the source at sourceIndex, which wraps around, is a replica of the shard. */
    boolean isPeer(int sourceIndex) {
        int index = sourceIndex % countSources();
        return index > 0 && index <= listPeerIds().size();
    }

    /** Asks the source at sourceIndex, which wraps around, for the deltas after afterVersion. Returns null if it is blocked. */
    @Nullable
    Fetch sendFetch(int sourceIndex, long afterVersion) {
        ClusterView view = context.view();
        List<Integer> peerIds = listPeerIds();
        int index = sourceIndex % countSources();
        boolean isForRoot = !isPeer(sourceIndex);
        int sourceId = index == 0
                ? view.getLeader(Placement.ROOT)
                : isForRoot ? view.getHosts(Placement.ROOT).get(index - 1 - peerIds.size()) : peerIds.get(index - 1);
        if (!resources.fetchLimiter().admitFetch(sourceId)) {
            return null;
        }
        context.send(sourceId, new ReplicaMessage.FetchDeltas(shardId, isForRoot, afterVersion));
        context.addCount(Counter.DELTA_FETCHES, 1);
        return new Fetch(sourceId, afterVersion, context.getNanoTime());
    }

    private List<Integer> listPeerIds() {
        return context.view().getHosts(shardId).stream()
                .filter(id -> id != context.serverId() || labels.isBehindOwnHistory())
                .toList();
    }
}
