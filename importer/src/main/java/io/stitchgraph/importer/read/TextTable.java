package io.stitchgraph.importer.read;

import io.stitchgraph.importer.read.RowReader.TextRow;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A CSV, TSV or whitespace-separated table. */
final class TextTable implements Table {
    /** The first line of a KONECT file in which each column numbers its own kind of node. */
    private static final Pattern BIPARTITE_DECLARATION = Pattern.compile("% bip\\b");

    private final InputText text;
    private final InputOptions options;
    private final TextDialect dialect;
    private final TableSample sample;
    /** 0 if there is no header, or if it is in another file. */
    private final long headerLineNumber;

    /** headerFile is an earlier input that consists of the header for this one, or null. */
    TextTable(InputText text, InputOptions options, @Nullable TextTable headerFile) throws IOException {
        this.text = text;
        this.options = options;
        this.dialect = headerFile == null
                ? TextDialect.detect(text, options)
                : TextDialect.splitSample(text, options, headerFile.dialect.delimiter());
        List<Row> rows = dialect.rows();
        if (rows.isEmpty()) {
            throw new InputException(
                    text.lineOffset() + 1, "found only comments or invalid quoting at the start of the file");
        }
        if (!options.isBanList && rows.stream().allMatch(row -> row.fields().size() < 2)) {
            throw new InputException(
                    rows.getFirst().lineNumber(),
                    "expected at least 2 columns but found 1; pass --delimiter CHAR if another character separates"
                            + " them; 'Ban lists' in docs/import.md covers a list of nodes");
        }
        HeaderDetector detector = new HeaderDetector(rows, options);
        Row header;
        if (headerFile != null && detector.findNamedHeader() < 0) {
            header = headerFile.sample.header();
            headerLineNumber = 0;
        } else {
            if (detector.findNamedHeader() < 0) {
                GraphFormats.checkRows(dialect, findTypicalWidth(rows), options);
            }
            Row found = detector.findHeader();
            header = found != null ? found : detector.findCommentedHeader(dialect.comments());
            headerLineNumber = header == null ? 0 : header.lineNumber();
        }
        List<Row> dataRows = rows.stream()
                .filter(row -> row.lineNumber() > headerLineNumber)
                .filter(row -> header == null || !row.fields().equals(header.fields()))
                .toList();
        int width = header != null ? header.getWidth() : findTypicalWidth(rows);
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
        HeaderDetector.checkFirstDataRow(sample, mapping, options);
        for (Row comment : dialect.comments()) {
            checkNotBipartite(comment, mapping);
        }
    }

    boolean usesHeaderFile() {
        return sample.header() != null && headerLineNumber == 0;
    }

    boolean hasOnlyHeader() {
        return headerLineNumber > 0 && sample.rows().isEmpty();
    }

    @Override
    public void readRows(RowMapper mapper) throws IOException {
        ColumnMapping mapping = mapper.getMapping();
        TextRowChecker checker = new TextRowChecker(sample, mapping, dialect, options);
        LaterHeaders laterHeaders = new LaterHeaders(sample, mapping, checker.getColumns(), options);
        CountLine countLine = new CountLine(sample, options);
        RowReader reader = dialect.createReader(text, options);
        IOSupplier<Boolean> isUnterminated =
                () -> reader.isAtEnd() && text.reader().isLastLineUnterminated();
        Row commentedHeader = null;
        for (TextRow textRow = reader.readRow(); textRow != null; textRow = reader.readRow()) {
            Row row = textRow.row();
            String error = null;
            if (row.lineNumber() <= headerLineNumber) {
                error = checker.findQuoteError(textRow);
            } else if (textRow.isComment()) {
                checkNotBipartite(row, mapping);
                if (options.hasComments == null) {
                    laterHeaders.checkCommentEnd(row);
                }
                Row names = HeaderDetector.parseCommentedHeader(row);
                commentedHeader = names != null ? names : commentedHeader;
                error = checker.findCommentError(row);
            } else if (laterHeaders.isRepeatedHeader(row)) {
                commentedHeader = null;
            } else if (!countLine.deferRow(row)) {
                if (commentedHeader != null && options.hasHeader == null) {
                    laterHeaders.checkCommentedHeader(commentedHeader, row);
                    commentedHeader = null;
                }
                error = checker.findError(textRow, isUnterminated);
                if (error == null && text.reader().isCutAtBlockBoundary() && reader.isAtEnd()) {
                    error =
                            "the input ends without a line end at a multiple of 4096 bytes; it may be truncated, and otherwise add the line end";
                }
                if (error == null) {
                    mapper.acceptRow(row);
                }
            }
            if (error != null) {
                mapper.rejectRow(row, error);
            }
        }
        countLine.submitDeferredRow(mapper);
    }

    private void checkNotBipartite(Row comment, ColumnMapping mapping) throws InputException {
        if (!mapping.isBanList()
                && BIPARTITE_DECLARATION
                        .matcher(String.join(" ", comment.fields()))
                        .lookingAt()
                && mapping.keys().stream().allMatch(key -> IdSpaces.isBare(sample, key))) {
            throw new InputException(
                    comment.lineNumber(),
                    "'% bip' states that the columns hold different kinds of ids, and without prefixes equal ids would"
                            + " be one node; pass --source-prefix PREFIX --target-prefix PREFIX");
        }
    }

    /** Returns the most frequent field count among the rows that can be valid. */
    private int findTypicalWidth(List<Row> rows) {
        Map<Integer, Long> rowCountsByWidth = rows.stream()
                .map(row -> row.fields().size())
                .filter(width -> width > 1 || options.isBanList)
                .collect(Collectors.groupingBy(width -> width, LinkedHashMap::new, Collectors.counting()));
        int width = Collections.max(rowCountsByWidth.entrySet(), Comparator.comparingLong(Map.Entry::getValue))
                .getKey();
        int maxUsedWidth = rows.stream().mapToInt(Row::getWidth).max().orElseThrow();
        return Math.min(width, Math.max(maxUsedWidth, options.isBanList ? 1 : 2));
    }
}
