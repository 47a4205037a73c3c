package io.stitchgraph.cli.importer;

import io.stitchgraph.cli.importer.ColumnMapping.KeyColumn;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV, TSV or whitespace-separated table. */
final class TextTable implements Table {
    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?totals?:?");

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
            header = detector.findHeader();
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
    }

    boolean hasOnlyHeader() {
        return headerLineNumber > 0 && sample.rows().isEmpty();
    }

    @Override
    public void readRows(RowMapper mapper) throws IOException {
        List<KeyColumn> keys = mapper.getMapping().keys();
        int[] keyIndexes = keys.stream().mapToInt(KeyColumn::index).toArray();
        int requiredWidth = IntStream.of(keyIndexes).max().orElseThrow() + 1;
        boolean hasCodeKeys = !sample.getValues(keyIndexes[0]).stream()
                .filter(value -> !isTotalLabel(value))
                .allMatch(FieldShapes::isWord);
        RowReader reader = dialect.createReader(text);
        for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
            if (row.lineNumber() <= headerLineNumber
                    || TextDialect.isComment(row, options)
                    || repeatsHeader(row, keyIndexes)) {
                continue;
            }
            if (row.fields().size() < requiredWidth || row.getWidth() > sample.width()) {
                mapper.rejectRow(
                        row,
                        "expected " + sample.width() + " fields but found "
                                + row.fields().size());
            } else if (options.hasComments == null && row.startsWithHash()) {
                mapper.rejectRow(
                        row, "cannot tell whether the line is a comment or a row; pass --comments or --no-comments");
            } else if (hasCodeKeys && isTotalLabel(row.getField(0))) {
                mapper.rejectRow(row, "expected data but found a row of totals");
            } else if (enclosesOtherRows(row)) {
                mapper.rejectRow(row, "a quoted field spans lines that look like rows; check for a stray quote");
            } else {
                mapper.acceptRow(row);
            }
        }
    }

    /** Two stray quotes in an unused column make one valid field of all the rows between them. */
    private boolean enclosesOtherRows(Row row) {
        for (int index = 2; index < row.fields().size(); index++) {
            String field = row.getField(index);
            if (field.indexOf('\n') >= 0 && !FieldShapes.isWord(row.getField(0))) {
                String[] cells = field.lines()
                        .skip(1)
                        .findFirst()
                        .orElse("")
                        .split(Pattern.quote(String.valueOf(dialect.delimiter())), -1);
                if (cells.length > index
                        && FieldShapes.getShape(cells[0]).equals(FieldShapes.getShape(row.getField(0)))) {
                    return true;
                }
            }
        }
        return false;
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

    /**
     * Concatenated files repeat the header, possibly with a byte-order mark. Throws at another header, since the rows
     * below it have other columns.
     */
    private boolean repeatsHeader(Row row, int[] keyIndexes) throws InputException {
        boolean isSameHeader = sample.header() != null;
        for (int index : keyIndexes) {
            isSameHeader = isSameHeader && ColumnNames.hasName(getUnmarkedField(row, index), sample.getName(index));
        }
        if (isSameHeader) {
            return true;
        }
        for (int index : keyIndexes) {
            String field = getUnmarkedField(row, index);
            if (!canBeName(field) || !(isColumnName(field) || ColumnNames.isKnownName(field))) {
                return false;
            }
        }
        throw new InputException(
                row.lineNumber(),
                "expected data but found another header, " + row.fields() + "; split the file before this line");
    }

    private boolean isColumnName(String field) {
        Row header = sample.header();
        return header != null && header.fields().contains(field);
    }

    /** The last character excludes most keys. */
    private static boolean canBeName(String field) {
        return !field.isEmpty() && !Character.isDigit(field.charAt(field.length() - 1));
    }

    private static String getUnmarkedField(Row row, int index) {
        String field = row.getField(index);
        return field.startsWith(InputText.BYTE_ORDER_MARK) ? field.substring(1) : field;
    }

    private static boolean isTotalLabel(String field) {
        // The last letters exclude almost every key before the pattern runs.
        return !field.isEmpty()
                && "lLsS:".indexOf(field.charAt(field.length() - 1)) >= 0
                && TOTAL_LABEL.matcher(field).matches();
    }
}
