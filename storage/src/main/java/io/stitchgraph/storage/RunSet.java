package io.stitchgraph.storage;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The content of an edge store from one restore to the next, and the scheduling of its flushes and merges. Owned by the
 * event loop.
 *
 * <p>An edge moves from the tail to a sealed chunk, then to a run file, then to larger run files. Each move replaces
 * the inputs by the output in one loop task, so tail, chunks and runs together always hold every edge.
 */
final class RunSet {
    /** Without writes for one to two such periods, chunks are flushed and fragmented runs are merged. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long PACING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final StoreContext context;
    private final TaskScope scope;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final List<FileRun> runs = new ArrayList<>();
    private final Map<Integer, List<FileRun>> mergeInputsByTier = new TreeMap<>();
    private final List<MergeJob> jobs = new ArrayList<>();
    private final Deque<CheckpointRequest> checkpointRequests = new ArrayDeque<>();
    private @Nullable Batch tail;
    private EventLoop.@Nullable Timer idleTimer;
    /** Counts all added bytes. They are flushed in order, so flushedBytes identifies a prefix of the batches. */
    private long addedBytes;

    private long lastAdditionNanos;
    private long flushedBytes;
    private long mergeDebtBytes;
    private long diskBytes;
    private boolean isLoaded;
    private boolean isFlushing;
    private boolean isIdle;

    private record CheckpointRequest(long addedBytes, Directory directory, Runnable onDone) {}

    RunSet(StoreContext context, TaskScope scope) {
        this.context = context;
        this.scope = scope;
        lastAdditionNanos = context.loop.getNanoTime() - PACING_NANOS;
    }

    /** Takes ownership of the restored runs. No file is written before this call. */
    void loadRuns(List<FileRun> restoredRuns) {
        isLoaded = true;
        runs.addAll(restoredRuns);
        new RestoredRunVerifier(context, scope, runs).verifyNextRun();
        new FilterLoader(context, scope, runs).loadNextRun();
        scheduleIdleCheck();
        scheduleFlush();
        scheduleMerges();
    }

    boolean isLoaded() {
        return isLoaded;
    }

    List<FileRun> listRuns() {
        return List.copyOf(runs);
    }

    long getBacklogBytes() {
        return addedBytes - flushedBytes + mergeDebtBytes;
    }

    long getDiskBytes() {
        return diskBytes;
    }

    void addEdges(long version, byte[] array, int offset, int length) {
        tail = new Batch(version, array, offset, length, tail);
        addedBytes += length;
        isIdle = false;
        lastAdditionNanos = context.loop.getNanoTime();
        if (tail.totalBytes >= context.limits.chunkBytes()) {
            sealTail();
            scheduleFlush();
        }
        scheduleIdleCheck();
    }

    /** The query must be submitted to the read worker in the same loop task, before one of its runs can be retired. */
    EdgeQuery createQuery(long version, EdgeView start, int limit) {
        List<Chunk> visibleChunks = new ArrayList<>(chunks);
        if (tail != null) {
            visibleChunks.add(new Chunk(tail));
        }
        return new EdgeQuery(context, visibleChunks, runs, version, start, limit);
    }

    /** The probe must be submitted like a query. */
    @Nullable
    EdgeProbe createProbe(Edge edge, long sourceHash, long targetHash) {
        return runs.isEmpty() ? null : EdgeProbe.create(edge, sourceHash, targetHash, runs, context.partitioner);
    }

    /** Writes exactly the edges that have been added so far. */
    void writeCheckpoint(Directory directory, Runnable onDone) {
        sealTail();
        checkpointRequests.add(new CheckpointRequest(addedBytes, directory, onDone));
        scheduleFlush();
    }

    /** Stops all work and closes the files, which stay in the work directory. */
    void closeRuns() {
        scope.cancelTasks();
        List<FileRun> openRuns = List.copyOf(runs);
        List<MergeJob> unfinishedJobs = List.copyOf(jobs);
        runs.clear();
        jobs.clear();
        mergeInputsByTier.values().forEach(inputs -> context.diskBudget.releaseBytes(MergePolicy.sumFileBytes(inputs)));
        mergeInputsByTier.clear();
        chunks.clear();
        tail = null;
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        context.runAfterPendingTasks(() -> {
            openRuns.forEach(FileRun::closeFile);
            unfinishedJobs.forEach(MergeJob::closeFile);
        });
    }

    private void sealTail() {
        if (tail != null) {
            var chunk = new Chunk(tail);
            tail = null;
            chunks.add(chunk);
            scope.submitTask(context.sortWorker, () -> chunk.sortEdges(context.partitioner), _ -> {});
        }
    }

