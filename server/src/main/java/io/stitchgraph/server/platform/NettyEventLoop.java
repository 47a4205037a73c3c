package io.stitchgraph.server.platform;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on a Netty thread, which also serves connections: those of the peers for the protocol loop, and those of
 * clients for the others.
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

    private static final boolean HAS_OWN_CORE = BusyPolling.isEnabled();
    private static final int MAX_ROUND_TASK_COUNT = 16_384;

    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> roundTasks = new ArrayDeque<>();
    private final Queue<Runnable> afterBatchTasks = new ArrayDeque<>();
    private final WorkerPools workers;
    private final BusyPolling polling = new BusyPolling();
    private final IoLoop ioLoop;

    /** Creates a protocol loop. */
    public NettyEventLoop(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        workers = new WorkerPools();
        ioLoop = new IoLoop(null, new ThreadPerTaskExecutor(new LatencyThreadFactory("protocol", false)));
        ioLoop.execute(polling::bindToCurrentThread); // Netty starts its thread with the first task.
    }

    /** Creates a further loop of protocolLoop's server, which its group shuts down. */
    NettyEventLoop(NettyEventLoop protocolLoop, IoEventLoopGroup group, Executor threadStarter) {
        failureHandler = protocolLoop.failureHandler;
        workers = protocolLoop.workers;
        ioLoop = new IoLoop(group, threadStarter);
        ioLoop.execute(polling::bindToCurrentThread);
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
    public boolean hasOwnCore() {
        return HAS_OWN_CORE;
    }

    @Override
    public void requireOwnership() {
        if (!ioLoop.inEventLoop()) {
            throw new IllegalStateException(
                    "thread " + Thread.currentThread().getName() + " has used the state of another event loop");
        }
    }

    @Override
    public void runAfterBatch(Runnable task) {
        requireOwnership();
        afterBatchTasks.add(task);
    }

    @Override
    public Executor createWorker(WorkerKind kind) {
        Executor worker = workers.createWorker(kind);
        return task -> worker.execute(() -> runTask(task));
    }

    /** Closes all channels and stops all threads. A server process never calls this: it just exits. */
    @Override
    public void close() {
        ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        workers.close();
    }

    private void runBatch(long startNanos, boolean hasRunNettyTasks) {
        long extensionStartNanos = System.nanoTime();
        boolean hasWork = hasRunNettyTasks || !submittedTasks.isEmpty() || !afterBatchTasks.isEmpty();
        do {
            Runnable task;
            while (roundTasks.size() < MAX_ROUND_TASK_COUNT && (task = submittedTasks.poll()) != null) {
                roundTasks.add(task);
            }
            drainTasks(roundTasks);
        } while (!submittedTasks.isEmpty() && System.nanoTime() - extensionStartNanos < BATCH_EXTENSION_NANOS);
        drainTasks(afterBatchTasks);
        if (hasWork) {
            polling.recordWork(startNanos);
        } else {
            polling.pauseWhileEmpty(submittedTasks);
        }
    }

    private void drainTasks(Queue<Runnable> tasks) {
        Runnable task;
        while ((task = tasks.poll()) != null) {
            runTask(task);
        }
    }

    void runTask(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            reportFailure(failure);
        }
    }

    /** Netty's loop calls runAllTasks after each poll, and hasTasks after it has armed its wakeup and before it blocks. */
    final class IoLoop extends SingleThreadIoEventLoop {
        IoLoop(@Nullable IoEventLoopGroup group, Executor threadStarter) {
            super(group, threadStarter, Transport.createHandlerFactory());
        }

        NettyEventLoop getOwner() {
            return NettyEventLoop.this;
        }

        void wakeUpIfBlocked() {
            if (!inEventLoop()) {
                wakeup(false);
            }
        }

        @Override
        protected boolean runAllTasks(long timeoutNanos) {
            long startNanos = System.nanoTime();
            boolean hasRunTasks = super.runAllTasks(timeoutNanos);
            runBatch(startNanos, hasRunTasks);
            if (super.hasTasks()) {
                // The batch has completed calls, whose responses should not wait for the next requests to be read.
                runBatch(System.nanoTime(), super.runAllTasks(timeoutNanos));
            }
            return hasRunTasks;
        }

        @Override
        protected boolean hasTasks() {
            return super.hasTasks() || !submittedTasks.isEmpty() || polling.shouldPoll();
        }
    }
}
