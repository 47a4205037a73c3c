package io.stitchgraph.importer.write;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the cluster has lost writes that it acknowledged to this run, as in a restore of its disks. A recovery
 * continues at least 2^22 above the lost versions, so the highest version in each range of that size shows every loss.
 * Thread-safe.
 */
final class AcknowledgedVersions {
    private static final int RANGE_BIT_COUNT = 22;

    private final ConcurrentSkipListMap<Long, Long> maxVersionsByRange = new ConcurrentSkipListMap<>();
    private final LongPredicate hasWrites;
    private final Runnable onLoss;

    /** @param hasWrites asks the cluster whether it has the writes up to a version */
    AcknowledgedVersions(LongPredicate hasWrites, Runnable onLoss) {
        this.onLoss = onLoss;
        this.hasWrites = hasWrites;
    }

    void addVersion(long version) {
        if (version > 0) {
            maxVersionsByRange.merge(version >>> RANGE_BIT_COUNT, version, Math::max);
        }
    }

    /** Returns the one version by which a resumed run can verify all writes so far, or null if it would need several. */
    @Nullable
    Long findOnlyVersion() {
        List<Long> versions = List.copyOf(maxVersionsByRange.values());
        return versions.size() == 1 ? versions.getFirst() : null;
    }

    /** Returns a version that contains all writes up to the last {@link #verifyEarlierRanges}, or 0. It does not block. */
    long getRequiredVersion() {
        Map.Entry<Long, Long> firstRange = maxVersionsByRange.firstEntry();
        return firstRange == null ? 0 : firstRange.getValue();
    }

    /** Like {@link #verifyAll}, but sends no request until the versions have reached another range. */
    void verifyEarlierRanges() {
        if (maxVersionsByRange.size() > 1) {
            maxVersionsByRange.headMap(maxVersionsByRange.lastKey()).forEach((range, version) -> {
                verifyVersion(version);
                maxVersionsByRange.remove(range, version);
            });
        }
    }

    /** Throws IllegalStateException if the cluster lacks an acknowledged write. */
    void verifyAll() {
        maxVersionsByRange.values().forEach(this::verifyVersion);
    }

    private void verifyVersion(long version) {
        if (!hasWrites.test(version)) {
            onLoss.run();
            throw new IllegalStateException("the cluster has lost version " + version
                    + " in a recovery, and with it edges or bans of this run; delete any --checkpoint file, and import"
                    + " everything again");
        }
    }
}
