package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.keys.KeyValidator;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.StringTokenizer;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into rows of fields. Padding around an unquoted field is removed, and blank rows are skipped. How a row
 * splits depends only on its text and the options, so a reader may start at any row of a file.
 */
final class RowReader {
    /** The delimiter that stands for any run of spaces and tabs, without quoting. */
    static final char WHITESPACE = ' ';

    private static final int MAX_ROW_LENGTH = 1 << 24;

    /**
     * A row and the line on which it starts.
     *
     * @param isMarked true if line starts with the marker of a comment. Its quotes then never enclose later lines.
     */
    record TextRow(Row row, String line, boolean isMarked) {}

    private enum Escapes {
        /** A quote inside a quoted field is doubled, as in RFC 4180. */
        NONE,
        /** A backslash escapes a quote or a backslash inside a quoted field, as Spark writes it. */
        IN_QUOTES,
        /** It also escapes a delimiter or a line end, in any field, as MySQL and Redshift write them. */
        EVERYWHERE
    }

    private final BufferedReader reader;
    private final char delimiter;
    private final InputOptions options;

    /** The lines after the current row's first one that have been read. */
    private final List<String> laterLines = new ArrayList<>();

    private final Deque<String> unreadLines = new ArrayDeque<>();
    private long lineCount;
    private int usedLaterLineCount;

    /** True if the last call of parseFields found a quote in an unquoted field, which RFC 4180 forbids. */
    private boolean hasUnquotedQuote;

    RowReader(BufferedReader reader, char delimiter, long lineOffset, InputOptions options) {
        this.reader = reader;
        this.delimiter = delimiter;
        this.options = options;
        this.lineCount = lineOffset;
    }

    /** Splits line at every delimiter, whether it is quoted or not. */
    static List<String> splitLine(String line, char delimiter) {
        List<String> fields = new ArrayList<>();
        if (delimiter != WHITESPACE) {
            for (int start = 0, end; start <= line.length(); start = end + 1) {
                end = line.indexOf(delimiter, start);
                end = end < 0 ? line.length() : end;
                fields.add(stripField(line.substring(start, end)));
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

    /** Returns the next row, or null at the end. */
    @Nullable
    TextRow readRow() throws IOException {
        for (String line = readLine(); line != null; line = readLine()) {
            long lineNumber = ++lineCount;
            boolean isMarked = isMarked(line);
            Row row = new Row(lineNumber, parseRow(line, isMarked));
            if (row.getWidth() > 0) {
                return new TextRow(row, line, isMarked);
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

    /** A spreadsheet's missing value, such as #N/A, is no marker. */
    private boolean isMarked(String line) {
        String text = StringUtils.stripStart(line, delimiter == '\t' ? " " : " \t");
        boolean hasMarker = text.startsWith("#")
                ? !options.isMissing(splitLine(text, delimiter).getFirst().replace(':', '_'))
                : text.startsWith("%") && (text.length() == 1 || " \t%".indexOf(text.charAt(1)) >= 0);
        return hasMarker && !Boolean.FALSE.equals(options.hasComments);
    }

    private List<String> parseRow(String line, boolean isMarked) throws IOException {
        Escapes stated = Boolean.TRUE.equals(options.hasBackslashEscapes) ? Escapes.EVERYWHERE : Escapes.NONE;
        boolean hasQuote = !options.quote.isEmpty() && line.contains(options.quote);
        if (delimiter == WHITESPACE || (!hasQuote && (stated == Escapes.NONE || line.indexOf('\\') < 0))) {
            return splitLine(line, delimiter);
        }
        // Without an option, a row has backslash escapes if it is invalid otherwise. One line is tried before several.
        boolean detectsEscapes = options.hasBackslashEscapes == null;
        List<String> fields = parseFields(line, stated, false);
        if (detectsEscapes && (fields == null || (hasUnquotedQuote && line.contains("\\" + options.quote)))) {
            List<String> escapedFields = parseFields(line, Escapes.IN_QUOTES, false);
            fields = fields == null || (escapedFields != null && !hasUnquotedQuote) ? escapedFields : fields;
        }
        if (fields != null || isMarked) {
            return fields != null ? fields : splitLine(line, delimiter);
        }
        fields = parseFields(line, stated, true);
        fields = fields == null && detectsEscapes ? parseFields(line, Escapes.IN_QUOTES, true) : fields;
        if (fields == null) {
            // The row boundaries are unknown from here on, so reading cannot continue.
            throw new InputException(
                    lineCount,
                    "invalid CSV quoting: a quoted field must end at a delimiter or a line end; correct the quote, or"
                            + " pass --quote '' if the file quotes no field");
        }
        lineCount += usedLaterLineCount;
        while (laterLines.size() > usedLaterLineCount) {
            unreadLines.addFirst(laterLines.removeLast());
        }
        laterLines.clear();
        return fields;
    }

    /** Returns null if the quoting is invalid. */
    private @Nullable List<String> parseFields(String firstLine, Escapes escapes, boolean readsLaterLines)
            throws IOException {
        int quote = options.quote.isEmpty() ? -1 : options.quote.charAt(0);
        List<String> fields = new ArrayList<>();
        StringBuilder field = new StringBuilder();
        boolean isOpen = false;
        boolean isClosed = false;
        usedLaterLineCount = 0;
        hasUnquotedQuote = false;
        for (String line = firstLine; line != null; ) {
            boolean escapesLineEnd = false;
            for (int index = 0; index < line.length(); index++) {
                char character = line.charAt(index);
                int next = index + 1 < line.length() ? line.charAt(index + 1) : '\n';
                if (character == '\\'
                        && !isClosed
                        && (escapes == Escapes.EVERYWHERE
                                ? next == quote || next == '\\' || next == delimiter || next == '\n'
                                : escapes == Escapes.IN_QUOTES && isOpen && (next == quote || next == '\\'))) {
                    escapesLineEnd = next == '\n';
                    field.append(escapesLineEnd ? "" : Character.toString(next));
                    index++;
                } else if (isOpen && character == quote && next == quote && escapes != Escapes.IN_QUOTES) {
                    field.append(character);
                    index++;
                } else if (isOpen && character == quote) {
                    isOpen = false;
                    isClosed = true;
                } else if (!isOpen && character == delimiter) {
                    fields.add(isClosed ? field.toString() : stripField(field.toString()));
                    field.setLength(0);
                    isClosed = false;
                } else if (isClosed) {
                    if (!stripField(Character.toString(character)).isEmpty()) {
                        return null;
                    }
                } else if (character == quote && !isOpen && isPadding(field)) {
                    field.setLength(0);
                    isOpen = true;
                } else {
                    hasUnquotedQuote |= character == quote;
                    field.append(character);
                }
            }
            if (!isOpen && !escapesLineEnd) {
                fields.add(isClosed ? field.toString() : stripField(field.toString()));
                return fields;
            }
            field.append('\n');
            line = readsLaterLines && field.length() < MAX_ROW_LENGTH ? readLaterLine() : null;
        }
        return null;
    }

    private @Nullable String readLaterLine() throws IOException {
        if (usedLaterLineCount == laterLines.size()) {
            String line = readLine();
            if (line == null) {
                return null;
            }
            laterLines.add(line);
        }
        return laterLines.get(usedLaterLineCount++);
    }

    private static boolean isPadding(StringBuilder text) {
        for (int index = text.length() - 1; index >= 0; index--) {
            if (!stripField(Character.toString(text.charAt(index))).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private static String stripField(String field) {
        return KeyValidator.stripPadding(field.trim());
    }
}
