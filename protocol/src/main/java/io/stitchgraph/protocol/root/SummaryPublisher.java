package io.stitchgraph.protocol.root;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.replication.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Publishes the shards' leaders and the graph's totals for one {@link RootLeader}. Only routing and the status depend on
 * them. Owned by the event loop.
 */
final class SummaryPublisher {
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
    private long leadersChangedNanos;

    SummaryPublisher(ServerContext context, Publisher publisher) {
        this.context = context;
        this.publisher = publisher;
        leadersChangedNanos = context.getNanoTime();
    }

    /** Returns when a summary last named other leaders than the one before it. */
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

    /** Sends nothing if the summary is unchanged. */
    void publishSummary(Totals totals) {
        long nowNanos = context.getNanoTime();
        List<Integer> leaderIds = IntStream.range(0, context.settings().shardCount())
                .mapToObj(shardId -> {
                    ShardLeaderInfo info = shardLeaders.get(shardId);
                    return info != null && nowNanos - info.heardNanos() < LEADER_TIMEOUT_NANOS
                            ? info.serverId()
                            : Replica.NO_LEADER;
                })
                .toList();
        StreamMessage.ClusterSummary oldSummary = context.view().getSummary();
        if (!leaderIds.equals(oldSummary.shardLeaders())) {
            leadersChangedNanos = nowNanos;
        }
        LongFunction<StreamMessage.ClusterSummary> createSummary = id -> new StreamMessage.ClusterSummary(
                id, leaderIds, totals.nodeCount(), totals.componentCount(), totals.largestComponents());
        if (!createSummary.apply(oldSummary.summaryId()).equals(oldSummary)) {
            StreamMessage.ClusterSummary summary =
                    createSummary.apply(context.platform().random().nextLong());
            context.view().setSummary(summary);
            publisher.publishMessage(summary);
        }
    }
}
