package io.stitchgraph.importer.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.ColumnNames;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.record.RowMapper;
import io.stitchgraph.importer.record.Table;
import io.stitchgraph.mapping.ChangeEvents;
import io.stitchgraph.mapping.KeyColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * JSON Lines as a table, whose columns are the top-level fields of the first lines, and those that the options name. A
 * null, a NaN and an absent field are empty cells.
 */
public final class JsonTable implements Table {
    public static final String FORMAT_NAME = "JSON Lines";

    private final InputText text;
    private final Map<String, Integer> indexesByName = new HashMap<>();
    private final List<String> names = new ArrayList<>();
    private final TableSample sample;

    /** The fields that an option names and that the first lines lack. */
    private final List<String> absentNames = new ArrayList<>();

    private final boolean hasObject;

    public JsonTable(InputText text, InputOptions options) throws IOException {
        this.text = text;
        List<Row> rows = new ArrayList<>();
        long lineNumber = text.lineOffset();
        for (String line : text.sample().lines().toList()) {
            try {
                lineNumber++;
                if (!JsonLinesParser.isIgnored(line.stripLeading())) {
                    rows.add(parseRow(lineNumber, line, null));
                }
            } catch (InputException _) {
                // Reading the whole input reports the line.
            }
        }
        hasObject = !rows.isEmpty();
        // The options for edges are not meant for a file of ban changes.
        boolean hasBanChanges = !options.isBanList && indexesByName.keySet().containsAll(List.of("node", "banned"));
        for (String name : hasBanChanges ? List.<String>of() : options.getColumnNames()) {
            if (names.stream().noneMatch(other -> ColumnNames.hasSameWords(other, name))) {
                absentNames.add(name);
                indexesByName.put(name.toLowerCase(Locale.ROOT), names.size());
                names.add(name);
            }
        }
        sample = new TableSample(
                new Row(text.lineOffset() + 1, List.copyOf(names)), rows, names.size(), options::isMissing);
    }

    @Override
    public TableSample getSample() {
        return sample;
    }

    public boolean hasObject() {
        return hasObject;
    }

    /** Consumes lines until it has seen all of searchedNames, and removes those that it has seen. */
    public void searchFields(Set<String> searchedNames) throws IOException {
        searchedNames.removeIf(name ->
                !absentNames.contains(name) && names.stream().anyMatch(other -> ColumnNames.hasSameWords(other, name)));
        for (String line;
                !absentNames.isEmpty()
                        && !searchedNames.isEmpty()
                        && (line = text.reader().readLine()) != null; ) {
            try {
                Row row = parseRow(0, line, null);
                searchedNames.removeIf(name -> absentNames.contains(name)
                        && !row.getField(names.indexOf(name)).isEmpty());
            } catch (InputException _) {
                // Reading the whole input reports the line.
            }
        }
    }

    public boolean lacksNamedField() {
        return !absentNames.isEmpty();
    }

    @Override
    public String describeFormat() {
        return FORMAT_NAME;
    }

    @Override
    public void readRows(RowMapper mapper) throws IOException {
        long lineNumber = text.lineOffset();
        for (String line = text.reader().readLine();
                line != null;
                line = text.reader().readLine()) {
            lineNumber++;
            if (JsonLinesParser.isIgnored(line.stripLeading())) {
                continue;
            }
            Row row;
            try {
                row = parseRow(lineNumber, line, mapper.getMapping());
            } catch (InputException e) {
                mapper.rejectRow(new Row(lineNumber, List.of()), String.valueOf(e.getMessage()));
                continue;
            }
            mapper.acceptRow(row);
        }
    }

