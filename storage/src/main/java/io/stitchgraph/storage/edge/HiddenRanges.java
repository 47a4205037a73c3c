package io.stitchgraph.storage.edge;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The ranges of sort keys in which reads have found only entries that removals hide. A removal never brings an edge back,
 * so a range stays true. All reads of a node share their progress here, also those that are abandoned. Thread-safe.
 */
final class HiddenRanges {
    /** A read examines the blocks at both ends of a range in each run. More blocks show that the range is outdated. */
    private static final int OUTDATED_BLOCK_COUNT = 32;

    /** The usual size of an entry of a hub in a block. */
    private static final int ENTRY_BYTES = 16;

    /** They take about 100 bytes each. */
    private static final int MAX_RANGE_COUNT = 4096;

    /**
     * No edge with a sort key between afterKey and beforeKey, both exclusive, is present at removalVersion.
     *
     * @param minVersion the versions below it were not read, so the range holds only for reads that ignore them too
     * @param entryCount about how many entries the range has
     */
    record Range(long afterKey, long beforeKey, long removalVersion, long minVersion, long entryCount) {
        private Range withKeys(long newAfterKey, long newBeforeKey) {
            return new Range(newAfterKey, newBeforeKey, removalVersion, minVersion, entryCount);
        }
    }

    /** By afterKey. They are disjoint, and each has one source hash. */
    private final NavigableMap<Long, Range> ranges = new TreeMap<>();

    private final int blockEntryCount;

    HiddenRanges(int blockBytes) {
        blockEntryCount = blockBytes / ENTRY_BYTES;
    }

    /** Returns about how many entries a block has, which is the unit that a read can skip. */
    int getBlockEntryCount() {
        return blockEntryCount;
    }

    /** Returns by afterKey the ranges of sourceHash that hold for a read at version, which ignores the versions below minVersion. */
    synchronized NavigableMap<Long, Range> selectRanges(int sourceHash, long version, long minVersion) {
        NavigableMap<Long, Range> selected = new TreeMap<>(
                ranges.subMap(EdgeView.getMinSortKey(sourceHash), true, EdgeView.getMaxSortKey(sourceHash), true));
        selected.values().removeIf(range -> range.removalVersion() > version || range.minVersion() > minVersion);
        return selected;
    }

    /** The entryCount of range has only the entries that the read has examined. */
    synchronized void addRange(Range range) {
        if (range.afterKey() >= range.beforeKey()) {
            return;
        }
        Long floorKey = ranges.floorKey(range.afterKey());
        List<Range> overlaps =
                ranges.subMap(floorKey == null ? range.afterKey() : floorKey, range.beforeKey()).values().stream()
                        .filter(other -> other.beforeKey() > range.afterKey())
                        .toList();
        long entryCount = range.entryCount();
        for (Range other : overlaps) {
            boolean coversRange = other.afterKey() <= range.afterKey() && other.beforeKey() >= range.beforeKey();
            if (coversRange && range.entryCount() < (long) OUTDATED_BLOCK_COUNT * blockEntryCount) {
                return; // The older range also serves the reads from before the last removal.
            }
            ranges.remove(other.afterKey());
            if (other.afterKey() < range.afterKey()) {
                ranges.put(other.afterKey(), other.withKeys(other.afterKey(), range.afterKey()));
            }
            if (other.beforeKey() > range.beforeKey()) {
                ranges.put(range.beforeKey(), other.withKeys(range.beforeKey(), other.beforeKey()));
            }
            entryCount = Math.min(entryCount + other.entryCount(), Integer.MAX_VALUE);
        }
        ranges.put(
                range.afterKey(),
                new Range(range.afterKey(), range.beforeKey(), range.removalVersion(), range.minVersion(), entryCount));
        while (ranges.size() > MAX_RANGE_COUNT) {
            ranges.remove(Collections.min(ranges.values(), Comparator.comparingLong(Range::entryCount))
                    .afterKey());
        }
    }

    synchronized void clearRanges() {
        ranges.clear();
    }
}
