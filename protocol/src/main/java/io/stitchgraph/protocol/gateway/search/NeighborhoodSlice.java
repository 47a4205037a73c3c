package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.storage.edge.NeighborEntry;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the neighborhoods of some nodes, which arrive in any order. Owned by the event loop. */
final class NeighborhoodSlice implements NeighborhoodReads.Listener {
    private static final byte[] FIRST_POSITION = {};

    /** The objects of one page, besides its bytes. */
    private static final int PAGE_OVERHEAD_BYTES = 160;

    private final Traversal traversal;
    private final ReadPriority priority;
    private final long maxDegree;
    private final Consumer<NeighborhoodSlice> onComplete;
    private final byte[][] keys;
    private final long[] keyHashes;
    private final Neighborhood[] neighborhoods;
    private int startedCount;
    private int pendingCount;
    private long heldBytes;

    /** onComplete runs once count reads have been started and answered, which can be within the last start. */
    NeighborhoodSlice(
            Traversal traversal,
            int count,
            long maxDegree,
            ReadPriority priority,
            Consumer<NeighborhoodSlice> onComplete) {
        this.traversal = traversal;
        this.priority = priority;
        this.maxDegree = maxDegree;
        this.onComplete = onComplete;
        keys = new byte[count][];
        keyHashes = new long[count];
        neighborhoods = new Neighborhood[count];
        pendingCount = count;
    }

    void readFirstPage(byte[] key, int pageBytes) {
        readPage(key, pageBytes, FIRST_POSITION);
    }

    /** The parameters are those of {@link Neighborhood#writeRequest}. */
    void readPage(byte[] key, int pageBytes, byte[] position) {
        int index = startedCount++;
        keys[index] = key;
        long keyHash = traversal.services.gateway().context().partitioner().hashKey(key);
        keyHashes[index] = keyHash;
        if (traversal.ownEdges != null && traversal.ownEdges.isAbsentSince(key, keyHash, traversal.version)) {
            addNeighborhood(index, new Neighborhood(0, Bytes.EMPTY.openReader(), FIRST_POSITION));
            return;
        }
        if (maxDegree != Neighborhood.NO_MAX_DEGREE
                && traversal.services.hubs().containsHub(key, keyHash, maxDegree, traversal.version)) {
            traversal.services.gateway().context().addCount(Counter.HUB_CACHE_HITS, 1);
            addNeighborhood(index, Neighborhood.createForHub(maxDegree));
            return;
        }
        Neighborhood cached =
                position.length == 0 ? traversal.findLocalNeighborhood(key, keyHash, maxDegree, pageBytes) : null;
        if (cached != null) {
            addNeighborhood(index, cached);
            return;
        }
        ByteWriter requests =
                traversal.services.neighborhoods().startItem(keyHash, traversal.version, priority, this, index);
        Neighborhood.writeRequest(key, maxDegree, pageBytes, position, requests);
    }

    /** Must be called once the pages are no longer needed, unless the search has ended. */
    void releasePages() {
        traversal.reserveMemory(-heldBytes);
        heldBytes = 0;
    }

    int getCount() {
        return keys.length;
    }

    byte[] getKey(int index) {
        return keys[index];
    }

    /** See {@link OwnEdges#createEntries}. */
    @Nullable
    Set<NeighborEntry> createOwnEntries(int index) {
        return traversal.ownEdges == null ? null : traversal.ownEdges.createEntries(keys[index], keyHashes[index]);
    }

    Neighborhood getNeighborhood(int index) {
        return neighborhoods[index];
    }

    @Override
    public Request<?> getRequest() {
        return traversal.request;
    }

    @Override
    public void handleNeighborhood(int index, Neighborhood neighborhood) {
        if (neighborhood.degree() > maxDegree) {
            traversal.services.hubs().addHub(keys[index], keyHashes[index], neighborhood.degree(), traversal.version);
        }
        addNeighborhood(index, neighborhood);
    }

    private void addNeighborhood(int index, Neighborhood neighborhood) {
        neighborhoods[index] = neighborhood;
        int entryBytes = neighborhood.entries().getRemaining();
        int byteCount = PAGE_OVERHEAD_BYTES + keys[index].length + entryBytes + neighborhood.nextPosition().length;
        traversal.recordPage(byteCount);
        heldBytes += byteCount;
        if (traversal.reserveMemory(byteCount) && --pendingCount == 0) {
            onComplete.accept(this);
        }
    }
}
