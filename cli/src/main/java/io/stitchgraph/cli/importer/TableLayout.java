package io.stitchgraph.cli.importer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a table, from the options and a sample of its first rows.
 *
 * @param width the greatest number of fields that a row may have
 * @param hasCodeKeys true if the sample's keys are numbers or other codes, and not words
 */
record TableLayout(char delimiter, @Nullable Row header, Columns columns, int width, boolean hasCodeKeys) {
    private static final Pattern SEPARATOR_DIRECTIVE = Pattern.compile("sep=(.)\n");

    /** The sample as split by one delimiter. */
    private record Candidate(char delimiter, List<Row> rows, boolean hasNamedHeader) {
        boolean isPlausible() {
            long splitCount =
                    rows.stream().filter(row -> row.fields().size() > 1).count();
            return hasNamedHeader || (splitCount > 0 && 2 * splitCount >= rows.size());
        }
    }

    static TableLayout detect(InputText text, InputOptions options) throws IOException {
        Candidate candidate = selectDelimiter(text, options);
        List<Row> rows = candidate.rows();
        if (rows.isEmpty()) {
            throw new InputException(
                    text.lineOffset() + 1,
                    "found no row at the start of the file; check its quoting, or pass --skip-lines or --no-comments");
        }
        if (rows.stream().allMatch(row -> row.fields().size() < 2)) {
            throw new InputException(
                    rows.getFirst().lineNumber(),
                    "expected at least 2 columns but found 1; pass --delimiter or --format");
        }
        HeaderDetector detector = new HeaderDetector(rows, options);
        Row header = detector.findHeader();
        Row widthRow = header != null ? header : findTypicalRow(rows);
        return new TableLayout(
                candidate.delimiter(),
                header,
                Columns.select(options, widthRow, header != null),
                header != null ? header.getWidth() : widthRow.fields().size(),
                detector.hasMostlyCodes());
    }

    /** Returns true for a line that starts with '#' and cannot be a row whose key starts with '#'. */
    static boolean isPlainComment(Row row) {
        String first = row.getField(0);
        return row.startsWithHash()
                && (first.length() == 1 || first.charAt(1) == ' ' || first.charAt(1) == '#' || row.getWidth() < 2);
    }

    String describeLayout() {
        String format = switch (delimiter) {
            case RowReader.WHITESPACE -> "whitespace-separated";
            case '\t' -> "TSV";
            default -> "CSV with '" + delimiter + "'";
        };
        return format + (header == null ? ", no header" : ", header on line " + header.lineNumber())
                + "; source is " + describeColumn(columns.source()) + ", target is " + describeColumn(columns.target())
                + (columns.type() == Columns.NONE ? "" : ", type is " + describeColumn(columns.type()));
    }

    private String describeColumn(int index) {
        return "column " + (index + 1) + (header == null ? "" : " (" + header.getField(index) + ")");
    }

    /** Returns the first row with the most frequent field count of 2 or more. */
    private static Row findTypicalRow(List<Row> rows) {
        Map<Integer, List<Row>> rowsByFieldCount = rows.stream()
                .filter(row -> row.fields().size() > 1)
                .collect(Collectors.groupingBy(row -> row.fields().size(), LinkedHashMap::new, Collectors.toList()));
        return Collections.max(rowsByFieldCount.values(), Comparator.comparingInt(List::size))
                .getFirst();
    }

    private static Candidate selectDelimiter(InputText text, InputOptions options) throws IOException {
        Matcher directive = SEPARATOR_DIRECTIVE.matcher(text.sample());
        if (options.delimiter != null) {
            return splitSample(text, options, options.delimiter);
        } else if (options.format == InputOptions.Format.TSV) {
            return splitSample(text, options, '\t');
        } else if (options.format == InputOptions.Format.WHITESPACE) {
            return splitSample(text, options, RowReader.WHITESPACE);
        } else if (directive.lookingAt()) {
            return splitSample(text, options, directive.group(1).charAt(0));
        }
        boolean isCsv = options.format == InputOptions.Format.CSV;
        List<Candidate> candidates = new ArrayList<>();
        for (char delimiter : (isCsv ? ",;" : "\t,;").toCharArray()) {
            candidates.add(splitSample(text, options, delimiter));
        }
        candidates.removeIf(candidate -> !candidate.isPlausible());
        if (candidates.stream().anyMatch(Candidate::hasNamedHeader)) {
            candidates.removeIf(candidate -> !candidate.hasNamedHeader());
        }
        if (candidates.isEmpty()) {
            return splitSample(text, options, isCsv || text.sample().contains("\"") ? ',' : RowReader.WHITESPACE);
        }
        if (candidates.size() > 1 && candidates.getFirst().delimiter() != '\t') {
            throw new InputException(
                    text.lineOffset() + 1, "cannot tell whether ',' or ';' separates the fields; pass --delimiter");
        }
        return candidates.getFirst();
    }

    private static Candidate splitSample(InputText text, InputOptions options, char delimiter) throws IOException {
        RowReader reader =
                new RowReader(new BufferedReader(new StringReader(text.sample())), delimiter, text.lineOffset());
        List<Row> rows = new ArrayList<>();
        try {
            for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
                boolean isComment =
                        options.hasComments == null ? isPlainComment(row) : options.hasComments && row.startsWithHash();
                if (!isComment) {
                    rows.add(row);
                }
            }
        } catch (InputException e) {
            // The sample may end inside a quoted field. Reading the whole input reports a real error.
            return createCandidate(delimiter, rows, options);
        }
        return createCandidate(delimiter, rows, options);
    }

    private static Candidate createCandidate(char delimiter, List<Row> rows, InputOptions options) {
        int headerIndex = new HeaderDetector(rows, options).findNamedHeader();
        return new Candidate(
                delimiter, rows, headerIndex >= 0 && rows.get(headerIndex).getWidth() > 1);
    }
}
