package io.stitchgraph.storage.edge;

import org.jspecify.annotations.Nullable;

/**
 * Reads the edges of a snapshot that were written after a version, each with the rule of a {@link RemovalPreview} that takes it. No
 * removal may lie between the two versions. The work follows the blocks that have such a write.
 */
public final class PreviewCursor extends SnapshotCursor {
    private final EdgeSource source;
    private final RemovalPreview preview;
    private final long afterVersion;
    private final boolean skipsMatches;
    private @Nullable SourceSeeker seeker;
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
        this.source = source;
        this.preview = preview;
        this.afterVersion = afterVersion;
        this.skipsMatches = skipsMatches;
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
        if (preview.mayMatch(entry)) {
            if (afterVersion > 0) {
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
