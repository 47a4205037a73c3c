package io.stitchgraph.workload.load;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;

/**
 * The threads of the event loops.
 *
 * @param isPolling true if the threads never sleep, which needs a processor for each
 */
public record LoadThreads(ThreadFactory factory, boolean isPolling) {
    /** Returns threads that sleep when idle, and so can share processors with other work. */
    public static LoadThreads createSleeping() {
        return new LoadThreads(new DefaultThreadFactory("load", true), false);
    }
}
