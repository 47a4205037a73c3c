package io.stitchgraph.importer.read;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * How a text splits into fields.
 *
 * @param rows the sample as this dialect splits it, without comments
 * @param comments the comments of the sample
 * @param isWellFormed false if the sample has invalid quoting in this dialect, or ends inside a quoted field
 */
record TextDialect(
        char delimiter, boolean hasBackslashEscapes, List<Row> rows, List<Row> comments, boolean isWellFormed) {
    /** A line of NetworkX's write_edgelist: two keys and a dictionary of attributes. */
    private static final Pattern EDGE_WITH_ATTRIBUTES = Pattern.compile("[^\\s,;]+ [^\\s,;]+ \\{.*}");

    private static final Pattern KEY_TYPE = Pattern.compile("\\p{L}[\\w-]*:\\S");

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
        List<TextDialect> candidates = findCandidates(text, options, isCsv ? ",;" : "\t,;|");
        if (candidates.isEmpty() && !isCsv) {
            candidates = findCandidates(text, options, " ");
        }
        if (candidates.isEmpty()) {
            return splitSample(text, options, ',');
        }
        TextDialect first = candidates.getFirst();
        if (options.isBanList && (first.delimiter == '|' || first.delimiter == RowReader.WHITESPACE)) {
            return first.resolveBanList(text, options);
        }
        // A tab is in no key, but it may be padding after another delimiter.
        for (TextDialect other : candidates.subList(1, candidates.size())) {
            boolean isRefuted = first.hasOnlyRows(TextDialect::hasTypedKeys)
                    && other.rows.stream().noneMatch(TextDialect::hasTypedKeys);
            if (first.delimiter == '\t'
                    ? first.hasOnlyRows(row -> row.getField(0).endsWith("" + other.delimiter))
                    : !isRefuted) {
                throw createAmbiguityError(text, first.delimiter, other.delimiter);
            }
        }
        // "1 2 0,5" is an edge with a weight, and not the keys "1 2 0" and "5".
        int checkedCount = first.delimiter == '|' ? 2 : 1;
        if (!isCsv
                && first.delimiter != '\t'
                && !first.hasNamedHeader(options)
                && first.hasOnlyRows(
                        row -> row.fields().stream().limit(checkedCount).anyMatch(field -> field.contains(" ")))
                && text.sample().lines().noneMatch(line -> line.contains("\"") && !line.startsWith("#"))) {
            throw createAmbiguityError(text, first.delimiter, RowReader.WHITESPACE);
        }
        return first;
    }

    /** The keys in a list of one column may contain this dialect's delimiter, as "auth0|7" and "Main St" do. */
    private TextDialect resolveBanList(InputText text, InputOptions options) throws IOException {
        TextDialect unsplit = splitSample(text, options, ',');
        int headerIndex = new HeaderDetector(rows, options).findNamedHeader();
        List<Row> dataRows = rows.subList(headerIndex + 1, rows.size());
        int unsplitIndex = new HeaderDetector(unsplit.rows, options).findNamedHeader();
        if (unsplitIndex >= 0 && (headerIndex < 0 || unsplitIndex <= headerIndex)) {
            return unsplit;
        }
        if (hasNamedHeader(options)
                && dataRows.stream()
                        .anyMatch(row -> row.getWidth() == rows.get(headerIndex).getWidth())) {
            return this;
        }
        String prefix = Objects.requireNonNullElse(options.nodePrefix, "");
        if (delimiter == RowReader.WHITESPACE
                && !hasOnlyRows(row -> row.getWidth() > 1
                        && !row.getField(0).startsWith("\"")
                        && !FieldShapes.canHaveSpaces(prefix + row.getField(0)))) {
            return unsplit;
        }
        throw new InputException(
                text.lineOffset() + 1,
                "cannot tell whether '" + delimiter
                        + "' separates the fields or is part of the keys; pass --delimiter '" + delimiter
                        + "' if it separates them, and otherwise --delimiter ,");
    }

    private static boolean hasTypedKeys(Row row) {
        return KEY_TYPE.matcher(row.getField(0)).lookingAt()
                && KEY_TYPE.matcher(row.getField(1)).lookingAt();
    }

    private boolean hasOnlyRows(Predicate<Row> isMatch) {
        return rows.stream().allMatch(isMatch);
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

    RowReader createReader(InputText text, InputOptions options) {
        return new RowReader(text.reader(), delimiter, hasBackslashEscapes, text.lineOffset(), options);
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
                new BufferedReader(new StringReader(text.sample())),
                delimiter,
                hasBackslashEscapes,
                text.lineOffset(),
                options);
        List<Row> rows = new ArrayList<>();
        List<Row> comments = new ArrayList<>();
        try {
            for (RowReader.TextRow row = reader.readRow(); row != null; row = reader.readRow()) {
                (row.isComment() ? comments : rows).add(row.row());
            }
        } catch (InputException e) {
            // Reading the whole input reports a real error.
            return new TextDialect(delimiter, hasBackslashEscapes, rows, comments, false);
        }
        return new TextDialect(delimiter, hasBackslashEscapes, rows, comments, true);
    }
}
