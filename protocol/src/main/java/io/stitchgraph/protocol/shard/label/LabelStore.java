package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.delta.SummaryFinder;
import io.stitchgraph.core.label.DeltaQueue;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.history.HistoryChecksum;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's label index, and the snapshot and delta history from which it is rebuilt. The index holds a prefix of the shard's
 * delta stream, and the history some ranges of it, so an old, empty or damaged history is only behind, never wrong.
 * Received deltas wait for the next loop iteration, or for a read that needs them. Owned by the event loop; the history is
 * used on one serial worker.
 */
public final class LabelStore implements Scrubber.Target {
    private static final long SYNC_DELAY_NANOS = 500 * MILLISECOND;
    private static final int SYNC_BYTES = 1 << 20;

    /** The peers get this long to fill a gap before the history's own bytes are read again. */
    private static final long MIN_RESCAN_DELAY_NANOS = 8_000 * MILLISECOND;

    /** Keeps the rescans of a large hole from occupying the worker, which also stores the blocks of a repair. */
    private static final int RESCAN_DELAY_FACTOR = 10;

    static final DeltaBlock NO_BLOCK = new DeltaBlock(0, new byte[0]);

    private record Loaded(DeltaQueue queue, DeltaHistory history, LabelSnapshots snapshots) {}

    /** What the history held at the end of a worker task. */
    private record HistoryState(
            DeltaBlock lastBlock,
            List<DeltaHistory.Gap> gaps,
            boolean hasOnlyTornGaps,
            List<DeltaHistory.CorrectedBlock> correctedBlocks,
            HistoryChecksum checksum) {
        static final HistoryState EMPTY =
                new HistoryState(NO_BLOCK, List.of(), false, List.of(), HistoryChecksum.EMPTY);

        static HistoryState copyFrom(DeltaHistory history) {
            return new HistoryState(
                    Objects.requireNonNullElse(history.getLastBlock(), NO_BLOCK),
                    history.getGaps(),
                    history.hasOnlyTornGaps(),
                    history.getCorrectedBlocks(),
                    history.getLastChecksum());
        }
    }

    /** Learns what the history needs. */
    interface Listener {
        void handleLoaded();

        /** Called after each use of a history that has gaps. */
        void handleGaps();
    }

    private final ServerContext context;
    private final LabelResources resources;
    private final int shardId;
    private final Supplier<Directory> directory;
    private final Executor worker;
    private final Scrubber scrubber;
    private final Listener listener;
    private final CoalescingTask syncTask;
    private final CoalescingTask rescanTask;
    private final HistoryCorrection correction;
    private final ArrayDeque<DeltaBlock> unsyncedBlocks = new ArrayDeque<>();
    private @Nullable Loaded loaded;
    private HistoryState stored = HistoryState.EMPTY;
    private DeltaBlock lastBlock = NO_BLOCK;
    private long version;
    private long durableVersion;
    private long unsyncedBytes;
    private long receivedBytesSinceFetch;
    private long rescanDelayNanos = MIN_RESCAN_DELAY_NANOS;
    private boolean hasIncompleteLoad;
    private boolean isRescanning;
    private boolean isSyncing;
    private boolean isApplyScheduled;
    private boolean isClosed;

    /** directory is called on worker. */
    LabelStore(
            ServerContext context,
            LabelResources resources,
            int shardId,
            Supplier<Directory> directory,
            Executor worker,
            Scrubber scrubber,
            Listener listener) {
        this.context = context;
        this.resources = resources;
        this.shardId = shardId;
        this.directory = directory;
        this.worker = worker;
        this.scrubber = scrubber;
        this.listener = listener;
        syncTask = new CoalescingTask(context, this::syncBlocks);
        rescanTask = new CoalescingTask(context, this::rescanHistory);
        correction = new HistoryCorrection(context, shardId, this);
        scrubber.addTarget(this);
        load();
    }

    public boolean isLoaded() {
        return loaded != null;
    }

    /** Returns true if a read error at the start may have hidden stored versions, until {@link #completeLoad}. */
    public boolean hasIncompleteLoad() {
        return loaded != null && hasIncompleteLoad;
    }

    /** Called once the labels have caught up, so that nothing depends on what the start could not read. */
    void completeLoad() {
        hasIncompleteLoad = false;
        Objects.requireNonNull(loaded).snapshots().submitIfDue();
    }

