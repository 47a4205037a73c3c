package io.stitchgraph.importer.column;

import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.ColumnKinds;
import io.stitchgraph.mapping.ColumnWords;
import io.stitchgraph.mapping.KeyColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a run in which ids of different kinds, such as account 2 and card 2, could get the same key. Equal ids have the
 * same form, so it suffices that each form belongs to one kind. Thread-safe.
 */
public final class IdSpaces {
    private static final int UUID_LENGTH = 36;
    private static final int UUID_VERSION_INDEX = 14;

    private final InputOptions options;
    private final Map<String, Set<String>> kindsByPrefix = new ConcurrentHashMap<>();

    /** For ids without a prefix. */
    private final Map<String, String> kindsByForm = new ConcurrentHashMap<>();

    /** The first value of each column such as source_type. */
    private final Map<String, String> kindsByQualifier = new ConcurrentHashMap<>();

    public IdSpaces(InputOptions options) {
        this.options = options;
    }

    /** Checks the header, and returns the check for each row. */
    public RowCheck checkTable(TableSample table, ColumnMapping mapping) throws InputException {
        // The prefix options apply to every file, so one file's cards and another's devices could share their keys.
        for (KeyColumn key : mapping.keys()) {
            String kind = findKind(table, key);
            if (kind == null || key.prefix() == null || key.prefix().isEmpty()) {
                continue;
            }
            Set<String> kinds = kindsByPrefix.computeIfAbsent(
                    key.prefix(),
                    prefix -> mapping.keys().stream()
                            .filter(other -> prefix.equals(other.prefix()))
                            .map(other -> findKind(table, other))
                            .filter(Objects::nonNull)
                            .collect(Collectors.toSet()));
            if (!kinds.contains(kind)) {
                throw table.createError(table.describeColumn(key.index()) + " holds " + kind
                        + " ids, which would share their keys with the " + String.join(" and ", kinds)
                        + " ids of an earlier file; import the files separately, each with its own prefixes");
            }
        }
        return new RowCheck(table, mapping);
    }

    static String describeCollision(TableSample table, ColumnMapping mapping, KeyColumn key, InputOptions options) {
        return table.describeColumn(key.index()) + " and another column of this run hold different kinds of ids in the"
                + " same form, and without prefixes equal ids would be one node; if no id names two things, use '' as"
                + " each prefix, and otherwise pass "
                + new ColumnAdvice(table, options).formatOptions(mapping.keys(), !options.links.isEmpty());
    }

    private static @Nullable String findKind(TableSample table, KeyColumn key) {
        return ColumnKinds.findIdKind(table.getName(key.index()));
    }

    /** Returns null if an equal id can only name the same thing, as a typed key or a random UUID does. */
    private static @Nullable String findForm(String id) {
        if (FieldShapes.isInteger(id)) {
            return "number of length " + id.length(); // Some hexadecimal ids have no letter.
        }
        boolean isRandomUuid = id.length() == UUID_LENGTH
                && "47".indexOf(id.charAt(UUID_VERSION_INDEX)) >= 0
                && StringUtils.countMatches(id, '-') == 4;
        if (isRandomUuid || FieldShapes.isTypedKey(id)) {
            return null;
        }
        String tag = FieldShapes.findKindTag(id);
        return id.contains("@") ? "@" : !tag.isEmpty() ? tag : FieldShapes.isLiteral(id) ? "any code" : "any word";
    }

    /** Throws at a row after which equal keys could name nodes of different kinds. */
    public final class RowCheck {
        private record BareColumn(KeyColumn key, String kind) {}

        private final TableSample table;
        private final ColumnMapping mapping;

        /** The key columns that have no prefix and whose names state their kinds. */
        private final List<BareColumn> bareColumns = new ArrayList<>();

        /** The columns such as source_type, unless empty prefixes state that the ids are the keys. */
        private final List<Integer> qualifiers;

        private final boolean hasPrefix;

        private RowCheck(TableSample table, ColumnMapping mapping) {
            this.table = table;
            this.mapping = mapping;
            this.hasPrefix = mapping.keys().stream().anyMatch(key -> key.prefix() != null);
            this.qualifiers = mapping.keys().stream().allMatch(key -> "".equals(key.prefix()))
                    ? List.of()
                    : table.findColumns(ColumnNames::isKindQualifierName);
            for (KeyColumn key : mapping.keys()) {
                String kind = findKind(table, key);
                if (kind != null && key.prefix() == null) {
                    bareColumns.add(new BareColumn(key, kind));
                }
            }
        }

        /** Returns true if no row can fail. */
        public boolean isEmpty() {
            return bareColumns.isEmpty() && qualifiers.isEmpty();
        }

        public boolean readsColumn(int index) {
            return qualifiers.contains(index);
        }

        public void checkRow(Row row) throws InputException {
            for (BareColumn column : bareColumns) {
                String id = row.getField(column.key().index());
                String form = findForm(id);
                if (form != null
                        && !column.kind().equals(kindsByForm.get(form))
                        && !options.isMissing(id)
                        && !column.kind().equals(kindsByForm.computeIfAbsent(form, _ -> column.kind()))) {
                    throw new InputException(
                            row.lineNumber(), describeCollision(table, mapping, column.key(), options));
                }
            }
            if (!qualifiers.isEmpty() && hasUntypedId(row)) {
                checkQualifiers(row);
            }
        }

        private boolean hasUntypedId(Row row) {
            return mapping.keys().stream()
                    .map(key -> row.getField(key.index()))
                    .anyMatch(id -> !FieldShapes.isTypedKey(id) && !options.isMissing(id));
        }

        /** A prefix gives each column one kind. Without any, all columns share one. */
        private void checkQualifiers(Row row) throws InputException {
            for (int index : qualifiers) {
                String kind = row.getField(index);
                String scope = hasPrefix ? ColumnWords.joinWords(table.getName(index)) : "";
                if (!options.isMissing(kind) && !kind.equals(kindsByQualifier.computeIfAbsent(scope, _ -> kind))) {
                    throw new InputException(
                            row.lineNumber(),
                            table.describeColumn(index) + " gives the kind of each id, and equal ids of different kinds"
                                    + " would be one node; write each key as KIND:ID, or pass '' as --source-prefix and"
                                    + " --target-prefix if no id names two things");
                }
            }
        }
    }
}
