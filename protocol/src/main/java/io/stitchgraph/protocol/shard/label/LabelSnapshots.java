package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import java.util.List;
import java.util.Optional;

/**
 * Keeps one replica's label snapshot recent and intact, so that a start replays a bounded part of the history. The
 * snapshot is only a cache: a damaged one is deleted, and another is taken. Owned by the event loop.
 */
final class LabelSnapshots implements Scrubber.Target {
    /** What replaying a block costs beyond its deltas, in bytes of deltas. */
    private static final int BLOCK_COST = 8;

    /** About the bytes that a byte of deltas adds to the index. */
    private static final int INDEX_BYTES_PER_COST = 3;

    /** A snapshot is due when the replay cost reaches this fraction of the index, which bounds the write amplification. */
    private static final int INDEX_DIVISOR = 16;

    /** It must also reach this fraction of checkpointBytes, 16 MiB by default. */
    private static final int CHECKPOINT_DIVISOR = 2;

    private static final long RETRY_NANOS = 5000 * MILLISECOND;

    private final ServerContext context;
    private final LabelResources resources;
    private final LabelStore labels;
    private final Directory directory;
    private final long binding;
    private final String path;
    private final Scrubber scrubber;
    private final CoalescingTask retryTask;

    /** The cost of the blocks after the snapshot. */
    private long replayCost;

    /** The size of the index in the snapshot. The activation of a stage adds to the index far more than its block. */
    private long snapshotIndexBytes;

    /** The last block of the snapshot that this process has written, or 0. */
    private long writtenVersion;

    private boolean hasSnapshot;
    private boolean isSnapshotLost;
    private boolean isSubmitted;

    /** Changes whenever the file may have been replaced, which ends a verification. */
    private int fileGeneration;

    LabelSnapshots(
            ServerContext context,
            LabelResources resources,
            LabelStore labels,
            LabelLoader.Result loaded,
            Scrubber scrubber) {
        this.context = context;
        this.resources = resources;
        this.labels = labels;
        this.scrubber = scrubber;
        directory = loaded.directory();
        binding = loaded.binding();
        path = labels.getPath(SnapshotReader.FILE_NAME);
        replayCost = loaded.replayCost();
        snapshotIndexBytes = loaded.snapshotIndexBytes();
        hasSnapshot = snapshotIndexBytes > 0;
        // Every start would read the history until an outdated snapshot is replaced.
        isSnapshotLost = loaded.isSnapshotOutdated();
        retryTask = new CoalescingTask(context, this::submitIfDue);
        context.addCount(Counter.LABEL_SNAPSHOTS_RESTORED, hasSnapshot ? 1 : 0);
        scrubber.addTarget(this);
        if (loaded.isSnapshotDamaged()) {
            recordDamage();
        }
        // A start has enough other work.
        retryTask.runWithin(RETRY_NANOS);
    }

    static long computeReplayCost(DeltaBlock block) {
        return block.deltas().length + (long) BLOCK_COST;
    }

    /** Called for each block that the index receives. */
    void addBlock(DeltaBlock block) {
        replayCost += computeReplayCost(block);
    }

    void submitIfDue() {
        if (!isSubmitted && isDue()) {
            isSubmitted = true;
            resources.snapshotLimiter().submitJob(this::takeSnapshot);
        }
    }

    /** Returns a builder, which deletes the snapshot. No snapshot may be in progress. */
    IndexBuilder startRebuild(LabelIndex emptyIndex, BaseFiles base) {
        fileGeneration++;
        isSnapshotLost |= hasSnapshot;
        hasSnapshot = false;
        writtenVersion = 0;
        return new IndexBuilder(emptyIndex, context.partitioner(), base, directory, binding);
    }

    /** Called when the index has been replaced by one that took newReplayCost after its base. */
    void handleNewIndex(long newReplayCost) {
        replayCost = newReplayCost;
        snapshotIndexBytes = 0;
        isSnapshotLost = false;
        retryTask.runWithin(RETRY_NANOS);
    }

    /** Called while the history has gaps, which an idle replica would otherwise not notice. */
    void handleGaps() {
        retryTask.runWithin(RETRY_NANOS);
    }

