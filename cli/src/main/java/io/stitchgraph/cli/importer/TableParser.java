package io.stitchgraph.cli.importer;

import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the edges of a CSV, TSV or whitespace-separated table. */
final class TableParser {
    /** 4.11111E+15, 216.0, or 1,001 with a comma or a no-break space. Dots as separators could be an IP address. */
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile("[0-9]([.,][0-9]+)?[eE]\\+[0-9]+|[0-9]+\\.0+|[0-9]{1,3}([,\\u00A0\\u202F][0-9]{3})+");

    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?totals?:?");

    private final TableLayout layout;
    private final InputOptions options;
    private final RecordSink sink;

    TableParser(TableLayout layout, InputOptions options, RecordSink sink) {
        this.layout = layout;
        this.options = options;
        this.sink = sink;
    }

    void parseInput(InputText text) throws IOException {
        RowReader reader = new RowReader(text.reader(), layout.delimiter(), text.lineOffset());
        Row header = layout.header();
        long headerLineNumber = header == null ? 0 : header.lineNumber();
        for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
            if (row.lineNumber() > headerLineNumber && !isComment(row) && !repeatsHeader(row)) {
                parseRow(row);
            }
        }
    }

    private void parseRow(Row row) throws IOException {
        Columns columns = layout.columns();
        String source = row.getField(columns.source());
        String target = row.getField(columns.target());
        String error = findRowError(row, source, target);
        if (error != null) {
            sink.rejectRow(row.lineNumber(), error);
        } else {
            String type = columns.type() == Columns.NONE ? "" : row.getField(columns.type());
            sink.acceptEdge(row.lineNumber(), source, target, type.isEmpty() ? null : type);
        }
    }

    private @Nullable String findRowError(Row row, String source, String target) {
        int requiredWidth = Math.max(layout.columns().source(), layout.columns().target()) + 1;
        if (row.fields().size() < requiredWidth || row.getWidth() > layout.width()) {
            return "expected " + layout.width() + " fields but found "
                    + row.fields().size();
        }
        if (options.hasComments == null && row.startsWithHash()) {
            return "cannot tell whether the line is a comment or a row; pass --comments or --no-comments";
        }
        if (!options.allowsFormattedNumbers && (isFormattedNumber(source) || isFormattedNumber(target))) {
            return "a key is a formatted number (like 4.1E+15, 216.0 or 1,001) and would not match the original id;"
                    + " save the column as text, or pass --allow-formatted-numbers";
        }
        if (layout.hasCodeKeys() && isTotalLabel(row.getField(0))) {
            return "expected an edge but found a row of totals";
        }
        return null;
    }

    private boolean isComment(Row row) {
        if (!row.startsWithHash()) {
            return false;
        }
        return options.hasComments != null ? options.hasComments : TableLayout.isPlainComment(row);
    }

    /** Concatenated files repeat the header, possibly with a byte-order mark. */
    private boolean repeatsHeader(Row row) {
        Row header = layout.header();
        return header != null
                && hasHeaderField(row, header, layout.columns().source())
                && hasHeaderField(row, header, layout.columns().target());
    }

    private static boolean hasHeaderField(Row row, Row header, int index) {
        String field = row.getField(index);
        return Columns.hasName(
                field.startsWith(InputText.BYTE_ORDER_MARK) ? field.substring(1) : field, header.getField(index));
    }

    private static boolean isFormattedNumber(String key) {
        int digitCount = 0;
        while (digitCount < key.length() && Character.isDigit(key.charAt(digitCount))) {
            digitCount++;
        }
        // Plain integers and keys that start with a letter never reach the pattern.
        return digitCount > 0
                && digitCount < key.length()
                && FORMATTED_NUMBER.matcher(key).matches();
    }

    private static boolean isTotalLabel(String field) {
        // The last letters exclude almost every key before the pattern runs.
        return !field.isEmpty()
                && "lLsS:".indexOf(field.charAt(field.length() - 1)) >= 0
                && TOTAL_LABEL.matcher(field).matches();
    }
}
