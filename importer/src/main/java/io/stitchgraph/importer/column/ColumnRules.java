package io.stitchgraph.importer.column;

import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.ColumnKinds;
import io.stitchgraph.mapping.KeyColumn;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/**
 * The rules for the whole columns of one table, such as "a key column does not consist of flags". They use only counts,
 * maxima and properties of every value, so the order of the rows does not matter. One thread owns it.
 */
public final class ColumnRules {
    private enum Property {
        BOOLEAN(cell -> BooleanCells.parseBoolean(cell) != null),
        ONE_CHARACTER(cell -> cell.length() == 1),
        INTEGER(FieldShapes::isInteger),
        UNIX_TIME(FieldShapes::isUnixTime),
        DATE_OR_FRACTION(FieldShapes::isDateOrFraction),
        LETTERS(StringUtils::isAlphaSpace);

        @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
        private final Predicate<String> predicate;

        Property(Predicate<String> predicate) {
            this.predicate = predicate;
        }
    }

    /** What the values of one column have in common. A property is tested only until a value lacks it. */
    private static final class Column {
        final Set<Property> properties = EnumSet.allOf(Property.class);
        long valueCount;
        long trueCount;
        long falseCount;

        boolean hasOnly(Property property) {
            return valueCount > 0 && properties.contains(property);
        }
    }

    private final TableSample table;
    private final ColumnMapping mapping;
    private final InputOptions options;
    private final List<Column> columns;
    private final @Nullable BanStateSearch stateSearch;

    /** Many lists of numbered nodes start with the counts of their nodes and edges. N nodes have ids up to N. */
    private long statedNodeCount = -1;

    private long rowCount;

    public ColumnRules(TableSample table, ColumnMapping mapping, InputOptions options) {
        this.table = table;
        this.mapping = mapping;
        this.options = options;
        this.columns = Stream.generate(Column::new).limit(table.width()).toList();
        this.stateSearch = lacksStateColumn(mapping, options) ? new BanStateSearch(table, mapping, options) : null;
        if (table.header() == null && options.hasHeader == null && !mapping.isBanList() && table.width() == 2) {
            statedNodeCount = NumberUtils.toLong(table.rows().getFirst().getField(0), -1);
        }
    }

    /** A partitioned table has its column of ban states only in directory names, such as banned=false. */
    public static void checkPartitions(String path, TableSample table, ColumnMapping mapping, InputOptions options)
            throws InputException {
        if (!lacksStateColumn(mapping, options)) {
            return;
        }
        for (String segment : StringUtils.split(path, '/')) {
            String value = StringUtils.substringAfter(segment, '=');
            Boolean state = BooleanCells.parseBanState(value);
            if ((!value.isEmpty() && ColumnNames.isBannedName(StringUtils.substringBefore(segment, '=')))
                    ? !Boolean.TRUE.equals(state)
                    : (Boolean.FALSE.equals(state) && value.length() > 3)) {
                throw table.createError("the directory " + segment + " may say that its nodes are not banned; pass only"
                        + " the directories of banned nodes, or --banned-column '' to ban these too");
            }
        }
    }

    private static boolean lacksStateColumn(ColumnMapping mapping, InputOptions options) {
        return mapping.isBanList() && mapping.valueIndex() == ColumnMapping.NONE && options.bannedColumn == null;
    }

    public boolean readsEveryColumn() {
        return stateSearch != null;
    }

    public void addRow(Row row) {
        for (KeyColumn key : mapping.keys()) {
            String cell = row.getField(key.index());
            Column column = columns.get(key.index());
            if (!column.properties.isEmpty() && !cell.isEmpty()) {
                addKey(column, cell);
            }
            if (statedNodeCount >= 0 && rowCount > 0 && NumberUtils.toLong(cell, Long.MAX_VALUE) > statedNodeCount) {
                statedNodeCount = -1;
            }
        }
        if (stateSearch != null) {
            stateSearch.addRow(row);
        }
        rowCount++;
    }

