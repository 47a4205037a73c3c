package io.stitchgraph.protocol.shard;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * Runs the large in-memory scans of all replicas of one server in arrival order, with a pause after each. A check then
 * waits for at most one scan in a loop iteration, and listings take only a share of the loop. {@link ShardScanner} bounds
 * the queue. Owned by the event loop.
 */
public final class ScanPacer {
    /** Allows 2.5 million items a second on each server. journal/listings.md has the measurements. */
    private static final long PAUSE_NANOS_PER_ITEM = 400;

    private final ServerContext context;
    private final CoalescingTask task;
    private final ArrayDeque<IntSupplier> scans = new ArrayDeque<>();
    private long resumeNanos;

    public ScanPacer(ServerContext context) {
        this.context = context;
        task = new CoalescingTask(context, this::runNextScan);
        resumeNanos = context.getNanoTime();
    }

    /** scan returns the number of items that it has visited. */
    void submitScan(IntSupplier scan) {
        scans.addLast(scan);
        runNextScan();
    }

    private void runNextScan() {
        if (!scans.isEmpty() && context.getNanoTime() - resumeNanos >= 0) {
            int itemCount = scans.removeFirst().getAsInt();
            resumeNanos = context.getNanoTime() + itemCount * PAUSE_NANOS_PER_ITEM;
        }
        if (!scans.isEmpty()) {
            task.runWithin(Math.max(0, resumeNanos - context.getNanoTime()));
        }
    }
}
