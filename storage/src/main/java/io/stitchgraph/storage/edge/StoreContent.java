package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.Directory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The content of an edge store from one restore to the next: its readable edges, its stages, and the checkpoints and
 * snapshots that pin their files. Owned by the event loop.
 */
final class StoreContent {
    // A checkpoint is needed once it pins the size of the runs divided by these, in replaced files.
    private static final int PINNED_DIVISOR = 16;
    private static final int PINNED_AT_REST_DIVISOR = 128;

    /** A file's filters pass through the heap when it is written or they are loaded, so it has at most this fraction of it. */
    private static final int HEAP_DIVISOR = 8;

    /** A purge needs space for this many output files, so they shrink on a disk that is nearly full. */
    private static final int PURGE_FILE_COUNT = 4;

    /** addedBytes has the {@link RunSet#getAddedBytes} of each set at the time of the request. */
    private record CheckpointRequest(Map<RunSet, Long> addedBytes, Directory directory, Runnable onDone) {}

    private final StoreContext context;
    private final TaskScope scope;
    private final BooleanSupplier isCheckpointInTransfer;
    private final RunSet mainSet;
    private final RepeatCache repeatCache;
    private final NeighborhoodCache neighborhoodCache;
    private final HiddenRanges hiddenRanges;
    private final RecentSources recentSources;
    private final SortedMap<Long, RunSet> setsByStageId = new TreeMap<>();
    /** Stages that are readable, and join mainSet once they are flushed. */
    private final List<RunSet> committedSets = new ArrayList<>();

    private final Deque<CheckpointRequest> checkpointRequests = new ArrayDeque<>();
    private final List<EdgeSnapshot> snapshots = new ArrayList<>();
    /** Those of snapshots that were open at the end of the last purge, and so keep what it has dropped on the disk. */
    private final List<EdgeSnapshot> unpurgedSnapshots = new ArrayList<>();
    /** Replaced files that a snapshot may still read. */
    private final List<RunFile> retiredFiles = new ArrayList<>();

    private final Map<KeyFilter.Kind, FilterCache> filterCaches = new EnumMap<>(KeyFilter.Kind.class);

    /** Workers read it too. It always has the marks for the entries that have been added. */
    private volatile EdgeHistory history;

    private Set<RunFile> checkpointFiles = Set.of();
    private List<FileRun> readableRuns = List.of();
    private @Nullable Purge purge;
    private long runBytes;
    private long indexBytes;
    private long pinnedBytes;

    /** Whether one of those files is from release 0.3.0. However small it is, only a checkpoint completes its migration. */
    private boolean hasPinnedLegacyFile;

    private volatile boolean isLoaded;

    StoreContent(StoreContext context, TaskScope scope, BooleanSupplier isCheckpointInTransfer) {
        this.context = context;
        this.scope = scope;
        this.isCheckpointInTransfer = isCheckpointInTransfer;
        history = new EdgeHistory(VersionMarks.EMPTY, new RemovalIndex(context.partitioner));
        for (KeyFilter.Kind kind : KeyFilter.Kind.values()) {
            filterCaches.put(kind, new FilterCache(context, scope, kind, this::listFiles));
        }
        repeatCache = new RepeatCache(context, scope);
        neighborhoodCache = new NeighborhoodCache(context);
        recentSources = new RecentSources(context);
        hiddenRanges = new HiddenRanges(context.limits.blockBytes());
        mainSet = new RunSet(context, scope, this, /* isStage= */ false);
    }

    /** Takes ownership of the restored runs. No file is written before this call. */
    void loadRuns(Checkpoints.Content restored) {
        history = new EdgeHistory(
                history.marks().mergeWith(restored.history().marks()),
                restored.history().removals(),
                restored.history().retention());
        isLoaded = true;
        mainSet.addRuns(restored.runs());
        for (FileRun run : restored.runs()) {
            run.files.stream()
                    .filter(file -> file.maxVersion != SkipFilter.UNKNOWN_VERSION)
                    .forEach(file -> recentSources.skipEntries(run.versionOffset + file.maxVersion));
        }
        restored.runsByStageId().forEach((stageId, runs) -> openStage(stageId).addRuns(runs));
        checkpointFiles = Set.copyOf(restored.listFiles());
        new RestoredFileReader(context, scope, this, restored.listFiles()).verifyFiles();
        handleChange(List.of());
    }