    private void addKey(Column column, String cell) {
        for (Property property : column.properties) {
            if (!property.predicate.test(cell)) {
                if (options.isMissing(cell)) {
                    return;
                }
                column.properties.removeIf(other -> !other.predicate.test(cell));
                break;
            }
        }
        // A marker such as "null" has the property LETTERS.
        if (column.valueCount > 0 || !options.isMissing(cell)) {
            countValue(column, cell);
        }
    }

    private static void countValue(Column column, String cell) {
        Boolean state = BooleanCells.parseBanState(cell);
        column.valueCount++;
        column.trueCount += Boolean.TRUE.equals(state) ? 1 : 0;
        column.falseCount += Boolean.FALSE.equals(state) ? 1 : 0;
    }

    /** Follows the last row. Throws if a column is not what the mapping takes it for. */
    public void checkColumns() throws InputException {
        if (stateSearch != null) {
            stateSearch.checkColumns();
        }
        for (KeyColumn key : options.hasVerbatimKeys ? List.<KeyColumn>of() : mapping.keys()) {
            checkKeyColumn(key);
        }
        List<KeyColumn> numberedKinds = mapping.keys().stream()
                .filter(key -> key.prefix() == null
                        && ColumnKinds.findIdKind(table.getName(key.index())) != null
                        && columns.get(key.index()).hasOnly(Property.INTEGER))
                .toList();
        // Serial numbers grow, so two such columns collide later even if they do not in this file.
        if (numberedKinds.stream()
                        .map(key -> ColumnKinds.findIdKind(table.getName(key.index())))
                        .distinct()
                        .count()
                > 1) {
            throw table.createError(IdSpaces.describeCollision(table, mapping, numberedKinds.getLast(), options));
        }
        if (statedNodeCount >= 0
                && rowCount > 1
                && table.rows().getFirst().getField(1).equals(Long.toString(rowCount - 1))) {
            throw table.createError("cannot tell whether the line is an edge or the counts of nodes and edges; pass"
                    + " --no-header if it is an edge, and otherwise --skip-lines " + table.getStartLineNumber());
        }
    }

    private void checkKeyColumn(KeyColumn key) throws InputException {
        int index = key.index();
        Column column = columns.get(index);
        if (holdsFlags(key)) {
            throw table.createError(table.describeColumn(index) + " holds only booleans instead of keys; pass --bans"
                    + " --node-column COLUMN --banned-column " + (index + 1)
                    + " if this is a ban list, or --verbatim-keys if they are keys");
        }
        if (mapping.isBanList() || !options.getKeyColumns().isEmpty()) {
            return;
        }
        String content = null;
        if (column.hasOnly(Property.DATE_OR_FRACTION)) {
            content = "holds dates or fractions";
        } else if (table.header() == null
                && column.hasOnly(Property.UNIX_TIME)
                && !columns.get(1 - index).hasOnly(Property.UNIX_TIME)) {
            content = "may hold Unix times";
        } else if (key.prefix() == null
                && ColumnNames.isBareKind(table.getName(index))
                && column.hasOnly(Property.LETTERS)) {
            content = "may hold categories"; // A column that is named just "device" may hold "mobile".
        }
        if (content != null) {
            throw table.createError(table.describeColumn(index) + " " + content + " instead of keys; "
                    + new ColumnAdvice(table, options).adviseColumns());
        }
    }

    /** Flags would join all rows through one or two nodes. Beside other keys of one character, 0 and 1 are nodes. */
    private boolean holdsFlags(KeyColumn key) {
        Column column = columns.get(key.index());
        boolean hasBothStates = column.trueCount > 0 && column.falseCount > 0;
        if (!column.hasOnly(Property.BOOLEAN) || mapping.isBanList()) {
            return column.hasOnly(Property.BOOLEAN) && hasBothStates;
        }
        boolean canBeOneNode = table.header() != null
                && !hasBothStates
                && (column.valueCount == 1
                        || key.equals(mapping.keys().getFirst())
                        || (column.falseCount == 0 && ColumnNames.isKnownName(table.getName(key.index()))));
        return !canBeOneNode
                && mapping.keys().stream()
                        .anyMatch(
                                other -> !columns.get(other.index()).properties.contains(Property.ONE_CHARACTER));
    }
}
