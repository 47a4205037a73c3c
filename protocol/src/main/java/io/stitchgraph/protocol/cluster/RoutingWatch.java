package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.protocol.placement.Placement;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes the routing of a {@link ClusterView} to a listener whenever it has changed. Owned by the event loop. */
public final class RoutingWatch {
    /** A failure moves many leaders within milliseconds, and each routing goes to every client. */
    private static final long COALESCING_NANOS = 20 * ServerContext.MILLISECOND;

    private final ServerContext context;
    private final Consumer<Routing> listener;
    private @Nullable Routing lastRouting;

    private RoutingWatch(ServerContext context, Consumer<Routing> listener) {
        this.context = context;
        this.listener = listener;
    }

    /** Passes the current routing to listener before it returns. */
    public static void start(ServerContext context, Consumer<Routing> listener) {
        var watch = new RoutingWatch(context, listener);
        var task = new CoalescingTask(context, watch::publishRouting);
        context.view().addRoutingListener(() -> task.runWithin(COALESCING_NANOS));
        watch.publishRouting();
    }

    private void publishRouting() {
        ClusterView view = context.view();
        Placement placement = view.getPlacement();
        Set<Integer> avoidedIds = new TreeSet<>(view.getAvoidedIds());
        if (view.hasBusyRoot()) {
            // Every write and fresh read waits in its queues.
            avoidedIds.add(view.getLeader(Placement.ROOT));
        }
        var routing = new Routing(
                context.serverId(),
                context.settings().hashSeed(),
                placement.servers(),
                avoidedIds,
                IntStream.range(0, placement.shards().size())
                        .mapToObj(shardId -> new Routing.Shard(
                                view.getLeader(shardId),
                                placement.getGroup(shardId).target()))
                        .toList());
        if (!routing.equals(lastRouting)) {
            lastRouting = routing;
            listener.accept(routing);
        }
    }
}
