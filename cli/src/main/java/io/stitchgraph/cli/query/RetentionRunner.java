package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.write.ProgressPrinter;
import java.io.IOException;
import java.time.Duration;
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

    @Option(names = "--yes", description = "End the history without a question.")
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
