package io.stitchgraph.checker;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;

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
}
