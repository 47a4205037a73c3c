package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.EntryPipeline;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.replication.Replica;
import java.util.ArrayDeque;

/**
 * Batches the commands of the root's leader into log entries, for one term. The {@link EntryPipeline} paces entries, so
 * the batch size follows the load. Full entries bypass it, so in a burst replication overlaps stitching. Owned by the
 * event loop.
 */
final class RootAppender {
    /** About 2,500 pairs, which take less than a millisecond to stitch. */
    private static final int TARGET_ENTRY_BYTES = 128 << 10;
    /** Entries grow up to this size while all are in flight, because each version costs an update for each shard. */
    private static final int MAX_ENTRY_BYTES = 512 << 10;

    private static final int COMMAND_OVERHEAD_BYTES = 32;
    private static final long APPEND_RETRY_NANOS = 2 * MILLISECOND;

    private final ServerContext context;
    private final Replica replica;
    private final VersionTimes times;
    private final long term;
    private final EntryPipeline pipeline;
    private final CoalescingTask appendTask;
    private final ArrayDeque<RootCommand> queue = new ArrayDeque<>();
    private final ByteWriter entryBuffer = new ByteWriter();

    private long queuedBytes;
    private long lastAppendNanos;
    private boolean needsEntry;

    RootAppender(ServerContext context, Replica replica, VersionTimes times) {
        this.times = times;
        this.context = context;
        this.replica = replica;
        term = replica.getTerm();
        pipeline = new EntryPipeline(context, TimedStep.ROOT_COMMIT);
        appendTask = new CoalescingTask(context, this::appendEntry);
        lastAppendNanos = context.getNanoTime();
    }

    void close() {
        appendTask.close();
    }

    boolean isQueueFull() {
        return queuedBytes >= context.getMaxQueueBytes();
    }

    void enqueueCommand(RootCommand command) {
        queue.addLast(command);
        pipeline.recordQueuedItem();
        queuedBytes += estimateByteCount(command);
        appendTask.runSoon();
    }

    /** Appends an entry soon, even if it has only the times. */
    void requestEntry() {
        needsEntry = true;
        appendTask.runSoon();
    }

    boolean isIdle() {
        return queue.isEmpty() && pipeline.getEntryCount() == 0;
    }

    /** Called for each entry that this appender appended. */
    void handleApplied() {
        pipeline.recordCommit();
        appendTask.runSoon();
    }

    private static int estimateByteCount(RootCommand command) {
        return COMMAND_OVERHEAD_BYTES
                + (command instanceof RootCommand.Report report
                        ? report.changes().length()
                        : 0);
    }

    private void appendEntry() {
        boolean hasCapacity = queuedBytes >= TARGET_ENTRY_BYTES
                ? pipeline.getEntryCount() < RootState.MAX_ENTRIES_IN_FLIGHT
                : pipeline.hasCapacity();
        // The queue is only valid in this term, and the notice of a newer term may still be on its way.
        if (!hasCapacity || (queue.isEmpty() && !needsEntry) || replica.getTerm() != term) {
            return;
        }
        // Each version sends every server a frame.
        long remainingNanos = lastAppendNanos + context.getTimeouts().batchNanos() - context.getNanoTime();
        if (remainingNanos > 0 && queuedBytes < TARGET_ENTRY_BYTES) {
            appendTask.runWithin(remainingNanos);
            return;
        }
        if (!replica.canAppendEntry()) {
            appendTask.runWithin(APPEND_RETRY_NANOS);
            return;
        }
        entryBuffer.truncate(0);
        entryBuffer.writeByte(RootState.ENTRY_FORMAT_VERSION);
        int commandCount = 0;
        for (RootCommand command : queue) {
            boolean isOwnGap = command instanceof RootCommand.SkipVersions
                    && queue.getFirst().mayPrecedeGap();
            if (commandCount > 0
                    && !isOwnGap
                    && (command.needsOwnEntry() || queue.getFirst().needsOwnEntry())) {
                break;
            }
            MessageCodec.encode(command, entryBuffer);
            commandCount++;
            // A step of a restore or an import and its gap must share an entry.
            if (entryBuffer.getLength() >= MAX_ENTRY_BYTES && !command.mayPrecedeGap()) {
                break;
            }
        }
        times.createCommands().forEach(command -> MessageCodec.encode(command, entryBuffer));
        if (replica.appendEntry(entryBuffer.toByteArray()) == Replica.NOT_APPENDED) {
            appendTask.runWithin(APPEND_RETRY_NANOS);
            return;
        }
        pipeline.recordAppend();
        needsEntry = false;
        lastAppendNanos = context.getNanoTime();
        for (int index = 0; index < commandCount; index++) {
            queuedBytes -= estimateByteCount(queue.removeFirst());
        }
        if (!queue.isEmpty()) {
            appendTask.runSoon();
        }
    }
}