    /** Returns the index for reads at readVersion or before. */
    public LabelIndex getIndex(long readVersion) {
        return Objects.requireNonNull(loaded).queue().applyThrough(readVersion);
    }

    /** Returns what has replaced the earliest deltas. The index cannot be read at an earlier version. */
    public LabelBase getBase() {
        return loaded == null ? LabelBase.NONE : loaded.queue().applyThrough(0).getBase();
    }

    IndexBuilder startRebuild(BaseFiles base) {
        return Objects.requireNonNull(loaded).snapshots().startRebuild(LabelLoader.createIndex(context, shardId), base);
    }

    /** Continues with the index of builder. Returns false if that lacks a stored block, or the chunks for a received one. */
    boolean tryReplaceIndex(IndexBuilder builder) {
        DeltaBlock builtBlock = builder.getLastBlock();
        List<DeltaBlock> laterBlocks = unsyncedBlocks.stream()
                .filter(block -> block.version() > builtBlock.version())
                .toList();
        if (loaded == null
                || builtBlock.version() < durableVersion
                || laterBlocks.stream()
                        .anyMatch(block -> StageDelta.decodeIfPresent(new ByteReader(block.deltas()))
                                instanceof StageDelta.Activate)) {
            return false;
        }
        loaded = new Loaded(new DeltaQueue(builder.getIndex()), loaded.history(), loaded.snapshots());
        loaded.snapshots().handleNewIndex(builder.getReplayCost());
        lastBlock = builtBlock;
        for (DeltaBlock block : laterBlocks) {
            loaded.queue().addVersion(block.version() - 1, block.version(), block.deltas());
            loaded.snapshots().addBlock(block);
            lastBlock = block;
        }
        version = Math.max(version, builtBlock.version());
        // Readers must not see the applied version decrease.
        loaded.queue().applyThrough(version);
        advanceDurableVersion(builtBlock.version());
        return true;
    }

    /** Passes the stored blocks after afterVersion to task on the worker. They are none at a gap or at the end. */
    public <T> void readBlocks(
            long afterVersion, int maxBytes, Function<List<DeltaBlock>, T> task, Consumer<T> onDone) {
        useHistory(history -> task.apply(history.readBlocksAfter(afterVersion, maxBytes)), onDone);
    }

    /** Returns the newest version for which {@link #getIndex} has nothing to apply. */
    public long getAppliedVersion() {
        return Objects.requireNonNull(loaded).queue().getAppliedVersion(version);
    }

    /** Returns the newest version at which the index may be read. */
    public long getVersion() {
        return version;
    }

    /** Returns the version of the last block of the index that has been stored. */
    public long getDurableVersion() {
        return durableVersion;
    }

    /** Returns an empty block of version 0 if there is none. */
    DeltaBlock getLastBlock() {
        return lastBlock;
    }

    /** Returns the newest block that this replica has ever received, even if a gap keeps it from the index. */
    public DeltaBlock getNewestBlock() {
        return isBehindOwnHistory() ? stored.lastBlock() : lastBlock;
    }

    /** Returns true if a gap has kept the newest stored blocks from the index. */
    boolean isBehindOwnHistory() {
        return version < stored.lastBlock().version();
    }

    /** Returns the history's gaps that following the stream will not fill, because the index is past them. */
    List<DeltaHistory.Gap> listPassedGaps() {
        return stored.gaps().stream()
                .filter(gap -> gap.afterVersion() < durableVersion)
                .toList();
    }

    /** Returns what the history lacks and how to get it back, or null if it has lost no synced block. */
    public @Nullable String describeDamage() {
        if (stored.gaps().isEmpty() || stored.hasOnlyTornGaps()) {
            return null;
        }
        DeltaHistory.Gap gap = stored.gaps().getFirst();
        return ("file %s has lost the versions %d to %d; fetching them from a peer. If no replica has them, export the "
                        + "graph from a server that still answers, before restarting it, or restore a backup")
                .formatted(getPath(DeltaHistory.FILE_NAME), gap.afterVersion() + 1, gap.lastVersion());
    }

    public HistoryCorrection getCorrection() {
        return correction;
    }

    List<DeltaHistory.CorrectedBlock> getCorrectedBlocks() {
        return stored.correctedBlocks();
    }

