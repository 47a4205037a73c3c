package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import io.stitchgraph.protocol.shard.stage.ShardStages;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's labels at the head of the delta stream, whatever its Raft role. The root pushes updates. After a
 * gap, or when a read waits too long for its version, the follower fetches from the root's backlog or a peer's history.
 * Owned by the event loop.
 */
public final class DeltaFollower implements LabelStore.Listener, StageLoader.Listener {
    private static final int MAX_OUT_OF_ORDER_UPDATES = 256;
    private static final int MAX_WAITERS = 4096;
    private static final long PUSH_TIMEOUT_NANOS = 10 * MILLISECOND;
    private static final long FETCH_TIMEOUT_NANOS = 100 * MILLISECOND;
    private static final long WAITER_TIMEOUT_NANOS = 1000 * MILLISECOND;
    private static final long NEVER_CURRENT = Long.MAX_VALUE;

    /** A peer's large answer is applied in this many steps, between which the loop serves requests. */
    private static final int COPY_STEP_COUNT = 8;

    /** Limits the copy of a history to 21 MB/s, plus twice the rate of new deltas (journal/rebuild-latency.md). */
    private static final long COPY_PAUSE_NANOS = 3 * MILLISECOND / 2;

    private record Waiter(long version, long startNanos, Runnable task) {}

    private final ServerContext context;
    private final LabelResources resources;
    private final LabelStore labels;
    private final DeltaSources sources;
    private final HistoryRepair repair;
    private final HistoryGuard guard;
    private final StageLoader stageLoader;
    private final BaseInstaller baseInstaller;
    private final Consumer<Consumer<Directory>> historyWriter;
    private final Runnable onLoaded;
    private final Runnable onStageProgress;
    private final CoalescingTask watchdog;
    private final CoalescingTask copyTask;
    private final CoalescingTask fetchTask;

    /** Held while isFetching, and from a grant until fetchTask runs. */
    private final TransferLimiter.Permit permit;

    /** Pushed updates that follow a gap. */
    private final ArrayDeque<ShardUpdate> outOfOrderUpdates = new ArrayDeque<>();

    /** The last fetch from each server, until it is answered. It dates a response that arrives after its timeout. */
    private final Map<Integer, DeltaSources.Fetch> unansweredFetches = new HashMap<>();

    private ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    /** The last block at the time when this replica first reached the head of the stream. */
    private long firstCurrentBlockVersion = NEVER_CURRENT;

    private int sourceIndex;
    private boolean isFetching;
    private long fetchNanos;
    /** The afterVersion of the last fetch. */
    private long fetchVersion;
    /** The fetch in flight. It is null although isFetching while the source is blocked. */
    private DeltaSources.@Nullable Fetch currentFetch;
    /** The answer that is being applied in steps. Its fetch lasts until the last one. */
    private @Nullable ShardUpdate copiedUpdate;

    private int copyStepIndex;

    /**
     * @param onLoaded runs when the labels are loaded from the disk, before they take a delta
     * @param onStageProgress runs when the labels have all chunks that the log has, and after an activation
     */
    public DeltaFollower(
            ServerContext context,
            LabelResources resources,
            int shardId,
            Supplier<Directory> directory,
            Executor worker,
            Scrubber scrubber,
            ChunkStore chunks,
            Runnable onLoaded,
            Runnable onStageProgress) {
        this.onLoaded = onLoaded;
        this.onStageProgress = onStageProgress;
        this.context = context;
        this.resources = resources;
        fetchNanos = context.getNanoTime();
        watchdog = new CoalescingTask(context, this::checkProgress);
        copyTask = new CoalescingTask(context, this::applyCopyStep);
        fetchTask = new CoalescingTask(context, this::resumeFetch);
        permit = resources.deltaBudget().getFetchLimiter().createPermit(fetchTask::runSoon);
        labels = new LabelStore(context, resources, shardId, directory, worker, scrubber, this);
        guard = new HistoryGuard(context.view(), shardId, labels);
        sources = new DeltaSources(context, resources, shardId, labels);
        repair = new HistoryRepair(context, resources, labels, sources);
        historyWriter = task -> worker.execute(() -> task.accept(directory.get()));
        stageLoader = new StageLoader(context, resources, shardId, labels, chunks, historyWriter, this);
        baseInstaller = new BaseInstaller(context, resources, labels, guard, historyWriter, () -> {
            stageLoader.resetActivation();
            followStream();
        });
    }

