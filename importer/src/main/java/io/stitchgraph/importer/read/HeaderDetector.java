package io.stitchgraph.importer.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header in the first rows of a table. A header that is read as data is a wrong edge, and a row that is read
 * as a header is a lost edge, so it decides only on evidence, and otherwise throws an error that names the options.
 */
final class HeaderDetector {
    private static final int MAX_TITLE_ROW_COUNT = 20;

    private final List<Row> rows;
    private final InputOptions options;
    private final List<String> requestedNames;
    private final List<Integer> requestedIndexes;

    /** rows are the first rows of the table, without comments. */
    HeaderDetector(List<Row> rows, InputOptions options) {
        this.rows = rows;
        this.options = options;
        this.requestedNames = Stream.concat(options.getKeyColumns().stream(), options.getValueColumns().stream())
                .filter(column -> !InputOptions.isColumnNumber(column))
                .toList();
        this.requestedIndexes = options.getKeyColumns().stream()
                .filter(InputOptions::isColumnNumber)
                .map(column -> Math.max(0, Integer.parseInt(column) - 1))
                .toList();
    }

    /** Returns the index of the first row that has the requested names, or else well-known ones, or -1. */
    int findNamedHeader() {
        return IntStream.range(0, Math.min(rows.size(), MAX_TITLE_ROW_COUNT))
                .filter(index -> hasColumnNames(rows.get(index)))
                .findFirst()
                .orElse(-1);
    }

    /** Returns the header, or null if the table has none. Rows above the header are a title. */
    @Nullable
    Row findHeader() throws InputException {
        Row header = selectHeader();
        if (header != null) {
            checkTitleRows(rows.indexOf(header));
        }
        if (options.isBanList && options.skippedLineCount == null && (header == null || findNamedHeader() < 0)) {
            checkLaterHeader();
        }
        return header;
    }

    private @Nullable Row selectHeader() throws InputException {
        int firstIndex = IntStream.range(0, rows.size())
                .filter(index -> rows.get(index).getWidth() > 1 || options.isBanList)
                .findFirst()
                .orElse(0);
        Row first = rows.get(firstIndex);
        int namedIndex = findNamedHeader();
        boolean looksLikeHeader = hasWordsAboveCodes(firstIndex, getKeyIndexes(first));
        if (Boolean.FALSE.equals(options.hasHeader)) {
            // A node can be any word, such as test_user, and a wrong ban can be undone.
            boolean hasNames =
                    looksLikeHeader && (!options.isBanList || getKeys(first).anyMatch(ColumnNames::isIdWord));
            if (namedIndex == firstIndex || (namedIndex < 0 && hasNames)) {
                throw new InputException(
                        first.lineNumber(), "--no-header would read the column names " + first.fields() + " as data");
            }
            return null;
        }
        if (namedIndex >= 0) {
            return rows.get(namedIndex);
        }
        if (Boolean.TRUE.equals(options.hasHeader)) {
            checkForcedHeader(firstIndex);
            return first;
        }
        if (!requestedNames.isEmpty()
                || (looksLikeHeader && !(hasOnlyShapeAsEvidence(firstIndex) && canBeFirstNode(firstIndex)))) {
            return first;
        }
        if (isData(firstIndex) && !hasColumnNumbersAboveIds(firstIndex)) {
            return null;
        }
        if (options.getKeyColumns().isEmpty()
                && !options.isBanList
                && (hasWordAboveCodes(firstIndex) || hasLabelsAboveNumbers(firstIndex))) {
            return first;
        }
        throw new InputException(
                first.lineNumber(),
                "cannot tell whether " + first.fields() + " is a header or data; " + adviseHeader(first));
    }

    /** Returns true if only the shape of one cell, the node's in a ban list, distinguishes the row from the later ones. */
    private boolean hasOnlyShapeAsEvidence(int rowIndex) {
        Row row = rows.get(rowIndex);
        return options.isBanList
                && getKeys(row).noneMatch(ColumnNames::endsWithIdWord)
                && IntStream.range(0, row.getWidth())
                                .filter(index -> hasWordAboveCodes(rowIndex, index))
                                .count()
                        < 2;
    }

