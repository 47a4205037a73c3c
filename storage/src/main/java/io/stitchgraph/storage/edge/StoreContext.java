package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CacheBudget;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskBudget;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.EventLoop.WorkerKind;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.platform.MergeBudget;
import io.stitchgraph.platform.Platform;
import java.util.HexFormat;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** What the parts of one edge store share across restores. Its methods are called on the event loop. */
final class StoreContext {
    final EventLoop loop;
    final Directory workDirectory;
    final String manifestName;
    final Partitioner partitioner;
    final Memory memory;
    final RandomGenerator random;
    final StoreLimits limits;
    final DiskBudget diskBudget;
    final MergeBudget mergeBudget;
    final CacheBudget cacheBudget;
    final MergeRule mergeRule;
    final MergePolicy mergePolicy;
    final RepeatRate repeatRate = new RepeatRate();
    /** The buffer of {@link RepeatFilter}. Owned by repeatWorker. */
    final ByteWriter repeatOutput = new ByteWriter(0);

    final Executor readWorker;
    /** Reads the neighborhoods of checks, which must not wait for listings or for large searches. */
    final Executor searchWorker;
    /** Reads at {@link ReadPriority#LOW}. */
    final Executor largeSearchWorker;
    /** Searches repeats, which must not wait for reads. */
    final Executor repeatWorker;
    /** Foreground, because reads must sort whatever this worker has not sorted yet. */
    final Executor sortWorker;
    /** Sorts the chunks of stages while flushWorker writes earlier ones. */
    final Executor stageSortWorker;
    /** Writes chunks and checkpoints. */
    final Executor flushWorker;
    /** Merges, verifies, restores and deletes run files. */
    final Executor mergeWorker;

    /** Runs the merges of purges, which take the processor for minutes. */
    final Executor purgeWorker;

    private final String namePrefix;
    private long fileCount;

    StoreContext(
            Platform platform,
            Directory workDirectory,
            String manifestName,
            MergeRule mergeRule,
            Partitioner partitioner,
            StoreLimits limits) {
        this.loop = platform.loop();
        this.workDirectory = workDirectory;
        this.manifestName = manifestName;
        this.partitioner = partitioner;
        this.mergeRule = mergeRule;
        this.limits = limits;
        memory = platform.memory();
        random = platform.random();
        diskBudget = platform.diskBudget();
        mergeBudget = diskBudget.getMergeBudget();
        cacheBudget = platform.cacheBudget();
        mergePolicy = new MergePolicy(limits, /* isStage= */ false);
        readWorker = loop.createWorker(WorkerKind.FOREGROUND);
        searchWorker = loop.createWorker(WorkerKind.FOREGROUND);
        largeSearchWorker = loop.createWorker(WorkerKind.BATCH);
        repeatWorker = loop.createWorker(WorkerKind.FOREGROUND);
        sortWorker = loop.createWorker(WorkerKind.FOREGROUND);
        stageSortWorker = loop.createWorker(WorkerKind.BATCH);
        flushWorker = loop.createWorker(WorkerKind.BACKGROUND);
        mergeWorker = loop.createWorker(WorkerKind.BACKGROUND);
        purgeWorker = loop.createWorker(WorkerKind.BATCH);
        namePrefix = createNamePrefix(platform);
    }

    static String createNamePrefix(Platform platform) {
        var storeId = new byte[12];
        platform.random().nextBytes(storeId);
        return "shared-" + HexFormat.of().formatHex(storeId) + "-";
    }

    /** Returns a name that no other replica or start uses. */
    String createFileName() {
        return namePrefix + fileCount++;
    }

    /**
     * Runs task on mergeWorker after every task that has been submitted to a worker that uses files. Such tasks run in
     * submission order. This replaces reference counts: a run that is no longer listed can be closed by such a task.
     */
    void runAfterPendingTasks(Runnable task) {
        Runnable submitTask = () -> mergeWorker.execute(task);
        Runnable awaitPurgeWorker = () -> purgeWorker.execute(() -> loop.execute(submitTask));
        Runnable awaitFlushWorker = () -> flushWorker.execute(() -> loop.execute(awaitPurgeWorker));
        Runnable awaitRepeatWorker = () -> repeatWorker.execute(() -> loop.execute(awaitFlushWorker));
        Runnable awaitSearchWorker = () -> searchWorker.execute(() -> loop.execute(awaitRepeatWorker));
        Runnable awaitLargeSearchWorker = () -> largeSearchWorker.execute(() -> loop.execute(awaitSearchWorker));
        readWorker.execute(() -> loop.execute(awaitLargeSearchWorker));
    }
}
