package io.stitchgraph.tools;

import io.stitchgraph.workload.report.BenchmarkReport;
import io.stitchgraph.workload.report.StepReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The bench-report command. */
@Command(
        name = "bench-report",
        description = "Combine the JSON reports of bench processes that drove slices of one run.")
public final class BenchReportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The output of bench --json.")
    private List<Path> files;

    @Option(
            names = "--seconds",
            paramLabel = "A..B",
            description =
                    "Print only the p99 latencies of these seconds of the first step. Needs a run with --timeline.")
    private @Nullable String secondRange;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() throws IOException {
        BenchmarkReport report = BenchmarkReport.readJson(files.getFirst());
        for (Path file : files.subList(1, files.size())) {
            report = report.combine(BenchmarkReport.readJson(file));
        }
        if (secondRange == null) {
            reportOptions.publishReport(report, spec.commandLine().getOut());
        } else {
            printSeconds(report, secondRange);
        }
        return 0;
    }

    private void printSeconds(BenchmarkReport report, String range) {
        Matcher matcher = Pattern.compile("(\\d{1,9})\\.\\.(\\d{1,9})").matcher(range);
        if (!matcher.matches() || report.steps().isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "--seconds needs a range such as 10..20, and a measured step");
        }
        StepReport.Second sum = report.steps()
                .getFirst()
                .combineSeconds(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "write_check_p99_ms %.3f%nread_p99_ms %.3f%n",
                        sum.writeCheck().p99Millis(),
                        sum.read().p99Millis())
                .flush();
        ReportOptions.checkAnswers(report);
    }
}
