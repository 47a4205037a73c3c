package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code export} command. It writes the last line, and creates --output, only if the export is complete. */
@Command(name = "export", description = "Write all edges and ban changes of one version as JSON Lines, for 'import'.")
public final class ExportCommand implements Callable<Integer> {
    private static final int RECORDS_PER_FLUSH = 10_000;
    private static final int GZIP_BUFFER_BYTES = 1 << 16;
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
            description = "Write to FILE, with gzip if it ends in .gz. It is replaced only by a complete export.")
    private @Nullable Path outputFile;

    @Override
    public Integer call() throws IOException {
        ReadMode mode = version == null ? ReadMode.FRESH : ReadMode.pinned(version);
        try (StitchgraphClient client =
                        new StitchgraphClient(connection.createClientOptions().setTimeout(STALL_TIMEOUT));
                ExportReader reader =
                        shardId == null ? client.openExport(mode) : client.openShardExport(shardId, mode)) {
            if (outputFile == null) {
                writeRecords(reader, output.getWriter());
                output.flush();
            } else {
                writeFile(reader, outputFile.toAbsolutePath());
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

    private void writeFile(ExportReader reader, Path file) throws IOException {
        Path directory = file.getParent();
        if (directory == null || !Files.isDirectory(directory) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw new IOException("--output " + file + " must name a regular file in an existing directory");
        }
        Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        temporaryFile.toFile().deleteOnExit();
        try {
            try (OutputStream stream = Files.newOutputStream(temporaryFile);
                    Writer writer = new OutputStreamWriter(
                            file.toString().endsWith(".gz") ? new GZIPOutputStream(stream, GZIP_BUFFER_BYTES) : stream,
                            StandardCharsets.UTF_8)) {
                writeRecords(reader, writer);
            }
            syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            syncPath(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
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
