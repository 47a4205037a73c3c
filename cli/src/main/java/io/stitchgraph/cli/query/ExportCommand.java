package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code export} command. It writes the last line, and creates --output, only if the export is complete. */
@Command(name = "export", description = "Write all edges and ban changes of one version as JSON Lines, for 'import'.")
public final class ExportCommand implements Callable<Integer> {
    private static final int RECORDS_PER_FLUSH = 10_000;
    private static final Path STANDARD_OUTPUT = Path.of("-");
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(names = "--version", paramLabel = "V", description = "Export this graph version. Default: a fresh one.")
    private @Nullable Long version;

    @Option(names = "--shard", paramLabel = "K", description = "Export only this shard.")
    private @Nullable Integer shardId;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "Write to FILE, with gzip if it ends in .gz. It is replaced only by a complete export."
                    + " Default: '-', standard output.")
    private Path outputFile = STANDARD_OUTPUT;

    @Override
    public Integer call() throws IOException {
        ReadMode mode = version == null ? ReadMode.FRESH : ReadMode.pinned(version);
        try (StitchgraphClient client =
                        new StitchgraphClient(connection.createClientOptions().setTimeout(STALL_TIMEOUT));
                ExportReader reader =
                        shardId == null ? client.openExport(mode) : client.openShardExport(shardId, mode)) {
            if (outputFile.equals(STANDARD_OUTPUT)) {
                writeRecords(reader, output.getWriter());
                output.flush();
            } else {
                OutputFile.replaceWithText(outputFile, writer -> writeRecords(reader, writer));
                printSummary(reader, outputFile);
            }
        }
        return 0;
    }

    private void printSummary(ExportReader reader, Path file) throws IOException {
        if (output.isJson()) {
            output.printObject(json -> writeSummaryFields(json, reader));
        } else {
            output.printLine("exported %s to %s (version %d)"
                    .formatted(TerminalText.formatCount(reader.getEdgeCount(), "edge"), file, reader.getVersion()));
        }
        output.flush();
    }

    private void writeRecords(ExportReader reader, Writer writer) throws IOException {
        try (JsonGenerator generator = OutputOptions.JSON_FACTORY.createGenerator(writer)) {
            for (long count = 1; reader.hasNext(); count++) {
                ExportRecord record = reader.next();
                OutputOptions.writeLine(generator, json -> writeRecordFields(json, record));
                if (count % RECORDS_PER_FLUSH == 0) {
                    output.flush();
                }
            }
            OutputOptions.writeLine(generator, json -> {
                json.writeBooleanField("end", true);
                writeSummaryFields(json, reader);
            });
        }
    }

    private static void writeSummaryFields(JsonGenerator json, ExportReader reader) throws IOException {
        json.writeNumberField("version", reader.getVersion());
        json.writeNumberField("edgeCount", reader.getEdgeCount());
        ExportOrigin origin = reader.getOrigin();
        if (origin != null) {
            json.writeStringField("clusterId", origin.clusterId());
            if (origin.shard() != null) {
                json.writeNumberField("shard", origin.shard());
            }
            json.writeNumberField("shardCount", origin.shardCount());
        }
    }

    private static void writeRecordFields(JsonGenerator json, ExportRecord record) throws IOException {
        switch (record) {
            case VersionedEdge edge -> OutputOptions.writeEdgeFields(json, edge);
            case BanChange change -> {
                json.writeStringField("node", change.node());
                json.writeBooleanField("banned", change.banned());
                json.writeNumberField("version", change.version());
            }
        }
    }
}
