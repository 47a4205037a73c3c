package io.stitchgraph.server.platform;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks one at a time and in order on a shared pool. After each task it yields the pool's thread if another executor
 * waits for one, and otherwise keeps it, which saves waking a second thread. Tasks must not throw. Thread-safe.
 */
final class SerialExecutor implements Executor {
    private final ThreadPoolExecutor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();

    SerialExecutor(ThreadPoolExecutor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinishedCount.getAndIncrement() == 0) {
            pool.execute(this::runTasks);
        }
    }

    private void runTasks() {
        do {
            tasks.remove().run();
            if (unfinishedCount.decrementAndGet() == 0) {
                return;
            }
        } while (pool.getQueue().isEmpty() && !pool.isShutdown());
        pool.execute(this::runTasks);
    }
}
