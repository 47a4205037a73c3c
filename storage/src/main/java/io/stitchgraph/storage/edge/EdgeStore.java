package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Hub;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Platform;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The distinct edges that start or end at the nodes of one shard replica, at every version: a log-structured merge tree of
 * sorted immutable runs. It has no log of its own, so only checkpoints are durable. docs/internals/edge-store.md
 * describes it.
 *
 * <p>Additions are idempotent and may come in any order. The store does not know which are still missing, so its owner
 * must read a version only after it has added all edges, loads and removals up to that version. An edge's <em>first
 * version</em> is the first since it was last absent.
 *
 * <p>A <em>stage</em> holds edges that have no version yet, and that only its own snapshots show. A checkpoint may have
 * a later state of the stages than at its capture. Repeating the calls since the capture then leads to the same
 * content, provided that no edge is added to a stage after its commit or drop.
 *
 * <p>All methods and callbacks run on the event loop, and their cost there does not depend on the number of edges. A
 * callback never runs within the call that received it. Every byte from a file is verified before it is served or
 * merged. A {@link ReadCallback} can end a read early. After damage has been found, reads fail and merges stop until the next restore.
 */
public final class EdgeStore implements AutoCloseable {
    public static final int MAX_SOURCE_COUNT = 1024;

    private final StoreContext context;
    private final Consumer<String> onCorruption;
    private final Map<ReadPriority, NeighborhoodQueue> queues = new EnumMap<>(ReadPriority.class);
    private TaskScope scope;
    private StoreContent content;
    private BooleanSupplier isCheckpointInTransfer = () -> false;
    private boolean hasRestored;
    private boolean isClosed;

    /**
     * Creates a store whose first call must be {@link #restoreCheckpoint}.
     *
     * @param workDirectory scratch space for this store alone, on the file system of the checkpoints
     * @param checkpointBytes the log bytes between checkpoints, which the size of small files follows
     * @param onCorruption receives the first damage that is found after each successful restore
     */
    public EdgeStore(
            Platform platform,
            Directory workDirectory,
            Partitioner partitioner,
            int checkpointBytes,
            Consumer<String> onCorruption) {
        this(
                platform,
                workDirectory,
                Checkpoints.MANIFEST_NAME,
                MergeRule.REMOVABLE,
                partitioner,
                checkpointBytes,
                onCorruption);
    }

    /** Creates a further store for the same checkpoint directories, in which manifestName lists its files. */
    public EdgeStore(
            Platform platform,
            Directory workDirectory,
            String manifestName,
            MergeRule mergeRule,
            Partitioner partitioner,
            int checkpointBytes,
            Consumer<String> onCorruption) {
        this(
                new StoreContext(
                        platform,
                        workDirectory,
                        manifestName,
                        mergeRule,
                        partitioner,
                        StoreLimits.createFor(checkpointBytes, platform.knobs())),
                onCorruption);
    }

    EdgeStore(StoreContext context, Consumer<String> onCorruption) {
        this.context = context;
        this.onCorruption = onCorruption;
        scope = new TaskScope(context.loop, this::handleDamage);
        content = createContent(scope);
    }

    /**
     * Replaces all content by that of checkpoint, or by nothing if it is null. Edges that are added after this call are
     * kept. Must not be called during a checkpoint write, and checkpoint must exist until onDone.
     *
     * <p>The first restore is a restart, and verifies a bounded part of the runs. A later one takes a peer's files, so
     * it verifies every block, except in the runs that the store already uses and has found no damage in.
     *
     * @param onDone receives null, or a description of the damage in checkpoint; reads fail until a restore succeeds
     */
    public void restoreCheckpoint(@Nullable Directory checkpoint, Consumer<@Nullable String> onDone) {
        requireOpen();
        Set<String> usedNames = content.listFiles().stream()
                .filter(_ -> !scope.isDamaged())
                .map(file -> file.descriptor.name())
                .collect(Collectors.toSet());
        Predicate<String> isReceived = hasRestored ? name -> !usedNames.contains(name) : _ -> false;
        hasRestored = true;
        content.closeFiles();
        var newScope = new TaskScope(context.loop, this::handleDamage);
        StoreContent newContent = createContent(newScope);
        scope = newScope;
        content = newContent;
        context.runAfterPendingTasks(() -> {
            try {
                Checkpoints.Content restored = newScope.isCancelled()
                        ? Checkpoints.Content.createEmpty(context.partitioner)
                        : replaceFiles(checkpoint, isReceived);
                context.loop.execute(() -> {
                    if (newScope.isCancelled()) {
                        context.mergeWorker.execute(() -> restored.listFiles().forEach(RunFile::closeFile));
                    } else {
                        newContent.loadRuns(restored);
                    }
                    onDone.accept(null);
                });
            } catch (CorruptDataException damage) {
                context.loop.execute(() -> onDone.accept(String.valueOf(damage.getMessage())));
            } catch (UncheckedIOException failure) {
                // The caller may delete the directories of a restore that it has abandoned.
                if (!newScope.isCancelled()) {
                    throw failure;
                }
                context.loop.execute(() -> onDone.accept(null));
            }
        });
    }

