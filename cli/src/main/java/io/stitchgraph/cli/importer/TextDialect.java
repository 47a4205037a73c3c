package io.stitchgraph.cli.importer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * How a text splits into fields.
 *
 * @param rows the sample as this dialect splits it, without comments
 * @param isWellFormed false if the sample has invalid quoting in this dialect, or ends inside a quoted field
 */
record TextDialect(char delimiter, boolean hasBackslashEscapes, List<Row> rows, boolean isWellFormed) {
    /** A line of NetworkX's write_edgelist: two keys and a dictionary of attributes. */
    private static final Pattern EDGE_WITH_ATTRIBUTES = Pattern.compile("[^\\s,;]+ [^\\s,;]+ \\{.*}");

    static TextDialect detect(InputText text, InputOptions options) throws IOException {
        if (options.delimiter != null) {
            return splitSample(text, options, options.delimiter);
        } else if (options.format == InputOptions.Format.TSV) {
            return splitSample(text, options, '\t');
        } else if (options.format == InputOptions.Format.WHITESPACE
                || (options.format == null && hasAttributeDictionaries(text))) {
            return splitSample(text, options, RowReader.WHITESPACE);
        } else if (text.statedDelimiter() != null) {
            return splitSample(text, options, text.statedDelimiter());
        }
        boolean isCsv = options.format == InputOptions.Format.CSV;
        List<TextDialect> candidates = findCandidates(text, options, isCsv ? ",;" : "\t,;");
        if (candidates.isEmpty() && !isCsv && !options.isBanList) {
            candidates = findCandidates(text, options, text.sample().contains("\"") ? "|" : "| ");
        }
        if (candidates.isEmpty()) {
            return splitSample(text, options, ',');
        }
        TextDialect first = candidates.getFirst();
        if (first.delimiter == '\t') {
            return first;
        }
        if (candidates.size() > 1) {
            throw createAmbiguityError(text, first.delimiter, candidates.get(1).delimiter);
        }
        // "1 2 0,5" is an edge with a weight, and not the keys "1 2 0" and "5".
        if (!isCsv
                && !first.hasNamedHeader(options)
                && first.rows.stream().allMatch(row -> row.getField(0).contains(" "))
                && !text.sample().contains("\"")) {
            throw createAmbiguityError(text, first.delimiter, RowReader.WHITESPACE);
        }
        return first;
    }

    static TextDialect splitSample(InputText text, InputOptions options, char delimiter) throws IOException {
        if (options.hasBackslashEscapes != null) {
            return splitSample(text, options, delimiter, options.hasBackslashEscapes);
        }
        TextDialect standard = splitSample(text, options, delimiter, false);
        if (standard.isWellFormed || !text.sample().contains("\\\"")) {
            return standard;
        }
        TextDialect escaped = splitSample(text, options, delimiter, true);
        return escaped.isWellFormed ? escaped : standard;
    }

    /** Returns true for a line that is a comment by the options, or that cannot be a row whose key starts with '#'. */
    static boolean isComment(Row row, InputOptions options) {
        String first = row.getField(0);
        if (!row.startsWithHash()) {
            return first.startsWith("%")
                    && (first.length() == 1 || first.charAt(1) == ' ')
                    && !Boolean.FALSE.equals(options.hasComments);
        }
        if (options.hasComments != null) {
            return options.hasComments;
        }
        return first.length() == 1
                || first.charAt(1) == ' '
                || first.charAt(1) == '#'
                || (row.getWidth() < 2 && !options.isBanList);
    }

    RowReader createReader(InputText text) throws IOException {
        return new RowReader(text.reader(), delimiter, hasBackslashEscapes, text.lineOffset());
    }

    String describeDialect() {
        return switch (delimiter) {
            case RowReader.WHITESPACE -> "whitespace-separated";
            case '\t' -> "TSV";
            default -> "CSV with '" + delimiter + "'";
        };
    }

    private static boolean hasAttributeDictionaries(InputText text) {
        return text.sample()
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#") && !line.startsWith("% "))
                .allMatch(EDGE_WITH_ATTRIBUTES.asMatchPredicate());
    }

    /** Returns the dialects that give a named header, or else those that split at least half of the rows. */
    private static List<TextDialect> findCandidates(InputText text, InputOptions options, String delimiters)
            throws IOException {
        List<TextDialect> named = new ArrayList<>();
        List<TextDialect> plausible = new ArrayList<>();
        for (int index = 0; index < delimiters.length(); index++) {
            char delimiter = delimiters.charAt(index);
            if (text.sample().indexOf(delimiter) < 0 && delimiter != RowReader.WHITESPACE) {
                continue;
            }
            TextDialect dialect = splitSample(text, options, delimiter);
            long splitCount =
                    dialect.rows.stream().filter(row -> row.fields().size() > 1).count();
            if (dialect.hasNamedHeader(options)) {
                named.add(dialect);
            } else if (splitCount > 0 && (2 * splitCount >= dialect.rows.size() || delimiter == RowReader.WHITESPACE)) {
                plausible.add(dialect);
            }
        }
        return named.isEmpty() ? plausible : named;
    }

    private boolean hasNamedHeader(InputOptions options) {
        int headerIndex = new HeaderDetector(rows, options).findNamedHeader();
        return headerIndex >= 0 && rows.get(headerIndex).getWidth() > 1;
    }

    private static InputException createAmbiguityError(InputText text, char first, char second) {
        return new InputException(
                text.lineOffset() + 1,
                "cannot tell whether '" + first + "' or '" + second
                        + "' separates the fields; pass --delimiter CHAR with the one that does");
    }

    private static TextDialect splitSample(
            InputText text, InputOptions options, char delimiter, boolean hasBackslashEscapes) throws IOException {
        RowReader reader = new RowReader(
                new BufferedReader(new StringReader(text.sample())), delimiter, hasBackslashEscapes, text.lineOffset());
        List<Row> rows = new ArrayList<>();
        try {
            for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
                if (!isComment(row, options)) {
                    rows.add(row);
                }
            }
        } catch (InputException e) {
            // Reading the whole input reports a real error.
            return new TextDialect(delimiter, hasBackslashEscapes, rows, false);
        }
        return new TextDialect(delimiter, hasBackslashEscapes, rows, true);
    }
}
