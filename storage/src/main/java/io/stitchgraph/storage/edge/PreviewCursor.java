package io.stitchgraph.storage.edge;

import org.jspecify.annotations.Nullable;

/**
 * Reads the edges of a snapshot that were written after a version, each with the rule of a {@link RemovalPreview} that takes it. No
 * removal may lie between the two versions. The work follows the blocks that have such a write.
 */
public final class PreviewCursor extends SnapshotCursor {
    /** After this many lookups in the older blocks, the filters of the files are worth their memory. */
    private static final int LOOKUPS_PER_FILTER_REQUEST = 1024;

    /** Tests a key on the cursor's thread. */
    public interface KeyPredicate {
        boolean testKey(byte[] array, int offset, int length);
    }

    private final EdgeSnapshot snapshot;
    private final EdgeSource source;
    private final RemovalPreview preview;
    private final long afterVersion;
    private final boolean skipsMatches;
    private @Nullable SourceSeeker seeker;
    private KeyPredicate mayHaveEarlierMatch = (_, _, _) -> true;
    private int lookupCount;
    private int match;
    private int earlierMatch;

    PreviewCursor(
            EdgeSnapshot snapshot,
            EdgeSource source,
            RemovalPreview preview,
            long afterVersion,
            boolean skipsMatches,
            int readAheadBytes) {
        super(snapshot, source, Integer.MIN_VALUE, Integer.MAX_VALUE, afterVersion + 1, readAheadBytes);
        this.snapshot = snapshot;
        this.source = source;
        this.preview = preview;
        this.afterVersion = afterVersion;
        this.skipsMatches = skipsMatches;
    }

    /** Saves lookups in the older blocks. predicate must accept the source of each edge that a rule takes at afterVersion. */
    public void setEarlierMatchSources(KeyPredicate predicate) {
        mayHaveEarlierMatch = predicate;
    }

    /** Returns the index of the rule that takes the edge out of the snapshot's version, or {@link RemovalPreview#NO_MATCH}. */
    public int getMatch() {
        return match;
    }

    /** Like {@link #getMatch}, for afterVersion. */
    public int getEarlierMatch() {
        return earlierMatch;
    }

    /** {@link #getVersion} is exact only for a match, because other entries are not looked up in the older blocks. */
    @Override
    long selectEntry(EdgeView entry) {
        if (!hasNewVersion(entry)) {
            return EdgeHistory.ABSENT;
        }
        match = RemovalPreview.NO_MATCH;
        earlierMatch = RemovalPreview.NO_MATCH;
        if (preview.mayMatch(entry)
                && (preview.mayMatchWriteAfter(afterVersion)
                        || mayHaveEarlierMatch.testKey(entry.array, entry.sourceOffset, entry.sourceLength))) {
            if (afterVersion > 0) {
                if (++lookupCount % LOOKUPS_PER_FILTER_REQUEST == 0) {
                    snapshot.requestEdgeFilters();
                }
                seeker = seeker == null ? new SourceSeeker(source) : seeker;
                seeker.addStoredVersions(entry);
                earlierMatch = preview.findMatch(entry, source.history(), afterVersion);
            }
            match = preview.findMatch(entry, source.history(), source.version());
        }
        return skipsMatches && match != RemovalPreview.NO_MATCH ? EdgeHistory.ABSENT : super.selectEntry(entry);
    }

    private boolean hasNewVersion(EdgeView entry) {
        for (int index = 0; index <= entry.laterCount; index++) {
            if (entry.getVersion(index) > afterVersion) {
                return entry.getVersion(index) <= source.version();
            }
        }
        return false;
    }
}
