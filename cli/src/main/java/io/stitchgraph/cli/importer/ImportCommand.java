package io.stitchgraph.cli.importer;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static io.stitchgraph.platform.TerminalText.formatCount;
import static io.stitchgraph.platform.TerminalText.formatNumber;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.cli.Main;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.read.ExportScan;
import io.stitchgraph.importer.read.ExportSummary;
import io.stitchgraph.importer.read.InputFiles;
import io.stitchgraph.importer.read.InputOptions;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.read.RecordSink;
import io.stitchgraph.importer.write.BulkCheckpoint;
import io.stitchgraph.importer.write.BulkImport;
import io.stitchgraph.importer.write.BulkStarter;
import io.stitchgraph.importer.write.Checkpoint;
import io.stitchgraph.importer.write.ClusterWriter;
import io.stitchgraph.importer.write.InputEstimator;
import io.stitchgraph.importer.write.RestoreSession;
import io.stitchgraph.importer.write.ResumableWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code import} command. One thread parses and encodes, and the client's threads send concurrent requests. */
@Command(
        name = "import",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Load edges or bans from CSV, TSV, Parquet or JSON Lines, or restore an export.",
        footer = "%nAn edge cannot be removed, so try a new kind of file with --dry-run first."
                + " Importing a file again changes nothing.")
public final class ImportCommand implements Callable<Integer> {
    private static final int PREVIEW_EDGE_COUNT = 10;
    /** Stored input ids cover all options of release 0.4.0, so these count only if they are given. */
    private static final Set<String> OPTIONS_AFTER_RELEASE_040 = Set.of("--multi-line-fields", "--oldest-first");

    private static final int MAX_BATCH_SIZE = 10_000;
    private static final long PROGRESS_INTERVAL_SECONDS = 2;
    /** Large batches take longer than checks, and a needless hedge would send one twice. */
    private static final Duration FAILOVER_DELAY = Duration.ofSeconds(1);

