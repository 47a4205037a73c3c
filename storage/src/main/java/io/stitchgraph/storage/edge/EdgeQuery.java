package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One slice of a listing. It runs once, on a worker. */
final class EdgeQuery {
    private static final int SCAN_BUFFER_BYTES = 16 << 10;

    private final EdgeSource source;
    private final EdgeView start;
    private final int limit;
    private final List<VersionedEdge> edges = new ArrayList<>();
    private int remainingCost;

    /** @param maxCost the number of entries that the query may examine */
    EdgeQuery(EdgeSource source, EdgeView start, int limit, int maxCost) {
        this.source = source;
        this.start = start;
        this.limit = limit;
        remainingCost = maxCost;
    }

    Slice<VersionedEdge> scanEdges() {
        MergeIterator iterator = source.openForwardEntries(start, SCAN_BUFFER_BYTES);
        return new Slice<>(edges, collectEdges(iterator, Integer.MAX_VALUE, entry -> !entry.isReverse()));
    }

    /** Lists the edges that start at one of keys, and if includesIncoming also those that end there. */
    Slice<VersionedEdge> readEdges(List<byte[]> keys, boolean includesIncoming) {
        NavigableMap<Integer, List<byte[]>> keysByHash = new TreeMap<>();
        for (byte[] key : keys) {
            keysByHash
                    .computeIfAbsent(EdgeView.getSourceHash(source.partitioner().hashKey(key)), _ -> new ArrayList<>(1))
                    .add(key);
        }
        int startHash = EdgeView.getSourceHash(start.sortKey);
        var seeker = new SourceSeeker(source);
        for (Map.Entry<Integer, List<byte[]>> group :
                keysByHash.tailMap(startHash).entrySet()) {
            int sourceHash = group.getKey();
            EdgeView bound = sourceHash == startHash ? start : EdgeView.createLowerBound(sourceHash);
            byte[] nextPosition = collectEdges(
                    seeker.openEntries(bound, group.getValue()),
                    sourceHash,
                    entry -> (includesIncoming || !entry.isReverse()) && hasAnySource(entry, group.getValue()));
            if (nextPosition != null) {
                return new Slice<>(edges, nextPosition);
            }
        }
        return new Slice<>(edges, null);
    }

    /** Collects edges up to maxSourceHash. Returns the next position if the slice ends before that, and else null. */
    private byte @Nullable [] collectEdges(MergeIterator iterator, int maxSourceHash, Predicate<EdgeView> isSelected) {
        for (EdgeView entry = iterator.readNextEdge();
                entry != null && EdgeView.getSourceHash(entry.sortKey) <= maxSourceHash;
                entry = iterator.readNextEdge()) {
            long firstVersion = isSelected.test(entry) ? source.findFirstVersion(entry) : EdgeHistory.ABSENT;
            if (remainingCost-- == 0 || (firstVersion != EdgeHistory.ABSENT && edges.size() == limit)) {
                return Positions.encodePosition(entry);
            }
            if (firstVersion != EdgeHistory.ABSENT) {
                edges.add(new VersionedEdge(entry.copyEdge(), firstVersion));
            }
        }
        return null;
    }

    private static boolean hasAnySource(EdgeView entry, List<byte[]> keys) {
        for (byte[] key : keys) {
            if (entry.hasSource(key, 0, key.length)) {
                return true;
            }
        }
        return false;
    }
}
