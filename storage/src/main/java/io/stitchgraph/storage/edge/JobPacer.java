package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one flush or merge over time, because a sync of the write-ahead log waits for whatever else the disk is
 * writing. The job may write in proportion to the edges that the store receives meanwhile, so it keeps up with any
 * load, plus a minimum rate. Owned by the event loop. journal/background-io.md
 * has the measurements.
 */
final class JobPacer {
    static final int WRITTEN_BYTES_PER_ADDED_BYTE = 2;
    static final int MIN_STEPS_PER_SECOND = 16;

    /** An operation waits for a purge, whose length follows the size of the store and not the additions. */
    static final int MIN_PURGE_STEPS_PER_SECOND = 96;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final int stepBytes;
    private final long maxStepNanos;
    private final long startNanos;
    private final LongSupplier addedBytes;
    private final long startAddedBytes;
    private final BooleanSupplier isEnabled;
    private long stepCount;
    private EventLoop.@Nullable Timer timer;

    /**
     * @param addedBytes the bytes that the store has received so far
     * @param isEnabled whether the job is limited at this time
     */
    JobPacer(EventLoop loop, int stepBytes, int minStepsPerSecond, LongSupplier addedBytes, BooleanSupplier isEnabled) {
        this.loop = loop;
        this.stepBytes = stepBytes;
        maxStepNanos = SECOND_NANOS / minStepsPerSecond;
        startNanos = loop.getNanoTime();
        this.addedBytes = addedBytes;
        startAddedBytes = addedBytes.getAsLong();
        this.isEnabled = isEnabled;
    }

    /** Returns the time in which a job writes byteCount at {@link #MIN_STEPS_PER_SECOND}. */
    static long computeMaxNanos(long byteCount, int stepBytes) {
        return byteCount / stepBytes * (SECOND_NANOS / MIN_STEPS_PER_SECOND);
    }

    /** Runs step once it is due, which may be now. */
    void runWhenDue(Runnable step) {
        if (isAheadOfSchedule()) {
            timer = loop.schedule(POLL_NANOS, () -> runWhenDue(step));
        } else {
            stepCount++;
            step.run();
        }
    }

    /** Drops the step that is waiting, if there is one. */
    void cancelStep() {
        if (timer != null) {
            timer.cancel();
        }
    }

    /** Returns whether the next step would have to wait. */
    boolean isAheadOfSchedule() {
        return stepCount > countDueSteps() && isEnabled.getAsBoolean();
    }

    /** Counts up to maxCount further steps that are overdue as run, and returns their number. */
    int takeOverdueSteps(int maxCount) {
        int count = Math.clamp(countDueSteps() - stepCount, 0, maxCount);
        stepCount += count;
        return count;
    }

    private long countDueSteps() {
        return WRITTEN_BYTES_PER_ADDED_BYTE * (addedBytes.getAsLong() - startAddedBytes) / stepBytes
                + (loop.getNanoTime() - startNanos) / maxStepNanos;
    }
}
