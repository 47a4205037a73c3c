package io.stitchgraph.cli.importer;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The zero-based indexes of the columns that make an edge.
 *
 * @param type NONE if no column has the edge type
 */
record Columns(int source, int target, int type) {
    static final int NONE = -1;

    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,6}");

    /** Returns the column names that the options ask for. */
    static List<String> getRequestedNames(InputOptions options) {
        return Stream.of(options.sourceColumn, options.targetColumn, options.typeColumn)
                .filter(column -> column != null && !NUMBER.matcher(column).matches())
                .toList();
    }

    /** Returns the index of the key column that an option selects by number, or else defaultIndex. */
    static int getIndexByNumber(@Nullable String column, int defaultIndex) {
        return column != null && NUMBER.matcher(column).matches() ? Integer.parseInt(column) - 1 : defaultIndex;
    }

    static boolean hasName(String field, String name) {
        return field.strip().equalsIgnoreCase(name.strip());
    }

    /** Selects the columns by the options, else by the header's names, else by position. */
    static Columns select(InputOptions options, Row firstRow, boolean isHeader) throws InputException {
        List<String> names = isHeader ? firstRow.fields() : List.of();
        int source = findColumn("--source-column", options.sourceColumn, ColumnNames::isSourceName, firstRow, names);
        int target = findColumn("--target-column", options.targetColumn, ColumnNames::isTargetName, firstRow, names);
        int type = options.type != null
                ? NONE
                : findColumn("--type-column", options.typeColumn, ColumnNames::isTypeName, firstRow, names);
        Columns columns = new Columns(source == NONE ? 0 : source, target == NONE ? 1 : target, type);
        // A default position is wrong if the header gives that column another role, or no name (a row index).
        boolean isSourceUnclear = source == NONE
                && (target == 0
                        || type == 0
                        || (isHeader && firstRow.getField(0).isBlank()));
        boolean isTargetUnclear = target == NONE
                && (source > 0 || type == 1 || (isHeader && firstRow.getField(1).isBlank()));
        if (isSourceUnclear || isTargetUnclear || (source == NONE && target > 1 && options.targetColumn == null)) {
            throw new InputException(
                    firstRow.lineNumber(),
                    "cannot tell which of the columns " + firstRow.fields()
                            + " hold the keys; pass --source-column and --target-column");
        }
        return columns;
    }

    private static int findColumn(
            String option, @Nullable String column, Predicate<String> isDefaultName, Row firstRow, List<String> names)
            throws InputException {
        if (column != null && NUMBER.matcher(column).matches()) {
            int index = Integer.parseInt(column) - 1;
            if (index < 0 || index >= firstRow.fields().size()) {
                throw new InputException(
                        firstRow.lineNumber(),
                        option + " " + column + " must be from 1 to "
                                + firstRow.fields().size());
            }
            return index;
        }
        Predicate<String> isMatch = column == null ? isDefaultName : name -> hasName(name, column);
        int[] indexes = IntStream.range(0, names.size())
                .filter(index -> isMatch.test(names.get(index)))
                .toArray();
        if (indexes.length > 1) {
            throw new InputException(
                    firstRow.lineNumber(),
                    "several of the columns " + names + " could be " + option + "; pass its number");
        }
        if (indexes.length == 0 && column != null) {
            throw new InputException(
                    firstRow.lineNumber(), option + " '" + column + "' is not a name in the header " + names);
        }
        return indexes.length == 0 ? NONE : indexes[0];
    }
}
