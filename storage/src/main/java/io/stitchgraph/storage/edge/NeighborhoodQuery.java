package io.stitchgraph.storage.edge;

import io.stitchgraph.core.VersionedEdge;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the neighborhoods of some nodes, in steps of bounded work. Each step is a worker task with the runs of its own
 * moment, so a long count pins no files and lets other reads pass.
 */
final class NeighborhoodQuery {
    private final List<byte[]> keys;
    private final long maxDegree;
    private final long maxEdgeCount;
    private final boolean copiesEdges;
    private final List<Neighborhood> neighborhoods = new ArrayList<>();
    private long edgeCount;
    private int remainingCost;

    // The progress in the next node.
    private @Nullable EdgeView position;
    private List<VersionedEdge> edges = new ArrayList<>();
    private long degree;

    NeighborhoodQuery(List<byte[]> keys, long maxDegree, long maxEdgeCount, boolean copiesEdges) {
        this.keys = keys;
        this.maxDegree = maxDegree;
        this.maxEdgeCount = maxEdgeCount;
        this.copiesEdges = copiesEdges;
    }

    /** Examines up to maxCost entries. Returns the result, or null if another step must follow. */
    @Nullable
    List<Neighborhood> readStep(EdgeSource source, int maxCost) {
        remainingCost = maxCost;
        var seeker = new SourceSeeker(source);
        while (neighborhoods.size() < keys.size() && edgeCount < maxEdgeCount) {
            if (!readNode(source, seeker, keys.get(neighborhoods.size()))) {
                return null;
            }
            neighborhoods.add(new Neighborhood(degree, degree > maxDegree ? List.of() : edges));
            edgeCount += neighborhoods.getLast().edges().size();
            position = null;
            edges = new ArrayList<>();
            degree = 0;
        }
        return neighborhoods;
    }

    /** Returns false if the step has ended first. */
    private boolean readNode(EdgeSource source, SourceSeeker seeker, byte[] key) {
        int sourceHash = EdgeView.getSourceHash(source.partitioner().hashKey(key));
        MergeIterator entries =
                seeker.openEntries(position == null ? EdgeView.createLowerBound(sourceHash) : position, List.of(key));
        while (degree <= maxDegree) {
            EdgeView entry = entries.readNextEdge();
            if (entry == null || EdgeView.getSourceHash(entry.sortKey) != sourceHash) {
                break;
            }
            if (remainingCost-- == 0) {
                position = Positions.decodePosition(Positions.encodePosition(entry));
                return false;
            }
            long firstVersion =
                    entry.hasSource(key, 0, key.length) ? source.findFirstVersion(entry) : EdgeHistory.ABSENT;
            if (firstVersion != EdgeHistory.ABSENT && ++degree <= maxDegree && copiesEdges) {
                edges.add(new VersionedEdge(entry.copyEdge(), firstVersion));
            }
        }
        return true;
    }
}
