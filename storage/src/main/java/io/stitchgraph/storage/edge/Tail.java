package io.stitchgraph.storage.edge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches of a {@link RunSet}, which do not fill a chunk yet. Reads see them as a few small chunks, so a read
 * sorts little more than what has arrived since the previous one, and nothing is sorted while nothing reads. Owned by the
 * event loop.
 */
final class Tail {
    /** A part is sorted again with all later ones once they have this many times its size. */
    private static final int GROWTH_FACTOR = 3;

    private final Consumer<EdgeView> compactVersions;
    /** Oldest first. They cover the first partBytes. */
    private final List<Chunk> parts = new ArrayList<>();

    private @Nullable Batch batches;
    private int partBytes;

    Tail(Consumer<EdgeView> compactVersions) {
        this.compactVersions = compactVersions;
    }

    int getByteCount() {
        return batches == null ? 0 : batches.totalBytes;
    }

    void addEdges(long version, byte[] array, int offset, int length) {
        batches = new Batch(version, array, offset, length, batches);
    }

    /** Returns chunks that together have all batches, in a list that is valid until the next call. */
    List<Chunk> listParts() {
        if (batches != null && partBytes < batches.totalBytes) {
            int keptCount = 0;
            int remainingBytes = batches.totalBytes;
            while (keptCount < parts.size()
                    && remainingBytes
                            < (1L + GROWTH_FACTOR) * parts.get(keptCount).getInputBytes()) {
                remainingBytes -= parts.get(keptCount++).getInputBytes();
            }
            parts.subList(keptCount, parts.size()).clear();
            parts.add(new Chunk(batches, remainingBytes, compactVersions));
            partBytes = batches.totalBytes;
        }
        return parts;
    }

    /** Removes all batches, and returns them as one chunk, or null if there are none. */
    @Nullable
    Chunk removeBatches() {
        Chunk chunk = batches == null ? null : new Chunk(batches, batches.totalBytes, compactVersions);
        batches = null;
        parts.clear();
        partBytes = 0;
        return chunk;
    }
}
