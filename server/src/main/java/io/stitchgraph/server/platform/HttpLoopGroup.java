package io.stitchgraph.server.platform;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** The HTTP threads. While one is polling, the protocol loop hands it results without a system call. */
public final class HttpLoopGroup extends MultiThreadIoEventLoopGroup {
    public HttpLoopGroup(int threadCount, ThreadFactory threadFactory) {
        super(threadCount, threadFactory, Transport.createHandlerFactory());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlerFactory) {
            private final BusyPolling polling = new BusyPolling();

            // Every call of the service runs a task here when it starts, and another when it ends.
            @Override
            protected boolean runAllTasks(long timeoutNanos) {
                long startNanos = System.nanoTime();
                boolean hasRunTasks = super.runAllTasks(timeoutNanos);
                if (hasRunTasks) {
                    polling.recordWork(startNanos);
                }
                return hasRunTasks;
            }

            @Override
            protected boolean hasTasks() {
                return super.hasTasks() || polling.shouldPoll();
            }
        };
    }
}