    long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    /** Returns false if update leaves a gap. */
    boolean applyUpdate(ShardUpdate update) {
        if (loaded == null || update.baseVersion() > version) {
            return false;
        }
        for (DeltaBlock block : update.blocks()) {
            if (block.version() > version) {
                loaded.queue().addVersion(version, block.version(), block.deltas());
                scheduleApply();
                version = block.version();
                lastBlock = block;
                unsyncedBlocks.addLast(block);
                loaded.snapshots().addBlock(block);
                addUnsyncedBytes(block.deltas().length);
                receivedBytesSinceFetch += block.deltas().length;
                requestSync();
            }
        }
        version = Math.max(version, update.version());
        return true;
    }

    /** Passes the deltas after afterVersion for a peer, or null if this replica has none. */
    public void readUpdate(long afterVersion, Consumer<@Nullable ShardUpdate> onDone) {
        // A peer has one fetch in flight, so it catches up only if each answer exceeds what has arrived since the last.
        int maxBytes =
                (int) Math.min(ShardUpdate.FETCH_BYTES + 2 * receivedBytesSinceFetch, ShardUpdate.MAX_FETCH_BYTES);
        receivedBytesSinceFetch = 0;
        readUpdate(afterVersion, maxBytes, onDone);
    }

    public void readUpdate(long afterVersion, int maxBytes, Consumer<@Nullable ShardUpdate> onDone) {
        if (loaded == null
                || afterVersion >= Math.max(version, stored.lastBlock().version())) {
            onDone.accept(null);
        } else if (afterVersion >= durableVersion && afterVersion < version) {
            onDone.accept(ShardUpdate.createPrefix(
                    shardId, afterVersion, unsyncedBlocks, version, ShardUpdate.UNKNOWN_CUT, maxBytes));
        } else {
            useHistory(history -> history.readBlocksAfter(afterVersion, maxBytes), blocks -> {
                long lastVersion =
                        blocks.isEmpty() ? afterVersion : blocks.getLast().version();
                onDone.accept(
                        blocks.isEmpty()
                                ? null
                                : ShardUpdate.createPrefix(
                                        shardId, afterVersion, blocks, lastVersion, ShardUpdate.UNKNOWN_CUT, maxBytes));
            });
        }
    }

    /**
     * Passes the last totals of label that this shard's deltas have in the period of readVersion, up to that version, as a
     * slice of at most one item. Passes null if the history has a gap there. readVersion must not exceed {@link #getVersion}.
     */
    public void searchSummary(long label, long readVersion, Consumer<@Nullable Slice<Summary>> onDone) {
        long afterVersion =
                Math.max(0, context.settings().createSummaryRotation().getVersionBeforePeriod(readVersion));
        long storedVersion = Math.min(readVersion, durableVersion);
        List<DeltaBlock> newerBlocks = unsyncedBlocks.stream()
                .takeWhile(block -> block.version() <= readVersion)
                .filter(block -> block.version() > afterVersion)
                .toList();
        var finder = new SummaryFinder(context.settings().shardCount(), label);
        LabelBase base = getBase();
        Optional<Summary> baseSummary = Optional.ofNullable(base.findTotals(label))
                .filter(totals -> totals.version() > afterVersion && totals.version() <= readVersion)
                .map(totals -> new Summary(totals.size(), totals.bannedCount(), ShardSet.EMPTY));
        Predicate<DeltaBlock> hasSummary = block -> finder.searchDeltas(block.deltas());
        useHistory(
                history -> newerBlocks.reversed().stream().anyMatch(hasSummary)
                        || history.visitBlocksBackward(
                                Math.max(afterVersion, base.version()), storedVersion, hasSummary),
                isComplete -> onDone.accept(
                        isComplete
                                ? new Slice<>(
                                        Optional.ofNullable(finder.getSummary()).or(() -> baseSummary).stream()
                                                .toList(),
                                        null)
                                : null));
    }

    /**
     * Runs task on the history's worker with the consecutive blocks after afterVersion: all up to {@link #getVersion}, or a
     * prefix of about maxBytes. Passes its result to onDone, or nothing if the history has a gap after afterVersion.
     */
    public <T> void scanBlocks(
            long afterVersion, int maxBytes, Function<ShardUpdate, T> task, Consumer<Optional<T>> onDone) {
        long storedVersion = durableVersion;
        long lastVersion = version;
        List<DeltaBlock> newerBlocks = List.copyOf(unsyncedBlocks);
        useHistory(
                history -> {
                    List<DeltaBlock> blocks = new ArrayList<>();
                    long readVersion = afterVersion;
                    if (afterVersion < storedVersion) {
                        history.readBlocksAfter(afterVersion, maxBytes).stream()
                                .takeWhile(block -> block.version() <= storedVersion)
                                .forEach(blocks::add);
                        if (blocks.isEmpty()) {
                            return Optional.<T>empty();
                        }
                        readVersion = blocks.getLast().version();
                    }
                    if (readVersion >= storedVersion) {
                        blocks.addAll(newerBlocks);
                        readVersion = lastVersion;
                    }
                    return Optional.of(task.apply(ShardUpdate.createPrefix(
                            shardId, afterVersion, blocks, readVersion, ShardUpdate.UNKNOWN_CUT, maxBytes)));
                },
                onDone);
    }

