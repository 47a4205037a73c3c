package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.csv.RowReader.TextRow;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.format.InputText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A delimiter, and the top of a file as it splits there. Without an option, the delimiter is the one that gives a header
 * with known names, or else the only one that splits the first rows.
 *
 * @param comments the comments before the first row
 * @param rows the first rows, without comments
 * @param quotingError why rows ends early, or null
 */
record TextDialect(
        char delimiter,
        List<Row> comments,
        List<Row> rows,
        @Nullable InputException quotingError) {
    /** It leaves rows below the longest title. */
    private static final int TOP_ROW_COUNT = 2 * HeaderDetector.MAX_TITLE_ROW_COUNT;

    /** A line of NetworkX's write_edgelist: two keys and a dictionary of attributes. */
    private static final Pattern EDGE_WITH_ATTRIBUTES = Pattern.compile("[^\\s,;]+ [^\\s,;]+ \\{.*}");

    static TextDialect detect(InputText text, InputOptions options) throws IOException {
        if (options.delimiter != null) {
            return splitTop(text, options, options.delimiter);
        } else if (options.format == InputOptions.Format.TSV) {
            return splitTop(text, options, '\t');
        } else if (options.format == InputOptions.Format.WHITESPACE
                || (options.format == null && hasAttributeDictionaries(text))) {
            return splitTop(text, options, RowReader.WHITESPACE);
        } else if (text.statedDelimiter() != null) {
            return splitTop(text, options, text.statedDelimiter());
        }
        String delimiters = options.format == InputOptions.Format.CSV ? ",;" : ",\t;| ";
        List<TextDialect> dialects = new ArrayList<>();
        for (int index = 0; index < delimiters.length(); index++) {
            dialects.add(splitTop(text, options, delimiters.charAt(index)));
        }
        TextDialect named = dialects.stream()
                .filter(dialect -> dialect.findNamedHeader(options) != null)
                .min(createHeaderOrder(options))
                .orElse(null);
        return named != null ? named : selectByRows(dialects, text, options);
    }

    /** The first header wins, and of two on one line the wider. A name may have several words, unless one is "node". */
    private static Comparator<TextDialect> createHeaderOrder(InputOptions options) {
        return Comparator.<TextDialect>comparingLong(dialect ->
                        Objects.requireNonNull(dialect.findNamedHeader(options)).lineNumber())
                .thenComparing(dialect -> dialect.delimiter == RowReader.WHITESPACE
                        && Objects.requireNonNull(dialect.findNamedHeader(options)).fields().stream()
                                .noneMatch("node"::equalsIgnoreCase))
                .thenComparingInt(dialect -> -Objects.requireNonNull(dialect.findNamedHeader(options))
                        .getWidth());
    }

    private static TextDialect selectByRows(List<TextDialect> dialects, InputText text, InputOptions options)
            throws InputException {
        List<TextDialect> candidates = new ArrayList<>(
                dialects.stream().filter(TextDialect::splitsMostRows).toList());
        if (candidates.isEmpty()) {
            return dialects.getFirst();
        }
        // A tab is in no key, but it may be padding after another delimiter.
        if (!narrowCandidates(
                candidates,
                dialect -> dialect.delimiter == '\t'
                        && !dialect.hasOnlyRows(row -> row.getField(0).matches(".*[,;|]")))) {
            narrowCandidates(candidates, dialect -> dialect.delimiter != RowReader.WHITESPACE);
            narrowCandidates(
                    candidates,
                    dialect -> dialect.delimiter != '\t'
                            && dialect.hasOnlyRows(row -> FieldShapes.isTypedKey(row.getField(0))
                                    && FieldShapes.isTypedKey(row.getField(1))));
        }
        TextDialect first = candidates.getFirst();
        if (candidates.size() > 1) {
            throw createAmbiguityError(text, first.delimiter, candidates.get(1).delimiter);
        }
        // Whitespace has no quoting, so it would win where a stray quote hides the rows of the real delimiter.
        for (TextDialect dialect : first.delimiter == RowReader.WHITESPACE ? dialects : List.<TextDialect>of()) {
            if (dialect.quotingError != null && text.sample().contains(dialect.delimiter + options.quote)) {
                return dialect;
            }
        }
        if (options.isBanList && (first.delimiter == '|' || first.delimiter == RowReader.WHITESPACE)) {
            // The keys in a list of one column may contain the delimiter, as "auth0|7" and "Main St" do.
            String prefix = Objects.requireNonNullElse(options.nodePrefix, "");
            if (first.delimiter == RowReader.WHITESPACE
                    && !first.hasOnlyRows(row -> row.getWidth() > 1
                            && !row.getField(0).startsWith("\"")
                            && !FieldShapes.canHaveSpaces(prefix + row.getField(0)))) {
                return dialects.getFirst();
            }
            throw new InputException(
                    text.lineOffset() + 1,
                    "cannot tell whether '" + first.delimiter + "' separates the fields or is part of the keys; pass"
                            + " --delimiter '" + first.delimiter
                            + "' if it separates them, and otherwise --delimiter ,");
        }
        // "1 2 0,5" is an edge with a weight, and not the keys "1 2 0" and "5".
        if (options.format == null
                && first.delimiter != '\t'
                && first.hasOnlyRows(row -> row.getField(0).contains(" "))
                && !text.sample().contains("\"")) {
            throw createAmbiguityError(text, first.delimiter, RowReader.WHITESPACE);
        }
        return first;
    }

    /** Keeps the candidates that match and returns true, if any does. */
    private static boolean narrowCandidates(List<TextDialect> candidates, Predicate<TextDialect> isPreferred) {
        boolean hasMatch = candidates.stream().anyMatch(isPreferred);
        candidates.removeIf(dialect -> hasMatch && !isPreferred.test(dialect));
        return hasMatch;
    }

    static TextDialect splitTop(InputText text, InputOptions options, char delimiter) throws IOException {
        var reader = new RowReader(
                new BufferedReader(new StringReader(text.sample())), delimiter, text.lineOffset(), options);
        List<Row> comments = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        try {
            for (TextRow row; rows.size() < TOP_ROW_COUNT && (row = reader.readRow()) != null; ) {
                if (!isComment(row, options)) {
                    rows.add(row.row());
                } else if (rows.isEmpty()) {
                    comments.add(row.row());
                }
            }
        } catch (InputException e) {
            // The sample may end inside a quoted field. Reading the whole input reports a real error.
            return new TextDialect(delimiter, comments, rows, e);
        }
        return new TextDialect(delimiter, comments, rows, null);
    }

    /** Returns false for a marked line that may as well be a header or data, such as "#id,card" or "#1001,77". */
    static boolean isComment(TextRow row, InputOptions options) {
        if (!row.isMarked()) {
            return false;
        }
        String line = row.line().strip();
        return options.hasComments != null
                || line.length() == 1
                || Character.isWhitespace(line.charAt(1))
                || line.charAt(1) == line.charAt(0)
                || (!options.isBanList && row.row().getWidth() == 1);
    }

    String describeDialect() {
        return switch (delimiter) {
            case RowReader.WHITESPACE -> "whitespace-separated";
            case '\t' -> "TSV";
            default -> "CSV with '" + delimiter + "'";
        };
    }

    private @Nullable Row findNamedHeader(InputOptions options) {
        Row header = new HeaderDetector(rows, options).findNamedHeader();
        // Whitespace also separates the words of a title.
        return header == null
                        || delimiter != RowReader.WHITESPACE
                        || rows.getLast().equals(header)
                        || rows.stream()
                                .anyMatch(row ->
                                        row.lineNumber() > header.lineNumber() && row.getWidth() == header.getWidth())
                ? header
                : null;
    }

    private boolean splitsMostRows() {
        long splitCount = rows.stream().filter(row -> row.fields().size() > 1).count();
        return splitCount > 0 && 2 * splitCount >= rows.size();
    }

    private boolean hasOnlyRows(Predicate<Row> isMatch) {
        return rows.stream().allMatch(isMatch);
    }

    private static boolean hasAttributeDictionaries(InputText text) {
        return text.sample()
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#") && !line.startsWith("% "))
                .allMatch(EDGE_WITH_ATTRIBUTES.asMatchPredicate());
    }

    private static InputException createAmbiguityError(InputText text, char first, char second) {
        return new InputException(
                text.lineOffset() + 1,
                "cannot tell whether '" + first + "' or '" + second
                        + "' separates the fields; pass --delimiter CHAR with the one that does");
    }
}
