package io.stitchgraph.importer.csv;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.csv.RowReader.TextRow;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.format.InputText;
import io.stitchgraph.importer.record.RowMapper;
import io.stitchgraph.importer.record.Table;
import io.stitchgraph.mapping.KeyColumn;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A CSV, TSV or whitespace-separated table. The constructor decides its delimiter and header, once, at its top. */
public final class TextTable implements Table {
    /** The first line of a KONECT file in which each column numbers its own kind of node. */
    private static final Pattern BIPARTITE_DECLARATION = Pattern.compile("% bip\\b");

    private final InputText text;
    private final InputOptions options;
    private final TextDialect dialect;
    private final TableSample sample;
    private final int fieldCount;
    private final boolean isHeaderInferred;
    private final boolean canReadAhead;

    /** 0 if there is no header, or if it is in another file. */
    private final long headerLineNumber;

    /**
     * @param headerFile an earlier input that consists of the header for this one, or null
     * @param canReadAhead whether other threads may read the rows ahead, which requires that text never waits for a writer
     */
    public TextTable(InputText text, InputOptions options, @Nullable TextTable headerFile, boolean canReadAhead)
            throws IOException {
        this.canReadAhead = canReadAhead;
        this.text = text;
        this.options = options;
        this.dialect = headerFile == null
                ? TextDialect.detect(text, options)
                : TextDialect.splitTop(text, options, headerFile.dialect.delimiter());
        List<Row> rows = dialect.rows();
        if (rows.isEmpty()) {
            throw dialect.quotingError() != null
                    ? dialect.quotingError()
                    : new InputException(
                            text.lineOffset() + 1,
                            "found only comments at the start of the file; pass --skip-lines N to skip them, or"
                                    + " --no-comments if they are rows");
        }
        if (!options.isBanList && rows.stream().allMatch(row -> row.fields().size() < 2)) {
            throw new InputException(
                    rows.getFirst().lineNumber(),
                    "expected at least 2 columns but found 1; pass --delimiter CHAR if another character separates"
                            + " them, or --bans if this is a list of nodes to ban");
        }
        HeaderDetector detector = new HeaderDetector(rows, options);
        Row header;
        if (headerFile != null && detector.findNamedHeader() == null) {
            header = headerFile.sample.header();
            headerLineNumber = 0;
        } else {
            GraphFormats.checkNotMatrix(rows);
            header = detector.findHeader(dialect.comments());
            headerLineNumber = header == null ? 0 : header.lineNumber();
        }
        this.isHeaderInferred = detector.isHeaderInferred();
        List<Row> dataRows = rows.stream()
                .filter(row -> row.lineNumber() > headerLineNumber)
                .filter(row -> header == null || !row.fields().equals(header.fields()))
                .toList();
        Row first = header != null ? header : detector.getFirstRow();
        this.fieldCount = first.fields().size();
        int width = header == null && !options.getKeyColumns().isEmpty()
                ? fieldCount
                : Math.max(first.getWidth(), Math.min(fieldCount, options.isBanList ? 1 : 2));
        this.sample = new TableSample(header, dataRows, width, options::isMissing);
    }

    @Override
    public TableSample getSample() {
        return sample;
    }

    @Override
    public String describeFormat() {
        String header = headerLineNumber > 0 ? "header on line " + headerLineNumber : "header from an earlier file";
        return dialect.describeDialect() + ", " + (sample.header() == null ? "no header" : header);
    }

    @Override
    public void checkMapping(ColumnMapping mapping) throws InputException {
        for (Row comment : dialect.comments()) {
            checkComment(comment, mapping);
        }
    }

    private void checkComment(Row comment, ColumnMapping mapping) throws InputException {
        if (!mapping.isBanList()
                && BIPARTITE_DECLARATION
                        .matcher(String.join(" ", comment.fields()))
                        .lookingAt()
                && mapping.keys().stream()
                        .allMatch(
                                key -> key.prefix() == null && !sample.hasOnly(key.index(), FieldShapes::isTypedKey))) {
            throw new InputException(
                    comment.lineNumber(),
                    "'% bip' states that the columns hold different kinds of ids, and without prefixes equal ids"
                            + " would be one node; pass --source-prefix PREFIX --target-prefix PREFIX");
        }
    }

    public boolean isHeaderInferred() {
        return isHeaderInferred;
    }

    public boolean usesHeaderFile() {
        return sample.header() != null && headerLineNumber == 0;
    }

