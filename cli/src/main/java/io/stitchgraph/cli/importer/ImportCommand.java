package io.stitchgraph.cli.importer;

import static io.stitchgraph.platform.TerminalText.formatCount;
import static io.stitchgraph.platform.TerminalText.formatNumber;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.cli.Main;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.IncrementFoundException;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.record.RecordSink;
import io.stitchgraph.importer.write.BulkCheckpoint;
import io.stitchgraph.importer.write.BulkImport;
import io.stitchgraph.importer.write.BulkStarter;
import io.stitchgraph.importer.write.Checkpoint;
import io.stitchgraph.importer.write.ClusterWriter;
import io.stitchgraph.importer.write.EdgeStream;
import io.stitchgraph.importer.write.EndedBlocks;
import io.stitchgraph.importer.write.ExportBlocks;
import io.stitchgraph.importer.write.ExportConflicts;
import io.stitchgraph.importer.write.InputEstimator;
import io.stitchgraph.importer.write.RestoreSession;
import io.stitchgraph.importer.write.ResumableWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code import} command. One thread parses and encodes, and the client's threads send concurrent requests. */
@Command(
        name = "import",
        sortOptions = false,
        abbreviateSynopsis = true,
        description =
                "Load edges or bans from CSV, TSV, Parquet or JSON Lines, restore an export, or apply increments.",
        footer = "%nTry a new kind of file with --dry-run first. Importing a file again changes nothing."
                + " It ends by printing the command that removes its new edges.")
public final class ImportCommand implements Callable<Integer> {
    /** Stored input ids cover all of these options of release 0.4.0. A later option counts only if it is given. */
    private static final Set<String> OPTIONS_OF_RELEASE_040 = Set.of(
            ("--allow-formatted-numbers --allow-incomplete-export --backslash-escapes --banned-column --bans --comments"
                            + " --completes-restore --delimiter --encoding --format --header --link --node-column --node-prefix"
                            + " --placeholder-ids --skip-lines --skip-missing --source-column --source-prefix --target-column"
                            + " --target-prefix --type-column --type")
                    .split(" "));

    private static final Set<String> OPTIONS_OF_INCREMENTS = Set.of(
            "--url",
            "--token-file",
            "--ca-file",
            "--allow-clear-text-token",
            "--no-discovery",
            "--timeout-seconds",
            "--dry-run",
            "--json");

    private static final int MAX_BATCH_SIZE = 10_000;
    private static final long PROGRESS_INTERVAL_SECONDS = 2;
    private static final long PIPE_NOTICE_SECONDS = 5;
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

    @Option(
            names = "--dry-run",
            description =
                    "Validate the input and print its first records. With --merge or --restore, also compare its bans with the cluster's.")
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

    @Option(names = "--merge", description = "Add an export to a cluster with nodes while that keeps answering.")
    private boolean isMerge;

    @Option(
            names = "--restore",
            description = "Add an export to a cluster with nodes, which refuses checks until it has every shard of it.")
    private boolean isRestore;

    @Option(
            names = "--stream",
            description =
                    "Write edges as they arrive, for an endless feed. Without it, the whole input is checked first.")
    private boolean isStream;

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