    private boolean canBeFirstNode(int rowIndex) {
        List<String> ids = getLaterRows(rowIndex).flatMap(this::getKeys).toList();
        return getKeys(rows.get(rowIndex)).anyMatch(word -> FieldShapes.canWordBeIdAmong(word, ids));
    }

    /** Returns the comment directly above a table without a header if it names the kinds of its ids, or null. */
    @Nullable
    Row findCommentedHeader(List<Row> comments) {
        Row first = rows.getFirst();
        for (Row comment : comments) {
            Row header = parseCommentedHeader(comment);
            if (options.hasHeader == null
                    && header != null
                    && header.lineNumber() == first.lineNumber() - 1
                    && header.getWidth() == first.getWidth()) {
                return header;
            }
        }
        return null;
    }

    /** Returns the fields of comment without its marker if they name several kinds of ids, or null. */
    static @Nullable Row parseCommentedHeader(Row comment) {
        List<String> names = new ArrayList<>(comment.fields());
        names.set(0, StringUtils.stripStart(names.getFirst(), "#% "));
        names.removeIf(String::isEmpty);
        long kindCount = names.stream()
                .filter(name -> ColumnNames.findKind(name) != null)
                .count();
        return kindCount > 1 ? new Row(comment.lineNumber(), names) : null;
    }

    /** Throws if the row below the header looks like a second header row, such as one of units or data types. */
    static void checkFirstDataRow(TableSample table, ColumnMapping mapping, InputOptions options)
            throws InputException {
        if (table.header() == null || options.hasHeader != null || table.rows().isEmpty()) {
            return;
        }
        HeaderDetector detector = new HeaderDetector(table.rows(), options);
        Row row = table.rows().getFirst();
        boolean hasBanState = mapping.isBanList() && mapping.valueIndex() != ColumnMapping.NONE;
        long evidenceCount = mapping.keys().stream()
                .filter(key -> detector.hasWordAboveCodes(0, key.index()))
                .count();
        if (!hasBanState
                && evidenceCount >= Math.min(2, mapping.keys().size())
                && mapping.keys().stream().allMatch(key -> FieldShapes.isWord(row.getField(key.index())))) {
            throw new InputException(
                    row.lineNumber(),
                    "cannot tell whether " + row.fields() + " is data or a second header row; remove the line, or"
                            + " move it to the end if it is data");
        }
    }

    private String adviseHeader(Row first) {
        if (!requestedIndexes.isEmpty() || options.isBanList) {
            return "pass --header or --no-header";
        }
        return "if it is a header, pass --source-column NAME --target-column NAME with the names of the key columns;"
                + " if it is data, pass --no-header"
                + (first.getWidth() > 2 ? " --source-column NUMBER --target-column NUMBER" : "");
    }

    private boolean hasColumnNames(Row row) {
        List<String> fields = row.fields();
        if (!requestedNames.isEmpty()) {
            return requestedNames.stream()
                    .allMatch(name -> fields.stream().anyMatch(field -> ColumnNames.hasSameWords(field, name)));
        }
        return hasKnownNames(row) && !canBeBanWithReason(row);
    }

    private boolean hasKnownNames(Row row) {
        List<String> fields = row.fields();
        return fields.stream().noneMatch(FieldShapes::isLiteral)
                && requestedIndexes.stream().map(row::getField).allMatch(FieldShapes::isWord)
                && fields.stream().filter(ColumnNames::isKnownName).count() >= (options.isBanList ? 1 : 2);
    }

