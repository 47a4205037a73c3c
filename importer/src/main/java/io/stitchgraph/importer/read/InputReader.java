package io.stitchgraph.importer.read;

import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.ColumnNames;
import io.stitchgraph.importer.column.ColumnRules;
import io.stitchgraph.importer.column.ColumnSelector;
import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.IdSpaces;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.csv.GraphFormats;
import io.stitchgraph.importer.csv.HeaderFile;
import io.stitchgraph.importer.csv.TextTable;
import io.stitchgraph.importer.file.IncrementFoundException;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.file.PartNames;
import io.stitchgraph.importer.file.Unpacker;
import io.stitchgraph.importer.format.ExportVisitor;
import io.stitchgraph.importer.format.InputText;
import io.stitchgraph.importer.format.JsonLinesParser;
import io.stitchgraph.importer.format.JsonTable;
import io.stitchgraph.importer.format.ParquetTable;
import io.stitchgraph.importer.record.RecordSink;
import io.stitchgraph.importer.record.RowMapper;
import io.stitchgraph.importer.record.Table;
import io.stitchgraph.mapping.KeyColumn;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.FailableBiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over all inputs. It determines each input's format and columns from its start, and throws unless they are
 * unambiguous. The first pass does only that, the second checks every row, and the third passes the edges on.
 */
public final class InputReader implements Unpacker.Visitor {
    /** A smaller file is not worth further threads. A pipe has the size 0. */
    private static final long MIN_READ_AHEAD_BYTES = 1 << 20;

    /** Checked inputs, whose sources can be read in any order. headerFiles has the one that precedes each source. */
    public record Plan(
            InputFiles files, InputOptions options, List<@Nullable HeaderFile> headerFiles, IdSpaces idSpaces) {
        public void readSource(int index, RecordSink sink, AtomicLong readBytes) throws IOException {
            visitSource(index, new InputReader(options, sink, idSpaces), readBytes);
        }

        /**
         * Reads every source to its end, where its checksum is, reports the bad rows, and returns all records but the edges.
         *
         * @param createConsumer returns the consumer for the source at an index
         */
        public RecordSink checkRows(
                IntFunction<RecordSink.EdgeConsumer> createConsumer, long maxBadRowCount, PrintWriter errorWriter)
                throws IOException {
            var sink = new RecordSink(options, _ -> {}, errorWriter, maxBadRowCount);
            readInParallel(
                    sink, createConsumer, (index, sourceSink) -> readSource(index, sourceSink, new AtomicLong()));
            return sink;
        }

        /** Reads only the exports among the regular files. */
        public RecordSink scanExports(long maxBadRowCount, PrintWriter errorWriter) throws IOException {
            return scanExports(_ -> _ -> {}, maxBadRowCount, errorWriter);
        }

        /** createConsumer returns the consumer for the source at an index. */
        public RecordSink scanExports(
                IntFunction<RecordSink.EdgeConsumer> createConsumer, long maxBadRowCount, PrintWriter errorWriter)
                throws IOException {
            var sink = new RecordSink(options, _ -> {}, errorWriter, maxBadRowCount);
            readInParallel(sink, createConsumer, (index, sourceSink) -> {
                if (files.isRereadable(index) && options.readsExports()) {
                    files.visitSource(index, new ExportVisitor(options, sourceSink), new AtomicLong());
                }
            });
            return sink;
        }

        /** Adds the records of all sources to sink in their order, or throws the failure of the first one that has one. */
        private void readInParallel(
                RecordSink sink,
                IntFunction<RecordSink.EdgeConsumer> createConsumer,
                FailableBiConsumer<Integer, RecordSink, IOException> readSource)
                throws IOException {
            ExecutorService parsers =
                    Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
            try {
                List<Future<RecordSink>> results = new ArrayList<>();
                for (int index = 0; index < files.getSourceCount(); index++) {
                    int sourceIndex = index;
                    RecordSink sourceSink = sink.createSibling(createConsumer.apply(index));
                    results.add(parsers.submit(() -> {
                        readSource.accept(sourceIndex, sourceSink);
                        return sourceSink;
                    }));
                }
                for (Future<RecordSink> result : results) {
                    sink.addRecords(result.get());
                }
            } catch (ExecutionException e) {
                throw ExceptionUtils.asRuntimeException(e.getCause());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            } finally {
                parsers.shutdownNow();
            }
        }

        private void visitSource(int index, InputReader reader, AtomicLong readBytes) throws IOException {
            reader.headerFile = headerFiles.get(index);
            reader.canReadAhead = files.getSize(index) >= MIN_READ_AHEAD_BYTES;
            files.visitSource(index, reader, readBytes);
        }
    }

    private final InputOptions options;
    private final IdSpaces idSpaces;
    private final InputRelations relations = new InputRelations();
    /** Null in the pass that only checks. */
    private final @Nullable RecordSink sink;

    private @Nullable HeaderFile headerFile;
    /** The names in the options that no input has had so far. A part of JSON Lines may omit a field that is always null. */
    private final Set<String> unseenNames;

