package io.stitchgraph.protocol.root.state;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.metadata.ClockOffsets;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.RemovalTable;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.storage.history.DeltaBlock;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The root's replicated state: a deterministic function of its log. Owned by the event loop.
 *
 * <p>A large entry passes the {@link StitchWorkers}, and so does whatever follows it until they are idle. The stitcher
 * belongs to them while pendingCount is positive. Every getter reflects the entries whose callbacks have run.
 */
public final class RootState {
    /** The first byte of each entry of the root's log. */
    public static final int ENTRY_FORMAT_VERSION = 1;

    /** The most entries that a leader has appended and not yet applied. */
    public static final int MAX_ENTRIES_IN_FLIGHT = 16;

    /** What one log entry changed. shardUpdates lacks the shards for which only the version advanced. */
    public record Changes(
            long previousVersion,
            List<HeavyUpdate> heavyUpdates,
            IntList banHashes,
            Int2ObjectOpenHashMap<ShardUpdate> shardUpdates,

            int operationChangeCount) {}

    /** The initial state, or what a checkpoint holds. */
    public record Stored(
            Stitcher stitcher,
            List<ShardBacklog> backlogs,
            Placement placement,
            long version,
            MetadataState metadata,
            ShippingTable shipping,
            TimeState times) {}

    private record StitchedEntry(EntryStitcher.Result result, StitchResult effects) {}

    private final ServerContext context;
    private final StitchWorkers workers;
    private final Runnable onWorkerDone;
    private final Stitcher stitcher;
    private final EntryStitcher entryStitcher;
    private final List<ShardBacklog> backlogs;
    private final MetadataState metadata;
    private final ShippingTable shipping;
    private final TimeState times;
    private final ArrayDeque<VersionBuffer> idleBuffers = new ArrayDeque<>();
    private Placement placement;
    private long version;
    private long windowBytes;
    private long timeEntryNanos;
    private int pendingCount;
    private @Nullable String mismatch;

    /** @param onWorkerDone runs after each callback that had to wait for the workers */
    public RootState(ServerContext context, Stored stored, StitchWorkers workers, Runnable onWorkerDone) {
        this.context = context;
        this.onWorkerDone = onWorkerDone;
        this.workers = workers;
        stitcher = stored.stitcher();
        backlogs = stored.backlogs();
        metadata = stored.metadata();
        shipping = stored.shipping();
        times = stored.times();
        timeEntryNanos = context.getNanoTime();
        placement = stored.placement();
        version = stored.version();
        if (metadata.getClusterVersion() > 0) {
            stitcher.enableFlags();
        }
        entryStitcher = new EntryStitcher(
                stitcher,
                backlogs,
                version,
                metadata.getOperations(),
                metadata.getStage(),
                metadata.getBlocks(),
                metadata.getRemovals(),
                metadata.getImports(),
                metadata.getClusterVersion());
        windowBytes = stitcher.getWindowBytes();
    }

    public List<ShardBacklog> getBacklogs() {
        return backlogs;
    }

    public ShardBacklog getBacklog(int shardId) {
        return backlogs.get(shardId);
    }

    public Placement getPlacement() {
        return placement;
    }

    public ShippingTable getShipping() {
        return shipping;
    }

    public TimeState getTimes() {
        return times;
    }

    /** Returns when this replica applied the last entry with a time, or else was restored. It is not replicated. */
    public long getTimeEntryNanos() {
        return timeEntryNanos;
    }

    public long getVersion() {
        return version;
    }

    public ClusterMetadata getMetadata() {
        return metadata.getMetadata();
    }

    /** Returns 0 until the first leader of release 0.6.0 or later has logged one. */
    public int getClusterVersion() {
        return metadata.getClusterVersion();
    }

    /** Returns a version with all edges that releases before 0.6.0 have stored, or 0 if they stored none. It is set with the first cluster version. */
    public long getUpgradeVersion() {
        return metadata.getUpgradeVersion();
    }

    public OperationTable getOperations() {
        return metadata.getOperations();
    }

    public BlockList getBlocks() {
        return metadata.getBlocks();
    }

    public RemovalTable getRemovals() {
        return metadata.getRemovals();
    }

    public Settings getSettings() {
        return metadata.getSettings();
    }

    /** Returns the first version of each period of expiry, ascending. The first period starts at 0, which is not listed. */
    public List<Long> getPeriodVersions() {
        return metadata.getPeriodVersions();
    }

    public ImportState getImports() {
        return metadata.getImports();
    }

    public long getImportStepCount() {
        return metadata.getImportStepCount();
    }

    /** Returns the first version that retention has kept, or 0. */
    public long getOldestVersion() {
        return getRemovals().retention().oldestVersion();
    }

    public RootStage getStage() {
        return metadata.getStage();
    }

    public long getRestoreStepCount() {
        return metadata.getRestoreStepCount();
    }

    public RecoveryState getRecoveryState() {
        return metadata.getRecoveryState();
    }

    void encodeMetadata(ByteWriter writer) {
        metadata.encode(writer);
    }

    public long getWindowBytes() {
        return windowBytes;
    }

    /** Returns why an applied entry cannot follow the state that was restored, or null. */
    public @Nullable String getMismatch() {
        return mismatch;
    }

    /** Returns the number of calls whose callback has yet to run. */
    public int getPendingCount() {
        return pendingCount;
    }