    @Override
    public Integer call() throws IOException {
        validateArguments();
        input.isFeed = isStream;
        RecordSink sink;
        try (inputFiles) {
            inputFiles.addArguments(files);
            if (checkpointFile != null) {
                inputFiles.excludeCheckpoint(List.of(checkpointFile, Checkpoint.getTemporaryFile(checkpointFile)));
            }
            InputReader.Plan plan;
            try {
                plan = InputReader.checkInputs(inputFiles, input);
            } catch (IncrementFoundException _) {
                importIncrements();
                return 0;
            }
            sink = isDryRun ? previewInputs(plan) : bulk.isEnabled ? importInBulk(plan) : importInputs(plan);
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

    private void importIncrements() throws IOException {
        for (OptionSpec option : command.commandLine().getParseResult().matchedOptions()) {
            if (!OPTIONS_OF_INCREMENTS.contains(option.longestName())) {
                throw new ParameterException(
                        command.commandLine(), option.longestName() + " does not apply to an increment");
            }
        }
        inputFiles.copyPipes();
        var increments = new IncrementImport(inputFiles, getOutputWriter(), getErrorWriter(), isJson);
        if (isDryRun) {
            increments.previewIncrements();
        } else {
            increments.importIncrements(() ->
                    new StitchgraphClient(createClientOptions(findServerUrls()).setAllowPlaceholders(true)));
        }
        Main.flushOutput(command.commandLine());
    }

    private void validateArguments() {
        String error = bulk.findUsageError() != null ? bulk.findUsageError() : input.findUsageError();
        if (batchSize < 1 || batchSize > MAX_BATCH_SIZE) {
            error = "--batch-size " + batchSize + " must be from 1 to " + MAX_BATCH_SIZE;
        } else if (concurrency < 1 || timeoutSeconds < 1 || maxBadRowCount < 0) {
            error = "--concurrency and --timeout-seconds must be at least 1, and --max-bad-rows at least 0";
        } else if (isMerge && isRestore) {
            error = "--merge and --restore exclude each other";
        } else if (isStream && (bulk.isEnabled || isMerge || isRestore)) {
            error = "--stream takes only edges, and excludes --bulk, --merge and --restore";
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

    private RestoreSession.Mode getMode() {
        return isRestore
                ? RestoreSession.Mode.RESTORE
                : isMerge ? RestoreSession.Mode.MERGE : RestoreSession.Mode.DEFAULT;
    }

    private ClusterWriter createWriter(List<URI> urls) {
        return new ClusterWriter(
                createClientOptions(urls),
                batchSize,
                concurrency,
                input,
                getMode(),
                hasDirectory() && bulk.getPartCount() == 1,
                getErrorWriter());
    }

    private boolean hasDirectory() {
        return files.stream().map(Path::of).anyMatch(Files::isDirectory);
    }

    private RecordSink previewInputs(InputReader.Plan plan) throws IOException {
        if ((isMerge || isRestore) && !bulk.isEnabled) {
            inputFiles.copyPipes();
        }
        var preview = new InputPreview();
        RecordSink sink = plan.checkRows(_ -> restrictRecords(preview.addSource()), maxBadRowCount, getErrorWriter());
        if (!isJson) {
            preview.printRecords(sink.getBans(), getOutputWriter());
        }
        RestoreSession.checkExports(sink, input, getMode());
        ExportConflicts conflicts = ExportConflicts.NONE;
        if (isMerge || isRestore) {
            EndedBlocks.dropBlocks(plan, sink, getErrorWriter());
            try (var client = new StitchgraphClient(createClientOptions(connection.getUrls()))) {
                conflicts = ExportConflicts.readConflicts(client, sink.getBans());
                new ExportBlocks(client, sink, getErrorWriter()).skipPresentNodes();
            }
            conflicts.printLists(getErrorWriter());
        }
        createReport(sink, new ClusterWriter.Result(0, List.of(), conflicts, null))
                .printSummary("would import", isJson, 0, 0);
        return sink;
    }

    /** A load needs no copy of a pipe, because its edges stay invisible until the whole input is known. */
    private RecordSink importInBulk(InputReader.Plan plan) throws IOException {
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
                var writer = createWriter(urls)) {
            admitExports(writer, () -> plan.scanExports(maxBadRowCount, getErrorWriter()));
            var sink = new RecordSink(input, writer, getErrorWriter(), maxBadRowCount);
            ClusterWriter.Result result;
            BulkLoad load;
            BulkImport upload;
            try {
                load = BulkStarter.startPart(client, part, concurrency, inputFiles, checkpoint);
                writer.verifyWrites(); // Every history that has the load then has the beginning of the restore.
                upload = new BulkImport(client, load, part.number(), checkpoint, writer, getErrorWriter());
                writer.observeVersion(upload.loadEdges(
                        plan, sink, command.commandLine().getParseResult().hasMatchedOption("--max-bad-rows")));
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
            upload.checkNoLaterRemoval();
            reportResult(
                    sink,
                    result,
                    writer,
                    upload.getBlockedEdgeCount(),
                    () -> createUndoAdvice(sink).printForLoad(load.getOperationId(), part.partCount()));
            return sink;
        }
    }

    /** Returns the given options that determine which edges the input has. */
    String describeInputOptions() {
        return Objects.requireNonNull(command.mixins().get("input")).options().stream()
                .filter(option -> OPTIONS_OF_RELEASE_040.contains(option.longestName())
                        || command.commandLine().getParseResult().hasMatchedOption(option))
                .map(option -> option.longestName()
                        + (option.longestName().equals("--completes-restore")
                                ? List.of()
                                : option.originalStringValues()))
                .sorted()
                .collect(Collectors.joining());
    }

    private RecordSink importInputs(InputReader.Plan plan) throws IOException {
        try (ClusterWriter writer = createWriter(findServerUrls());
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            ResumableWriter resumableWriter =
                    checkpointFile == null ? null : new ResumableWriter(writer, checkpointFile);
            RecordSink checked = isStream ? null : admitExports(writer, () -> checkRows(plan, timer));
            long startNanos = System.nanoTime();
            timer.scheduleAtFixedRate(
                    () -> printProgress(writer.getAcknowledgedCount(), startNanos),
                    PROGRESS_INTERVAL_SECONDS,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            RecordSink sink;
            ClusterWriter.Result result;
            long startVersion;
            try {
                if (checked != null) {
                    writer.pinCurrentVersion();
                    writer.writeBans(checked);
                }
                startVersion = writer.readVersion();
                // The check has reported the bad rows.
                PrintWriter messageWriter = checked == null ? getErrorWriter() : new PrintWriter(Writer.nullWriter());
                sink = resumableWriter == null
                        ? readInputs(writer, messageWriter)
                        : readWithCheckpoint(writer, resumableWriter, messageWriter);
                if (checked != null && !hasSameRecords(sink, checked)) {
                    throw new IOException("the input has changed since it was checked; import it again");
                }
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
            reportResult(
                    sink,
                    result,
                    writer,
                    resumableWriter == null ? 0 : resumableWriter.getEarlierBlockedCount(),
                    () -> createUndoAdvice(sink)
                            .printForWrites(
                                    writer,
                                    startVersion,
                                    resumableWriter != null && resumableWriter.getSkippedCount() > 0,
                                    UndoAdvice.listInputArguments(command, files),
                                    sink.getBadRowCount() > 0));
            return sink;
        }
    }

    private RecordSink checkRows(InputReader.Plan plan, ScheduledExecutorService timer) throws IOException {
        ScheduledFuture<?> notice = timer.schedule(
                () -> getErrorWriter()
                        .println("nothing is written before the pipe ends; an endless feed of edges needs --stream"),
                PIPE_NOTICE_SECONDS,
                TimeUnit.SECONDS);
        try {
            inputFiles.copyPipes();
        } finally {
            notice.cancel(false);
        }
        RecordSink sink = plan.checkRows(_ -> _ -> {}, maxBadRowCount, getErrorWriter());
        EndedBlocks.dropBlocks(plan, sink, getErrorWriter());
        return sink;
    }

    /** Precedes the first write, and returns the result of readRecords. */
    private static RecordSink admitExports(ClusterWriter writer, IOSupplier<RecordSink> readRecords)
            throws IOException {
        try {
            RecordSink sink = readRecords.get();
            writer.getSession().admitExports(sink);
            return sink;
        } catch (IOException e) {
            throw new IOException(e.getMessage() + "; nothing was imported", e);
        }
    }

    private static boolean hasSameRecords(RecordSink sink, RecordSink other) {
        return sink.getEdgeCount() == other.getEdgeCount()
                && sink.getBadRowCount() == other.getBadRowCount()
                && sink.getBans().getBannedNodes().equals(other.getBans().getBannedNodes());
    }

    private RecordSink readWithCheckpoint(
            ClusterWriter writer, ResumableWriter resumableWriter, PrintWriter messageWriter) throws IOException {
        if (resumableWriter.getSkippedCount() > 0) {
            getErrorWriter().println("resuming after " + formatCount(resumableWriter.getSkippedCount(), "edge"));
        }
        try {
            RecordSink sink = readInputs(resumableWriter, messageWriter);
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

    private RecordSink readInputs(RecordSink.EdgeConsumer consumer, PrintWriter messageWriter) throws IOException {
        var sink = new RecordSink(input, restrictRecords(consumer), messageWriter, maxBadRowCount);
        if (isStream) {
            InputReader.readStreams(inputFiles, input, sink);
        } else {
            InputReader.readInputs(inputFiles, input, sink);
        }
        return sink;
    }

    private RecordSink.EdgeConsumer restrictRecords(RecordSink.EdgeConsumer consumer) {
        return isStream ? new EdgeStream(consumer, input.allowsIncompleteExport) : consumer;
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

    private ImportReport createReport(RecordSink sink, ClusterWriter.Result result) {
        return new ImportReport(sink, result, getOutputWriter(), getErrorWriter());
    }

    private UndoAdvice createUndoAdvice(RecordSink sink) {
        return new UndoAdvice(
                connection.formatArguments(), !sink.getBans().getBannedNodes().isEmpty(), getErrorWriter());
    }

    private void reportResult(
            RecordSink sink,
            ClusterWriter.Result result,
            ClusterWriter writer,
            long otherBlockedEdgeCount,
            Runnable printUndo) {
        ImportReport report = createReport(sink, result);
        long blockedEdgeCount = writer.getSkippedEdgeCount() + otherBlockedEdgeCount;
        report.printSummary(
                "imported", isJson, blockedEdgeCount, writer.getBlockedNodes().size());
        report.printSkippedNodes();
        report.printBlockedRecords(blockedEdgeCount, writer.getBlockedNodes());
        if (sink.getEdgeCount() > 0 && writer.getSession().getRestoreId() == RestoreSession.NO_RESTORE) {
            printUndo.run();
        }
        report.checkRestore(isRestore, hasDirectory(), connection.getUrls().getFirst());
        if ((blockedEdgeCount > 0 || !writer.getBlockedNodes().isEmpty())
                && writer.getSession().followsOlderExport()) {
            throw ImportReport.createEndedBlockError();
        }
        report.checkBans(writer.getBlockedNodes().size(), writer.getUnorderedNodes());
    }

    private PrintWriter getOutputWriter() {
        return command.commandLine().getOut();
    }

    private PrintWriter getErrorWriter() {
        return command.commandLine().getErr();
    }
}
