package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Checks, as answers arrive, that their versions are as new as promised. All times are true times. */
final class VersionTracker {
    private final NavigableMap<Long, Long> acknowledgedVersions = new TreeMap<>();
    private final NavigableMap<Long, Long> observedVersions = new TreeMap<>();

    /** From the first to the last observed version of each range that no gap interrupts. */
    private final NavigableMap<Long, Long> readableRanges = new TreeMap<>(Map.of(0L, 0L));

    /** The oldest version of the retentions that a client has seen done, by that time. */
    private final NavigableMap<Long, Long> expiredVersions = new TreeMap<>();

    /** The lowest version of the edge writes that began at each time. */
    private final NavigableMap<Long, Long> writeVersions = new TreeMap<>();

    private long requestedOldestVersion;
    private LongSupplier scheduledOldestVersion = () -> 0;

    /** Returns the highest oldest version that any retention may have set. */
    long getRequestedOldestVersion() {
        recordRetentionRequest(scheduledOldestVersion.getAsLong());
        return requestedOldestVersion;
    }

    /** Also counts the retentions that the root starts itself, whose highest oldest version oldestVersion supplies. */
    void followOldestVersion(LongSupplier oldestVersion) {
        scheduledOldestVersion = oldestVersion;
    }

    void recordRetentionRequest(long oldestVersion) {
        requestedOldestVersion = Math.max(requestedOldestVersion, oldestVersion);
    }

    void recordRetentionEnd(long timeNanos, long oldestVersion) {
        recordVersion(expiredVersions, timeNanos, oldestVersion);
    }

    /** Returns false if version may be above the newest or inside a gap. */
    boolean isReadable(long version) {
        return version <= readableRanges.floorEntry(version).getValue();
    }

    /** Returns, for each gap that answers have shown, the highest version below it that an answer has named. */
    List<Long> listVersionsBeforeGaps() {
        return List.copyOf(readableRanges.headMap(readableRanges.lastKey()).values());
    }

    /** Returns, for each gap after the one that begins the cluster, when an answer first named a version above it. */
    List<Long> listGapTimes() {
        return readableRanges.tailMap(0L, false).keySet().stream()
                .skip(1)
                .map(firstVersion -> observedVersions.entrySet().stream()
                        .filter(entry -> entry.getValue() >= firstVersion)
                        .findFirst()
                        .orElseThrow()
                        .getKey())
                .toList();
    }

    /** Returns a version that is outside every gap: more often one near the newest than an old one. */
    long drawReadableVersion(SplittableRandom random) {
        long versionCount = readableRanges.entrySet().stream()
                .mapToLong(range -> range.getValue() - range.getKey() + 1)
                .sum();
        long age = Draws.drawLogUniform(random, 1, Math.toIntExact(versionCount)) - 1L;
        Map.Entry<Long, Long> range = readableRanges.lastEntry();
        while (range.getValue() - age < range.getKey()) {
            age -= range.getValue() - range.getKey() + 1;
            range = readableRanges.lowerEntry(range.getKey());
        }
        return range.getValue() - age;
    }

    /** Returns the highest version of a write that was acknowledged before timeNanos. */
    long getAcknowledgedVersion(long timeNanos) {
        return getVersionBefore(acknowledgedVersions, timeNanos);
    }

    /** Returns the highest version that a client received before timeNanos. */
    long getObservedVersion(long timeNanos) {
        return getVersionBefore(observedVersions, timeNanos);
    }

    /** Returns the lowest version of an acknowledged edge write that began after timeNanos, or Long.MAX_VALUE. */
    long findMinWriteVersion(long timeNanos) {
        return writeVersions.tailMap(timeNanos, false).values().stream().reduce(Long.MAX_VALUE, Math::min);
    }

    /** Unlike a ban or an operation, an edge write gets a version that is committed after its start, unless blocks skip all of it. */
    void recordEdgeWrite(long startNanos, long version) {
        writeVersions.merge(startNanos, version, Math::min);
    }

    void recordWrite(String origin, long startNanos, long endNanos, long version) {
        checkIncludesWrites(origin, version, startNanos);
        recordVersion(acknowledgedVersions, endNanos, version);
        observeVersion(endNanos, version);
    }

    void recordRead(String origin, long startNanos, long endNanos, ReadMode mode, ReadStamp stamp) {
        checkThat(
                stamp.version() >= getVersionBefore(expiredVersions, startNanos),
                "%s has %s, which a retention had deleted before it began",
                origin,
                stamp);
        long lagMillis = stamp.lagMillis();
        switch (mode) {
            case ReadMode.Fresh _ -> {
                checkThat(lagMillis == 0, "%s is fresh but has %s", origin, stamp);
                checkIncludesWrites(origin, stamp.version(), startNanos);
            }
            case ReadMode.Stale stale -> {
                checkThat(lagMillis >= 0 && lagMillis <= stale.maxLagMillis(), "%s exceeds its lag: %s", origin, stamp);
                // A lag of 0 marks a fresh answer. Any other lag was measured on a clock that may run slow.
                long lagNanos = (long) (lagMillis * 1e6 / GraphCluster.MIN_CLOCK_RATE);
                checkIncludesWrites(origin, stamp.version(), lagMillis == 0 ? startNanos : endNanos - lagNanos);
            }
            case ReadMode.Pinned pinned ->
                checkThat(
                        stamp.equals(new ReadStamp(pinned.version(), ReadStamp.NO_LAG)),
                        "%s is pinned but has %s",
                        origin,
                        stamp);
        }
        observeVersion(endNanos, stamp.version());
    }

    private void observeVersion(long timeNanos, long version) {
        recordVersion(observedVersions, timeNanos, version);
        Map.Entry<Long, Long> range = readableRanges.floorEntry(version);
        Long nextStart = readableRanges.higherKey(version);
        if (version - range.getValue() < VersionGap.MIN_DISTANCE) {
            readableRanges.merge(range.getKey(), version, Math::max);
        } else if (nextStart != null && nextStart - version < VersionGap.MIN_DISTANCE) {
            readableRanges.put(version, readableRanges.remove(nextStart));
        } else {
            readableRanges.put(version, version);
        }
    }

    private void checkIncludesWrites(String origin, long version, long timeNanos) {
        long minVersion = getAcknowledgedVersion(timeNanos);
        checkThat(
                version >= minVersion, "%s has version=%d, below acknowledged version=%d", origin, version, minVersion);
    }

    private static void recordVersion(NavigableMap<Long, Long> versions, long timeNanos, long version) {
        if (version > getVersionBefore(versions, Long.MAX_VALUE)) {
            versions.put(timeNanos, version);
        }
    }

    private static long getVersionBefore(NavigableMap<Long, Long> versions, long timeNanos) {
        Map.Entry<Long, Long> entry = versions.lowerEntry(timeNanos);
        return entry == null ? 0 : entry.getValue();
    }
}
