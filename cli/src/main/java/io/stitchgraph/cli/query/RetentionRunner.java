package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.write.ProgressPrinter;
import io.stitchgraph.platform.TerminalText;
import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that end the history share: the confirmation, and the wait for an operation. Use it as a picocli mixin. */
final class RetentionRunner {
    /** An operation outlasts an election or a restart, and so should the command that waits for it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--yes", description = "Ask no question.")
    private boolean isConfirmed;

    @Mixin
    private OutputOptions output;

    StitchgraphClient createClient() throws IOException {
        return new StitchgraphClient(connection
                .createClientOptions(connection.discoverUrls(connection.createClientOptions()))
                .setTimeout(TIMEOUT));
    }

    /** Names the history that ends, and throws unless the user agrees. end is a phrase such as "version 9". */
    void confirmEndOfHistory(long oldestVersion, String end, String refusal) throws IOException {
        output.printNote(
                "this ends the history from version %d up to %s, for all nodes and for good: no pinned read, cursor, export, feed or standby can use those versions afterwards"
                        .formatted(oldestVersion, end));
        if (!isConfirmed) {
            Confirmation.requireYes(command, "End that history?", refusal);
        }
    }

    /**
     * Names the bans that an erasure of nodes would lift, and throws unless the user agrees. A script's erasure has a deadline,
     * so without a terminal it proceeds, and reports them afterwards.
     */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
    void confirmEndOfBans(StitchgraphClient client, List<String> nodes, String refusal) throws IOException {
        Console console = System.console();
        if (isConfirmed || console == null || !console.isTerminal()) {
            return;
        }
        List<String> bannedNodes = RemovedNodes.listBannedNodes(
                client.readComponents(nodes, ReadMode.FRESH).components());
        bannedNodes.forEach(node -> output.printNote(TerminalText.escapeText(node) + " is banned"));
        if (!bannedNodes.isEmpty()) {
            Confirmation.requireYes(command, "An erasure lifts a ban. Continue?", refusal);
        }
    }

    void runRetention(StitchgraphClient client, long oldestVersion) throws IOException {
        OperationStatus retention = awaitOperation(client, client.startRetention(oldestVersion));
        printResult(
                retention,
                "the oldest version is "
                        + Math.max(oldestVersion, client.getStatus().oldestVersion())
                        + ", and no server has a file with an earlier one");
    }

    /** Returns the operation once it is done, or throws. */
    OperationStatus awaitOperation(StitchgraphClient client, OperationStatus started) throws IOException {
        output.printNote("operation " + started.operationId() + " has started, and continues if this command ends");
        OperationStatus ended = client.awaitOperation(
                started.operationId(), new ProgressPrinter(command.commandLine().getErr()));
        if (ended.state() == OperationStatus.State.FAILED) {
            throw new IOException(
                    "operation " + ended.operationId() + " has failed and changed nothing: " + ended.error());
        }
        return ended;
    }

    void printResult(OperationStatus operation, String line) throws IOException {
        if (output.isJson()) {
            output.printObject(json -> OperationsCommand.writeFields(json, operation));
        } else {
            output.printLine(line);
        }
        output.flush();
    }

    void printNote(String note) {
        output.printNote(note);
    }
}