    /** Passes the checksum of all blocks up to maxVersion, or nothing if a gap hides it. maxVersion must not exceed {@link #getVersion}. */
    public void computeChecksum(long maxVersion, Consumer<Optional<HistoryChecksum>> onDone) {
        HistoryChecksum checksum = stored.checksum();
        if (maxVersion >= durableVersion && checksum.lastVersion() == durableVersion) {
            onDone.accept(Optional.of(checksum.addBlocks(unsyncedBlocks, maxVersion)));
            return;
        }
        long storedVersion = Math.min(maxVersion, durableVersion);
        List<DeltaBlock> newerBlocks = List.copyOf(unsyncedBlocks);
        useHistory(
                history -> Optional.ofNullable(history.computeChecksum(storedVersion))
                        .map(prefix -> prefix.addBlocks(newerBlocks, maxVersion)),
                onDone);
    }

    /** Stores the blocks of update that the history has lost, and then runs onDone. */
    void storeMissingBlocks(ShardUpdate update, Runnable onDone) {
        storeBlocks(update.baseVersion(), update.truncateAt(durableVersion).blocks(), onDone);
    }

    @Override
    public Scrubber.Pass startPass() {
        long endVersion = stored.lastBlock().version();
        return new Scrubber.Pass() {
            private long verifiedVersion;

            @Override
            public void runStep(Scrubber.StepListener stepListener) {
                if (loaded == null || verifiedVersion >= endVersion) {
                    stepListener.finishStep(0, true);
                    return;
                }
                long afterVersion = verifiedVersion;
                useHistory(history -> history.verifyBlocksAfter(afterVersion, Scrubber.STEP_BYTES), verified -> {
                    verifiedVersion = verified.lastVersion();
                    stepListener.finishStep(verified.byteCount(), false);
                });
            }
        };
    }

    void close() {
        addUnsyncedBytes(-unsyncedBytes);
        isClosed = true;
        syncTask.close();
        rescanTask.close();
        scrubber.removeTarget(this);
        scrubber.reportRepair(getPath(DeltaHistory.FILE_NAME));
        if (loaded != null) {
            worker.execute(loaded.history()::close);
            loaded.snapshots().close();
        }
        loaded = null;
        stored = HistoryState.EMPTY;
    }

    /** Called once the stream shows that the shard has no deltas, so that a rejected file leaves nothing to fetch. */
    void confirmEmptyHistory() {
        if (describeDamage() == null) {
            scrubber.reportRepair(getPath(DeltaHistory.FILE_NAME));
        }
    }

    /**
     * The iteration that receives a version applies no deltas, because its output is on the path of every write
     * (journal/delta-application.md). A task that is submitted during a batch may join that batch, so this one follows it.
     */
    private void scheduleApply() {
        if (!isApplyScheduled) {
            isApplyScheduled = true;
            EventLoop loop = context.platform().loop();
            loop.runAfterBatch(() -> loop.execute(() -> {
                isApplyScheduled = false;
                if (loaded != null) {
                    loaded.queue().applyThrough(version);
                }
            }));
        }
    }

    public String getPath(String fileName) {
        return "history/" + shardId + "/" + fileName;
    }

    private void load() {
        context.runOnWorker(worker, () -> new LabelLoader(context, shardId, directory.get()).loadLabels(), result -> {
            if (isClosed) {
                worker.execute(result.history()::close);
                return;
            }
            loaded = new Loaded(
                    new DeltaQueue(result.index()),
                    result.history(),
                    new LabelSnapshots(context, resources, this, result, scrubber));
            hasIncompleteLoad = result.isIncomplete();
            lastBlock = result.lastBlock();
            durableVersion = lastBlock.version();
            version = durableVersion;
            if (result.history().hasRejectedFile()) {
                scrubber.reportDamage(
                        getPath(DeltaHistory.FILE_NAME),
                        ("file %s is damaged or belongs to another cluster or shard. It is kept as %s, and the "
                                        + "history is fetched from a peer")
                                .formatted(getPath(DeltaHistory.FILE_NAME), getPath(DeltaHistory.REJECTED_FILE_NAME)));
            }
            updateHistoryState(HistoryState.copyFrom(result.history()));
            if (result.snapshotIndexBytes() > 0) {
                verifySkippedHistory(startPass());
            }
            listener.handleLoaded();
        });
    }

