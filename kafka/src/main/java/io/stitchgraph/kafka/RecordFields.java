package io.stitchgraph.kafka;

import io.stitchgraph.mapping.ChangeEvents;
import io.stitchgraph.mapping.ColumnWords;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Values;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a record's value, which is a Struct or, without a schema, a Map. */
final class RecordFields {
    /** A field's value, and its schema if the record has one. */
    record Cell(
            String path, @Nullable Object value, @Nullable Schema schema) {
        /** Integers that have wrapped around are almost all beyond this, and half of them are negative. */
        private static final long MIN_TRUSTED_INTEGER = -(1L << 53);

        /**
         * Returns "" for null.
         *
         * @throws DataException if the value is not a string, an integer or a boolean
         */
        String formatText() {
            if (value == null) {
                return "";
            }
            if (value instanceof String
                    || value instanceof Long
                    || value instanceof Integer
                    || value instanceof Short
                    || value instanceof Byte
                    || value instanceof Boolean) {
                return value.toString();
            }
            if (value instanceof BigDecimal decimal && decimal.scale() == 0) {
                return decimal.toPlainString();
            }
            throw new DataException("the field '" + path + "' must be one string or integer, but is a "
                    + value.getClass().getSimpleName());
        }

        /** Accepts any value. An object or an array is returned as JSON text. */
        String formatFreeText() {
            return value == null ? "" : Values.convertToString(null, value);
        }

        /** Returns true if a converter that replaces null with the schema's default could have made this value. */
        boolean isDefaultOfOptionalField() {
            return value != null && schema != null && schema.isOptional() && value.equals(schema.defaultValue());
        }

        /** Kafka's JSON converter keeps only the low 64 bits of a number, so 2^63 to 2^64 - 1 become negative. */
        boolean mayBeTruncated() {
            return schema == null && value instanceof Long number && number < MIN_TRUSTED_INTEGER;
        }
    }

    private RecordFields() {}

    static boolean hasFields(@Nullable Object value) {
        return value instanceof Struct || value instanceof Map;
    }

    /**
     * Returns the field at path, which has no value if it or its parent is null, or null if it is absent. A dot in path
     * selects a nested field. Letter case and word separators are ignored unless a name matches exactly.
     *
     * @throws DataException if path matches several fields
     */
    static @Nullable Cell findCell(Object container, String path) {
        return findCell(container, path, path);
    }

    /** Returns the name of the field that marks container as a deleted row, or null. */
    static @Nullable String findDeletionField(Object container) {
        for (String name : ChangeEvents.DELETION_FIELDS) {
            Object value = hasField(container, name) ? getValue(container, name) : null;
            if (value != null && ChangeEvents.isDeletion(value.toString())) {
                return name;
            }
        }
        return null;
    }

    private static @Nullable Cell findCell(Object container, String path, String fullPath) {
        String name = findName(container, path);
        if (name != null) {
            return new Cell(
                    fullPath,
                    getValue(container, name),
                    container instanceof Struct struct
                            ? struct.schema().field(name).schema()
                            : null);
        }
        int dotIndex = path.indexOf('.');
        String parentName = dotIndex < 0 ? null : findName(container, path.substring(0, dotIndex));
        if (parentName == null) {
            return null;
        }
        Object parent = getValue(container, parentName);
        if (parent != null && !hasFields(parent)) {
            throw new DataException("the field '" + parentName + "' must be an object");
        }
        return parent == null
                ? new Cell(fullPath, null, null)
                : findCell(parent, path.substring(dotIndex + 1), fullPath);
    }

    private static boolean hasField(Object container, String name) {
        return container instanceof Struct struct
                ? struct.schema().field(name) != null
                : ((Map<?, ?>) container).containsKey(name);
    }

    private static @Nullable String findName(Object container, String name) {
        if (hasField(container, name)) {
            return name;
        }
        Collection<?> names = container instanceof Struct struct
                ? struct.schema().fields().stream().map(Field::name).toList()
                : ((Map<?, ?>) container).keySet();
        String words = ColumnWords.joinWords(name);
        List<String> matches = names.stream()
                .map(String::valueOf)
                .filter(other -> ColumnWords.joinWords(other).equals(words))
                .toList();
        if (matches.size() > 1) {
            throw new DataException("the fields " + matches + " all match '" + name + "'");
        }
        return matches.isEmpty() ? null : matches.get(0);
    }

    /** A schema's default must not replace a null, because it would be one node for all such records. */
    private static @Nullable Object getValue(Object container, String name) {
        return container instanceof Struct struct ? struct.getWithoutDefault(name) : ((Map<?, ?>) container).get(name);
    }
}
