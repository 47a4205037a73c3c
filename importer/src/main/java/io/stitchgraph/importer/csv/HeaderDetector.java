package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.ColumnNames;
import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.BooleanCells;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header at the top of a table. A header that is read as data is a wrong edge, and a row that is read as a
 * header or a title is a lost one, so it decides only on evidence, and otherwise throws an error that names the options.
 */
final class HeaderDetector {
    static final int MAX_TITLE_ROW_COUNT = 20;

    /** The names that Spark, Athena, BigQuery, Snowflake and Excel give to a column without one. */
    private static final Pattern GENERATED_NAME =
            Pattern.compile("(_c|_col|\\$|Column ?|COLUMN)[0-9]{1,2}|f[0-9]{1,2}_");

    private final List<Row> rows;
    private final InputOptions options;
    private final List<String> requestedNames;
    private final List<Integer> requestedIndexes;
    private boolean isHeaderInferred;

    /** rows are the first rows of the table, without comments. */
    HeaderDetector(List<Row> rows, InputOptions options) {
        this.rows = rows;
        this.options = options;
        this.requestedNames = options.getColumnNames();
        this.requestedIndexes = options.getKeyColumns().stream()
                .filter(InputOptions::isColumnNumber)
                .map(column -> Math.max(0, Integer.parseInt(column) - 1))
                .toList();
    }

    /** Returns the first row that has the names that the options request, or without any, well-known ones. */
    @Nullable
    Row findNamedHeader() {
        boolean isPositionStated = options.skippedLineCount != null && requestedNames.isEmpty();
        return rows.stream()
                .limit(isPositionStated ? 1 : MAX_TITLE_ROW_COUNT)
                .filter(this::hasColumnNames)
                .findFirst()
                // One well-known word among the nodes of a list is a node.
                .filter(row -> !options.isBanList
                        || !requestedNames.isEmpty()
                        || Boolean.TRUE.equals(options.hasHeader)
                        || findDataAbove(row) == null)
                .orElse(null);
    }

    /** Returns the header, or null if the table has none. It may be the last of comments, which precede the rows. */
    @Nullable
    Row findHeader(List<Row> comments) throws InputException {
        if (Boolean.FALSE.equals(options.hasHeader)) {
            return null;
        }
        Row header = findNamedHeader();
        if (header == null && !comments.isEmpty()) {
            List<String> fields = comments.getLast().fields();
            boolean hasSeparateMarker = fields.getFirst().length() == 1
                    && fields.size() > getFirstRow().fields().size();
            Row names =
                    new Row(comments.getLast().lineNumber(), fields.subList(hasSeparateMarker ? 1 : 0, fields.size()));
            boolean canBeProse = requestedNames.isEmpty() && (options.isBanList || options.hasHeader != null);
            if (!canBeProse && names.fields().size() == getFirstRow().fields().size() && hasColumnNames(names)) {
                return names;
            }
        }
        if (header == null && isHeader(getFirstRow())) {
            header = getFirstRow();
        }
        Row data = header == null ? null : findDataAbove(header);
        if (header != null && data != null) {
            throw new InputException(
                    data.lineNumber(),
                    "cannot tell whether " + data.fields() + " is data or a title above the header on line "
                            + header.lineNumber() + "; pass --skip-lines " + (header.lineNumber() - 1)
                            + " if it is a title, and otherwise "
                            + (options.isBanList && requestedNames.isEmpty()
                                    ? "--skip-lines 0"
                                    : "move the header to the first line"));
        }
        return header;
    }

    /** Follows findHeader. Returns true if the only evidence for the header is that no key in the first rows is a word. */
    boolean isHeaderInferred() {
        return isHeaderInferred;
    }

    /** Returns the first row that has enough fields to be the header or data. */
    Row getFirstRow() {
        return rows.stream()
                .filter(row -> row.getWidth() > 1
                        || (options.isBanList
                                && (!row.getField(0).startsWith("#")
                                        || rows.getLast().getWidth() == 1)))
                .findFirst()
                .orElse(rows.getFirst());
    }

