package io.stitchgraph.protocol.cluster;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Spaces the uses of one resource by the background work of a server while the cluster serves checks, so that a check seldom
 * queues behind them. Owned by the event loop.
 */
public final class Pacer {
    /** After an idle period, tasks with this total interval run at once, so that a small step is not delayed. */
    private static final long BURST_NANOS = 2_000_000;

    /** The steps of {@link #submitLoopStep} take 1 part in this many of the event loop. */
    private static final int LOOP_SHARE_DIVISOR = 5;

    private final EventLoop loop;
    private final BooleanSupplier hasChecks;
    private final ArrayDeque<LongSupplier> tasks = new ArrayDeque<>();
    private long nextStartNanos;

    public Pacer(EventLoop loop, BooleanSupplier hasChecks) {
        this.loop = loop;
        this.hasChecks = hasChecks;
        nextStartNanos = loop.getNanoTime() - BURST_NANOS;
    }

    /** task returns the interval from its start to that of the next. It may run during this call. */
    public void submitTask(LongSupplier task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            runDueTasks();
        }
    }

    /** Like {@link #submitTask}, for the time of the event loop. maxIntervalNanos keeps a step that was descheduled from stalling the others. */
    public void submitLoopStep(long maxIntervalNanos, Runnable step) {
        submitTask(() -> {
            long startNanos = loop.getNanoTime();
            step.run();
            return Math.min(LOOP_SHARE_DIVISOR * (loop.getNanoTime() - startNanos), maxIntervalNanos);
        });
    }

    private void runDueTasks() {
        while (!tasks.isEmpty()) {
            long nowNanos = loop.getNanoTime();
            long delayNanos =
                    hasChecks.getAsBoolean() ? Math.max(nextStartNanos - nowNanos, -BURST_NANOS) : -BURST_NANOS;
            if (delayNanos > 0) {
                loop.schedule(delayNanos, this::runDueTasks);
                return;
            }
            nextStartNanos = nowNanos + delayNanos + tasks.element().getAsLong();
            tasks.remove();
        }
    }
}