    boolean isLoaded() {
        return isLoaded;
    }

    RepeatCache getRepeatCache() {
        return repeatCache;
    }

    RecentSources getRecentSources() {
        return recentSources;
    }

    NeighborhoodCache getNeighborhoodCache() {
        return neighborhoodCache;
    }

    EdgeHistory getHistory() {
        return history;
    }

    void updateMarks(UnaryOperator<VersionMarks> update) {
        history = new EdgeHistory(update.apply(history.marks()), history.removals(), history.retention());
    }

    void addRemoval(Removal removal) {
        if (removal.version() > history.removals().getLastVersion()) {
            neighborhoodCache.markRemoval(removal);
        }
        history = new EdgeHistory(
                history.marks().withRemoval(removal.version()),
                history.removals().withRemovals(List.of(removal)),
                history.retention());
    }

    /** Returns whether the files had every addition of version when they began to drop entries, which a repeat must not bring back. */
    boolean isSettled(long version) {
        return version <= history.retention().startedVersion()
                && history.retention().startedVersion() > 0;
    }

    /** Starts to drop what the removals up to oldestVersion hide, unless a purge is running. Returns true once that is done. */
    boolean dropHiddenEntries(long oldestVersion) {
        long version = Math.max(
                history.removals().findLastVersion(oldestVersion),
                history.retention().startedVersion());
        long finishedVersion = history.retention().finishedVersion();
        if (version > finishedVersion && purge == null) {
            EdgeHistory rules = history;
            // A merge may stop where one input file still has a later version of an entry, which a range would not
            // hide.
            boolean hasRange = rules.removals().listVersionRules().stream()
                    .anyMatch(rule -> rule.version() <= version && rule.rule() instanceof RemovalRule.VersionRange);
            // Each other rule that hides a version among all of an entry's also hides it among any of them, so the
            // inputs
            // that remain after a restore can be filtered without the output so far.
            startPurge(
                    hasRange,
                    hasRange ? "" : "-purged-" + version,
                    () -> history = new EdgeHistory(
                            history.marks(), history.removals(), new Retention(version, finishedVersion)),
                    entry -> rules.dropHiddenVersions(entry, version),
                    () -> dropRules(version));
        }
        return version <= finishedVersion && unpurgedSnapshots.isEmpty();
    }

    private void dropRules(long version) {
        history = new EdgeHistory(
                history.marks(), history.removals().withoutRulesThrough(version), new Retention(version, version));
        hiddenRanges.clearRanges();
        // Only those rules showed that a cached entry is gone.
        repeatCache.dropTable();
        neighborhoodCache.dropTable();
    }

    /** Takes the parameters of a {@link Purge}, and replaces an unfinished one. */
    void startPurge(
            boolean needsPlainMerge,
            String fileNameSuffix,
            Runnable onStart,
            Predicate<EdgeView> filter,
            Runnable onDone) {
        purge = new Purge(mainSet.getAddedBytes(), needsPlainMerge, fileNameSuffix, onStart, filter, onDone);
        mainSet.sealTail();
        handleChange(List.of());
    }

    /** Returns the purge that waits for a full merge of set, or null. */
    @Nullable
    Purge findPurge(RunSet set) {
        return purge != null && purge.isStarted() && !set.isStage() ? purge : null;
    }

    boolean awaitsFlush(RunSet set) {
        return purge != null && !set.isStage() && set.getFlushedBytes() < purge.flushBytes;
    }

    /** Called when a full merge ends that has begun with the filter of mergedPurge. */
    @SuppressWarnings("ReferenceEquality") // A replaced purge is another object.
    void finishPurgeMerge(Purge mergedPurge) {
        if (purge == mergedPurge && mergedPurge.finishMerge()) {
            purge = null;
            unpurgedSnapshots.clear();
            unpurgedSnapshots.addAll(snapshots);
        }
    }

