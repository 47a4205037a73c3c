package io.stitchgraph.storage.edge;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which runs to merge. A merge drops only versions that no read needs, so any subset of runs is a valid choice. Runs
 * of one size tier are merged to bound the number of runs. A full merge, of all runs, bounds the redundant bytes: the
 * edges and sources that several runs store. journal/edge-store-layout.md has the measurements.
 */
final class MergePolicy {
    /** The runs that trigger a merge of their tier, and the size ratio of consecutive tiers. */
    static final int FAN_IN = 8;

    // Redundant bytes as a share of the size after a full merge.
    private static final double MAX_REDUNDANCY = 0.12;
    private static final double MAX_IDLE_REDUNDANCY = 0.04;
    private static final double MAX_DEFERRED_REDUNDANCY = 0.4;

    private static final int MIN_SPARE_FACTOR = 4;

    private static final int FILES_PER_STORE = 32;
    /** Runs below flushBytes divided by this form the lowest tier. */
    private static final int LOWEST_TIER_DIVISOR = 16;

    private final StoreLimits limits;
    private final boolean isStage;
    private final int fanIn;
    /** Further runs of a tier are overdue. */
    private final int maxTierRunCount;

    /** @param isStage an upload waits for its slowest shard and nothing reads a growing stage, so a stage merges less */
    MergePolicy(StoreLimits limits, boolean isStage) {
        this.limits = limits;
        this.isStage = isStage;
        fanIn = isStage ? 2 * FAN_IN : FAN_IN;
        maxTierRunCount = isStage ? 4 * FAN_IN : FAN_IN;
    }

    /** Returns whether a store of storeBytes may use additional space to save CPU time. */
    static boolean hasAmpleSpace(long storeBytes, long spareBytes) {
        return spareBytes / MIN_SPARE_FACTOR >= storeBytes;
    }

    /** Returns the size of the files that a flush or merge writes, in a store of storeBytes. */
    long getMaxFileBytes(long storeBytes) {
        return Math.clamp(storeBytes / FILES_PER_STORE, limits.minFileBytes(), limits.maxFileBytes());
    }

    /** Returns an upper estimate of how much the store grows during a merge of inputs. */
    long estimateExtraBytes(List<FileRun> inputs, long storeBytes) {
        long largestFilesBytes = inputs.stream()
                .mapToLong(run -> run.files.stream()
                        .mapToLong(RunFile::getFileBytes)
                        .max()
                        .orElseThrow())
                .sum();
        // The last checkpoint pins up to about four replaced files.
        return Math.min(FileRun.sumFileBytes(inputs), largestFilesBytes + 4 * getMaxFileBytes(storeBytes));
    }

    /**
     * Returns the runs of a full tier, or an empty list.
     *
     * @param runs the runs that no merge is reading
     * @param busyTiers the {@link #getTier} of each running merge of a tier; a tier has at most one
     * @param maxExtraBytes a merge that needs more waits until the disk has free space for it
     */
    List<FileRun> selectTier(List<FileRun> runs, Set<Integer> busyTiers, long storeBytes, long maxExtraBytes) {
        return streamTiers(runs, storeBytes, maxExtraBytes)
                .filter(tierRuns -> tierRuns.size() >= fanIn && !busyTiers.contains(getTier(tierRuns.getFirst())))
                .findFirst()
                .orElse(List.of());
    }

    /** A file of release 0.3.0 is always due, which migrates it. */
    boolean isFullMergeDue(List<FileRun> runs, boolean isIdle) {
        return runs.stream().anyMatch(FileRun::isLegacy)
                || (isIdle
                        ? estimateExcessBytes(runs, MAX_IDLE_REDUNDANCY) > 0
                        : !isStage && estimateExcessBytes(runs, MAX_REDUNDANCY) > limits.minFileBytes());
    }

    /** Returns whether a full merge that is due may wait, so that more additions share its cost. */
    boolean canDeferFullMerge(List<FileRun> runs, boolean isIdle, long spareBytes) {
        return !isIdle
                && runs.stream().noneMatch(FileRun::isLegacy)
                && hasAmpleSpace(FileRun.sumFileBytes(runs), spareBytes)
                && estimateExcessBytes(runs, MAX_DEFERRED_REDUNDANCY) <= limits.minFileBytes();
    }

    /**
     * Returns the size of the runs that wait beyond a full tier, because that tier's previous merge is still running.
     * Each counts at most flushBytes, so that one large run does not stop writes for the duration of a large merge. A
     * tier that needs more than maxExtraBytes does not count: it may wait for good, and little more fits on the disk.
     */
    long sumOverdueBytes(List<FileRun> runs, long storeBytes, long maxExtraBytes) {
        return streamTiers(runs, storeBytes, maxExtraBytes)
                .flatMap(tierRuns -> tierRuns.stream().skip(maxTierRunCount))
                .mapToLong(run -> Math.min(run.fileBytes, limits.flushBytes()))
                .sum();
    }

    int getTier(FileRun run) {
        long units = run.fileBytes * LOWEST_TIER_DIVISOR / limits.flushBytes();
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(units), Integer.numberOfTrailingZeros(FAN_IN));
    }

    /** Returns the redundant bytes beyond maxRedundancy, which are negative below it. */
    private static long estimateExcessBytes(List<FileRun> runs, double maxRedundancy) {
        if (runs.size() < 2) {
            return 0;
        }
        List<RunSummary> summaries = runs.stream().map(FileRun::getSummary).toList();
        RunSummary total = RunSummary.combineSummaries(summaries);
        RunSummary largest = summaries.stream()
                .max(Comparator.comparingLong(RunSummary::edgeCount))
                .orElseThrow();
        double allowedShare = (1 + maxRedundancy) * total.estimateMergedWeight(largest) / total.getWeight();
        return (long) (FileRun.sumFileBytes(runs) * (1 - allowedShare));
    }

    /** Leaves the runs of release 0.3.0 to the full merge, which holds the server's permit. */
    private Stream<List<FileRun>> streamTiers(List<FileRun> runs, long storeBytes, long maxExtraBytes) {
        SortedMap<Integer, List<FileRun>> runsByTier = runs.stream()
                .filter(run -> !run.isLegacy())
                .collect(Collectors.groupingBy(this::getTier, TreeMap::new, Collectors.toList()));
        return runsByTier.values().stream()
                .filter(tierRuns -> estimateExtraBytes(tierRuns, storeBytes) <= maxExtraBytes);
    }
}
