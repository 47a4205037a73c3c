package io.stitchgraph.importer.column;

import static io.stitchgraph.importer.column.ColumnMapping.NONE;

import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.ColumnKinds;
import io.stitchgraph.mapping.KeyColumn;
import io.stitchgraph.mapping.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects a table's key columns. A wrong choice joins unrelated nodes, so it selects only columns that the options or
 * the header state, or the only two that can be keys. Values never select a column among several. {@link ColumnRules} checks
 * them afterwards.
 */
public final class ColumnSelector {
    private final TableSample table;
    private final InputOptions options;

    public ColumnSelector(TableSample table, InputOptions options) {
        this.table = table;
        this.options = options;
    }

    public ColumnMapping selectColumns() throws InputException {
        if (options.isBanList || isStatedBanList()) {
            return selectBanColumns();
        }
        List<KeyColumn> keys = options.links.isEmpty() ? selectPair() : selectLinks();
        for (KeyColumn key : keys) {
            checkNotBanState(key.index());
        }
        checkNoUnreadBans(keys);
        if (options.type != null || (options.typeColumn == null && !options.links.isEmpty())) {
            return new ColumnMapping(keys, NONE);
        }
        int typeIndex = findColumn("--type-column", options.typeColumn, ColumnNames::isTypeName);
        return new ColumnMapping(keys, typeIndex);
    }

    /**
     * A table with the columns "node" and "banned" is the tabular form of the ban changes in JSON Lines. The edge options
     * of the run may be meant for it only if it has another column.
     */
    private boolean isStatedBanList() throws InputException {
        List<Integer> nodeColumns = table.findColumns(name -> ColumnNames.hasName(name, "node"));
        if (nodeColumns.size() != 1
                || table.findColumns(ColumnNames::isBannedName).size() != 1
                || table.findColumns(ColumnNames::isKnownName).size() != 2) {
            return false;
        }
        if (options.hasEdgeOptions() && table.width() > 2) {
            if (options.getKeyColumns().stream().anyMatch(InputOptions::isColumnNumber)) {
                throw table.createError("cannot tell whether this is a ban list or has edges in the numbered columns;"
                        + " import a ban list first, in a run of its own, and otherwise pass the columns' names");
            }
            return false;
        }
        return true;
    }

    private void checkNoUnreadBans(List<KeyColumn> keys) throws InputException {
        boolean hasUnreadNodes = table.findColumns(name -> ColumnNames.hasName(name, "node")).stream()
                .anyMatch(index -> keys.stream().noneMatch(key -> key.index() == index));
        if (hasUnreadNodes
                && !table.findColumns(ColumnNames::isBannedName).isEmpty()
                && options.getKeyColumns().isEmpty()) {
            throw table.createError(
                    "the table has the columns of edges and of ban changes; pass --bans to read only its"
                            + " bans, and then --source-column and --target-column to read only its edges");
        }
    }

    /** A column number applies to every file of the run, so only a name states that such a column holds keys. */
    private void checkNotBanState(int index) throws InputException {
        String name = table.getName(index);
        if (ColumnNames.isBannedName(name)
                && options.getKeyColumns().stream().noneMatch(column -> ColumnNames.hasSameWords(name, column))) {
            throw table.createError(table.describeColumn(index) + " holds booleans instead of keys; import a ban list"
                    + " first, in a run of its own, with --bans, or pass the column's name if they are keys");
        }
    }

    private ColumnMapping selectBanColumns() throws InputException {
        int bannedIndex = "".equals(options.bannedColumn)
                ? NONE
                : findColumn("--banned-column", options.bannedColumn, ColumnNames::isBannedName);
        int nodeIndex = options.nodeColumn == null && table.width() == 1
                ? 0
                : findColumn("--node-column", options.nodeColumn, name -> ColumnNames.hasName(name, "node"));
        if (nodeIndex == NONE) {
            throw table.createError("the file does not state which column holds the nodes; the columns are "
                    + table.describeColumns() + "; pass --node-column COLUMN");
        }
        return new ColumnMapping(
                List.of(new KeyColumn(nodeIndex, options.nodePrefix, null)),
                bannedIndex,
                findNoteColumn("reason", options.reasonColumn),
                findNoteColumn("reference", options.referenceColumn));
    }

    private int findNoteColumn(String defaultName, @Nullable String column) throws InputException {
        return "".equals(column)
                ? NONE
                : findColumn("--" + defaultName + "-column", column, name -> ColumnNames.hasName(name, defaultName));
    }

    private List<KeyColumn> selectLinks() throws InputException {
        List<KeyColumn> keys = new ArrayList<>();
        keys.add(new KeyColumn(
                findColumn("--source-column", options.sourceColumn, _ -> false), options.sourcePrefix, null));
        for (Link link : options.links) {
            keys.add(new KeyColumn(findColumn("--link", link.column(), _ -> false), link.prefix(), link.type()));
        }
        return keys;
    }