    @Override
    public void handleChunksApplied() {
        onStageProgress.run();
    }

    @Override
    public void handleActivationPrepared() {

        applyOutOfOrderUpdates();
        runWaiters();
        fetchDeltas();
    }

    /** Starts to replace the labels up to the base that stages has, unless that is running or done. */
    public void installBase(ShardStages stages) {
        repair.setBaseVersion(stages.getRetention().baseVersion());
        baseInstaller.installBase(stages);
    }

    /** Returns true while {@link #installBase} waits for the memory for a second index. */
    public boolean lacksMemoryForBase() {
        return baseInstaller.lacksMemory();
    }

    /** Durably deletes the files that the labels no longer use, and then runs onDone. They must have the base of retention. */
    public void deleteUnusedFiles(StageRequest.CommitRetention retention, Runnable onDone) {
        historyWriter.accept(directory -> {
            directory.deleteEntry(DeltaHistory.REJECTED_FILE_NAME);
            new BaseFiles(retention.baseId(), retention.chunkCount())
                    .deleteReplacedChunks(directory, retention.baseVersion());
            context.platform().loop().execute(onDone);
        });
    }

    /** Called when the log may have new chunks. */
    public void handleNewChunks() {
        stageLoader.scheduleStep();
    }

    @Override
    public void handleLoaded() {
        onLoaded.run();
        followStream();
    }

    /** See {@link HistoryGuard#getComparisonWait}. */
    public void setComparisonWait(@Nullable String reason) {
        boolean hasEnded = reason == null && guard.getComparisonWait() != null;
        guard.setComparisonWait(reason);
        if (hasEnded) {
            followStream();
        }
    }

    private void followStream() {
        stageLoader.scheduleStep();
        applyOutOfOrderUpdates();
        fetchDeltas();
        runWaiters();
    }

    @Override
    public void handleGaps() {
        repair.scheduleRepair();
    }

    public HistoryGuard getGuard() {
        return guard;
    }

    public LabelStore getLabels() {
        return labels;
    }

    /** Returns true if the labels are known to be behind, so that another replica should answer. */
    public boolean isBehind() {
        return !labels.isLoaded()
                || guard.getComparisonWait() != null
                || !outOfOrderUpdates.isEmpty()
                || labels.isBehindOwnHistory()
                || stageLoader.isActivating();
    }

    /** Returns true if the labels are behind only for as long as this server computes an activation. */
    public boolean isApplyingActivation() {
        return stageLoader.isApplyingActivation();
    }

    public boolean lacksChunks() {
        return stageLoader.lacksChunks();
    }

    /** Returns true if this replica follows the stream, and has on disk all that it had to catch up on, without gaps. */
    public boolean isCaughtUp() {
        return hasReachedStream() && labels.describeDamage() == null;
    }

    /** Like {@link #isCaughtUp}, but the history may have gaps that the labels are past. */
    boolean hasReachedStream() {
        return !isBehind() && labels.getDurableVersion() >= firstCurrentBlockVersion;
    }

    public boolean hasApplied(long version) {
        return labels.isLoaded() && labels.getVersion() >= version;
    }

    /** Runs task after the next progress that reaches version, or never: the caller's gateway asks again. */
    public void waitForVersion(long version, Runnable task) {
        if (waiters.size() == MAX_WAITERS) {
            waiters.removeFirst();
        }
        waiters.addLast(new Waiter(version, context.getNanoTime(), task));
        watchdog.runWithin(getPushTimeoutNanos());
    }

