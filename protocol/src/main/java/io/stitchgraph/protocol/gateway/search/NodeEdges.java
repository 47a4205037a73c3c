package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.ball.BallTable;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The edges of one node that a {@link PrunedSearch} has read so far, of the allowed types and in the order of a {@link
 * BreadthFirstSearch}: the stored ones, and then the own edges that are not stored. Owned by the event loop.
 */
final class NodeEdges {
    private static final int BYTES_PER_ENTRY = 16;

    final byte[] key;

    private final Traversal traversal;
    private final long maxDegree;
    private final ByteWriter entries = new ByteWriter();
    private final IntArrayList offsets = new IntArrayList();
    private final LongArrayList hashes = new LongArrayList();

    /** Those of the first neighbors. */
    private final IntArrayList bounds = new IntArrayList();

    private @Nullable Set<NeighborEntry> unstoredEdges;
    private byte @Nullable [] nextPosition = {};
    private long degree;

    /** maxDegree is {@link Neighborhood#NO_MAX_DEGREE} for the root. */
    NodeEdges(Traversal traversal, byte[] key, long maxDegree) {
        this.traversal = traversal;
        this.key = key;
        this.maxDegree = maxDegree;
    }

    /** Returns null if every page has been added, and an empty array if none has. */
    byte @Nullable [] getNextPosition() {
        return nextPosition;
    }

    /** Requires all pages. */
    boolean isHub() {
        return degree > maxDegree;
    }

    int getCount() {
        return hashes.size();
    }

    long getHash(int index) {
        return hashes.getLong(index);
    }

    int getBound(int index, DistanceBounds source) {
        while (bounds.size() <= index) {
            if (bounds.size() % BallTable.PREFETCH_COUNT == 0) {
                source.getBall().prefetchNodes(hashes, bounds.size());
            }
            bounds.add(source.getBound(hashes.getLong(bounds.size())));
        }
        return bounds.getInt(index);
    }

    void clearBounds() {
        bounds.clear();
    }

    NeighborEntry getEntry(int index) {
        int offset = offsets.getInt(index);
        return new NeighborEntry().readEntry(new ByteReader(entries.getArray(), offset, entries.getLength() - offset));
    }

    long getByteCount() {
        return entries.getArray().length + (long) BYTES_PER_ENTRY * hashes.size();
    }

    /** Adds the page that has index in slice. */
    void addPage(NeighborhoodSlice slice, int index) {
        Neighborhood page = slice.getNeighborhood(index);
        if (nextPosition != null && nextPosition.length == 0) {
            degree = page.degree();
            unstoredEdges = slice.createOwnEntries(index);
        }
        var entry = new NeighborEntry();
        for (ByteReader reader = page.entries(); reader.hasRemaining(); ) {
            entry.readEntry(reader);
            if (unstoredEdges != null) {
                unstoredEdges.remove(entry);
            }
            addEntry(entry);
        }
        nextPosition = page.nextPosition().length == 0 ? null : page.nextPosition();
        if (nextPosition == null && unstoredEdges != null) {
            degree += unstoredEdges.size();
            unstoredEdges.forEach(this::addEntry);
        }
    }

    private void addEntry(NeighborEntry entry) {
        if (traversal.allowsType(entry)) {
            offsets.add(entries.getLength());
            entry.appendTo(entries);
            hashes.add(traversal
                    .getContext()
                    .partitioner()
                    .hashKey(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength()));
        }
    }
}
