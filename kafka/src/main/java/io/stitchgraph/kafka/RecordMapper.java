package io.stitchgraph.kafka;

import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.KeyColumn;
import io.stitchgraph.mapping.KeySpelling;
import io.stitchgraph.mapping.Link;
import io.stitchgraph.mapping.RowLinker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps a record's value to edges or to a ban change, by the rules that import applies to a row. Owned by one task. */
final class RecordMapper {
    record BanChange(String node, boolean banned, BanOptions options) {}

    private static final Logger LOG = LoggerFactory.getLogger(RecordMapper.class);

    /** The field of each key column, by the column's index. */
    private final List<String> keyFields = new ArrayList<>();

    private final KeyColumn[] keyColumns;
    private final Set<String> prefixes = new HashSet<>();
    private final Set<String> checkedFields = new HashSet<>();
    private final KeyValidator validator;
    private final boolean skipsMissingCells;
    private final boolean hasVerbatimKeys;
    private final String defaultType;

    // Each of these is empty if no field has that role.
    private final String typeField;
    private final String bannedField;
    private final String reasonField;
    private final String referenceField;

    RecordMapper(SinkConfig config) {
        List<Link> links = config.getLinks();
        List<Link> keys = new ArrayList<>();
        if (config.getBoolean(SinkConfig.BANS)) {
            keys.add(new Link(
                    config.getString(SinkConfig.NODE_COLUMN, "node"), config.getString(SinkConfig.NODE_PREFIX), null));
        } else {
            keys.add(new Link(
                    config.getString(SinkConfig.SOURCE_COLUMN, "source"),
                    config.getString(SinkConfig.SOURCE_PREFIX),
                    null));
            keys.addAll(links);
            if (links.isEmpty()) {
                keys.add(new Link(
                        config.getString(SinkConfig.TARGET_COLUMN, "target"),
                        config.getString(SinkConfig.TARGET_PREFIX),
                        null));
            }
        }
        keyColumns = new KeyColumn[keys.size()];
        for (int index = 0; index < keyColumns.length; index++) {
            Link key = keys.get(index);
            keyColumns[index] = new KeyColumn(index, key.prefix(), key.type());
            keyFields.add(key.column());
            prefixes.add(Objects.requireNonNullElse(key.prefix(), ""));
        }
        validator = new KeyValidator(config.getList(SinkConfig.PLACEHOLDER_IDS));
        skipsMissingCells = config.getBoolean(SinkConfig.SKIP_MISSING) || !links.isEmpty();
        hasVerbatimKeys = config.getBoolean(SinkConfig.VERBATIM_KEYS);
        defaultType = config.getString(SinkConfig.TYPE, Edge.DEFAULT_TYPE);
        typeField = config.getString(
                SinkConfig.TYPE_COLUMN, links.isEmpty() && config.getString(SinkConfig.TYPE) == null ? "type" : "");
        bannedField = config.getString(SinkConfig.BANNED_COLUMN, "banned");
        reasonField = config.getString(SinkConfig.REASON_COLUMN, "reason");
        referenceField = config.getString(SinkConfig.REFERENCE_COLUMN, "reference");
    }

    /**
     * Passes on the edges between the valid keys of value. A tombstone, whose value is null, has none.
     *
     * @throws DataException after those edges, if value or one of its keys is invalid
     */
    void mapEdges(@Nullable Object value, Consumer<Edge> edgeConsumer) {
        if (value == null) {
            return;
        }
        String[] cells = readKeyCells(value);
        String typeCell = readCell(value, typeField);
        String typeError = typeCell.isEmpty() ? null : KeyValidator.findTypeError(typeCell);
        if (typeError != null) {
            throw new DataException("the field '" + typeField + "' " + typeError);
        }
        String rowType = typeCell.isEmpty() ? defaultType : typeCell;
        if (!skipsMissingCells) {
            edgeConsumer.accept(new Edge(createValidKey(0, cells), createValidKey(1, cells), rowType));
            return;
        }
        List<String> errors = new ArrayList<>();
        RowLinker.linkCells(keyColumns, index -> cells[index], validator, new RowLinker.Listener<RuntimeException>() {
            @Override
            public boolean checkKey(KeyColumn column, String key) {
                String error = findKeyError(column.index(), key);
                if (error != null) {
                    errors.add(error);
                }
                return error == null;
            }

            @Override
            public void acceptEdge(String source, String target, KeyColumn targetColumn) {
                edgeConsumer.accept(
                        new Edge(source, target, Objects.requireNonNullElse(targetColumn.edgeType(), rowType)));
            }
        });
        if (!errors.isEmpty()) {
            throw new DataException(String.join("; ", errors));
        }
    }

    /**
     * Returns null for a tombstone, and for a missing node if those are skipped.
     *
     * @throws DataException if value is invalid
     */
    @Nullable
    BanChange mapBanChange(@Nullable Object value) {
        if (value == null) {
            return null;
        }
        String[] cells = readKeyCells(value);
        if (skipsMissingCells && validator.hasPlaceholderId(keyColumns[0].createKey(cells[0]))) {
            return null;
        }
        Boolean isBanned =
                bannedField.isEmpty() ? Boolean.TRUE : BooleanCells.parseBanState(readCell(value, bannedField));
        if (isBanned == null) {
            throw new DataException("the field '" + bannedField + "' must be true or false, yes or no, or 1 or 0");
        }
        BanOptions options = BanOptions.NONE
                .withReason(readNoteText(value, reasonField))
                .withReference(readNoteText(value, referenceField));
        return new BanChange(createValidKey(0, cells), isBanned, options);
    }

    private String[] readKeyCells(Object value) {
        if (!RecordFields.hasFields(value)) {
            throw new DataException("the value must be an object with fields, but is a "
                    + value.getClass().getSimpleName() + "; check value.converter");
        }
        String[] cells = new String[keyColumns.length];
        boolean hasKeyField = false;
        for (int index = 0; index < cells.length; index++) {
            String field = keyFields.get(index);
            String cell = RecordFields.findCell(value, field);
            if (checkedFields.add(field) && cell == null) {
                LOG.warn("The first record lacks the key field '{}'. Check its name unless it is optional.", field);
            }
            hasKeyField |= cell != null;
            cells[index] = Objects.requireNonNullElse(cell, "");
        }
        if (!hasKeyField) {
            throw new DataException("the value has none of the key fields " + keyFields);
        }
        return cells;
    }

    private static String readCell(Object value, String field) {
        return field.isEmpty() ? "" : Objects.requireNonNullElse(RecordFields.findCell(value, field), "");
    }

    private static @Nullable String readNoteText(Object value, String field) {
        return field.isEmpty() ? null : BanOptions.normalizeText(RecordFields.findFreeText(value, field));
    }

    private String createValidKey(int index, String[] cells) {
        String key = keyColumns[index].createKey(cells[index]);
        String error = findKeyError(index, key);
        if (error != null) {
            throw new DataException(error);
        }
        return key;
    }

    private @Nullable String findKeyError(int index, String key) {
        String error = validator.findKeyError(key);
        if (error != null) {
            return "the key in the field '" + keyFields.get(index) + "' " + error;
        }
        KeySpelling.Defect defect = hasVerbatimKeys ? null : KeySpelling.findDefect(key, prefixes::contains);
        return defect == null
                ? null
                : "in the field '" + keyFields.get(index) + "', " + defect.reason() + " (" + SinkConfig.VERBATIM_KEYS
                        + "=true accepts it)";
    }
}
