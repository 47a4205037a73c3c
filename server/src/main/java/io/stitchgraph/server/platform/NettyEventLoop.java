package io.stitchgraph.server.platform;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The protocol's event loop, on the Netty thread that also serves the peer connections.
 *
 * <p>One iteration handles ready sockets, due timers, queued tasks and then the after-batch tasks. It blocks only if no
 * task is queued. Tasks have their own queue because Netty drains its queue for up to a second without polling, so a
 * long job that yields by resubmitting itself would starve the sockets.
 *
 * <p>An exception that escapes a task, a timer or a worker goes to the failure handler, which halts a real server.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    /** For this long, tasks that are submitted during a batch still join it. */
    private static final long BATCH_EXTENSION_NANOS = 100_000;

    private static final int MAX_ROUND_TASK_COUNT = 16_384;

    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> roundTasks = new ArrayDeque<>();
    private final Queue<Runnable> afterBatchTasks = new ArrayDeque<>();
    private final List<ExecutorService> pools = new CopyOnWriteArrayList<>();
    private final WorkerPool foregroundPool;
    private final WorkerPool syncPool;
    private final WorkerPool backgroundPool;
    private final WorkerPool batchPool;
    private final BusyPolling polling = new BusyPolling();
    private final IoLoop ioLoop;

    public NettyEventLoop(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        int processorCount = Runtime.getRuntime().availableProcessors();
        foregroundPool = createPool(
                new DefaultThreadFactory("foreground", true), Math.clamp(processorCount, 2, 8), /* isShared= */ true);
        syncPool = createPool(
                new DefaultThreadFactory("sync", true), foregroundPool.getCorePoolSize(), /* isShared= */ true);
        backgroundPool = createPool(
                new DefaultThreadFactory("background", true),
                Math.clamp(processorCount / 2, 2, 4),
                /* isShared= */ true);
        batchPool = createPool(new BatchThreadFactory(), Math.clamp(processorCount - 1, 1, 16), /* isShared= */ true);
        ioLoop = new IoLoop();
        ioLoop.execute(() -> {}); // Netty starts its thread with the first task.
    }

    /** Returns the Netty view of this loop, for registering channels. */
    public IoEventLoop getIoLoop() {
        return ioLoop;
    }

    /** Treats failure like an exception that escaped a task. */
    public void reportFailure(Throwable failure) {
        failureHandler.accept(failure);
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        submittedTasks.add(task);
        ioLoop.wakeUpIfBlocked();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Future<?> future = ioLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void runAfterBatch(Runnable task) {
        if (!ioLoop.inEventLoop()) {
            throw new IllegalStateException("runAfterBatch was called on thread "
                    + Thread.currentThread().getName());
        }
        afterBatchTasks.add(task);
    }

    @Override
    public Executor createWorker(WorkerKind kind) {
        Executor worker = switch (kind) {
            case LOG -> createPool(new LatencyThreadFactory("log", true), 1, /* isShared= */ false);
            case COMPUTE -> createPool(new DefaultThreadFactory("compute", true), 1, /* isShared= */ false);
            case FOREGROUND -> new SerialExecutor(foregroundPool);
            case SYNC -> new SerialExecutor(syncPool);
            case BACKGROUND -> new SerialExecutor(backgroundPool);
            case BATCH -> new SerialExecutor(batchPool);
        };
        return task -> worker.execute(() -> runTask(task));
    }

    /** Closes all channels and stops all threads. A server process never calls this: it just exits. */
    @Override
    public void close() {
        ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        pools.forEach(ExecutorService::close);
    }

    private WorkerPool createPool(ThreadFactory threadFactory, int threadCount, boolean isShared) {
        var pool = new WorkerPool(threadFactory, threadCount, isShared);
        pools.add(pool);
        return pool;
    }

    private void runBatch() {
        long startNanos = System.nanoTime();
        boolean hasWork = !submittedTasks.isEmpty() || !afterBatchTasks.isEmpty();
        do {
            Runnable task;
            while (roundTasks.size() < MAX_ROUND_TASK_COUNT && (task = submittedTasks.poll()) != null) {
                roundTasks.add(task);
            }
            drainTasks(roundTasks);
        } while (!submittedTasks.isEmpty() && System.nanoTime() - startNanos < BATCH_EXTENSION_NANOS);
        drainTasks(afterBatchTasks);
        if (hasWork) {
            polling.recordWork(startNanos);
        }
    }

    private void drainTasks(Queue<Runnable> tasks) {
        Runnable task;
        while ((task = tasks.poll()) != null) {
            runTask(task);
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            reportFailure(failure);
        }
    }

    /** Netty's loop calls runAllTasks after each poll, and hasTasks after it has armed its wakeup and before it blocks. */
    private final class IoLoop extends SingleThreadIoEventLoop {
        IoLoop() {
            super(null, new LatencyThreadFactory("protocol", false), Transport.createHandlerFactory());
        }

        void wakeUpIfBlocked() {
            if (!inEventLoop()) {
                wakeup(false);
            }
        }

        @Override
        protected boolean runAllTasks(long timeoutNanos) {
            boolean hasRunTasks = super.runAllTasks(timeoutNanos);
            runBatch();
            return hasRunTasks;
        }

        @Override
        protected boolean hasTasks() {
            return super.hasTasks() || !submittedTasks.isEmpty() || polling.shouldPoll();
        }
    }
}
