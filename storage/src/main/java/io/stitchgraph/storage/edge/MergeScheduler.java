package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the runs of one {@link RunSet} and runs their merges: at most one for each tier while the server has heap for it, and one full merge while this
 * has the server's permit. Owned by the event loop.
 */
final class MergeScheduler {
    private static final int FULL_MERGE = -1;
    /** A full merge rewrites the store for each eighth of it that is added, so it needs a faster pace than a flush. */
    private static final int FULL_MERGE_PACE = 3;

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** inputs are the runs as they were at the start. */
    private record Merge(MergeJob job, List<FileRun> inputs, long reservedBytes, boolean isPurge) {}

    private final StoreContext context;
    private final TaskScope scope;
    private final StoreContent content;
    private final RunSet owner;
    private final MergePolicy policy;
    private final Runnable scheduleSoon;
    private final List<FileRun> availableRuns = new ArrayList<>();
    private final Map<Integer, Merge> mergesByTier = new TreeMap<>();
    /** The pending or granted request for the permit. */
    private @Nullable PermitRequest permitRequest;

    private EventLoop.@Nullable Timer retryTimer;
    private long debtBytes;
    private boolean isFullMergePaused;
    private boolean isStopped;

    MergeScheduler(StoreContext context, TaskScope scope, StoreContent content, RunSet owner) {
        this.context = context;
        this.scope = scope;
        this.content = content;
        this.owner = owner;
        policy = new MergePolicy(context.limits, owner.isStage());
        scheduleSoon = () -> context.loop.execute(this::scheduleMerges);
    }

    void addRuns(List<FileRun> runs) {
        availableRuns.addAll(runs);
    }

    List<FileRun> listRuns() {
        List<FileRun> runs = new ArrayList<>(availableRuns);
        mergesByTier.values().forEach(merge -> runs.addAll(merge.job().listRuns()));
        return runs;
    }

    /** Returns a penalty for the merges that are overdue. Nothing waits for a full merge. */
    long getDebtBytes() {
        return debtBytes;
    }

    boolean isMerging() {
        return !mergesByTier.isEmpty();
    }

    /** Cancels the running merges, and starts no other. */
    void stopMerges() {
        isStopped = true;
        debtBytes = 0;
        List.copyOf(mergesByTier.keySet()).forEach(this::cancelMerge);
        releasePermit();
    }

    void scheduleMerges() {
        if (scope.isDamaged()) {
            stopMerges();
        }
        if (isStopped || !content.isLoaded()) {
            return;
        }
        // The last checkpoint keeps the inputs, so a merge must leave space for the writes that lead to the next one.
        long maxExtraBytes = Math.max(context.diskBudget.getSpareBytes() / 2, context.limits.chunkBytes());
        scheduleFullMerge(maxExtraBytes);
        while (true) {
            Set<Integer> busyTiers = new TreeSet<>(mergesByTier.keySet());
            List<FileRun> inputs = policy.selectTier(availableRuns, busyTiers, content.getRunBytes(), maxExtraBytes);
            if (inputs.isEmpty()
                    || !context.mergeBudget.checkHeap(
                            MergeJob.estimateHeapBytes(inputs, context.limits),
                            context.memory.getBudget().getMergeBytes(),
                            scheduleSoon)) {
                break;
            }
            startMerge(policy.getTier(inputs.getFirst()), inputs);
        }
        debtBytes = policy.sumOverdueBytes(availableRuns, content.getRunBytes(), maxExtraBytes);
    }

    private void scheduleFullMerge(long maxExtraBytes) {
        Merge merge = mergesByTier.get(FULL_MERGE);
        Purge purge = content.findPurge(owner);
        if (purge != null && merge != null && !merge.isPurge()) {
            // The purge would wait for minutes, and then rewrite the output.
            cancelMerge(FULL_MERGE);
            merge = null;
        }
        if (content.isPinnedByReader() && (merge == null ? purge == null : !merge.isPurge())) {
            if (merge != null) {
                cancelMerge(FULL_MERGE);
            }
            postponeFullMerge();
        } else if (merge != null) {
            if (isFullMergePaused && merge.isPurge() && !hasSpaceForPurge(merge.reservedBytes())) {
                scheduleRetry();
            } else if (isFullMergePaused && !content.hasTooManyPinnedBytes()) {
                isFullMergePaused = false;
                merge.job().writeNextFile();
            }
        } else if (purge != null && purge.selectInputs(listRuns()).isEmpty()) {
            content.finishPurgeMerge(purge);
            releasePermit();
            scheduleSoon.run();
        } else if (purge == null && !policy.isFullMergeDue(listUnmergedRuns(), owner.isIdle())) {
            releasePermit();
        } else if (purge != null
                ? !hasSpaceForPurge(0)
                : policy.estimateExtraBytes(listRuns(), content.getRunBytes()) > maxExtraBytes
                        || isFullMergeDeferred()) {
            postponeFullMerge();
        } else if (permitRequest == null) {
            permitRequest = new PermitRequest();
            context.mergeBudget.requestPermit(permitRequest);
        } else if (permitRequest.isGranted) {
            // The merge of a tier would only write files that this one rewrites.
            List.copyOf(mergesByTier.keySet()).forEach(this::cancelMerge);
            isFullMergePaused = false;
            context.mergeBudget.deferFullMerges(context.loop.getNanoTime()
                    + JobPacer.computeMaxNanos(FileRun.sumFileBytes(availableRuns), context.limits.stepBytes()));
            startMerge(FULL_MERGE, purge == null ? availableRuns : purge.selectInputs(availableRuns));
        }
    }

