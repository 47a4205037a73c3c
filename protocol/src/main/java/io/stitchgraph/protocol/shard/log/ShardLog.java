package io.stitchgraph.protocol.shard.log;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.shard.ban.BanDecisionStore;
import io.stitchgraph.protocol.shard.ban.BanFence;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import io.stitchgraph.protocol.shard.stage.ShardStages;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.MergeRule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's replicated state: a deterministic function of its Raft log. A write waits here until a later entry holds
 * its assignment. Its edges then go to the outbox and its ban decisions to their store, with their version, or are
 * dropped if it expired. Owned by the event loop.
 */
public final class ShardLog {
    /**
     * A checkpoint of format 1 has no ban decisions, one of format 2 no stages, one of format 3 neither completeVersion
     * nor states of exports, one of format 4 neither changeVersions nor loggedVersion, and one of format 5 neither a
     * shipping state nor the backfill's progress.
     */
    private static final int FORMAT_VERSION = 6;

    private static final String STATE_FILE = "shard";
    public static final String BAN_MANIFEST_FILE = "bans";

    /** The number of edges whose shard a restore verifies. */
    private static final int EDGE_SAMPLE_COUNT = 256;

    /** Enough for the entries that await their trim, also with long keys. A new leader routes them in about 40 ms. */
    private static final long MAX_UNROUTED_BYTES = 16 << 20;

    private record Checkpoint(
            long cutIndex,
            long completeVersion,
            long lastBanVersion,
            long lastUnrecordedBanVersion,
            boolean hasBanRecords,
            boolean mayBeOfOtherShard,
            List<ShardEntry> entries,
            ShardStages.Stored stages,
            ShippingState shipping,
            BackfillProgress backfill,
            @Nullable String damage) {}

    private final ServerContext context;
    private final int shardId;
    private final Consumer<String> onMismatch;
    private final EdgeStore edgeStore;
    private final EdgeStore banRecords;
    private final BanDecisionStore banDecisions;
    private final Executor worker;
    private final ShardStages stages;
    private final ArrayDeque<ShardEntry> unversionedEntries = new ArrayDeque<>();
    private ShippingState shipping;
    private BackfillProgress backfill = new BackfillProgress();
    private BanFence banFence = new BanFence(0);
    /** Ends the checkpoint that the stores are writing. */
    private @Nullable Runnable onCheckpointDone;

    private long cutIndex;
    private long completeVersion;
    private long lastAssignmentVersion;
    private long lastUnrecordedBanVersion;
    private long unversionedBytes;
    private boolean isRestored;

    private boolean isClosed;

    /** onDamage learns of a damaged or unreadable file, and onMismatch of a checkpoint that the log does not continue. */
    public ShardLog(
            ServerContext context,
            int shardId,
            Directory scratchDirectory,
            Consumer<String> onDamage,
            Consumer<String> onMismatch) {
        this.context = context;
        this.shardId = shardId;
        this.onMismatch = onMismatch;
        shipping = ShippingState.create(context.partitioner(), 0);
        Platform platform = context.platform();
        edgeStore = new EdgeStore(
                platform,
                scratchDirectory.openScratchDirectory("edges"),
                context.partitioner(),
                context.settings().checkpointBytes(),
                onDamage);
        banRecords = new EdgeStore(
                platform,
                scratchDirectory.openScratchDirectory("bans"),
                BAN_MANIFEST_FILE,
                MergeRule.LOWEST_VERSION,
                context.partitioner(),
                context.settings().checkpointBytes(),
                onDamage);
        banDecisions = new BanDecisionStore(banRecords);
        worker = context.platform().loop().createWorker(EventLoop.WorkerKind.BACKGROUND);
        stages = new ShardStages(
                edgeStore,
                new ChunkStore(context, shardId, scratchDirectory.openScratchDirectory("labels"), worker, onDamage));
    }

    public ShardStages getStages() {
        return stages;
    }

    public EdgeStore getEdgeStore() {
        return edgeStore;
    }

    public ShippingState getShipping() {
        return shipping;
    }

    public BackfillProgress getBackfill() {
        return backfill;
    }

    public BanFence getBanFence() {
        return banFence;
    }

    /** Returns every record of the store of bans, or null if it cannot be read. */
    public @Nullable EdgeSnapshot openBanSnapshot() {
        return banRecords.openSnapshot(WriteBatch.NO_LOOKUPS);
    }

    /** Returns true if this replica has applied the entries up to index, and every ban write of key among them has its assignment. */
    public boolean hasAssignedBans(byte[] key, long index) {
        long lastIndex = unversionedEntries.isEmpty()
                ? cutIndex
                : unversionedEntries.getLast().index();
        return lastIndex >= index
                && (!banFence.hasPendingWrites()
                        || unversionedEntries.stream()
                                .filter(entry -> entry.index() <= index)
                                .flatMap(entry -> entry.batches().stream())
                                .flatMap(batch -> Stream.ofNullable(batch.banWrite()))
                                .flatMap(write -> write.keys().stream())
                                .noneMatch(other -> Arrays.equals(key, other)));
    }

