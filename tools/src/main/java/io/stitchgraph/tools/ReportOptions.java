package io.stitchgraph.tools;

import io.stitchgraph.workload.report.BenchmarkReport;
import io.stitchgraph.workload.report.ReportPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a benchmark report goes. Use it as a picocli mixin. */
final class ReportOptions {
    @Option(names = "--json", description = "Print the report as JSON, with its histograms.")
    private boolean isJson;

    @Option(names = "--compact", description = "Print one line for each step instead of the tables.")
    private boolean isCompact;

    @Option(names = "--json-file", paramLabel = "FILE", description = "Also write the JSON report to this file.")
    private @Nullable Path jsonFile;

    /** Writes the report, and then throws if it has a wrong answer. */
    void publishReport(BenchmarkReport report, PrintWriter output) throws IOException {
        if (isJson) {
            output.println(report.formatJson());
            output.flush();
        } else if (isCompact) {
            new ReportPrinter(output).printCompactReport(report);
        } else {
            new ReportPrinter(output).printReport(report);
        }
        if (jsonFile != null) {
            Files.writeString(jsonFile, report.formatJson() + "\n");
        }
        checkAnswers(report);
    }

    /** Throws if an answer was wrong, or if there was none to check. */
    static void checkAnswers(BenchmarkReport report) {
        BenchmarkReport.Answers answers = report.answers();
        if (answers.wrongCount() > 0) {
            throw new IllegalStateException("%d of %d answers were wrong; the first: %s"
                    .formatted(
                            answers.wrongCount(),
                            answers.checkedCount(),
                            answers.firstWrongAnswers().getFirst()));
        }
        // A bulk load has no answers to check.
        boolean isOnlyPreload = report.steps().isEmpty() && report.preload().itemCount() > 0;
        if (answers.checkedCount() == 0 && !isOnlyPreload) {
            throw new IllegalStateException("no request was answered");
        }
    }
}
