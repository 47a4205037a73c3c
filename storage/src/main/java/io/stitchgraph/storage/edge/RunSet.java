package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The edges of one stage, or all others of a store, and the scheduling of their flushes. Owned by the event loop.
 *
 * <p>An edge moves from the tail to a sealed chunk, then to a run, then to larger runs. Each move adds its output no
 * later than it removes its input, so tail, chunks and runs together always hold every edge.
 */
final class RunSet {
    static final long NO_FLUSH_LIMIT = -1;
    static final long PACING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Without writes for one to two such periods, chunks are flushed and less redundancy is tolerated. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long MAX_SCANNED_FLUSHES = 3;

    private final StoreContext context;
    private final TaskScope scope;
    private final StoreContent content;
    private final boolean isStage;
    private final MergeScheduler merges;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final Tail tail;
    private @Nullable MergeJob flush;
    private EventLoop.@Nullable Timer idleTimer;
    /** Counts all added bytes. They are flushed in order, so flushedBytes identifies a prefix of the batches. */
    private long addedBytes;

    private long flushedBytes;
    private long lastAdditionNanos;
    private long versionOffset;
    private boolean isIdle;
    /** Counts the added bytes up to the last ones that have not passed {@link EdgeStore#dropRepeats}. */
    private long unsearchedEndBytes;

    private boolean isCommitted;
    private boolean isFlushing;
    private boolean isStopped;

    RunSet(StoreContext context, TaskScope scope, StoreContent content, boolean isStage) {
        this.context = context;
        this.scope = scope;
        this.content = content;
        this.isStage = isStage;
        tail = new Tail(content::compactVersions, this::sortChunk);
        merges = new MergeScheduler(context, scope, content, this);
        lastAdditionNanos = context.loop.getNanoTime() - PACING_NANOS;
    }

    /** Takes ownership of runs. */
    void addRuns(List<FileRun> runs) {
        merges.addRuns(runs);
        scheduleIdleCheck();
    }

    List<FileRun> listRuns() {
        List<FileRun> runs = new ArrayList<>(merges.listRuns());
        if (flush != null) {
            runs.addAll(flush.listRuns());
        }
        runs.replaceAll(run -> run.shiftVersions(versionOffset));
        return runs;
    }

    /** Returns the edges that are not in {@link #listRuns} yet. */
    List<Chunk.View> listChunks() {
        List<Chunk.View> views = new ArrayList<>();
        chunks.forEach(chunk -> views.add(new Chunk.View(chunk, versionOffset)));
        tail.listParts().forEach(chunk -> views.add(new Chunk.View(chunk, versionOffset)));
        return views;
    }

    long getAddedBytes() {
        return addedBytes;
    }

    long getFlushedBytes() {
        return flushedBytes;
    }

    long getBacklogBytes() {
        return addedBytes - flushedBytes + merges.getDebtBytes();
    }

    boolean isIdle() {
        return isIdle && addedBytes == flushedBytes;
    }

    boolean isStage() {
        return isStage;
    }

    boolean isMerging() {
        return merges.isMerging();
    }

    /** @param isSearched whether the flush can omit its search for repeats */
    void addEdges(long version, byte[] array, int offset, int length, boolean isSearched) {
        tail.addEdges(version, array, offset, length);
        addedBytes += length;
        if (!isSearched) {
            unsearchedEndBytes = addedBytes;
            content.requestFilters(KeyFilter.Kind.SORT_KEYS);
        }
        isIdle = false;
        lastAdditionNanos = context.loop.getNanoTime();
        context.mergeBudget.recordAddition(length, lastAdditionNanos);
        if (tail.getByteCount() >= context.limits.chunkBytes()) {
            sealTail();
            scheduleFlush();
        }
        scheduleIdleCheck();
    }

    /** Gives all edges of a stage their version, stops its merges and flushes its chunks. */
    void commitEdges(long version) {
        versionOffset = version;
        isCommitted = true;
        merges.stopMerges();
        sealTail();
    }

