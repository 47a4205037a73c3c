package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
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
        return new Slice<>(
                edges,
                collectVersions(
                        iterator, entry -> entry.isReverse() ? EdgeHistory.ABSENT : source.findFirstVersion(entry)));
    }

    /** An entry of the newer blocks may be a repeat, so the older blocks that can have it are searched. */
    Slice<VersionedEdge> scanNewEdges(long afterVersion) {
        MergeIterator iterator = source.openForwardEntries(start, afterVersion + 1, SCAN_BUFFER_BYTES);
        var olderBlocks = new SourceSeeker(source.withVersion(afterVersion));

        return new Slice<>(edges, collectVersions(iterator, entry -> {
            if (entry.isReverse()
                    || entry.getVersion(entry.laterCount) <= afterVersion
                    || entry.version > source.version()) {
                return EdgeHistory.ABSENT;
            }
            olderBlocks.addStoredVersions(entry);
            long firstVersion = source.findFirstVersion(entry);
            return firstVersion > afterVersion ? firstVersion : EdgeHistory.ABSENT;
        }));
    }

    /** Lists the edges of afterVersion that the source's version lacks, unless a removal since has listed one of their nodes. */
    Slice<VersionedEdge> scanRemovedEdges(long afterVersion) {
        MergeIterator iterator = source.openForwardEntries(start, SCAN_BUFFER_BYTES);
        return new Slice<>(
                edges,
                collectVersions(
                        iterator,
                        entry -> entry.isReverse()
                                        || source.findFirstVersion(entry) != EdgeHistory.ABSENT
                                        || source.history().removals().findLastNodeListing(entry, source.version())
                                                > afterVersion
                                ? EdgeHistory.ABSENT
                                : source.history().findFirstVersion(entry, afterVersion)));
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
            NodeCursor entries = seeker.openNode(bound, group.getValue());
            for (EdgeView entry = entries.readNextEntry(); entry != null; entry = entries.readNextEntry()) {
                boolean isSelected = (includesIncoming || !entry.isReverse()) && hasAnySource(entry, group.getValue());
                if (!addEdge(entry, isSelected ? entries.getFirstVersion() : EdgeHistory.ABSENT)) {
                    entries.saveProgress();
                    return new Slice<>(edges, Positions.encodePosition(entry));
                }
            }
        }

        return new Slice<>(edges, null);
    }

    /**
     * Returns the next position, or null at the end. selectVersion returns the version to list an entry with, or {@link
     * EdgeHistory#ABSENT}.
     */
    private byte @Nullable [] collectVersions(MergeIterator iterator, ToLongFunction<EdgeView> selectVersion) {
        for (EdgeView entry = iterator.readNextEdge(); entry != null; entry = iterator.readNextEdge()) {
            if (!addEdge(entry, selectVersion.applyAsLong(entry))) {
                return Positions.encodePosition(entry);
            }
        }
        return null;
    }

    /** Lists entry unless firstVersion is {@link EdgeHistory#ABSENT}. Returns false if the slice ends before entry. */
    private boolean addEdge(EdgeView entry, long firstVersion) {
        if (remainingCost-- == 0 || (firstVersion != EdgeHistory.ABSENT && edges.size() == limit)) {
            return false;
        }
        if (firstVersion != EdgeHistory.ABSENT) {
            edges.add(new VersionedEdge(entry.copyEdge(), firstVersion));
        }
        return true;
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
