package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a sequence of {@link Neighborhood#writeRequest}, in steps of bounded work and without an object for each edge.
 * Each step is a worker task with the runs of its own moment, so a long count pins no files and lets other reads pass.
 */
final class NeighborhoodQuery {
    private final ByteReader requests;
    private final int maxResultBytes;
    private final ByteWriter results;
    private final long version;
    private final Consumer<@Nullable ByteWriter> callback;
    private int remainingCost;
    private boolean isComplete;
    private NeighborhoodCache.@Nullable Table cache;
    private final ByteWriter cacheRecord = new ByteWriter(256);

    // The request in progress.
    private final ByteWriter page = new ByteWriter(256);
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

    /** Runs a step of each query on the runs of source, whose version is ignored. Queries of one version share their cursors. */
    static void readSteps(
            List<NeighborhoodQuery> queries, EdgeSource source, NeighborhoodCache.@Nullable Table cache, int maxCost) {
        Long2ObjectMap<SourceSeeker> seekersByVersion = new Long2ObjectArrayMap<>();
        for (NeighborhoodQuery query : queries) {
            var versionSource = new EdgeSource(
                    source.chunks(), source.files(), source.history(), query.version, source.partitioner());
            query.cache = cache;
            query.isComplete = query.readStep(
                    versionSource,
                    seekersByVersion.computeIfAbsent(query.version, _ -> new SourceSeeker(versionSource)),
                    maxCost);
        }
    }

    /** Runs the callback if the last step has completed this query, and returns whether it has. */
    boolean finishIfComplete() {
        if (isComplete) {
            callback.accept(results);
        }
        return isComplete;
    }

    void fail() {
        callback.accept(null);
    }

    /** Examines up to maxCost entries. Returns false if another step must follow. */
    private boolean readStep(EdgeSource source, SourceSeeker seeker, int maxCost) {
        remainingCost = maxCost;
        while (position != null || (requests.hasRemaining() && results.getLength() < maxResultBytes)) {
            EdgeView start = position == null ? startRequest(source.partitioner()) : position;
            if (position != null || !readCachedNode(source, seeker, start)) {
                if (!readNode(source, seeker, start)) {
                    return false;
                }
                addToCache();
            }
            boolean isHub = degree > maxDegree;
            results.writeVarint(degree)
                    .writeBytes(page.getArray(), 0, isHub ? 0 : page.getLength())
                    .writeBytes(isHub ? EdgeView.EMPTY : nextPagePosition);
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
        nextPagePosition = EdgeView.EMPTY;
        byte[] start = requests.readBytes();
        isFirstPage = start.length == 0;
        return start.length == 0 ? EdgeView.createLowerBound(sourceHash) : Positions.decodePosition(start);
    }

    /** Returns false unless the cache has the node at a version since which it has had no entry, and no removal has come. */
    private boolean readCachedNode(EdgeSource source, SourceSeeker seeker, EdgeView start) {
        ByteReader record = cache == null || !isFirstPage ? null : cache.findRecord(key, sourceHash, cacheRecord);
        if (record == null) {
            return false;
        }
        long cachedVersion = record.readVarint();
        long cachedDegree = record.readVarint();
        if (cachedVersion > version
                || cachedVersion < source.history().removals().getLastVersion()
                || cachedDegree > maxDegree
                || record.getRemaining() > pageBytes
                || (cachedVersion < version && seeker.mayHaveEntries(start, cachedVersion + 1))) {
            return false;
        }
        degree = cachedDegree;
        page.writeRaw(record.getArray(), record.getPosition(), record.getRemaining());
        return true;
    }

    private void addToCache() {
        boolean isWholeNode = isFirstPage && pageBytes > 0 && degree <= maxDegree && nextPagePosition.length == 0;
        if (cache != null && isWholeNode && page.getLength() <= NeighborhoodCache.Table.MAX_ENTRY_BYTES) {
            cacheRecord.truncate(0);
            cacheRecord.writeBytes(key).writeVarint(version).writeVarint(degree);
            cache.addRecord(sourceHash, cacheRecord.writeRaw(page.getArray(), 0, page.getLength()));
        }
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