    public BanDecisionStore getBanDecisions() {
        return banDecisions;
    }

    /** Returns the version of the last ban write of format 1, or 0. Only the label index has the changes up to it. */
    public long getLastUnrecordedBanVersion() {
        return lastUnrecordedBanVersion;
    }

    public long getBacklogBytes() {
        return edgeStore.getBacklogBytes() + banRecords.getBacklogBytes();
    }

    public long getDiskBytes() {
        return edgeStore.getDiskBytes() + banRecords.getDiskBytes();
    }

    public long getMemoryBytes() {
        return edgeStore.getMemoryBytes() + banRecords.getMemoryBytes();
    }

    public boolean needsCheckpoint() {
        return stages.getChunks().needsCheckpoint() || edgeStore.needsCheckpoint() || banRecords.needsCheckpoint();
    }

    public void watchCheckpointTransfers(BooleanSupplier isInTransfer) {
        edgeStore.watchCheckpointTransfers(isInTransfer);
        banRecords.watchCheckpointTransfers(isInTransfer);
    }

    public Map<String, FileChecksums> getWrittenChecksums() {
        Map<String, FileChecksums> checksums = new HashMap<>(edgeStore.getWrittenChecksums());
        checksums.putAll(banRecords.getWrittenChecksums());
        checksums.putAll(stages.getChunks().getWrittenChecksums());
        return checksums;
    }

    public boolean isRestored() {
        return isRestored;
    }

    /** Returns the index up to which every write has its assignment. */
    public long getCutIndex() {
        return cutIndex;
    }

    /** Returns a version whose assignments are all logged. It is a lower bound. */
    public long getCompleteVersion() {
        return completeVersion;
    }

    /** Returns the highest version of an assignment that was applied since the last restore, or 0. */
    public long getLastAssignmentVersion() {
        return lastAssignmentVersion;
    }

    public long getUnversionedBytes() {
        return unversionedBytes;
    }

    public Collection<ShardEntry> getUnversionedEntries() {
        return unversionedEntries;
    }

    /** A restore or a checkpoint in progress ends without the stores; the host discards both. */
    public void close() {
        isClosed = true;
        edgeStore.close();
        banRecords.close();
        stages.getChunks().close();
        Runnable onDone = onCheckpointDone;
        if (onDone != null) {
            edgeStore.runAfterClose(() -> banRecords.runAfterClose(onDone));
        }
    }

    /** Runs task on the loop once the disk work that was in progress at {@link #close} has ended. */
    public void runAfterClose(Runnable task) {
        edgeStore.runAfterClose(
                () -> banRecords.runAfterClose(() -> context.runOnWorker(worker, () -> task, Runnable::run)));
    }

    public void applyEntry(ShardEntry entry) {
        for (VersionAssignment assignment : entry.assignments()) {
            if (!continuesCut(assignment)) {
                reportMismatch(assignment + " does not continue the entries after cutIndex=" + cutIndex);
                return;
            }
            applyAssignment(assignment, entry);
            completeVersion = Math.max(completeVersion, assignment.version() - (entry.hasCompleteVersions() ? 0 : 1));
        }
        for (Shipment shipment : entry.shipping().shipments()) {
            if (!shipping.isContinuedBy(shipment)) {
                reportMismatch("the shipment of originId=%d with fromIndex=%d does not continue its watermark"
                        .formatted(shipment.originId(), shipment.fromIndex()));
                return;
            }
        }
        shipping.applyRecords(entry.shipping(), edgeStore);
        if (!entry.shipsEdges() && !entry.isStage()) {
            shipping.advanceEdgeVersion(completeVersion);
        }
        if (entry.isStage()) {
            entry.stageRecords().forEach(this::applyStageRecord);
            addWrites(entry.withoutRecords());
        } else {
            addWrites(entry);
        }
    }

    private void applyStageRecord(StageRequest.ShardRecord record) {
        switch (record) {
            case StageRequest.AppendBackfill append -> backfill.applyRecord(append, edgeStore);
            case StageRequest.LoadRecord step -> stages.applyRecord(step);
        }
    }

    /** The checkpoint may be a misplaced one, or the log may be from an abandoned history with the same terms. */
    private void reportMismatch(String mismatch) {
        isRestored = false;
        onMismatch.accept("the shard's checkpoint does not match its log: " + mismatch);
    }

