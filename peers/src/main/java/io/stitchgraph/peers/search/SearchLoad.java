package io.stitchgraph.peers.search;

import io.stitchgraph.peers.search.SearchGraph.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** A closed loop of searches, in which every answer is checked. */
record SearchLoad(List<Query> queries, Duration duration) {
    record Result(double searchesPerSecond, double p50Millis, double p99Millis) {}

    /**
     * @param searcher returns the hops from a key to the nearest ban, or NOT_FOUND
     * @throws ExecutionException if a search fails or its answer is wrong
     */
    Result runSearches(Function<String, CompletableFuture<Integer>> searcher, int concurrency)
            throws InterruptedException, ExecutionException {
        Histogram latencyNanos = new ConcurrentHistogram(Duration.ofMinutes(1).toNanos(), 2);
        var permits = new Semaphore(concurrency);
        var firstFailure = new CompletableFuture<Void>();
        long startNanos = System.nanoTime();
        for (int index = 0; System.nanoTime() - startNanos < duration.toNanos() && !firstFailure.isDone(); index++) {
            Query query = queries.get(index % queries.size());
            permits.acquire();
            long sendNanos = System.nanoTime();
            searcher.apply(query.key())
                    .thenAccept(hops -> {
                        if (hops != query.expectedHops()) {
                            throw new IllegalStateException("%s was answered with hops=%d".formatted(query, hops));
                        }
                        latencyNanos.recordValue(System.nanoTime() - sendNanos);
                    })
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            firstFailure.completeExceptionally(failure);
                        }
                        permits.release();
                    });
        }
        permits.acquire(concurrency);
        firstFailure.complete(null);
        firstFailure.get();
        return new Result(
                (double) latencyNanos.getTotalCount() * 1e9 / (double) (System.nanoTime() - startNanos),
                (double) latencyNanos.getValueAtPercentile(50) / 1e6,
                (double) latencyNanos.getValueAtPercentile(99) / 1e6);
    }
}
