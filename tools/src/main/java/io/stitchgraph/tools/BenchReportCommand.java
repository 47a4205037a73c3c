package io.stitchgraph.tools;

import io.stitchgraph.workload.report.BenchmarkReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() throws IOException {
        BenchmarkReport report = BenchmarkReport.readJson(files.getFirst());
        for (Path file : files.subList(1, files.size())) {
            report = report.combine(BenchmarkReport.readJson(file));
        }
        reportOptions.publishReport(report, spec.commandLine().getOut());
        return 0;
    }
}
