package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Pacer;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the open stage's chunks from a replica's log into its label index, one in each loop iteration or slower beside checks, and prepares
 * the stage's activation. The two inputs advance independently: a replica whose log lacks a chunk stays before the
 * activation's version until it arrives. Owned by the event loop.
 */
final class StageLoader {
    /** Learns of progress. */
    interface Listener {
        /** The index has every chunk that the log has of its open stage. */
        void handleChunksApplied();

        /** {@link #prepareActivation} has returned false, and would now return true. */
        void handleActivationPrepared();
    }

    private static final long MAX_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LabelStore labels;
    private final ChunkStore chunks;
    private final Consumer<Consumer<Directory>> historyWriter;
    private final Listener listener;
    private final CoalescingTask task;
    private final ActivationLimiter limiter;
    private final Pacer pacer;
    private final BooleanSupplier isLeader;
    private StageDelta.@Nullable Activate activate;
    private long activationVersion;
    private boolean isStepQueued;
    private boolean isClosed;
    /** True between the first step of an activation and its last. */
    private boolean isApplyingActivation;

    /** @param historyWriter runs a task on the history's directory, before it stores any later block */
    StageLoader(
            ServerContext context,
            LabelResources resources,
            int shardId,
            LabelStore labels,
            ChunkStore chunks,
            Consumer<Consumer<Directory>> historyWriter,
            Listener listener) {
        limiter = resources.activationLimiter();
        pacer = resources.chunkPacer();
        isLeader = () -> context.view().getLeader(shardId) == context.serverId();
        this.labels = labels;
        this.chunks = chunks;
        this.historyWriter = historyWriter;
        this.listener = listener;
        task = new CoalescingTask(context, this::requestStep);
    }

    void close() {
        isClosed = true;
        task.close();
        limiter.removeTask(task);
    }

    /** Called when the log may have new chunks, or the deltas a new stage. A timer lets the loop read the network first. */
    void scheduleStep() {
        task.runWithin(0);
    }

    /** Called when the index has been replaced, whose activation is either past or not yet prepared. */
    void resetActivation() {
        activate = null;
        activationVersion = 0;
        endActivationSteps();
    }

    boolean isActivating() {
        return activate != null;
    }

    /** Returns true if the labels wait at an activation for a chunk that the log does not have. */
    boolean lacksChunks() {
        return activate != null && chunks.getChunkCount(activate.stageId()) < activate.chunkCount();
    }

    boolean isApplyingActivation() {
        return isApplyingActivation;
    }

    /** Returns true if the activation may be applied. The labels must have every earlier version. */
    boolean prepareActivation(long version, StageDelta.Activate delta) {
        if (version > activationVersion) {
            activationVersion = version;
            activate = delta;
            advanceStage();
        }
        return activate == null;
    }

    /** Reads wait for an activation, and nothing waits for the chunks before it but their operation. */
    private void requestStep() {
        if (isActivating()) {
            runStep();
        } else if (!isStepQueued) {
            isStepQueued = true;
            pacer.submitLoopStep(MAX_STEP_INTERVAL_NANOS, () -> {
                isStepQueued = false;
                if (!isClosed) {
                    runStep();
                }
            });
        }
    }

    private void runStep() {
        boolean wasActivating = isActivating();
        if (labels.isLoaded()) {
            advanceStage();
        } else {
            endActivationSteps();
        }
        if (wasActivating && !isActivating()) {
            listener.handleActivationPrepared();
        }
    }

    private void endActivationSteps() {
        isApplyingActivation = false;
        limiter.removeTask(task);
    }

    private void advanceStage() {
        LabelStage stage = labels.getIndex(labels.getVersion()).getStage();
        if (stage.needsCleanup()) {
            stage.runCleanupStep();
        } else if (activate != null && stage.getChunkCount() >= activate.chunkCount()) {
            // Most activations need only one step, which does not wait.
            if (isApplyingActivation && !limiter.requestStep(task, isLeader)) {
                return;
            }
            isApplyingActivation = true;
            if (stage.runActivationStep(activationVersion, activate)) {
                endActivationSteps();
                // With these a start replays the history without waiting for the log.
                historyWriter.accept(chunks.captureStage(activate.stageId()));
                activate = null;
                return;
            }
        } else {
            endActivationSteps();
            byte[] chunk = chunks.findChunk(stage.getStageId(), stage.getChunkCount(), this::scheduleStep);
            if (chunk == null) {
                if (stage.getChunkCount() >= chunks.getChunkCount(stage.getStageId())) {
                    listener.handleChunksApplied();
                }
                return;
            }
            stage.applyChunk(chunk);
        }
        scheduleStep();
    }
}
