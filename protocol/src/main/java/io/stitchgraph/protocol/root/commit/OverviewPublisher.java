package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RankingMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.replication.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Publishes the shards' leaders, the graph's totals, the revision of the operations and the cluster version for one {@link RootLeader}. No
 * safety property depends on them. Owned by the event loop.
 */
final class OverviewPublisher {
    private static final long LEADER_TIMEOUT_NANOS = 2500 * MILLISECOND;

    private record ShardLeaderInfo(int serverId, long term, long heardNanos) {}

    record Totals(long nodeCount, long componentCount, List<HeavyUpdate> largestComponents) {
        Totals(Stitcher stitcher) {
            this(stitcher.getNodeCount(), stitcher.getComponentCount(), stitcher.getLargestComponents());
        }
    }

    private final ServerContext context;
    private final Publisher publisher;
    private final Map<Integer, ShardLeaderInfo> shardLeaders = new HashMap<>();
    private final long startNanos;
    private long leadersChangedNanos;

    OverviewPublisher(ServerContext context, Publisher publisher) {
        this.context = context;
        this.publisher = publisher;
        startNanos = context.getNanoTime();
        leadersChangedNanos = startNanos;
    }

    /** Returns when an overview last named other leaders than the one before it. */
    long getLeadersChangedNanos() {
        return leadersChangedNanos;
    }

    boolean isFromDeposedLeader(RootCommand.ShardProgress progress) {
        ShardLeaderInfo known = shardLeaders.get(progress.shardId());
        return known != null && progress.term() < known.term();
    }

    /** Returns true if the shard had another leader before, or none. */
    boolean recordLeader(RootCommand.ShardProgress progress) {
        ShardLeaderInfo previous = shardLeaders.put(
                progress.shardId(), new ShardLeaderInfo(progress.leaderId(), progress.term(), context.getNanoTime()));
        return previous == null || previous.serverId() != progress.leaderId();
    }

    /** The leader of a suspended shard does not report, so all hosts of a silent shard are asked. Their labels are equal. */
    void sendRankingRequests(List<RankingScan.Request> requests) {
        for (RankingScan.Request request : requests) {
            ShardLeaderInfo leader = shardLeaders.get(request.shardId());
            var query = new RankingMessage.Query(request);
            if (context.getNanoTime() - (leader == null ? startNanos : leader.heardNanos()) >= LEADER_TIMEOUT_NANOS) {
                context.view().getHosts(request.shardId()).forEach(serverId -> context.send(serverId, query));
            } else if (leader != null) {
                context.send(leader.serverId(), query);
            }
        }
    }

    /** Sends nothing if the overview is unchanged. */
    void publishOverview(Totals totals, long operationRevision, int clusterVersion, long upgradeVersion) {
        long nowNanos = context.getNanoTime();
        List<Integer> leaderIds = IntStream.range(0, context.settings().shardCount())
                .mapToObj(shardId -> {
                    ShardLeaderInfo info = shardLeaders.get(shardId);
                    return info != null && nowNanos - info.heardNanos() < LEADER_TIMEOUT_NANOS
                            ? info.serverId()
                            : Replica.NO_LEADER;
                })
                .toList();
        StreamMessage.ClusterOverview oldOverview = context.view().getOverview();
        if (!leaderIds.equals(oldOverview.shardLeaders())) {
            leadersChangedNanos = nowNanos;
        }
        LongFunction<StreamMessage.ClusterOverview> createOverview = id -> new StreamMessage.ClusterOverview(
                id,
                leaderIds,
                totals.nodeCount(),
                totals.componentCount(),
                totals.largestComponents(),
                operationRevision,
                clusterVersion,
                upgradeVersion);
        if (!createOverview.apply(oldOverview.overviewId()).equals(oldOverview)) {
            StreamMessage.ClusterOverview overview =
                    createOverview.apply(context.platform().random().nextLong());
            context.view().setOverview(overview);
            publisher.publishMessage(overview);
        }
    }
}
