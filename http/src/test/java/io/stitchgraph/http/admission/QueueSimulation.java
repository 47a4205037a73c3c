package io.stitchgraph.http.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Open-loop callers, a pair of {@link CheckQueue}s and a service in virtual time. The service has one processor, which
 * works in arrival order, also for calls that have expired. Receiving a call takes a little of that processor too.
 */
final class QueueSimulation {
    static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    static final int CAPACITY_PER_SECOND = 10_000;

    private static final long WORK_NANOS = 1000 * MILLISECOND / CAPACITY_PER_SECOND;

    /** Poisson arrivals of one kind of call, and their outcomes by the phase in which they arrived. */
    final class Callers {
        final boolean isWrite;
        final long timeoutNanos;
        double load;
        int retryCount;
        /** True if the end of each call starts another. */
        boolean isClosedLoop;

        Outcomes outcomes = new Outcomes();

        private Callers(boolean isWrite, long timeoutMillis) {
            this.isWrite = isWrite;
            timeoutNanos = timeoutMillis * MILLISECOND;
        }

        /** load is a multiple of the capacity. Returns the outcomes of the calls from now to the next phase. */
        Outcomes startPhase(double newLoad) {
            load = newLoad;
            outcomes = new Outcomes();
            return outcomes;
        }

        void sendCall() {
            outcomes.sentCount++;
            submit(this, outcomes, nowNanos, retryCount);
        }

        private void sendNextCall() {
            if (load > 0) {
                sendCall();
            }
            schedule(this::sendNextCall, (long) (random.nextExponential() * WORK_NANOS / (load > 0 ? load : 1)));
        }
    }

    static final class Outcomes {
        long sentCount;
        long inTimeCount;
        long refusalCount;
        long searchTimeoutCount;

        double getInTimeShare() {
            return (double) inTimeCount / sentCount;
        }

        double getGoodputShare(double seconds) {
            return inTimeCount / seconds / CAPACITY_PER_SECOND;
        }
    }

    private record Event(long nanos, long sequence, Runnable task) {}

    /** The latency without load. */
    long baseNanos = 3 * MILLISECOND;

    /** The share of the calls that need an unavailable shard. */
    double unavailableShare;

    /** The time of a call's search after its commit, from the call's latency up to then. It ends at 80% of the timeout. */
    LongUnaryOperator searchNanos = _ -> 0;

    /** The work of receiving any call, as a share of that of answering one. */
    double receiveCost = 0.002;

    private final SplittableRandom random = new SplittableRandom(1);
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private final Map<Boolean, CheckQueue> queues = new HashMap<>();
    private final boolean hasAdmission;
    private long nowNanos;
    private long eventCount;
    private long idleNanos;

    QueueSimulation(boolean hasAdmission) {
        this.hasAdmission = hasAdmission;
        queues.put(true, new CheckQueue(() -> nowNanos, this::schedule, null));
        queues.put(false, new CheckQueue(() -> nowNanos, this::schedule, queues.get(true)));
    }

    Callers addCallers(boolean isWrite, long timeoutMillis) {
        var callers = new Callers(isWrite, timeoutMillis);
        schedule(callers::sendNextCall, 0);
        return callers;
    }

    /** The service answers nothing for this long, as in a failover. */
    void stall(long millis) {
        idleNanos = Math.max(idleNanos, nowNanos) + millis * MILLISECOND;
    }

    void run(long millis) {
        long endNanos = nowNanos + millis * MILLISECOND;
        while (events.element().nanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos();
            event.task().run();
        }
        nowNanos = endNanos;
    }

    private void schedule(Runnable task, long delayNanos) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    /** Returns the time until the processor has done the work. */
    private long addWork(double share) {
        idleNanos = Math.max(idleNanos, nowNanos) + (long) (share * WORK_NANOS);
        return idleNanos - nowNanos;
    }

    private void submit(Callers callers, Outcomes outcomes, long dueNanos, int retryCount) {
        CheckQueue queue = queues.get(callers.isWrite);
        long deadlineNanos = nowNanos + callers.timeoutNanos;
        addWork(receiveCost);
        var ticket = new CheckQueue.Ticket(callers.timeoutNanos) {
            @Override
            protected void start(long startNanos) {
                long latencyNanos = addWork(1 - receiveCost) + (callers.isWrite ? baseNanos : baseNanos / 3);
                if (random.nextDouble() >= unavailableShare && nowNanos + latencyNanos <= deadlineNanos) {
                    long neededNanos = searchNanos.applyAsLong(latencyNanos);
                    long waitNanos = Math.clamp((deadlineNanos - nowNanos) * 4 / 5 - latencyNanos, 0, neededNanos);
                    schedule(() -> succeed(waitNanos, waitNanos < neededNanos), latencyNanos + waitNanos);
                } else {
                    schedule(this::expire, deadlineNanos - nowNanos);
                }
            }

            @Override
            protected void refuse() {
                outcomes.refusalCount++;
                retry();
            }

            @Override
            protected void expire() {
                queue.recordTimeout(this);
                retry();
            }

            private void succeed(long waitNanos, boolean hasSearchTimeout) {
                outcomes.inTimeCount += nowNanos - dueNanos <= callers.timeoutNanos ? 1 : 0;
                outcomes.searchTimeoutCount += hasSearchTimeout ? 1 : 0;
                queue.recordSuccess(this, waitNanos, hasSearchTimeout, nowNanos);
                if (callers.isClosedLoop) {
                    callers.sendCall();
                }
            }

            private void retry() {
                if (callers.isClosedLoop) {
                    schedule(callers::sendCall, 10 * MILLISECOND);
                } else if (retryCount > 0) {
                    schedule(() -> submit(callers, outcomes, dueNanos, retryCount - 1), MILLISECOND / 5);
                }
            }
        };
        if (hasAdmission) {
            queue.submit(ticket, nowNanos);
        } else {
            ticket.start(nowNanos);
        }
    }
}
