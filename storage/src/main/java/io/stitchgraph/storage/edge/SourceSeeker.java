package io.stitchgraph.storage.edge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the entries of one source hash after another, in those runs that can have any. Used by one worker task. */
final class SourceSeeker {
    /** Bounds {@link #hasEntryAfter} where a hub has the same source hash. */
    private static final int MAX_EXAMINED_COUNT = 1024;

    private final EdgeSource source;
    private final List<Run> runs;
    private final @Nullable RunCursor[] cursors;
    private final boolean[] isCandidate;

    SourceSeeker(EdgeSource source) {
        this.source = source;
        runs = source.listRuns();
        cursors = new RunCursor[runs.size()];
        isCandidate = new boolean[runs.size()];
    }

    /** Returns the entries of bound's source hash from bound on, of which only those of keys are complete, or all without keys. */
    NodeCursor openNode(EdgeView bound, List<byte[]> keys) {
        // Nothing from before a node's removal counts, so the blocks of a removed hub are not read.
        long minVersion = keys.isEmpty() ? 0 : Long.MAX_VALUE;
        for (byte[] key : keys) {
            minVersion = Math.min(
                    minVersion, source.history().removals().findLastListing(key, 0, key.length, source.version()));
        }
        return new NodeCursor(source, this, bound, minVersion);
    }

    /** Returns the entries from bound on. Those of other source hashes, below minVersion or skipped by filter may be missing. */
    MergeIterator openEntries(EdgeView bound, long minVersion, @Nullable SkipFilter filter) {
        int sourceHash = EdgeView.getSourceHash(bound.sortKey);

        // No branch here depends on a filter, so their cache misses overlap.
        for (int index = 0; index < cursors.length; index++) {
            isCandidate[index] = runs.get(index).mayContainSource(sourceHash);
        }
        List<RunCursor> matches = new ArrayList<>();
        for (int index = 0; index < cursors.length; index++) {
            if (isCandidate[index]) {
                RunCursor cursor = openCursor(index);
                cursor.setMinVersion(minVersion);
                cursor.skipFilter = filter;
                if (cursor.seekEdge(bound, EdgeView.getMaxSortKey(sourceHash))) {
                    matches.add(cursor);
                }
            }
        }
        return new MergeIterator(matches);
    }

    /** Returns false only if sourceHash has no entry with a version above version, and at most that of the read. */
    boolean hasEntryAfter(int sourceHash, long version) {
        EdgeView bound = EdgeView.createLowerBound(sourceHash);
        int remainingCount = MAX_EXAMINED_COUNT;
        for (int index = 0; index < cursors.length; index++) {
            if (runs.get(index).mayContainSource(sourceHash)) {
                RunCursor cursor = openCursor(index);
                cursor.setMinVersion(version + 1);
                boolean hasEntry = cursor.seekEdge(bound, EdgeView.getMaxSortKey(sourceHash));
                while (hasEntry && EdgeView.getSourceHash(cursor.sortKey) == sourceHash) {
                    if (cursor.getVersion(cursor.laterCount) > version || --remainingCount == 0) {
                        return true;
                    }
                    hasEntry = cursor.advanceEdge();
                }
            }
        }
        return false;
    }

    /** Adds to entry the versions that any run has of its edge. */
    void addStoredVersions(EdgeView entry) {
        for (int index = 0; index < cursors.length; index++) {
            if (runs.get(index).mayContainEdge(entry.sortKey)) {
                RunCursor cursor = openCursor(index);
                if (cursor.findEdge(entry)) {
                    for (int position = 0; position <= cursor.laterCount; position++) {
                        entry.addVersion(cursor.getVersion(position));
                    }
                }
            }
        }
    }

    private RunCursor openCursor(int index) {
        RunCursor cursor = cursors[index];
        if (cursor == null) {
            cursor = runs.get(index).openCursor(0, source.version());
            cursors[index] = cursor;
        }
        cursor.skipFilter = null;
        return cursor;
    }
}