    void close() {
        retryTask.close();
        scrubber.removeTarget(this);
    }

    @Override
    public Scrubber.Pass startPass() {
        int generation = fileGeneration;
        return new Scrubber.Pass() {
            private long position;

            @Override
            public void runStep(Scrubber.StepListener listener) {
                if (!labels.isLoaded() || !hasSnapshot || isSubmitted || generation != fileGeneration) {
                    listener.finishStep(0, true);
                    return;
                }
                long startPosition = position;
                labels.useHistory(_ -> verifyOrDelete(startPosition), nextPosition -> {
                    position = nextPosition.orElse(SnapshotReader.END);
                    if (nextPosition.isEmpty()) {
                        recordDamage();
                        submitIfDue();
                    }
                    listener.finishStep(Math.max(0, position - startPosition), position == SnapshotReader.END);
                });
            }
        };
    }

    /** Runs on the worker. Returns the next position, or nothing after damage. */
    private Optional<Long> verifyOrDelete(long position) {
        try {
            return Optional.of(SnapshotReader.verifyFrames(directory, binding, position, Scrubber.STEP_BYTES));
        } catch (CorruptDataException | DamagedEntryException _) {
            directory.deleteEntry(SnapshotReader.FILE_NAME);
            return Optional.empty();
        }
    }

    private void recordDamage() {
        scrubber.reportDamage(
                path,
                "file " + path
                        + " is damaged, is unreadable, or belongs to another cluster, shard or release. It is written again from memory");
        scrubber.reportRepair(path);
        hasSnapshot = false;
        isSnapshotLost = true;
    }

    private boolean isDue() {
        // A snapshot of incomplete labels would replace one that may have the rest.
        if (!labels.isLoaded() || labels.hasIncompleteLoad()) {
            return false;
        }
        long indexBytes = labels.getIndex(labels.getAppliedVersion()).getMemoryBytes();
        return isSnapshotLost
                || needsSnapshotAfterGap()
                || Math.max(replayCost, (indexBytes - snapshotIndexBytes) / INDEX_BYTES_PER_COST)
                        >= Math.max(
                                indexBytes / INDEX_DIVISOR, context.settings().checkpointBytes() / CHECKPOINT_DIVISOR);
    }

    /** If no peer can fill a gap, only the index has its deltas. A snapshot needs its last block in the history. */
    private boolean needsSnapshotAfterGap() {
        List<DeltaHistory.Gap> gaps = labels.listPassedGaps();
        return !gaps.isEmpty()
                && gaps.getLast().lastVersion() >= writtenVersion
                && gaps.getLast().lastVersion() < labels.getDurableVersion();
    }

    private void takeSnapshot(Runnable onDone) {
        LabelIndex index = labels.isLoaded() ? labels.getIndex(labels.getVersion()) : null;
        // Growth and merges keep at least as much of the spare space as the snapshot takes.
        if (index == null
                || !index.canSnapshot(labels.getLastBlock().version())
                || (index.getBase().version() > 0
                        && labels.getLastBlock().version() == index.getBase().version())
                || context.platform().diskBudget().getSpareBytes() < 2 * index.getMemoryBytes()) {
            finishSnapshot(onDone);
            return;
        }
        long capturedVersion = labels.getLastBlock().version();
        long capturedCost = replayCost;
        long indexBytes = index.getMemoryBytes();
        fileGeneration++;
        new SnapshotJob(context, labels, index, directory, binding, isCommitted -> {
                    if (isCommitted) {
                        context.addCount(Counter.LABEL_SNAPSHOTS_WRITTEN, 1);
                        replayCost -= capturedCost;
                        writtenVersion = capturedVersion;
                        snapshotIndexBytes = indexBytes;
                        hasSnapshot = true;
                        isSnapshotLost = false;
                    }
                    fileGeneration++;
                    finishSnapshot(onDone);
                })
                .writeStep();
    }

    private void finishSnapshot(Runnable onDone) {
        isSubmitted = false;
        retryTask.runWithin(RETRY_NANOS);
        onDone.run();
    }
}
