package io.stitchgraph.storage.edge;

import org.jspecify.annotations.Nullable;

/** A store's cache of neighborhoods, for the versions that the store had at one moment. Thread-safe, and never blocks. */
public final class CachedNeighborhoods {
    private final NeighborhoodTable table;
    private final long maxVersion;

    CachedNeighborhoods(NeighborhoodTable table, long maxVersion) {
        this.table = table;
        this.maxVersion = maxVersion;
    }

    /** Returns the first page of {@link Neighborhood#writeRequest}, or null if the store must read it. */
    public @Nullable Neighborhood findNeighborhood(
            byte[] key, long keyHash, long version, long maxDegree, int pageBytes) {
        return version > maxVersion
                ? null
                : table.findNeighborhood(key, EdgeView.getSourceHash(keyHash), version, maxDegree, pageBytes);
    }
}
