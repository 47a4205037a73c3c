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

    /**
     * Every server tells every client of a change, in a message that lists all servers. A delay in proportion to the square
     * of their number, 4 s for 200, bounds the bytes that a client receives in a second.
     */
    private static final long NANOS_PER_SERVER_PAIR = 100_000;

    private static final long MAX_DELAY_NANOS = 10_000 * ServerContext.MILLISECOND;

    /** Fewer servers' routings are too small to delay a client. */
    private static final int MIN_DELAYING_SERVER_COUNT = 25;

    private final ServerContext context;
    private final Consumer<Routing> listener;
    private final CoalescingTask publishTask;
    private @Nullable Routing lastRouting;
    private boolean isPublishScheduled;

    private RoutingWatch(ServerContext context, Consumer<Routing> listener) {
        this.context = context;
        this.listener = listener;
        publishTask = new CoalescingTask(context, () -> {
            isPublishScheduled = false;
            publishRouting(createRouting());
        });
    }

    /** Passes the current routing to listener before it returns. */
    public static void start(ServerContext context, Consumer<Routing> listener) {
        var watch = new RoutingWatch(context, listener);
        var task = new CoalescingTask(context, watch::handleChange);
        context.view().addRoutingListener(() -> task.runWithin(COALESCING_NANOS));
        watch.publishRouting(watch.createRouting());
    }

    /**
     * A client takes from each server whether to avoid that one, so this is published at once. An outdated leader costs a
     * call at most one hop, and a client finds a silent server by itself.
     */
    private void handleChange() {
        Routing routing = createRouting();
        long serverCount = routing.servers().size();
        if (lastRouting == null
                || serverCount < MIN_DELAYING_SERVER_COUNT
                || isSelfAvoided(routing) != isSelfAvoided(lastRouting)
                || !routing.servers().equals(lastRouting.servers())) {
            publishRouting(routing);
        } else if (!isPublishScheduled) {
            isPublishScheduled = true;
            // The delay is random, so that a client does not get the routings of all servers at once.
            long maxDelayNanos = Math.min(serverCount * serverCount * NANOS_PER_SERVER_PAIR, MAX_DELAY_NANOS);
            publishTask.runWithin(context.platform().random().nextLong(maxDelayNanos));
        }
    }

    private static boolean isSelfAvoided(Routing routing) {
        return routing.avoidedIds().contains(routing.serverId());
    }

    private void publishRouting(Routing routing) {
        if (!routing.equals(lastRouting)) {
            lastRouting = routing;
            listener.accept(routing);
        }
    }

    private Routing createRouting() {
        ClusterView view = context.view();
        Placement placement = view.getPlacement();
        Set<Integer> avoidedIds = new TreeSet<>(view.getAvoidedIds());
        if (view.hasBusyRoot()) {
            // Every write and fresh read waits in its queues.
            avoidedIds.add(view.getLeader(Placement.ROOT));
        }
        if (view.hasDedicatedRelays()) {
            // Writes wait in their queues too, and none of a call's lookups would be local there.
            avoidedIds.addAll(view.listDefaultRelays());
            avoidedIds.addAll(placement.root().hosts());
        }
        return new Routing(
                context.serverId(),
                context.settings().hashSeed(),
                placement.servers(),
                avoidedIds,
                IntStream.range(0, placement.shards().size())
                        .mapToObj(shardId -> new Routing.Shard(
                                view.getLeader(shardId),
                                placement.getGroup(shardId).target()))
                        .toList());
    }
}