    private boolean hasColumnNames(Row row) {
        List<String> fields = row.fields();
        if (!requestedNames.isEmpty()) {
            return requestedNames.stream()
                    .allMatch(name -> fields.stream().anyMatch(field -> ColumnNames.hasSameWords(field, name)));
        }
        if (fields.stream().anyMatch(FieldShapes::isLiteral)) {
            return false;
        }
        if (!options.isBanList) {
            return fields.stream().filter(ColumnNames::isKnownName).count() >= 2;
        }
        IntPredicate isNodeColumn = index -> requestedIndexes.isEmpty() || requestedIndexes.contains(index);
        // A reason that occurs again in its column is no name.
        return IntStream.range(0, fields.size())
                        .noneMatch(index -> !isNodeColumn.test(index) && occursBelow(row, index))
                && IntStream.range(0, fields.size())
                        .anyMatch(index -> (isNodeColumn.test(index) && ColumnNames.canNameNodes(fields.get(index)))
                                || (ColumnNames.isBannedName(fields.get(index))
                                        && getCellsBelow(row, index)
                                                .anyMatch(cell -> BooleanCells.parseBoolean(cell) != null)));
    }

    /** Decides about a first row that has no known names. */
    private boolean isHeader(Row row) throws InputException {
        List<Integer> keyIndexes = getKeyIndexes(row);
        // A data frame without column names writes the header 0,1, which is an edge only among other small numbers.
        boolean hasColumnNumbers = IntStream.range(0, row.getWidth())
                .allMatch(index -> row.getField(index).equals(Integer.toString(index)));
        if (Boolean.TRUE.equals(options.hasHeader)
                && !hasColumnNumbers
                && getKeys(row).allMatch(this::isPlainId)) {
            throw new InputException(
                    row.lineNumber(),
                    "--header would skip the data " + row.fields() + "; omit it, or pass --skip-lines "
                            + row.lineNumber() + " --no-header if the line is no data");
        }
        if (options.hasHeader != null
                || !requestedNames.isEmpty()
                || row.fields().stream().allMatch(GENERATED_NAME.asMatchPredicate())) {
            return true;
        }
        if (hasNamesAboveIds(row)) {
            isHeaderInferred = true;
            return true;
        }
        List<String> keys = getKeys(row).toList();
        List<String> laterKeys =
                keyIndexes.stream().flatMap(index -> getCellsBelow(row, index)).toList();
        List<String> laterTags =
                laterKeys.stream().map(FieldShapes::findKindTag).toList();
        boolean isData = hasColumnNumbers
                ? laterKeys.isEmpty() || laterKeys.stream().anyMatch(key -> key.length() == 1)
                : keys.stream()
                        .anyMatch(key -> FieldShapes.isLiteral(key)
                                || laterKeys.contains(key)
                                || (!FieldShapes.findKindTag(key).isEmpty()
                                        && laterTags.contains(FieldShapes.findKindTag(key))));
        if (isData) {
            return false;
        }
        boolean needsColumns = requestedIndexes.isEmpty() && !options.isBanList;
        throw new InputException(
                row.lineNumber(),
                "cannot tell whether " + row.fields() + " is a header or data; "
                        + (needsColumns
                                ? "if it is a header, pass --source-column NAME --target-column NAME with the names of"
                                        + " the key columns; if it is data, pass --no-header"
                                        + (row.getWidth() > 2 ? " --source-column NUMBER --target-column NUMBER" : "")
                                : "pass --header or --no-header, with --skip-lines N if it is a title"));
    }

    /** One word above other text may be a user name, so a ban list needs numbers, typed keys or a second such column. */
    private boolean hasNamesAboveIds(Row row) {
        if (row.fields().stream().anyMatch(FieldShapes::isLiteral)) {
            return false;
        }
        List<Integer> keyIndexes = getKeyIndexes(row);
        long columnCount = IntStream.range(0, row.getWidth())
                .filter(index -> hasWordAboveIds(row, index))
                .count();
        if (!options.isBanList && requestedIndexes.isEmpty() && row.getWidth() > 2) {
            return columnCount > 0; // No columns are selected then, and the error lists their names.
        }
        return keyIndexes.stream().allMatch(index -> hasWordAboveIds(row, index))
                && (columnCount > 1 || getCellsBelow(row, keyIndexes.getFirst()).allMatch(this::isPlainId));
    }

