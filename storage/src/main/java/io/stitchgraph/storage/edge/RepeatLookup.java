package io.stitchgraph.storage.edge;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether run files already have everything that an entry would add. It may miss a repeat, which only costs its
 * writing. It blocks, is used by one worker task, and is fastest for entries in sorted order.
 */
final class RepeatLookup {
    private final FileRun[] largestFirst;
    private final @Nullable RunCursor[] cursors;
    private final EdgeHistory history;

    RepeatLookup(List<FileRun> runs, EdgeHistory history) {
        this.history = history;
        largestFirst = runs.toArray(FileRun[]::new);
        Arrays.sort(largestFirst, Comparator.comparingLong(run -> -run.fileBytes));
        cursors = new RunCursor[largestFirst.length];
    }

    /**
     * Returns, for each of the ascending sortKeys, a bit for each of the 64 largest runs whose filter accepts it. Without
     * filters in memory, only the largest run is worth a block read.
     */
    long[] findCandidateRuns(long[] sortKeys) {
        var runBits = new long[sortKeys.length];
        for (int index = 0; index < Math.min(cursors.length, Long.SIZE); index++) {
            largestFirst[index].flagEdges(sortKeys, runBits, 1L << index, /* flagsUnfiltered= */ index == 0);
        }
        return runBits;
    }

    /** @param candidateRuns from {@link #findCandidateRuns} */
    boolean isRepeat(EdgeView entry, long candidateRuns) {
        for (long runBits = candidateRuns; runBits != 0; runBits &= runBits - 1) {
            RunCursor cursor = openCursor(Long.numberOfTrailingZeros(runBits));
            if (cursor.findEdge(entry) && hasVersions(cursor, entry)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasVersions(EdgeView storedEntry, EdgeView entry) {
        for (int index = 0; index <= entry.laterCount; index++) {
            if (!history.isRepeat(storedEntry, entry.getVersion(index))) {
                return false;
            }
        }
        return true;
    }

    private RunCursor openCursor(int index) {
        RunCursor cursor = cursors[index];
        if (cursor == null) {
            cursor = largestFirst[index].openCursor(0, Long.MAX_VALUE);
            cursors[index] = cursor;
        }
        return cursor;
    }
}
