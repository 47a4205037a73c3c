package io.stitchgraph.protocol.cluster;

import io.stitchgraph.platform.EventLoop;
import org.jspecify.annotations.Nullable;

/** A task that runs once however often it is requested before it starts. Owned by the event loop. */
public final class CoalescingTask {
    private final ServerContext context;
    private final Runnable task;
    private boolean isDeferred;
    private EventLoop.@Nullable Timer timer;
    private long timerDeadlineNanos;
    private boolean isClosed;

    public CoalescingTask(ServerContext context, Runnable task) {
        this.context = context;
        this.task = task;
    }

    /** Runs the task at the end of this loop iteration. */
    public void runSoon() {
        if (!isDeferred) {
            isDeferred = true;
            context.messenger().defer(() -> {
                isDeferred = false;
                runUnlessClosed();
            });
        }
    }

    /** Runs the task after delayNanos, unless a run is already scheduled for an earlier time. */
    public void runWithin(long delayNanos) {
        long deadlineNanos = context.getNanoTime() + delayNanos;
        if (timer != null) {
            if (timerDeadlineNanos - deadlineNanos <= 0) {
                return;
            }
            timer.cancel();
        }
        timerDeadlineNanos = deadlineNanos;
        timer = context.platform().loop().schedule(delayNanos, () -> {
            timer = null;
            runUnlessClosed();
        });
    }

    /** Runs the task within periodNanos, together with the other periodic tasks of this server. */
    public void runAligned(long periodNanos) {
        runWithin(context.platform().loop().getAlignedDelay(periodNanos));
    }

    /** Prevents all further runs. */
    public void close() {
        isClosed = true;
    }

    private void runUnlessClosed() {
        if (!isClosed) {
            task.run();
        }
    }
}
