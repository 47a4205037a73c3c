package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * A bounded ranking of live components by size. A component that was displaced returns only when it next changes, so
 * only the ranks down to the largest omitted size are proven. Single-threaded.
 */
final class LargestComponents {
    static final Comparator<HeavyUpdate> LARGEST_FIRST =
            Comparator.comparingLong(HeavyUpdate::size).reversed().thenComparingLong(HeavyUpdate::label);

    private static final int CAPACITY = 128;

    private final TreeSet<HeavyUpdate> ranking = new TreeSet<>(LARGEST_FIRST);
    private final Long2ObjectOpenHashMap<HeavyUpdate> componentsByLabel = new Long2ObjectOpenHashMap<>();

    /** The size of the last rank if the ranking is full, and otherwise 0. */
    private long admissionSize;

    /** No live component that is not ranked is larger. */
    private long maxOmittedSize;

    /** Offers a component that is not ranked. */
    void addComponent(long label, long size, long bannedCount) {
        if (size <= admissionSize) {
            recordOmission(size);
            return;
        }
        if (ranking.size() == CAPACITY) {
            recordOmission(ranking.last().size());
            componentsByLabel.remove(ranking.removeLast().label());
        }
        var component = new HeavyUpdate(label, size, bannedCount);
        ranking.add(component);
        componentsByLabel.put(label, component);
        admissionSize = ranking.size() == CAPACITY ? ranking.last().size() : 0;
    }

    /** Removes a component with its size before the change, if it is ranked. */
    void removeComponent(long label, long size) {
        HeavyUpdate component = size < admissionSize ? null : componentsByLabel.remove(label);
        if (component != null) {
            ranking.remove(component);
            admissionSize = 0;
        }
    }

    void recordOmission(long size) {
        maxOmittedSize = Math.max(maxOmittedSize, size);
    }

    long getMaxOmittedSize() {
        return maxOmittedSize;
    }

    /** Returns the first ranks, than which no omitted component is larger. */
    List<HeavyUpdate> listProvenRanks() {
        return ranking.stream()
                .takeWhile(component -> component.size() >= maxOmittedSize)
                .toList();
    }

    /** Returns a copy, the largest first. */
    List<HeavyUpdate> getRanking() {
        return List.copyOf(ranking);
    }
}