    private List<KeyColumn> selectPair() throws InputException {
        List<Integer> indexes = options.sourceColumn == null && options.targetColumn == null
                ? findStatedPair()
                : List.of(
                        findColumn("--source-column", options.sourceColumn, ColumnNames::isSourceName),
                        findColumn("--target-column", options.targetColumn, ColumnNames::isTargetName));
        boolean isRepeated =
                options.getKeyColumns().size() == 1 && indexes.get(0).equals(indexes.get(1));
        if (indexes.size() != 2 || indexes.contains(NONE) || isRepeated) {
            throw table.createError("the file does not state its key columns; " + describeRemedy());
        }
        return List.of(
                new KeyColumn(indexes.get(0), options.sourcePrefix, null),
                new KeyColumn(indexes.get(1), options.targetPrefix, null));
    }

    /** Returns the indexes of the source and the target, or an empty list. */
    private List<Integer> findStatedPair() {
        List<Integer> candidates = table.findColumns(name -> !ColumnNames.isAttributeName(name));
        List<Integer> keyColumns = table.findColumns(ColumnNames::isKeyName);
        List<Integer> roles = findPair(ColumnNames::isSourceName, ColumnNames::isTargetName);
        if (!roles.isEmpty()
                && ColumnNames.isRolePair(table.getName(roles.get(0)), table.getName(roles.get(1)))
                && (hasTypedKeys(roles)
                        || roles.containsAll(
                                ColumnNames.canNameRange(table.getName(roles.get(0))) ? candidates : keyColumns))) {
            return roles;
        }
        List<Integer> prefixed =
                findPair(name -> hasKindOf(name, options.sourcePrefix), name -> hasKindOf(name, options.targetPrefix));
        if (!prefixed.isEmpty() && prefixed.containsAll(keyColumns)) {
            return prefixed;
        }
        boolean areKeys = table.header() == null || keyColumns.containsAll(candidates) || hasTypedKeys(candidates);
        return candidates.size() == 2 && areKeys ? candidates : List.of();
    }

    private boolean hasTypedKeys(List<Integer> indexes) {
        return indexes.stream().allMatch(index -> table.hasOnly(index, FieldShapes::isTypedKey));
    }

    /** Returns two indexes if each predicate matches exactly one name, and those differ; else an empty list. */
    private List<Integer> findPair(Predicate<String> isSource, Predicate<String> isTarget) {
        List<Integer> sources = table.findColumns(isSource);
        List<Integer> targets = table.findColumns(isTarget);
        return sources.size() == 1 && targets.size() == 1 && !sources.equals(targets)
                ? List.of(sources.getFirst(), targets.getFirst())
                : List.of();
    }

    private static boolean hasKindOf(String name, @Nullable String prefix) {
        return prefix != null
                && (prefix.equalsIgnoreCase(ColumnKinds.findKind(name) + ":") || prefix.equalsIgnoreCase(name + ":"));
    }

    private String describeHeaderRemedy() {
        if (table.getName(0).startsWith("'")) {
            return "; pass --quote \"'\" if the file quotes its fields so";
        }
        if (table.getNames().stream().anyMatch(FieldShapes::isLiteral)) {
            return "; if this line is data, add a header or pass the numbers of the columns";
        }
        return table.width() == 1 ? "; pass --delimiter CHAR if a character separates further ones" : "";
    }

    private String describeRemedy() {
        return "the columns are " + table.describeColumns() + "; " + new ColumnAdvice(table, options).adviseColumns();
    }

    /** Returns the column that an option names or numbers; without the option, the one with a default name, or NONE. */
    private int findColumn(String option, @Nullable String column, Predicate<String> isDefaultName)
            throws InputException {
        if (column != null && InputOptions.isColumnNumber(column)) {
            int index = Integer.parseInt(column) - 1;
            if (index < 0 || index >= table.width()) {
                throw table.createError(option + " " + column + " must be from 1 to " + table.width());
            }
            return index;
        }
        List<Integer> indexes =
                table.findColumns(column == null ? isDefaultName : name -> ColumnNames.hasName(name, column));
        if (indexes.isEmpty() && column != null) {
            indexes = table.findColumns(name -> ColumnNames.hasSameWords(name, column));
        }
        if (indexes.size() > 1) {
            throw table.createError(
                    "several columns could be " + option + "; pass the number of one of " + table.describeColumns());
        }
        if (indexes.isEmpty() && column != null) {
            throw table.createError(option + " '" + column + "' names no column; the columns are "
                    + table.describeColumns() + describeHeaderRemedy());
        }
        return indexes.isEmpty() ? NONE : indexes.getFirst();
    }
}