    /** A reason such as "device" is no column name. With --header, a later row is the header only if it cannot be data. */
    private boolean canBeBanWithReason(Row row) {
        if (!options.isBanList || requestedIndexes.stream().map(row::getField).allMatch(ColumnNames::isKnownName)) {
            return false;
        }
        int rowIndex = Math.max(0, rows.indexOf(row));
        boolean hasStateColumn = IntStream.range(0, row.getWidth())
                .filter(index -> ColumnNames.isBannedName(row.getField(index)))
                .anyMatch(index -> rowIndex == 0
                        || getLaterRows(rowIndex)
                                .anyMatch(later -> RowMapper.parseBoolean(later.getField(index)) != null));
        boolean followsNarrowTitles = options.skippedLineCount == null
                && rows.subList(0, rowIndex).stream()
                        .allMatch(earlier ->
                                earlier.getWidth() == 1 && earlier.getField(0).contains(" "))
                && getLaterRows(rowIndex)
                        .allMatch(later -> later.fields().size() == row.fields().size())
                && hasWordsAboveCodes(rowIndex, findKnownNameIndexes(row));
        return !hasStateColumn && !(Boolean.TRUE.equals(options.hasHeader) && (rowIndex == 0 || followsNarrowTitles));
    }

    /** Throws if a later row of a ban list can be both data and the header below a title, and so either guess may change bans. */
    private void checkLaterHeader() throws InputException {
        for (int rowIndex = 1; rowIndex < Math.min(rows.size() - 1, MAX_TITLE_ROW_COUNT); rowIndex++) {
            Row row = rows.get(rowIndex);
            if ((hasKnownNames(row) && canBeHeaderBelowTitle(rowIndex)) || hasNameAboveValues(rowIndex)) {
                throw new InputException(
                        row.lineNumber(),
                        "cannot tell whether " + row.fields()
                                + " is data or the header below a title; pass --skip-lines " + (row.lineNumber() - 1)
                                + " --header if it is the header, and add --skip-lines 0 if it is data");
            }
        }
    }

    /** Returns true for a row of words that is between titles and several codes in the key column, or above only booleans. */
    private boolean hasNameAboveValues(int rowIndex) {
        Row row = rows.get(rowIndex);
        IntPredicate isAboveBooleans = index -> !row.getField(index).isEmpty()
                && RowMapper.parseBoolean(row.getField(index)) == null
                && getLaterRows(rowIndex).allMatch(later -> RowMapper.parseBoolean(later.getField(index)) != null);
        return row.fields().stream().allMatch(FieldShapes::isWord)
                && !row.fields().equals(rows.getFirst().fields())
                && getLaterRows(rowIndex).findAny().isPresent()
                && (IntStream.range(0, row.getWidth()).anyMatch(isAboveBooleans)
                        || (Boolean.TRUE.equals(options.hasHeader)
                                && rowIndex + 2 < rows.size()
                                && rows.subList(0, rowIndex).stream()
                                        .flatMap(this::getKeys)
                                        .allMatch(key -> FieldShapes.isWord(key) || key.contains(" "))
                                && hasWordsAboveCodes(rowIndex, getKeyIndexes(row))
                                && getLaterRows(rowIndex).flatMap(this::getKeys).noneMatch(FieldShapes::canBeName)));
    }

    /** A value that occurs again in its column is no name, apart from "banned", which can be both. */
    private boolean canBeHeaderBelowTitle(int rowIndex) {
        Row row = rows.get(rowIndex);
        boolean namesStateBelowWords = IntStream.range(0, row.getWidth())
                        .anyMatch(index -> ColumnNames.isBannedName(row.getField(index))
                                && getLaterRows(rowIndex)
                                        .anyMatch(
                                                later -> !later.getField(index).equals(row.getField(index))))
                && rows.subList(0, rowIndex).stream().flatMap(this::getKeys).allMatch(FieldShapes::isWord);
        return namesStateBelowWords
                || (followsOnlyTitles(rowIndex)
                        && findKnownNameIndexes(row).stream()
                                .allMatch(index -> rows.stream()
                                        .filter(other -> other.getField(index).equals(row.getField(index)))
                                        .allMatch(other -> other.fields().equals(row.fields()))));
    }

    private boolean followsOnlyTitles(int rowIndex) {
        return rows.subList(0, rowIndex).stream()
                .allMatch(earlier -> earlier.getWidth() < rows.get(rowIndex).getWidth()
                        || getKeys(earlier).allMatch(key -> key.contains(" ")));
    }

