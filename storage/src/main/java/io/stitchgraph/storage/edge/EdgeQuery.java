package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One read of a fixed set of chunks and run files. It runs once, on a worker. */
final class EdgeQuery {
    private static final int SCAN_BUFFER_BYTES = 16 << 10;

    private final Partitioner partitioner;
    private final List<Chunk.View> chunks;
    private final List<Run> runs;
    private final long version;
    private final EdgeView start;
    private final int limit;
    private final List<VersionedEdge> edges = new ArrayList<>();
    private int remainingCost;

    EdgeQuery(
            StoreContext context,
            List<Chunk.View> chunks,
            List<FileRun> files,
            long version,
            EdgeView start,
            int limit) {
        this.partitioner = context.partitioner;
        this.chunks = chunks;
        this.runs = new ArrayList<>(files);
        this.version = version;
        this.start = start;
        this.limit = limit;
        this.remainingCost = context.limits.maxReadCost();
    }

    Slice<VersionedEdge> scanEdges() {
        chunks.forEach(chunk -> runs.add(chunk.sortEdges(partitioner)));
        MergeIterator iterator = MergeIterator.openRuns(runs, start, version, SCAN_BUFFER_BYTES);
        return new Slice<>(edges, collectEdges(iterator, Integer.MAX_VALUE, _ -> true));
    }

    Slice<VersionedEdge> readEdges(List<byte[]> sources) {
        NavigableMap<Integer, List<byte[]>> sourcesByHash = new TreeMap<>();
        // Oversized, because each false positive costs the sorting of an edge.
        var selection = new SourceFilter(4L * sources.size());
        int startHash = EdgeView.getSourceHash(start.sortKey);
        for (byte[] source : sources) {
            int sourceHash = EdgeView.getSourceHash(partitioner.hashKey(source, 0, source.length));
            if (sourceHash >= startHash) {
                sourcesByHash
                        .computeIfAbsent(sourceHash, _ -> new ArrayList<>(1))
                        .add(source);
                selection.addSource(sourceHash);
            }
        }
        chunks.forEach(chunk -> runs.add(chunk.selectEdges(partitioner, selection::mayContainSource)));
        RunCursor[] cursors =
                runs.stream().map(run -> run.openCursor(0, version)).toArray(RunCursor[]::new);
        List<RunCursor> matches = new ArrayList<>();
        for (Map.Entry<Integer, List<byte[]>> entry : sourcesByHash.entrySet()) {
            int sourceHash = entry.getKey();
            EdgeView bound = sourceHash == startHash ? start : EdgeView.createLowerBound(sourceHash);
            matches.clear();
            for (int index = 0; index < cursors.length; index++) {
                if (runs.get(index).mayContainSource(sourceHash)
                        && cursors[index].seekEdge(bound, EdgeView.getMaxSortKey(sourceHash))) {
                    matches.add(cursors[index]);
                }
            }
            byte[] nextPosition =
                    collectEdges(new MergeIterator(matches), sourceHash, edge -> hasAnySource(edge, entry.getValue()));
            if (nextPosition != null) {
                return new Slice<>(edges, nextPosition);
            }
        }
        return new Slice<>(edges, null);
    }

    /** Collects edges up to maxSourceHash. Returns the next position if the slice ends before that, and else null. */
    private byte @Nullable [] collectEdges(MergeIterator iterator, int maxSourceHash, Predicate<EdgeView> isSelected) {
        for (EdgeView edge = iterator.readNextEdge();
                edge != null && EdgeView.getSourceHash(edge.sortKey) <= maxSourceHash;
                edge = iterator.readNextEdge()) {
            boolean isMatch = edge.version <= version && isSelected.test(edge);
            if (remainingCost-- == 0 || (isMatch && edges.size() == limit)) {
                return Positions.encodePosition(edge);
            }
            if (isMatch) {
                edges.add(edge.copyEdge());
            }
        }
        return null;
    }

    private static boolean hasAnySource(EdgeView edge, List<byte[]> sources) {
        for (byte[] source : sources) {
            if (edge.hasSource(source, 0, source.length)) {
                return true;
            }
        }
        return false;
    }
}
