package io.stitchgraph.workload.load;

import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.search.SearchLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one benchmark process does. Edge counts and rates are totals over all slices, and the processes of one run must
 * have the same settings except for the slice index.
 *
 * @param position the number of edges of this graph that the cluster already holds
 * @param timeout a request that is not answered this long after its scheduled time is a miss
 * @param connectionCount the connections or concurrent calls of this process, half for writes and half for reads
 * @param clientThreadCount the I/O threads of the client, if protocol is CLIENT
 */
public record BenchmarkSettings(
        GraphParameters graph,
        Slice slice,
        long position,
        Preload preload,
        Load load,
        Duration timeout,
        int threadCount,
        int connectionCount,
        Protocol protocol,
        int clientThreadCount) {
    private static final int MAX_EDGES_PER_REQUEST = 10_000;

    /** A closed loop of large writes, or if isBulk a bulk load, whose batches have a fixed size. */
    public record Preload(long edgeCount, int edgesPerRequest, int concurrency, boolean isBulk) {
        public Preload(long edgeCount, int edgesPerRequest, int concurrency) {
            this(edgeCount, edgesPerRequest, concurrency, false);
        }

        public Preload {
            checkMinimum("preload edge count", edgeCount, 0);
            checkBatchSize("preload edges per request", edgesPerRequest);
            checkMinimum("preload concurrency", concurrency, 1);
        }
    }

    /**
     * The mixed load.
     *
     * @param edgeRates the edges per second of each step; empty for one closed-loop step
     * @param concurrency the unacknowledged writes of this process in a closed loop
     * @param stepDuration zero skips the warm-up and the measurement
     * @param startTime when the warm-up starts; null for right after the preload
     * @param edgesPerRequest 0 for one payment in each request
     * @param edgesPerQuery 0 for no queries
     * @param listingRate listings of small components per second
     * @param listsGiant true to list the giant component over and over during the measurement
     * @param search the limits of a search for the nearest ban with every write; null for none
     */
    public record Load(
            List<Double> edgeRates,
            int concurrency,
            Duration warmup,
            Duration stepDuration,
            @Nullable Instant startTime,
            int edgesPerRequest,
            double edgesPerQuery,
            double listingRate,
            boolean listsGiant,
            boolean hasTimeline,
            @Nullable SearchLimits search) {
        public Load {
            edgeRates.forEach(rate -> checkMinimum("rate", rate, 1));
            checkMinimum("concurrency", concurrency, 1);
            checkMinimum("warm-up in milliseconds", warmup.toMillis(), 0);
            checkMinimum("duration in milliseconds", stepDuration.toMillis(), 0);
            checkMinimum("edges per query", edgesPerQuery, 0);
            checkMinimum("listing rate", listingRate, 0);
            if (edgesPerRequest != 0) {
                checkBatchSize("edges per request", edgesPerRequest);
            }
        }
    }

    public BenchmarkSettings {
        checkMinimum("position", position, 0);
        checkMinimum("timeout in milliseconds", timeout.toMillis(), 1);
        checkMinimum("thread count", threadCount, 1);
        checkMinimum("client thread count", clientThreadCount, 1);
        checkMinimum("connection count", connectionCount, 2L * threadCount);
        if (!load.stepDuration().isZero() && position + preload.edgeCount() < graph.reservedPairCount()) {
            throw new IllegalArgumentException(
                    "position + preload=%d must be at least reservedPairCount=%d, or no edge joins two components"
                            .formatted(position + preload.edgeCount(), graph.reservedPairCount()));
        }
        if (slice.countTotalEdges(slice.countPayments(position)) != position) {
            throw new IllegalArgumentException("position=%d must be a multiple of %d, as a previous run printed it"
                    .formatted(position, slice.count() * SyntheticGraph.ROUND_EDGES));
        }
    }

    private static void checkBatchSize(String name, int edgeCount) {
        if (edgeCount < 1 || edgeCount > MAX_EDGES_PER_REQUEST || edgeCount % SyntheticGraph.ROUND_EDGES != 0) {
            throw new IllegalArgumentException("%s must be a positive multiple of %d up to %d, but is %d"
                    .formatted(name, SyntheticGraph.ROUND_EDGES, MAX_EDGES_PER_REQUEST, edgeCount));
        }
    }

    private static void checkMinimum(String name, Number value, long minimum) {
        if (!Double.isFinite(value.doubleValue()) || value.doubleValue() < (double) minimum) {
            throw new IllegalArgumentException("%s must be at least %d, but is %s".formatted(name, minimum, value));
        }
    }
}