    private static List<Integer> findKnownNameIndexes(Row row) {
        return IntStream.range(0, row.getWidth())
                .filter(index -> ColumnNames.isKnownName(row.getField(index)))
                .boxed()
                .toList();
    }

    /** A random code can have so few digits that it has the shape of a word. */
    private boolean canBeCode(Row row, int index) {
        String field = row.getField(index);
        return !ColumnNames.isKnownName(field)
                && (options.isBanList || FieldShapes.hasDigit(field))
                && FieldShapes.matchesCodes(
                        field,
                        rows.stream()
                                .map(other -> other.getField(index))
                                .filter(value -> !value.equals(field))
                                .toList());
    }

    private void checkTitleRows(int headerIndex) throws InputException {
        Row header = rows.get(headerIndex);
        List<Row> dataRows = rows.subList(headerIndex + 1, rows.size());
        for (int index = 0; index < headerIndex; index++) {
            Row row = rows.get(index);
            boolean hasOnlyCodes = row.getWidth() > 1 && row.fields().stream().noneMatch(FieldShapes::isWord);
            boolean canBeRow = row.getWidth() >= header.getWidth()
                    || getKeyIndexes(row).stream()
                            .map(row::getField)
                            .noneMatch(key -> FieldShapes.isWord(key) || key.contains(" "));
            String node = row.getField(findNodeIndex(header));
            boolean canBeBan = options.isBanList
                    && (!FieldShapes.isWord(node) || FieldShapes.hasDigit(node))
                    && !node.contains(" ")
                    && !FieldShapes.isAttributeValue(node);
            if (hasOnlyCodes
                    || canBeBan
                    || (canBeRow && hasShapesOf(row, dataRows))
                    || isInOtherDialect(index, headerIndex)) {
                throw new InputException(
                        row.lineNumber(),
                        "cannot tell whether " + row.fields() + " is data or a title above the header on line "
                                + header.lineNumber() + "; move the header to the first line if it is data, and"
                                + " remove the line if it is a title");
            }
        }
    }

    private int findNodeIndex(Row header) {
        String nodeName = Objects.requireNonNullElse(options.nodeColumn, "node");
        return IntStream.range(0, header.getWidth())
                .filter(index -> ColumnNames.hasSameWords(header.getField(index), nodeName))
                .findFirst()
                .orElse(getKeyIndexes(header).getFirst());
    }

    /** Returns true if a row above the header belongs to a table with another delimiter, which does not split it. */
    private boolean isInOtherDialect(int rowIndex, int headerIndex) {
        List<String> tokens = splitTokens(rows.get(rowIndex));
        Set<String> dataTypes = findKeyTypes(getLaterRows(headerIndex).flatMap(row -> row.fields().stream()));
        Set<String> types = findKeyTypes(tokens.stream());
        boolean isHeader = tokens.size() > 1
                && rowIndex + 1 < headerIndex
                && hasColumnNames(new Row(0, tokens))
                && splitTokens(rows.get(rowIndex + 1)).stream().anyMatch(FieldShapes::isLiteral)
                && tokens.stream().allMatch(FieldShapes::canBeName);
        return isHeader
                || rows.get(rowIndex).getField(0).startsWith("{\"")
                || (tokens.size() > 1 && tokens.stream().allMatch(FieldShapes::isNumber))
                || (dataTypes.isEmpty()
                        ? headerIndex == rows.size() - 1 && !types.isEmpty()
                        : !Collections.disjoint(types, dataTypes));
    }

    private static List<String> splitTokens(Row row) {
        return List.of(StringUtils.split(String.join(" ", row.fields()), ",;|\t \""));
    }

    private static Set<String> findKeyTypes(Stream<String> fields) {
        return fields.filter(FieldShapes::isTypedKey)
                .map(key -> StringUtils.substringBefore(key, ':'))
                .collect(Collectors.toSet());
    }

    /** A data frame without column names writes the header 0,1, so --header can overrule the values of that row. */
    private void checkForcedHeader(int rowIndex) throws InputException {
        Row row = rows.get(rowIndex);
        if (!hasColumnNumbers(row) && getKeys(row).allMatch(FieldShapes::isLiteral) && isData(rowIndex)) {
            throw new InputException(row.lineNumber(), "--header would skip the data " + row.fields());
        }
    }

