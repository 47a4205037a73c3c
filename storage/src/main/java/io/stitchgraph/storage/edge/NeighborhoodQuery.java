package io.stitchgraph.storage.edge;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers a sequence of {@link Neighborhood#writeRequest}, in steps of bounded work and without an object for each edge.
 * Each step is a worker task with the runs of its own moment, so a long count pins no files and lets other reads pass.
 */
final class NeighborhoodQuery {
    /** A task starts no further query at this size. */
    private static final int TASK_RESULT_BYTES = 512 << 10;

    private final ByteReader requests;
    private final int maxResultBytes;
    private final ByteWriter results;
    private final long version;
    private final Consumer<@Nullable ByteWriter> callback;
    private int remainingCost;
    private boolean isComplete;
    private boolean isAbandoned;

    // The request in progress.
    private final ByteWriter page = new ByteWriter(256);
    private final ByteWriter neighbors = new ByteWriter(64);
    private byte[] key = EdgeView.EMPTY;
    private int sourceHash;
    private long maxDegree;
    private int pageBytes;
    private boolean isFirstPage;
    private long degree;
    private byte[] nextPagePosition = EdgeView.EMPTY;

    /** Where the request in progress continues, or null between two requests. */
    private @Nullable EdgeView position;

    NeighborhoodQuery(ByteReader requests, long version, int maxResultBytes, Consumer<@Nullable ByteWriter> callback) {
        this.requests = requests;
        this.version = version;
        this.maxResultBytes = maxResultBytes;
        this.callback = callback;
        results = new ByteWriter(4 * requests.getRemaining());
    }

    /**
     * Runs a step of each of the first queries on the runs of source, whose version is ignored, and returns their number.
     * Queries of one version share their cursors.
     */
    static int readSteps(
            List<NeighborhoodQuery> queries, EdgeSource source, @Nullable NeighborhoodTable cache, int maxCost) {

        Long2ObjectMap<SourceSeeker> seekersByVersion = new Long2ObjectArrayMap<>();
        LongFunction<SourceSeeker> openSeeker = version ->
                seekersByVersion.computeIfAbsent(version, _ -> new SourceSeeker(source.withVersion(version)));
        int count = 0;
        for (long cost = 0, resultBytes = 0;
                count < queries.size() && cost < maxCost && resultBytes < TASK_RESULT_BYTES;
                count++) {
            NeighborhoodQuery query = queries.get(count);
            query.isAbandoned = ReadCallback.isAbandoned(query.callback);
            if (!query.isAbandoned) {
                query.isComplete = query.readStep(source.withVersion(query.version), openSeeker, cache, maxCost);
                cost += maxCost - query.remainingCost;
                resultBytes += query.results.getLength();
            }
        }
        return count;
    }

    /** Answers requests from cache until one needs the runs. Returns true if the query is then complete. */
    boolean readCachedNodes(@Nullable NeighborhoodTable cache, Partitioner partitioner) {
        while (position == null && requests.hasRemaining() && results.getLength() < maxResultBytes) {
            EdgeView start = startRequest(partitioner);
            Neighborhood cached = cache == null || !isFirstPage
                    ? null
                    : cache.findNeighborhood(key, sourceHash, version, maxDegree, pageBytes);
            if (cached == null) {
                position = start;
            } else {
                cached.encode(results);
            }
        }
        return position == null;
    }

    ByteWriter getResults() {
        return results;
    }

    /** Runs the callback if the last step has completed this query or found it abandoned, and returns whether it has. */
    boolean finishIfComplete() {
        if (isComplete || isAbandoned) {
            callback.accept(isComplete ? results : null);
        }
        return isComplete || isAbandoned;
    }

    void fail() {
        callback.accept(null);
    }

    /** Examines up to maxCost entries. Returns false if another step must follow. */
    private boolean readStep(
            EdgeSource source, LongFunction<SourceSeeker> openSeeker, @Nullable NeighborhoodTable cache, int maxCost) {
        remainingCost = maxCost;
        while (!readCachedNodes(cache, source.partitioner())) {
            EdgeView start = requireNonNull(position);
            if (!readNode(openSeeker.apply(version), start, source.partitioner())) {
                return false;
            }
            if (cache != null && version >= source.history().removals().getLastVersion()) {
                if (degree > maxDegree) {
                    page.truncate(0);
                    cache.addRecord(key, sourceHash, version, degree, neighbors, page);
                } else if (isWholeSmallNode()
                        && !openSeeker.apply(Long.MAX_VALUE).hasEntryAfter(sourceHash, version)) {
                    cache.addRecord(key, sourceHash, version, degree, neighbors, page);
                }
            }
            Neighborhood result = degree > maxDegree
                    ? Neighborhood.createForHub(maxDegree)
                    : new Neighborhood(degree, new ByteReader(page.getArray(), 0, page.getLength()), nextPagePosition);
            result.encode(results);
            position = null;
        }
        return true;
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
        neighbors.truncate(0);
        nextPagePosition = EdgeView.EMPTY;
        byte[] start = requests.readBytes();
        isFirstPage = start.length == 0;
        return start.length == 0 ? EdgeView.createLowerBound(sourceHash) : Positions.decodePosition(start);
    }

    private boolean isWholeSmallNode() {
        return isFirstPage
                && pageBytes > 0
                && nextPagePosition.length == 0
                && page.getLength() <= NeighborhoodTable.MAX_ENTRY_BYTES;
    }

    /** Returns false if the step has ended first. */
    private boolean readNode(SourceSeeker seeker, EdgeView start, Partitioner partitioner) {
        NodeCursor entries = seeker.openNode(start, List.of(key));
        while (degree <= maxDegree) {
            EdgeView entry = entries.readNextEntry();
            if (entry == null) {
                break;
            }
            if (remainingCost-- == 0) {
                entries.saveProgress();
                position = Positions.copyPosition(entry);
                return false;
            }
            long firstVersion = entry.hasSource(key, 0, key.length) ? entries.getFirstVersion() : EdgeHistory.ABSENT;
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
            NeighborhoodTable.writeNeighbor(
                    EdgeView.getSourceHash(partitioner.hashKey(entry.array, entry.targetOffset, entry.targetLength)),
                    neighbors);
        }
        return true;
    }
}