    private boolean isPlainId(String cell) {
        return FieldShapes.isInteger(cell) || FieldShapes.isTypedKey(cell);
    }

    private boolean hasWordAboveIds(Row row, int index) {
        return FieldShapes.isWord(row.getField(index))
                && !options.isMissing(row.getField(index))
                && getCellsBelow(row, index).findAny().isPresent()
                && getCellsBelow(row, index).noneMatch(FieldShapes::isWord);
    }

    /** Returns the first row above header that could be data, or null if all of them are titles. */
    private @Nullable Row findDataAbove(Row header) {
        List<Integer> keyIndexes = getKeyIndexes(header);
        return rows.stream()
                .filter(row -> row.lineNumber() < header.lineNumber())
                .filter(row -> isId(row.getField(0))
                        || keyIndexes.stream()
                                        .filter(index -> canBeKey(row, index, header))
                                        .count()
                                >= Math.min(2, keyIndexes.size()))
                .findFirst()
                .orElse(null);
    }

    /** A date is no id, and neither is a title such as "2027 payments". */
    private static boolean isId(String cell) {
        boolean hasWords = cell.contains(" ") && Character.isLetter(cell.charAt(cell.length() - 1));
        return FieldShapes.isTypedKey(cell)
                || (FieldShapes.isLiteral(cell) && !hasWords && !FieldShapes.isDateOrFraction(cell));
    }

    /** Text can be a key if its row is as wide as the header, and its column has such text. */
    private boolean canBeKey(Row row, int index, Row header) {
        String cell = row.getField(index);
        if (isId(cell)
                || FieldShapes.isDateOrFraction(cell)
                || cell.isEmpty()
                || cell.endsWith(":")
                || cell.startsWith("#")) {
            return isId(cell);
        }
        if (row.getWidth() < header.getWidth()) {
            return false;
        }
        if (cell.contains(" ")) {
            return getCellsBelow(header, index).anyMatch(key -> key.contains(" ") && !FieldShapes.isTypedKey(key));
        }
        return FieldShapes.hasDigit(cell)
                || getCellsBelow(header, index).anyMatch(FieldShapes::isWord)
                || (options.isBanList && !getCellsBelow(header, index).allMatch(this::isPlainId));
    }

    private boolean occursBelow(Row row, int index) {
        return getCellsBelow(row, index).anyMatch(row.getField(index)::equals);
    }

    /** Omits missing values. Concatenated files repeat their header, so copies of row say nothing about it. */
    private Stream<String> getCellsBelow(Row row, int index) {
        return rows.stream()
                .filter(later ->
                        later.lineNumber() > row.lineNumber() && !later.fields().equals(row.fields()))
                .map(later -> later.getField(index))
                .filter(cell -> !options.isMissing(cell));
    }

    private Stream<String> getKeys(Row row) {
        return getKeyIndexes(row).stream().map(row::getField).filter(key -> !options.isMissing(key));
    }

    /** Returns the columns that hold keys if row is the header, as far as that is known before they are selected. */
    private List<Integer> getKeyIndexes(Row row) {
        boolean usesKnownNames = options.getKeyColumns().isEmpty() && hasColumnNames(row);
        List<Integer> indexes = IntStream.range(0, row.fields().size())
                .filter(index -> requestedIndexes.contains(index)
                        || (usesKnownNames
                                && ColumnNames.isKnownName(row.getField(index))
                                && !ColumnNames.isBannedName(row.getField(index)))
                        || options.getKeyColumns().stream()
                                .anyMatch(name -> !InputOptions.isColumnNumber(name)
                                        && ColumnNames.hasSameWords(row.getField(index), name)))
                .boxed()
                .toList();
        return !indexes.isEmpty() ? indexes : options.isBanList ? List.of(0) : List.of(0, 1);
    }
}
