package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the versions of an entry their meaning. An edge is present from a write until a removal matches it, so
 * its presence and its first version follow from its versions and the removals. Immutable.
 *
 * <p>A version is <em>redundant</em> if dropping it changes no read at any version, whichever further versions other runs
 * hold and whichever removals follow. A <em>write</em> here is a version that is not a load's, and so cannot be undone.
 * A version is redundant if an earlier write keeps the edge present at least until
 *
 * <ul>
 *   <li>that version, if it is a write in the same period, or
 *   <li>a later write that is {@linkplain VersionMarks#isSettled settled}.
 * </ul>
 *
 * A load brings no marks, so the store may not know its period.
 * So any subset of the runs can be merged, and a removal costs space only for the edges that it may match.
 */
record EdgeHistory(VersionMarks marks, RemovalIndex removals, Retention retention) {
    static final long ABSENT = -1;

    EdgeHistory(VersionMarks marks, RemovalIndex removals) {
        this(marks, removals, Retention.NONE);
    }

    /**
     * Drops the versions of storedEntry that no read at oldestVersion or later sees, and returns false if none is left.
     * storedEntry must have all of its edge's versions up to oldestVersion.
     */
    boolean dropHiddenVersions(EdgeView storedEntry, long oldestVersion) {
        EdgeView entry = omitExcludedVersions(storedEntry);
        int start = entry == null ? 0 : findFirstIndex(entry, oldestVersion);
        if (entry == null || start > entry.laterCount) {
            return false;
        }
        int laterCount = entry.laterCount - start;
        storedEntry.version = entry.getVersion(start);
        System.arraycopy(entry.laterVersions, start, storedEntry.laterVersions, 0, laterCount);
        storedEntry.laterCount = laterCount;
        return true;
    }

    /** Returns the first version since the edge of entry was last absent, or {@link #ABSENT} if readVersion lacks it. */
    long findFirstVersion(EdgeView storedEntry, long readVersion) {
        EdgeView entry = omitExcludedVersions(storedEntry);
        if (entry == null) {
            return ABSENT;
        }
        int start = findFirstIndex(entry, readVersion);
        return start <= entry.laterCount && entry.getVersion(start) <= readVersion ? entry.getVersion(start) : ABSENT;
    }

    /** Returns whether a removal just after readVersion would take the edge of entry with rule, which lists neither edges nor nodes. */
    boolean isMatchedNext(EdgeView storedEntry, long readVersion, RemovalRule rule) {
        EdgeView entry = omitExcludedVersions(storedEntry);
        if (entry == null) {
            return false;
        }
        int start = findFirstIndex(entry, readVersion);
        int end = countVersionsBefore(entry, start, readVersion + 1);
        return start < end && isMatch(new RemovalIndex.VersionRule(readVersion, rule), entry, start, end);
    }

    /**
     * Returns entry without the versions of the loads that exclude it, or null if it has no other. Merges can ignore exclusions,
     * because a load's version makes no other version redundant.
     */
    private @Nullable EdgeView omitExcludedVersions(EdgeView entry) {
        if (!removals.hasExclusions() || countExcludedVersions(entry) == 0) {
            return entry;
        }
        long[] versions = IntStream.rangeClosed(0, entry.laterCount)
                .mapToLong(entry::getVersion)
                .filter(version -> !isExcluded(entry, version))
                .toArray();
        if (versions.length == 0) {
            return null;
        }
        var record = new ByteWriter();
        entry.writeRecord(record);
        var copy = new EdgeView();
        copy.parseRecord(new ByteReader(record.toByteArray()));
        copy.sortKey = entry.sortKey;
        copy.version = versions[0];
        Arrays.stream(versions).forEach(copy::addVersion);
        return copy;
    }

    private int countExcludedVersions(EdgeView entry) {
        int count = 0;
        for (int index = 0; index <= entry.laterCount; index++) {
            count += isExcluded(entry, entry.getVersion(index)) ? 1 : 0;
        }
        return count;
    }

    private boolean isExcluded(EdgeView entry, long version) {
        return marks.isLoad(version) && removals.isExcluded(entry, version);
    }

    /** Returns the index of the first version of entry that no removal up to readVersion hides. */
    private int findFirstIndex(EdgeView entry, long readVersion) {
        int start = 0;
        if (entry.version < removals.getLastVersion()) {
            start = countVersionsBefore(entry, 0, removals.findLastListing(entry, readVersion));
            List<RemovalIndex.VersionRule> rules = removals.listVersionRules();
            int end = start;
            int index = removals.countVersionRules(entry.version);
            while (index < rules.size() && rules.get(index).version() <= readVersion && start <= entry.laterCount) {
                end = countVersionsBefore(entry, end, rules.get(index).version());
                if (start == end) {
                    // The edge is absent until its next version.
                    index = removals.countVersionRules(entry.getVersion(start));
                } else if (isMatch(rules.get(index++), entry, start, end)) {
                    start = end;
                }
            }
        }
        return start;
    }

    /** Returns whether adding version to storedEntry would be redundant. */
    boolean isRepeat(EdgeView storedEntry, long version) {
        for (int index = storedEntry.laterCount; index >= 0; index--) {
            long storedVersion = storedEntry.getVersion(index);
            if (storedVersion == version) {
                return true;
            }
            if (storedVersion < version && !marks.isLoad(storedVersion)) {
                return marks.findPeriodVersion(version) <= storedVersion
                        && staysPresent(storedEntry, storedVersion, version);
            }
        }
        return false;
    }

    /**
     * Drops the redundant versions of entry. A settled write that only renews the edge for an expiry becomes the start of its
     * period, which a block stores once for all of its entries.
     */
    void compactVersions(EdgeView entry) {
        long lastWrite = marks.isLoad(entry.version) ? ABSENT : entry.version;
        int keptCount = 0;
        for (int index = 0; index < entry.laterCount; index++) {
            long version = entry.laterVersions[index];
            boolean isWrite = !marks.isLoad(version);
            if (lastWrite != ABSENT && staysPresent(entry, lastWrite, version)) {
                long periodVersion = marks.findPeriodVersion(version);
                long nextWrite = findNextWrite(entry, index + 1);
                if ((isWrite && periodVersion <= lastWrite)
                        || (nextWrite != ABSENT
                                && marks.isSettled(nextWrite)
                                && staysPresent(entry, lastWrite, nextWrite))) {
                    continue;
                }
                // The order must stay ascending after a load in the same period.
                if (isWrite
                        && marks.isSettled(version)
                        && (keptCount == 0 || entry.laterVersions[keptCount - 1] < periodVersion)) {
                    version = periodVersion;
                }
            }
            entry.laterVersions[keptCount++] = version;
            lastWrite = isWrite ? version : lastWrite;
        }
        entry.laterCount = keptCount;
    }

    /** Returns whether the write at writeVersion alone proves that no removal up to endVersion matches entry's edge. */
    private boolean staysPresent(EdgeView entry, long writeVersion, long endVersion) {
        if (writeVersion >= marks.lastRemovalVersion()) {
            return true;
        }
        boolean mayLackRules =
                removals.getLastVersion() < marks.lastRemovalVersion() && endVersion > removals.getLastVersion();
        if (mayLackRules || removals.findLastListing(entry, endVersion) > writeVersion) {
            return false;
        }
        List<RemovalIndex.VersionRule> rules = removals.listVersionRules();
        for (int index = removals.countVersionRules(writeVersion);
                index < rules.size() && rules.get(index).version() <= endVersion;
                index++) {
            if (mayMatch(rules.get(index).rule(), writeVersion)) {
                return false;
            }
        }
        return true;
    }

    /** Another run may have an earlier version of the edge, so its first version is only known not to exceed writeVersion. */
    private static boolean mayMatch(RemovalRule rule, long writeVersion) {
        return switch (rule) {
            case RemovalRule.VersionRange range -> writeVersion >= range.fromVersion();
            case RemovalRule.Expiry expiry -> writeVersion < expiry.periodVersion();
            default -> false;
        };
    }

    /** The versions of entry from index start to before end are those since its edge was last absent. */
    private boolean isMatch(RemovalIndex.VersionRule rule, EdgeView entry, int start, int end) {
        if (rule.rule() instanceof RemovalRule.VersionRange(long fromVersion, long toVersion)) {
            return entry.getVersion(start) >= fromVersion && entry.getVersion(start) <= toVersion;
        }
        int last = end - 1;
        while (last >= start && isUndone(entry.getVersion(last), rule)) {
            last--;
        }
        return last < start
                || (rule.rule() instanceof RemovalRule.Expiry(long periodVersion)
                        && entry.getVersion(last) < periodVersion);
    }

    private boolean isUndone(long version, RemovalIndex.VersionRule rule) {
        return removals.isUndone(version, rule.version())
                || (rule.rule() instanceof RemovalRule.Load(long loadVersion) && loadVersion == version);
    }

    private long findNextWrite(EdgeView entry, int startIndex) {
        for (int index = startIndex; index < entry.laterCount; index++) {
            if (!marks.isLoad(entry.laterVersions[index])) {
                return entry.laterVersions[index];
            }
        }
        return ABSENT;
    }

    /** Returns at least minCount. */
    private static int countVersionsBefore(EdgeView entry, int minCount, long version) {
        int count = minCount;
        while (count <= entry.laterCount && entry.getVersion(count) < version) {
            count++;
        }
        return count;
    }
}
