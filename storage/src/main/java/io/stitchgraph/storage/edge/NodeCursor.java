package io.stitchgraph.storage.edge;

import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of one source hash, with their first versions. A removal changes no entry, so a former hub can have
 * millions of hidden ones around a few edges. Once most of its entries are hidden, the cursor skips whole blocks with a {@link
 * SkipFilter}, and adds what it still had to examine to the {@link HiddenRanges}. Used by one worker task.
 */
final class NodeCursor {
    /** Skipping makes each present edge cost a search of every run, so it needs this many hidden entries for each. */
    private static final int HIDDEN_ENTRIES_PER_EDGE = 8;

    private final EdgeSource source;
    private final SourceSeeker seeker;
    private final int sourceHash;
    private final long minVersion;
    private MergeIterator entries;
    private @Nullable SkipFilter filter;
    private @Nullable SourceSeeker unfilteredSeeker;
    private boolean hasSearchedFilter;
    private long firstVersion;
    private long hiddenCount;
    private long presentCount;

    // The entries since the last present edge.
    private long rangeAfterKey;
    private long rangeEntryCount;
    private long lastSortKey;

    /** The versions below minVersion may be missing. seeker must open no other entries until this cursor has ended. */
    NodeCursor(EdgeSource source, SourceSeeker seeker, EdgeView start, long minVersion) {
        this.source = source;
        this.seeker = seeker;
        this.minVersion = minVersion;
        sourceHash = EdgeView.getSourceHash(start.sortKey);
        rangeAfterKey = start.sortKey;
        entries = seeker.openEntries(start, minVersion, null);
    }

    /** Returns a view that is valid until the next call, or null at the end. It omits only entries of absent edges. */
    @Nullable
    EdgeView readNextEntry() {
        EdgeView entry = entries.readNextEdge();
        if (entry == null || EdgeView.getSourceHash(entry.sortKey) != sourceHash) {
            endRange(EdgeView.getMaxSortKey(sourceHash));
            return null;
        }
        lastSortKey = entry.sortKey;
        firstVersion = findFirstVersion(entry);
        if (firstVersion != EdgeHistory.ABSENT) {
            presentCount++;
            endRange(entry.sortKey);
        } else if (entry.version < source.history().removals().getLastVersion() && entry.version <= source.version()) {
            rangeEntryCount++;
            if (++hiddenCount
                            >= Math.max(
                                    source.hiddenRanges().getBlockEntryCount(), HIDDEN_ENTRIES_PER_EDGE * presentCount)
                    && !hasSearchedFilter) {
                hasSearchedFilter = true;
                filter = SkipFilter.createFor(entry, source, minVersion);
                if (filter != null) {
                    entries = seeker.openEntries(Positions.copyPosition(entry), minVersion, filter);
                    return readNextEntry();
                }
            }
        }
        return entry;
    }

    /** Returns the first version of the last entry's edge, or {@link EdgeHistory#ABSENT}. */
    long getFirstVersion() {
        return firstVersion;
    }

    /** Lets later reads skip the hidden entries that this one has passed. Call it when a read stops before the end. */
    void saveProgress() {
        endRange(lastSortKey);
    }

    private long findFirstVersion(EdgeView entry) {
        if (filter != null) {
            if (filter.findResumeKey(entry.sortKey, entry.version, entry.getVersion(entry.laterCount))
                    > entry.sortKey) {
                return EdgeHistory.ABSENT;
            }
            if (unfilteredSeeker == null) {
                unfilteredSeeker = new SourceSeeker(source);
            }
            unfilteredSeeker.addStoredVersions(entry);
        }
        return source.findFirstVersion(entry);
    }

    /** What is absent at the read's version has been absent since the last removal before it. */
    private void endRange(long beforeKey) {
        if (rangeEntryCount >= 2L * source.hiddenRanges().getBlockEntryCount()) {
            long removalVersion = source.history().removals().findLastVersion(source.version());
            source.hiddenRanges()
                    .addRange(new HiddenRanges.Range(
                            rangeAfterKey, beforeKey, removalVersion, minVersion, rangeEntryCount));
        }
        rangeAfterKey = beforeKey;
        rangeEntryCount = 0;
    }
}
