package io.stitchgraph.http.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a check only if {@link LatencyModel} expects its answer before its deadline, so that no work is spent on calls
 * that expire. What happens to the others depends on the state:
 *
 * <ul>
 *   <li><b>Normal.</b> They wait, and the newest starts as soon as it fits. So a burst or a stall sheds nothing.
 *   <li><b>Overloaded,</b> once calls have been waiting for two timeouts although others succeeded all along, or far
 *       more wait than could ever succeed. All but a few are refused at once, and the started calls get a larger margin.
 *       It ends after OVERLOAD_NANOS without a refusal.
 * </ul>
 *
 * <p>The state holds only for timeouts like the one that showed it, so calls with a hopeless timeout cause no refusal of
 * others. journal/load-shedding.md has the alternatives and measurements. Owned by one HTTP thread.
 */
public final class CheckQueue {
    /** This many calls always start. */
    static final int MIN_IN_FLIGHT_COUNT = 16;

    /** One call starts in this time regardless of the model, which only new samples can correct. */
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long OVERLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The backlog of a stall has started or expired one timeout after its end. The model may need another to adapt. */
    private static final int BACKLOG_TIMEOUT_COUNT = 2;

    /** In a stall, calls arrive at up to this multiple of the peak rate of successes, because callers retry. */
    private static final int FLOOD_FACTOR = 5;

    private static final int MIN_FLOOD_COUNT = 128;

    // The shares of a call's remaining time that its predicted queueing delay may take.
    private static final double NORMAL_DELAY_SHARE = 1;
    private static final double OVERLOADED_DELAY_SHARE = 0.5;

    /** The share of its timeout for which a call may wait in the overloaded state. */
    private static final double OVERLOADED_WAIT_SHARE = 0.2;

    /** A call for which the queue runs exactly one of the three abstract methods. They may call the queue. */
    public abstract static class Ticket {
        private final long timeoutNanos;
        private long deadlineNanos;
        private long startNanos;
        /** The calls in flight when this one started, itself included. 0 while it is not in flight. */
        private int inFlightCount;

        protected Ticket(long timeoutNanos) {
            this.timeoutNanos = timeoutNanos;
        }

        /** The call must later be passed to recordSuccess, recordTimeout or release. */
        protected abstract void start(long nowNanos);

        /** The server is overloaded. */
        protected abstract void refuse();

        /** The deadline has passed while the call waited. */
        protected abstract void expire();
    }

    private final LongSupplier clock;
    private final ObjLongConsumer<Runnable> scheduler;
    private final @Nullable CheckQueue slowerQueue;
    private final LatencyModel model;

    /** The newest is last. */
    private List<Ticket> waitingTickets = new ArrayList<>();

    private int inFlightCount;
    private long lastStartNanos;
    private boolean isSweepScheduled;

    /** Whether calls have been both waiting and succeeding ever since backlogStartNanos. */
    private boolean hasBacklog;

    private long backlogStartNanos;
    private long overloadedTimeoutNanos;
    private long overloadEndNanos;

    /**
     * @param scheduler runs a task on the owner thread after a delay in nanoseconds
     * @param slowerQueue while it refuses calls, this queue does too. Its own faster calls would otherwise take all capacity.
     */
    public CheckQueue(LongSupplier clock, ObjLongConsumer<Runnable> scheduler, @Nullable CheckQueue slowerQueue) {
        this.clock = clock;
        this.scheduler = scheduler;
        this.slowerQueue = slowerQueue;
        lastStartNanos = clock.getAsLong();
        overloadEndNanos = lastStartNanos;
        model = new LatencyModel(2 * MIN_IN_FLIGHT_COUNT, lastStartNanos);
    }

    public void submit(Ticket ticket, long nowNanos) {
        ticket.deadlineNanos = nowNanos + ticket.timeoutNanos;
        if (!tryDecide(ticket, waitingTickets.size(), nowNanos)) {
            waitingTickets.add(ticket);
            scheduleSweep();
        }
    }

    /** searchNanos is the time for which a write has waited for its searches after its commit, and otherwise 0. */
    public void recordSuccess(Ticket ticket, long searchNanos, boolean hasSearchTimeout, long nowNanos) {
        if (ticket.inFlightCount == 0) {
            return;
        }
        hasBacklog &= !waitingTickets.isEmpty() && !model.isStalled(waitingTickets.getLast().timeoutNanos, nowNanos);
        long commitNanos = nowNanos - ticket.startNanos - searchNanos;
        model.addSuccess(
                commitNanos,
                hasSearchTimeout ? model.estimateSearchNanos(commitNanos) : searchNanos,
                ticket.inFlightCount,
                nowNanos);
        release(ticket);
        while (!waitingTickets.isEmpty() && canStart(waitingTickets.getLast(), nowNanos)) {
            start(waitingTickets.removeLast(), nowNanos);
        }
        if (!hasBacklog) {
            backlogStartNanos = nowNanos;
        }
        hasBacklog = !waitingTickets.isEmpty();
    }