    private static boolean hasColumnNumbers(Row row) {
        return IntStream.range(0, row.getWidth())
                .allMatch(index -> row.getField(index).equals(Integer.toString(index)));
    }

    /** The row 0,1 is an edge only among other small numbers. */
    private boolean hasColumnNumbersAboveIds(int rowIndex) {
        return hasColumnNumbers(rows.get(rowIndex))
                && rowIndex + 1 < rows.size()
                && getLaterRows(rowIndex).flatMap(this::getKeys).allMatch(key -> key.length() > 1);
    }

    private boolean hasWordsAboveCodes(int rowIndex, List<Integer> indexes) {
        return indexes.stream().allMatch(index -> hasWordAboveCodes(rowIndex, index));
    }

    /** Such a header, like "V1,V2", has no well-known name, so it leads to a request for the key columns. */
    private boolean hasLabelsAboveNumbers(int rowIndex) {
        List<String> laterKeys = getLaterRows(rowIndex).flatMap(this::getKeys).toList();
        return getKeys(rows.get(rowIndex)).noneMatch(FieldShapes::isLiteral)
                && !laterKeys.isEmpty()
                && laterKeys.stream().allMatch(FieldShapes::isNumber);
    }

    private boolean hasWordAboveCodes(int rowIndex) {
        return IntStream.range(0, rows.get(rowIndex).getWidth()).anyMatch(index -> hasWordAboveCodes(rowIndex, index));
    }

    private boolean hasWordAboveCodes(int rowIndex, int index) {
        if (rowIndex + 1 >= rows.size()) {
            return false;
        }
        Row row = rows.get(rowIndex);
        String field = row.getField(index);
        List<String> values = getLaterRows(rowIndex)
                .map(later -> later.getField(index))
                .filter(value -> !options.isMissing(value))
                .toList();
        return !options.isMissing(field)
                && FieldShapes.isWord(field)
                && !values.isEmpty()
                && values.stream().noneMatch(FieldShapes::isWord)
                && !canBeCode(row, index);
    }

    /** Returns true if the row's keys occur again, or are codes like the later keys. */
    private boolean isData(int rowIndex) {
        List<String> keys = getKeys(rows.get(rowIndex)).toList();
        Set<String> laterKeys = getLaterRows(rowIndex).flatMap(this::getKeys).collect(Collectors.toSet());
        if (laterKeys.isEmpty()) {
            return keys.stream().anyMatch(FieldShapes::isLiteral);
        }
        Set<String> laterShapes = laterKeys.stream().map(FieldShapes::getShape).collect(Collectors.toSet());
        return keys.stream().anyMatch(laterKeys::contains)
                || (!keys.stream().allMatch(FieldShapes::isWord)
                        && keys.stream().map(FieldShapes::getShape).allMatch(laterShapes::contains));
    }

    /** Returns true if each key of row has the shape of a value in the same column of one of otherRows. */
    private boolean hasShapesOf(Row row, List<Row> otherRows) {
        return getKeyIndexes(row).stream()
                .allMatch(index -> otherRows.stream()
                        .map(other -> FieldShapes.getShape(other.getField(index)))
                        .anyMatch(FieldShapes.getShape(row.getField(index))::equals));
    }

    /** Concatenated files repeat their header, so copies of the row say nothing about it. */
    private Stream<Row> getLaterRows(int rowIndex) {
        return rows.stream()
                .skip(rowIndex + 1L)
                .filter(later -> !later.fields().equals(rows.get(rowIndex).fields()));
    }

    private Stream<String> getKeys(Row row) {
        return getKeyIndexes(row).stream().map(row::getField).filter(key -> !options.isMissing(key));
    }

    private List<Integer> getKeyIndexes(Row row) {
        return !requestedIndexes.isEmpty() ? requestedIndexes : row.getWidth() < 2 ? List.of(0) : List.of(0, 1);
    }
}
