package io.stitchgraph.server.platform;

import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates the threads of loads and audits, which yield the processor to all others. */
final class BatchThreadFactory extends DefaultThreadFactory {
    /** A third of the usual share. A thread that starves would delay the safepoints of the whole process. */
    private static final int NICE_INCREMENT = 5;

    BatchThreadFactory() {
        super("batch", true);
    }

    @Override
    public Thread newThread(Runnable task) {
        return super.newThread(() -> {
            Libc.lowerPriority(NICE_INCREMENT);
            task.run();
        });
    }
}
