package io.stitchgraph.checker;

import io.stitchgraph.checker.Event.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The checker's command line. It exits with 1 if it finds a violation or cannot complete. */
@Command(
        name = "check-history",
        description = "Record what clients send and receive while servers fail, and check it against the promises.",
        subcommands = {RunCommand.class, RecordCommand.class})
public final class CheckHistoryCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new CheckHistoryCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    commandLine.getErr().println("check-history: " + exception);
                    return 1;
                });
    }

    @Command(name = "check", description = "Check a recorded history.")
    int checkHistory(
            @Option(
                            names = "--history",
                            required = true,
                            paramLabel = "FILE",
                            description = "The file from 'run' or 'record'.")
                    Path historyFile,
            @Option(
                            names = "--faults",
                            paramLabel = "FILE",
                            description = "JSON array of the faults that were injected from outside.")
                    @Nullable
                    Path faultsFile)
            throws IOException {
        List<Fault> faults =
                faultsFile == null ? List.of() : List.of(Json.MAPPER.readValue(faultsFile.toFile(), Fault[].class));
        return printReport(HistoryChecker.checkHistory(historyFile, faults));
    }

    /** Returns the exit code. */
    static int printReport(Report report) {
        System.out.println(report);
        return report.getViolatedRules().isEmpty() ? 0 : 1;
    }
}