    /**
     * Adds the concatenated {@link io.stitchgraph.core.Edge#encode} records in a range of array, which is retained. Their
     * flush searches for repeats. The removals and periods up to version must have been added.
     */
    public void addEdges(long version, byte[] array, int offset, int length) {
        requireOpen();
        Objects.checkFromIndexSize(offset, length, array.length);
        if (length > 0) {
            content.addEdges(version, array, offset, length, /* isSearched= */ false);
        }
    }

    /**
     * Adds the {@link EdgeBatch} in a range of array, which is retained. Repeats that {@link #dropRepeats} has not dropped
     * take space until a merge.
     */
    public void addBatch(byte[] array, int offset, int length) {
        requireOpen();
        if (readBatch(array, offset, length, /* addsEdges= */ true)) {
            content.getRepeatCache().addBatch(array, offset, length);
        }
    }

    /**
     * Passes a copy of the {@link EdgeBatch} in a range of array without entries that this store makes redundant.
     * Adding either batch has the same effect on this store, and on any that has had the same additions. So one replica
     * can search for all. The callbacks run in the order of the calls. A store that cannot be read drops nothing.
     */
    public void dropRepeats(byte[] array, int offset, int length, Consumer<byte[]> callback) {
        readBatch(array, offset, length, /* addsEdges= */ false);
        content.requestFilters(KeyFilter.Kind.SORT_KEYS);
        var filter = isReadable()
                ? new RepeatFilter(
                        context,
                        content.listReadableRuns(),
                        content.getHistory(),
                        content.getRepeatCache().requestTable())
                : new RepeatFilter(context, List.of(), content.getHistory(), null);
        scope.submitTask(
                context.repeatWorker,
                () -> filter.filterBatch(array, offset, length),
                callback,
                () -> callback.accept(Arrays.copyOfRange(array, offset, offset + length)));
    }

    /**
     * Hides the edges that removal matches from reads at its version or later. Removals must be added in version order,
     * and one that does not follow the last is a duplicate. Requires a completed restore.
     */
    public void addRemoval(Removal removal) {
        requireLoaded();
        requireRemovable();
        content.addRemoval(removal);
    }

    /**
     * Starts to drop the entries that no read at oldestVersion or later sees, and then the rules that hid them. Returns
     * true once that is done. The owner repeats the call, also after a restore. It must have added all edges, loads and
     * removals up to oldestVersion, and the store ignores their repeats from then on.
     */
    public boolean dropHiddenEntries(long oldestVersion) {
        requireRemovable();
        return isReadable() && content.dropHiddenEntries(oldestVersion);
    }

    /** Returns the further disk space that {@link #dropHiddenEntries} needs at most, or 0 if it does not wait for space. */
    public long estimateMissingPurgeBytes() {
        return content.estimateMissingPurgeBytes();
    }

    /** Returns the first version that {@link #dropHiddenEntries} has left intact, or 0. */
    public long getOldestVersion() {
        return content.getHistory().retention().startedVersion();
    }

