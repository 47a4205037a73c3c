package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.ColumnNames;
import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.csv.RowReader.TextRow;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.ColumnWords;
import io.stitchgraph.mapping.KeyColumn;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the headers of concatenated files among the rows of a text table. The rows below another header have other
 * columns, so it refuses the file. A key may equal a column's name, so one name makes no header. One thread owns it.
 */
final class LaterHeaders {
    /** A name of up to this length, such as id or user, also ends real keys. */
    private static final int MAX_SHORT_NAME_LENGTH = 4;

    private final TableSample table;
    private final ColumnMapping mapping;
    private final InputOptions options;

    /** The result of {@link ColumnWords#joinWords} for each name of the header. */
    private final List<String> names;

    private long idRowCount;
    private long wordRowCount;
    private @Nullable Row firstWordRow;

    /** The first row that resembles a header, and that is data only if other rows have words for keys too. */
    private @Nullable Row firstNameRow;

    private boolean hasLiteralKey;
    private boolean hasWordKeys;

    LaterHeaders(TableSample table, ColumnMapping mapping, InputOptions options) {
        this.table = table;
        this.mapping = mapping;
        this.options = options;
        this.names = joinWords(table.getNames().stream().limit(table.width()).toList());
    }

    /** Returns true for a repeat of the header, and throws at another header. */
    boolean isRepeatedHeader(TextRow textRow) throws InputException {
        Row row = textRow.row();
        if (row.fields().equals(table.getNames())) {
            return true;
        }
        // After a file without a last line end, the next header continues a row or a comment.
        if (table.width() == 1 && !options.hasVerbatimKeys && endsWithHeader(row.getField(0))) {
            throw createError(row, "pass each file as an argument of its own, or --verbatim-keys if it is a key");
        }
        if (!textRow.isMarked() && row.getWidth() <= table.width() && countIdRow(row)) {
            return false;
        }
        int start = textRow.isMarked()
                        && row.getWidth() > table.width()
                        && row.getField(0).length() == 1
                ? 1
                : 0;
        List<String> cells = joinWords(row.fields().subList(start, row.getWidth()));
        if (cells.equals(names)) {
            return true;
        }
        if (textRow.isMarked()) {
            if (cells.size() >= table.width() && endsWithNames(cells, cells.size() - table.width())) {
                throw createError(row, "split the file before this line, or pass --comments if it is a comment");
            }
        } else if (cells.size() > table.width() && endsWithNames(cells, table.width() - 1)) {
            throw createError(row, "pass each file as an argument of its own");
        } else if (row.fields().stream().noneMatch(FieldShapes::isLiteral)) {
            if (!checkNames(row, cells)) {
                hasWordKeys = true;
            } else if (firstNameRow == null) {
                firstNameRow = row;
            }
            countWordRow(row);
        }
        return false;
    }

    /** Follows the last row. Throws if a table of edges between ids has a row of only words, such as units or names. */
    void checkWordRows() throws InputException {
        if (firstWordRow != null && idRowCount >= wordRowCount && options.hasHeader == null) {
            throw new InputException(
                    firstWordRow.lineNumber(),
                    "cannot tell whether " + firstWordRow.fields() + " is data or another header; remove the line or"
                            + " split the file there, or pass " + (names.isEmpty() ? "--no-header" : "--header")
                            + " if it is data");
        }
        if (firstNameRow != null && hasLiteralKey && !hasWordKeys) {
            throw createError(
                    firstNameRow,
                    "split the file before this line, or import it from a file of its own, with --no-header and"
                            + " --verbatim-keys, if it is data");
        }
    }

    private static List<String> joinWords(List<String> cells) {
        return cells.stream().map(ColumnWords::joinWords).toList();
    }

    private static InputException createError(Row row, String advice) {
        return new InputException(
                row.lineNumber(), "expected data but found another header, " + row.fields() + "; " + advice);
    }

