package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.write.ProgressPrinter;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code operations} command. */
@Command(name = "operations", sortOptions = false, description = "Show bulk loads, removals and audits, or cancel one.")
public final class OperationsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "ID", arity = "0..1", description = "One operation. Default: all recent ones.")
    private @Nullable String operationId;

    @Option(names = "--cancel", description = "Fail the operation ID, so that it leaves nothing.")
    private boolean cancelsOperation;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        if (cancelsOperation && operationId == null) {
            throw new ParameterException(command.commandLine(), "--cancel needs an ID");
        }
        List<OperationStatus> operations;
        try (StitchgraphClient client = connection.createClient()) {
            operations = operationId == null
                    ? client.listOperations()
                    : List.of(
                            cancelsOperation
                                    ? client.cancelOperation(operationId, "by the command 'operations --cancel'")
                                    : client.getOperation(operationId));
        }
        if (output.isJson()) {
            for (OperationStatus operation : operations) {
                output.printObject(json -> writeFields(json, operation));
            }
        } else {
            List<List<String>> rows = new ArrayList<>(List.of(List.of("ID", "KIND", "NAME", "STATE", "DETAIL")));
            operations.forEach(operation -> rows.add(List.of(
                    operation.operationId(),
                    operation.kind(),
                    operation.name(),
                    formatState(operation),
                    describeDetail(operation))));
            TerminalText.formatTable(rows).forEach(output::printLine);
        }
        output.flush();
        if (cancelsOperation && operations.getFirst().state() == OperationStatus.State.DONE) {
            throw new IllegalStateException("operation " + operationId + " was done already");
        }
        return 0;
    }

    static void writeFields(JsonGenerator json, OperationStatus operation) throws IOException {
        json.writeStringField("operationId", operation.operationId());
        json.writeStringField("state", formatState(operation));
        json.writeStringField("kind", operation.kind());
        json.writeStringField("name", operation.name());
        json.writeObjectField("version", operation.version());
        for (Map.Entry<String, Long> count : operation.counts().entrySet()) {
            json.writeNumberField(count.getKey(), count.getValue());
        }
        OperationStatus.Progress progress = operation.progress();
        if (progress != null) {
            json.writeStringField("phase", progress.phase());
            json.writeNumberField("percent", progress.percent());
            json.writeObjectField("remainingMillis", progress.remainingMillis());
        } else if (operation.error() != null) {
            json.writeStringField("error", operation.error());
        } else {
            json.writeArrayFieldStart("findings");
            for (String finding : operation.findings()) {
                json.writeString(finding);
            }
            json.writeEndArray();
        }
    }

    private static String formatState(OperationStatus operation) {
        return operation.state().name().toLowerCase(Locale.ROOT);
    }

    private static String describeDetail(OperationStatus operation) {
        return switch (operation.state()) {
            case RUNNING ->
                ProgressPrinter.describeProgress(operation)
                        + (operation.error() == null ? "" : "; the last attempt ended: " + operation.error());
            case DONE ->
                "version " + operation.version() + (operation.counts().isEmpty() ? "" : " " + operation.counts());
            case FAILED -> String.valueOf(operation.error());
        };
    }
}
