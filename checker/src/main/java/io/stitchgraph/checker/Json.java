package io.stitchgraph.checker;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.oracle.Edge;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** JSON parsing and formatting. Thread-safe. */
final class Json {
    /** A history stores a whole export as one string, which exceeds Jackson's default limit. */
    static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());

    private Json() {}

    /** @throws IllegalArgumentException if text is not JSON */
    static JsonNode parseTree(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("malformed JSON: " + e.getOriginalMessage(), e);
        }
    }

    static String formatValue(Object value) {
        return MAPPER.valueToTree(value).toString();
    }

    static List<String> getStrings(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    static List<Integer> getIntegers(JsonNode array) {
        return array.valueStream().map(JsonNode::asInt).toList();
    }

    static Edge parseEdge(JsonNode json) {
        return new Edge(
                json.required("source").asText(),
                json.required("target").asText(),
                json.path("type").asText("link"));
    }

    static boolean getBoolean(JsonNode json, String name) {
        return getField(json, name, JsonNode::isBoolean).asBoolean();
    }

    static long getLong(JsonNode json, String name) {
        return getField(json, name, JsonNode::isIntegralNumber).asLong();
    }

    static @Nullable String getNullableString(JsonNode json, String name) {
        return getField(json, name, value -> value.isNull() || value.isTextual())
                .textValue();
    }

    private static JsonNode getField(JsonNode json, String name, Predicate<JsonNode> hasExpectedType) {
        JsonNode value = json.required(name);
        if (!hasExpectedType.test(value)) {
            throw new IllegalArgumentException(name + "=" + value + " has the wrong type");
        }
        return value;
    }
}