    /**
     * Rewrites the files without the entries that isDropped accepts, given their source and lowest version, on a worker.
     * onDone runs unless the store is restored, damaged or closed first, or this method is called again.
     */
    public void dropEntries(BiPredicate<byte[], Long> isDropped, Runnable onDone) {
        requireLoaded();
        content.startPurge(
                /* needsPlainMerge= */ false,
                /* fileNameSuffix= */ "",
                () -> {},
                entry -> !isDropped.test(
                        Arrays.copyOfRange(entry.array, entry.sourceOffset, entry.sourceOffset + entry.sourceLength),
                        entry.version),
                () -> context.loop.execute(onDone));
    }

    /** Returns how far the rewrite of {@link #dropHiddenEntries} has come, or 0 if that is unknown. */
    public int estimatePurgePercent() {
        return content.estimatePurgePercent();
    }

    /** Returns whether an added removal would hide an edge that was written only at its version. */
    public boolean isRemoved(VersionedEdge written) {
        EdgeView entry = EdgeView.createFor(written.edge(), context.partitioner);
        entry.version = written.version();
        return content.getHistory().findFirstVersion(entry, Long.MAX_VALUE) == EdgeHistory.ABSENT;
    }

    /** Returns the removals in (afterVersion, version], newest first. */
    public List<Removal> listRemovals(long afterVersion, long version) {
        return content.getHistory().removals().listRemovals().reversed().stream()
                .takeWhile(removal -> removal.version() > afterVersion)
                .filter(removal -> removal.version() <= version)
                .toList();
    }

    /** The result is valid until the next restore. */
    public RecentSources getRecentSources() {
        return content.getRecentSources();
    }

    /** Returns whether a removal after the version of written lists that edge or one of its nodes. */
    public boolean isListedAfter(VersionedEdge written) {
        EdgeView entry = EdgeView.createFor(written.edge(), context.partitioner);
        return content.getHistory().removals().findLastListing(entry, Long.MAX_VALUE) > written.version();
    }

    /** Returns whether a removal after version lists the node with key. */
    public boolean isListedAfter(byte[] key, long version) {
        return content.getHistory().removals().findLastListing(key, 0, key.length, Long.MAX_VALUE) > version;
    }

    /** Returns whether a later removal of a range takes the edges that were first written in firstVersion. */
    public boolean isInRemovedRange(long firstVersion) {
        return content.getHistory().removals().listVersionRules().stream()
                .anyMatch(removal -> removal.version() > firstVersion
                        && removal.rule() instanceof RemovalRule.VersionRange range
                        && range.fromVersion() <= firstVersion
                        && firstVersion <= range.toVersion());
    }

    /** Returns the version of the last removal that has been added, or 0. */
    public long getLastRemovalVersion() {
        return content.getHistory().removals().getLastVersion();
    }

    /** Like {@link #addEdges}, to a stage that is created if it does not exist. Requires a completed restore. */
    public void addStagedEdges(long stageId, byte[] array, int offset, int length) {
        requireLoaded();
        Objects.checkFromIndexSize(offset, length, array.length);
        if (length > 0) {
            content.addStagedEdges(stageId, array, offset, length);
        }
    }

    /** Adds all edges of a stage as a load with version, without rewriting them, and removes the stage, if it exists. */
    public void commitStage(long stageId, long version) {
        requireLoaded();
        content.commitStage(stageId, version);
    }

    /** Removes a stage with its edges, if it exists. */
    public void dropStage(long stageId) {
        requireLoaded();
        content.dropStage(stageId);
    }

    /** Returns whether damage has been found since the last restore began. */
    public boolean isDamaged() {
        return scope.isDamaged();
    }

    /** Returns the ids of the stages in ascending order. */
    public List<Long> listStages() {
        return content.listStages();
    }

    /** Returns the edges of version that have been added so far, or null if the store cannot be read. */
    public @Nullable EdgeSnapshot openSnapshot(long version) {
        return isReadable() ? content.openSnapshot(content.createSource(version)) : null;
    }

    /** Returns the edges of a stage, which are none if it does not exist, or null if the store cannot be read. */
    public @Nullable EdgeSnapshot openStageSnapshot(long stageId) {
        return isReadable() ? content.openSnapshot(content.createStageSource(stageId)) : null;
    }

