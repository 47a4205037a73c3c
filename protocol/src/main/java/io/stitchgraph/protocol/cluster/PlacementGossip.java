package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;

/**
 * Spreads the placement without the root. A server with an empty or old disk may know only servers that have since been
 * removed, and the root may be unable to elect a leader without it. So each server regularly tells its epoch to one of
 * the next few servers in id order, and the one with the older placement fetches the newer. Owned by the event loop.
 */
public final class PlacementGossip {
    private static final long PERIOD_NANOS = 500 * MILLISECOND;
    private static final int SUCCESSOR_COUNT = 3;

    private final ServerContext context;
    private final CoalescingTask task;
    private int successorIndex;

    public PlacementGossip(ServerContext context) {
        this.context = context;
        task = new CoalescingTask(context, this::announceEpoch);
        task.runAligned(PERIOD_NANOS);
    }

    /** Fetches a newer placement. {@code RecoveryEpochsFilter} answers a sender that has an older one. */
    public void handleFetch(int senderId, StreamMessage.FetchPlacement fetch) {
        Placement placement = context.view().getPlacement();
        if (fetch.epoch() > placement.epoch()) {
            context.send(senderId, new StreamMessage.FetchPlacement(placement.epoch()));
        }
    }

    private void announceEpoch() {
        Placement placement = context.view().getPlacement();
        if (placement.epoch() > 0) {
            List<Integer> serverIds =
                    placement.servers().stream().map(ServerAddress::id).toList();
            successorIndex = (successorIndex + 1) % SUCCESSOR_COUNT;
            int index = (serverIds.indexOf(context.serverId()) + 1 + successorIndex) % serverIds.size();
            context.send(serverIds.get(index), new StreamMessage.FetchPlacement(placement.epoch()));
        }
        task.runAligned(PERIOD_NANOS);
    }
}