    public void restoreCheckpoint(@Nullable Directory directory, Consumer<@Nullable String> onDone) {
        isRestored = false;
        stages.restoreState(ShardStages.Stored.EMPTY);
        context.runOnWorker(worker, () -> readCheckpoint(directory), checkpoint -> {
            if (checkpoint.damage() != null || isClosed) {
                onDone.accept(checkpoint.damage());
                return;
            }
            cutIndex = checkpoint.cutIndex();
            completeVersion = checkpoint.completeVersion();
            lastAssignmentVersion = 0;
            lastUnrecordedBanVersion = checkpoint.lastUnrecordedBanVersion();
            banFence = new BanFence(checkpoint.lastBanVersion());
            stages.restoreState(checkpoint.stages());
            shipping = checkpoint.shipping();
            backfill = checkpoint.backfill();
            unversionedEntries.clear();
            unversionedBytes = 0;
            checkpoint.entries().forEach(this::addWrites);
            edgeStore.restoreCheckpoint(directory, edgeDamage -> {
                if (edgeDamage != null || isClosed) {
                    onDone.accept(edgeDamage);
                    return;
                }
                banRecords.restoreCheckpoint(checkpoint.hasBanRecords() ? directory : null, banDamage -> {
                    if (banDamage != null || !checkpoint.mayBeOfOtherShard() || isClosed) {
                        finishRestore(banDamage, onDone);
                        return;
                    }
                    edgeStore.scanEdges(
                            Long.MAX_VALUE,
                            new byte[0],
                            EDGE_SAMPLE_COUNT,
                            sample ->
                                    finishRestore(sample == null ? null : describeForeignKey(sample.items()), onDone));
                });
            });
        });
    }

    private void finishRestore(@Nullable String knownDamage, Consumer<@Nullable String> onDone) {
        // The replica ignores a report of damage while it is restoring.
        String damage = knownDamage;
        if (edgeStore.isDamaged()) {
            damage = "an edge run is damaged or unreadable";
        } else if (damage == null
                && (banRecords.isDamaged() || stages.getChunks().isDamaged())) {
            damage = "a run of bans or a label file is damaged or unreadable";
        }
        isRestored = damage == null;
        onDone.accept(damage);
    }

    /**
     * Returns null unless storedEdges or a waiting write has a key of another shard. The cut does not reveal that, because
     * two shards can have equal indexes and terms.
     */
    private @Nullable String describeForeignKey(List<VersionedEdge> storedEdges) {
        Stream<byte[]> waitingKeys = unversionedEntries.stream()
                .flatMap(entry -> entry.batches().stream())
                .flatMap(ShardLog::streamFirstKey);
        return Stream.concat(storedEdges.stream().map(stored -> stored.edge().source()), waitingKeys)
                .map(context.partitioner()::getShard)
                .filter(ownerId -> ownerId != shardId)
                .findFirst()
                .map(ownerId -> "the checkpoint of shardId=%d has a key of shardId=%d".formatted(shardId, ownerId))
                .orElse(null);
    }

    private static Stream<byte[]> streamFirstKey(WriteBatch batch) {
        if (batch.banWrite() != null) {
            return batch.banWrite().keys().stream().limit(1);
        }
        return batch.edges().length() == 0
                ? Stream.empty()
                : Stream.of(Edge.decode(batch.edges().openReader()).source());
    }

    /** The stores may be written with later entries, which is harmless: applying those again changes nothing. */
    public StateMachine.CheckpointWriter captureCheckpoint() {
        var writer = new ByteWriter()
                .writeVarint(cutIndex)
                .writeVarint(banFence.getLastVersion())
                .writeVarint(lastUnrecordedBanVersion)
                .writeVarint(completeVersion);
        Consumer<Directory> stageWriter = stages.captureCheckpoint(writer);
        backfill.encode(writer);
        writer.writeVarint(unversionedEntries.size());
        // The outbox can take a sixteenth of the heap, so the file is written in parts.
        List<Consumer<ByteWriter>> parts = new ArrayList<>();
        parts.add(Bytes.wrap(writer)::appendTo);
        unversionedEntries.forEach(entry -> parts.add(entry::encode));
        parts.addAll(shipping.captureState());
        BiConsumer<Directory, Runnable> edgeWriter = edgeStore.captureCheckpoint();
        BiConsumer<Directory, Runnable> banWriter = banRecords.captureCheckpoint();
        return (target, onDurable) -> {
            if (isClosed) {
                onDurable.run();
                return;
            }
            onCheckpointDone = onDurable;
            Runnable writeState = () -> {
                onCheckpointDone = null;
                worker.execute(() -> {
                    stageWriter.accept(target);
                    CheckedFiles.writeParts(
                            target,
                            STATE_FILE,
                            FORMAT_VERSION,
                            parts.size(),
                            (output, index) -> parts.get(index).accept(output));
                    context.platform().loop().execute(onDurable);
                });
            };
            edgeWriter.accept(target, () -> banWriter.accept(target, writeState));
        };
    }

