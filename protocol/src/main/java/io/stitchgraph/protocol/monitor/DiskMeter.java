package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.Map;
import java.util.concurrent.Executor;

/** Measures the data directory periodically on a worker, for the gauges. Owned by the event loop. */
final class DiskMeter {
    private static final long PERIOD_NANOS = 2000 * MILLISECOND;

    private final ServerContext context;
    private final Executor worker;
    private final CoalescingTask task;
    private Directory.Usage usage = new Directory.Usage(0, 0);

    DiskMeter(ServerContext context) {
        this.context = context;
        worker = context.platform().loop().createWorker(EventLoop.WorkerKind.BACKGROUND);
        task = new CoalescingTask(context, this::measureUsage);
        task.runWithin(0);
    }

    void addGauges(Map<String, Long> gauges) {
        gauges.put("data_directory_bytes", usage.linkedBytes() + usage.unlinkedBytes());
        gauges.put("unlinked_file_bytes", usage.unlinkedBytes());
    }

    private void measureUsage() {
        context.runOnWorker(worker, context.platform().dataDirectory()::measureUsage, measured -> {
            usage = measured;
            task.runAligned(PERIOD_NANOS);
        });
    }
}
