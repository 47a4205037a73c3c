package io.stitchgraph.peers.search;

import static io.stitchgraph.peers.search.SearchGraph.NOT_FOUND;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One step of bin/compare-searches. */
@Command(name = "compare-searches")
public final class CompareSearchesCommand implements Callable<Integer> {
    private static final int QUERY_COUNT = 500_000;

    private enum Step {
        WRITE_CSV,
        /** Measures the embedded database, and then serves Bolt until standard input ends. */
        NEO4J_EMBEDDED,
        NEO4J_BOLT,
        STITCHGRAPH
    }

    @Parameters(paramLabel = "STEP")
    private Step step;

    @Option(names = "--directory", required = true)
    private Path directory;

    @Option(names = "--port", required = true)
    private int port;

    @Option(names = "--edges", required = true)
    private long edgeCount;

    @Option(names = "--duration", required = true)
    private int stepSeconds;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CompareSearchesCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        switch (step) {
            case WRITE_CSV -> new SearchGraph(edgeCount).writeCsvFiles(directory);
            case NEO4J_EMBEDDED -> {
                measureEmbedded(createLoad());
                System.out.println("serving");
                System.in.readAllBytes();
            }
            case NEO4J_BOLT -> measureBolt(createLoad());
            case STITCHGRAPH -> measureStitchgraph(createLoad());
        }
        return 0;
    }

    private SearchLoad createLoad() {
        return new SearchLoad(new SearchGraph(edgeCount).drawQueries(QUERY_COUNT), Duration.ofSeconds(stepSeconds));
    }

    private void measureEmbedded(SearchLoad load) throws InterruptedException, ExecutionException {
        var neo4j = new EmbeddedNeo4j(directory);
        Executor executor = new ForkJoinPool();
        printRate(
                "neo4j_embedded_java",
                load,
                256,
                key -> CompletableFuture.supplyAsync(() -> neo4j.searchWithJava(key), executor));
        printRate(
                "neo4j_embedded_cypher",
                load,
                256,
                key -> CompletableFuture.supplyAsync(() -> neo4j.searchWithCypher(key), executor));
    }

    private void measureBolt(SearchLoad load) throws InterruptedException, ExecutionException {
        try (var client = new BoltClient(port)) {
            printRate("neo4j_bolt", load, 64, client::searchWithCypher);
        }
    }

    private void measureStitchgraph(SearchLoad load) throws InterruptedException, ExecutionException {
        var options = new ClientOptions(List.of(URI.create("http://127.0.0.1:" + port)))
                .setIoThreadCount(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
        var limits = SearchOptions.DEFAULT.withMaxHops(SearchGraph.MAX_HOPS).withMaxDegree(SearchGraph.MAX_DEGREE);
        try (var client = new StitchgraphClient(options)) {
            client.warmUp();
            printRate(
                    "stitchgraph",
                    load,
                    1024,
                    key -> client.async()
                            .findPathToBan(List.of(key), limits, ReadMode.FRESH)
                            .thenApply(result ->
                                    result.path().isFound() ? result.path().getHopCount() : NOT_FOUND));
        }
    }

    /** Two unmeasured steps warm the caches and the JIT up. */
    private static void printRate(
            String name, SearchLoad load, int concurrency, Function<String, CompletableFuture<Integer>> searcher)
            throws InterruptedException, ExecutionException {
        load.runSearches(searcher, concurrency);
        load.runSearches(searcher, concurrency);
        SearchLoad.Result result = load.runSearches(searcher, concurrency);
        System.out.printf(
                Locale.ROOT,
                "%s_searches_per_second %.0f (%d in flight, p50 %.1f ms, p99 %.1f ms)%n",
                name,
                result.searchesPerSecond(),
                concurrency,
                result.p50Millis(),
                result.p99Millis());
    }
}
