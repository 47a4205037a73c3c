package io.stitchgraph.server.platform;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The threads of workers. A pool that many workers share adds a thread for each that waits for disk space, so reads go on. */
final class WorkerPool extends ThreadPoolExecutor {
    private static final ThreadLocal<@Nullable WorkerPool> CURRENT_POOL = new ThreadLocal<>();

    private final boolean isShared;

    WorkerPool(ThreadFactory threadFactory, int threadCount, boolean isShared) {
        // The queue is unbounded, so a task is discarded only after close.
        super(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                threadFactory,
                new DiscardPolicy());
        this.isShared = isShared;
    }

    static boolean isSharedThread() {
        return CURRENT_POOL.get() != null;
    }

    /** Runs task, which may block for a long time, on this thread. */
    static void runBlocking(Runnable task) {
        WorkerPool pool = CURRENT_POOL.get();
        if (pool == null) {
            task.run();
            return;
        }
        pool.addThread();
        try {
            task.run();
        } finally {
            pool.removeThread();
        }
    }

    @Override
    protected void beforeExecute(Thread thread, Runnable task) {
        if (isShared) {
            CURRENT_POOL.set(this);
        }
    }

    private synchronized void addThread() {
        setMaximumPoolSize(getMaximumPoolSize() + 1);
        setCorePoolSize(getMaximumPoolSize());
    }

    private synchronized void removeThread() {
        setCorePoolSize(getCorePoolSize() - 1);
        setMaximumPoolSize(getCorePoolSize());
    }
}