    /** Returns the percentage of the files' bytes that the running purge has written, or 0 if it records no progress. */
    int estimatePurgePercent() {
        Purge current = purge;
        return current == null || runBytes == 0
                ? 0
                : (int) (100
                        * listFiles().stream()
                                .filter(current::hasWritten)
                                .mapToLong(RunFile::getFileBytes)
                                .sum()
                        / runBytes);
    }

    /** Returns whether a purge is running, and the disk has no space for its next file. */
    boolean lacksSpaceForPurge() {
        return purge != null && context.diskBudget.getRetentionBytes() < Math.min(runBytes, getMaxFileBytes(0));
    }

    /** Returns the further disk space that a waiting purge needs at most, or 0 if it does not lack any. */
    long estimateMissingPurgeBytes() {
        return lacksSpaceForPurge() && pinnedBytes == 0
                ? context.mergePolicy.estimateExtraBytes(mainSet.listRuns(), runBytes)
                        - context.diskBudget.getRetentionBytes()
                : 0;
    }

    /** Applies the store's {@link MergeRule} to entry. Thread-safe. */
    void compactVersions(EdgeView entry) {
        if (context.mergeRule == MergeRule.LOWEST_VERSION) {
            entry.laterCount = 0;
        } else if (entry.laterCount > 0 && isLoaded) {
            history.compactVersions(entry);
        }
    }

    void requestFilters(KeyFilter.Kind kind) {
        Objects.requireNonNull(filterCaches.get(kind)).requestFilters();
    }

    /** Returns the runs of all edges that are not staged. */
    List<FileRun> listReadableRuns() {
        return readableRuns;
    }

    /** Returns the edges that are neither staged nor in {@link #listReadableRuns} yet. */
    List<Chunk.View> listReadableChunks() {
        List<Chunk.View> chunks = mainSet.listChunks();
        committedSets.forEach(set -> chunks.addAll(set.listChunks()));
        return chunks;
    }

    List<RunFile> listFiles() {
        return listSets().stream()
                .flatMap(set -> FileRun.listFiles(set.listRuns()).stream())
                .toList();
    }

    long getBacklogBytes() {
        return mainSet.getBacklogBytes();
    }

    long getStageBacklogBytes() {
        return setsByStageId.values().stream()
                .mapToLong(RunSet::getBacklogBytes)
                .sum();
    }

    /** Returns the size of the current files. */
    long getRunBytes() {
        return runBytes;
    }

    /** Returns the memory of the block indexes and the removals. */
    long getMemoryBytes() {
        return indexBytes + history.removals().getMemoryBytes();
    }

    /** Returns the size of the replaced files that the last checkpoint or a snapshot keeps on the disk. */
    long getPinnedBytes() {
        return pinnedBytes
                + retiredFiles.stream()
                        .filter(file -> !checkpointFiles.contains(file))
                        .mapToLong(RunFile::getFileBytes)
                        .sum();
    }

    /** addedBytes counts too, or a flush that is far larger than the store would write thousands of files. */
    long getMaxFileBytes(long addedBytes) {
        long maxBytes = Math.min(
                context.mergePolicy.getMaxFileBytes(runBytes + addedBytes),
                context.memory.getMaxHeapBytes() / HEAP_DIVISOR);
        return purge == null
                ? maxBytes
                : Math.min(
                        maxBytes,
                        Math.max(
                                context.diskBudget.getRetentionBytes() / PURGE_FILE_COUNT,
                                context.limits.minFileBytes()));
    }

    boolean needsCheckpoint() {
        return pinnedBytes >= getMaxPinnedBytes()
                || (pinnedBytes > 0 && lacksSpaceForPurge())
                || (hasPinnedLegacyFile && !mainSet.isMerging())
                || (pinnedBytes >= Math.max(runBytes / PINNED_AT_REST_DIVISOR, context.limits.chunkBytes())
                        && mainSet.isIdle()
                        && !mainSet.isMerging());
    }