    /** Batches wait in the servers while these yield to checks. */
    private static final Duration BULK_FAILOVER_DELAY = Duration.ofSeconds(5);

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "FILE",
            defaultValue = InputFiles.STANDARD_INPUT,
            description = "Files, archives or directories, compressed or not. '-' or no file reads standard input.")
    private List<String> files;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private InputOptions input;

    @Mixin
    private BulkOptions bulk;

    @Option(names = "--dry-run", description = "Validate the input and print its first edges. Needs no cluster.")
    private boolean isDryRun;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Record progress in FILE, and resume from it if it exists. It is deleted at the end.")
    private @Nullable Path checkpointFile;

    @Option(
            names = "--max-bad-rows",
            paramLabel = "N",
            description =
                    "Stop after more than N bad rows. Each is reported and makes the exit code 1. Default: 100, and with --bulk a bad row cancels the load.")
    private long maxBadRowCount = 100;

    @Option(
            names = "--merge",
            description = "Add another cluster's export to a cluster with nodes while that keeps answering.")
    private boolean isMerge;

    @Option(names = "--batch-size", paramLabel = "N", description = "Edges in one request. Default: 2000.")
    private int batchSize = 2_000;

    @Option(names = "--concurrency", paramLabel = "N", description = "Concurrent requests. Default: 32.")
    private int concurrency = 32;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "Fail if one request does not succeed in N seconds, retries included. Default: 60.")
    private int timeoutSeconds = 60;

    @Option(names = "--no-discovery", description = "Use only the given URLs, not the cluster's other servers.")
    private boolean usesOnlyGivenUrls;

    @Option(names = "--json", description = "Print the summary as JSON.")
    private boolean isJson;

    private final InputFiles inputFiles = new InputFiles();
    private int previewCount;

    @Override
    public Integer call() throws IOException {
        validateArguments();
        RecordSink sink;
        try (inputFiles) {
            inputFiles.addArguments(files);
            if (checkpointFile != null) {
                inputFiles.excludeCheckpoint(List.of(checkpointFile, Checkpoint.getTemporaryFile(checkpointFile)));
            }
            InputReader.Plan plan = InputReader.checkInputs(inputFiles, input);
            if (isDryRun) {
                sink = new RecordSink(input, this::previewEdge, getErrorWriter(), maxBadRowCount);
                InputReader.readInputs(inputFiles, input, sink);
                ClusterWriter.requireOneHistory(sink);
                printSummary(
                        sink,
                        "would import",
                        new ClusterWriter.Result(
                                0, sink.getBans().getBannedNodes().size(), List.of(), List.of(), false, null));
            } else {
                if (!bulk.isEnabled) {
                    inputFiles.copyPackedPipes(); // A load needs no copy, because damage cancels it.
                }
                ExportScan scan = ExportScan.scanFiles(inputFiles, input, maxBadRowCount, getErrorWriter());
                sink = bulk.isEnabled ? importInBulk(plan, scan) : importInputs(plan, scan.verifyChecksums(inputFiles));
            }
        }
        if (isJson) {
            Main.flushOutput(command.commandLine());
        }
        if (sink.getBadRowCount() > 0) {
            throw new IllegalArgumentException("skipped " + formatCount(sink.getBadRowCount(), "bad row")
                    + "; importing the corrected file again is safe");
        }
        return 0;
    }

    private void validateArguments() {
        String error = bulk.findUsageError() != null ? bulk.findUsageError() : input.findUsageError();
        if (batchSize < 1 || batchSize > MAX_BATCH_SIZE) {
            error = "--batch-size " + batchSize + " must be from 1 to " + MAX_BATCH_SIZE;
        } else if (concurrency < 1 || timeoutSeconds < 1 || maxBadRowCount < 0) {
            error = "--concurrency and --timeout-seconds must be at least 1, and --max-bad-rows at least 0";
        }
        if (error != null) {
            throw new ParameterException(command.commandLine(), error);
        }
    }

    private List<URI> findServerUrls() {
        return usesOnlyGivenUrls
                ? connection.getUrls()
                : connection.discoverUrls(createClientOptions(connection.getUrls()));
    }

    private ClientOptions createClientOptions(List<URI> urls) {
        return connection
                .createClientOptions(urls)
                .setTimeout(Duration.ofSeconds(timeoutSeconds))
                .setFailoverDelay(bulk.isEnabled ? BULK_FAILOVER_DELAY : FAILOVER_DELAY)
                .setHttpOnly(true);
    }

    private RecordSink importInBulk(InputReader.Plan plan, ExportScan scan) throws IOException {
        List<URI> urls = findServerUrls();
        var checkpoint = new BulkCheckpoint(checkpointFile);
        var part = new LoadPart(
                Objects.requireNonNullElse(bulk.loadName, checkpoint.getDefaultName()),
                bulk.getPartNumber(),
                bulk.getPartCount(),
                inputFiles.computeInputId(describeInputOptions()),
                InputEstimator.estimateEdgeBytes(inputFiles, plan),
                0);
        try (var client = new StitchgraphClient(createClientOptions(urls).setHttpOnly(usesOnlyGivenUrls));
                var writer = new ClusterWriter(createClientOptions(urls), batchSize, concurrency, input, isMerge)) {
            RecordSink sink = createSink(writer, writer);
            ClusterWriter.Result result;
            try {
                writer.getSession().announceScan(scan);
                BulkLoad load = BulkStarter.startPart(client, part, concurrency, inputFiles, checkpoint);
                writer.verifyWrites(); // Every history that has the load then has the beginning of the restore.
                writer.observeVersion(new BulkImport(client, load, part.number(), checkpoint, writer, getErrorWriter())
                        .loadEdges(
                                plan,
                                sink,
                                command.commandLine().getParseResult().hasMatchedOption("--max-bad-rows")));
                result = writer.finishImport(sink);
            } catch (StitchgraphException e) {
                writer.verifyAfterFailure(e);
                String advice = bulk.loadName != null || checkpointFile != null
                        ? "; run the same command to resume"
                        : "; running it again is safe, and --checkpoint makes it resumable";
                throw new IOException(
                        e.getMessage() + (e.getCode().isRejection() ? "" : advice) + describeRestore(writer), e);
            } catch (IOException e) {
                throw new IOException(e.getMessage() + describeRestore(writer), e);
            }
            checkpoint.deleteFile();
            printSummary(sink, "imported", result);
            reportUnfinishedWork(sink, result);
            return sink;
        }
    }

    /** Returns the given options that determine which edges the input has. */
    String describeInputOptions() {
        return Objects.requireNonNull(command.mixins().get("input")).options().stream()
                .filter(option -> !OPTIONS_AFTER_RELEASE_040.contains(option.longestName())
                        || command.commandLine().getParseResult().hasMatchedOption(option))
                .map(option -> option.longestName()
                        + (option.longestName().equals("--completes-restore")
                                ? List.of()
                                : option.originalStringValues()))
                .sorted()
                .collect(Collectors.joining());
    }

    private RecordSink importInputs(InputReader.Plan plan, ExportScan scan) throws IOException {
        ClientOptions options = createClientOptions(findServerUrls());
        try (var writer = new ClusterWriter(options, batchSize, concurrency, input, isMerge);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            long startNanos = System.nanoTime();
            timer.scheduleAtFixedRate(
                    () -> printProgress(writer.getAcknowledgedCount(), startNanos),
                    PROGRESS_INTERVAL_SECONDS,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            RecordSink sink;
            ClusterWriter.Result result;
            try {
                writer.getSession().announceScan(scan);
                writer.getSession().announceVersion(scan);
                writer.writeBansFirst(plan, maxBadRowCount, getErrorWriter());
                sink = checkpointFile == null ? readInputs(writer, writer) : readWithCheckpoint(writer, checkpointFile);
                result = writer.finishImport(sink);
            } catch (StitchgraphException e) {
                writer.verifyAfterFailure(e);
                throw new IOException(
                        e.getMessage() + "; " + describeInterruption(writer) + describeRestore(writer), e);
            } catch (IOException e) {
                // The valid rows before the error are stored, whatever the batch boundaries were.
                writer.flush();
                throw new IOException(e.getMessage() + describeStoredEdges(writer) + describeRestore(writer), e);
            }
            if (checkpointFile != null) {
                Files.delete(checkpointFile);
            }
            printSummary(sink, "imported", result);
            reportUnfinishedWork(sink, result);
            return sink;
        }
    }

    private RecordSink readWithCheckpoint(ClusterWriter writer, Path file) throws IOException {
        ResumableWriter resumableWriter = new ResumableWriter(writer, file);
        if (resumableWriter.getSkippedCount() > 0) {
            getErrorWriter().println("resuming after " + formatCount(resumableWriter.getSkippedCount(), "edge"));
        }
        try {
            RecordSink sink = readInputs(writer, resumableWriter);
            resumableWriter.verifyEndOfInput();
            writer.flush();
            return sink;
        } catch (IOException e) {
            writer.flush();
            throw e;
        } finally {
            resumableWriter.saveCheckpoint();
        }
    }

    private RecordSink createSink(ClusterWriter writer, RecordSink.EdgeConsumer edgeConsumer) {
        var sink = new RecordSink(input, edgeConsumer, getErrorWriter(), maxBadRowCount);
        sink.getExports().setListener(writer.getSession());
        return sink;
    }

    private RecordSink readInputs(ClusterWriter writer, RecordSink.EdgeConsumer edgeConsumer) throws IOException {
        RecordSink sink = createSink(writer, edgeConsumer);
        try {
            InputReader.readInputs(inputFiles, input, sink);
        } catch (IOException e) {
            writer.getSession().announceFailure(sink.getExports());
            throw e;
        }
        return sink;
    }

    private void previewEdge(Edge edge) {
        if (previewCount < PREVIEW_EDGE_COUNT && !isJson) {
            previewCount++;
            getOutputWriter()
                    .println(escapeText(edge.source())
                            + '\t'
                            + escapeText(edge.target())
                            + '\t'
                            + escapeText(edge.type()));
        }
    }

    private void printProgress(long edgeCount, long startNanos) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        getErrorWriter()
                .printf(
                        "%s stored in %.0f s (%s/s)%n",
                        formatCount(edgeCount, "edge"), seconds, formatNumber(Math.round(edgeCount / seconds)));
    }

    private String describeInterruption(ClusterWriter writer) {
        return "stopped after " + formatCount(writer.getAcknowledgedCount(), "acknowledged edge")
                + (checkpointFile == null
                        ? "; running it again is safe, and --checkpoint makes it resumable"
                        : "; run the same command to resume");
    }

    private static String describeStoredEdges(ClusterWriter writer) {
        long edgeCount = writer.getAcknowledgedCount();
        return edgeCount == 0 ? "" : " (stored " + formatCount(edgeCount, "earlier edge") + ", and no unbans)";
    }

    private static String describeRestore(ClusterWriter writer) {
        return writer.getSession().getRestoreId() == RestoreSession.NO_RESTORE
                ? ""
                : "; the cluster refuses checks until the restore is whole, or 'cluster end-restore' ends it";
    }

    /** A restore that only awaits the other shards' files is no failure. */
    private void reportUnfinishedWork(RecordSink sink, ClusterWriter.Result result) {
        RestoreStatus restore = result.incompleteRestore();
        for (String node : result.skippedNodes()) {
            getErrorWriter()
                    .println("skipped " + escapeText(node)
                            + ": this cluster has the opposite ban decision; in the input it is "
                            + describeState(sink, node));
        }
        for (String node : result.replacedUnbanNodes()) {
            getErrorWriter()
                    .println(
                            "skipped " + escapeText(node)
                                    + ": its unban from an earlier import, which may be newer than this input's ban; it is banned");
        }
        if (result.hasWithheldBans()) {
            getErrorWriter()
                    .println("stored no ban of the exports, because a bad row may be a ban change; import an intact"
                            + " copy, or pass --allow-incomplete-export to store the bans that can be read");
        }
        List<ExportSummary> exports = sink.getExports().getCompleteFiles();
        if (restore != null && !exports.isEmpty() && ClusterWriter.isExact(sink) && isMixed(restore, exports)) {
            throw new IllegalArgumentException(RestoreSession.describeMismatch(restore.description()));
        } else if (restore != null) {
            getErrorWriter().println(restore.description());
            getErrorWriter()
                    .println("to end it as it is, run with the admin token: stitchgraph cluster end-restore --url "
                            + connection.getUrls().getFirst());
        }
    }

    /** Only another file can keep a whole export from ending the restore. */
    private static boolean isMixed(RestoreStatus restore, List<ExportSummary> exports) {
        boolean isWhole = exports.stream().anyMatch(ExportSummary::isWhole);
        return isWhole
                || restore.clusterIds().size() > 1
                || restore.exportVersions().size() > 1
                || exports.stream().anyMatch(export -> export.getVersion() < restore.newestVersion());
    }

    private static String describeState(RecordSink sink, String node) {
        return sink.getBans().getState(node).banned() ? "banned" : "not banned";
    }

    private void printSummary(RecordSink sink, String verb, ClusterWriter.Result result) {
        int banCount = result.banCount();
        int skippedCount =
                result.skippedNodes().size() + result.replacedUnbanNodes().size();
        long version = result.version();
        boolean hasVersion = version > 0;
        if (isJson) {
            getOutputWriter()
                    .printf(
                            Locale.ROOT,
                            "{\"edgeCount\":%d,\"banCount\":%d,\"badRowCount\":%d,\"version\":%d,"
                                    + "\"skippedNodeCount\":%d,\"restoreIncomplete\":%b,\"missingCellCount\":%d}%n",
                            sink.getEdgeCount(),
                            banCount,
                            sink.getBadRowCount(),
                            hasVersion ? version : null,
                            skippedCount,
                            result.incompleteRestore() != null,
                            sink.getMissingCellCount());
        } else {
            getOutputWriter()
                    .println(verb + " " + formatCount(sink.getEdgeCount(), "edge")
                            + (banCount == 0 ? "" : " and " + formatCount(banCount, "ban"))
                            + (skippedCount == 0
                                    ? ""
                                    : ", skipped the ban state of " + formatCount(skippedCount, "node"))
                            + (hasVersion ? " (version " + version + ")" : "")
                            + (sink.getMissingCellCount() == 0
                                    ? ""
                                    : "; skipped " + formatCount(sink.getMissingCellCount(), "missing value")));
        }
        getOutputWriter().flush();
    }

    private PrintWriter getOutputWriter() {
        return command.commandLine().getOut();
    }

    private PrintWriter getErrorWriter() {
        return command.commandLine().getErr();
    }
}
