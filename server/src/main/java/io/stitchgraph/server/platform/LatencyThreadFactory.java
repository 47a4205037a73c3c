package io.stitchgraph.server.platform;

import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Creates the threads that a request waits for. They ask Linux for a short time slice, so that on waking they preempt
 * compaction, compilation and garbage collection, and do not wait milliseconds for that slice to end. Their share of
 * the processor stays the same. journal/latency.md has the measurements.
 */
public final class LatencyThreadFactory extends DefaultThreadFactory {
    /** The shortest slice that the kernel accepts. */
    private static final long SLICE_NANOS = 100_000;

    public LatencyThreadFactory(String poolName, boolean isDaemon) {
        super(poolName, isDaemon);
    }

    @Override
    public Thread newThread(Runnable task) {
        return super.newThread(() -> {
            Libc.requestTimeSlice(SLICE_NANOS);
            task.run();
        });
    }
}
