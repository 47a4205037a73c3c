package io.stitchgraph.cli.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/** Splits text into rows of fields. ASCII padding around an unquoted field is removed, and blank rows are skipped. */
final class RowReader {
    /** The delimiter that stands for any run of spaces and tabs, without quoting. */
    static final char WHITESPACE = ' ';

    private static final CsvFactory CSV_FACTORY =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final BufferedReader reader;
    private final @Nullable CsvParser parser;
    private final int lineOffset;
    private long lineNumber;

    RowReader(BufferedReader reader, char delimiter, boolean hasBackslashEscapes, int lineOffset) throws IOException {
        this.reader = reader;
        this.lineOffset = lineOffset;
        this.lineNumber = lineOffset;
        if (delimiter == WHITESPACE) {
            parser = null;
        } else {
            parser = CSV_FACTORY.createParser(hasBackslashEscapes ? new BackslashEscapeReader(reader) : reader);
            parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
        }
    }

    /** Returns the next row, or null at the end. */
    @Nullable
    Row readRow() throws IOException {
        Row row;
        do {
            row = parser == null ? readWhitespaceRow() : readCsvRow(parser);
        } while (row != null && row.getWidth() == 0);
        return row;
    }

    private @Nullable Row readWhitespaceRow() throws IOException {
        String line = reader.readLine();
        if (line == null) {
            return null;
        }
        List<String> fields = new ArrayList<>(3);
        for (StringTokenizer tokens = new StringTokenizer(line); tokens.hasMoreTokens(); ) {
            String field = tokens.nextToken();
            if (fields.size() == 2 && field.startsWith("{") && line.endsWith("}")) {
                break; // NetworkX writes a dictionary of attributes after the two keys.
            }
            fields.add(field);
        }
        return new Row(++lineNumber, fields);
    }

    private @Nullable Row readCsvRow(CsvParser csv) throws IOException {
        List<String> fields = new ArrayList<>(4);
        try {
            if (csv.nextToken() == null) {
                return null;
            }
            while (csv.nextToken() == JsonToken.VALUE_STRING) {
                if (fields.isEmpty()) {
                    advanceLineNumber(csv);
                }
                fields.add(csv.getText());
            }
        } catch (JsonProcessingException e) {
            if (fields.isEmpty()) {
                advanceLineNumber(csv);
            }
            // After unbalanced quotes the row boundaries are unknown, so reading cannot continue.
            throw new InputException(lineNumber, "invalid CSV quoting: " + e.getOriginalMessage());
        }
        return new Row(lineNumber, fields);
    }

    private void advanceLineNumber(CsvParser csv) {
        // The parser counts lines in an int, which wraps in a file of billions of rows. The difference does not.
        lineNumber += csv.currentTokenLocation().getLineNr() - (int) (lineNumber - lineOffset);
    }
}
