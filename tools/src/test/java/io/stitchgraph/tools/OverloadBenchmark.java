package io.stitchgraph.tools;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Offers writes at fixed rates to a local cluster, and prints each second's goodput and refusals. Unlike bench, it
 * neither retries nor slows down, and it checks no answer. See docs/overload.md.
 *
 * <p>Arguments: the cluster's directory, edges for each write, connections for each server, and steps of the form
 * EDGES_PER_SECOND:SECONDS[:MAX_WRITES_IN_FLIGHT]. Without the last field, a step uses every connection.
 */
public final class OverloadBenchmark {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int CHECKS_PER_SECOND = 200;
    private static final int ACCOUNT_COUNT = 200_000;

    private final SplittableRandom random = new SplittableRandom();
    private final StitchgraphClient writeClient;
    private final StitchgraphClient checkClient;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final int totalConnectionCount;
    private final int batchSize;
    private final Outcomes writes = new Outcomes();
    private final Outcomes checks = new Outcomes();

    private OverloadBenchmark(List<URI> urls, int batchSize, int connectionCount) {
        this.batchSize = batchSize;
        writeClient = new StitchgraphClient(new ClientOptions(urls)
                .setMaxAttempts(1)
                .setIoThreadCount(4)
                .setMaxConnectionsPerServer(connectionCount));
        checkClient = new StitchgraphClient(new ClientOptions(urls).setMaxAttempts(1));
        totalConnectionCount = connectionCount * urls.size();
    }

    public static void main(String[] arguments) throws IOException {
        var benchmark = new OverloadBenchmark(
                LocalCluster.open(Path.of(arguments[0])).getUrls(),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]));
        for (String step : List.of(arguments).subList(3, arguments.length)) {
            String[] fields = step.split(":", 3);
            int maxInFlightCount = fields.length > 2 ? Integer.parseInt(fields[2]) : benchmark.totalConnectionCount;
            for (int second = 0; second < Integer.parseInt(fields[1]); second++) {
                benchmark.runSecond(Integer.parseInt(fields[0]), maxInFlightCount);
            }
        }
        benchmark.writeClient.close();
        benchmark.checkClient.close();
    }

    private void runSecond(int edgeRate, int maxInFlightCount) {
        long startNanos = System.nanoTime();
        long dueWriteCount = 0;
        long checkCount = 0;
        long sentCount = 0;
        for (long nanos = 0; nanos < SECOND_NANOS; nanos = System.nanoTime() - startNanos) {
            for (; dueWriteCount < nanos * edgeRate / batchSize / SECOND_NANOS; dueWriteCount++) {
                if (inFlightCount.get() < maxInFlightCount) {
                    inFlightCount.incrementAndGet();
                    sentCount++;
                    sendWrite();
                }
            }
            for (; checkCount < nanos * CHECKS_PER_SECOND / SECOND_NANOS; checkCount++) {
                checks.recordCall(checkClient.async().readComponent(selectAccount(), ReadMode.FRESH));
            }
            LockSupport.parkNanos(200_000);
        }
        System.out.printf(
                "offered=%d sent=%d edges: %s | checks: %s%n",
                edgeRate, sentCount * batchSize, writes.formatInterval(batchSize), checks.formatInterval(1));
    }

    private void sendWrite() {
        List<Edge> edges = new ArrayList<>(batchSize);
        for (int index = 0; index < batchSize; index++) {
            String account = selectAccount();
            edges.add(new Edge(account, account + "-card-" + random.nextInt(8)));
        }
        CompletableFuture<?> call =
                writeClient.async().writeEdges(edges, List.of(edges.getFirst().source()));
        writes.recordCall(call);
        call.whenComplete((_, _) -> inFlightCount.decrementAndGet());
    }

    private String selectAccount() {
        return "account:" + random.nextInt(ACCOUNT_COUNT);
    }

    /** The calls of one kind that have ended since the last report, with latencies in microseconds. Thread-safe. */
    private static final class Outcomes {
        private final Recorder successes = new Recorder(2);
        private final Recorder refusals = new Recorder(2);
        private final LongAdder failureCount = new LongAdder();

        void recordCall(CompletableFuture<?> call) {
            long startNanos = System.nanoTime();
            call.whenComplete((_, failure) -> {
                long micros = (System.nanoTime() - startNanos) / 1000;
                if (failure == null) {
                    successes.recordValue(micros);
                } else if ((failure instanceof CompletionException ? failure.getCause() : failure)
                                instanceof StitchgraphException known
                        && known.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
                    refusals.recordValue(micros);
                } else {
                    failureCount.increment();
                }
            });
        }

        String formatInterval(int itemsPerCall) {
            return "served=%s refused=%s failed=%d"
                    .formatted(
                            formatHistogram(successes.getIntervalHistogram(), itemsPerCall),
                            formatHistogram(refusals.getIntervalHistogram(), itemsPerCall),
                            failureCount.sumThenReset() * itemsPerCall);
        }

        private static String formatHistogram(Histogram histogram, int itemsPerCall) {
            return "%d (p50 %d, p99 %d ms)"
                    .formatted(
                            histogram.getTotalCount() * itemsPerCall,
                            histogram.getValueAtPercentile(50) / 1000,
                            histogram.getValueAtPercentile(99) / 1000);
        }
    }
}
