package io.stitchgraph.importer.read;

import io.stitchgraph.importer.read.ColumnMapping.KeyColumn;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Refuses a mapping under which ids of different kinds, such as account 2 and card 2, would get the same key. */
final class IdSpaces {
    /** The start of an id such as acct_1x7, which states its kind. */
    private static final Pattern KIND_TAG = Pattern.compile("\\p{L}+[_-](?=.*[0-9])");

    private static final int UUID_LENGTH = 36;
    private static final Pattern RANDOM_UUID =
            Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-[47][0-9a-f]{3}-[0-9a-f-]{17}");

    private final InputOptions options;
    /** The kinds of ids in the earlier tables of this run. */
    private final Map<String, Set<String>> kindsByKeyShape = new HashMap<>();

    /** The kind of the first id of each class in any table of this run. Siblings share it between threads. */
    private final ConcurrentMap<String, String> kindsByIdClass;

    /** The first value of each column such as source_type in this run. Siblings share it too. */
    private final ConcurrentMap<String, String> kindsByQualifierName;

    IdSpaces(InputOptions options) {
        this(options, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    private IdSpaces(
            InputOptions options,
            ConcurrentMap<String, String> kindsByIdClass,
            ConcurrentMap<String, String> kindsByQualifierName) {
        this.kindsByQualifierName = kindsByQualifierName;
        this.options = options;
        this.kindsByIdClass = kindsByIdClass;
    }

    /** Returns the checks for one source of the same run, which another thread may read. */
    IdSpaces createSibling() {
        return new IdSpaces(options, kindsByIdClass, kindsByQualifierName);
    }

    /** Checks the sample, and returns the same check for every row of the table. */
    RowCheck checkTable(TableSample table, ColumnMapping mapping) throws InputException {
        RowCheck check = new RowCheck(table, mapping.keys());
        check.checkNumericColumns();
        checkEarlierTables(table, mapping.keys());
        for (Row row : table.rows()) {
            // A second header or a row with shifted cells is reported as such.
            if (row.getWidth() <= table.width()
                    && mapping.keys().stream().noneMatch(key -> ColumnNames.isKnownName(row.getField(key.index())))) {
                check.checkRow(row, table.getStartLineNumber());
            }
        }
        return check;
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

    static boolean isBare(TableSample table, KeyColumn key) {
        return key.prefix() == null && !table.hasOnly(key.index(), FieldShapes::isTypedKey);
    }

    private static Set<String> getShapes(TableSample table, KeyColumn key) {
        return table.getValues(key.index()).stream().map(FieldShapes::getShape).collect(Collectors.toSet());
    }

    /** Returns a class of ids that contains id, or null if an equal id can only name the same thing. */
    private static @Nullable String classifyId(String id) {
        if (FieldShapes.isTypedKey(id)
                || (id.length() == UUID_LENGTH && RANDOM_UUID.matcher(id).matches())) {
            return null;
        }
        if (FieldShapes.isNumber(id)) {
            // Some hexadecimal ids have no letter, and those cannot equal a shorter number.
            return "number of length " + id.length();
        }
        Matcher tag = KIND_TAG.matcher(id);
        return tag.lookingAt() ? tag.group() : FieldShapes.getShape(id);
    }

    /** Throws at the first row after which equal keys could name nodes of different kinds. */
    final class RowCheck {
        private final TableSample table;
        private final List<KeyColumn> keys;
        /** The key columns that have no prefix and whose names state their kinds, if those are not all the same. */
        private final Map<KeyColumn, String> kindsByColumn = new LinkedHashMap<>();

        private final Map<String, KeyColumn> columnsByIdClass = new HashMap<>();
        /** The columns such as source_type. */
        private final List<Integer> qualifiers;

        private final Map<Integer, String> kindsByQualifier = new HashMap<>();
        private boolean hasMixedQualifier;
        private boolean hasUntypedIds;
        private final Set<KeyColumn> bareColumns = new HashSet<>();

        private RowCheck(TableSample table, List<KeyColumn> keys) throws InputException {
            this.table = table;
            this.keys = keys;
            // Empty prefixes state that the ids are the keys.
            this.qualifiers = keys.stream().allMatch(key -> "".equals(key.prefix()))
                    ? List.of()
                    : table.findColumns(ColumnNames::isKindQualifierName);
            for (KeyColumn key : keys) {
                String kind = ColumnNames.findKind(table.getName(key.index()));
                if (kind != null && key.prefix() == null) {
                    kindsByColumn.put(key, kind);
                }
            }
            if (Set.copyOf(kindsByColumn.values()).size() < 2) {
                kindsByColumn.clear();
            } else if (keys.stream()
                    .allMatch(key -> ColumnNames.isNeo4jId(table.getName(key.index())) && isBare(table, key))) {
                throw createCollisionError(keys.getFirst(), keys.getLast(), table.getStartLineNumber());
            }
        }

        /** Two columns of numbers are refused even if their lengths differ, because serial numbers grow. */
        private void checkNumericColumns() throws InputException {
            KeyColumn first = null;
            for (Map.Entry<KeyColumn, String> entry : kindsByColumn.entrySet()) {
                List<String> ids = table.getValues(entry.getKey().index());
                if (2 * ids.stream().filter(FieldShapes::isNumber).count() <= ids.size()) {
                    continue;
                }
                if (first == null) {
                    first = entry.getKey();
                } else if (!entry.getValue().equals(kindsByColumn.get(first))) {
                    throw createCollisionError(first, entry.getKey(), table.getStartLineNumber());
                }
            }
        }

        /** Returns true if no row can fail. */
        boolean isEmpty() {
            return kindsByColumn.isEmpty() && qualifiers.isEmpty();
        }

        boolean readsColumn(int index) {
            return qualifiers.contains(index);
        }

        void checkRow(Row row, long lineNumber) throws InputException {
            for (Map.Entry<KeyColumn, String> entry : kindsByColumn.entrySet()) {
                String id = row.getField(entry.getKey().index());
                String idClass = options.isMissing(id) ? null : classifyId(id);
                KeyColumn other = idClass == null ? null : columnsByIdClass.putIfAbsent(idClass, entry.getKey());
                if (other != null && !entry.getValue().equals(kindsByColumn.get(other))) {
                    throw createCollisionError(other, entry.getKey(), lineNumber);
                }
                String otherKind =
                        idClass == null || other != null ? null : kindsByIdClass.putIfAbsent(idClass, entry.getValue());
                if (otherKind != null && !otherKind.equals(entry.getValue())) {
                    throw new InputException(
                            lineNumber,
                            table.describeColumn(entry.getKey().index()) + " has an id in the form of the " + otherKind
                                    + " ids of this run, and without prefixes equal ids of different kinds would be one"
                                    + " node; pass " + advisePrefixes(lineNumber));
                }
            }
            if (!qualifiers.isEmpty()) {
                checkQualifiers(row, lineNumber);
            }
        }

        private void checkQualifiers(Row row, long lineNumber) throws InputException {
            for (int index : qualifiers) {
                String kind = row.getField(index);
                hasMixedQualifier |= !options.isMissing(kind)
                        && !kind.equals(kindsByQualifier.computeIfAbsent(
                                index,
                                _ -> kindsByQualifierName.computeIfAbsent(
                                        ColumnNames.joinWords(table.getName(index)), _ -> kind)));
            }
            for (KeyColumn key : keys) {
                String id = row.getField(key.index());
                if (!options.isMissing(id) && !FieldShapes.isTypedKey(id)) {
                    hasUntypedIds = true;
                    if (key.prefix() == null) {
                        bareColumns.add(key);
                    }
                }
            }
            if (hasMixedQualifier
                    ? hasUntypedIds
                    : bareColumns.size() == keys.size()
                            && Set.copyOf(kindsByQualifier.values()).size() > 1) {
                throw new InputException(
                        lineNumber,
                        table.describeColumn(qualifiers.getFirst())
                                + " gives the kind of each id, and equal ids of different kinds would be one node; write each key"
                                + " as KIND:ID, or pass '' as each prefix if no id names two things");
            }
        }

        private InputException createCollisionError(KeyColumn first, KeyColumn second, long lineNumber) {
            return new InputException(
                    lineNumber,
                    table.describeColumn(first.index()) + " and " + table.describeColumn(second.index())
                            + " hold different kinds of ids, and without prefixes equal ids would be one node; pass "
                            + advisePrefixes(lineNumber));
        }

        private String advisePrefixes(long lineNumber) {
            return new ColumnAdvice(table, options).formatOptions(keys, !options.links.isEmpty())
                    + (lineNumber == table.getStartLineNumber()
                            ? ""
                            : "; that changes the keys of the earlier rows too, so if no id names two things, keep the"
                                    + " keys by passing '' as each prefix");
        }
    }
}
