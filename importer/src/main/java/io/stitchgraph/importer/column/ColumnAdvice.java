package io.stitchgraph.importer.column;

import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.ColumnKinds;
import io.stitchgraph.mapping.KeyColumn;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the options that an error advises. Users paste them, so it fills in a column only if its name says that it
 * holds identifiers and its values agree. Otherwise it leaves the choice open.
 */
final class ColumnAdvice {
    private static final Pattern PLAIN_ARGUMENT = Pattern.compile("[\\w:,.-]+");
    private static final List<String> OWNER_KINDS = List.of("account", "customer", "user");

    private final TableSample table;
    private final InputOptions options;

    ColumnAdvice(TableSample table, InputOptions options) {
        this.table = table;
        this.options = options;
    }

    String adviseColumns() {
        List<Integer> identifiers = table.findColumns(name -> ColumnKinds.findKind(name) != null).stream()
                .filter(index -> !table.hasOnly(
                        index,
                        cell -> FieldShapes.isDateOrFraction(cell)
                                || (ColumnNames.isBareKind(table.getName(index))
                                        && (FieldShapes.isWord(cell) || BooleanCells.parseBoolean(cell) != null))))
                .sorted(Comparator.comparing(
                        index -> !OWNER_KINDS.contains(ColumnKinds.findKind(table.getName(index)))))
                .toList();
        List<Integer> bannedColumns = table.findColumns(ColumnNames::isBannedName);
        if (identifiers.size() < 2 && !bannedColumns.isEmpty()) {
            return "to load a ban list, pass --bans --node-column COLUMN, with --node-prefix PREFIX if the ids lack one";
        }
        boolean hasRequestedKeys = options.sourceColumn != null
                || options.targetColumn != null
                || options.sourcePrefix != null
                || options.targetPrefix != null;
        if (identifiers.size() < 2 || hasRequestedKeys) {
            return "pass --source-column COLUMN --target-column COLUMN with the two columns that identify nodes, and"
                    + " --source-prefix PREFIX --target-prefix PREFIX if they hold different kinds of ids";
        }
        List<KeyColumn> keys = identifiers.stream()
                .map(index -> new KeyColumn(index, null, null))
                .toList();
        return "to link the columns that are named like identifiers, pass " + formatOptions(keys, keys.size() > 2);
    }

    /** Returns the options that select keys, with a prefix for each column whose kind is known. */
    String formatOptions(List<KeyColumn> keys, boolean usesLinks) {
        String source = formatColumnOptions("source", keys.getFirst());
        if (usesLinks) {
            return source + keys.stream().skip(1).map(this::formatLink).collect(Collectors.joining());
        }
        return source + " " + formatColumnOptions("target", keys.getLast());
    }

    private String formatColumnOptions(String side, KeyColumn key) {
        String prefix = findPrefix(key);
        return "--" + side + "-column " + quoteArgument(getReference(key.index()))
                + (prefix == null ? "" : " --" + side + "-prefix " + quoteArgument(prefix));
    }

    private String formatLink(KeyColumn key) {
        String prefix = findPrefix(key);
        String suffix = key.edgeType() != null
                ? "," + Objects.requireNonNullElse(prefix, "") + "," + key.edgeType()
                : prefix == null ? "" : "," + prefix;
        return " --link " + quoteArgument(getReference(key.index()) + suffix);
    }

    private @Nullable String findPrefix(KeyColumn key) {
        String kind = ColumnKinds.findKind(table.getName(key.index()));
        boolean needsPrefix =
                key.prefix() == null && kind != null && !table.hasOnly(key.index(), FieldShapes::isTypedKey);
        return needsPrefix ? kind + ":" : key.prefix();
    }

    /** Returns the column's name, or its number if the name is not unique or would need quoting. */
    private String getReference(int index) {
        String name = table.getName(index);
        boolean isUsable = PLAIN_ARGUMENT.matcher(name).matches()
                && !name.contains(",")
                && !InputOptions.isColumnNumber(name)
                && table.findColumns(other -> ColumnNames.hasName(other, name)).size() == 1;
        return isUsable ? name : Integer.toString(index + 1);
    }

    private static String quoteArgument(String argument) {
        return PLAIN_ARGUMENT.matcher(argument).matches() ? argument : "'" + argument.replace("'", "'\"'\"'") + "'";
    }
}
