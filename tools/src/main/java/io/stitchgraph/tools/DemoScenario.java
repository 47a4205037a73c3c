package io.stitchgraph.tools;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.graph.GraphParameters;
import io.stitchgraph.workload.graph.PlantedComponent;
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
import io.stitchgraph.workload.verify.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** What the demo does with an empty cluster. Every printed figure is measured or read from the cluster. */
final class DemoScenario {
    private static final GraphParameters PARAMETERS = TrafficProfile.DEFAULT.createParameters(1, "demo");
    private static final long MIN_PRELOAD_EDGES = 200_000;
    private static final int MIN_RING_EDGES = 16;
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

    /** Returns the key of a card in a ring that closed during the load. Throws if any answer is wrong. */
    String run() throws IOException, InterruptedException {
        // The preload ends just before the payment that closes a ring, so that the load always closes one.
        long closingPosition = findRingClosure(Slice.WHOLE.countPayments(MIN_PRELOAD_EDGES));
        long preloadEdgeCount = Slice.WHOLE.countTotalEdges(closingPosition);
        PlantedComponent ring =
                graph.getGrowth(graph.countMerges(closingPosition)).component();
        String cardKey = graph.getKeyCodec().formatKey(ring.getNode(ring.splitIndex() + 1));
        try (StitchgraphClient client =
                new StitchgraphClient(access.createClientOptions().setTimeout(VerifyCommand.TIMEOUT))) {
            output.printf("%n2. Loading payments that link accounts to cards, devices and addresses%n");
            BenchmarkReport.Transfer preload =
                    runBenchmark(0, preloadEdgeCount, Duration.ZERO).preload();
            output.printf(Locale.ROOT, "   %,d edges in %.1f s%n", preload.itemCount(), preload.seconds());
            long loadedVersion = client.readComponent(cardKey, ReadMode.FRESH).version();

            runFraudChecks(preloadEdgeCount);
            printRing(client, cardKey, loadedVersion);

            output.printf(
                    "%n5. Recomputing every component from an export, and comparing it with the cluster's answers%n");
            verifyVersion(client, ReadMode.pinned(loadedVersion));
            verifyVersion(client, ReadMode.FRESH);
        }
        return cardKey;
    }

    /** Returns the position of the first payment from startPosition on that joins the two halves of a ring. */
    private long findRingClosure(long startPosition) {
        for (long position = startPosition; ; position++) {
            long mergeIndex = graph.countMerges(position);
            SyntheticGraph.Growth growth = graph.getGrowth(mergeIndex);
            PlantedComponent component = growth.component();
            if (graph.countMerges(position + 1) > mergeIndex
                    && component.kind() == PlantedComponent.Kind.RING
                    && growth.firstStep() + growth.stepCount() == component.stepCount()
                    && component.stepCount() >= MIN_RING_EDGES) {
                return position;
            }
        }
    }

    private void runFraudChecks(long position) throws IOException, InterruptedException {
        output.printf(
                Locale.ROOT,
                "%n3. Streaming %,d edges/s for %d s. Each payment's write also asks: is this linked to a banned account?%n",
                edgeRate,
                WARMUP.plus(DURATION).toSeconds());
        BenchmarkReport report = runBenchmark(position, 0, DURATION);
        StepReport step = report.steps().getFirst();
        new ReportPrinter(output).printLatencies(step, List.of(Measure.WRITE_CHECK, Measure.READ, Measure.LISTING));
        output.printf(
                Locale.ROOT,
                "   %,d answers checked, %,d wrong. The JVMs are still warming up; bin/benchmark measures speed.%n",
                report.answers().checkedCount(),
                report.answers().wrongCount());
    }

    private void printRing(StitchgraphClient client, String cardKey, long loadedVersion) {
        output.printf("%n4. One of those payments closed a fraud ring around %s%n", cardKey);
        long latestVersion = client.readComponent(cardKey, ReadMode.FRESH).version();
        for (long version : new long[] {loadedVersion, latestVersion}) {
            Component component =
                    client.readComponent(cardKey, ReadMode.pinned(version)).component();
            output.printf(
                    Locale.ROOT,
                    "   version %6d: its component has %2d nodes, %d banned -> %s%n",
                    version,
                    component.size(),
                    component.bannedCount(),
                    component.bannedCount() == 0 ? "accept" : "DECLINE");
        }
        client.listMembers(cardKey, true, ReadMode.pinned(latestVersion))
                .forEachRemaining(key -> output.printf("   banned member: %s%n", key));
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
                        List.of((double) edgeRate), 1, WARMUP, duration, null, 0, 7.5, 10, false, false, null),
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
