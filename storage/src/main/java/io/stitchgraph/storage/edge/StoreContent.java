package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.Directory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * The content of an edge store from one restore to the next: its readable edges, its stages, and the checkpoints and
 * snapshots that pin their files. Owned by the event loop.
 */
final class StoreContent {
    // A checkpoint is needed once it pins the size of the runs divided by these, in replaced files.
    private static final int PINNED_DIVISOR = 16;
    private static final int PINNED_AT_REST_DIVISOR = 128;

    /** addedBytes has the {@link RunSet#getAddedBytes} of each set at the time of the request. */
    private record CheckpointRequest(Map<RunSet, Long> addedBytes, Directory directory, Runnable onDone) {}

    private final StoreContext context;
    private final TaskScope scope;
    private final BooleanSupplier isCheckpointInTransfer;
    private final RunSet mainSet;
    private final SortedMap<Long, RunSet> setsByStageId = new TreeMap<>();
    /** Stages that are readable, and join mainSet once they are flushed. */
    private final List<RunSet> committedSets = new ArrayList<>();

    private final Deque<CheckpointRequest> checkpointRequests = new ArrayDeque<>();
    private final List<EdgeSnapshot> snapshots = new ArrayList<>();
    /** Replaced files that a snapshot may still read. */
    private final List<RunFile> retiredFiles = new ArrayList<>();

    private Set<RunFile> checkpointFiles = Set.of();
    private List<FileRun> readableRuns = List.of();
    private long runBytes;
    private long pinnedBytes;

    /** Whether one of those files is from release 0.3.0. However small it is, only a checkpoint completes its migration. */
    private boolean hasPinnedLegacyFile;

    private boolean isLoaded;

    StoreContent(StoreContext context, TaskScope scope, BooleanSupplier isCheckpointInTransfer) {
        this.context = context;
        this.scope = scope;
        this.isCheckpointInTransfer = isCheckpointInTransfer;
        mainSet = new RunSet(context, scope, this, /* isStage= */ false);
    }

    /** Takes ownership of the restored runs. No file is written before this call. */
    void loadRuns(Checkpoints.Content restored) {
        isLoaded = true;
        mainSet.addRuns(restored.runs());
        restored.runsByStageId().forEach((stageId, runs) -> openStage(stageId).addRuns(runs));
        checkpointFiles = Set.copyOf(restored.listFiles());
        new RestoredFileReader(context, scope, this, restored.listFiles()).loadFilters(0);
        handleChange(List.of());
    }

    boolean isLoaded() {
        return isLoaded;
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

    /** Returns the size of the replaced files that the last checkpoint or a snapshot keeps on the disk. */
    long getPinnedBytes() {
        return pinnedBytes
                + retiredFiles.stream()
                        .filter(file -> !checkpointFiles.contains(file))
                        .mapToLong(RunFile::getFileBytes)
                        .sum();
    }

    long getMaxFileBytes() {
        return context.mergePolicy.getMaxFileBytes(runBytes);
    }

    boolean needsCheckpoint() {
        return pinnedBytes >= getMaxPinnedBytes()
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

    void addEdges(long version, byte[] array, int offset, int length) {
        mainSet.addEdges(version, array, offset, length);
    }

    void addStagedEdges(long stageId, byte[] array, int offset, int length) {
        openStage(stageId).addEdges(0, array, offset, length);
    }

    List<Long> listStages() {
        return List.copyOf(setsByStageId.keySet());
    }

    void commitStage(long stageId, long version) {
        RunSet stage = setsByStageId.remove(stageId);
        if (stage != null) {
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

    EdgeQuery createQuery(long version, EdgeView start, int limit) {
        return new EdgeQuery(context, listReadableChunks(), readableRuns, version, start, limit);
    }

    EdgeQuery createStageQuery(long stageId, EdgeView start, int limit) {
        RunSet stage = setsByStageId.get(stageId);
        return stage == null
                ? new EdgeQuery(context, List.of(), List.of(), 0, start, limit)
                : new EdgeQuery(context, stage.listChunks(), stage.listRuns(), 0, start, limit);
    }

    EdgeSnapshot openSnapshot(long version) {
        return openSnapshot(listReadableChunks(), readableRuns, version);
    }

    EdgeSnapshot openStageSnapshot(long stageId) {
        RunSet stage = setsByStageId.get(stageId);
        return stage == null
                ? openSnapshot(List.of(), List.of(), 0)
                : openSnapshot(stage.listChunks(), stage.listRuns(), 0);
    }

    void releaseSnapshot(EdgeSnapshot snapshot) {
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
        List<FileRun> runs = mainSet.listRuns();
        committedSets.forEach(set -> runs.addAll(set.listRuns()));
        readableRuns = List.copyOf(runs);
        runBytes = listFiles().stream().mapToLong(RunFile::getFileBytes).sum();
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
        List<RunFile> openFiles = new ArrayList<>(listFiles());
        openFiles.addAll(retiredFiles);
        context.runAfterPendingTasks(() -> openFiles.forEach(RunFile::closeFile));
        retiredFiles.clear();
        snapshots.clear();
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

    private EdgeSnapshot openSnapshot(List<Chunk.View> chunks, List<FileRun> runs, long version) {
        var snapshot = new EdgeSnapshot(context, scope, this, chunks, runs, version);
        snapshots.add(snapshot);
        handleChange(List.of());
        return snapshot;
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
        var checkpoint = new Checkpoints.Content(readableRuns, runsByStageId);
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
