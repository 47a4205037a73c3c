package io.stitchgraph.cli;

import io.stitchgraph.cli.cluster.ServerCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The executable with only the server command. It runs without the libraries of the client and the importer. */
@Command(name = "stitchgraph", subcommands = ServerCommand.class)
public final class ServerMain {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    private ServerMain() {}

    public static void main(String[] arguments) {
        Main.runAndExit(Main.configureParser(new CommandLine(new ServerMain())), arguments);
    }
}
