package io.stitchgraph.storage.edge;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map of a {@link RemovalIndex}, which is copied on the event loop for each removal. A copy shares the older entries, so a
 * small removal does not cost what all earlier ones have listed. It must not be changed once it has been copied.
 */
final class ListingMap<T> {
    /** From this size on, a copy moves the recent entries to the shared ones. */
    private static final int MAX_RECENT_COUNT = 4096;

    private final Long2ObjectOpenHashMap<@Nullable T> shared;
    private final Long2ObjectOpenHashMap<@Nullable T> recent;

    ListingMap() {
        this(new Long2ObjectOpenHashMap<>(0), new Long2ObjectOpenHashMap<>(0));
    }

    private ListingMap(Long2ObjectOpenHashMap<@Nullable T> shared, Long2ObjectOpenHashMap<@Nullable T> recent) {
        this.shared = shared;
        this.recent = recent;
    }

    ListingMap<T> copy() {
        if (recent.size() < MAX_RECENT_COUNT) {
            return new ListingMap<>(shared, recent.clone());
        }
        Long2ObjectOpenHashMap<@Nullable T> merged = shared.clone();
        merged.ensureCapacity(shared.size() + recent.size());
        merged.putAll(recent);
        return new ListingMap<>(merged, new Long2ObjectOpenHashMap<>(0));
    }

    boolean isEmpty() {
        return recent.isEmpty() && shared.isEmpty();
    }

    @Nullable
    T get(long key) {
        T value = recent.get(key);
        return value != null ? value : shared.get(key);
    }

    void put(long key, T value) {
        recent.put(key, value);
    }
}