    /**
     * Applies one log entry after the earlier ones. A report counts only if it continues its shard's cut.
     *
     * @param isLarge whether stitching takes longer than a handoff to the workers
     */
    public void applyCommands(List<RootCommand> commands, boolean isLarge, Consumer<Changes> onApplied) {
        VersionBuffer buffer = idleBuffers.isEmpty() ? new VersionBuffer(context.partitioner()) : idleBuffers.pop();
        runInOrder(
                isLarge,
                () -> EntryStitcher.decodeReports(commands, buffer),
                () -> entryStitcher.stitchCommands(commands, buffer),
                result -> new StitchedEntry(
                        result, Objects.requireNonNullElseGet(result.stageEffects(), buffer::encodeResult)),
                entry -> {
                    idleBuffers.push(buffer);
                    onApplied.accept(applyResult(commands, entry.result(), entry.effects()));
                });
    }

    /** Reads the stitcher after the entries given so far. In onDone the rest of this state is at the same entry. */
    public <T> void readStitcher(Function<Stitcher, T> read, Consumer<T> onDone) {
        runInOrder(/* needsWorkers= */ false, () -> {}, () -> read.apply(stitcher), Function.identity(), onDone);
    }

    private <S, T> void runInOrder(
            boolean needsWorkers, Runnable decode, Supplier<S> stitch, Function<S, T> encode, Consumer<T> onDone) {
        if (!needsWorkers && pendingCount == 0) {
            decode.run();
            onDone.accept(encode.apply(stitch.get()));
            return;
        }
        pendingCount++;
        workers.submitTask(decode, stitch, encode, result -> {
            pendingCount--;
            onDone.accept(result);
            onWorkerDone.run();
        });
    }

    private Changes applyResult(List<RootCommand> commands, EntryStitcher.Result result, StitchResult effects) {
        long previousVersion = version;
        version = result.version();
        windowBytes = result.windowBytes();
        mismatch = result.mismatch();
        result.metadataCommands().forEach(metadata::applyCommand);
        metadata.setOperations(result.operations());
        metadata.setStage(result.stage());
        metadata.setBlocks(result.blocks());
        metadata.setRemovals(result.removals());
        metadata.setImports(result.imports());
        if (version > previousVersion) {
            metadata.recordVersion(version, result.labelSequences());
        }
        context.addCount(Counter.ROOT_VERSIONS, version > previousVersion ? 1 : 0);
        var assignments = new Int2ObjectOpenHashMap<List<VersionAssignment>>();
        int operationChangeCount = 0;
        for (int index = 0; index < commands.size(); index++) {
            VersionAssignment assignment = result.assignments().get(index);
            switch (commands.get(index)) {
                case RootCommand.Report report -> {
                    if (assignment != null) {
                        addAssignment(report, assignment);
                        assignments
                                .computeIfAbsent(report.shardId(), _ -> new ArrayList<>())
                                .add(assignment);
                    }
                }
                case RootCommand.ShardProgress progress ->
                    getBacklog(progress.shardId()).trim(progress.retainedVersion(), progress.loggedCutIndex());
                case RootCommand.ShippingProgress progress -> shipping.applyProgress(progress);
                case RootCommand.RecordTimes record -> {
                    times.applyCommand(record, previousVersion, version, getClusterVersion());
                    timeEntryNanos = context.getNanoTime();
                }
                case RootCommand.SetClockOffsets(ClockOffsets offsets) ->
                    times.getSamples().setOffsets(offsets);
                case RootCommand.SetPlacement change -> placement = change.placement();
                case RootCommand.ChangeOperation(OperationChange change) -> {
                    operationChangeCount++;
                    if (change instanceof OperationChange.ReplaceSettings(Settings settings)) {
                        metadata.replaceSettings(settings);
                    }
                }
                case RootCommand.MetadataCommand _, RootCommand.ChangeStage _, RootCommand.RequestShipping _ -> {}
            }
        }
        List<ShardDeltas> shardDeltas = effects.shardDeltas();
        var updates = new Int2ObjectOpenHashMap<ShardUpdate>(shardDeltas.size());
        for (ShardDeltas deltas : shardDeltas) {
            ShardBacklog backlog = getBacklog(deltas.shardId());
            var block = new DeltaBlock(version, deltas.deltas());
            List<VersionAssignment> shardAssignments = assignments.getOrDefault(deltas.shardId(), List.of());
            updates.put(
                    deltas.shardId(),
                    backlog.createUpdate(version, backlog.getCutIndex(), List.of(block), shardAssignments));
            backlog.addBlock(block);
        }
        assignments.forEach((shardId, shardAssignments) -> {
            ShardBacklog backlog = getBacklog(shardId);
            updates.putIfAbsent(
                    shardId, backlog.createUpdate(version, backlog.getCutIndex(), List.of(), shardAssignments));
        });
        return new Changes(previousVersion, effects.heavyUpdates(), effects.banHashes(), updates, operationChangeCount);
    }

    private void addAssignment(RootCommand.Report report, VersionAssignment assignment) {
        getBacklog(report.shardId()).addAssignment(assignment);
        if (assignment.version() == VersionAssignment.EXPIRED) {
            // Every removal expires the reports that are under way, which shows no slow shard.
            boolean isLate = report.resolvedVersion() != RootCommand.Report.NO_VERSION
                    && report.resolvedVersion() >= getRemovals().lastVersion()
                    && report.resolvedVersion() >= getStage().fence().minResolvedVersion();
            context.addCount(Counter.EXPIRED_REPORTS, isLate ? 1 : 0);
        } else {
            shipping.addAssignment(report.shardId(), assignment);
            context.addCount(Counter.ROOT_CHANGE_BYTES, report.changes().length());
        }
    }
}
