package io.stitchgraph.protocol.metadata;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Platform;

/**
 * A range of version numbers that the root skips, so that no version number or component id of a lost history is used
 * again. journal/version-gaps.md has the design.
 *
 * @param lastReadableVersion the versions between this and nextVersion, both excluded, cannot be read
 */
public record VersionGap(long lastReadableVersion, long nextVersion) {
    /** Each gap raises the version by at least this much. */
    public static final long MIN_DISTANCE = 1L << 22;

    /** The lastReadableVersion of a gap that leaves every earlier version readable. */
    public static final long NOTHING_LOST = Long.MAX_VALUE;

    /** 2020-01-01T00:00:00Z. */
    private static final long CLOCK_ORIGIN_MILLIS = 1_577_836_800_000L;

    /** Far more than the root can commit, so the clock is ahead of every history. */
    private static final long VERSIONS_PER_MILLISECOND = 2048;

    /** The year 2089. It leaves half of the versions below 2^53 to gaps without a usable clock. */
    private static final long MAX_CLOCK_VERSION = 1L << 52;

    private static final long MAX_CLOCK_LAG = 600_000 * VERSIONS_PER_MILLISECOND;

    /** Without a usable clock a gap skips this many versions, two years' worth, and a random part of 16 times that. */
    private static final long BLIND_DISTANCE = 1L << 36;

    /** Chooses nextVersion by the wall clock, so that gaps take no more of the range however many there are. */
    public static VersionGap createAfter(long lastReadableVersion, long version, Platform platform) {
        long clockVersion = (platform.epochMillis().getAsLong() - CLOCK_ORIGIN_MILLIS) * VERSIONS_PER_MILLISECOND;
        long nextVersion;
        if (clockVersion <= Math.max(BLIND_DISTANCE, version - MAX_CLOCK_LAG) || clockVersion >= MAX_CLOCK_VERSION) {
            nextVersion = version + platform.random().nextLong(BLIND_DISTANCE, 16 * BLIND_DISTANCE);
        } else if (clockVersion >= version + MIN_DISTANCE) {
            // A history that stays behind the clock is below every later gap, however soon that follows.
            nextVersion = clockVersion + platform.random().nextLong(VERSIONS_PER_MILLISECOND);
        } else {
            nextVersion = version + platform.random().nextLong(MIN_DISTANCE, 2 * MIN_DISTANCE);
        }
        return new VersionGap(lastReadableVersion, nextVersion);
    }

    /** Returns the gap that results at version, which may be later than the one it was created at. */
    public VersionGap resolveAt(long version) {
        return new VersionGap(Math.min(lastReadableVersion, version), Math.max(nextVersion, version + MIN_DISTANCE));
    }

    public static VersionGap decode(ByteReader reader) {
        return new VersionGap(reader.readVarint(), reader.readVarint());
    }

    public boolean contains(long version) {
        return version > lastReadableVersion && version < nextVersion;
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(lastReadableVersion).writeVarint(nextVersion);
    }
}
