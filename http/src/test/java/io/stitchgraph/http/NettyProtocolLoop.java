package io.stitchgraph.http;

import io.netty.util.concurrent.EventExecutor;
import io.stitchgraph.platform.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The part of {@link EventLoop} that the HTTP server uses, on a Netty executor. */
public record NettyProtocolLoop(EventExecutor executor) implements EventLoop {
    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }

    @Override
    public void runAfterBatch(Runnable task) {
        if (!executor.inEventLoop()) {
            throw new IllegalStateException("runAfterBatch was called on " + Thread.currentThread());
        }
        executor.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Future<?> future = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Executor createWorker(WorkerKind kind) {
        throw new UnsupportedOperationException("createWorker");
    }
}
