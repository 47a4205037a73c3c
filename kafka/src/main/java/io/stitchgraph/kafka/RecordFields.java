package io.stitchgraph.kafka;

import io.stitchgraph.mapping.ColumnWords;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Values;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a record's value, which is a Struct or, without a schema, a Map. */
final class RecordFields {
    private RecordFields() {}

    static boolean hasFields(@Nullable Object value) {
        return value instanceof Struct || value instanceof Map;
    }

    /**
     * Returns the text of the field at path, "" if that field or its parent is null, and null if it is absent. A dot in
     * path selects a nested field. Letter case and word separators are ignored unless a name matches exactly.
     *
     * @throws DataException if the field is not a string, an integer or a boolean, or if path matches several fields
     */
    static @Nullable String findCell(Object container, String path) {
        return findText(container, path, value -> formatCell(path, value));
    }

    /** Like {@link #findCell}, but accepts any value. An object or an array is returned as JSON text. */
    static @Nullable String findFreeText(Object container, String path) {
        return findText(container, path, value -> Values.convertToString(null, value));
    }

    private static @Nullable String findText(Object container, String path, Function<Object, String> formatter) {
        String name = findName(container, path);
        if (name != null) {
            Object value = getValue(container, name);
            return value == null ? "" : formatter.apply(value);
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
        return parent == null ? "" : findText(parent, path.substring(dotIndex + 1), formatter);
    }

    private static @Nullable String findName(Object container, String name) {
        if (container instanceof Struct struct
                ? struct.schema().field(name) != null
                : ((Map<?, ?>) container).containsKey(name)) {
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

    private static String formatCell(String path, Object value) {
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
}
