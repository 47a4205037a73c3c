package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.csv.RowReader.TextRow;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.KeyColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a data row of a text table. Each depends only on the header, the options and that row. Immutable, so
 * threads that read different ranges of one file can share it.
 */
final class TextRowRules {
    private static final Set<String> TOTAL_LABELS = Set.of("total", "totals", "subtotal", "grand total");
    private static final Pattern ROW_COUNT_LINE = Pattern.compile("COPY [0-9]+");

    private final TableSample table;
    private final ColumnMapping mapping;
    private final InputOptions options;
    private final char delimiter;
    private final String escapedDelimiter;
    private final int fieldCount;

    /** True if an option or the header says that the ids of a list of one column have spaces. */
    private final boolean expectsSpaces;

    /** fieldCount is that of the header, or of the first row. It exceeds the width if that row ends with delimiters. */
    TextRowRules(TableSample table, ColumnMapping mapping, char delimiter, int fieldCount, InputOptions options) {
        this.table = table;
        this.mapping = mapping;
        this.options = options;
        this.delimiter = delimiter;
        this.escapedDelimiter = "\\" + delimiter;
        this.fieldCount = fieldCount;
        this.expectsSpaces = FieldShapes.canHaveSpaces(table.getName(0) + ":")
                || FieldShapes.canHaveSpaces(mapping.keys().getFirst().createKey(""));
    }

    /** Returns why a row is bad, or null. Throws if the row shows that other rows may be shifted too. */
    @Nullable
    String findError(TextRow textRow) throws InputException {
        Row row = textRow.row();
        if (textRow.isMarked()) {
            return "cannot tell whether the line is a comment or a row; pass --comments or --no-comments";
        }
        String error = findFieldCountError(textRow);
        if (error != null) {
            return error;
        }
        // Without a header, the field count does not show that every row has such a delimiter.
        if (table.header() == null
                && options.hasBackslashEscapes == null
                && textRow.line().contains(escapedDelimiter)) {
            return "cannot tell whether a backslash escapes a delimiter; pass --backslash-escapes or --no-backslash-escapes";
        }
        if (!options.hasVerbatimKeys && isTotalLabel(row.getField(0))) {
            return "expected data but found a row of totals; remove it, or pass --verbatim-keys if it is data";
        }
        if (!options.hasVerbatimKeys && table.width() == 1 && isRowCountLine(row.getField(0))) {
            return "expected data but found psql's count of rows; remove it, or pass --verbatim-keys if it is data";
        }
        boolean isQuoted = !options.quote.isEmpty() && textRow.line().contains(options.quote);
        if (isQuoted && !options.allowsMultiLineFields && enclosesRows(row)) {
            return "a quoted field spans lines that could be rows; remove the stray quote, or pass --multi-line-fields"
                    + " if the field is real";
        }
        for (KeyColumn key : mapping.keys()) {
            if (!isQuoted && options.delimiter == null && hasSeveralFields(row.getField(key.index()))) {
                return "cannot tell whether column " + (key.index() + 1) + " holds one key or several fields; if it is"
                        + " one key, quote it or pass --delimiter with the delimiter of the file";
            }
        }
        return null;
    }

    private @Nullable String findFieldCountError(TextRow textRow) throws InputException {
        Row row = textRow.row();
        int count = row.fields().size();
        if (count == fieldCount && row.getWidth() <= table.width()) {
            return null;
        }
        String mismatch = "expected " + fieldCount + " fields but found " + count;
        String advice =
                textRow.line().contains(escapedDelimiter) || textRow.line().contains("\\\"")
                        ? "pass --backslash-escapes if a backslash escapes the next character"
                        : "quote the field that contains the delimiter";
        if (row.getWidth() > fieldCount) {
            return mismatch + "; " + advice + ", or pass --quote CHAR if the file has other quotes";
        }
        if (options.allowsRaggedRows) {
            return null;
        }
        if (count < fieldCount && row.getWidth() <= table.width()) {
            return mismatch + "; pass --ragged-rows if rows may omit their last fields";
        }
        // A shifted row can have the right count if its last cell is empty, so no other row is trustworthy.
        throw new InputException(
                row.lineNumber(),
                (count > fieldCount ? mismatch : "column " + row.getWidth() + " has a value but no name")
                        + "; an unquoted delimiter may have shifted the keys, so " + advice
                        + ", or pass --ragged-rows if no key is shifted");
    }