    /** mapping is null for a line of the sample, whose fields become columns. */
    public Row parseRow(long lineNumber, String line, @Nullable ColumnMapping mapping) throws IOException {
        List<String> fieldNames = new ArrayList<>();
        List<String> cells = new ArrayList<>();
        Map<String, String> otherFields = mapping != null && mapping.isBanList() ? new HashMap<>() : null;
        try (JsonParser json = JsonLinesParser.JSON_FACTORY.createParser(line)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw new InputException(lineNumber, "expected a JSON object");
            }
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                String key = name.toLowerCase(Locale.ROOT);
                if (mapping == null && indexesByName.putIfAbsent(key, names.size()) == null) {
                    names.add(name);
                }
                fieldNames.add(name);

                Integer index = indexesByName.get(key);
                JsonToken token = json.nextToken();
                if (index == null && JsonLinesParser.isDeletion(name, json)) { // The first lines lack this field.
                    throw new InputException(lineNumber, ChangeEvents.describeDeletion(name));
                }
                if (index != null && token != JsonToken.VALUE_NULL && !json.isNaN()) {
                    while (cells.size() <= index) {
                        cells.add("");
                    }
                    boolean isRepeated = !cells.set(
                                    index,
                                    mapping != null && mapping.usesColumn(index)
                                            ? JsonLinesParser.readValueText(json)
                                            : json.getText())
                            .isEmpty();
                    // A writer may have rounded a fraction, and some write false for a missing value.
                    if (mapping != null
                            && (token.isBoolean()
                                    ? mapping.isKeyColumn(index)
                                    : (token.isStructStart() || token == JsonToken.VALUE_NUMBER_FLOAT)
                                            && mapping.requiresExactValue(index))) {
                        throw new InputException(lineNumber, "the field '" + name + "' must be one string or integer");
                    }
                    if (mapping != null && isRepeated && mapping.usesColumn(index)) {
                        throw new InputException(lineNumber, "the field '" + name + "' appears twice");
                    }
                }
                if (otherFields != null && (index == null || json.currentToken() == JsonToken.START_OBJECT)) {
                    collectValues(json, key, otherFields);
                }
                json.skipChildren();
            }
            if (json.nextToken() != null) {
                throw new InputException(lineNumber, "expected one JSON object a line");
            }
        } catch (JsonProcessingException e) {
            throw new InputException(lineNumber, JsonLinesParser.describeSyntaxError(e));
        }
        Row row = new Row(lineNumber, cells, otherFields == null ? Map.of() : otherFields);
        if (mapping != null) {
            checkFieldNames(row, fieldNames, mapping);
        }
        return row;
    }

    /** Consumes the current value of json. A note is one value, whatever its structure. */
    private static void collectValues(JsonParser json, String path, Map<String, String> valuesByPath)
            throws IOException {
        if (json.currentToken() == JsonToken.START_OBJECT && !ColumnNames.isNoteName(path)) {
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                json.nextToken();
                collectValues(json, path + "." + name.toLowerCase(Locale.ROOT), valuesByPath);
            }
        } else if (json.currentToken() != JsonToken.VALUE_NULL && !json.isNaN()) {
            valuesByPath.put(path, JsonLinesParser.readValueText(json));
        }
    }

    /** An absent field is a missing value only if the line has another key field, and none that is spelled like it. */
    private void checkFieldNames(Row row, List<String> fieldNames, ColumnMapping mapping) throws InputException {
        if (mapping.isBanList()
                && mapping.valueIndex() == ColumnMapping.NONE
                && fieldNames.stream().anyMatch(ColumnNames::isBannedName)) {
            throw new InputException(
                    row.lineNumber(), "the line has a ban state, but the first lines have none; add it to every line");
        }
        int absentCount = 0;
        for (KeyColumn key : mapping.keys()) {
            String name = names.get(key.index());
            if (!row.getField(key.index()).isEmpty() || fieldNames.stream().anyMatch(name::equalsIgnoreCase)) {
                continue;
            }
            if (fieldNames.stream().anyMatch(other -> ColumnNames.hasSameWords(other, name))) {
                throw new InputException(
                        row.lineNumber(), "the field '" + name + "' has another spelling in this line");
            }
            if (++absentCount == mapping.keys().size()) {
                throw new InputException(row.lineNumber(), "the line has no key field, such as '" + name + "'");
            }
        }
    }
}
