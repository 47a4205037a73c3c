package io.stitchgraph.protocol.gateway.write;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GatewayRequest;
import io.stitchgraph.storage.edge.EdgeProbe;
import io.stitchgraph.storage.edge.EdgeStore;
import java.util.ArrayList;
import java.util.Arrays;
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
public final class RepeatFinder {
    private static final long TIMEOUT_NANOS = 2 * MILLISECOND;

    /** Bounds the reads that wait for a slow disk after their writes have moved on. */
    private static final int MAX_PENDING_READS = 256;

    /**
     * A server searches only while its payments are at least this far apart, on average. At higher rates they share their
     * frames and log entries, so that logging a repeat costs less than finding it (journal/write-path.md).
     */
    private static final long MIN_PAYMENT_INTERVAL_NANOS = 250_000;

    private static final int AVERAGED_PAYMENT_COUNT = 256;
    /** One idle interval of this length turns the search on again. */
    private static final long MAX_SAMPLE_NANOS = AVERAGED_PAYMENT_COUNT * MIN_PAYMENT_INTERVAL_NANOS;

    private final ServerContext context;
    private final IntFunction<@Nullable EdgeStore> storesByShard;
    private int pendingReadCount;
    private long lastPaymentNanos;
    private long averageIntervalNanos = 2 * MIN_PAYMENT_INTERVAL_NANOS;

    /** @param storesByShard returns null unless this server has a replica of the shard that may answer reads */
    public RepeatFinder(ServerContext context, IntFunction<@Nullable EdgeStore> storesByShard) {
        this.context = context;
        this.storesByShard = storesByShard;
        lastPaymentNanos = context.getNanoTime();
    }

    /** Answers another gateway's {@link GatewayRequest.FindRepeats}. */
    public void answerSearch(Caller caller, List<Edge> edges) {
        Consumer<long[]> sendVersions = versions -> {
            var writer = new ByteWriter();
            Arrays.stream(versions).forEach(writer::writeVarint);
            caller.sendResult(0, Bytes.wrap(writer));
        };
        if (!findRepeats(edges, new WriteKeys(context.partitioner(), edges, List.of()), sendVersions)) {
            sendVersions.accept(new long[edges.size()]);
        }
    }

    /**
     * Returns false if no edge is likely to be stored, or if the search is skipped. Otherwise onDone later gets, for each edge, a version that contains
     * it, or 0.
     */
    boolean findRepeats(List<Edge> edges, WriteKeys keys, Consumer<long[]> onDone) {
        long nowNanos = context.getNanoTime();
        long intervalNanos = Math.min(nowNanos - lastPaymentNanos, MAX_SAMPLE_NANOS);
        lastPaymentNanos = nowNanos;
        averageIntervalNanos += (intervalNanos - averageIntervalNanos) / AVERAGED_PAYMENT_COUNT;
        if (pendingReadCount >= MAX_PENDING_READS || averageIntervalNanos < MIN_PAYMENT_INTERVAL_NANOS) {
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
