package io.stitchgraph.workload.report;

import io.stitchgraph.workload.graph.SyntheticGraph;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Prints a report as text. It ends with "name value" lines about the last step, whose names are stable for scripts. */
public final class ReportPrinter {
    private static final double BYTES_PER_MIB = 1 << 20;

    private final PrintWriter output;

    public ReportPrinter(PrintWriter output) {
        this.output = output;
    }

    public void printReport(BenchmarkReport report) {
        printLine(
                "Graph: seed %d, namespace %s, %d of %d slices",
                report.graph().seed(),
                report.graph().namespace(),
                report.sliceIndexes().size(),
                report.sliceCount());
        printTransfer("Preload", "edges", report.preload());
        report.steps().forEach(this::printStep);
        printLine("");
        printTransfer("Listing of the giant", "members", report.giantListing());
        printLine(
                "Answers: %,d checked, %,d wrong",
                report.answers().checkedCount(), report.answers().wrongCount());
        report.answers().firstWrongAnswers().forEach(description -> printLine("   WRONG: %s", description));
        if (report.nextPosition() >= 0) {
            printLine(
                    "To continue this graph: --namespace %s --position %d",
                    report.graph().namespace(), report.nextPosition());
        }
        printLine("");
        printHeadline(report);
        output.flush();
    }

    /** Prints a header, one line for each step, and the count of wrong answers. */
    public void printCompactReport(BenchmarkReport report) {
        printLine("offered served | p50/p99/p99.9 ms: write-check read negative just-merged listing"
                + " | send-delay receive-delay | misses gap-ms slowest-ms server-cores");
        for (StepReport step : report.steps()) {
            Latency hugeMerge = step.getLatency(Measure.HUGE_MERGE);
            printLine(
                    "%.0fk %.0fk | %s | %s | %d %d/%d %.0f/%.0f %.1f%s",
                    step.offeredEdgeRate() / 1000,
                    step.toRate((double) step.counts().edgeCount()) / 1000,
                    formatPercentiles(
                            step,
                            Measure.WRITE_CHECK,
                            Measure.READ,
                            Measure.READ_NEGATIVE,
                            Measure.READ_JUST_MERGED,
                            Measure.LISTING),
                    formatPercentiles(step, Measure.SEND_DELAY, Measure.RECEIVE_DELAY),
                    step.countMisses(),
                    step.writeService().longestGapMillis(),
                    step.readService().longestGapMillis(),
                    step.getLatency(Measure.WRITE_CHECK).maxSuccessMillis(),
                    step.getLatency(Measure.READ).maxSuccessMillis(),
                    step.toRate(step.serverCpuSeconds()),
                    hugeMerge.count() == 0 ? "" : " huge-merge-ms " + formatMillis(hugeMerge.maxMillis()));
        }
        report.answers().firstWrongAnswers().stream().limit(1).forEach(text -> printLine("WRONG: %s", text));
        printLine("wrong_answers %d", report.answers().wrongCount());
        output.flush();
    }

    /** Prints the rows of a step's latency table. */
    public void printLatencies(StepReport step, List<Measure> measures) {
        printLine(
                "   %-22s %12s %9s %9s %9s %9s %9s", "latency in ms", "count", "misses", "p50", "p99", "p99.9", "max");
        for (Measure measure : measures) {
            Latency latency = step.getLatency(measure);
            if (latency.count() > 0) {
                printLine(
                        "   %-22s %,12d %,9d %9.3f %9.3f %9.3f %9.3f",
                        measure.getLabel(),
                        latency.count(),
                        latency.missCount(),
                        latency.p50Millis(),
                        latency.p99Millis(),
                        latency.p999Millis(),
                        latency.maxMillis());
            }
        }
    }

    private void printTransfer(String label, String unit, BenchmarkReport.Transfer transfer) {
        if (transfer.itemCount() > 0 || transfer.failureCount() > 0) {
            printLine(
                    "%s: %,d %s in %.1f s, %,.0f %s/s, %,d failed attempts",
                    label,
                    transfer.itemCount(),
                    unit,
                    transfer.seconds(),
                    transfer.computeRate(),
                    unit,
                    transfer.failureCount());
        }
    }

