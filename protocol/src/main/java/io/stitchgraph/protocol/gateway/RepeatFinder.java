package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.storage.EdgeProbe;
import io.stitchgraph.storage.EdgeStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges of a write that this server's replicas already store, so that they need no lookup, no log entry and no
 * version. A miss is always safe, because writing an edge again changes nothing. So a slow disk is not awaited. Owned by
 * the event loop.
 */
final class RepeatFinder {
    private static final long TIMEOUT_NANOS = 2 * MILLISECOND;

    /** Bounds the reads that wait for a slow disk after their writes have moved on. */
    private static final int MAX_PENDING_READS = 256;

    private final ServerContext context;
    private final IntFunction<@Nullable EdgeStore> storesByShard;
    private int pendingReadCount;

    /** @param storesByShard returns null unless this server has a replica of the shard that may answer reads */
    RepeatFinder(ServerContext context, IntFunction<@Nullable EdgeStore> storesByShard) {
        this.context = context;
        this.storesByShard = storesByShard;
    }

    /**
     * Returns false if no edge is likely to be stored. Otherwise onDone later gets, for each edge, a version that contains
     * it, or 0.
     */
    boolean findRepeats(List<Edge> edges, WriteKeys keys, Consumer<long[]> onDone) {
        if (pendingReadCount >= MAX_PENDING_READS) {
            return false;
        }
        Search search = null;
        for (int edge = 0; edge < edges.size(); edge++) {
            long sourceHash = keys.getHash(keys.getSource(edge));
            EdgeStore store = storesByShard.apply(context.partitioner().getShard(sourceHash));
            EdgeProbe probe = store == null
                    ? null
                    : store.createProbe(edges.get(edge), sourceHash, keys.getHash(keys.getTarget(edge)));
            if (store != null && probe != null) {
                search = search == null ? new Search(edges.size(), onDone) : search;
                search.addProbe(edge, store, probe);
            }
        }
        if (search != null) {
            search.start();
        }
        return search != null;
    }

    private final class Search {
        private final @Nullable EdgeProbe[] probesByEdge;
        private final Map<EdgeStore, List<EdgeProbe>> probesByStore = new LinkedHashMap<>(2);
        private final Consumer<long[]> onDone;
        /** Null once onDone has run. */
        private EventLoop.@Nullable Timer timer;

        Search(int edgeCount, Consumer<long[]> onDone) {
            probesByEdge = new EdgeProbe[edgeCount];
            this.onDone = onDone;
        }

        void addProbe(int edge, EdgeStore store, EdgeProbe probe) {
            probesByEdge[edge] = probe;
            probesByStore.computeIfAbsent(store, _ -> new ArrayList<>(4)).add(probe);
        }

        void start() {
            timer = context.platform().loop().schedule(TIMEOUT_NANOS, this::handleTimeout);
            pendingReadCount += probesByStore.size();
            probesByStore.forEach((store, probes) -> store.readProbes(probes, () -> handleRead(store)));
        }

        private void handleRead(EdgeStore store) {
            pendingReadCount--;
            probesByStore.remove(store);
            if (timer == null || !probesByStore.isEmpty()) {
                return;
            }
            timer.cancel();
            var versions = new long[probesByEdge.length];
            for (int edge = 0; edge < versions.length; edge++) {
                EdgeProbe probe = probesByEdge[edge];
                versions[edge] = probe == null ? 0 : probe.getVersion();
            }
            onDone.accept(versions);
        }

        private void handleTimeout() {
            timer = null;
            onDone.accept(new long[probesByEdge.length]);
        }
    }
}
