package io.stitchgraph.cli.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.increment.IncrementFiles;
import io.stitchgraph.importer.increment.IncrementWriter;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Supplier;

/** The part of {@code import} that applies increments. It checks all of them before it writes anything. */
final class IncrementImport {
    private final IncrementFiles files;
    private final PrintWriter output;
    private final PrintWriter errorWriter;
    private final boolean isJson;

    IncrementImport(InputFiles inputs, PrintWriter output, PrintWriter errorWriter, boolean isJson) {
        files = new IncrementFiles(inputs);
        this.errorWriter = errorWriter;
        this.output = output;
        this.isJson = isJson;
    }

    void previewIncrements() throws IOException {
        for (IncrementFiles.Increment increment : checkFiles()) {
            printResult("would import", increment);
        }
    }

    void importIncrements(Supplier<StitchgraphClient> createClient) throws IOException {
        List<IncrementFiles.Increment> increments = checkFiles();
        try (StitchgraphClient client = createClient.get()) {
            ReplicationStatus status = client.readReplication();
            int storedCount = countStoredIncrements(increments, status);
            for (int index = 0; index < increments.size(); index++) {
                if (index >= storedCount) {
                    importIncrement(client, increments.get(index), index < increments.size() - 1);
                }
                printResult(index < storedCount ? "already had" : "imported", increments.get(index));
            }
            if (storedCount == increments.size() && increments.getLast().start().version() < status.sourceVersion()) {
                errorWriter.printf(
                        "the cluster is a copy of the later version %d, which lacks these changes if restored disks of"
                                + " the source have lost them; pass the increments up to that version to verify it%n",
                        status.sourceVersion());
                errorWriter.flush();
            }
            if (storedCount == increments.size() && status.state() == ReplicationStatus.State.IMPORTING) {
                throw new IOException(
                        "the cluster is still read-only, because an import of an increment after version %d is unfinished; run that command again"
                                .formatted(status.sourceVersion()));
            }
        }
    }

    /**
     * Returns the length of the prefix that earlier runs have stored. An empty increment looks stored as soon as its predecessor is, so
     * a last one is applied again while the import is unfinished.
     */
    private static int countStoredIncrements(List<IncrementFiles.Increment> increments, ReplicationStatus status) {
        if (!(status.isReadOnly() || status.state() == ReplicationStatus.State.RESTORED)
                || !status.clusterId().equals(increments.getFirst().start().clusterId())) {
            return 0;
        }
        IncrementRecord.Start last = increments.getLast().start();
        boolean repeatsLast = status.state() == ReplicationStatus.State.IMPORTING
                && last.afterVersion() == last.version()
                && last.version() == status.sourceVersion();
        return (int) increments.stream()
                        .filter(increment -> increment.start().version() <= status.sourceVersion())
                        .count()
                - (repeatsLast ? 1 : 0);
    }

    private void importIncrement(StitchgraphClient client, IncrementFiles.Increment increment, boolean continues)
            throws IOException {
        var writer = new IncrementWriter(client, increment.start(), errorWriter::println);
        writer.beginIncrement(/* isStandby= */ false, 0);
        try {
            files.writeRecords(increment, writer);
            writer.finishIncrement(continues, 0);
        } catch (IOException | StitchgraphException | IllegalStateException failure) {
            throw new IOException(
                    failure.getMessage() + "; the cluster is read-only until the same command has succeeded", failure);
        }
    }

    private List<IncrementFiles.Increment> checkFiles() throws IOException {
        try {
            return files.checkFiles(errorWriter::println);
        } catch (IOException failure) {
            throw new IOException(failure.getMessage() + "; nothing was imported", failure);
        }
    }

    private void printResult(String action, IncrementFiles.Increment increment) throws IOException {
        IncrementRecord.Start start = increment.start();
        if (isJson) {
            try (JsonGenerator json =
                    new JsonFactory().createGenerator(output).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)) {
                json.writeStartObject();
                json.writeStringField("result", action);
                json.writeNumberField("afterVersion", start.afterVersion());
                json.writeNumberField("sourceVersion", start.version());
                json.writeNumberField("edgeCount", increment.edgeCount());
                json.writeNumberField("recordCount", increment.recordCount());
                json.writeEndObject();
            }
            output.println();
        } else {
            output.printf(
                    "%s the increment from version %d to %d: %s and %s%n",
                    action,
                    start.afterVersion(),
                    start.version(),
                    TerminalText.formatCount(increment.edgeCount(), "edge"),
                    TerminalText.formatCount(increment.recordCount() - increment.edgeCount(), "other change"));
        }
        output.flush();
    }
}