    private Checkpoint readCheckpoint(@Nullable Directory directory) {
        if (directory == null) {
            stages.getChunks().linkFiles(null, List.of());
            return createEmptyCheckpoint(null);
        }
        try {
            CheckedFiles.Content content = CheckedFiles.readFile(directory, STATE_FILE, 1, FORMAT_VERSION);
            ByteReader reader = content.reader();
            boolean hasBanRecords = content.formatVersion() > 1;
            long cutIndex = reader.readVarint();
            long lastBanVersion = reader.readVarint();
            long unrecordedBanVersion = hasBanRecords ? reader.readVarint() : lastBanVersion;
            long completeVersion = content.formatVersion() > 3 ? reader.readVarint() : 0;
            ShardStages.Stored stored = content.formatVersion() > 2
                    ? ShardStages.Stored.decode(reader, /* hasRules= */ content.formatVersion() > 5)
                    : ShardStages.Stored.EMPTY;
            BackfillProgress progress =
                    content.formatVersion() > 5 ? BackfillProgress.decode(reader) : new BackfillProgress();
            stages.getChunks().linkFiles(directory, stored.files());
            return new Checkpoint(
                    cutIndex,
                    completeVersion,
                    lastBanVersion,
                    unrecordedBanVersion,
                    hasBanRecords,
                    // Release 0.3.0 had no manifest, and 0.4.0 gave one to whatever a directory held.
                    content.formatVersion() <= 2,
                    reader.readList(ShardEntry::decode),
                    stored,
                    content.formatVersion() > 5
                            ? ShippingState.decode(reader, context.partitioner())
                            : ShippingState.create(context.partitioner(), completeVersion),
                    progress,
                    null);
        } catch (CorruptDataException exception) {
            return createEmptyCheckpoint(exception.toString());
        }
    }

    private Checkpoint createEmptyCheckpoint(@Nullable String damage) {
        return new Checkpoint(
                0,
                0,
                0,
                0,
                false,
                false,
                List.of(),
                ShardStages.Stored.EMPTY,
                ShippingState.create(context.partitioner(), 0),
                new BackfillProgress(),
                damage);
    }

    private void addWrites(ShardEntry entry) {
        if (!entry.needsReport()) {
            return;
        }
        unversionedEntries.addLast(entry);
        unversionedBytes += entry.bytes().length;
        for (WriteBatch batch : entry.batches()) {
            if (batch.banWrite() != null) {
                banFence.addPending(batch.banWrite().writeId());
            }
        }
    }

    private boolean continuesCut(VersionAssignment assignment) {
        return assignment.fromIndex() == cutIndex
                && unversionedEntries.stream().anyMatch(entry -> entry.isEndOf(assignment));
    }

    /** loggingEntry is the one that has assignment. */
    private void applyAssignment(VersionAssignment assignment, ShardEntry loggingEntry) {
        ShardEntry entry;
        do {
            entry = unversionedEntries.removeFirst();
            unversionedBytes -= entry.bytes().length;
            for (WriteBatch batch : entry.batches()) {
                applyBatch(batch, assignment.version());
            }
            if (assignment.version() != VersionAssignment.EXPIRED) {
                addEdges(entry, assignment.version(), loggingEntry.shipsEdges());
            }
        } while (entry.index() < assignment.toIndex());
        cutIndex = assignment.toIndex();
        lastAssignmentVersion = Math.max(lastAssignmentVersion, assignment.version());
    }

    private void addEdges(ShardEntry entry, long version, boolean shipsEdges) {
        if (shipsEdges) {
            shipping.getOutbox().addEntry(entry, version, computeMaxUnroutedBytes());
            return;
        }
        for (WriteBatch batch : entry.batches()) {
            Bytes edges = batch.edges();
            edgeStore.addEdges(version, edges.array(), edges.offset(), edges.length());
        }
    }

    private void applyBatch(WriteBatch batch, long version) {
        WriteBatch.BanWrite banWrite = batch.banWrite();
        if (banWrite != null) {
            banFence.removePending(banWrite.writeId());
            if (version != VersionAssignment.EXPIRED) {
                banFence.addVersioned(banWrite.writeId(), version);
                if (banWrite.banned() == null) {
                    lastUnrecordedBanVersion = version;
                } else {
                    banDecisions.addDecisions(banWrite, banWrite.banned(), version);
                }
            }
        } else if (version != VersionAssignment.EXPIRED) {

            banDecisions.addNewNodes(batch.decodeNewNodes(), version);
        }
    }

    /** All replicas of the server together take at most a quarter of the outboxes' budget. */
    private long computeMaxUnroutedBytes() {
        int replicaCount = Math.max(4, context.view().getLocalShardIds().size());
        return Math.min(
                context.platform().memory().getBudget().getOutboxBytes() / 4 / replicaCount, MAX_UNROUTED_BYTES);
    }
}