    /** A full merge waits for the next checkpoint while this is true. */
    boolean hasTooManyPinnedBytes() {
        return pinnedBytes >= 2 * getMaxPinnedBytes();
    }

    /** Returns whether replacing files would not free their space for a long time. */
    boolean isPinnedByReader() {
        return !snapshots.isEmpty() || isCheckpointInTransfer.getAsBoolean();
    }

    void addEdges(long version, byte[] array, int offset, int length, boolean isSearched) {
        if (!isSettled(version)) {
            mainSet.addEdges(version, array, offset, length, isSearched);
            neighborhoodCache.markEdges(version, array, offset, length);
            recentSources.addEntries(version, array, offset, length);
        }
    }

    void addStagedEdges(long stageId, byte[] array, int offset, int length) {
        // Writing a repeat is faster than finding it, and an upload waits for both. Merges drop it later.
        boolean omitsSearch = MergePolicy.hasAmpleSpace(runBytes, context.diskBudget.getSpareBytes());
        openStage(stageId).addEdges(0, array, offset, length, omitsSearch);
    }

    List<Long> listStages() {
        return List.copyOf(setsByStageId.keySet());
    }

    void commitStage(long stageId, long version) {
        updateMarks(marks -> marks.withLoad(version));
        if (isSettled(version)) {
            dropStage(stageId);
        }
        RunSet stage = setsByStageId.remove(stageId);
        if (stage != null) {
            neighborhoodCache.dropTable();
            recentSources.skipEntries(version);
            stage.commitEdges(version);
            committedSets.add(stage);
            handleChange(List.of());
        }
    }

    void dropStage(long stageId) {
        RunSet stage = setsByStageId.remove(stageId);
        if (stage != null) {
            stage.stopWork();
            handleChange(FileRun.listFiles(stage.listRuns()));
        }
    }

    EdgeSource createSource(long version) {
        return new EdgeSource(listReadableChunks(), readableRuns, history, hiddenRanges, version, context.partitioner);
    }

    /** No removal applies to the version 0 of staged edges. */
    EdgeSource createStageSource(long stageId) {
        RunSet stage = setsByStageId.get(stageId);
        return stage == null
                ? new EdgeSource(List.of(), List.of(), history, hiddenRanges, 0, context.partitioner)
                : new EdgeSource(stage.listChunks(), stage.listRuns(), history, hiddenRanges, 0, context.partitioner);
    }

    EdgeSnapshot openSnapshot(EdgeSource source) {
        var snapshot = new EdgeSnapshot(context, scope, this, source);
        snapshots.add(snapshot);
        handleChange(List.of());
        return snapshot;
    }

    void releaseSnapshot(EdgeSnapshot snapshot) {
        unpurgedSnapshots.remove(snapshot);
        if (snapshots.remove(snapshot)) {
            handleChange(List.of());
        }
    }

    /** Writes exactly the edges that have been added so far, in the stages as they are when those have been flushed. */
    void writeCheckpoint(Directory directory, Runnable onDone) {
        Map<RunSet, Long> addedBytes = new HashMap<>();
        for (RunSet set : listSets()) {
            set.sealTail();
            addedBytes.put(set, set.getAddedBytes());
        }
        checkpointRequests.add(new CheckpointRequest(addedBytes, directory, onDone));
        handleChange(List.of());
    }

    /** Returns up to which of its added bytes set must flush, and may, or {@link RunSet#NO_FLUSH_LIMIT}. */
    long getFlushLimit(RunSet set) {
        CheckpointRequest request = checkpointRequests.peek();
        return request == null ? RunSet.NO_FLUSH_LIMIT : request.addedBytes().getOrDefault(set, 0L);
    }

