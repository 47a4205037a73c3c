package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.ArrayList;
import java.util.List;

/**
 * What one read sees: the chunks and run files of one moment, which it must use in the worker task that was submitted at
 * that moment, or pin.
 */
record EdgeSource(
        List<Chunk.View> chunks,
        List<FileRun> files,
        EdgeHistory history,
        HiddenRanges hiddenRanges,
        long version,
        Partitioner partitioner) {
    EdgeSource withVersion(long newVersion) {
        return new EdgeSource(chunks, files, history, hiddenRanges, newVersion, partitioner);
    }

    /** Sorts the chunks that are not sorted yet. */
    List<Run> listRuns() {
        List<Run> runs = new ArrayList<>(files);
        chunks.forEach(chunk -> chunk.addRuns(partitioner, runs));
        return runs;
    }

    /** Returns the forward entries from start, among which are some reverse entries and some of later versions. */
    MergeIterator openForwardEntries(EdgeView start, int readAheadBytes) {
        return openForwardEntries(start, 0, readAheadBytes);
    }

    /** Like {@link #openForwardEntries(EdgeView, int)}, but the versions below minVersion may be missing. */
    MergeIterator openForwardEntries(EdgeView start, long minVersion, int readAheadBytes) {
        List<RunCursor> cursors = listRuns().stream()
                .map(run -> run.openCursor(readAheadBytes, version))
                .toList();
        cursors.forEach(RunCursor::skipReverseEntries);
        cursors.forEach(cursor -> cursor.setMinVersion(minVersion));
        return MergeIterator.openCursors(cursors, start);
    }

    /** Returns the first version of entry's edge, or {@link EdgeHistory#ABSENT}. */
    long findFirstVersion(EdgeView entry) {
        return history.findFirstVersion(entry, version);
    }
}