    /** Returns whether the last checkpoint pins so many replaced files that a merge will soon wait for the next one. */
    public boolean needsCheckpoint() {
        return content.needsCheckpoint();
    }

    /** Postpones full merges while isInTransfer is true, because an older checkpoint would pin all their inputs. */
    public void watchCheckpointTransfers(BooleanSupplier isInTransfer) {
        isCheckpointInTransfer = isInTransfer;
    }

    /**
     * Returns a function that fills a directory with synced, immutable files and then runs its second argument, unless
     * the store is closed first. The files hold exactly the edges that were added before that function was called, so
     * at least those added before this call. The names of the large files start with "shared-" and identify their
     * content across replicas and restarts. If damage has been reported by then, the directory may be incomplete.
     */
    public BiConsumer<Directory, Runnable> captureCheckpoint() {
        StoreContent capturedContent = content;
        if (!capturedContent.isLoaded()) {
            throw new IllegalStateException("captureCheckpoint requires a completed restoreCheckpoint");
        }
        return (directory, onDone) -> {
            requireOpen();
            if (content != capturedContent) {
                throw new IllegalStateException("restoreCheckpoint was called after captureCheckpoint");
            }
            capturedContent.writeCheckpoint(directory, onDone);
        };
    }

    /** Like {@link #scanEdges}, for the edges of at most {@link #MAX_SOURCE_COUNT} sources, given in any order. */
    public void readEdges(
            List<byte[]> sources,
            long version,
            byte[] position,
            int limit,
            Consumer<@Nullable Slice<VersionedEdge>> callback) {
        List<byte[]> keys = copyKeys(sources);
        submitQuery(
                position,
                limit,
                () -> createKeySource(version),
                query -> query.readEdges(keys, /* includesIncoming= */ false),
                callback);
    }

    /** Like {@link #scanEdges}, for the edges that start or end at the node with key. */
    public void readNeighbors(
            byte[] key, long version, byte[] position, int limit, Consumer<@Nullable Slice<VersionedEdge>> callback) {
        submitQuery(
                position,
                limit,
                () -> createKeySource(version),
                query -> query.readEdges(List.of(key), /* includesIncoming= */ true),
                callback);
    }

    /**
     * Answers a sequence of {@link Neighborhood#writeRequest}. It stops reading a node at its first edge beyond maxDegree.
     *
     * @param maxResultBytes the read ends after the node with which its result reaches this size
     * @param callback receives the encoded {@link Neighborhood}s of a prefix of requests, or null as for {@link #scanEdges}
     */
    public void readNeighborhoods(
            ByteReader requests,
            long version,
            ReadPriority priority,
            int maxResultBytes,
            Consumer<@Nullable ByteWriter> callback) {
        openQueue(priority).addQuery(new NeighborhoodQuery(requests, version, maxResultBytes, callback));
    }

    /** Returns the result of {@link #readNeighborhoods} if the cache has all of it, and otherwise null. */
    public @Nullable ByteWriter findCachedNeighborhoods(ByteReader requests, long version, int maxResultBytes) {
        NeighborhoodTable table = findNeighborhoodTable();
        if (table == null) {
            return null;
        }
        var query = new NeighborhoodQuery(requests, version, maxResultBytes, _ -> {});
        return query.readCachedNodes(table, context.partitioner) ? query.getResults() : null;
    }

    /** Returns null if no neighborhoods are cached. All edges, loads and removals up to maxVersion must have been added. */
    public @Nullable CachedNeighborhoods publishNeighborhoods(long maxVersion) {
        NeighborhoodTable table = findNeighborhoodTable();
        return table == null ? null : new CachedNeighborhoods(table, maxVersion);
    }

    /**
     * Passes up to limit of the nodes with the most edges whose first version follows afterVersion, or null as for {@link
     * #scanEdges}. The selection is approximate in a large store, and the counts are exact. It runs in the background.
     */
    public void findHubs(long version, long afterVersion, int limit, Consumer<@Nullable List<Hub>> callback) {
        submitHubStep(new HubQuery(afterVersion, limit), version, callback);
    }

