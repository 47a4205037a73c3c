package io.stitchgraph.tools.deadlines;

import io.stitchgraph.cli.Main;
import io.stitchgraph.example.CheckoutService;
import io.stitchgraph.tools.BenchCommand;
import io.stitchgraph.tools.deadlines.PaymentLog.Range;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench-deadlines} command. docs/internals/benchmarking.md explains its output. */
@Command(
        name = "bench-deadlines",
        description = "Start a temporary TLS cluster and the example checkout service, and count the payments that miss"
                + " 50 ms while servers fail, restart and leave. Needs Linux.")
public final class DeadlinesCommand implements Callable<Integer> {
    private static final int FIRST_PAYMENT_COUNT = 1000;
    /** One second for the recovery, one in which the latency is measured, and time for that second's decisions. */
    private static final Duration RECOVERY_DURATION = Duration.ofMillis(2500);
    /** Includes the return of leadership to a server. */
    private static final Duration RETURN_DURATION = Duration.ofSeconds(7);

    /** In the order of execution. */
    enum Event {
        KILL,
        PAUSE,
        ROLLING_RESTART,
        REMOVE,
        SERVICE_START
    }

    private interface Action {
        /** Returns when the fault has ended. */
        void run() throws IOException, InterruptedException;
    }

    @Spec
    CommandSpec spec;

    @Option(names = "--servers", paramLabel = "N", description = "From 4 to 15. Default: ${DEFAULT-VALUE}.")
    int serverCount = 6;

    @Option(names = "--base-port", paramLabel = "P", description = "Uses 2N ports from P. Default: ${DEFAULT-VALUE}.")
    int basePort = 7700;

    @Option(names = "--rate", paramLabel = "R", description = "Payments a second. Default: ${DEFAULT-VALUE}.")
    int rate = 2000;

    @Option(
            names = "--preload",
            paramLabel = "EDGES",
            description = "Edges to load first, of which a third add a node. Default: ${DEFAULT-VALUE}.")
    long preloadEdgeCount;

    @Option(
            names = "--events",
            split = ",",
            paramLabel = "EVENT",
            description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
    List<Event> events = List.of(Event.values());

    @Option(
            names = "--baseline-seconds",
            paramLabel = "S",
            description = "Length of the run without events, and of the load before it. Default: ${DEFAULT-VALUE}.")
    int baselineSeconds = 15;

    @Option(
            names = "--service-java",
            paramLabel = "FILE",
            description = "The service's java executable, 17 or newer. Default: that of this command.")
    Path serviceJava = ServiceProcess.OWN_JAVA;

    @Option(names = "--keep", description = "Keep the cluster's directory with the logs.")
    boolean isDirectoryKept;

    private final Map<String, String> results = new LinkedHashMap<>();
    private PaymentLog log = new PaymentLog();
    private Range baseline = new Range(0, 0);

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (serverCount < 4 || serverCount > 15 || rate < 100 || baselineSeconds < 1) {
            throw new IllegalArgumentException(
                    "--servers %d must be from 4 to 15, --rate %d at least 100 and --baseline-seconds %d at least 1"
                            .formatted(serverCount, rate, baselineSeconds));
        }
        Path directory = Files.createTempDirectory("stitchgraph-deadlines.");
        spec.commandLine().getErr().println("Starting " + serverCount + " servers in " + directory);
        try (var cluster = new TlsCluster(directory, serverCount, basePort)) {
            Thread hook = new Thread(() -> closeCluster(cluster));
            Runtime.getRuntime().addShutdownHook(hook);
            runBenchmark(cluster);
            Runtime.getRuntime().removeShutdownHook(hook);
        }
        results.forEach((name, value) -> getOutput().println(name + " " + value));
        if (!isDirectoryKept) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
        return 0;
    }

    private void runBenchmark(TlsCluster cluster) throws IOException, InterruptedException, ExecutionException {
        cluster.startServers(IntStream.range(0, serverCount).boxed().toList());
        cluster.getClient(0).writeBans(Traffic.listBannedNodes(), true);
        if (preloadEdgeCount > 0) {
            preloadGraph(cluster);
        }
        try (var service = new ServiceProcess(serviceJava, cluster, rate, 0)) {
            log = service.log;
            measureBaseline();
            injectFaults(cluster);
            service.finishLoad();
        }
        if (events.contains(Event.SERVICE_START)) {
            try (var service = new ServiceProcess(serviceJava, cluster, rate, log.countPayments())) {
                Thread.sleep(Duration.ofSeconds(FIRST_PAYMENT_COUNT / rate + 2));
                service.finishLoad();
                long missCount = service.log.countMisses(new Range(0, FIRST_PAYMENT_COUNT));
                results.put("service_start_missed_of_" + FIRST_PAYMENT_COUNT, Long.toString(missCount));
            }
        }
    }

