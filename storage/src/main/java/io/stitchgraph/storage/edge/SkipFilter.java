package io.stitchgraph.storage.edge;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a read which entries it need not see in order to find every present edge. Each such edge has a version since it
 * was last absent that is outside the excluded versions, and after the removal of any {@link HiddenRanges.Range} around it.
 * The skipped entries may still have its other versions.
 *
 * <p>Only one rule supplies the excluded versions, because two rules may each be satisfied by a different version of an edge.
 */
record SkipFilter(long minExcludedVersion, long maxExcludedVersion, NavigableMap<Long, HiddenRanges.Range> ranges) {
    /** The highest version of a block from before release 0.6.0. No removal lies between its versions. */
    static final long UNKNOWN_VERSION = Long.MAX_VALUE;

    /** Excludes the versions of the last rule that alone explains why hiddenEntry is absent, if there is one. Returns null if nothing can be skipped. */
    static @Nullable SkipFilter createFor(EdgeView hiddenEntry, EdgeSource source, long minVersion) {
        NavigableMap<Long, HiddenRanges.Range> ranges = source.hiddenRanges()
                .selectRanges(EdgeView.getSourceHash(hiddenEntry.sortKey), source.version(), minVersion);
        for (RemovalIndex.VersionRule rule :
                source.history().removals().listVersionRules().reversed()) {
            long lastVersion = rule.version() - 1;
            SkipFilter filter = switch (rule.rule()) {
                case RemovalRule.Load(long load) -> new SkipFilter(load, Math.min(load, lastVersion), ranges);
                case RemovalRule.Expiry(long period) -> new SkipFilter(0, Math.min(period - 1, lastVersion), ranges);
                case RemovalRule.VersionRange(long from, long to) ->
                    new SkipFilter(from, Math.min(to, lastVersion), ranges);
                default -> throw new IllegalStateException("rule=" + rule + " selects no versions");
            };
            if (rule.version() <= source.version()
                    && filter.excludesVersions(hiddenEntry.version, hiddenEntry.getVersion(hiddenEntry.laterCount))) {
                return filter;
            }
        }
        return ranges.isEmpty() ? null : new SkipFilter(1, 0, ranges);
    }

    /** Returns the sort key from which entries with versions in the given bounds must be read again, at least sortKey. */
    long findResumeKey(long sortKey, long minVersion, long maxVersion) {
        if (excludesVersions(minVersion, maxVersion)) {
            return Long.MAX_VALUE;
        }
        Map.Entry<Long, HiddenRanges.Range> lower = ranges.lowerEntry(sortKey);
        return lower != null
                        && (maxVersion == UNKNOWN_VERSION ? minVersion : maxVersion)
                                <= lower.getValue().removalVersion()
                ? Math.max(sortKey, lower.getValue().beforeKey())
                : sortKey;
    }

    private boolean excludesVersions(long minVersion, long maxVersion) {
        return minVersion >= minExcludedVersion && maxVersion <= maxExcludedVersion;
    }
}
