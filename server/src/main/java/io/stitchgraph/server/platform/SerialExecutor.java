package io.stitchgraph.server.platform;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks one at a time and in order on a shared pool. It yields the pool's thread after each task, so that a long
 * queue does not delay other executors. Tasks must not throw. Thread-safe.
 */
final class SerialExecutor implements Executor {
    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();

    SerialExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinishedCount.getAndIncrement() == 0) {
            pool.execute(this::runNextTask);
        }
    }

    private void runNextTask() {
        tasks.remove().run();
        if (unfinishedCount.decrementAndGet() > 0) {
            pool.execute(this::runNextTask);
        }
    }
}
