package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskBudget;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.snapshot.SnapshotWriter;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;

/**
 * Takes one snapshot of a label index, which keeps changing meanwhile. The history's worker writes it in paced steps. It is
 * committed once the history holds its last block, and abandoned if the store closes, the undo log overflows or the disk
 * runs short. Owned by the event loop.
 */
final class SnapshotJob {
    private static final int MAX_STEP_BYTES = 1 << 20;

    /** The pause after a step, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 3;

    /** A step's duration includes any suspension of the process. */
    private static final long MAX_PAUSE_NANOS = 1000 * MILLISECOND;

    private static final long HISTORY_POLL_NANOS = 100 * MILLISECOND;

    private final ServerContext context;
    private final LabelStore labels;
    private final DiskBudget diskBudget;
    private final long blockVersion;
    private final ImageWriter image;
    private final SnapshotWriter writer;
    private final int stepBytes;
    private final BooleanConsumer onDone;
    private long reservedBytes;

    /** Captures index, which must be at the store's last block. onDone learns whether the snapshot was committed. */
    SnapshotJob(
            ServerContext context,
            LabelStore labels,
            LabelIndex index,
            Directory directory,
            long binding,
            BooleanConsumer onDone) {
        this.context = context;
        this.labels = labels;
        this.onDone = onDone;
        diskBudget = context.platform().diskBudget();
        DeltaBlock lastBlock = labels.getLastBlock();
        blockVersion = lastBlock.version();
        image = index.captureImage();
        writer = new SnapshotWriter(
                directory, binding, context.platform().random().nextLong(), image, lastBlock);
        stepBytes = Math.min(context.settings().checkpointBytes(), MAX_STEP_BYTES);
        reservedBytes = index.getMemoryBytes();
        diskBudget.reserveBytes(reservedBytes);
    }

    void writeStep() {
        if (abortIfFailed()) {
            return;
        }
        long startNanos = context.getNanoTime();
        ByteWriter undoLog = image.takeUndoLog();
        labels.useHistory(_ -> writer.writeStep(undoLog, stepBytes), isCopied -> {
            releaseBytes(Math.min(stepBytes, reservedBytes));
            long pauseNanos = Math.min(PAUSE_FACTOR * (context.getNanoTime() - startNanos), MAX_PAUSE_NANOS);
            context.platform().loop().schedule(pauseNanos, isCopied ? this::commitSnapshot : this::writeStep);
        });
    }

    private void commitSnapshot() {
        if (abortIfFailed()) {
            return;
        }
        if (labels.getDurableVersion() < blockVersion) {
            context.platform().loop().schedule(HISTORY_POLL_NANOS, this::commitSnapshot);
            return;
        }
        ByteWriter undoLog = image.takeUndoLog();
        image.close();
        labels.useHistory(
                history -> {
                    writer.commit(undoLog, history);
                    return true;
                },
                this::finishJob);
    }

    private boolean abortIfFailed() {
        if (!labels.isLoaded()) {
            // The directory may be gone, and the next start removes an unfinished file.
            finishJob(false);
        } else if (!image.isRecording() || diskBudget.getSpareBytes() == 0) {
            labels.useHistory(
                    _ -> {
                        writer.abort();
                        return false;
                    },
                    this::finishJob);
        } else {
            return false;
        }
        return true;
    }

    private void finishJob(boolean isCommitted) {
        image.close();
        releaseBytes(reservedBytes);
        onDone.accept(isCommitted);
    }

    private void releaseBytes(long byteCount) {
        diskBudget.releaseBytes(byteCount);
        reservedBytes -= byteCount;
    }
}
