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
 */
record VersionMarks(long lastRemovalVersion, long[] periodVersions, long[] loadVersions) {
    static final VersionMarks EMPTY = new VersionMarks(0, LongArrays.EMPTY_ARRAY, LongArrays.EMPTY_ARRAY);

    static VersionMarks decode(ByteReader reader) {
        return new VersionMarks(reader.readVarint(), decodeVersions(reader), decodeVersions(reader));
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(lastRemovalVersion);
        for (long[] versions : List.of(periodVersions, loadVersions)) {
            writer.writeVarint(versions.length);
            Arrays.stream(versions).forEach(writer::writeVarint);
        }
    }

    VersionMarks withRemoval(long version) {
        return version <= lastRemovalVersion ? this : new VersionMarks(version, periodVersions, loadVersions);
    }

    VersionMarks withPeriod(long version) {
        return findPeriodVersion(version) == version
                ? this
                : mergeWith(new VersionMarks(0, new long[] {version}, LongArrays.EMPTY_ARRAY));
    }

    VersionMarks withLoad(long version) {
        return mergeWith(new VersionMarks(0, LongArrays.EMPTY_ARRAY, new long[] {version}));
    }

    /** A merge rounds versions down to the start of their period, so that start must not pass for a load. */
    VersionMarks mergeWith(VersionMarks other) {
        var merged = new VersionMarks(
                Math.max(lastRemovalVersion, other.lastRemovalVersion),
                mergeVersions(periodVersions, other.periodVersions),
                mergeVersions(loadVersions, other.loadVersions));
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
