package io.stitchgraph.protocol.gateway.ban;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Keeps a ban request without basedOnVersion from undoing one that began after its client gave up. It acts when a part of
 * the request has a position in a shard's queue, which no request that begins later can overtake.
 *
 * <ul>
 *   <li>The client must not have cancelled by then. So whatever follows a cancellation is behind that position.
 *   <li>A client can also give up silently. If the position may have come more than the concurrency window after the
 *       request's arrival, the part is conditional on a version that was committed by the end of that window. Every
 *       request that began later has a higher one.
 * </ul>
 *
 * <p>journal/bug-abandoned-unban-undoes-ban.md shows why the window cannot be 0. Owned by the event loop.
 */
public final class ArrivalOrder {
    private final ServerContext context;
    private final VersionTimeline timeline;
    private final BanRequest.Sender sender;
    private final long windowEndNanos;

    public ArrivalOrder(ServerContext context, VersionTimeline timeline, BanRequest.Sender sender, long timeoutMillis) {
        this.context = context;
        this.timeline = timeline;
        this.sender = sender;
        // A pipelined request's timeout starts after its predecessors, but its client may count from the arrival.
        long windowMillis = Math.min(BanRequest.CONCURRENCY_WINDOW_MILLIS, timeoutMillis);
        // The clock is read before the age, so a pause between the two only makes the arrival earlier.
        long nowNanos = context.getNanoTime();
        windowEndNanos = nowNanos - sender.getMaxAgeNanos() + windowMillis * MILLISECOND;
    }

    /** Fails request, or passes the version on which a part that has just got its position is conditional. */
    void confirmPosition(Request<?> request, Consumer<OptionalLong> onConfirmed) {
        OptionalLong condition = context.getNanoTime() - windowEndNanos <= 0
                ? OptionalLong.empty()
                : OptionalLong.of(timeline.findVersion(windowEndNanos));
        sender.confirmWaiting(Callback.create(
                _ -> {
                    if (!request.isDone()) {
                        onConfirmed.accept(condition);
                    }
                },
                request::fail));
    }
}