    private void printStep(StepReport step) {
        StepReport.Counts counts = step.counts();
        double percentPerEdge = 100.0 / (double) Math.max(1, counts.edgeCount());
        printLine("");
        printLine(
                "%s for %.1f s",
                step.offeredEdgeRate() == 0
                        ? "Closed loop"
                        : String.format(Locale.ROOT, "Offered %,.0f edges/s", step.offeredEdgeRate()),
                (double) step.durationMillis() / 1000);
        printLine(
                "   served %,.0f edges/s (%.1f%% merging, %.1f%% repeated) and %,.0f queries/s",
                step.toRate((double) counts.edgeCount()),
                (double) counts.mergingEdgeCount() * percentPerEdge,
                (double) counts.repeatedEdgeCount() * percentPerEdge,
                step.toRate((double) counts.queryCount()));
        printLatencies(step, step.latencies().keySet().stream().sorted().toList());
        printLine(
                "   longest gap in service: %,d ms for writes, %,d ms for reads",
                step.writeService().longestGapMillis(), step.readService().longestGapMillis());
        if (step.countMisses() > 0) {
            printLine(
                    "   slowest request that was not a miss: %,.0f ms for writes, %,.0f ms for reads",
                    step.getLatency(Measure.WRITE_CHECK).maxSuccessMillis(),
                    step.getLatency(Measure.READ).maxSuccessMillis());
        }
        step.failures().forEach((cause, count) -> printLine("   failed attempts, %s: %,d", cause, count));
        printLine("   generator CPU: %.2f cores", step.toRate(step.generatorCpuSeconds()));
        if (step.serverCpuSeconds() > 0) {
            printLine("   server CPU: %.2f cores", step.toRate(step.serverCpuSeconds()));
        }
        printTimeline(step.timeline());
    }

    private void printTimeline(List<StepReport.Second> timeline) {
        if (!timeline.isEmpty()) {
            printLine(
                    "   %6s %10s %10s %10s %10s %8s %10s %10s %8s",
                    "second", "edges", "queries", "write p99", "write max", "misses", "read p99", "read max", "misses");
        }
        for (int index = 0; index < timeline.size(); index++) {
            StepReport.Second second = timeline.get(index);
            printLine(
                    "   %6d %10d %10d %10.2f %10.2f %8d %10.2f %10.2f %8d",
                    index,
                    second.edgeCount(),
                    second.queryCount(),
                    second.writeCheck().p99Millis(),
                    second.writeCheck().maxMillis(),
                    second.writeCheck().missCount(),
                    second.read().p99Millis(),
                    second.read().maxMillis(),
                    second.read().missCount());
        }
    }

    private void printHeadline(BenchmarkReport report) {
        if (report.serverDiskBytes() > 0) {
            printLine("server_memory_mib %.0f", (double) report.serverMemoryBytes() / BYTES_PER_MIB);
            printLine("server_disk_mib %.0f", (double) report.serverDiskBytes() / BYTES_PER_MIB);
        }
        if (!report.steps().isEmpty()) {
            printStepHeadline(report.steps().getLast());
        }
        if (report.preload().itemCount() > 0) {
            printLine("preload_edges_per_second %.0f", report.preload().computeRate());
        }
        if (report.answers().verifiedSearchCount() > 0) {
            printLine("verified_searches %d", report.answers().verifiedSearchCount());
        }
        printLine("wrong_answers %d", report.answers().wrongCount());
    }

    private void printStepHeadline(StepReport step) {
        double edgeCount = (double) step.counts().edgeCount();
        if (step.serverCpuSeconds() > 0 && edgeCount > 0) {
            printLine("server_cpu_seconds_per_million_edges %.2f", step.serverCpuSeconds() * 1e6 / edgeCount);
            double paymentCount = edgeCount * SyntheticGraph.ROUND_PAYMENTS / SyntheticGraph.ROUND_EDGES;
            printLine("server_cpu_micros_per_payment %.1f", step.serverCpuSeconds() * 1e6 / paymentCount);
        }
        printLine("edges_per_second %.0f", step.toRate(edgeCount));
        printLine("queries_per_second %.0f", step.toRate((double) step.counts().queryCount()));
        for (Measure measure : List.of(Measure.WRITE_CHECK, Measure.READ)) {
            Latency latency = step.getLatency(measure);
            if (latency.count() > 0) {
                String name = measure.name().toLowerCase(Locale.ROOT);
                printLine("%s_p50_ms %.3f", name, latency.p50Millis());
                printLine("%s_p99_ms %.3f", name, latency.p99Millis());
                printLine("%s_p999_ms %.3f", name, latency.p999Millis());
            }
        }
        Latency searchLag = step.latencies().get(Measure.SEARCH_LAG);
        if (searchLag != null && searchLag.count() > 0) {
            double foundCount =
                    (double) step.getLatency(Measure.WRITE_CHECK_NEAR_BAN).count();
            printLine("near_ban_percent %.2f", 100 * foundCount / (double) searchLag.count());
            printLine("search_lag_p99_ms %.0f", searchLag.p99Millis());
        }
        printLine("misses %d", step.countMisses());
    }

    private static String formatPercentiles(StepReport step, Measure... measures) {
        return Stream.of(measures)
                .map(measure -> step.latencies().get(measure))
                .map(latency -> latency == null || latency.count() == 0
                        ? "-"
                        : DoubleStream.of(latency.p50Millis(), latency.p99Millis(), latency.p999Millis())
                                .mapToObj(ReportPrinter::formatMillis)
                                .collect(Collectors.joining("/")))
                .collect(Collectors.joining(" "));
    }

    private static String formatMillis(double millis) {
        return String.format(Locale.ROOT, millis < 10 ? "%.2f" : millis < 100 ? "%.1f" : "%.0f", millis);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    private void printLine(String format, Object... arguments) {
        output.println(String.format(Locale.ROOT, format, arguments));
    }
}
