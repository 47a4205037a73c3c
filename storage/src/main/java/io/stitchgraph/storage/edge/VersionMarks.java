package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The versions with a special meaning that a store has learned of. The arrays are ascending, and are never modified.
 *
 * @param lastRemovalVersion the highest version of a removal, whose rules the store may not have yet, or 0
 * @param periodVersions the first versions of periods. The start of a period in which the store has no entry may be missing.
 * @param loadVersions the versions of bulk loads, which hold no other write
 * @param expiryPeriodVersion the start of the last period during which an expiry has run, or 0
 */
record VersionMarks(long lastRemovalVersion, long[] periodVersions, long[] loadVersions, long expiryPeriodVersion) {
    static final VersionMarks EMPTY = new VersionMarks(0, LongArrays.EMPTY_ARRAY, LongArrays.EMPTY_ARRAY, 0);

    static VersionMarks decode(ByteReader reader) {
        return new VersionMarks(
                reader.readVarint(), decodeVersions(reader), decodeVersions(reader), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(lastRemovalVersion);
        for (long[] versions : List.of(periodVersions, loadVersions)) {
            writer.writeVarint(versions.length);
            Arrays.stream(versions).forEach(writer::writeVarint);
        }
        writer.writeVarint(expiryPeriodVersion);
    }

    VersionMarks withRemoval(long version) {
        return version <= lastRemovalVersion
                ? this
                : new VersionMarks(version, periodVersions, loadVersions, expiryPeriodVersion);
    }

    VersionMarks withPeriod(long version) {
        return findPeriodVersion(version) == version
                ? this
                : mergeWith(new VersionMarks(0, new long[] {version}, LongArrays.EMPTY_ARRAY, 0));
    }

    VersionMarks withExpiry(long periodVersion) {
        return periodVersion <= expiryPeriodVersion
                ? this
                : new VersionMarks(lastRemovalVersion, periodVersions, loadVersions, periodVersion);
    }

    VersionMarks withLoad(long version) {
        return mergeWith(new VersionMarks(0, LongArrays.EMPTY_ARRAY, new long[] {version}, 0));
    }

    /** A merge rounds versions down to the start of their period, so that start must not pass for a load. */
    VersionMarks mergeWith(VersionMarks other) {
        var merged = new VersionMarks(
                Math.max(lastRemovalVersion, other.lastRemovalVersion),
                mergeVersions(periodVersions, other.periodVersions),
                mergeVersions(loadVersions, other.loadVersions),
                Math.max(expiryPeriodVersion, other.expiryPeriodVersion));
        for (long version : merged.periodVersions) {
            if (merged.isLoad(version)) {
                throw new IllegalStateException("a period starts at version=" + version + ", which is that of a load");
            }
        }
        return merged;
    }

    boolean isLoad(long version) {
        return Arrays.binarySearch(loadVersions, version) >= 0;
    }

    /** Returns false if an expiry may still look for the writes since a version below this one. No period starts while an expiry runs. */
    boolean isSettled(long version) {
        return expiryPeriodVersion == 0
                || version < expiryPeriodVersion
                || findPeriodVersion(Long.MAX_VALUE) > expiryPeriodVersion;
    }

    /** Returns the last start of a period that does not exceed version, or 0. */
    long findPeriodVersion(long version) {
        int match = Arrays.binarySearch(periodVersions, version);
        int index = match >= 0 ? match : -match - 2;
        return index < 0 ? 0 : periodVersions[index];
    }

    private static long[] decodeVersions(ByteReader reader) {
        var versions = new long[reader.readLength()];
        Arrays.setAll(versions, _ -> reader.readVarint());
        return versions;
    }

    private static long[] mergeVersions(long[] first, long[] second) {
        return LongStream.concat(Arrays.stream(first), Arrays.stream(second))
                .sorted()
                .distinct()
                .toArray();
    }
}
