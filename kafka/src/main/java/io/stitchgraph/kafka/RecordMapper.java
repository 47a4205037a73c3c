package io.stitchgraph.kafka;

import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.kafka.RecordFields.Cell;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.ChangeEvents;
import io.stitchgraph.mapping.ColumnKinds;
import io.stitchgraph.mapping.KeyColumn;
import io.stitchgraph.mapping.KeySpelling;
import io.stitchgraph.mapping.Link;
import io.stitchgraph.mapping.RowLinker;
import io.stitchgraph.mapping.TypeCells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.lang3.StringUtils;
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

    /** The kinds that the names of the key fields without a prefix state. */
    private final Map<String, String> kindsByBareField = new HashMap<>();

    /** The only one of those kinds whose ids may be numbers: the first that has had one. */
    private @Nullable String numberedKind;

    private final KeyValidator validator;
    private final boolean skipsMissingCells;
    private final boolean hasVerbatimKeys;
    private final boolean mayReplaceNull;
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
            String kind = ColumnKinds.findIdKind(key.column());
            if (key.prefix() == null && kind != null) {
                kindsByBareField.put(key.column(), kind);
            }
            prefixes.add(Objects.requireNonNullElse(key.prefix(), ""));
        }
        validator = new KeyValidator(config.getList(SinkConfig.PLACEHOLDER_IDS));
        skipsMissingCells = config.getBoolean(SinkConfig.SKIP_MISSING) || !links.isEmpty();
        hasVerbatimKeys = config.getBoolean(SinkConfig.VERBATIM_KEYS);
        mayReplaceNull = config.mayReplaceNull();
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
        Cell[] cells = readKeyCells(value);
        String typeCell = readCell(value, typeField).formatText();
        String typeError = typeCell.isEmpty() ? null : ChangeEvents.findTypeError(typeCell);
        if (typeError != null) {
            throw new DataException("the field '" + typeField + "' " + typeError);
        }
        String rowType = TypeCells.isMissing(typeCell) ? defaultType : typeCell;
        if (!skipsMissingCells) {
            edgeConsumer.accept(new Edge(createValidKey(0, cells), createValidKey(1, cells), rowType));
            return;
        }
        List<String> texts = Arrays.stream(cells).map(Cell::formatText).toList();
        List<String> errors = new ArrayList<>();
        RowLinker.linkCells(keyColumns, texts::get, validator, new RowLinker.Listener<RuntimeException>() {
            @Override
            public boolean checkKey(KeyColumn column, String key) {
                String error = findKeyError(cells[column.index()], key);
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
        Cell[] cells = readKeyCells(value);
        if (skipsMissingCells && validator.hasPlaceholderId(keyColumns[0].createKey(cells[0].formatText()))) {
            return null;
        }
        boolean isBanned = bannedField.isEmpty() || readBanState(value);
        BanOptions options = BanOptions.NONE
                .withReason(readNoteText(value, reasonField))
                .withReference(readNoteText(value, referenceField));
        return new BanChange(createValidKey(0, cells), isBanned, options);
    }

    private Cell[] readKeyCells(Object value) {
        if (!RecordFields.hasFields(value)) {
            throw new DataException("the value must be an object with fields, but is a "
                    + value.getClass().getSimpleName() + "; check value.converter");
        }
        String deletionField = RecordFields.findDeletionField(value);
        if (deletionField != null) {
            throw new DataException(ChangeEvents.describeDeletion(deletionField));
        }
        Cell[] cells = new Cell[keyColumns.length];
        boolean hasKeyField = false;
        for (int index = 0; index < cells.length; index++) {
            String field = keyFields.get(index);
            Cell cell = RecordFields.findCell(value, field);
            if (checkedFields.add(field) && cell == null) {
                LOG.warn("The first record lacks the key field '{}'. Check its name unless it is optional.", field);
            }
            hasKeyField |= cell != null;
            cells[index] = cell != null ? cell : new Cell(field, null, null);
        }
        if (!hasKeyField) {
            throw new DataException("the value has none of the key fields " + keyFields);
        }
        return cells;
    }

    private static Cell readCell(Object value, String field) {
        Cell cell = field.isEmpty() ? null : RecordFields.findCell(value, field);
        return cell != null ? cell : new Cell(field, null, null);
    }

    private boolean readBanState(Object value) {
        Cell cell = readCell(value, bannedField);
        Boolean isBanned = BooleanCells.parseBanState(cell.formatText());
        if (isBanned == null) {
            throw new DataException("the field '" + bannedField + "' must be true or false, yes or no, or 1 or 0");
        }
        if (mayReplaceNull && cell.isDefaultOfOptionalField()) {
            throw new DataException(describeDefault(cell));
        }
        return isBanned;
    }

    private static String describeDefault(Cell cell) {
        return "the field '" + cell.path() + "' has its schema's default, which the converter also gives for null; set"
                + " value.converter and " + SinkConfig.REPLACE_NULL_WITH_DEFAULT
                + "=false in the connector's properties";
    }

    private static @Nullable String readNoteText(Object value, String field) {
        return BanOptions.normalizeText(
                ChangeEvents.findAvailableText(readCell(value, field).formatFreeText()));
    }

    private String createValidKey(int index, Cell[] cells) {
        String key = keyColumns[index].createKey(cells[index].formatText());
        String error = findKeyError(cells[index], key);
        if (error != null) {
            throw new DataException(error);
        }
        return key;
    }

    private @Nullable String findKeyError(Cell cell, String key) {
        String error = validator.findKeyError(key);
        if (error != null) {
            return "the key in the field '" + cell.path() + "' " + error;
        }
        if (cell.value() instanceof Boolean) {
            return "in the field '" + cell.path() + "', a key is a boolean; send null for a missing value";
        }
        if (mayReplaceNull && cell.isDefaultOfOptionalField()) {
            return describeDefault(cell);
        }
        String kind = kindsByBareField.get(cell.path());
        if (kind != null && StringUtils.isNumeric(key)) {
            numberedKind = Objects.requireNonNullElse(numberedKind, kind);
            if (!kind.equals(numberedKind)) {
                return "the field '" + cell.path() + "' has " + kind
                        + " numbers without a prefix, which would share their" + " keys with the " + numberedKind
                        + " numbers; give each field a prefix, or an empty one if no id names two things";
            }
        }
        if (!hasVerbatimKeys && cell.mayBeTruncated()) {
            return "the field '" + cell.path()
                    + "' may be an id above 2^63 - 1 that the converter has truncated; send it" + " as a string ("
                    + SinkConfig.VERBATIM_KEYS + "=true accepts it)";
        }
        KeySpelling.Defect defect = hasVerbatimKeys ? null : KeySpelling.findDefect(key, prefixes::contains);
        return defect == null
                ? null
                : "in the field '" + cell.path() + "', " + defect.reason() + " (" + SinkConfig.VERBATIM_KEYS
                        + "=true accepts it)";
    }
}
