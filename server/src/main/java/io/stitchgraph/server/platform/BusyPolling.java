package io.stitchgraph.server.platform;

import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an event loop polls instead of blocking. Waking a thread costs more than most events, for both the
 * sleeper and the waker, so a busy loop polls briefly after each event. That needs a spare core. journal/latency.md and
 * journal/http-hot-path.md have the measurements. Owned by the loop's thread.
 */
final class BusyPolling {
    private static final long POLL_NANOS = 500_000;

    /** A loop polls only while the mean gap between its batches of work is shorter. */
    private static final long MAX_AVERAGE_GAP_NANOS = 150_000;

    /** Under a microsecond, by which a ready socket may be read later. journal/http-offload.md has the measurements. */
    private static final int MAX_PAUSE_COUNT = 20;

    private static final int MIN_PROCESSOR_COUNT = 4;

    private static final long MAX_SAMPLE_NANOS = 500_000;
    private static final int AVERAGED_GAP_COUNT = 64;

    private static final ThreadLocal<@Nullable BusyPolling> CURRENT = new ThreadLocal<>();

    private final long pollNanos = isEnabled() ? POLL_NANOS : 0;
    private long lastWorkNanos = System.nanoTime();
    private long averageGapNanos = MAX_SAMPLE_NANOS;
    private long pollUntilNanos = lastWorkNanos;

    static boolean isEnabled() {
        return Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT;
    }

    /** Returns whether the calling thread is an event loop for which requests are waiting at most times. */
    static boolean isCurrentThreadBusy() {
        BusyPolling polling = CURRENT.get();
        return polling != null && polling.averageGapNanos < MAX_SAMPLE_NANOS / 2;
    }

    void bindToCurrentThread() {
        CURRENT.set(this);
    }

    /** Called at the end of a batch of work that began at startNanos. */
    void recordWork(long startNanos) {
        long gapNanos = Math.min(startNanos - lastWorkNanos, MAX_SAMPLE_NANOS);
        averageGapNanos += (gapNanos - averageGapNanos) / AVERAGED_GAP_COUNT;
        lastWorkNanos = System.nanoTime();
        pollUntilNanos = lastWorkNanos + (averageGapNanos < MAX_AVERAGE_GAP_NANOS ? pollNanos : 0);
    }

    /** Called after an iteration without work. A pause leaves the core's execution units to its other hardware thread. */
    void pauseWhileEmpty(Queue<Runnable> tasks) {
        if (shouldPoll()) {
            for (int count = 0; count < MAX_PAUSE_COUNT && tasks.isEmpty(); count++) {
                Thread.onSpinWait();
            }
        }
    }

    boolean shouldPoll() {
        return System.nanoTime() - pollUntilNanos < 0;
    }
}
