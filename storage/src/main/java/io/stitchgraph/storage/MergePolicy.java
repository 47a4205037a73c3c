package io.stitchgraph.storage;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which run files to merge. A merge keeps each edge's lowest version, so any subset of runs is a valid choice.
 * Runs of one size tier are merged to bound the number of runs. All runs are merged only when their sketches show many
 * duplicates, so a stream of new edges does not pay for bounding the disk use of a stream of repeats.
 */
final class MergePolicy {
    /** The runs that trigger a merge of their tier, and the size ratio of consecutive tiers. */
    static final int FAN_IN = 8;

    private static final double MAX_EDGES_PER_DISTINCT_EDGE = 1.5;
    /** Without writes, all runs are merged if the largest holds less than this share of the bytes. */
    private static final double MIN_IDLE_LARGEST_SHARE = 0.9;

    private MergePolicy() {}

    /**
     * Returns the inputs of the next merge, or an empty list.
     *
     * @param runs the runs that no merge is reading
     * @param busyTiers the {@link #getTier(List)} of each running merge; a tier has at most one
     * @param maxInputBytes a larger merge waits until the disk has free space for it
     */
    static List<FileRun> selectInputs(List<FileRun> runs, Set<Integer> busyTiers, boolean isIdle, long maxInputBytes) {
        if (runs.size() > 1
                && sumFileBytes(runs) <= maxInputBytes
                && !busyTiers.contains(getTier(runs))
                && (hasManyDuplicates(runs) || (isIdle && busyTiers.isEmpty() && isFragmented(runs)))) {
            return runs;
        }
        return streamTiers(runs, maxInputBytes)
                .filter(tierRuns -> tierRuns.size() >= FAN_IN && !busyTiers.contains(getTier(tierRuns)))
                .findFirst()
                .orElse(List.of());
    }

    /**
     * Returns the size of the runs that wait beyond a full tier, because that tier's previous merge is still running.
     * Each counts at most maxRunBytes, so that one large run does not stop writes for the duration of a large merge.
     * A tier above maxInputBytes does not count: it may wait for good, and little more fits on the disk.
     */
    static long sumOverdueBytes(List<FileRun> runs, long maxRunBytes, long maxInputBytes) {
        return streamTiers(runs, maxInputBytes)
                .flatMap(tierRuns -> tierRuns.stream().skip(FAN_IN))
                .mapToLong(run -> Math.min(run.getFileBytes(), maxRunBytes))
                .sum();
    }

    /** Returns the size tier of the largest run. */
    static int getTier(List<FileRun> runs) {
        return getTier(getLargestBytes(runs));
    }

    static long sumFileBytes(List<FileRun> runs) {
        return runs.stream().mapToLong(FileRun::getFileBytes).sum();
    }

    private static int getTier(long fileBytes) {
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(fileBytes)) / Integer.numberOfTrailingZeros(FAN_IN);
    }

    private static long getLargestBytes(List<FileRun> runs) {
        return runs.stream().mapToLong(FileRun::getFileBytes).max().orElseThrow();
    }

    private static Stream<List<FileRun>> streamTiers(List<FileRun> runs, long maxBytes) {
        return groupByTier(runs).values().stream().filter(tierRuns -> sumFileBytes(tierRuns) <= maxBytes);
    }

    private static SortedMap<Integer, List<FileRun>> groupByTier(List<FileRun> runs) {
        return runs.stream()
                .collect(Collectors.groupingBy(run -> getTier(run.getFileBytes()), TreeMap::new, Collectors.toList()));
    }

    private static boolean hasManyDuplicates(List<FileRun> runs) {
        RunSummary total = RunSummary.combineRuns(runs);
        return total.edgeCount() > MAX_EDGES_PER_DISTINCT_EDGE * total.sketch().getDistinctCountEstimate();
    }

    private static boolean isFragmented(List<FileRun> runs) {
        return getLargestBytes(runs) < MIN_IDLE_LARGEST_SHARE * sumFileBytes(runs);
    }
}