    public void handlePushedUpdate(ShardUpdate update) {
        if (applyUpdate(update)) {
            applyOutOfOrderUpdates();
            markIfCurrent();
            runWaiters();
            return;
        }
        if (outOfOrderUpdates.size() == MAX_OUT_OF_ORDER_UPDATES) {
            outOfOrderUpdates.removeFirst();
        }
        outOfOrderUpdates.addLast(update);
        if (outOfOrderUpdates.size() == 1 && !isFetching) {
            fetchDeltas();
        }
    }

    public void handleFetchedUpdate(int senderId, @Nullable ShardUpdate update) {
        if (repair.handleFetchedUpdate(senderId, update)) {
            return;
        }
        recordResponse(senderId, update);
        if (copiedUpdate != null || (update == null && (currentFetch == null || currentFetch.sourceId() != senderId))) {
            return;
        }
        if (update != null && update.baseVersion() < fetchVersion) {
            // Ending the last fetch for a duplicate response to an earlier one would duplicate every later fetch too.
            return;
        }
        if (update != null && isPartOfCopy(update) && permit.tryAcquire()) {
            copiedUpdate = update;
            copyStepIndex = 0;
            scheduleCopyStep();
        } else {
            finishFetch(update);
        }
    }

    public void close() {
        watchdog.close();
        copyTask.close();
        fetchTask.close();
        permit.release();
        repair.close();
        stageLoader.close();
        labels.close();
    }

    /** Duplicates count too, or the timeout would be reset while a queue of them drains. */
    private void recordResponse(int senderId, @Nullable ShardUpdate update) {
        DeltaSources.Fetch fetch = unansweredFetches.get(senderId);
        if (fetch != null && fetch.isAnsweredBy(update)) {
            unansweredFetches.remove(senderId);
        }
        if (fetch != null && update != null && isFetching && update.isLarge()) {
            resources.deltaBudget().recordLargeResponse(fetch.sentNanos(), context.getNanoTime());
        }
    }

    private void finishFetch(@Nullable ShardUpdate update) {
        endFetch();
        long oldVersion = labels.getVersion();
        if (update != null && applyUpdate(update)) {
            applyOutOfOrderUpdates();
            runWaiters();
        }
        if (labels.getVersion() == oldVersion) {
            sourceIndex++;
        } else if (isBehind()) {
            fetchDeltas();
        }
    }

    /** Returns true for a large answer of a peer. That peer is ahead and can answer reads, so this replica may be slow. */
    private boolean isPartOfCopy(ShardUpdate update) {
        return labels.isLoaded()
                && sources.isPeer(sourceIndex)
                && update.version() > labels.getVersion()
                && update.isLarge();
    }

    private void scheduleCopyStep() {
        isFetching = true;
        fetchNanos = context.getNanoTime();
        copyTask.runWithin(COPY_PAUSE_NANOS);
    }

    private void applyCopyStep() {
        ShardUpdate update = Objects.requireNonNull(copiedUpdate);
        if (++copyStepIndex == COPY_STEP_COUNT) {
            copiedUpdate = null;
            finishFetch(update);
            return;
        }
        int blockCount = update.blocks().size() * copyStepIndex / COPY_STEP_COUNT;
        if (blockCount > 0
                && applyUpdate(
                        update.truncateAt(update.blocks().get(blockCount - 1).version()))) {
            runWaiters();
        }
        scheduleCopyStep();
    }

    private boolean applyUpdate(ShardUpdate update) {
        return resources.deltaBudget().hasCapacity(labels.getUnsyncedBytes())
                && guard.admitUpdate(update)
                && prepareStages(update)
                && labels.applyUpdate(update);
    }

