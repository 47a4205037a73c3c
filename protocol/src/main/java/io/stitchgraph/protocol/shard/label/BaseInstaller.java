package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.stage.ShardStages;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a replica's labels to the base that its log has committed. It does not depend on the retention that wrote the
 * base, so a replica that was down, or is new, follows whenever it gets that log. Owned by the event loop.
 */
final class BaseInstaller {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseInstaller.class);

    /** A step's duration includes any suspension of the process. */
    private static final long MAX_PAUSE_NANOS = 100 * MILLISECOND;

    private static final long RETRY_NANOS = 2000 * MILLISECOND;

    /** Other loops drop their references to the previous index within this time. */
    private static final long RELEASE_DELAY_NANOS = 1000 * MILLISECOND;

    private final ServerContext context;
    private final SnapshotLimiter limiter;
    private final LongSupplier maxRebuildBytes;
    private final LabelStore labels;
    private final HistoryGuard guard;
    private final Consumer<Consumer<Directory>> historyWriter;
    private final Runnable onInstalled;
    private boolean isRunning;
    private boolean hasFailed;

    // The base of the last attempt, and the size at which its index has outgrown the memory, or 0.
    private long baseId;
    private long minIndexBytes;

    /** @param historyWriter runs a task on the history's directory, before any later use of the history */
    BaseInstaller(
            ServerContext context,
            LabelResources resources,
            LabelStore labels,
            HistoryGuard guard,
            Consumer<Consumer<Directory>> historyWriter,
            Runnable onInstalled) {
        this.context = context;
        limiter = resources.snapshotLimiter();
        maxRebuildBytes = resources.maxRebuildBytes();
        this.labels = labels;
        this.guard = guard;
        this.historyWriter = historyWriter;
        this.onInstalled = onInstalled;
    }

    /** Starts the work unless it is running or done. It takes the turn of a snapshot, so a server builds one index at a time. */
    void installBase(ShardStages stages) {
        if (stages.getRetention().baseId() != baseId && !isRunning) {
            baseId = stages.getRetention().baseId();
            minIndexBytes = 0;
        }
        if (isRunning || !needsBase(stages) || lacksMemory()) {
            return;
        }
        isRunning = true;
        limiter.submitRebuild(onDone -> {
            if (!needsBase(stages)) {
                isRunning = false;
                onDone.run();
                return;
            }
            StageRequest.CommitRetention retention = stages.getRetention();
            historyWriter.accept(stages.getChunks().captureStage(retention.baseId()));
            if (hasFailed) {
                stages.listCommittedStages()
                        .forEach(stageId ->
                                historyWriter.accept(stages.getChunks().captureStage(stageId)));
            }
            runStep(labels.startRebuild(new BaseFiles(retention.baseId(), retention.chunkCount())), () -> {
                context.platform().cacheBudget().setRebuildBytes(0);
                onDone.run();
            });
        });
    }

    /** Returns true while the last attempt would outgrow the memory again. */
    boolean lacksMemory() {
        return labels.isLoaded() && minIndexBytes > computeMaxIndexBytes();
    }

    /** The new index replaces the present one, so only the smaller of the two is a temporary cost. */
    private long computeMaxIndexBytes() {
        long maxBytes = maxRebuildBytes.getAsLong();
        return labels.getIndex(0).getMemoryBytes() <= maxBytes ? Long.MAX_VALUE : maxBytes;
    }

    private boolean needsBase(ShardStages stages) {
        return labels.isLoaded()
                && labels.getBase().version() < stages.getRetention().baseVersion()
                && !guard.hasLostVersion();
    }

    private void runStep(IndexBuilder builder, Runnable onDone) {
        if (!labels.isLoaded()) {
            // The directory may be gone, and the next start removes an unfinished file.
            onDone.run();
            return;
        }
        long startNanos = context.getNanoTime();
        long durableVersion = labels.getDurableVersion();
        EventLoop loop = context.platform().loop();
        long maxIndexBytes = computeMaxIndexBytes();
        labels.useHistory(history -> builder.runStep(history, durableVersion, maxIndexBytes), state -> {
            long indexBytes = builder.getIndex().getMemoryBytes();
            context.platform().cacheBudget().setRebuildBytes(indexBytes);
            hasFailed = state == IndexBuilder.State.FAILED;
            if (hasFailed) {
                loop.schedule(RETRY_NANOS, () -> isRunning = false);
                onDone.run();
            } else if (state == IndexBuilder.State.TOO_LARGE) {
                LOGGER.warn(
                        "A retention waits, because the new label index of shard {} needs more than the {} MiB that are free. Restart this server with more memory, or add servers",
                        builder.getIndex().getShardId(),
                        maxIndexBytes >> 20);
                minIndexBytes = indexBytes;
                isRunning = false;
                loop.schedule(RELEASE_DELAY_NANOS, context.platform().memory()::releaseUnreachable);
                onDone.run();
            } else if (state == IndexBuilder.State.CURRENT && labels.tryReplaceIndex(builder)) {
                isRunning = false;
                loop.schedule(RELEASE_DELAY_NANOS, context.platform().memory()::releaseUnreachable);
                onInstalled.run();
                onDone.run();
            } else {
                loop.schedule(
                        Math.clamp(context.getNanoTime() - startNanos, MILLISECOND, MAX_PAUSE_NANOS),
                        () -> runStep(builder, onDone));
            }
        });
    }
}
