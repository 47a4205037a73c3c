package io.stitchgraph.protocol.backfill;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.shard.ShardReplica;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the edges that releases before 0.6.0 have stored their reverse entries. It runs one {@link BackfillPass} at a time
 * for the shards that this server leads. Only the destinations record progress, so a pass begins by asking them, and is
 * repeated in each term and after each recovery. Owned by the event loop.
 */
public final class Backfill {
    private static final long POLL_NANOS = 1000 * MILLISECOND;

    /** While this is unchanged, no other server is the origin, and no destination has lost what it has confirmed. */
    private record Leadership(ShardReplica shard, long term, int gapCount) {}

    private final ServerContext context;
    private final StageCalls calls;
    private final Collection<ShardReplica> shards;
    private final CoalescingTask pollTask;
    private final Set<Leadership> finishedLeaderships = new HashSet<>();
    private @Nullable Leadership runningLeadership;
    private @Nullable BackfillPass pass;

    private Backfill(ServerContext context, StageCalls calls, Collection<ShardReplica> shards) {
        this.context = context;
        this.calls = calls;
        this.shards = shards;
        pollTask = new CoalescingTask(context, this::pollShards);
    }

    /** shards is a live view of this server's replicas. */
    public static void start(ServerContext context, StageCalls calls, Collection<ShardReplica> shards) {
        new Backfill(context, calls, shards).pollTask.runAligned(POLL_NANOS);
    }

    private void pollShards() {
        long upgradeVersion = context.view().getUpgradeVersion();
        if (upgradeVersion == 0) {
            return;
        }
        pollTask.runAligned(POLL_NANOS);
        int gapCount = context.view().getMetadata().content().gaps().size();
        List<Leadership> leaderships = shards.stream()
                .filter(shard -> shard.getReplica().isLeader())
                .map(shard -> new Leadership(shard, shard.getReplica().getTerm(), gapCount))
                .toList();
        finishedLeaderships.retainAll(leaderships);
        if (pass != null && !leaderships.contains(runningLeadership)) {
            pass.cancelPass();
            pass = null;
        }
        if (pass == null && upgradeVersion != ClusterView.UNKNOWN_VERSION) {
            leaderships.stream()
                    .filter(leadership -> !finishedLeaderships.contains(leadership))
                    .findFirst()
                    .ifPresent(leadership -> startPass(leadership, upgradeVersion));
        }
    }

    private void startPass(Leadership leadership, long upgradeVersion) {
        runningLeadership = leadership;
        pass = new BackfillPass(context, calls, leadership.shard(), upgradeVersion, () -> {
            finishedLeaderships.add(leadership);
            pass = null;
            pollTask.runSoon();
        });
        pass.requestPositions();
    }
}
