package io.stitchgraph.checker;

import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The versions that pinned reads may name: all up to the latest write, except the gap after a power loss. Thread-safe. */
final class ReadableVersions {
    /** Two writes whose versions differ by this much have a gap between them. */
    private static final long MIN_GAP_LENGTH = 1 << 20;

    /** From the first to the last known version of each range without a gap. */
    private final TreeMap<Long, Long> ranges = new TreeMap<>(Map.of(0L, 0L));

    synchronized void addVersion(long version) {
        Map.Entry<Long, Long> last = ranges.lastEntry();
        if (version > last.getValue()) {
            ranges.put(version - last.getValue() < MIN_GAP_LENGTH ? last.getKey() : version, version);
        }
    }

    synchronized long getLatestVersion() {
        return ranges.lastEntry().getValue();
    }

    /** Returns one of the latest maxCount versions. */
    synchronized long chooseVersion(RandomGenerator random, long maxCount) {
        long versionCount = ranges.entrySet().stream()
                .mapToLong(range -> range.getValue() - range.getKey() + 1)
                .sum();
        long age = random.nextLong(Math.min(maxCount, versionCount));
        Map.Entry<Long, Long> range = ranges.lastEntry();
        while (range.getValue() - age < range.getKey()) {
            age -= range.getValue() - range.getKey() + 1;
            range = ranges.lowerEntry(range.getKey());
        }
        return range.getValue() - age;
    }
}