    private @Nullable String firstSparseInput;
    private boolean hasReadHeaderlessTable;
    private List<Integer> lastKeyIndexes = List.of();
    private boolean hasReadContent;
    private boolean isStream;
    private boolean canReadAhead;

    private InputReader(InputOptions options, @Nullable RecordSink sink, IdSpaces idSpaces) {
        this.options = options;
        this.idSpaces = idSpaces;
        this.unseenNames = new LinkedHashSet<>(options.getColumnNames());
        this.sink = sink;
    }

    public static Plan checkInputs(InputFiles files, InputOptions options) throws IOException {
        InputReader reader = new InputReader(options, null, new IdSpaces(options));
        List<@Nullable HeaderFile> headerFiles = new ArrayList<>();
        for (int index = 0; index < files.getSourceCount(); index++) {
            headerFiles.add(reader.headerFile);
            files.visitSource(index, reader, new AtomicLong());
        }
        if (!reader.hasReadContent) {
            throw new IOException("the input has only empty files, metadata and files with hidden names");
        }
        if (reader.firstSparseInput != null && !reader.unseenNames.isEmpty()) {
            throw new InputFailure(
                    reader.firstSparseInput,
                    "no line of the input has a value in the field '"
                            + reader.unseenNames.iterator().next() + "'; correct or omit the option that names it");
        }
        reader.relations.checkInputs(options);
        return new Plan(files, options, headerFiles, reader.idSpaces);
    }

    /** Throws if an input is truncated, or there are too many bad rows. */
    public static void readInputs(InputFiles files, InputOptions options, RecordSink sink) throws IOException {
        files.visitInputs(new InputReader(options, sink, new IdSpaces(options)));
    }

    /** The same for inputs whose rows are not checked and may never end. The rules for columns apply to their top rows too. */
    public static void readStreams(InputFiles files, InputOptions options, RecordSink sink) throws IOException {
        var reader = new InputReader(options, sink, new IdSpaces(options));
        reader.isStream = true;
        files.visitInputs(reader);
    }

    @Override
    public void visitText(String name, InputStream stream, boolean isPart) throws IOException {
        InputText text = InputText.open(stream, options);
        if (text.sample().stripLeading().startsWith("{\"increment\":true,\"afterVersion\":")) {
            throw new IncrementFoundException(name);
        }
        if (text.isExport()) {
            relations.addExport(name, isPart);
            readRecords(name, text, (_, _) -> {});
        } else if (text.isEmpty()) {
            hasReadContent |= !isPart;
            if (sink != null && !isPart) {
                sink.beginInput(name, "no content");
                sink.rejectRow(text.lineOffset() + 1, "the file is empty");
            }
        } else if (options.format == InputOptions.Format.JSONL
                || (options.format == null && options.delimiter == null && JsonLinesParser.isJsonLines(text))) {
            readJsonLines(name, text, isPart);
        } else {
            GraphFormats.checkText(name, text, options);
            readTextTable(name, text, isPart);
        }
    }

    @Override
    public void visitParquet(String name, Path file, boolean isPart) throws IOException {
        readTable(name, new ParquetTable(file, options), isPart);
    }

    @Override
    public void skipFile(String name) {
        if (sink != null) {
            sink.printMessage(InputFiles.describeSkippedFile(name));
        }
    }

    private void readTextTable(String name, InputText text, boolean isPart) throws IOException {
        HeaderFile applicable = headerFile == null ? null : headerFile.findForInput(name);
        TextTable table = new TextTable(text, options, applicable == null ? null : applicable.table(), canReadAhead);
        TableSample sample = table.getSample();
        if (table.hasOnlyHeader()
                && (PartNames.isHeader(name)
                        || !sample.findColumns(ColumnNames::isNeo4jId).isEmpty())) {
            if (hasReadHeaderlessTable) {
                throw sample.createError("this header file must precede the files that it describes");
            }
            if (applicable != null) {
                applicable.checkSuccessor(name, sample);
            }
            headerFile = new HeaderFile(name, table, isPart, false, headerFile);
        } else if (applicable != null && table.usesHeaderFile()) {
            headerFile = applicable.markUsed(name);
        }
        if (isPart && hasReadHeaderlessTable && table.isHeaderInferred()) {
            throw sample.createError(
                    "cannot tell whether " + sample.getNames() + " is a header or data, because an earlier"
                            + " file has no header; pass --no-header if it is data, and otherwise import the files separately");
        }
        hasReadHeaderlessTable |= sample.header() == null;
        if (headerFile != null && sample.header() == null) {
            headerFile.checkUsed(sample);
        }
        readTable(name, table, isPart);
    }