    public void recordTimeout(Ticket ticket) {
        if (ticket.inFlightCount > 0) {
            model.addTimeout(ticket.timeoutNanos, ticket.inFlightCount, clock.getAsLong());
            release(ticket);
        }
    }

    /** Ends a call whose outcome says nothing about the load. Like the two methods above, it ignores one that is not in flight. */
    public void release(Ticket ticket) {
        if (ticket.inFlightCount > 0) {
            ticket.inFlightCount = 0;
            inFlightCount--;
        }
    }

    /** Returns false if ticket must wait. */
    private boolean tryDecide(Ticket ticket, int waitingCount, long nowNanos) {
        if (!isExempt(nowNanos) && slowerQueue != null && slowerQueue.isRefusing(ticket.timeoutNanos, nowNanos)) {
            ticket.refuse();
        } else if (canStart(ticket, nowNanos)) {
            start(ticket, nowNanos);
        } else if (isOverloaded(ticket.timeoutNanos, nowNanos) && !mayWaitInOverload(ticket, waitingCount, nowNanos)) {
            if (ticket.timeoutNanos >= overloadedTimeoutNanos / 2) {
                overloadEndNanos = nowNanos + OVERLOAD_NANOS;
            }
            ticket.refuse();
        } else {
            return false;
        }
        return true;
    }

    /** Calls end in batches, and a few waiting ones replace them at once. */
    private boolean mayWaitInOverload(Ticket ticket, int waitingCount, long nowNanos) {
        return waitingCount < inFlightCount / 2
                && ticket.deadlineNanos - nowNanos > (1 - OVERLOADED_WAIT_SHARE) * ticket.timeoutNanos;
    }

    private boolean isExempt(long nowNanos) {
        return inFlightCount < MIN_IN_FLIGHT_COUNT || nowNanos - lastStartNanos >= PROBE_INTERVAL_NANOS;
    }

    private boolean isOverloaded(long timeoutNanos, long nowNanos) {
        return nowNanos - overloadEndNanos < 0 && timeoutNanos - timeoutNanos / 4 <= overloadedTimeoutNanos;
    }

    private boolean isRefusing(long timeoutNanos, long nowNanos) {
        return isOverloaded(timeoutNanos, nowNanos)
                && !isExempt(nowNanos)
                && !model.fitsDeadline(inFlightCount + 1, timeoutNanos, OVERLOADED_DELAY_SHARE);
    }

    private boolean canStart(Ticket ticket, long nowNanos) {
        long remainingNanos = ticket.deadlineNanos - nowNanos;
        double maxShare = isOverloaded(ticket.timeoutNanos, nowNanos) ? OVERLOADED_DELAY_SHARE : NORMAL_DELAY_SHARE;
        return remainingNanos > 0
                && (isExempt(nowNanos) || model.fitsDeadline(inFlightCount + 1, remainingNanos, maxShare));
    }

    private void start(Ticket ticket, long nowNanos) {
        ticket.inFlightCount = ++inFlightCount;
        ticket.startNanos = nowNanos;
        lastStartNanos = nowNanos;
        ticket.start(nowNanos);
    }

    private void scheduleSweep() {
        if (!isSweepScheduled) {
            isSweepScheduled = true;
            scheduler.accept(this::sweepTickets, SWEEP_INTERVAL_NANOS);
        }
    }

    private void sweepTickets() {
        isSweepScheduled = false;
        long nowNanos = clock.getAsLong();
        List<Ticket> sweptTickets = waitingTickets;
        waitingTickets = new ArrayList<>();
        List<Ticket> remainingTickets = new ArrayList<>();
        for (Ticket ticket : sweptTickets.reversed()) {
            detectOverload(ticket, sweptTickets.size(), nowNanos);
            if (ticket.deadlineNanos - nowNanos <= 0) {
                ticket.expire();
            } else if (!tryDecide(ticket, remainingTickets.size(), nowNanos)) {
                remainingTickets.add(ticket);
            }
        }
        waitingTickets.addAll(0, remainingTickets.reversed());
        if (waitingTickets.isEmpty()) {
            hasBacklog = false;
        } else {
            scheduleSweep();
        }
    }

    private void detectOverload(Ticket ticket, int waitingCount, long nowNanos) {
        long timeoutNanos = ticket.timeoutNanos;
        boolean hasStandingBacklog = hasBacklog
                && nowNanos - backlogStartNanos > BACKLOG_TIMEOUT_COUNT * timeoutNanos
                && !model.isStalled(timeoutNanos, nowNanos);
        // A flood looks like a stall once receiving it takes all of the processor.
        boolean isFlooded = ticket.deadlineNanos - nowNanos <= 0
                && waitingCount > MIN_FLOOD_COUNT + FLOOD_FACTOR * model.countPeakSuccesses(timeoutNanos);
        if ((hasStandingBacklog || isFlooded) && !isOverloaded(timeoutNanos, nowNanos)) {
            overloadedTimeoutNanos = timeoutNanos;
            overloadEndNanos = nowNanos + OVERLOAD_NANOS;
        }
    }
}
