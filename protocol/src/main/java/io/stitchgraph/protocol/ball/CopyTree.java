package io.stitchgraph.protocol.ball;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tree along which servers copy the filter. They are in the order of a binary heap with a higher fan-out: the ready servers with
 * shards first, each kind by descending id. Servers may disagree on it for a while. Owned by the event loop.
 */
final class CopyTree {
    /** A server sends the whole filter this many times. */
    private static final int FAN_OUT = 4;

    private final ServerContext context;
    private @Nullable Placement placement;
    private List<Integer> unreadyIds = List.of();
    private List<Integer> sourceIds = List.of();
    private boolean isRoot;

    CopyTree(ServerContext context) {
        this.context = context;
    }

    boolean isRoot() {
        return isRoot;
    }

    /** Returns this server's ancestors from its parent on, or the children of the root. */
    List<Integer> listSources() {
        return sourceIds;
    }

    /** Follows the view, and returns true if the sources have changed. */
    @SuppressWarnings("ReferenceEquality") // The view replaces a placement that changes.
    boolean updateOrder() {
        ClusterView view = context.view();
        if (view.getPlacement() == placement && view.getUnreadyIds().equals(unreadyIds)) {
            return false;
        }
        placement = view.getPlacement();
        unreadyIds = view.getUnreadyIds();
        Set<Integer> hostIds = new HashSet<>();
        IntStream.range(0, context.settings().shardCount()).forEach(shardId -> hostIds.addAll(view.getHosts(shardId)));
        List<Integer> order = placement.servers().stream()
                .map(ServerAddress::id)
                .sorted(Comparator.<Integer, Boolean>comparing(unreadyIds::contains)
                        .thenComparing(id -> !hostIds.contains(id))
                        .thenComparing(Comparator.reverseOrder()))
                .toList();
        int index = order.contains(context.serverId()) ? order.indexOf(context.serverId()) : order.size();
        List<Integer> newSourceIds = new ArrayList<>();
        for (int ancestor = index; ancestor > 0; ) {
            ancestor = (ancestor - 1) / FAN_OUT;
            newSourceIds.add(order.get(ancestor));
        }
        if (index == 0) {
            newSourceIds.addAll(order.subList(1, Math.min(order.size(), 1 + FAN_OUT)));
        }
        boolean hasChanged = isRoot != (index == 0) || !newSourceIds.equals(sourceIds);
        isRoot = index == 0;
        sourceIds = newSourceIds;
        return hasChanged;
    }
}
