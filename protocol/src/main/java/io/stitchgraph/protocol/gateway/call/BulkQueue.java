package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Makes bulk work yield to checks. The work is divided into slices, which start in arrival order through a window. While
 * there are checks, the window is one full slice, and each slice keeps its share of it for a multiple of its own
 * duration. So a check meets at most one slice of each queue, and bulk work slows down as latency rises.
 *
 * <p>Yielding must cause no timeout, so a slice that reaches its due time starts regardless of the window. Costs are in
 * edges with short keys. journal/bulk-queue.md has the measurements. Owned by the event loop.
 */
public final class BulkQueue {
    public static final int SLICE_COST = 128;

    /** The pause after a slice, in multiples of its duration. */
    private static final int PAUSE_FACTOR = 1;

    /** A slice that waits for an unavailable shard, or whose request has ended, must not block the others. */
    private static final long MAX_HOLD_NANOS = 50 * MILLISECOND;

    /** A part of a request. */
    public interface Slice {
        /** Starts the work and returns its cost. onEnd should run when it succeeds. */
        long start(Runnable onEnd);
    }

    private final ServerContext context;
    private final CheckActivity checks;
    private final long windowWithoutChecks;
    private final CoalescingTask startTask;
    /** Each with the timer of its due time. */
    private final SequencedMap<Ticket, EventLoop.Timer> waitingTickets = new LinkedHashMap<>();

    private long heldCost;

    public BulkQueue(ServerContext context, CheckActivity checks, long windowWithoutChecks) {
        this.context = context;
        this.checks = checks;
        this.windowWithoutChecks = windowWithoutChecks;
        startTask = new CoalescingTask(context, this::startWaitingSlices);
    }

    boolean isYielding() {
        return checks.isActive();
    }

    /** progress is the share of request that is complete after slice. It sets the due time. */
    public void submitSlice(Request<?> request, double progress, Slice slice) {
        var ticket = new Ticket(request, slice);
        if (waitingTickets.isEmpty() && hasCapacity()) {
            ticket.startSlice();
            return;
        }
        context.addCount(Counter.DELAYED_SLICES, 1);
        long delayNanos = Math.max(0, request.computeDueNanos(progress) - context.getNanoTime());
        waitingTickets.put(ticket, context.platform().loop().schedule(delayNanos, () -> {
            waitingTickets.remove(ticket);
            ticket.startSlice();
        }));
    }

    private boolean hasCapacity() {
        return heldCost < (isYielding() ? SLICE_COST : windowWithoutChecks);
    }

    private void startWaitingSlices() {
        while (!waitingTickets.isEmpty() && hasCapacity()) {
            var next = waitingTickets.pollFirstEntry();
            next.getValue().cancel();
            next.getKey().startSlice();
        }
    }

    /** One slice, from its submission until it has left the window. */
    private final class Ticket {
        private final Request<?> request;
        private final Slice slice;
        private final CoalescingTask release = new CoalescingTask(context, this::releaseCost);
        private long startNanos;
        private long cost;

        Ticket(Request<?> request, Slice slice) {
            this.request = request;
            this.slice = slice;
        }

        void startSlice() {
            if (!request.isDone()) {
                startNanos = context.getNanoTime();
                release.runWithin(MAX_HOLD_NANOS);
                cost = slice.start(this::handleEnd);
                heldCost += cost;
            }
        }

        private void handleEnd() {
            release.runWithin(isYielding() ? PAUSE_FACTOR * (context.getNanoTime() - startNanos) : 0);
        }

        private void releaseCost() {
            heldCost -= cost;
            cost = 0;
            startTask.runSoon();
        }
    }
}
