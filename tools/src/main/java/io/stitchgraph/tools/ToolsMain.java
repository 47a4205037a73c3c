package io.stitchgraph.tools;

import io.stitchgraph.cli.Main;
import io.stitchgraph.tools.deadlines.DeadlinesCommand;
import java.util.List;
import picocli.CommandLine;

/** The {@code stitchgraph} executable with the benchmark and test commands, which no server has on its class path. */
public final class ToolsMain {
    private ToolsMain() {}

    public static void main(String[] arguments) {
        Main.runAndExit(createCommandLine(), arguments);
    }

    /** bin/stitchgraph selects this jar by the names of these commands. */
    static CommandLine createCommandLine() {
        return Main.createCommandLine(List.of(
                DemoCommand.class,
                GenerateCommand.class,
                BenchCommand.class,
                BenchReportCommand.class,
                DeadlinesCommand.class,
                VerifyCommand.class));
    }
}