    public boolean hasOnlyHeader() {
        return headerLineNumber > 0 && sample.rows().isEmpty();
    }

    @Override
    public void readRows(RowMapper mapper) throws IOException {
        if (sample.header() != null
                && headerLineNumber > 0
                && options.hasHeader == null
                && options.getColumnNames().isEmpty()) {
            mapper.acceptDetectedHeader(sample.header());
        }
        new RowPass(mapper).readRows();
    }

    /** A row with its edge, if the rules without state have accepted it on another thread. */
    private record ScreenedRow(TextRow textRow, @Nullable Edge validEdge) {}

    /** Every message comes from the calling thread, in the order of the rows, whether or not they were screened. */
    private final class RowPass {
        private final RowMapper mapper;
        private final TextRowRules rules;
        private final LaterHeaders laterHeaders;
        private final TruncationRule truncation;
        private final RowReader reader;

        RowPass(RowMapper mapper) {
            this.mapper = mapper;
            rules = new TextRowRules(sample, mapper.getMapping(), dialect.delimiter(), fieldCount, options);
            laterHeaders = new LaterHeaders(sample, mapper.getMapping(), options);
            truncation = new TruncationRule(mapper.getMapping(), fieldCount, options);
            reader = new RowReader(text.reader(), dialect.delimiter(), text.lineOffset(), options);
        }

        void readRows() throws IOException {
            TextRow textRow = canReadAhead
                    ? new RowPrefetcher<>(reader, text.reader()::isLastLineUnterminated, this::screenRow)
                            .consumeRows(row -> acceptRow(row.textRow(), row.validEdge(), /* mayBeLast= */ false))
                    : reader.readRow();
            for (; textRow != null; textRow = reader.readRow()) {
                acceptRow(textRow, null, text.reader().isLastLineUnterminated());
            }
            laterHeaders.checkWordRows();
        }

        /** Thread-safe. */
        private ScreenedRow screenRow(TextRow textRow) {
            try {
                return new ScreenedRow(
                        textRow, rules.findError(textRow) == null ? mapper.findValidEdge(textRow.row()) : null);
            } catch (InputException _) {
                return new ScreenedRow(textRow, null);
            }
        }

        private void acceptRow(TextRow textRow, @Nullable Edge validEdge, boolean mayBeLast) throws IOException {
            Row row = textRow.row();
            if (textRow.isMarked()) {
                checkComment(row, mapper.getMapping());
            }
            if (row.lineNumber() <= headerLineNumber
                    || isSkippedComment(textRow)
                    || laterHeaders.isRepeatedHeader(textRow)) {
                return;
            }
            String error = validEdge == null ? rules.findError(textRow) : null;
            if (error == null && mayBeLast && reader.isAtEnd()) {
                error = truncation.findError(textRow, text.reader().isCutAtBlockBoundary());
            }
            if (error == null) {
                checkInferredHeader(row, mapper.getMapping());
                truncation.addRow(row);
                mapper.acceptRow(row, validEdge);
            } else {
                mapper.rejectRow(row, error);
            }
        }
    }

    /** If a key is a word anywhere in the file, the words of the first row may be keys too. */
    private void checkInferredHeader(Row row, ColumnMapping mapping) throws InputException {
        for (KeyColumn key : isHeaderInferred ? mapping.keys() : List.<KeyColumn>of()) {
            String cell = row.getField(key.index());
            if (FieldShapes.isWord(cell) && !options.isMissing(cell)) {
                throw sample.createError(
                        "cannot tell whether " + sample.getNames() + " is a header or data, because line "
                                + row.lineNumber() + " has the key '" + cell + "'; pass --header or --no-header");
            }
        }
    }

    /** Without an option, comments precede the header or the first row, and are no row such as "# 12 Elm St,5001". */
    private boolean isSkippedComment(TextRow textRow) {
        if (!textRow.isMarked() || options.hasComments != null) {
            return textRow.isMarked();
        }
        List<String> fields = textRow.row().fields();
        return textRow.row().lineNumber() < dialect.rows().getFirst().lineNumber()
                && (dialect.delimiter() == RowReader.WHITESPACE
                        || fields.size() != fieldCount
                        || fields.stream()
                                .skip(1)
                                .noneMatch(cell -> FieldShapes.isInteger(cell) || FieldShapes.isTypedKey(cell)));
    }
}
