package io.stitchgraph.client;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A parsed JSON object with typed access. A missing or mistyped field is an INVALID_RESPONSE, never a default value.
 * Unknown fields are ignored, because servers may add some.
 */
final class JsonObject {
    static final JSON PARSER = JSON.std.without(JSON.Feature.USE_DEFERRED_MAPS);

    private final Map<?, ?> fields;

    JsonObject(@Nullable Object value) {
        this.fields = convert("(object)", value, Map.class);
    }

    static JsonObject parse(byte[] body) {
        try {
            return new JsonObject(PARSER.anyFrom(body));
        } catch (IOException e) {
            throw new StitchgraphException(ErrorCode.INVALID_RESPONSE, "the response body is not valid JSON", e);
        }
    }

    boolean hasValue(String name) {
        return fields.get(name) != null;
    }

    List<String> listNames() {
        return fields.keySet().stream().map(String::valueOf).toList();
    }

    boolean getBoolean(String name) {
        return convert(name, fields.get(name), Boolean.class);
    }

    int getInt(String name) {
        return convert(name, fields.get(name), Integer.class);
    }

    double getDouble(String name) {
        return convert(name, fields.get(name), Number.class).doubleValue();
    }

    long getLong(String name) {
        return convert(name, fields.get(name), Number.class).longValue();
    }

    String getString(String name) {
        return convert(name, fields.get(name), String.class);
    }

    /** Returns a field that may be absent. */
    @Nullable
    String findString(String name) {
        return hasValue(name) ? getString(name) : null;
    }

    Instant getTime(String name) {
        try {
            return Instant.parse(getString(name));
        } catch (DateTimeParseException e) {
            throw new StitchgraphException(ErrorCode.INVALID_RESPONSE, "response field " + name + " is not a time", e);
        }
    }

    /** Returns a field that must be present and may be null. */
    @Nullable
    String getNullableString(String name) {
        return fields.containsKey(name) && !hasValue(name) ? null : getString(name);
    }

    JsonObject getObject(String name) {
        return new JsonObject(convert(name, fields.get(name), Map.class));
    }

    <T> List<T> getValues(String name, Class<T> type) {
        return getList(name, element -> convert(name, element, type));
    }

    <T> List<T> getObjects(String name, Function<JsonObject, T> decoder) {
        return getList(name, element -> decoder.apply(new JsonObject(element)));
    }

    private <T> List<T> getList(String name, Function<Object, T> decoder) {
        List<?> elements = convert(name, fields.get(name), List.class);
        return elements.stream().map(decoder).toList();
    }

    private static <T> T convert(String name, @Nullable Object value, Class<T> type) {
        if (!type.isInstance(value)) {
            throw new StitchgraphException(
                    ErrorCode.INVALID_RESPONSE,
                    "response field " + name + " is missing or is not of type " + type.getSimpleName());
        }
        return type.cast(value);
    }
}
