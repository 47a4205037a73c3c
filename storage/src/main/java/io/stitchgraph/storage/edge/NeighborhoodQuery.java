package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a sequence of {@link Neighborhood#writeRequest}, in steps of bounded work and without an object for each edge.
 * Each step is a worker task with the runs of its own moment, so a long count pins no files and lets other reads pass.
 */
final class NeighborhoodQuery {
    private final ByteReader requests;
    private final int maxResultBytes;
    private final ByteWriter results;
    private int remainingCost;

    // The request in progress.
    private final ByteWriter page = new ByteWriter(512);
    private byte[] key = EdgeView.EMPTY;
    private int sourceHash;
    private long maxDegree;
    private int pageBytes;
    private long degree;
    private byte[] nextPagePosition = EdgeView.EMPTY;

    /** Where the request in progress continues, or null between two requests. */
    private @Nullable EdgeView position;

    NeighborhoodQuery(ByteReader requests, int maxResultBytes) {
        this.requests = requests;
        this.maxResultBytes = maxResultBytes;
        results = new ByteWriter(4 * requests.getRemaining());
    }

    /** Examines up to maxCost entries. Returns the results, or null if another step must follow. */
    @Nullable
    ByteWriter readStep(EdgeSource source, int maxCost) {
        remainingCost = maxCost;
        var seeker = new SourceSeeker(source);
        while (position != null || (requests.hasRemaining() && results.getLength() < maxResultBytes)) {
            if (!readNode(source, seeker, position == null ? startRequest(source.partitioner()) : position)) {
                return null;
            }
            boolean isHub = degree > maxDegree;
            results.writeVarint(degree)
                    .writeBytes(page.getArray(), 0, isHub ? 0 : page.getLength())
                    .writeBytes(isHub ? EdgeView.EMPTY : nextPagePosition);
            position = null;
        }
        return results;
    }

    /** Returns the request's first position. */
    private EdgeView startRequest(Partitioner partitioner) {
        key = requests.readBytes();
        sourceHash = EdgeView.getSourceHash(partitioner.hashKey(key));
        long degreeBound = requests.readVarint();
        maxDegree = degreeBound == 0 ? Neighborhood.NO_MAX_DEGREE : degreeBound - 1;
        pageBytes = requests.readVarint32();
        degree = 0;
        page.truncate(0);
        nextPagePosition = EdgeView.EMPTY;
        byte[] start = requests.readBytes();
        return start.length == 0 ? EdgeView.createLowerBound(sourceHash) : Positions.decodePosition(start);
    }

    /** Returns false if the step has ended first. */
    private boolean readNode(EdgeSource source, SourceSeeker seeker, EdgeView start) {
        MergeIterator entries = seeker.openEntries(start, List.of(key));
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
            if (firstVersion == EdgeHistory.ABSENT) {
                continue;
            }
            if (page.getLength() < pageBytes) {
                NeighborEntry.writeEntry(entry, firstVersion, page);
            } else if (pageBytes > 0 && nextPagePosition.length == 0) {
                nextPagePosition = Positions.encodePosition(entry);
                if (maxDegree == Neighborhood.NO_MAX_DEGREE) {
                    break;
                }
            }
            degree++;
        }
        return true;
    }
}