    /** Passes the number of distinct edges that start or end at the node with key, or null as for {@link #scanEdges}. */
    public void countEdges(byte[] key, long version, Consumer<@Nullable Long> callback) {
        var request = new ByteWriter();
        Neighborhood.writeRequest(key, Neighborhood.NO_MAX_DEGREE, 0, EdgeView.EMPTY, request);
        readNeighborhoods(
                new ByteReader(request.toByteArray()),
                version,
                ReadPriority.NORMAL,
                Integer.MAX_VALUE,
                result -> callback.accept(
                        result == null
                                ? null
                                : Neighborhood.decode(new ByteReader(result.toByteArray()))
                                        .degree()));
    }

    /**
     * Lists up to limit of the edges of version that start at this shard and were added before this call. The
     * order depends only on the edges, so a position is valid on every replica. The work per call is bounded, so a
     * slice that is not the last may be short or empty.
     *
     * @param position empty, or the nextPosition of the previous slice
     * @param callback receives null if the store is damaged, is restored or is closed before the read completes
     * @throws CorruptDataException if position is malformed
     */
    public void scanEdges(long version, byte[] position, int limit, Consumer<@Nullable Slice<VersionedEdge>> callback) {
        submitQuery(position, limit, () -> content.createSource(version), EdgeQuery::scanEdges, callback);
    }

    /** Like {@link #scanEdges}, for the edges whose first version follows afterVersion. It skips the blocks without such a write. */
    public void scanNewEdges(
            long afterVersion,
            long version,
            byte[] position,
            int limit,
            Consumer<@Nullable Slice<VersionedEdge>> callback) {
        if (afterVersion == 0) {
            scanEdges(version, position, limit, callback);
            return;
        }
        Supplier<EdgeSource> createSource = () -> {
            content.requestFilters(KeyFilter.Kind.SORT_KEYS);
            return content.createSource(version);
        };
        submitQuery(position, limit, createSource, query -> query.scanNewEdges(afterVersion), callback);
    }

    /**
     * Like {@link #scanEdges}, for the edges that the removals in (afterVersion, version] have taken, except with their nodes.
     * If those removals only list edges and nodes, the result is their lists, which may also name edges that afterVersion lacks
     * or that version has again. Any other rule takes a scan of the whole store.
     */
    public void scanRemovedEdges(
            int shardId,
            long afterVersion,
            long version,
            byte[] position,
            int limit,
            Consumer<@Nullable Slice<VersionedEdge>> callback) {
        RemovalIndex removals = content.getHistory().removals();
        if (afterVersion > 0 && removals.hasVersionRule(afterVersion, version)) {
            submitQuery(
                    position,
                    limit,
                    () -> content.createSource(version),
                    query -> query.scanRemovedEdges(afterVersion),
                    callback);
            return;
        }
        long skipCount = position.length == 0 ? 0 : new ByteReader(position).readVarint();
        Function<EdgeSource, Slice<VersionedEdge>> read = _ -> {
            List<VersionedEdge> edges =
                    removals.listEdges(afterVersion == 0 ? version : afterVersion, version, skipCount, limit);
            return new Slice<>(
                    edges.stream()
                            .filter(removed ->
                                    context.partitioner.getShard(removed.edge().source()) == shardId)
                            .toList(),
                    edges.size() < limit
                            ? null
                            : new ByteWriter().writeVarint(skipCount + limit).toByteArray());
        };
        submitRead(
                context.readWorker, () -> content.createSource(version), read, callback, () -> callback.accept(null));
    }

    /**
     * Passes the reverse entries of some of the edges of version, from a position before {@link ReversePage#END} on, or null
     * as for {@link #scanEdges}. It examines about maxBytes of entries, in the background.
     */
    public void readReversePage(long version, long position, int maxBytes, Consumer<@Nullable ReversePage> callback) {
        Objects.checkIndex(position, ReversePage.END);
        submitRead(
                context.mergeWorker,
                () -> content.createSource(version),
                source -> ReversePage.readPage(source, position, maxBytes),
                callback,
                () -> callback.accept(null));
    }

