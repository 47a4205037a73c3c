package io.stitchgraph.platform;

import java.util.concurrent.Executor;

/**
 * The one thread that owns a part of a server's protocol state. Only {@link #execute} and {@link #getNanoTime} may be called from
 * other threads. An exception that escapes a task, here or on a worker, stops the server.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time. Only differences are meaningful. */
    long getNanoTime();

    /** Runs task on the loop later, in submission order. */
    @Override
    void execute(Runnable task);

    /** Returns whether this loop can have a core to itself, so that more messages in smaller batches shorten latency. */
    default boolean hasOwnCore() {
        return false;
    }

    /** Throws if another loop's thread is the caller. */
    default void requireOwnership() {}

    /** Runs task once, after at least delayNanos. */
    Timer schedule(long delayNanos, Runnable task);

    /**
     * Returns the time until the clock is next a multiple of periodNanos. Periodic tasks whose periods are multiples of
     * 250 ms use it to share their wake-ups and frames; see journal/idle-servers.md.
     */
    default long getAlignedDelay(long periodNanos) {
        return periodNanos - Math.floorMod(getNanoTime(), periodNanos);
    }

    /**
     * Runs task after the events that are ready now and before the loop blocks, in submission order. A task that is
     * submitted by such a task also runs before the loop blocks. This is the batching mechanism.
     */
    void runAfterBatch(Runnable task);

    /**
     * Returns a serial executor for blocking disk calls. A task returns its result through {@link #execute}, and never
     * waits for another task, because the simulator runs all of them on one thread.
     */
    Executor createWorker(WorkerKind kind);

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** The scheduling class of a worker. */
    enum WorkerKind {
        /** The write-ahead log: a dedicated thread. */
        LOG,
        /** Computation on a large state: a dedicated thread, so that the state stays in one core's cache. */
        COMPUTE,
        /** Work that a client or a peer waits for, and that never syncs: a shared pool. */
        FOREGROUND,
        /** Like FOREGROUND, for workers that also sync: a shared pool, so blocked syncs cannot occupy the foreground pool. */
        SYNC,
        /** Checkpoints and compaction: a shared pool that cannot occupy the foreground pool. */
        BACKGROUND,
        /** The workers of loads and audits: a shared pool of low priority, which may use the idle cores. */
        BATCH
    }
}
