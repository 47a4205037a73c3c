package io.stitchgraph.server.platform;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.platform.EventLoop.WorkerKind;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;

/** The threads of one server's workers. Thread-safe. */
final class WorkerPools implements AutoCloseable {
    private final List<ExecutorService> pools = new CopyOnWriteArrayList<>();
    private final WorkerPool foregroundPool;
    private final WorkerPool syncPool;
    private final WorkerPool backgroundPool;
    private final WorkerPool batchPool;

    WorkerPools() {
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
    }

    Executor createWorker(WorkerKind kind) {
        return switch (kind) {
            case LOG -> createPool(new LatencyThreadFactory("log", true), 1, /* isShared= */ false);
            case COMPUTE -> createPool(new LatencyThreadFactory("compute", true), 1, /* isShared= */ false);
            case FOREGROUND -> new SerialExecutor(foregroundPool);
            case SYNC -> new SerialExecutor(syncPool);
            case BACKGROUND -> new SerialExecutor(backgroundPool);
            case BATCH -> new SerialExecutor(batchPool);
        };
    }

    @Override
    public void close() {
        pools.forEach(ExecutorService::close);
    }

    private WorkerPool createPool(ThreadFactory threadFactory, int threadCount, boolean isShared) {
        var pool = new WorkerPool(threadFactory, threadCount, isShared);
        pools.add(pool);
        return pool;
    }
}
