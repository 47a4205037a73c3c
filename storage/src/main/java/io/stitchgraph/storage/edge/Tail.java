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

    /** A read sorts a part of up to this size itself. It would otherwise stall for milliseconds, and all reads behind it. */
    private static final int MAX_INLINE_BYTES = 16 << 10;

    private final Consumer<Chunk> sortInBackground;
    private final Consumer<EdgeView> compactVersions;
    /** Oldest first. They cover the first partBytes. */
    private final List<Chunk> parts = new ArrayList<>();

    private @Nullable Batch batches;
    private int partBytes;

    Tail(Consumer<EdgeView> compactVersions, Consumer<Chunk> sortInBackground) {
        this.sortInBackground = sortInBackground;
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
            List<Chunk> replacedParts = parts.subList(keptCount, parts.size());
            List<Chunk> substitutes = listSubstitutes(batches, replacedParts, remainingBytes);
            replacedParts.clear();
            parts.add(new Chunk(batches, remainingBytes, substitutes, compactVersions));
            if (!substitutes.isEmpty()) {
                sortInBackground.accept(parts.getLast());
            }
            partBytes = batches.totalBytes;
        }
        return parts;
    }

    /** Removes all batches, and returns them as one chunk that the caller must have sorted, or null if there are none. */
    @Nullable
    Chunk removeBatches() {
        Chunk chunk = batches == null
                ? null
                : new Chunk(
                        batches,
                        batches.totalBytes,
                        listSubstitutes(batches, parts, batches.totalBytes),
                        compactVersions);
        batches = null;
        parts.clear();
        partBytes = 0;
        return chunk;
    }

    /** Returns what reads use in place of a chunk of byteCount bytes, which has replacedParts and the batches after them. */
    private List<Chunk> listSubstitutes(Batch newestBatch, List<Chunk> replacedParts, int byteCount) {
        if (replacedParts.isEmpty() || byteCount <= MAX_INLINE_BYTES) {
            return List.of();
        }
        List<Chunk> substitutes = new ArrayList<>(replacedParts);
        if (partBytes < newestBatch.totalBytes) {
            substitutes.add(new Chunk(newestBatch, newestBatch.totalBytes - partBytes, List.of(), compactVersions));
        }
        return substitutes;
    }
}