    /**
     * A purge may free more than it writes, so it needs no estimate: it continues for as long as its next file fits, and keeps its
     * progress while it waits. It takes nothing from the disk's margin for files that a reader pins.
     */
    private boolean hasSpaceForPurge(long reservedBytes) {
        return !content.lacksSpaceForPurge()
                && (!content.isPinnedByReader()
                        || context.diskBudget.getSpareBytes(reservedBytes) >= content.getMaxFileBytes(0));
    }

    /** Limits the mean rate of a server's full merges to the minimum rate of one job, whatever the rate of additions. */
    private boolean isFullMergeDeferred() {
        return context.mergeBudget.areFullMergesDeferred(context.loop.getNanoTime())
                && policy.canDeferFullMerge(listUnmergedRuns(), owner.isIdle(), context.diskBudget.getSpareBytes());
    }

    private void postponeFullMerge() {
        releasePermit();
        scheduleRetry();
    }

    /** Nothing reports that a transfer has ended or that the disk has more space, so this polls. */
    private void scheduleRetry() {
        if (retryTimer == null) {
            retryTimer = context.loop.schedule(RETRY_NANOS, () -> {
                retryTimer = null;
                scheduleMerges();
            });
        }
    }

    /** Returns the runs as if the running merges had not begun, so that their partial output is not redundant. */
    private List<FileRun> listUnmergedRuns() {
        List<FileRun> runs = new ArrayList<>(availableRuns);
        mergesByTier.values().forEach(merge -> runs.addAll(merge.inputs()));
        return runs;
    }

    private void startMerge(int tier, List<FileRun> runs) {
        List<FileRun> inputs = List.copyOf(runs);
        availableRuns.removeAll(inputs);
        // Nothing waits for a full merge but a migration, and reads share the disk even while nothing is written.
        boolean isAlwaysPaced = tier == FULL_MERGE && inputs.stream().noneMatch(FileRun::isLegacy);
        Purge purge = tier == FULL_MERGE ? content.findPurge(owner) : null;
        var pacer = new JobPacer(
                context.loop,
                context.limits.stepBytes(),
                purge == null ? JobPacer.MIN_STEPS_PER_SECOND : JobPacer.MIN_PURGE_STEPS_PER_SECOND,
                tier == FULL_MERGE && purge == null
                        ? () -> FULL_MERGE_PACE * context.mergeBudget.getAddedBytes()
                        : owner::getAddedBytes,
                () -> (isAlwaysPaced
                                || context.mergeBudget.hasAdditionAfter(
                                        context.loop.getNanoTime() - RunSet.PACING_NANOS))
                        && owner.hasSmallBacklog());
        var job = new MergeJob(
                context,
                scope,
                content,
                pacer,
                List.of(),
                new BitSet(),
                inputs,
                purge,
                (progressedJob, replacedFiles, isDone) -> {
                    if (isDone) {
                        removeMerge(tier);
                        if (purge != null) {
                            content.finishPurgeMerge(purge);
                        }
                    } else if (tier == FULL_MERGE) {
                        isFullMergePaused = true;
                    } else {
                        progressedJob.writeNextFile();
                    }
                    content.handleChange(replacedFiles);
                });
        var merge = new Merge(job, inputs, policy.estimateExtraBytes(inputs, content.getRunBytes()), purge != null);
        mergesByTier.put(tier, merge);
        context.diskBudget.reserveBytes(merge.reservedBytes());
        context.mergeBudget.reserveHeap(MergeJob.estimateHeapBytes(inputs, context.limits));
        job.writeNextFile();
    }

    private void cancelMerge(int tier) {
        removeMerge(tier).cancelJob();
    }

    private MergeJob removeMerge(int tier) {
        Merge merge = Objects.requireNonNull(mergesByTier.remove(tier));
        context.diskBudget.releaseBytes(merge.reservedBytes());
        context.mergeBudget.releaseHeap(MergeJob.estimateHeapBytes(merge.inputs(), context.limits));
        availableRuns.addAll(merge.job().listRuns());
        if (tier == FULL_MERGE) {
            releasePermit();
        }
        return merge.job();
    }

    private void releasePermit() {
        PermitRequest request = permitRequest;
        if (request != null) {
            permitRequest = null;
            context.mergeBudget.releasePermit(request);
        }
    }

    private final class PermitRequest implements Runnable {
        boolean isGranted;

        /** Runs within a call of this or another store, so it only schedules a task. */
        @Override
        public void run() {
            isGranted = true;
            scheduleSoon.run();
        }
    }
}
