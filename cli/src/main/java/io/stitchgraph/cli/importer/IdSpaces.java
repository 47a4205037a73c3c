package io.stitchgraph.cli.importer;

import io.stitchgraph.cli.importer.ColumnMapping.KeyColumn;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Refuses a mapping under which ids of different kinds, such as account 2 and card 2, would get the same key. */
final class IdSpaces {
    private final InputOptions options;
    /** The kinds of ids in the earlier tables of this run. */
    private final Map<String, Set<String>> kindsByKeyShape = new HashMap<>();

    IdSpaces(InputOptions options) {
        this.options = options;
    }

    void checkTable(TableSample table, ColumnMapping mapping) throws InputException {
        List<KeyColumn> keys = mapping.keys();
        for (int position = 0; position < keys.size(); position++) {
            for (KeyColumn other : keys.subList(0, position)) {
                if (canCollide(table, other, keys.get(position))) {
                    throw table.createError(table.describeColumn(other.index()) + " and "
                            + table.describeColumn(keys.get(position).index())
                            + " hold different kinds of ids, and without prefixes equal ids would be one node; pass "
                            + new ColumnAdvice(table, options).formatOptions(keys, !options.links.isEmpty()));
                }
            }
        }
        checkKindQualifiers(table, keys);
        checkEarlierTables(table, keys);
    }

    private boolean canCollide(TableSample table, KeyColumn first, KeyColumn second) {
        String firstName = table.getName(first.index());
        String firstKind = ColumnNames.findKind(firstName);
        String secondKind = ColumnNames.findKind(table.getName(second.index()));
        if (firstKind == null
                || secondKind == null
                || firstKind.equals(secondKind)
                || !isBare(table, first)
                || !isBare(table, second)) {
            return false;
        }
        if (ColumnNames.isNeo4jId(firstName)) {
            return true;
        }
        // Options that name both columns and no prefix are overruled only by an id that occurs in both.
        return (options.sourceColumn != null && options.targetColumn != null)
                ? !Collections.disjoint(table.getValues(first.index()), table.getValues(second.index()))
                : !Collections.disjoint(getShapes(table, first), getShapes(table, second));
    }

    private static void checkKindQualifiers(TableSample table, List<KeyColumn> keys) throws InputException {
        List<Integer> qualifiers = table.findColumns(ColumnNames::isKindQualifierName);
        boolean isBare = keys.stream().allMatch(key -> isBare(table, key));
        boolean hasUntypedIds = keys.stream().anyMatch(key -> !table.hasOnly(key.index(), FieldShapes::isTypedKey));
        boolean hasMixedColumn = qualifiers.stream()
                .anyMatch(index -> Set.copyOf(table.getValues(index)).size() > 1);
        long kindCount = qualifiers.stream()
                .flatMap(index -> table.getValues(index).stream())
                .distinct()
                .count();
        if (hasMixedColumn ? hasUntypedIds : isBare && kindCount > 1) {
            throw table.createError(table.describeColumn(qualifiers.getFirst())
                    + " gives the kind of each id, and equal ids of different kinds would be one node; write each key"
                    + " as KIND:ID");
        }
    }

    /** The prefix options apply to every file, so one file's cards and another's devices could share their keys. */
    private void checkEarlierTables(TableSample table, List<KeyColumn> keys) throws InputException {
        Map<String, Set<String>> added = new HashMap<>();
        for (KeyColumn key : keys) {
            String kind = ColumnNames.findKind(table.getName(key.index()));
            if (kind == null || table.hasOnly(key.index(), FieldShapes::isTypedKey)) {
                continue;
            }
            for (String shape : getShapes(table, key)) {
                Set<String> earlierKinds = kindsByKeyShape.get(key.createKey(shape));
                if (earlierKinds != null && !earlierKinds.contains(kind)) {
                    throw table.createError(table.describeColumn(key.index()) + " holds " + kind
                            + " ids, which would share their keys with the " + String.join(" and ", earlierKinds)
                            + " ids of an earlier file; import the files separately, each with its own prefixes");
                }
                added.computeIfAbsent(key.createKey(shape), _ -> new TreeSet<>())
                        .add(kind);
            }
        }
        kindsByKeyShape.putAll(added);
    }

    private static boolean isBare(TableSample table, KeyColumn key) {
        return key.prefix() == null && !table.hasOnly(key.index(), FieldShapes::isTypedKey);
    }

    private static Set<String> getShapes(TableSample table, KeyColumn key) {
        return table.getValues(key.index()).stream().map(FieldShapes::getShape).collect(Collectors.toSet());
    }
}
