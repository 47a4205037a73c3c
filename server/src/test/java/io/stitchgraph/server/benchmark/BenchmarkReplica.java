package io.stitchgraph.server.benchmark;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.storage.edge.EdgeStore;
import java.util.concurrent.Executor;

/** An edge store that takes checkpoints as a shard's replica does. Owned by the event loop. */
final class BenchmarkReplica {
    static final Partitioner PARTITIONER = new Partitioner(1, 1);

    private static final int CHECKPOINT_BYTES = 32 << 20;
    private static final long POLL_NANOS = 50_000_000;

    final EdgeStore store;

    private final EventLoop loop;
    private final Directory root;
    private final Executor worker;
    private long bytesSinceCheckpoint;
    private int checkpointCount;
    private boolean isWritingCheckpoint;

    BenchmarkReplica(Platform platform, Directory root) {
        this.root = root;
        loop = platform.loop();
        worker = loop.createWorker(EventLoop.WorkerKind.BACKGROUND);
        store = new EdgeStore(platform, root.openDirectory("work"), PARTITIONER, CHECKPOINT_BYTES, reason -> {
            throw new IllegalStateException(reason);
        });
        loop.schedule(POLL_NANOS, this::pollStore);
    }

    void countLogBytes(long byteCount) {
        bytesSinceCheckpoint += byteCount;
    }

    void requestCheckpoint() {
        countLogBytes(CHECKPOINT_BYTES);
    }

    /** Returns the checkpoint that was started last. */
    Directory openCheckpoint() {
        return root.openScratchDirectory("checkpoint-" + checkpointCount);
    }

    private void pollStore() {
        if (!isWritingCheckpoint && (bytesSinceCheckpoint >= CHECKPOINT_BYTES || store.needsCheckpoint())) {
            String previousName = "checkpoint-" + checkpointCount++;
            isWritingCheckpoint = true;
            bytesSinceCheckpoint = 0;
            store.captureCheckpoint().accept(openCheckpoint(), () -> {
                isWritingCheckpoint = false;
                worker.execute(() -> root.deleteEntry(previousName));
            });
        }
        loop.schedule(POLL_NANOS, this::pollStore);
    }
}
