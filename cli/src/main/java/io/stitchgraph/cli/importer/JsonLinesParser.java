package io.stitchgraph.cli.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.stitchgraph.client.BanChange;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines: edges, ban changes and the last line of an export. Field names match in any letter case, and other
 * fields are ignored. An input with lines in exactly the form of an export must have the export's last line, and
 * several exports may be concatenated.
 */
final class JsonLinesParser {
    private static final JsonFactory JSON_FACTORY = new JsonFactory();
    private static final int EXPORT_EDGE_FIELD_COUNT = 4;
    private static final int EXPORT_BAN_FIELD_COUNT = 3;

    private enum Field {
        SOURCE,
        TARGET,
        TYPE,
        NODE,
        BANNED,
        VERSION,
        END,
        EDGE_COUNT
    }

    private final InputOptions options;
    private final RecordSink sink;
    private final Map<String, Field> fieldsByName = new HashMap<>();
    private final Map<Field, JsonToken> tokens = new EnumMap<>(Field.class);
    private final Map<Field, String> texts = new EnumMap<>(Field.class);
    private int fieldCount;
    private long lineNumber;
    private long exportEdgeCount;
    private boolean isInsideExport;

    JsonLinesParser(InputOptions options, RecordSink sink) {
        this.options = options;
        this.sink = sink;
        fieldsByName.putAll(Map.of(
                "node",
                Field.NODE,
                "banned",
                Field.BANNED,
                "version",
                Field.VERSION,
                "end",
                Field.END,
                "edgecount",
                Field.EDGE_COUNT));
        fieldsByName.put(getName(Field.TYPE).toLowerCase(Locale.ROOT), Field.TYPE);
        fieldsByName.put(getName(Field.SOURCE).toLowerCase(Locale.ROOT), Field.SOURCE);
        fieldsByName.put(getName(Field.TARGET).toLowerCase(Locale.ROOT), Field.TARGET);
    }

    /** Returns true if the sample's first line of content starts a JSON object. */
    static boolean isJsonLines(InputText text) throws InputException {
        String content = text.sample()
                .lines()
                .map(String::strip)
                .filter(line -> !isIgnored(line))
                .limit(2)
                .collect(Collectors.joining());
        if (content.matches("(?s)\\[\\s*[{\\[].*")) {
            throw new InputException(
                    text.lineOffset() + 1,
                    "expected one JSON object a line but found an array; convert it with jq -c '.[]'");
        }
        // A GUID in braces may start a CSV row.
        return content.matches("(?s)\\{\\s*[\"}'].*");
    }

    void parseInput(InputText text) throws IOException {
        lineNumber = text.lineOffset();
        for (String line = text.reader().readLine();
                line != null;
                line = text.reader().readLine()) {
            lineNumber++;
            if (!isIgnored(line.stripLeading())) {
                String error = readFields(line);
                error = error != null ? error : submitRecord();
                if (error != null) {
                    sink.rejectRow(lineNumber, error);
                }
            }
        }
        if (isInsideExport) {
            reportIncompleteExport("its last line is missing");
        }
    }

    private static boolean isIgnored(String strippedLine) {
        return strippedLine.isEmpty() || strippedLine.startsWith("#") || strippedLine.startsWith("//");
    }

