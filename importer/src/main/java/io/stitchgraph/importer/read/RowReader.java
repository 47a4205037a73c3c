package io.stitchgraph.importer.read;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.stitchgraph.core.key.KeyValidator;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.StringTokenizer;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into rows of fields. Padding around an unquoted field is removed, and blank rows are skipped. A comment
 * is recognized before its line is split, so a quoted field never starts one, and its quotes never enclose later lines.
 */
final class RowReader {
    /** The delimiter that stands for any run of spaces and tabs, without quoting. */
    static final char WHITESPACE = ' ';

    /**
     * A row and its source text.
     *
     * @param lines more than one if a quoted field has a line break
     */
    record TextRow(Row row, List<String> lines, boolean isComment) {
        boolean isQuoted(String field) {
            return RowReader.isQuoted(lines, field);
        }
    }

    private static final CsvFactory CSV_FACTORY =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final BufferedReader reader;
    private final char delimiter;
    private final boolean hasBackslashEscapes;
    private final InputOptions options;
    private final CsvSchema schema;
    private final Deque<String> unreadLines = new ArrayDeque<>();
    private long lineCount;

    RowReader(
            BufferedReader reader, char delimiter, boolean hasBackslashEscapes, int lineOffset, InputOptions options) {
        this.reader = reader;
        this.delimiter = delimiter;
        this.hasBackslashEscapes = hasBackslashEscapes;
        this.options = options;
        this.schema = CsvSchema.emptySchema().withColumnSeparator(delimiter);
        this.lineCount = lineOffset;
    }

    /** Splits line at every delimiter, whether it is quoted or not. */
    static List<String> splitLine(String line, char delimiter) {
        List<String> fields = new ArrayList<>(4);
        if (delimiter != WHITESPACE) {
            for (String field : StringUtils.splitPreserveAllTokens(line, delimiter)) {
                fields.add(KeyValidator.stripPadding(field.trim()));
            }
            return fields;
        }
        for (StringTokenizer tokens = new StringTokenizer(line); tokens.hasMoreTokens(); ) {
            String field = tokens.nextToken();
            if (fields.size() == 2 && field.startsWith("{") && line.endsWith("}")) {
                break; // NetworkX writes a dictionary of attributes after the two keys.
            }
            fields.add(KeyValidator.stripPadding(field));
        }
        return fields;
    }

    /** Returns the next row or comment, or null at the end. */
    @Nullable
    TextRow readRow() throws IOException {
        for (String line = readLine(); line != null; line = readLine()) {
            TextRow row = parseRow(line);
            lineCount += row.lines().size();
            if (row.row().getWidth() > 0) {
                return row;
            }
        }
        return null;
    }

    boolean isAtEnd() throws IOException {
        String line = readLine();
        if (line != null) {
            unreadLines.addFirst(line);
        }
        return line == null;
    }

    private @Nullable String readLine() throws IOException {
        return unreadLines.isEmpty() ? reader.readLine() : unreadLines.removeFirst();
    }

    private TextRow parseRow(String line) throws IOException {
        long lineNumber = lineCount + 1;
        boolean isComment = isComment(StringUtils.stripStart(line, delimiter == '\t' ? " " : " \t"));
        if (delimiter == WHITESPACE || line.indexOf('"') < 0) {
            return new TextRow(new Row(lineNumber, splitLine(line, delimiter)), List.of(line), isComment);
        }
        List<String> lines = new ArrayList<>(List.of(line));
        List<String> fields;
        try {
            fields = parseFields(isComment ? new StringReader(line) : new LineFeeder(lines));
        } catch (JsonProcessingException e) {
            if (!isComment) {
                // After unbalanced quotes the row boundaries are unknown, so reading cannot continue.
                throw new InputException(lineNumber, "invalid CSV quoting: " + e.getOriginalMessage());
            }
            fields = splitLine(line, delimiter);
        }
        // The parser reads ahead of the row.
        int rowLineCount = 1;
        for (String field : fields) {
            rowLineCount += StringUtils.countMatches(field, '\n');
        }
        while (lines.size() > rowLineCount) {
            unreadLines.addFirst(lines.removeLast());
        }
        fields.replaceAll(field -> {
            String stripped = KeyValidator.stripPadding(field);
            return stripped.length() == field.length() || isQuoted(lines, field) ? field : stripped;
        });
        return new TextRow(new Row(lineNumber, fields), lines, isComment);
    }

    private List<String> parseFields(Reader text) throws IOException {
        List<String> fields = new ArrayList<>(4);
        try (CsvParser parser =
                CSV_FACTORY.createParser(hasBackslashEscapes ? new BackslashEscapeReader(text) : text)) {
            parser.setSchema(schema);
            parser.nextToken();
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                fields.add(parser.getText());
            }
        }
        return fields;
    }

    private static boolean isQuoted(List<String> lines, String field) {
        String start = '"' + StringUtils.substringBefore(field, '"');
        return lines.stream().anyMatch(line -> line.contains(start));
    }

    /** Returns true for a line that is a comment by the options, or that starts like one. */
    private boolean isComment(String line) {
        boolean startsWithHash = line.startsWith("#");
        if ((!startsWithHash && !line.startsWith("%")) || Boolean.FALSE.equals(options.hasComments)) {
            return false;
        }
        if (line.length() == 1 || Character.isWhitespace(line.charAt(1))) {
            return true;
        }
        return startsWithHash
                && (options.hasComments != null
                        || line.charAt(1) == '#'
                        || (!options.isBanList
                                && splitLine(line, delimiter).stream().skip(1).allMatch(String::isEmpty)));
    }

    /** Supplies the first line of a row and then the later ones, one in each read, and appends those to lines. */
    private final class LineFeeder extends Reader {
        private final List<String> lines;
        private Reader current;

        LineFeeder(List<String> lines) {
            this.lines = lines;
            this.current = new StringReader(lines.getFirst() + '\n');
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = current.read(buffer, offset, length);
            String line = count < 0 ? readLine() : null;
            if (line == null) {
                return count;
            }
            lines.add(line);
            current = new StringReader(line + '\n');
            return current.read(buffer, offset, length);
        }

        @Override
        public void close() {}
    }
}
