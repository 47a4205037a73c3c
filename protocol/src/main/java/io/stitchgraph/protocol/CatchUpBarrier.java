package io.stitchgraph.protocol;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.shard.ShardReplica;
import java.util.Collection;

/**
 * Extends a server's warm-up until its shard replicas have caught up. Meanwhile its event loop and its disk are busy, so
 * it should get no lookups, relay nothing and lead no group. Owned by the event loop.
 */
final class CatchUpBarrier {
    private static final long POLL_NANOS = 50 * MILLISECOND;

    private final ServerContext context;
    private final Collection<ShardReplica> shards;
    private final CoalescingTask task;
    private boolean isCodeCold;

    /** shards is a view of the shard replicas on this server. */
    CatchUpBarrier(ServerContext context, Collection<ShardReplica> shards) {
        this.context = context;
        this.shards = shards;
        task = new CoalescingTask(context, this::updateView);
    }

    void setWarmingUp(boolean isWarmingUp) {
        isCodeCold = isWarmingUp;
        updateView();
    }

    private void updateView() {
        if (isCodeCold) {
            context.view().setWarmingUp(true);
        } else if (shards.stream().anyMatch(ShardReplica::isCatchingUp)) {
            task.runWithin(POLL_NANOS);
        } else {
            context.view().setWarmingUp(false);
        }
    }
}