    /** Like {@link #scanEdges}, for the edges of a stage, which have version 0. */
    public void scanStagedEdges(
            long stageId, byte[] position, int limit, Consumer<@Nullable Slice<VersionedEdge>> callback) {
        submitQuery(position, limit, () -> content.createStageSource(stageId), EdgeQuery::scanEdges, callback);
    }

    /** Returns the checksums of the bytes that this store has written to its current runs, by file name. */
    public Map<String, FileChecksums> getWrittenChecksums() {
        Map<String, FileChecksums> checksumsByName = new HashMap<>();
        for (RunFile file : content.listFiles()) {
            FileChecksums checksums = file.getWrittenChecksums();
            if (checksums != null) {
                checksumsByName.put(file.descriptor.name(), checksums);
            }
        }
        return checksumsByName;
    }

    /** Returns the added bytes that are not in files yet, plus a penalty for overdue merges, without the stages. */
    public long getBacklogBytes() {
        return content.getBacklogBytes();
    }

    /** Like {@link #getBacklogBytes}, for the stages. Their writers should wait above 96 MiB. */
    public long getStageBacklogBytes() {
        return content.getStageBacklogBytes();
    }

    /** Returns the size of the complete run files, with the replaced ones that the last checkpoint or a snapshot pins. */
    public long getDiskBytes() {
        return content.getRunBytes() + content.getPinnedBytes();
    }

    /** Returns the memory that grows with the content and is not a cache: the block indexes and the removals. */
    public long getMemoryBytes() {
        return content.getMemoryBytes();
    }

    /** Returns the part of {@link #getMemoryBytes} that the removals take, which is on the heap. */
    public long getRuleBytes() {
        return content.getHistory().removals().getMemoryBytes();
    }

    /** Returns by how much rules would raise {@link #getRuleBytes}. */
    public static long estimateRuleBytes(List<RemovalRule> rules) {
        return rules.stream().mapToLong(RemovalIndex::estimateBytes).sum();
    }

    /** Stops all work and closes the files in the background. The caller may then delete workDirectory. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            content.closeFiles();
        }
    }

    /** Runs task on the loop once the disk work that was in progress at {@link #close} has ended. */
    public void runAfterClose(Runnable task) {
        context.runAfterPendingTasks(() -> context.loop.execute(task));
    }

    /** Returns how many runs a read consults. */
    int getRunCount() {
        return content.listReadableRuns().size();
    }

    private StoreContent createContent(TaskScope contentScope) {
        return new StoreContent(context, contentScope, () -> isCheckpointInTransfer.getAsBoolean());
    }

    /** The change stops the merges, which releases the server's permit. */
    private void handleDamage(String reason) {
        content.handleChange(List.of());
        onCorruption.accept(reason);
    }

    private @Nullable NeighborhoodTable findNeighborhoodTable() {
        return isReadable() ? content.getNeighborhoodCache().getTable() : null;
    }

    private boolean isReadable() {
        return !isClosed && content.isLoaded() && !scope.isDamaged();
    }

    private Checkpoints.Content replaceFiles(@Nullable Directory checkpoint, Predicate<String> isReceived) {
        context.workDirectory.listNames().forEach(context.workDirectory::deleteEntry);
        return checkpoint == null
                ? Checkpoints.Content.createEmpty(context.partitioner)
                : Checkpoints.openCheckpoint(context, checkpoint, isReceived);
    }

    private void submitQuery(
            byte[] position,
            int limit,
            Supplier<EdgeSource> createSource,
            Function<EdgeQuery, Slice<VersionedEdge>> read,
            Consumer<@Nullable Slice<VersionedEdge>> callback) {
        if (limit < 1) {
            throw new IllegalArgumentException("limit=" + limit + " must be at least 1");
        }
        EdgeView start = Positions.decodePosition(position);
        this.<@Nullable Slice<VersionedEdge>>submitRead(
                context.readWorker,
                createSource,
                source -> ReadCallback.isAbandoned(callback)
                        ? null
                        : read.apply(new EdgeQuery(source, start, limit, context.limits.maxReadCost())),
                callback,
                () -> callback.accept(null));
    }

