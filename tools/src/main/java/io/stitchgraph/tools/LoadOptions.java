package io.stitchgraph.tools;

import static java.util.Objects.requireNonNullElse;

import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.load.BenchmarkSettings;
import io.stitchgraph.workload.load.Protocol;
import io.stitchgraph.workload.search.SearchLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that shape a benchmark's load. Use it as a picocli mixin. */
final class LoadOptions {
    private static final double DEFAULT_RATE = 30_000;
    private static final int MAX_DEFAULT_THREADS = 6;

    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            defaultValue = "client",
            description = "client for the public Java client, or http for plain HTTP. Default: client.")
    private Protocol protocol;

    @Option(
            names = "--preload",
            paramLabel = "EDGES",
            defaultValue = "1000000",
            description = "Edges to load before the warm-up; 0 skips the preload. Default: 1000000.")
    private long preloadEdgeCount;

    @Option(names = "--bulk", description = "Preload as one bulk load, in which each slice is a part.")
    private boolean isBulkPreload;

    @Option(
            names = "--preload-batch",
            paramLabel = "EDGES",
            defaultValue = "1000",
            description = "Edges in each request of the preload. Default: 1000.")
    private int preloadBatchSize;

    @Option(
            names = "--preload-concurrency",
            paramLabel = "N",
            defaultValue = "32",
            description = "Concurrent requests of this process in the preload. Default: 32.")
    private int preloadConcurrency;

    @Option(
            names = "--rate",
            paramLabel = "EDGES",
            split = ",",
            description = "Edges per second. Several rates run as consecutive steps. Default: 30000.")
    private @Nullable List<Double> edgeRates;

    @Option(names = "--saturate", description = "Run a closed loop instead of a fixed rate.")
    private boolean isClosedLoop;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Concurrent writes of this process with --saturate. Default: 512, or 32 for batches.")
    private @Nullable Integer concurrency;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            defaultValue = "20",
            description = "Unmeasured load, which rises to the first rate in its first half. Default: 20.")
    private double warmupSeconds;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "Length of each step; 0 runs only the preload. Default: 30.")
    private double durationSeconds;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "Start the warm-up at this Unix time, so that several processes measure the same interval.")
    private @Nullable Long startEpochSeconds;

    @Option(
            names = "--batch",
            paramLabel = "EDGES",
            defaultValue = "0",
            description = "Edges in each write, a multiple of 10 up to 10000. Default: one payment of 1 to 4 edges.")
    private int edgesPerRequest;

    @Option(
            names = "--edges-per-query",
            paramLabel = "N",
            defaultValue = "7.5",
            description = "Edges for each fresh read; 0 sends no reads. Default: 7.5.")
    private double edgesPerQuery;

    @Option(
            names = "--listing-rate",
            paramLabel = "N",
            defaultValue = "20",
            description = "Listings per second of components of up to 1000 members. Default: 20.")
    private double listingRate;

    @Option(names = "--list-giant", description = "List the giant component over and over during the measurement.")
    private boolean listsGiant;

    @Option(names = "--timeline", description = "Report each second as well.")
    private boolean hasTimeline;

    @Option(
            names = "--timeout-millis",
            paramLabel = "N",
            defaultValue = "5000",
            description = "A request without an answer this long after its scheduled time is a miss. Default: 5000.")
    private long timeoutMillis;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops. Default: 3/8 of the cores, or with http all but one; at most 6.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--client-threads",
            paramLabel = "N",
            description = "I/O threads of the client. Default: all but one of the remaining cores, at most 6.")
    private @Nullable Integer clientThreadCount;

    @Option(
            names = "--connections",
            paramLabel = "N",
            defaultValue = "3072",
            description = "Concurrent calls or HTTP connections, half of them for writes. Default: 3072.")
    private int connectionCount;

    @ArgGroup(exclusive = false)
    private @Nullable SearchOptions searchOptions;

    private static final class SearchOptions {
        @Option(
                names = "--nearest-ban",
                required = true,
                description = "Search for the nearest ban with every write. A search that fails is a miss.")
        boolean isEnabled;

        @Option(names = "--max-hops", paramLabel = "N", description = "For --nearest-ban. Default: 4.")
        int maxHops = 4;

        @Option(names = "--max-degree", paramLabel = "N", description = "For --nearest-ban. Default: 30.")
        int maxDegree = 30;

        @Option(
                names = "--max-lag-millis",
                paramLabel = "N",
                description = "For --nearest-ban; 0 makes the search fresh. Default: 2000.")
        long maxLagMillis = 2000;

        @Nullable
        SearchLimits createLimits() {
            return isEnabled ? new SearchLimits(maxHops, maxDegree, maxLagMillis) : null;
        }
    }

    BenchmarkSettings createSettings(GraphParameters graph, Slice slice, long position) {
        if (isClosedLoop ? edgeRates != null : concurrency != null) {
            throw new IllegalArgumentException("--saturate excludes --rate, and --concurrency needs --saturate");
        }
        BenchmarkSettings.Load load = new BenchmarkSettings.Load(
                isClosedLoop ? List.of() : requireNonNullElse(edgeRates, List.of(DEFAULT_RATE)),
                requireNonNullElse(concurrency, edgesPerRequest == 0 ? 512 : 32),
                Duration.ofMillis(Math.round(warmupSeconds * 1000)),
                Duration.ofMillis(Math.round(durationSeconds * 1000)),
                startEpochSeconds == null ? null : Instant.ofEpochSecond(startEpochSeconds),
                edgesPerRequest,
                edgesPerQuery,
                listingRate,
                listsGiant,
                hasTimeline,
                searchOptions == null ? null : searchOptions.createLimits());
        long coreCount = Runtime.getRuntime().availableProcessors();
        int loopCount = requireNonNullElse(
                threadCount,
                Math.clamp(protocol == Protocol.HTTP ? coreCount - 1 : coreCount * 3 / 8, 1, MAX_DEFAULT_THREADS));
        return new BenchmarkSettings(
                graph,
                slice,
                position,
                new BenchmarkSettings.Preload(preloadEdgeCount, preloadBatchSize, preloadConcurrency, isBulkPreload),
                load,
                Duration.ofMillis(timeoutMillis),
                loopCount,
                connectionCount,
                protocol,
                requireNonNullElse(clientThreadCount, Math.clamp(coreCount - loopCount - 1, 1, MAX_DEFAULT_THREADS)));
    }
}
