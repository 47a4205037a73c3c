package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ComponentExportReader;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ExportIterator;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.IncrementPart;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code export} command. It writes the last line, and creates --output, only if the export is complete. */
@Command(
        name = "export",
        description = "Write one version: its edges and ban changes as a backup, or each node with its component.")
public final class ExportCommand implements Callable<Integer> {
    private static final Path STANDARD_OUTPUT = Path.of("-");
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    /** The first characters of a formula, and the apostrophe, so that removing one apostrophe restores any key. */
    private static final Pattern ESCAPED_KEY_START = Pattern.compile("\\s*[=+@-]|'");

    private static final Pattern OTHER_COMPRESSION =
            Pattern.compile("(?i)\\.(zstd?|bz2|xz|lz4|snappy|zip|7z|tar(\\.gz)?|tgz)$");

    enum Content {
        GRAPH,
        COMPONENTS,
        SALVAGE
    }

    enum Format {
        JSONL,
        CSV,
        PARQUET;

        String getExtension() {
            return "." + name().toLowerCase(Locale.ROOT);
        }
    }

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(
            names = "--content",
            paramLabel = "CONTENT",
            description = "graph (the default), which 'import' restores; components; or salvage, every edge and ban of"
                    + " --shard that a suspended cluster still has.")
    private Content content = Content.GRAPH;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "For components: jsonl, csv or parquet. Default: the extension of --output, else jsonl.")
    private @Nullable Format requestedFormat;

    @Option(
            names = "--version",
            paramLabel = "V",
            converter = VersionArgument.Converter.class,
            description = "Export this graph version, or that of this time. Default: a fresh one.")
    private @Nullable VersionArgument version;

    @Option(
            names = "--after-version",
            paramLabel = "A",
            description = "Write an increment: what has changed since the export or increment of version A.")
    private @Nullable Long afterVersion;

    @Option(names = "--shard", paramLabel = "K", description = "Export only this shard.")
    private @Nullable Integer shardId;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "Write to FILE, with gzip if it ends in .gz. It is replaced only by a complete export."
                    + " Default: '-', standard output.")
    private Path outputFile = STANDARD_OUTPUT;

    @Option(
            names = "--per-shard",
            description = "Make --output a new directory with a file for each shard, written in parallel.")
    private boolean isPerShard;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "The shards that --per-shard exports at once. Default: 4.")
    private int concurrency = 4;

    @Option(
            names = "--exact-keys",
            description = "In CSV, put no apostrophe before a key that a spreadsheet would evaluate.")
    private boolean hasExactKeys;

    private final AtomicLong escapedKeyCount = new AtomicLong();

    /** True if this command has pinned a fresh version itself, so that the servers cannot tell. */
    private boolean needsBanTimes;

    @Override
    public Integer call() throws IOException {
        validateArguments();
        try (var client = new StitchgraphClient(connection.createClientOptions().setTimeout(STALL_TIMEOUT))) {
            if (isPerShard) {
                exportShards(client);
            } else {
                exportStream(client);
            }
        }
        output.flush();
        if (escapedKeyCount.get() > 0) {
            command.commandLine()
                    .getErr()
                    .println("put an apostrophe before " + TerminalText.formatCount(escapedKeyCount.get(), "key")
                            + ", so that a spreadsheet evaluates none; for a warehouse, pass --exact-keys");
        }
        return 0;
    }

    private void validateArguments() {
        String error = null;
        if (content != Content.COMPONENTS && getFormat() != Format.JSONL) {
            error = "--format " + getFormat().name().toLowerCase(Locale.ROOT) + " needs --content components";
        } else if (!isPerShard
                && OTHER_COMPRESSION.matcher(outputFile.toString()).find()) {
            error = "--output " + outputFile + " names a compression that export does not write; use .gz, or a pipe";
        } else if (content != Content.COMPONENTS
                && requestedFormat == null
                && !isPerShard
                && findOutputFormat() != Format.JSONL) {
            error = "a backup is JSON Lines, so --output " + outputFile
                    + " needs the extension .jsonl, or --content components";
        } else if (afterVersion != null && content != Content.GRAPH) {
            error = "--after-version needs --content graph";
        } else if (content == Content.SALVAGE && shardId == null) {
            error = "--content salvage needs --shard";
        } else if (outputFile.equals(STANDARD_OUTPUT) && (isPerShard || getFormat() == Format.PARQUET)) {
            error = "--per-shard and --format parquet need --output";
        } else if (getFormat() == Format.PARQUET && outputFile.toString().endsWith(".gz")) {
            error = "Parquet is already compressed, so --output must not end in .gz";
        } else if (isPerShard && (shardId != null || concurrency < 1)) {
            error = "--per-shard needs a --concurrency of at least 1, and no --shard";
        }
        if (error != null) {
            throw new ParameterException(command.commandLine(), error);
        }
    }

    private Format getFormat() {
        if (requestedFormat != null) {
            return requestedFormat;
        }
        return content == Content.COMPONENTS ? findOutputFormat() : Format.JSONL;
    }

    private Format findOutputFormat() {
        String name = outputFile.toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
        for (Format format : Format.values()) {
            if (name.endsWith(format.getExtension())) {
                return format;
            }
        }
        return Format.JSONL;
    }

    private void exportStream(StitchgraphClient client) throws IOException {
        try (ExportIterator<?> reader = openReader(client, shardId, VersionArgument.resolveReadMode(version, client))) {
            if (outputFile.equals(STANDARD_OUTPUT)) {
                writeText(reader, output.getWriter());
            } else {
                writeFile(reader, outputFile);
                printSummary(
                        ExportFormats.countItems(reader),
                        reader.getVersion(),
                        json -> ExportFormats.writeSummaryFields(json, reader));
            }
            if (reader.isSalvage()) {
                command.commandLine()
                        .getErr()
                        .println(
                                reader.lacksBlocks()
                                        ? "the root has not answered, so this salvage has no blocks; after its restore, repeat all erasures and the recent removals"
                                        : "a salvage has only the blocks and removals that the cluster still has; after its restore, repeat all erasures and removals that it may have lost");
            }
        }
    }

    private void exportShards(StitchgraphClient client) throws IOException {
        long exportVersion = version == null ? readFreshVersion(client) : version.resolveVersion(client);
        ClusterStatus status = client.getStatus();
        // Releases without a cluster version have no times.
        needsBanTimes = version == null && status.getClusterVersion() > 0;
        int shardCount = status.shards().size();
        var itemCount = new AtomicLong();
        OutputFile.createDirectory(outputFile, directory -> {
            try {
                itemCount.set(IntStream.range(0, shardCount)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                concurrency, shard -> exportShard(client, shard, exportVersion, directory)))
                        .mapToLong(Long::longValue)
                        .sum());
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        });
        printSummary(itemCount.get(), exportVersion, json -> {
            json.writeNumberField("version", exportVersion);
            json.writeNumberField(getItemName() + "Count", itemCount.get());
            json.writeNumberField("shardCount", shardCount);
        });
    }

    /** A standby answers {@link StitchgraphClient#readVersion} and pinned exports, however incomplete or far behind it is. */
    private static long readFreshVersion(StitchgraphClient client) {
        ReplicationStatus status;
        try {
            status = client.readReplication();
        } catch (StitchgraphException failure) {
            if (failure.getCode() != ErrorCode.NOT_FOUND) {
                throw failure;
            }
            return client.readVersion(); // A release before 0.6.0 has no standbys.
        }
        if (status.isReadOnly()) {
            throw new StitchgraphException(
                    ErrorCode.FAILED_PRECONDITION,
                    "this cluster is a read-only copy of cluster %s, and answers no fresh read; export that cluster"
                            .formatted(status.clusterId()));
        }
        return status.version();
    }

    private long exportShard(StitchgraphClient client, int shard, long exportVersion, Path directory) {
        try (ExportIterator<?> reader = openReader(client, shard, ReadMode.pinned(exportVersion))) {
            writeFile(
                    reader,
                    directory.resolve(String.format(
                            Locale.ROOT, "shard-%04d%s", shard, getFormat().getExtension())));
            return ExportFormats.countItems(reader);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ExportIterator<?> openReader(StitchgraphClient client, @Nullable Integer shard, ReadMode mode) {
        if (content == Content.COMPONENTS) {
            return shard == null ? client.openComponentExport(mode) : client.openShardComponentExport(shard, mode);
        }
        if (content == Content.SALVAGE) {
            return client.openShardSalvage(Objects.requireNonNull(shard), mode);
        }
        if (afterVersion != null) {
            return client.openIncrement(afterVersion, shard, IncrementPart.ALL, mode);
        }
        return shard == null ? client.openExport(mode) : client.openShardExport(shard, mode);
    }

    private void writeFile(ExportIterator<?> reader, Path file) throws IOException {
        if (getFormat() == Format.PARQUET) {
            OutputFile.replaceFile(
                    file, temporaryFile -> ExportFormats.writeParquet((ComponentExportReader) reader, temporaryFile));
        } else {
            OutputFile.replaceWithText(file, writer -> writeText(reader, writer));
        }
    }

    private void writeText(ExportIterator<?> reader, Writer writer) throws IOException {
        if (getFormat() == Format.CSV) {
            ExportFormats.writeCsv((ComponentExportReader) reader, writer, output::flush, this::formatCsvKey);
        } else {
            ExportFormats.writeJsonLines(reader, writer, output::flush);
        }
        if (content == Content.GRAPH && reader instanceof ExportReader graph && graph.getUndatedBanChangeCount() > 0) {
            String problem = "the cluster has sent no time for "
                    + TerminalText.formatCount(graph.getUndatedBanChangeCount(), "ban change")
                    + ", which it omits while its root is unavailable";
            if (needsBanTimes) {
                throw new IOException(problem + "; run the command again, or pass --version to accept that");
            }
            output.printNote(problem);
        }
    }

    private String formatCsvKey(String key) {
        if (hasExactKeys || !ESCAPED_KEY_START.matcher(key).lookingAt()) {
            return key;
        }
        escapedKeyCount.incrementAndGet();
        return "'" + key;
    }

    private void printSummary(long itemCount, long exportVersion, OutputOptions.FieldWriter fields) throws IOException {
        if (output.isJson()) {
            output.printObject(fields);
        } else {
            output.printLine("exported %s to %s (version %d)"
                    .formatted(TerminalText.formatCount(itemCount, getItemName()), outputFile, exportVersion));
        }
    }

    private String getItemName() {
        return content == Content.COMPONENTS ? "node" : "edge";
    }
}
