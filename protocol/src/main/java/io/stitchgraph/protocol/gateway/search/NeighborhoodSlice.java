package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.storage.edge.Neighborhood;
import java.util.function.Consumer;

/** Collects the neighborhoods of some nodes, which arrive in any order. Owned by the event loop. */
final class NeighborhoodSlice implements NeighborhoodReads.Listener {
    private static final byte[] FIRST_POSITION = {};

    private final Traversal traversal;
    private final boolean isUrgent;
    private final Consumer<NeighborhoodSlice> onComplete;
    private final byte[][] keys;
    private final Neighborhood[] neighborhoods;
    private int startedCount;
    private int pendingCount;

    /** onComplete runs once count reads have been started and answered. */
    NeighborhoodSlice(Traversal traversal, int count, boolean isUrgent, Consumer<NeighborhoodSlice> onComplete) {
        this.traversal = traversal;
        this.isUrgent = isUrgent;
        this.onComplete = onComplete;
        keys = new byte[count][];
        neighborhoods = new Neighborhood[count];
        pendingCount = count;
    }

    void readFirstPage(byte[] key, long maxDegree, int pageBytes) {
        readPage(key, maxDegree, pageBytes, FIRST_POSITION);
    }

    /** The parameters are those of {@link Neighborhood#writeRequest}. */
    void readPage(byte[] key, long maxDegree, int pageBytes, byte[] position) {
        int index = startedCount++;
        keys[index] = key;
        ByteWriter requests =
                traversal.services.neighborhoods().startItem(key, traversal.version, isUrgent, this, index);
        Neighborhood.writeRequest(key, maxDegree, pageBytes, position, requests);
    }

    int getCount() {
        return keys.length;
    }

    byte[] getKey(int index) {
        return keys[index];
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
        neighborhoods[index] = neighborhood;
        if (--pendingCount == 0) {
            onComplete.accept(this);
        }
    }
}