    /** Returns false if update has an activation that the index is not ready for. The versions before it are applied. */
    private boolean prepareStages(ShardUpdate update) {
        for (DeltaBlock block : update.blocks()) {
            StageDelta delta = block.version() > labels.getVersion()
                    ? StageDelta.decodeIfPresent(new ByteReader(block.deltas()))
                    : null;
            if (delta instanceof StageDelta.Activate activate
                    && !(labels.applyUpdate(update.truncateAt(block.version() - 1))
                            && stageLoader.prepareActivation(block.version(), activate))) {
                return false;
            }
            if (delta != null) {
                stageLoader.scheduleStep();
            }
        }
        return true;
    }

    private void applyOutOfOrderUpdates() {
        while (!outOfOrderUpdates.isEmpty() && applyUpdate(outOfOrderUpdates.getFirst())) {
            outOfOrderUpdates.removeFirst();
        }
    }

    private void markIfCurrent() {
        if (firstCurrentBlockVersion == NEVER_CURRENT && outOfOrderUpdates.isEmpty()) {
            firstCurrentBlockVersion = labels.getLastBlock().version();
            if (firstCurrentBlockVersion == 0) {
                labels.confirmEmptyHistory();
            }
        }
    }

    private void runWaiters() {
        if (waiters.isEmpty()) {
            return;
        }
        ArrayDeque<Waiter> oldWaiters = waiters;
        waiters = new ArrayDeque<>();
        for (Waiter waiter : oldWaiters) {
            if (waiter.version() <= labels.getVersion()) {
                waiter.task().run();
            } else {
                waiters.addLast(waiter);
            }
        }
    }

    /** A replica that is behind has no push to wait for. */
    private long getPushTimeoutNanos() {
        return PUSH_TIMEOUT_NANOS
                + (isBehind()
                        ? context.getTimeouts().batchNanos()
                        : context.getTimeouts().getExtraTimeoutNanos());
    }

    private void checkProgress() {
        long nowNanos = context.getNanoTime();
        waiters.removeIf(waiter -> nowNanos - waiter.startNanos() > WAITER_TIMEOUT_NANOS);
        long timeoutNanos = resources
                .deltaBudget()
                .updateFetchTimeout(context.getTimeouts().extendTimeout(FETCH_TIMEOUT_NANOS), nowNanos);
        if (isFetching && copiedUpdate == null && nowNanos - fetchNanos > timeoutNanos) {
            if (currentFetch != null) {
                resources.fetchLimiter().blockSource(currentFetch.sourceId());
            }
            endFetch();
            sourceIndex++;
        } else if (isFetching && copiedUpdate == null && currentFetch == null && canFetch()) {
            sendFetch();
        }
        boolean isPushLate = !waiters.isEmpty() && nowNanos - waiters.getFirst().startNanos() >= getPushTimeoutNanos();
        if (!isFetching && (isBehind() || isPushLate)) {
            fetchDeltas();
        }
        if (isFetching || !waiters.isEmpty()) {
            watchdog.runWithin(getPushTimeoutNanos());
        } else if (!isBehind()) {
            sourceIndex = 0;
        }
    }

    /** A late answer does not end the wait for the next permit. */
    private void endFetch() {
        if (isFetching) {
            isFetching = false;
            currentFetch = null;
            permit.release();
        }
    }

    private void resumeFetch() {
        if (!isFetching && permit.isHeld()) {
            fetchDeltas();
            if (!isFetching) {
                permit.release();
            }
        }
    }

    private boolean canFetch() {
        return labels.isLoaded()
                && guard.getComparisonWait() == null
                && !guard.hasLostVersion()
                && !stageLoader.isActivating();
    }

    private void sendFetch() {
        currentFetch = sources.sendFetch(sourceIndex, labels.getVersion());
        if (currentFetch != null) {
            fetchVersion = currentFetch.afterVersion();
            fetchNanos = currentFetch.sentNanos();
            unansweredFetches.put(currentFetch.sourceId(), currentFetch);
        }
    }

    private void fetchDeltas() {
        if (!canFetch() || !permit.tryAcquire()) {
            return;
        }
        isFetching = true;
        fetchNanos = context.getNanoTime();
        sendFetch();
        watchdog.runWithin(getPushTimeoutNanos());
    }
}
