package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.DurationHistogram;
import io.stitchgraph.platform.TimedStep;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * The uncommitted entries of a leader, and when it may append another that is not full. With one entry in flight, a
 * write waits half a commit on average before its own begins. A second entry, once the first is halfway, halves that
 * wait. Four halve it again, which pays for their frames only if the loop has its own core, in a cluster without relays or
 * paced links (journal/event-loops.md). Owned by the event loop.
 */
public final class EntryPipeline {
    private final ServerContext context;
    private final DurationHistogram commitDurations;
    private final LongArrayFIFOQueue appendNanos = new LongArrayFIFOQueue();
    private final LatencyEstimate commitLatency = new LatencyEstimate(20 * MILLISECOND);

    /** Creates the pipeline of a shard's leader. */
    public EntryPipeline(ServerContext context) {
        this(context, TimedStep.SHARD_COMMIT);
    }

    public EntryPipeline(ServerContext context, TimedStep commitStep) {
        commitDurations = context.platform().stepDurations().getHistogram(commitStep);
        this.context = context;
    }

    public int getEntryCount() {
        return appendNanos.size();
    }

    /** No timer marks the end of the spacing: the next write to arrive finds it passed, or else the commit comes first. */
    public boolean hasCapacity() {
        int maxCount = context.platform().loop().hasOwnCore()
                        && !context.view().hasRelays()
                        && !context.messenger().isPacing()
                ? 4
                : 2;
        return appendNanos.isEmpty()
                || (appendNanos.size() < maxCount
                        && context.getNanoTime() - appendNanos.lastLong()
                                >= commitLatency.getAverageNanos() / maxCount);
    }

    public void recordAppend() {
        appendNanos.enqueue(context.getNanoTime());
    }

    public void recordCommit() {
        long durationNanos = context.getNanoTime() - appendNanos.dequeueLong();
        commitLatency.addSample(durationNanos);
        commitDurations.addDuration(durationNanos);
    }
}
