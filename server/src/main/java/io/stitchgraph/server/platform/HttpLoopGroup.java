package io.stitchgraph.server.platform;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.uring.IoUringIoHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** The HTTP threads. While one is polling, the protocol loop hands it results without a system call. */
public final class HttpLoopGroup extends MultiThreadIoEventLoopGroup {
    public static final boolean USES_IO_URING = Boolean.getBoolean("stitchgraph.httpIoUring");

    /** If positive, a busy loop sleeps for this long between polls, so that no other thread has to wake it. */
    private static final long PARK_NANOS = Long.getLong("stitchgraph.httpParkMicros", 0) * 1000;

    public HttpLoopGroup(int threadCount, ThreadFactory threadFactory) {
        super(
                threadCount,
                threadFactory,
                USES_IO_URING ? IoUringIoHandler.newFactory() : Transport.createHandlerFactory());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlerFactory) {
            private final BusyPolling polling = new BusyPolling();
            private boolean hasWork;

            @Override
            protected int runIo() {
                if (PARK_NANOS > 0 && !hasWork && !super.hasTasks() && polling.shouldPoll()) {
                    LockSupport.parkNanos(PARK_NANOS);
                }
                int eventCount = super.runIo();
                hasWork = eventCount > 0;
                return eventCount;
            }

            // Every call of the service runs a task here when it starts, and another when it ends.
            @Override
            protected boolean runAllTasks(long timeoutNanos) {
                long startNanos = System.nanoTime();
                boolean hasRunTasks = super.runAllTasks(timeoutNanos);
                if (hasRunTasks) {
                    hasWork = true;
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
