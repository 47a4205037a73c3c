package io.stitchgraph.storage.edge;

import java.util.List;
import java.util.function.Predicate;

/**
 * A request to rewrite all files of a store without some entries. It waits for a flush of everything that was added
 * before it, and then takes one or two full merges. Owned by the event loop.
 *
 * <p>The names of its output files can record its progress, which every checkpoint then has.
 */
final class Purge {
    /** The main set must have flushed this many of its added bytes. */
    final long flushBytes;

    /** Ends the name of each output file, and of no file that has an entry which the filter drops. Empty if no progress is recorded. */
    final String fileNameSuffix;

    private final Runnable onStart;
    private final Predicate<EdgeView> filter;
    private final Runnable onDone;
    private boolean needsPlainMerge;
    private boolean isStarted;

    /**
     * @param needsPlainMerge whether a merge without filter must come first, so that one run has all versions of an entry
     * @param filter returns whether an entry stays, and may drop some of its versions. It runs on a worker.
     * @param onDone runs in the loop task that replaces the last file
     */
    Purge(
            long flushBytes,
            boolean needsPlainMerge,
            String fileNameSuffix,
            Runnable onStart,
            Predicate<EdgeView> filter,
            Runnable onDone) {
        this.fileNameSuffix = fileNameSuffix;
        this.flushBytes = flushBytes;
        this.needsPlainMerge = needsPlainMerge;
        this.onStart = onStart;
        this.filter = filter;
        this.onDone = onDone;
    }

    boolean isStarted() {
        return isStarted;
    }

    void start() {
        isStarted = true;
        onStart.run();
    }

    /** Returns runs without those that this purge has written before a restore. */
    List<FileRun> selectInputs(List<FileRun> runs) {
        return runs.stream()
                .filter(run -> !run.files.stream().allMatch(this::hasWritten))
                .toList();
    }

    /** Returns false if no progress is recorded. */
    boolean hasWritten(RunFile file) {
        return !fileNameSuffix.isEmpty() && file.descriptor.name().endsWith(fileNameSuffix);
    }

    /** Returns the filter of the next full merge. */
    Predicate<EdgeView> getFilter() {
        return needsPlainMerge ? _ -> true : filter;
    }

    /** Called for each full merge that has begun after {@link #start}. Returns true if it was the last. */
    boolean finishMerge() {
        if (needsPlainMerge) {
            needsPlainMerge = false;
            return false;
        }
        onDone.run();
        return true;
    }
}