    private void readJsonLines(String name, InputText text, boolean isPart) throws IOException {
        JsonTable table = new JsonTable(text, options);
        if (!table.hasObject() || text.sample().startsWith("{\n")) {
            throw new InputException(
                    text.lineOffset() + 1,
                    "expected one JSON object a line; convert indented JSON with jq -c, or remove the file if it only describes the others");
        }
        if (sink == null) {
            table.searchFields(unseenNames);
            if (firstSparseInput == null && table.lacksNamedField()) {
                firstSparseInput = name + ":" + (text.lineOffset() + 1);
            }
        }
        if (!options.readsExports()) {
            checkNotExport(text, table.getSample());
        }
        if (!options.readsExports() || !JsonLinesParser.hasRecords(table.getSample(), options)) {
            readTable(name, table, isPart);
            return;
        }
        checkNotComponentExport(table.getSample());
        relations.addTable(name, isPart, table.getSample());
        readRecords(name, text, checkJsonKeyFields(table));
    }

    private void readRecords(String name, InputText text, JsonLinesParser.EdgeLineCheck edgeCheck) throws IOException {
        hasReadContent = true;
        if (sink != null) {
            sink.beginInput(name, JsonTable.FORMAT_NAME);
            new JsonLinesParser(options, text.isExport(), sink).parseInput(text, edgeCheck);
            sink.endInput();
        }
    }

    /** The ban changes alone of an export are a valid list for --bans. */
    private void checkNotExport(InputText text, TableSample sample) throws InputException {
        if (!options.allowsIncompleteExport
                && text.sample()
                        .lines()
                        .anyMatch(line -> JsonLinesParser.isVerbatimExportLine(line) && !line.contains("{\"node\":"))) {
            throw sample.createError("--bans and --link cannot apply to an export; import it in a run of its own, or"
                    + " pass --allow-incomplete-export if this is no export");
        }
    }

    /** Its rows look like ban changes, and would unban every node that was not banned at the time of the export. */
    private void checkNotComponentExport(TableSample sample) throws InputException {
        boolean hasComponentColumns = Stream.of("node", "componentId", "banned")
                .noneMatch(expected ->
                        sample.findColumns(expected::equalsIgnoreCase).isEmpty());
        if (hasComponentColumns && options.sourceColumn == null) {
            throw sample.createError("this is an export of components, which has no edges and is not a backup");
        }
    }

    /** Returns the check of the kinds of ids for every line with an edge. */
    private JsonLinesParser.EdgeLineCheck checkJsonKeyFields(JsonTable table) throws InputException {
        TableSample sample = table.getSample();
        List<Integer> sources = sample.findColumns(
                name -> name.equalsIgnoreCase(Objects.requireNonNullElse(options.sourceColumn, "source")));
        List<Integer> targets = sample.findColumns(
                name -> name.equalsIgnoreCase(Objects.requireNonNullElse(options.targetColumn, "target")));
        if (!sources.isEmpty() && !targets.isEmpty()) {
            if (sample.hasOnly(sources.getFirst(), FieldShapes::isWord)
                    && sample.findColumns(ColumnNames::isKeyName).size() > 1) {
                // In an event with several identifiers, "source" may be a channel such as "web".
                new ColumnSelector(sample, options).selectColumns();
            }
            List<KeyColumn> keys = List.of(
                    new KeyColumn(sources.getFirst(), options.sourcePrefix, null),
                    new KeyColumn(targets.getFirst(), options.targetPrefix, null));
            var mapping = new ColumnMapping(keys, ColumnMapping.NONE);
            IdSpaces.RowCheck idCheck = idSpaces.checkTable(sample, mapping);
            if (!idCheck.isEmpty()) {
                return (lineNumber, line) -> idCheck.checkRow(table.parseRow(lineNumber, line, mapping));
            }
        }
        return (_, _) -> {};
    }

    /** If a file was split, only its first part has the header, and the others may not be read by position. */
    private void checkColumnOrder(TableSample sample, ColumnMapping mapping) throws InputException {
        List<Integer> keyIndexes = mapping.keys().stream().map(KeyColumn::index).toList();
        if (sample.header() == null && !lastKeyIndexes.isEmpty() && !lastKeyIndexes.equals(keyIndexes)) {
            throw sample.createError("the file has no header, and the file before it has its keys in other columns;"
                    + " concatenate them if they are parts of one table, and otherwise import them separately");
        }
        lastKeyIndexes = keyIndexes;
    }

    private void readTable(String name, Table table, boolean isPart) throws IOException {
        TableSample sample = table.getSample();
        checkNotComponentExport(sample);
        relations.addTable(name, isPart, sample);
        ColumnMapping mapping = new ColumnSelector(sample, options).selectColumns();
        checkColumnOrder(sample, mapping);
        table.checkMapping(mapping);
        ColumnRules.checkPartitions(name, sample, mapping, options);
        IdSpaces.RowCheck idCheck = idSpaces.checkTable(sample, mapping);
        hasReadContent = true;
        if (isStream) {
            var topRules = new ColumnRules(sample, mapping, options);
            sample.rows().forEach(topRules::addRow);
            topRules.checkColumns();
        }
        if (sink != null) {
            sink.beginInput(name, table.describeFormat() + "; " + mapping.describeMapping(sample));
            var mapper = new RowMapper(sample, mapping, idCheck, options, sink);
            table.readRows(mapper);
            mapper.checkColumns();
            sink.endInput();
        }
    }
}
