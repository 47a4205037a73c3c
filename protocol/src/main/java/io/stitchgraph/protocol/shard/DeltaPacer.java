package io.stitchgraph.protocol.shard;

import io.stitchgraph.core.label.DeltaQueue;
import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;

/**
 * Applies the queued deltas of all replicas of one server, a slice in each loop iteration. The iteration that receives a
 * version applies none, because its output is on the path of every write: the root's frames, or the acknowledgements.
 * journal/delta-application.md has the measurements. Owned by the event loop.
 */
public final class DeltaPacer {
    /** About 64 records, or 40 µs. */
    private static final int MIN_SLICE_BYTES = 1536;

    /** A slice is at least this part of the backlog, which therefore stays within the inflow of as many iterations. */
    private static final int BACKLOG_DIVISOR = 4;

    private final EventLoop loop;
    private final ArrayDeque<DeltaQueue> queues = new ArrayDeque<>();

    public DeltaPacer(EventLoop loop) {
        this.loop = loop;
    }

    /** Called after a version was added to queue. */
    void submitQueue(DeltaQueue queue) {
        if (queues.isEmpty()) {
            scheduleSlice();
        }
        if (!queues.contains(queue)) {
            queues.addLast(queue);
        }
    }

    /** A task that is submitted during a batch may still join that batch, so it is submitted after it. */
    private void scheduleSlice() {
        loop.runAfterBatch(() -> loop.execute(this::applySlice));
    }

    private void applySlice() {
        long backlogBytes = 0;
        for (DeltaQueue queue : queues) {
            backlogBytes += queue.getQueuedBytes();
        }
        long remainingBytes = Math.max(MIN_SLICE_BYTES, backlogBytes / BACKLOG_DIVISOR);
        while (remainingBytes > 0 && !queues.isEmpty()) {
            DeltaQueue queue = queues.removeFirst();
            if (!queue.isEmpty()) {
                remainingBytes -= queue.applyBatch();
            }
            if (!queue.isEmpty()) {
                queues.addLast(queue);
            }
        }
        if (!queues.isEmpty()) {
            scheduleSlice();
        }
    }
}
