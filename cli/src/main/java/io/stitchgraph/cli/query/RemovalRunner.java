package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.formatCount;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.record.RecordSink;
import io.stitchgraph.importer.write.ProgressPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Previews removals, asks, and runs them to their end. Use it as a picocli mixin. */
final class RemovalRunner {
    /** A removal outlasts an election or a restart, and so should the command that waits for it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** Half of the unfinished operations that a cluster accepts. */
    private static final int MAX_RUNNING_COUNT = 8;

    private static final int MAX_BAD_ROW_COUNT = 100;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--isolated-nodes", description = "Also remove the unbanned nodes that are left without an edge.")
    private boolean removesIsolatedNodes;

    @Option(names = "--dry-run", description = "Only show what would be removed.")
    private boolean isDryRun;

    @Option(names = "--yes", description = "Remove without a preview or a question.")
    private boolean isConfirmed;

    @Mixin
    private OutputOptions output;

    ParameterException createUsageError(String message) {
        return new ParameterException(command.commandLine(), message);
    }

    /** Throws if a row is bad, because a partial removal would look like a whole one. */
    RecordSink readFiles(List<String> files, InputOptions input, RecordSink.EdgeConsumer edgeConsumer)
            throws IOException {
        String error = input.findUsageError();
        if (files.contains(InputFiles.STANDARD_INPUT) && !isConfirmed && !isDryRun) {
            error = "standard input cannot give both the records and the confirmation; pass --dry-run or --yes";
        }
        if (error != null) {
            throw createUsageError(error);
        }
        try (var inputFiles = new InputFiles()) {
            inputFiles.addArguments(files);
            InputReader.Plan plan = InputReader.checkInputs(inputFiles, input);
            inputFiles.copyPipes();
            long badRowCount = plan.checkRows(
                            _ -> _ -> {},
                            MAX_BAD_ROW_COUNT,
                            command.commandLine().getErr())
                    .getBadRowCount();
            if (badRowCount > 0) {
                throw new IOException("the input has " + formatCount(badRowCount, "bad row") + "; nothing was removed");
            }
            var sink = new RecordSink(input, edgeConsumer, new PrintWriter(Writer.nullWriter()), 0);
            InputReader.readInputs(inputFiles, input, sink);
            if (sink.getMissingCellCount() > 0) {
                printNote("skipped " + formatCount(sink.getMissingCellCount(), "missing value"));
            }
            return sink;
        }
    }

    /** describeInput returns the first lines of the preview. */
    void runRemovals(List<Removal> selections, Function<StitchgraphClient, List<String>> describeInput)
            throws IOException {
        runRemovals(_ -> selections, describeInput, (_, _) -> {});
    }

    /** reportRemovals gets the finished operation of each selection, unless this is a dry run. */
    void runRemovals(
            Function<StitchgraphClient, List<Removal>> selectRemovals,
            Function<StitchgraphClient, List<String>> describeInput,
            BiConsumer<StitchgraphClient, List<OperationStatus>> reportRemovals)
            throws IOException {
        try (var client = new StitchgraphClient(connection
                .createClientOptions(connection.discoverUrls(connection.createClientOptions()))
                .setTimeout(TIMEOUT))) {
            List<Removal> removals = selectRemovals.apply(client).stream()
                    .map(removal -> removesIsolatedNodes ? removal.withIsolatedNodes() : removal)
                    .toList();
            if (isDryRun || !isConfirmed) {
                describeInput.apply(client).forEach(output::printNote);
                if (removals.size() > 1) {
                    output.printNote("it takes " + removals.size() + " operations, each of which is atomic");
                }
                List<OperationStatus> previews = runOperations(
                        client, removals.stream().map(Removal::asDryRun).toList(), false);
                if (isDryRun) {
                    printResult("would remove", previews);
                    return;
                }
                output.printNote(describeResult("would remove", previews));
                Confirmation.requireYes(command, "Remove?", "nothing was removed");
            }
            List<OperationStatus> operations = runOperations(client, removals, true);
            printResult("removed", operations);
            reportRemovals.accept(client, operations);
        }
    }

    void printNote(String note) {
        output.printNote(note);
    }

    /** After a failure it starts no further removal, and throws once the started ones have ended. */
    private List<OperationStatus> runOperations(StitchgraphClient client, List<Removal> removals, boolean changesGraph)
            throws IOException {
        List<OperationStatus> done = new ArrayList<>();
        var progressPrinter = new ProgressPrinter(command.commandLine().getErr());
        for (List<Removal> batch : removals.stream()
                .gather(Gatherers.<Removal>windowFixed(MAX_RUNNING_COUNT))
                .toList()) {
            List<String> operationIds = new ArrayList<>();
            for (Removal removal : batch) {
                operationIds.add(client.startRemoval(removal).operationId());
                if (changesGraph) {
                    output.printNote(
                            "operation " + operationIds.getLast() + " has started, and continues if this command ends");
                }
            }
            List<OperationStatus> ended = operationIds.stream()
                    .map(id -> client.awaitOperation(id, progressPrinter))
                    .toList();
            ended.stream()
                    .filter(status -> status.state() == OperationStatus.State.DONE)
                    .forEach(done::add);
            for (OperationStatus status : ended) {
                if (status.state() == OperationStatus.State.FAILED) {
                    throw new IOException(
                            "operation " + status.operationId() + " has failed and changed nothing: " + status.error()
                                    + (changesGraph && !done.isEmpty()
                                            ? "; " + describeResult("other operations have removed", done)
                                            : ""));
                }
            }
        }
        return done;
    }

    private void printResult(String verb, List<OperationStatus> operations) throws IOException {
        if (output.isJson()) {
            for (OperationStatus operation : operations) {
                output.printObject(json -> OperationsCommand.writeFields(json, operation));
            }
        } else {
            output.printLine(describeResult(verb, operations));
        }
        output.flush();
    }

    private static String describeResult(String verb, List<OperationStatus> operations) {
        long nodeCount =
                operations.stream().allMatch(operation -> operation.counts().containsKey("removedNodeCount"))
                        ? sumCounts(operations, "removedNodeCount")
                        : 0;
        long version = operations.stream()
                .map(OperationStatus::version)
                .filter(Objects::nonNull)
                .reduce(0L, Math::max);
        return verb + " " + formatCount(sumCounts(operations, "removedEdgeCount"), "edge")
                + (nodeCount == 0 ? "" : " and " + formatCount(nodeCount, "node")) + " (version " + version + ")";
    }

    private static long sumCounts(List<OperationStatus> operations, String name) {
        return operations.stream()
                .mapToLong(operation -> operation.counts().getOrDefault(name, 0L))
                .sum();
    }
}