    /** Returns the syntax error, or null. */
    private @Nullable String readFields(String line) throws IOException {
        tokens.clear();
        texts.clear();
        fieldCount = 0;
        try (JsonParser json = JSON_FACTORY.createParser(line)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                return "expected a JSON object";
            }
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                Field field = fieldsByName.get(name.toLowerCase(Locale.ROOT));
                JsonToken token = json.nextToken();
                fieldCount++;
                if (field != null) {
                    if (tokens.put(field, token) != null) {
                        return "the field '" + name + "' appears twice";
                    }
                    texts.put(field, json.getText());
                }
                json.skipChildren();
            }
            return json.nextToken() == null ? null : "expected one JSON object a line";
        } catch (JsonProcessingException e) {
            return "invalid JSON: " + e.getOriginalMessage().replaceFirst(" \\(start marker at .*", "");
        }
    }

    /** Returns the reason why the record is invalid, or null. */
    private @Nullable String submitRecord() throws IOException {
        if (tokens.containsKey(Field.SOURCE) || tokens.containsKey(Field.TARGET)) {
            return submitEdge();
        }
        if (tokens.get(Field.END) == JsonToken.VALUE_TRUE) {
            if (!Long.toString(exportEdgeCount).equals(texts.get(Field.EDGE_COUNT))) {
                reportIncompleteExport(
                        "it has " + exportEdgeCount + " edges, but edgeCount=" + texts.get(Field.EDGE_COUNT));
            }
            exportEdgeCount = 0;
            isInsideExport = false;
            return null;
        }
        return tokens.containsKey(Field.NODE) ? submitBanChange() : submitEdge();
    }

    private @Nullable String submitEdge() throws IOException {
        String source = getKey(Field.SOURCE);
        String target = getKey(Field.TARGET);
        String type = getKey(Field.TYPE);
        exportEdgeCount++;
        isInsideExport |= fieldCount == EXPORT_EDGE_FIELD_COUNT && type != null && hasVersion();
        if (source == null || target == null) {
            return describeInvalidField(source == null ? Field.SOURCE : Field.TARGET);
        }
        JsonToken typeToken = tokens.getOrDefault(
                Field.TYPE, options.typeColumn == null ? JsonToken.VALUE_NULL : JsonToken.NOT_AVAILABLE);
        if (type == null && options.type == null && typeToken != JsonToken.VALUE_NULL) {
            return describeInvalidField(Field.TYPE);
        }
        sink.acceptEdge(lineNumber, source, target, type);
        return null;
    }

    private @Nullable String submitBanChange() throws IOException {
        String node = getKey(Field.NODE);
        JsonToken banned = tokens.get(Field.BANNED);
        if (node == null
                || banned == null
                || !banned.isBoolean()
                || hasVersion() != tokens.containsKey(Field.VERSION)) {
            return "a ban change needs a string 'node', a boolean 'banned' and optionally an integer 'version'";
        }
        isInsideExport |= fieldCount == EXPORT_BAN_FIELD_COUNT && hasVersion();
        long version = Long.parseLong(texts.getOrDefault(Field.VERSION, "0"));
        sink.acceptBanChange(lineNumber, new BanChange(node, banned == JsonToken.VALUE_TRUE, version));
        return null;
    }

    private boolean hasVersion() {
        int maxDigitCount = 18;
        return tokens.get(Field.VERSION) == JsonToken.VALUE_NUMBER_INT
                && texts.getOrDefault(Field.VERSION, "").length() <= maxDigitCount;
    }

    /** Returns a string, or an integer as it is written. Other values, which a writer may have rounded, give null. */
    private @Nullable String getKey(Field field) {
        JsonToken token = tokens.get(field);
        return token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT ? texts.get(field) : null;
    }

    private String describeInvalidField(Field field) {
        return tokens.containsKey(field)
                ? "the field '" + getName(field) + "' must be a string or an integer"
                : "the field '" + getName(field) + "' is missing; --"
                        + field.name().toLowerCase(Locale.ROOT) + "-column names another";
    }

    private String getName(Field field) {
        String option = switch (field) {
            case SOURCE -> options.sourceColumn;
            case TARGET -> options.targetColumn;
            default -> options.typeColumn;
        };
        return option != null ? option : field.name().toLowerCase(Locale.ROOT);
    }

    private void reportIncompleteExport(String reason) throws InputException {
        if (!options.allowsIncompleteExport) {
            throw new InputException(
                    lineNumber, "the export is incomplete: " + reason + "; --allow-incomplete-export accepts it");
        }
    }
}