    /** A start from a snapshot has not read the older blocks, and their damage must not wait for the scrubber's pace. */
    private void verifySkippedHistory(Scrubber.Pass pass) {
        long startNanos = context.getNanoTime();
        pass.runStep((_, isLastStep) -> {
            if (!isLastStep) {
                context.platform()
                        .loop()
                        .schedule(context.getNanoTime() - startNanos, () -> verifySkippedHistory(pass));
            }
        });
    }

    /** Runs task on the worker, and then onDone on the loop, even if this store has been closed meanwhile. */
    <T> void useHistory(Function<DeltaHistory, T> task, Consumer<T> onDone) {
        DeltaHistory history = Objects.requireNonNull(loaded).history();
        context.runOnWorker(worker, () -> Map.entry(task.apply(history), HistoryState.copyFrom(history)), result -> {
            if (!isClosed) {
                updateHistoryState(result.getValue());
            }
            onDone.accept(result.getKey());
        });
    }

    private void updateHistoryState(HistoryState state) {
        stored = state;
        correction.scheduleHashes();
        String damage = describeDamage();
        if (damage != null) {
            scrubber.reportDamage(getPath(DeltaHistory.FILE_NAME), damage);
            listener.handleGaps();
            if (!isRescanning) {
                rescanTask.runWithin(rescanDelayNanos);
            }
            Objects.requireNonNull(loaded).snapshots().handleGaps();
        } else if (state.lastBlock().version() > 0) {
            scrubber.reportRepair(getPath(DeltaHistory.FILE_NAME));
        }
    }

    private void rescanHistory() {
        if (listPassedGaps().isEmpty()) {
            return;
        }
        isRescanning = true;
        long startNanos = context.getNanoTime();
        useHistory(
                history -> {
                    history.rescanHoles();
                    return true;
                },
                _ -> {
                    isRescanning = false;
                    rescanDelayNanos = Math.max(
                            MIN_RESCAN_DELAY_NANOS, RESCAN_DELAY_FACTOR * (context.getNanoTime() - startNanos));
                    rescanTask.runWithin(rescanDelayNanos);
                });
    }

    private void storeBlocks(long afterVersion, List<DeltaBlock> blocks, Runnable onDurable) {
        useHistory(
                history -> {
                    history.storeBlocks(afterVersion, blocks);
                    return onDurable;
                },
                Runnable::run);
    }

    private void addUnsyncedBytes(long byteCount) {
        if (!isClosed) {
            unsyncedBytes += byteCount;
            resources.deltaBudget().addUnsyncedBytes(byteCount);
        }
    }

    private void requestSync() {
        if (unsyncedBytes >= SYNC_BYTES) {
            syncTask.runSoon();
        } else if (!unsyncedBlocks.isEmpty()) {
            syncTask.runWithin(SYNC_DELAY_NANOS);
        }
    }

    private void advanceDurableVersion(long storedVersion) {
        durableVersion = Math.max(durableVersion, storedVersion);
        while (!unsyncedBlocks.isEmpty() && unsyncedBlocks.getFirst().version() <= durableVersion) {
            addUnsyncedBytes(-unsyncedBlocks.removeFirst().deltas().length);
        }
    }

    private void syncBlocks() {
        if (loaded == null || isSyncing || unsyncedBlocks.isEmpty()) {
            return;
        }
        // A block that the index rejects must not reach the history, where it would fail every start.
        long appliedVersion = getAppliedVersion();
        List<DeltaBlock> blocks = unsyncedBlocks.stream()
                .takeWhile(block -> block.version() <= appliedVersion)
                .toList();
        if (blocks.isEmpty()) {
            syncTask.runWithin(MILLISECOND);
            return;
        }
        isSyncing = true;
        storeBlocks(durableVersion, blocks, () -> {
            isSyncing = false;
            advanceDurableVersion(blocks.getLast().version());
            requestSync();
            if (loaded != null) {
                loaded.snapshots().submitIfDue();
            }
        });
    }
}
