package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.stitchgraph.keys.KeyValidator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Reads a request body strictly, token by token. Every refusal is a 400 that starts with the path of the offending
 * value, such as {@code edges[3].source}. A read method expects the parser to be at the first token of its value.
 */
public final class JsonReader {
    private static final int MAX_TOKEN_LENGTH = 4096;

    /** Far beyond any valid string, because skipInvalid must get past whatever a customer has entered. */
    private static final int MAX_STRING_LENGTH = 1_000_000;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_STRING_LENGTH)
                    .maxNameLength(MAX_TOKEN_LENGTH)
                    .build())
            .build();

    /** Reads one value. */
    public interface Parser<T> {
        T parse(JsonReader reader) throws IOException;
    }

    private final JsonParser parser;

    private JsonReader(JsonParser parser) {
        this.parser = parser;
    }

    /** Parses the only value of body, and then frees body. */
    public static <T> T parseBody(RequestBody body, Parser<T> valueParser) {
        try (JsonParser parser = body.createParser(FACTORY)) {
            return new JsonReader(parser).readDocument(valueParser);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            body.clear();
        }
    }

    private <T> T readDocument(Parser<T> valueParser) throws IOException {
        try {
            parser.nextToken();
            T value = valueParser.parse(this);
            if (parser.nextToken() != null) {
                throw ApiException.createInvalidArgument("body has content after the JSON object");
            }
            return value;
        } catch (StreamConstraintsException _) {
            throw createRefusal("is too long");
        } catch (JsonProcessingException e) {
            throw createRefusal("is not valid JSON in UTF-8: " + e.getOriginalMessage());
        }
    }

    public void startObject() {
        expectToken(JsonToken.START_OBJECT, "an object");
    }

    /** Advances to the value of the object's next field and returns its name, or null at the end of the object. */
    @Nullable
    public String nextField() throws IOException {
        String name = parser.nextFieldName();
        if (name != null) {
            parser.nextToken();
        }
        return name;
    }

    /** Refuses the current field if the same object has already supplied previousValue for it. */
    public JsonReader requireFirst(@Nullable Object previousValue) {
        if (previousValue != null) {
            throw createRefusal("is given twice");
        }
        return this;
    }

    /** Returns value, or refuses the object that has just ended for lacking the field name. */
    public <T> T requireField(String name, @Nullable T value) {
        if (value == null) {
            throw createMissingFieldRefusal(name);
        }
        return value;
    }

    /** Refuses the object that has just ended for lacking the field name. */
    ApiException createMissingFieldRefusal(String name) {
        return ApiException.createInvalidArgument(
                appendName(formatPath(parser.getParsingContext()), name) + " is required");
    }

    void skipValue() throws IOException {
        parser.skipChildren();
    }

    public <T> List<T> readArray(int minCount, int maxCount, Parser<T> elementParser) throws IOException {
        expectToken(JsonToken.START_ARRAY, "an array");
        JsonStreamContext parent = parser.getParsingContext().getParent();
        List<T> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY && elements.size() < maxCount) {
            elements.add(elementParser.parse(this));
        }
        if (elements.size() < minCount || !parser.hasToken(JsonToken.END_ARRAY)) {
            throw ApiException.createInvalidArgument(
                    formatPath(parent) + " must have " + minCount + " to " + maxCount + " items");
        }
        return elements;
    }

    /** Does not check whether the id is a placeholder, because that depends on the call. */
    byte[] readKey() throws IOException {
        return readText(KeyValidator.MAX_KEY_BYTES);
    }

    /** Returns no bytes for an empty string, which is the caller's to refuse or skip. */
    byte[] readKeyOrEmpty() throws IOException {
        return parser.hasToken(JsonToken.VALUE_STRING) && parser.getTextLength() == 0 ? new byte[0] : readKey();
    }

    byte[] readEdgeType() throws IOException {
        return readText(KeyValidator.MAX_TYPE_BYTES);
    }

    /** Reads a string of 1 to maxBytes bytes without control characters. */
    public byte[] readText(int maxBytes) throws IOException {
        expectToken(JsonToken.VALUE_STRING, "a string");
        try {
            return KeyValidator.encodeText(
                    parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), maxBytes);
        } catch (KeyValidator.InvalidTextException e) {
            throw createRefusal(e.getReason());
        }
    }

    /** Like {@link #readText}, but null and the empty string give the empty string. */
    String readOptionalText(int maxBytes) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NULL)
                        || (parser.hasToken(JsonToken.VALUE_STRING) && parser.getTextLength() == 0)
                ? ""
                : new String(readText(maxBytes), UTF_8);
    }

    public boolean readBoolean() {
        if (!parser.currentToken().isBoolean()) {
            throw createRefusal("must be true or false");
        }
        return parser.hasToken(JsonToken.VALUE_TRUE);
    }

    public long readNonNegativeLong() throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || parser.getLongValue() < 0
                || parser.getLongValue() > Query.MAX_VERSION) {
            throw createRefusal("must be an integer from 0 to " + Query.MAX_VERSION);
        }
        return parser.getLongValue();
    }

    /** Returns -1 for anything but an integer that fits a long, so that the caller can refuse it with its own range. */
    long readLongOrMinusOne() throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
                ? parser.getLongValue()
                : -1;
    }

    OptionalDouble readNullableNumber(double min, double max) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL)) {
            return OptionalDouble.empty();
        }
        if (!parser.currentToken().isNumeric() || parser.getDoubleValue() < min || parser.getDoubleValue() > max) {
            throw createRefusal(String.format(Locale.ROOT, "must be null or a number from %f to %.0f", min, max));
        }
        return OptionalDouble.of(parser.getDoubleValue());
    }

    public int readNonNegativeInt() throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                || parser.getNumberType() != JsonParser.NumberType.INT
                || parser.getIntValue() < 0) {
            throw createRefusal("must be an integer from 0 to " + Integer.MAX_VALUE);
        }
        return parser.getIntValue();
    }

    public ApiException createUnknownFieldRefusal() {
        return createRefusal("is not a known field");
    }

    public ApiException createRefusal(String reason) {
        String path = formatPath(parser.getParsingContext());
        return ApiException.createInvalidArgument((path.isEmpty() ? "body" : path) + " " + reason);
    }

    private void expectToken(JsonToken expectedToken, String description) {
        if (!parser.hasToken(expectedToken)) {
            throw createRefusal("must be " + description);
        }
    }

    private static String formatPath(JsonStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String parentPath = formatPath(context.getParent());
        if (context.inArray()) {
            return context.hasCurrentIndex() ? parentPath + "[" + context.getCurrentIndex() + "]" : parentPath;
        }
        return context.hasCurrentName() ? appendName(parentPath, context.getCurrentName()) : parentPath;
    }

    private static String appendName(String path, String name) {
        return (path.isEmpty() ? "" : path + ".") + ApiException.abbreviateText(name);
    }
}