    private void scheduleIdleCheck() {
        if (idleTimer == null) {
            long previousAddedBytes = addedBytes;
            idleTimer = context.loop.schedule(IDLE_NANOS, () -> {
                idleTimer = null;
                if (addedBytes != previousAddedBytes) {
                    scheduleIdleCheck();
                } else {
                    isIdle = true;
                    sealTail();
                    scheduleFlush();
                    scheduleMerges();
                }
            });
        }
    }

    private void scheduleFlush() {
        if (!isLoaded || isFlushing) {
            return;
        }
        while (!checkpointRequests.isEmpty() && checkpointRequests.element().addedBytes() == flushedBytes) {
            linkCheckpoint(checkpointRequests.remove());
        }
        CheckpointRequest request = checkpointRequests.peek();
        if (request != null) {
            startFlush(request.addedBytes());
        } else if (!chunks.isEmpty() && (isIdle || addedBytes - flushedBytes >= context.limits.flushBytes())) {
            startFlush(addedBytes);
        }
    }

    private void startFlush(long maxFlushedBytes) {
        List<Chunk> inputs = new ArrayList<>();
        long endBytes = flushedBytes;
        for (Chunk chunk : chunks) {
            endBytes += chunk.getInputBytes();
            if (endBytes <= maxFlushedBytes) {
                inputs.add(chunk);
            }
        }
        isFlushing = true;
        Supplier<List<? extends Run>> sortInputs = () -> inputs.stream()
                .map(chunk -> chunk.sortEdges(context.partitioner))
                .toList();
        startJob(context.flushWorker, sortInputs, () -> {
            isFlushing = false;
            inputs.forEach(_ -> flushedBytes += chunks.remove().getInputBytes());
            scheduleFlush();
        });
    }

    private void linkCheckpoint(CheckpointRequest request) {
        List<FileRun> checkpointRuns = List.copyOf(runs);
        scope.submitTask(
                context.flushWorker,
                () -> {
                    Checkpoints.writeCheckpoint(context, checkpointRuns, request.directory());
                    return request.onDone();
                },
                Runnable::run);
    }

    private void scheduleMerges() {
        List<FileRun> availableRuns = new ArrayList<>(runs);
        mergeInputsByTier.values().forEach(availableRuns::removeAll);
        while (!scope.isDamaged()) {
            List<FileRun> inputs = List.copyOf(MergePolicy.selectInputs(
                    availableRuns, mergeInputsByTier.keySet(), isIdle && !isFlushing, getMaxMergeBytes()));
            if (inputs.isEmpty()) {
                break;
            }
            availableRuns.removeAll(inputs);
            startMerge(inputs);
        }
        mergeDebtBytes = MergePolicy.sumOverdueBytes(availableRuns, context.limits.flushBytes(), getMaxMergeBytes());
        diskBytes = MergePolicy.sumFileBytes(runs);
    }

    /** The last checkpoint keeps the inputs, so a merge must leave free space for the writes that lead to the next one. */
    private long getMaxMergeBytes() {
        return Math.max(context.diskBudget.getSpareBytes() / 2, context.limits.chunkBytes());
    }

    private void startMerge(List<FileRun> inputs) {
        int tier = MergePolicy.getTier(inputs);
        mergeInputsByTier.put(tier, inputs);
        context.diskBudget.reserveBytes(MergePolicy.sumFileBytes(inputs));
        startJob(context.mergeWorker, () -> inputs, () -> {
            mergeInputsByTier.remove(tier);
            context.diskBudget.releaseBytes(MergePolicy.sumFileBytes(inputs));
            runs.removeAll(inputs);
            context.runAfterPendingTasks(() -> inputs.forEach(this::deleteRun));
        });
    }

    /** Adds the job's output to the runs and calls removeInputs, in one loop task. */
    private void startJob(Executor worker, Supplier<List<? extends Run>> inputs, Runnable removeInputs) {
        var pacer = new JobPacer(context.loop, context.limits.stepBytes(), () -> addedBytes, this::shouldPaceJobs);
        var job = new MergeJob(context, scope, worker, pacer, inputs);
        jobs.add(job);
        job.startJob(output -> {
            jobs.remove(job);
            runs.add(output);
            removeInputs.run();
            scheduleMerges();
        });
    }

    /** Pacing protects the latency of writes, so it ends when they stop, and before a backlog could refuse them. */
    private boolean shouldPaceJobs() {
        return context.loop.getNanoTime() - lastAdditionNanos < PACING_NANOS
                && getBacklogBytes() < 2L * context.limits.flushBytes();
    }

    /** Runs on a worker. After cancellation, the work directory belongs to the next restore. */
    private void deleteRun(FileRun run) {
        run.closeFile();
        if (!scope.isCancelled()) {
            context.workDirectory.deleteEntry(run.getDescriptor().name());
        }
    }
}
