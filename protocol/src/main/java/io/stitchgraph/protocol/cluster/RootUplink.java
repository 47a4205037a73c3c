package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces the messages from this server to root replicas, so that a relay's reports and queries share frames and the
 * root's frame rate does not grow with the load or the cluster. A message after an idle interval leaves at once.
 * journal/relay-pacing.md has the measurements. Owned by the event loop.
 */
final class RootUplink {
    /** All relays together send a root replica at most one frame in this time. */
    private static final long ROOT_FRAME_NANOS = 125_000;

    private record Queued(int serverId, Message message) {}

    private final ServerContext context;
    private final CoalescingTask flush;
    private final List<Queued> queue = new ArrayList<>();
    private long intervalNanos;
    private long flushNanos;

    RootUplink(ServerContext context) {
        this.context = context;
        flush = new CoalescingTask(context, this::flushIfDue);
        flushNanos = context.getNanoTime();
    }

    /** A relayCount of 0 turns pacing off. */
    void setRelayCount(int relayCount) {
        intervalNanos = relayCount * ROOT_FRAME_NANOS + context.getTimeouts().batchNanos() / 4;
    }

    void send(int serverId, Message message) {
        if (intervalNanos == 0 && queue.isEmpty()) {
            context.send(serverId, message);
        } else {
            queue.add(new Queued(serverId, message));
            flush.runSoon();
        }
    }

    private void flushIfDue() {
        if (queue.isEmpty()) {
            return;
        }
        long nowNanos = context.getNanoTime();
        if (nowNanos - flushNanos < intervalNanos) {
            flush.runWithin(flushNanos + intervalNanos - nowNanos);
            return;
        }
        flushNanos = nowNanos;
        for (Queued queued : queue) {
            context.send(queued.serverId(), queued.message());
            // It has waited here already.
            context.messenger().markUrgent(queued.serverId());
        }
        queue.clear();
    }
}