    private void preloadGraph(TlsCluster cluster) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "bench", "--duration=0", "--protocol=http", "--threads=2", "--merge-share=0.34", "--repeat-share=0"));
        arguments.add("--preload=" + preloadEdgeCount);
        arguments.add("--ca-file=" + cluster.getCaFile());
        arguments.add("--token-file=" + cluster.getTokenFile("write"));
        cluster.getUrls().forEach(url -> arguments.add("--url=" + url));
        int exitCode = Main.createCommandLine(List.of(BenchCommand.class))
                .setOut(spec.commandLine().getErr())
                .execute(arguments.toArray(String[]::new));
        if (exitCode != 0) {
            throw new IOException(
                    "the load of --preload=%d failed with exitCode=%d".formatted(preloadEdgeCount, exitCode));
        }
    }

    private void measureBaseline() throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(baselineSeconds));
        int startPosition = log.countPayments();
        Thread.sleep(Duration.ofSeconds(baselineSeconds));
        baseline = new Range(startPosition, log.countPayments());
        Thread.sleep(Duration.ofMillis(500));
        getOutput().printf("%-24s %8s %7s %9s %13s%n", "event", "seconds", "missed", "excess s", "p99 after, ms");
        printRow("none", baseline, baseline);
        results.put("baseline_missed", Long.toString(log.countMisses(baseline)));
        for (String percentile : List.of("50", "99", "99.9")) {
            results.put(
                    "baseline_p" + percentile + "_ms",
                    formatNumber(log.computePercentileMillis(baseline, Double.parseDouble(percentile))));
        }
    }

    private void injectFaults(TlsCluster cluster) throws IOException, InterruptedException {
        for (String role : events.contains(Event.KILL) ? List.of("root", "other") : List.<String>of()) {
            int serverId = role.equals("root") ? cluster.findRootLeader() : cluster.findOtherServer();
            measureEvent("kill_" + role, RECOVERY_DURATION, () -> cluster.stopServer(serverId, true));
            measureEvent("return_" + role, RETURN_DURATION, () -> cluster.startServers(List.of(serverId)));
        }
        for (String role : events.contains(Event.PAUSE) ? List.of("root", "other") : List.<String>of()) {
            for (int millis : List.of(5000, 1000, 200)) {
                int serverId = role.equals("root") ? cluster.findRootLeader() : cluster.findOtherServer();
                measureEvent(
                        "pause_" + role + "_" + millis + "ms",
                        RETURN_DURATION,
                        () -> cluster.pauseServer(serverId, Duration.ofMillis(millis)));
            }
        }
        if (events.contains(Event.ROLLING_RESTART)) {
            // The root's leader is first, so that it is among the steps wherever leadership moves.
            int leaderId = cluster.findRootLeader();
            for (int step = 0; step < serverCount; step++) {
                int serverId = (leaderId + step) % serverCount;
                measureEvent(
                        "sigterm_restart_" + step, step == serverCount - 1 ? RETURN_DURATION : Duration.ZERO, () -> {
                            cluster.stopServer(serverId, false);
                            cluster.startServers(List.of(serverId));
                        });
            }
        }
        if (events.contains(Event.REMOVE)) {
            int serverId = cluster.findRootLeader();
            measureEvent("remove_root", RETURN_DURATION, () -> cluster.removeServer(serverId));
        }
    }

    /** Counts from the start of action until tailDuration after its end. */
    private void measureEvent(String name, Duration tailDuration, Action action)
            throws IOException, InterruptedException {
        int startPosition = log.countPayments();
        action.run();
        int actionEndPosition = log.countPayments();
        Thread.sleep(tailDuration);
        var range = new Range(startPosition, log.countPayments());
        // After this, each payment of the range has its decision or is a miss.
        Thread.sleep(CheckoutService.CHECK_TIMEOUT);
        printRow(
                name,
                range,
                new Range(
                        Math.min(actionEndPosition + rate, range.endPosition()),
                        Math.min(actionEndPosition + 2 * rate, range.endPosition())));
        results.put(name + "_missed_seconds", formatNumber(log.computeExcessMisses(range, baseline) / rate));
    }

    private void printRow(String name, Range range, Range latencyRange) {
        getOutput()
                .printf(
                        Locale.ROOT,
                        "%-24s %8.1f %7d %9.3f %13s%n",
                        name,
                        (double) range.countPayments() / rate,
                        log.countMisses(range),
                        log.computeExcessMisses(range, baseline) / rate,
                        latencyRange.countPayments() == 0
                                ? "-"
                                : formatNumber(log.computePercentileMillis(latencyRange, 99)))
                .flush();
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    private static String formatNumber(double value) {
        return String.format(Locale.ROOT, "%.3f", value);
    }

    private static void closeCluster(TlsCluster cluster) {
        try {
            cluster.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
