package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.SearchLimits;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.BulkQueue;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The graph that one search sees, and its access to the shards. The search of a check reads at once while it is small, and
 * then passes the gateway's {@link ReadWindow}. All other work passes its {@link BulkQueue}, so that it yields to checks, and a long search first passes its {@link LongSearchQueue}.
 * Owned by the event loop.
 */
final class Traversal {
    /** The search of a check is large from the first level that would take it beyond this many reads. */
    private static final int MAX_URGENT_READS = 48;

    private static final int MAX_UNPRUNED_READS = 32;

    /** A slice has half as many nodes as all before it, which bounds both the round trips and the reads beyond a ban. */
    private static final int MIN_SLICE_NODES = 64;

    /** Further reads are calls even to this server, so that a large search yields its loop. */
    private static final int MAX_LOCAL_READS = 256;

    private static final int MAX_SLICE_NODES = 2048;

    /** A slice is held until its last node is expanded, so one of large nodes has fewer. */
    private static final int TARGET_SLICE_BYTES = 1 << 20;

    /** The memory of a skipped hub besides its key. */
    private static final int HUB_BYTES = 128;

    /** The slices of a search never overtake the queue: their due time is the request's timeout. */
    private static final double SLICE_PROGRESS = 2;

    /** Reads the next count of some nodes, and runs onEnd when all results have arrived. */
    interface SliceReader {
        void readSlice(int count, ReadPriority priority, Runnable onEnd);
    }

    final SearchServices services;
    final Request<?> request;
    final SearchLimits limits;
    final long version;
    final @Nullable OwnEdges ownEdges;

    private final SearchMemory.Share memory;
    private final Set<ByteBuffer> skippedHubs = new HashSet<>();
    private final boolean isCheck;
    private ReadWindow.@Nullable Share windowShare;
    private long readCount;
    private int localReadCount;
    private long pageCount;
    private long pageBytes;
    private boolean isLong;

    Traversal(
            SearchServices services,
            Request<?> request,
            SearchLimits limits,
            long version,
            @Nullable OwnEdges ownEdges,
            boolean isCheck) {
        this.services = services;
        this.request = request;
        memory = services.memory().new Share(request);
        this.limits = limits;
        this.version = version;
        this.ownEdges = ownEdges;
        this.isCheck = isCheck;
    }

    /** Passes reader a slice of at most remainingCount nodes, now or later. */
    void scheduleSlice(int remainingCount, SliceReader reader) {
        if (request.isDone()) {
            return;
        }
        Services gateway = services.gateway();
        if (isCheck && windowShare == null && readCount + remainingCount <= MAX_URGENT_READS) {
            readCount += remainingCount;
            reader.readSlice(remainingCount, ReadPriority.URGENT, () -> {});
        } else if (isCheck) {
            if (windowShare == null) {
                windowShare = services.readWindow().new Share(request, remainingCount);
            }
            int count = takeSlice(remainingCount, /* isBesideChecks= */ true);
            windowShare.submitSlice(count, onEnd -> reader.readSlice(count, ReadPriority.LOW, onEnd));
        } else if (!isLong
                && services.longSearches()
                        .isLong(pageBytes + Math.min(remainingCount, MIN_SLICE_NODES) * computeMeanPageBytes())) {
            isLong = true;
            services.longSearches().submitSearch(request, () -> scheduleSlice(remainingCount, reader));
        } else if (remainingCount < BulkQueue.SLICE_COST && !gateway.checks().isActive()) {
            readCount += remainingCount;
            reader.readSlice(remainingCount, ReadPriority.NORMAL, () -> {});
        } else {
            gateway.bulkReads().submitSlice(request, SLICE_PROGRESS, onEnd -> {
                int count = takeSlice(remainingCount, gateway.checks().isActive());
                reader.readSlice(count, ReadPriority.NORMAL, onEnd);
                return Math.max(count, Admission.REQUEST_COST);
            });
        }
    }

    /** Returns true if count more reads would leave too few for a {@link PrunedSearch} to stay small. */
    boolean needsPruning(int count) {
        return readCount + count > getContext().getKnob("unprunedReadCount", 1, MAX_UNPRUNED_READS);
    }

    /** Must be called when the search ends. */
    void releaseResources() {
        memory.release();
        if (windowShare != null) {
            windowShare.release();
        }
        if (isLong) {
            services.longSearches().releaseSearch(request);
        }
    }

    void recordPage(int byteCount) {
        pageCount++;
        pageBytes += byteCount;
    }

    private long computeMeanPageBytes() {
        return 1 + pageBytes / Math.max(1, pageCount);
    }

    ServerContext getContext() {
        return services.gateway().context();
    }

    private int takeSlice(int remainingCount, boolean isBesideChecks) {
        int maxCount = isBesideChecks ? 2 * BulkQueue.SLICE_COST : MAX_SLICE_NODES;
        int count = Math.min(
                remainingCount,
                Math.clamp(
                        Math.min(readCount / 2, TARGET_SLICE_BYTES / computeMeanPageBytes()),
                        getContext().getKnob("searchSliceNodeCount", 1, MIN_SLICE_NODES),
                        maxCount));
        readCount += count;
        return count;
    }

    /** Returns the first page of a node from the cache of a replica on this server, or null. */
    @Nullable
    Neighborhood findLocalNeighborhood(byte[] key, long keyHash, long maxDegree, int pageBytes) {
        ServerContext context = getContext();
        CachedNeighborhoods cache = localReadCount == MAX_LOCAL_READS
                ? null
                : services.host().findNeighborhoods(context.partitioner().getShard(keyHash));
        Neighborhood page = cache == null ? null : cache.findNeighborhood(key, keyHash, version, maxDegree, pageBytes);
        if (page != null) {
            localReadCount++;
            context.addCount(Counter.NEIGHBORHOOD_CACHE_HITS, 1);
        }
        return page;
    }

    boolean allowsType(NeighborEntry entry) {
        List<byte[]> types = limits.edgeTypes();
        for (int index = 0; index < types.size(); index++) {
            if (entry.hasType(types.get(index))) {
                return true;
            }
        }
        return types.isEmpty();
    }

    boolean allowsType(Edge edge) {
        return limits.edgeTypes().isEmpty()
                || limits.edgeTypes().stream().anyMatch(type -> Arrays.equals(type, edge.type()));
    }

    /** Counts a hub once, even if both sides of a search reach it. */
    void recordHub(byte[] key) {
        if (skippedHubs.add(ByteBuffer.wrap(key))) {
            memory.addBytes(HUB_BYTES + key.length);
        }
    }

    int getSkippedHubCount() {
        return skippedHubs.size();
    }

    /** byteCount may be negative. Returns false if the request has ended, as it does when the memory is used up. */
    boolean reserveMemory(long byteCount) {
        memory.addBytes(byteCount);
        return !request.isDone();
    }

    void failForLimit() {
        request.fail(
                ErrorCode.LIMIT_EXCEEDED,
                "more than maxVisited=%d nodes are within maxHops=%d; raise maxVisited, or lower maxHops or maxDegree"
                        .formatted(limits.maxVisited(), limits.maxHops()));
    }
}
