package io.stitchgraph.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.cli.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures write-then-check on a local cluster before, during and after a flood of other requests. Checks are open-loop
 * and count from their scheduled times. The flood's clients are closed-loop and ignore Retry-After. No answer is
 * verified. See docs/overload.md.
 *
 * <p>Each flood runs in its own process at the lowest priority, so that building its bodies does not delay the threads
 * that send checks. Pin the servers to other cores, or that priority also weakens the flood.
 *
 * <p>Arguments: the cluster's directory, checks a second, seconds for each phase, and the names of {@link Flood}s.
 */
public final class YieldBenchmark {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int CHECK_THREAD_COUNT = 24;
    private static final int BULK_ITEM_COUNT = 10_000;
    private static final int GIANT_SIZE = 300_000;
    private static final int ACCOUNT_COUNT = 1_000_000;
    private static final String GIANT = "giant:0";

    /** body is null for a GET. */
    private record Request(String target, String body) {}

    private enum Flood {
        EDGES(24, BULK_ITEM_COUNT, () -> createEdgeWrite(BULK_ITEM_COUNT, "")),
        LONG_KEYS(24, BULK_ITEM_COUNT, () -> createEdgeWrite(BULK_ITEM_COUNT, "x".repeat(230))),
        BATCHES(24, 1000, () -> createEdgeWrite(1000, "")),
        BANS(24, BULK_ITEM_COUNT, () -> createBanWrite(BULK_ITEM_COUNT)),
        SINGLE_BANS(300, 1, () -> createBanWrite(1)),
        MEMBERS(24, 100_000, () -> new Request("/v1/members?limit=100000&node=" + GIANT, null)),
        SMALL_PAGES(96, 1000, () -> new Request("/v1/members?node=" + GIANT, null)),
        SUBGRAPHS(24, 10_000, () -> new Request("/v1/subgraph?limit=10000&node=" + GIANT, null)),
        ONE_LISTING(1, 100_000, () -> new Request("/v1/members?limit=100000&node=" + GIANT, null));

        final int clientCount;
        final int itemCount;

        @SuppressWarnings("ImmutableEnumChecker")
        final Supplier<Request> requestFactory;

        Flood(int clientCount, int itemCount, Supplier<Request> requestFactory) {
            this.clientCount = clientCount;
            this.itemCount = itemCount;
            this.requestFactory = requestFactory;
        }
    }

    private final List<URI> urls;
    private final Duration phaseDuration;
    private final Recorder checkMicros = new Recorder(2);
    private final LongAdder failedCheckCount = new LongAdder();

    private YieldBenchmark(List<URI> urls, Duration phaseDuration) {
        this.urls = urls;
        this.phaseDuration = phaseDuration;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        YieldBenchmark benchmark = createBenchmark(arguments[0], arguments[2]);
        benchmark.writeGiantIfAbsent();
        int checkRate = Integer.parseInt(arguments[1]);
        for (int index = 0; index < CHECK_THREAD_COUNT && checkRate > 0; index++) {
            int threadIndex = index;
            Thread.ofPlatform().daemon().start(() -> benchmark.sendChecks(threadIndex, SECOND_NANOS / checkRate));
        }
        Thread.sleep(benchmark.phaseDuration);
        for (String name : List.of(arguments).subList(3, arguments.length)) {
            benchmark.measureFlood(arguments[0], Flood.valueOf(name));
        }
    }