    /** A query that needs a second step is not small, so it leaves the worker of the small searches. */
    private NeighborhoodQueue openQueue(ReadPriority priority) {
        return queues.computeIfAbsent(priority, _ -> {
            Executor worker = switch (priority) {
                case URGENT -> context.searchWorker;
                case NORMAL -> context.readWorker;
                case LOW -> context.largeSearchWorker;
            };
            return new NeighborhoodQueue(
                    context,
                    (queries, onRead) -> submitSteps(worker, queries, onRead),
                    query -> openQueue(priority == ReadPriority.URGENT ? ReadPriority.NORMAL : priority)
                            .addQuery(query));
        });
    }

    private void submitSteps(Executor worker, List<NeighborhoodQuery> queries, IntConsumer onRead) {
        NeighborhoodTable cache = isReadable() ? content.getNeighborhoodCache().openTable() : null;
        submitRead(
                worker,
                () -> createKeySource(0),
                source -> NeighborhoodQuery.readSteps(queries, source, cache, context.limits.maxReadCost()),
                onRead::accept,
                () -> onRead.accept(-1));
    }

    private void submitHubStep(HubQuery query, long version, Consumer<@Nullable List<Hub>> callback) {
        this.<@Nullable List<Hub>>submitRead(
                context.mergeWorker,
                () -> content.createSource(version),
                source -> ReadCallback.isAbandoned(callback)
                        ? null
                        : query.readStep(source, context.limits.maxReadCost()),
                result -> {
                    if (result == null && !ReadCallback.isAbandoned(callback)) {
                        submitHubStep(query, version, callback);
                    } else {
                        callback.accept(result);
                    }
                },
                () -> callback.accept(null));
    }

    private <T extends @Nullable Object> void submitRead(
            Executor worker,
            Supplier<EdgeSource> createSource,
            Function<EdgeSource, T> read,
            Consumer<T> onResult,
            Runnable onFailure) {
        if (!isReadable()) {
            context.loop.execute(onFailure);
            return;
        }
        // It reaches the worker in this loop task, before one of its files can be retired.
        EdgeSource source = createSource.get();
        scope.submitTask(worker, () -> read.apply(source), onResult, onFailure);
    }

    private EdgeSource createKeySource(long version) {
        content.requestFilters(KeyFilter.Kind.SOURCE_HASHES);
        return content.createSource(version);
    }

    private static List<byte[]> copyKeys(List<byte[]> keys) {
        if (keys.size() > MAX_SOURCE_COUNT) {
            throw new IllegalArgumentException("sourceCount=" + keys.size() + " exceeds " + MAX_SOURCE_COUNT);
        }
        return List.copyOf(keys);
    }

    /** A marker states what the root has committed, so it holds even if its batch is never logged. Returns false if the store ignores some of the edges. */
    private boolean readBatch(byte[] array, int offset, int length, boolean addsEdges) {
        requireRemovable();
        boolean[] hasSettledEdges = {false};
        EdgeBatch.readBatch(array, offset, length, new EdgeBatch.Visitor() {
            @Override
            public void addEdges(long version, byte[] records, int groupOffset, int groupLength) {
                hasSettledEdges[0] |= content.isSettled(version);
                if (addsEdges) {
                    content.addEdges(version, records, groupOffset, groupLength, /* isSearched= */ true);
                }
            }

            @Override
            public void markRemoval(long version) {
                content.updateMarks(marks -> marks.withRemoval(version));
            }

            @Override
            public void markPeriod(long version) {
                content.updateMarks(marks -> marks.withPeriod(version));
            }

            @Override
            public void markExpiry(long periodVersion) {
                content.updateMarks(marks -> marks.withExpiry(periodVersion));
            }
        });
        return !hasSettledEdges[0];
    }

    private void requireRemovable() {
        if (context.mergeRule != MergeRule.REMOVABLE) {
            throw new IllegalStateException(
                    "a store with mergeRule=" + context.mergeRule + " takes no batches or removals");
        }
    }

    private void requireLoaded() {
        requireOpen();
        if (!content.isLoaded()) {
            throw new IllegalStateException("a change of a stage or a removal requires a completed restoreCheckpoint");
        }
    }

    private void requireOpen() {
        if (isClosed) {
            throw new IllegalStateException("the edge store is closed");
        }
    }
}
