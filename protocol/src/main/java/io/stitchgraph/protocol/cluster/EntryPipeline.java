package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.DurationHistogram;
import io.stitchgraph.platform.TimedStep;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * The uncommitted entries of a leader, and when it may append another that is not full. With one entry in flight, a
 * write waits half a commit on average before its own begins. A second entry, once the first is halfway, halves that
 * wait. Four halve it again, which pays for their frames only if the loop has its own core and its links are not paced
 * (journal/event-loops.md). In a cluster with relays, a shard's entry has only a few writes, so it keeps to one
 * (journal/fewer-packets.md). Owned by the event loop.
 */
public final class EntryPipeline {
    private final ServerContext context;
    private final TimedStep commitStep;
    private final DurationHistogram commitDurations;
    private final DurationHistogram queueDurations;
    private final LongArrayFIFOQueue appendNanos = new LongArrayFIFOQueue();
    private final LatencyEstimate commitLatency = new LatencyEstimate(20 * MILLISECOND);

    private boolean hasQueuedItem;
    private long firstQueuedNanos;

    /** Creates the pipeline of a shard's leader. */
    public EntryPipeline(ServerContext context) {
        this(context, TimedStep.SHARD_COMMIT);
    }

    public EntryPipeline(ServerContext context, TimedStep commitStep) {
        commitDurations = context.platform().stepDurations().getHistogram(commitStep);
        queueDurations = context.platform()
                .stepDurations()
                .getHistogram(commitStep == TimedStep.SHARD_COMMIT ? TimedStep.SHARD_QUEUE : TimedStep.ROOT_QUEUE);
        this.context = context;
        this.commitStep = commitStep;
    }

    public int getEntryCount() {
        return appendNanos.size();
    }

    /** No timer marks the end of the spacing: the next write to arrive finds it passed, or else the commit comes first. */
    public boolean hasCapacity() {
        int maxCount = computeMaxCount();
        return appendNanos.isEmpty()
                || (appendNanos.size() < maxCount
                        && context.getNanoTime() - appendNanos.lastLong()
                                >= commitLatency.getAverageNanos() / maxCount);
    }

    private int computeMaxCount() {
        if (context.view().hasRelays()) {
            return commitStep == TimedStep.SHARD_COMMIT ? 1 : 2;
        }
        return context.platform().loop().hasOwnCore() && !context.messenger().isPacing() ? 4 : 2;
    }

    /** Called for each write or command that is queued for the next entry. */
    public void recordQueuedItem() {
        if (!hasQueuedItem) {
            hasQueuedItem = true;
            firstQueuedNanos = context.getNanoTime();
        }
    }

    public void recordAppend() {
        long nowNanos = context.getNanoTime();
        appendNanos.enqueue(nowNanos);
        if (hasQueuedItem) {
            hasQueuedItem = false;
            queueDurations.addDuration(nowNanos - firstQueuedNanos);
        }
    }

    public void recordCommit() {
        long durationNanos = context.getNanoTime() - appendNanos.dequeueLong();
        commitLatency.addSample(durationNanos);
        commitDurations.addDuration(durationNanos);
    }
}