    /** Must follow each change of the runs of a set, in the same loop task. Takes ownership of replacedFiles. */
    void handleChange(List<RunFile> replacedFiles) {
        for (RunSet set : List.copyOf(committedSets)) {
            if (set.getFlushedBytes() == set.getAddedBytes()) {
                set.stopWork();
                committedSets.remove(set);
                mainSet.addRuns(set.listRuns());
            }
        }
        if (purge != null && !purge.isStarted() && committedSets.isEmpty() && !awaitsFlush(mainSet)) {
            purge.start();
        }
        List<FileRun> runs = mainSet.listRuns();
        committedSets.forEach(set -> runs.addAll(set.listRuns()));
        readableRuns = List.copyOf(runs);
        List<RunFile> files = listFiles();
        runBytes = files.stream().mapToLong(RunFile::getFileBytes).sum();
        indexBytes =
                files.stream().mapToLong(file -> file.index.blocks().byteSize()).sum();
        filterCaches.values().forEach(cache -> cache.handleChange(replacedFiles));
        retireFiles(replacedFiles);
        while (!checkpointRequests.isEmpty()
                && listSets().stream().allMatch(set -> set.getFlushedBytes() >= getFlushLimit(set))) {
            linkCheckpoint(checkpointRequests.remove());
        }
        listSets().forEach(RunSet::scheduleWork);
    }

    /** Stops all work and closes the files, which stay in the work directory. */
    void closeFiles() {
        scope.cancelTasks();
        listSets().forEach(RunSet::stopWork);
        filterCaches.values().forEach(FilterCache::dropFilters);
        repeatCache.dropTable();
        neighborhoodCache.dropTable();
        List<RunFile> openFiles = new ArrayList<>(listFiles());
        openFiles.addAll(retiredFiles);
        context.runAfterPendingTasks(() -> openFiles.forEach(RunFile::closeFile));
        retiredFiles.clear();
        snapshots.clear();
        unpurgedSnapshots.clear();
        readableRuns = List.of();
        pinnedBytes = 0;
        hasPinnedLegacyFile = false;
    }

    private long getMaxPinnedBytes() {
        return Math.max(runBytes / PINNED_DIVISOR, 2L * context.limits.minFileBytes());
    }

    private RunSet openStage(long stageId) {
        return setsByStageId.computeIfAbsent(stageId, _ -> new RunSet(context, scope, this, /* isStage= */ true));
    }

    private List<RunSet> listSets() {
        List<RunSet> sets = new ArrayList<>(setsByStageId.values());
        sets.addAll(committedSets);
        sets.add(mainSet);
        return sets;
    }

    private void retireFiles(List<RunFile> replacedFiles) {
        pinnedBytes += replacedFiles.stream()
                .filter(checkpointFiles::contains)
                .mapToLong(RunFile::getFileBytes)
                .sum();
        hasPinnedLegacyFile |=
                replacedFiles.stream().anyMatch(file -> file.isLegacy() && checkpointFiles.contains(file));
        retiredFiles.addAll(replacedFiles);
        List<RunFile> unusedFiles = retiredFiles.stream()
                .filter(file -> snapshots.stream().noneMatch(snapshot -> snapshot.hasFile(file)))
                .toList();
        if (!unusedFiles.isEmpty()) {
            retiredFiles.removeAll(unusedFiles);
            context.runAfterPendingTasks(() -> unusedFiles.forEach(file -> {
                file.closeFile();
                scope.deleteFile(context.workDirectory, file.descriptor.name());
            }));
        }
    }

    private void linkCheckpoint(CheckpointRequest request) {
        SortedMap<Long, List<FileRun>> runsByStageId = new TreeMap<>();
        setsByStageId.forEach((stageId, set) -> runsByStageId.put(stageId, set.listRuns()));
        var checkpoint = new Checkpoints.Content(readableRuns, runsByStageId, history);
        checkpointFiles = Set.copyOf(checkpoint.listFiles());
        pinnedBytes = 0;
        hasPinnedLegacyFile = false;
        scope.submitTask(
                context.flushWorker,
                () -> {
                    Checkpoints.writeCheckpoint(context, checkpoint, request.directory());
                    return request.onDone();
                },
                Runnable::run,
                () -> {
                    // The owner has been told of the damage, and discards the checkpoint.
                    if (!scope.isCancelled()) {
                        request.onDone().run();
                    }
                });
    }
}
