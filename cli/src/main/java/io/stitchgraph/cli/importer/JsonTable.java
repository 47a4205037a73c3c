package io.stitchgraph.cli.importer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * JSON Lines as a table, whose columns are the top-level fields of the first lines. A null, a NaN and an absent field
 * are empty cells.
 */
final class JsonTable implements Table {
    private final InputText text;
    private final Map<String, Integer> indexesByName = new HashMap<>();
    private final List<String> names = new ArrayList<>();
    private final TableSample sample;

    JsonTable(InputText text, InputOptions options) throws IOException {
        this.text = text;
        List<Row> rows = new ArrayList<>();
        long lineNumber = text.lineOffset();
        for (String line : text.sample().lines().toList()) {
            try {
                lineNumber++;
                if (!JsonLinesParser.isIgnored(line.stripLeading())) {
                    rows.add(parseRow(lineNumber, line, true, _ -> false));
                }
            } catch (InputException _) {
                // Reading the whole input reports the line.
            }
        }
        sample = new TableSample(new Row(text.lineOffset() + 1, names), rows, names.size(), options::isMissing);
    }

    @Override
    public TableSample getSample() {
        return sample;
    }

    @Override
    public String describeFormat() {
        return "JSON Lines";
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
                row = parseRow(lineNumber, line, false, mapper.getMapping()::usesColumn);
            } catch (InputException e) {
                mapper.rejectRow(new Row(lineNumber, List.of()), String.valueOf(e.getMessage()));
                continue;
            }
            mapper.acceptRow(row);
        }
    }

    /** isUsed selects the columns that must be neither nested nor a fraction, which a writer may have rounded. */
    private Row parseRow(long lineNumber, String line, boolean addsColumns, IntPredicate isUsed) throws IOException {
        List<String> cells = new ArrayList<>();
        try (JsonParser json = JsonLinesParser.JSON_FACTORY.createParser(line)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw new InputException(lineNumber, "expected a JSON object");
            }
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                String key = name.toLowerCase(Locale.ROOT);
                if (addsColumns && indexesByName.putIfAbsent(key, names.size()) == null) {
                    names.add(name);
                }
                Integer index = indexesByName.get(key);
                JsonToken token = json.nextToken();
                if (index != null && token != JsonToken.VALUE_NULL && !json.isNaN()) {
                    while (cells.size() <= index) {
                        cells.add("");
                    }
                    boolean isRepeated = !cells.set(index, json.getText()).isEmpty();
                    if ((isRepeated || token.isStructStart() || token == JsonToken.VALUE_NUMBER_FLOAT)
                            && isUsed.test(index)) {
                        throw new InputException(lineNumber, "the field '" + name + "' must be one string or integer");
                    }
                }
                json.skipChildren();
            }
            if (json.nextToken() != null) {
                throw new InputException(lineNumber, "expected one JSON object a line");
            }
        } catch (JsonProcessingException e) {
            throw new InputException(lineNumber, JsonLinesParser.describeSyntaxError(e));
        }
        return new Row(lineNumber, cells);
    }
}