    /** Returns true if a key shows that row is no header. */
    private boolean countIdRow(Row row) {
        int literalCount = 0;
        int idCount = 0;
        for (KeyColumn key : mapping.keys()) {
            String cell = row.getField(key.index());
            boolean isLiteral = FieldShapes.isLiteral(cell);
            literalCount += isLiteral ? 1 : 0;
            idCount += isLiteral || FieldShapes.hasDigit(cell) ? 1 : 0;
        }
        idRowCount += literalCount > 0 && idCount > 1 ? 1 : 0;
        hasLiteralKey |= literalCount > 0;
        return literalCount > 0;
    }

    private void countWordRow(Row row) {
        List<String> keys = mapping.keys().stream()
                .map(key -> row.getField(key.index()))
                .filter(cell -> !options.isMissing(cell))
                .toList();
        if (keys.size() > 1
                && keys.size() == mapping.keys().size()
                && keys.stream().anyMatch(FieldShapes::isWord)) {
            firstWordRow = wordRowCount++ == 0 ? row : firstWordRow;
        }
    }

    /** Returns true for "5002card_id" or "b@example.comemail". A word such as "jimuser" may be a key. */
    private boolean endsWithHeader(String cell) {
        if (cell.isEmpty() || !Character.isLetter(cell.charAt(cell.length() - 1))) {
            return false;
        }
        String name = table.getName(0);
        int idLength = cell.length() - name.length();
        if (name.isEmpty() || idLength < 1 || !cell.endsWith(name)) {
            String rest = StringUtils.stripStart(cell, "0123456789");
            return rest.length() < cell.length() && ColumnNames.isCompoundName(ColumnWords.joinWords(rest));
        }
        String id = cell.substring(0, idLength);
        return FieldShapes.isInteger(id)
                || ColumnNames.isCompoundName(names.getFirst())
                || (name.equals("node") && FieldShapes.isDigit(id.charAt(idLength - 1)))
                || (name.length() > MAX_SHORT_NAME_LENGTH
                        && FieldShapes.isLiteral(id)
                        && Character.isLetterOrDigit(id.charAt(idLength - 1)));
    }

    /** Returns true if the cells from start are a header, whose first name may continue other text. */
    private boolean endsWithNames(List<String> cells, int start) {
        List<String> tail = cells.subList(start, cells.size());
        return tail.stream().skip(1).noneMatch(FieldShapes::isLiteral)
                && tail.stream()
                                .filter(cell -> ColumnNames.isCommonName(cell)
                                        || names.stream().anyMatch(name -> !name.isEmpty() && cell.endsWith(name)))
                                .count()
                        >= 2;
    }

    /** Throws if row is a header. Returns true if it is one unless the table has words for keys. */
    private boolean checkNames(Row row, List<String> cells) throws InputException {
        if (cells.size() > 1 && cells.size() == names.size() && cells.containsAll(names)) {
            throw createError(row, "split the file before this line");
        }
        int ownCount = 0;
        int nameCount = 0;
        int keyNameCount = 0;
        boolean hasMovedName = false;
        for (int index = 0; index < cells.size(); index++) {
            String cell = cells.get(index);
            int ownIndex = cell.isEmpty() ? -1 : names.indexOf(cell);
            if (ownIndex < 0 && !ColumnNames.isCommonName(cell)) {
                continue;
            }
            // A name such as account_id is no ordinary word, so it suffices, unless it is in its own column.
            hasMovedName |= ownIndex != index
                    && ColumnNames.isCompoundName(cell)
                    && (ownIndex >= 0 || mapping.isKeyColumn(index));
            ownCount += ownIndex >= 0 || (mapping.isBanList() && cell.endsWith("banned")) ? 1 : 0;
            nameCount++;
            keyNameCount += mapping.isKeyColumn(index) ? 1 : 0;
        }
        boolean hasNames = ownCount >= 2 || keyNameCount >= 2 || (ownCount > 0 && keyNameCount > 0 && nameCount >= 2);
        if ((hasMovedName || hasNames) && !options.hasVerbatimKeys) {
            throw createError(
                    row,
                    (Boolean.FALSE.equals(options.hasHeader) ? "omit --no-header" : "split the file before this line")
                            + ", or pass --verbatim-keys if it is data");
        }
        return hasMovedName
                || hasNames
                || (keyNameCount == mapping.keys().size() && !names.isEmpty() && options.hasHeader == null);
    }
}