    /** The entry point of a flood's process. Arguments: the cluster's directory, seconds, and the {@link Flood}. */
    public static final class FloodProcess {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            createBenchmark(arguments[0], arguments[1]).sendFlood(Flood.valueOf(arguments[2]));
        }
    }

    private static YieldBenchmark createBenchmark(String directory, String phaseSeconds) throws IOException {
        System.setProperty("http.maxConnections", "1000");
        return new YieldBenchmark(
                LocalCluster.open(Path.of(directory)).getUrls(), Duration.ofSeconds(Long.parseLong(phaseSeconds)));
    }

    private void measureFlood(String directory, Flood flood) throws IOException, InterruptedException {
        String before = measureChecks(phaseDuration);
        Process process = new ProcessBuilder(
                        "nice",
                        "-n19",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseParallelGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FloodProcess.class.getName(),
                        directory,
                        Long.toString(phaseDuration.toSeconds()),
                        flood.name())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String during;
        String floodSummary;
        try (BufferedReader output = process.inputReader(UTF_8)) {
            output.readLine(); // The flood starts after its first line.
            during = measureChecks(phaseDuration);
            floodSummary = output.readLine();
        }
        String after = measureChecks(Duration.ofSeconds(1));
        if (process.waitFor() != 0) {
            throw new IOException("the process of flood=" + flood + " had exitCode=" + process.exitValue());
        }
        System.out.printf(
                "%s: checks before %s, during %s, in the next second %s; %s%n",
                flood, before, during, after, floodSummary);
    }

    /** Prints one line before the first request, and the summary after the last response. */
    private void sendFlood(Flood flood) throws InterruptedException {
        List<Request> firstRequests =
                Stream.generate(flood.requestFactory).limit(flood.clientCount).toList();
        var servedCount = new LongAdder();
        var refusedCount = new LongAdder();
        var failedCount = new LongAdder();
        List<Thread> clients = new ArrayList<>();
        System.out.println("started");
        long startNanos = System.nanoTime();
        for (int index = 0; index < flood.clientCount; index++) {
            int clientIndex = index;
            clients.add(Thread.ofPlatform().start(() -> {
                Request request = firstRequests.get(clientIndex);
                while (System.nanoTime() - startNanos < phaseDuration.toNanos()) {
                    int status = sendRequest(clientIndex, request);
                    (status == 200 ? servedCount : status == 429 ? refusedCount : failedCount).increment();
                    request = status == 200 ? flood.requestFactory.get() : request;
                }
            }));
        }
        for (Thread client : clients) {
            client.join();
        }
        long itemRate = servedCount.sum() * flood.itemCount * SECOND_NANOS / (System.nanoTime() - startNanos);
        System.out.printf("flood %d items/s, %d refused, %d failed%n", itemRate, refusedCount.sum(), failedCount.sum());
    }

    private String measureChecks(Duration duration) throws InterruptedException {
        checkMicros.reset();
        failedCheckCount.reset();
        Thread.sleep(duration);
        Histogram histogram = checkMicros.getIntervalHistogram();
        return "(p50 %.1f, p99 %.1f ms, %d failed)"
                .formatted(
                        histogram.getValueAtPercentile(50) / 1e3,
                        histogram.getValueAtPercentile(99) / 1e3,
                        failedCheckCount.sum());
    }

    private void sendChecks(int threadIndex, long intervalNanos) {
        for (long dueNanos = System.nanoTime() + threadIndex * intervalNanos;
                ;
                dueNanos += CHECK_THREAD_COUNT * intervalNanos) {
            while (dueNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            if (sendRequest(threadIndex, createEdgeWrite(2, "")) != 200) {
                failedCheckCount.increment();
            }
            checkMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
        }
    }

    private void writeGiantIfAbsent() throws IOException {
        URI lastNode = urls.getFirst().resolve("/v1/component?node=giant:" + (GIANT_SIZE - 1));
        try (InputStream response = lastNode.toURL().openStream()) {
            if (new String(response.readAllBytes(), UTF_8).contains("\"exists\":true")) {
                return;
            }
        }
        for (int firstIndex = 0; firstIndex < GIANT_SIZE; firstIndex += BULK_ITEM_COUNT) {
            var edges = new StringJoiner(",", "{\"edges\":[", "]}");
            for (int index = firstIndex; index < firstIndex + BULK_ITEM_COUNT; index++) {
                edges.add(formatEdge("giant:" + index, GIANT));
            }
            int status = sendRequest(0, new Request("/v1/edges", edges.toString()));
            if (status != 200) {
                throw new IOException("a write of the giant got status=" + status);
            }
        }
    }

    private int sendRequest(int clientIndex, Request request) {
        try {
            var connection = (HttpURLConnection) urls.get(clientIndex % urls.size())
                    .resolve(request.target())
                    .toURL()
                    .openConnection();
            if (request.body() != null) {
                connection.setDoOutput(true);
                connection.setRequestProperty("Content-Type", "application/json");
                connection.getOutputStream().write(request.body().getBytes(UTF_8));
            }
            int status = connection.getResponseCode();
            try (InputStream response = status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
                response.transferTo(OutputStream.nullOutputStream());
            }
            return status;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Request createEdgeWrite(int edgeCount, String keySuffix) {
        var edges = new StringJoiner(",", "{\"edges\":[", "],\"check\":[\"" + selectAccount() + "\"]}");
        for (int index = 0; index < edgeCount; index++) {
            String account = selectAccount() + keySuffix;
            edges.add(formatEdge(
                    account, account + "-" + ThreadLocalRandom.current().nextInt(4)));
        }
        return new Request("/v1/edges", edges.toString());
    }

    private static Request createBanWrite(int keyCount) {
        var keys = new StringJoiner(",", "{\"nodes\":[", "],\"banned\":true}");
        for (int index = 0; index < keyCount; index++) {
            keys.add('"' + selectAccount() + '"');
        }
        return new Request("/v1/bans", keys.toString());
    }

    private static String formatEdge(String source, String target) {
        return "{\"source\":\"" + source + "\",\"target\":\"" + target + "\"}";
    }

    private static String selectAccount() {
        return "account:" + ThreadLocalRandom.current().nextInt(ACCOUNT_COUNT);
    }
}
