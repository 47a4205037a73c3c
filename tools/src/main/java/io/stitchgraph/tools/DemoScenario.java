package io.stitchgraph.tools;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.graph.TrafficProfile;
import io.stitchgraph.workload.load.Benchmark;
import io.stitchgraph.workload.load.BenchmarkSettings;
import io.stitchgraph.workload.load.ClusterAccess;
import io.stitchgraph.workload.load.LoadThreads;
import io.stitchgraph.workload.load.Protocol;
import io.stitchgraph.workload.load.ServerResources;
import io.stitchgraph.workload.report.BenchmarkReport;
import io.stitchgraph.workload.report.Measure;
import io.stitchgraph.workload.report.ReportPrinter;
import io.stitchgraph.workload.report.StepReport;
import io.stitchgraph.workload.search.SearchLimits;
import io.stitchgraph.workload.verify.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** What the demo does with an empty cluster. Every printed figure is measured or read from the cluster. */
final class DemoScenario {
    private static final GraphParameters PARAMETERS = TrafficProfile.HUBS.createParameters(1, "demo");
    private static final SearchLimits LIMITS = new SearchLimits(4, 30, 2000);
    private static final long PRELOAD_EDGES = 300_000;
    private static final long SCORED_EDGES = 25_000;
    private static final int EDGE_RATE_PER_CORE = 500;
    private static final int MAX_EDGE_RATE = 10_000;
    private static final Duration WARMUP = Duration.ofSeconds(8);
    private static final Duration DURATION = Duration.ofSeconds(5);

    private final SyntheticGraph graph = new SyntheticGraph(PARAMETERS, Slice.WHOLE);
    private final ClusterAccess access;
    private final PrintWriter output;
    private final int edgeRate =
            Math.min(MAX_EDGE_RATE, EDGE_RATE_PER_CORE * Runtime.getRuntime().availableProcessors());

    DemoScenario(List<URI> urls, PrintWriter output) {
        this.access = new ClusterAccess(urls, null, null, false);
        this.output = output;
    }

    /** Returns the key of a flagged account of a ring in the giant. Throws if any answer is wrong. */
    String run() throws IOException, InterruptedException {
        try (StitchgraphClient client =
                new StitchgraphClient(access.createClientOptions().setTimeout(VerifyCommand.TIMEOUT))) {
            output.printf("%n2. Loading payments that link accounts to cards, devices, addresses and carrier IPs%n");
            BenchmarkReport.Transfer preload =
                    runBenchmark(0, PRELOAD_EDGES, Duration.ZERO).preload();
            output.printf(Locale.ROOT, "   %,d edges in %.1f s%n", preload.itemCount(), preload.seconds());
            long loadedVersion = client.readVersion();

            output.printf("%n3. Checking the next payments with two rules%n");
            var comparison = new RuleComparison(client, graph, LIMITS.createOptions());
            comparison.checkPayments(
                    Slice.WHOLE.countPayments(PRELOAD_EDGES), Slice.WHOLE.countPayments(PRELOAD_EDGES + SCORED_EDGES));
            comparison.printScores(output);
            GraphPath path = comparison.getLongestRingPath();
            printPath(client, path);

            runFraudChecks(PRELOAD_EDGES + SCORED_EDGES);

            output.printf(
                    "%n6. Recomputing every component from an export, and comparing it with the cluster's answers%n");
            verifyVersion(client, ReadMode.pinned(loadedVersion));
            verifyVersion(client, ReadMode.FRESH);
            return path.nodes().getFirst();
        }
    }

    private void runFraudChecks(long position) throws IOException, InterruptedException {
        output.printf(
                Locale.ROOT,
                "%n5. Streaming %,d edges/s for %d s. Each payment's write also searches for the nearest ban.%n",
                edgeRate,
                WARMUP.plus(DURATION).toSeconds());
        BenchmarkReport report = runBenchmark(position, 0, DURATION);
        StepReport step = report.steps().getFirst();
        new ReportPrinter(output)
                .printLatencies(
                        step,
                        List.of(Measure.WRITE_CHECK, Measure.WRITE_CHECK_NEAR_BAN, Measure.READ, Measure.LISTING));
        output.printf(
                Locale.ROOT,
                "   %,d answers checked, %,d wrong. The JVMs are still warming up; bin/benchmark measures speed.%n",
                report.answers().checkedCount(),
                report.answers().wrongCount());
    }

    private void printPath(StitchgraphClient client, GraphPath path) {
        Component component =
                client.readComponent(path.nodes().getFirst(), ReadMode.FRESH).component();
        output.printf(
                Locale.ROOT,
                "%n4. Why %s was flagged, in a component of %,d nodes with %,d bans%n",
                component.node(),
                component.size(),
                component.bannedCount());
        path.edges().forEach(edge -> output.printf("   %s %s %s%n", edge.source(), edge.type(), edge.target()));
        output.printf("   %s is banned%n", path.nodes().getLast());
    }

    private void verifyVersion(StitchgraphClient client, ReadMode mode) {
        Verifier.Result result = Verifier.verifyVersion(client, mode);
        output.printf("   %s%n", VerifyCommand.describeResult(result));
        VerifyCommand.checkDifferences(result.differenceCount());
    }

    private BenchmarkReport runBenchmark(long position, long preloadEdgeCount, Duration duration)
            throws IOException, InterruptedException {
        BenchmarkSettings settings = new BenchmarkSettings(
                PARAMETERS,
                Slice.WHOLE,
                position,
                new BenchmarkSettings.Preload(preloadEdgeCount, 1000, 8),
                new BenchmarkSettings.Load(
                        List.of((double) edgeRate), 1, WARMUP, duration, null, 0, 7.5, 10, false, false, LIMITS),
                Duration.ofSeconds(10),
                1,
                192,
                Protocol.CLIENT,
                1);
        BenchmarkReport report =
                Benchmark.run(settings, access, ServerResources.UNKNOWN, _ -> {}, LoadThreads.createSleeping());
        ReportOptions.checkAnswers(report);
        return report;
    }
}