    /** Stops all work. The caller takes over {@link #listRuns}. */
    void stopWork() {
        isStopped = true;
        merges.stopMerges();
        if (flush != null) {
            flush.cancelJob();
        }
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        chunks.clear();
        tail.removeBatches();
        flushedBytes = addedBytes;
    }

    void sealTail() {
        Chunk chunk = tail.removeBatches();
        if (chunk != null) {
            chunks.add(chunk);
            sortChunk(chunk);
        }
    }

    private void sortChunk(Chunk chunk) {
        // No request waits for the chunks of a stage.
        Executor worker = isStage ? context.stageSortWorker : context.sortWorker;
        scope.submitTask(worker, () -> chunk.sortEdges(context.partitioner), _ -> {});
    }

    /** Starts whatever is due. */
    void scheduleWork() {
        scheduleFlush();
        merges.scheduleMerges();
    }

    /** Pacing protects the latency of writes, so it ends before a backlog could refuse them. */
    boolean hasSmallBacklog() {
        return getBacklogBytes() < 2L * context.limits.flushBytes();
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
                    scheduleWork();
                }
            });
        }
    }

    private void scheduleFlush() {
        if (!content.isLoaded() || isFlushing || chunks.isEmpty()) {
            return;
        }
        long limitBytes = content.getFlushLimit(this);
        if (limitBytes > flushedBytes) {
            startFlush(limitBytes);
        } else if (limitBytes == NO_FLUSH_LIMIT
                && (isIdle
                        || isCommitted
                        || content.awaitsFlush(this)
                        || addedBytes - flushedBytes >= context.limits.flushBytes())) {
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
        continueScan(
                inputs,
                new RepeatScan(inputs, context.partitioner),
                unsearchedEndBytes > flushedBytes && !merges.listRuns().isEmpty());
    }

    /** Writing a repeat is faster than finding it, so a large backlog ends the scan. */
    private void continueScan(List<Chunk> inputs, RepeatScan scan, boolean isWorthwhile) {
        if (isStopped) {
            return;
        }
        if (isWorthwhile && addedBytes - flushedBytes < MAX_SCANNED_FLUSHES * context.limits.flushBytes()) {
            var lookup = new RepeatLookup(merges.listRuns(), content.getHistory());
            scope.submitTask(
                    context.flushWorker,
                    () -> scan.scanStep(lookup),
                    result -> continueScan(inputs, scan, result),
                    // A checkpoint may wait for this flush, and the repair of a damaged run waits for that checkpoint.
                    () -> continueScan(inputs, scan, false));
        } else if (scan.hasOnlyRepeats()) {
            finishFlush(inputs.size(), List.of());
        } else {
            writeChunks(inputs, scan.getRepeatIndexes());
        }
    }

    private void writeChunks(List<Chunk> inputs, BitSet repeatIndexes) {
        int chunkCount = inputs.size();
        var pacer = new JobPacer(
                context.loop,
                context.limits.stepBytes(),
                JobPacer.MIN_STEPS_PER_SECOND,
                () -> addedBytes,
                () -> context.loop.getNanoTime() - lastAdditionNanos < PACING_NANOS && hasSmallBacklog());
        MergeJob.Listener listener = (job, _, isDone) -> {
            if (isDone) {
                finishFlush(chunkCount, job.listRuns());
            } else {
                job.writeNextFile();
                content.handleChange(List.of());
            }
        };
        flush = new MergeJob(
                context, scope, content, pacer, inputs, repeatIndexes, List.of(), /* purge= */ null, listener);
        flush.writeNextFile();
    }

    private void finishFlush(int chunkCount, List<FileRun> output) {
        flush = null;
        isFlushing = false;
        for (int count = 0; count < chunkCount; count++) {
            flushedBytes += chunks.remove().getInputBytes();
        }
        merges.addRuns(output);
        content.handleChange(List.of());
    }
}