    /** Two stray quotes make one valid field of all the rows between them. A writer that escapes quotes leaves none. */
    private boolean enclosesRows(Row row) {
        for (int index = 0; index < row.fields().size(); index++) {
            String field = row.getField(index);
            if (field.indexOf('\n') < 0 || field.contains(options.quote)) {
                continue;
            }
            List<String> lines = List.of(StringUtils.splitPreserveAllTokens(field, '\n'));
            boolean startsWithRow =
                    index + RowReader.splitLine(lines.getFirst(), delimiter).size() >= table.width();
            for (int lineIndex = 1; lineIndex < lines.size(); lineIndex++) {
                String line = lines.get(lineIndex);
                List<String> cells = new ArrayList<>(RowReader.splitLine(line, delimiter));
                if (mapping.isBanList() && canBeNode(new Row(0, cells), row)) {
                    return true;
                }
                if (lineIndex == lines.size() - 1) {
                    cells.addAll(row.fields().subList(index + 1, row.fields().size()));
                }
                boolean isProse = line.contains(delimiter + " ") && hasProseAsKey(new Row(0, cells), row);
                if (startsWithRow && cells.size() >= table.width() && !isProse) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A lost ban approves an account, so even a short line counts if it has an id like the node of row. */
    private boolean canBeNode(Row line, Row row) {
        return !line.getField(mapping.keys().getFirst().index()).isEmpty() && !hasProseAsKey(line, row);
    }

    /** Returns true if line has several words where row has one, a word where row has a digit, or no type where row has one. */
    private boolean hasProseAsKey(Row line, Row row) {
        return mapping.keys().stream().anyMatch(key -> {
            String cell = line.getField(key.index());
            String id = row.getField(key.index());
            return (cell.contains(" ") && !id.contains(" "))
                    || (FieldShapes.isWord(cell) && !FieldShapes.isWord(id))
                    || (FieldShapes.isTypedKey(id) && !FieldShapes.isTypedKey(cell));
        });
    }

    /** Returns true for "account:1|true" or "5001 chargeback", which come from a file with another delimiter. */
    private boolean hasSeveralFields(String cell) {
        int end = 0;
        while (end < cell.length() && cell.charAt(end) != ' ' && cell.charAt(end) != ';' && cell.charAt(end) != '|') {
            end++;
        }
        boolean isList = table.width() == 1;
        if (end == cell.length() || (!isList && cell.charAt(end) == ' ')) {
            return false;
        }
        String first = cell.substring(0, end);
        String rest = cell.substring(end + 1).strip();
        if (FieldShapes.isTypedKey(rest) || (FieldShapes.isInteger(first) && cell.charAt(end) != ' ')) {
            return true;
        }
        String id = first.substring(first.indexOf(':') + 1);
        return isList
                && ((rest.length() > 1 && BooleanCells.parseBoolean(rest) != null)
                        || rest.startsWith("# ")
                        || ((FieldShapes.isInteger(id) || id.contains("@"))
                                && !FieldShapes.isInteger(rest.replace(" ", ""))
                                && !expectsSpaces
                                && !FieldShapes.canHaveSpaces(first)));
    }

    private static boolean isRowCountLine(String cell) {
        return cell.startsWith("C") && ROW_COUNT_LINE.matcher(cell).matches();
    }

    private static boolean isTotalLabel(String cell) {
        return !cell.isEmpty()
                && "lLsS:".indexOf(cell.charAt(cell.length() - 1)) >= 0
                && TOTAL_LABELS.contains(StringUtils.stripEnd(cell, ":").toLowerCase(Locale.ROOT));
    }
}
