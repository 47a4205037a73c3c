package io.stitchgraph.testkit;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Virtual time. Events run on the calling thread, ordered by time and then by submission, and take no time themselves.
 * An exception from an event propagates to the caller of {@link #runFor} or {@link #runUntil}.
 */
public final class Scheduler {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long submittedCount;

    /** Returns the true time since the start of the simulation. Each server has its own, inexact clock. */
    public long getNanoTime() {
        return nowNanos;
    }

    public void schedule(long delayNanos, Runnable task) {
        if (delayNanos < 0) {
            throw new IllegalArgumentException("delayNanos=" + delayNanos + " must not be negative");
        }
        events.add(new Event(Math.addExact(nowNanos, delayNanos), submittedCount++, task));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until condition, which is evaluated after each one, is true. Returns false if timeout passed first. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
            events.remove();
            nowNanos = event.timeNanos;
            event.task.run();
        }
        return true;
    }

    /** A task with its position in time. */
    record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }
}
