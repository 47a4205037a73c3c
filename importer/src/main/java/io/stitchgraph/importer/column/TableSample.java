package io.stitchgraph.importer.column;

import io.stitchgraph.importer.file.InputException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The top of a table in any format. Its rows select and describe columns, but no rule for another row depends on them.
 *
 * @param rows the first data rows
 * @param width the number of columns
 * @param isMissing tells whether a cell is empty or a missing-value marker
 */
public record TableSample(@Nullable Row header, List<Row> rows, int width, Predicate<String> isMissing) {
    private static final int MAX_DESCRIBED_COLUMN_COUNT = 50;
    private static final int MAX_DESCRIBED_FIELD_LENGTH = 40;

    /** Returns the column's name, or "" without a header. */
    public String getName(int index) {
        return header == null ? "" : header.getField(index);
    }

    public List<String> getNames() {
        return header == null ? List.of() : header.fields();
    }

    /** Returns the indexes of the columns whose names match. */
    public List<Integer> findColumns(Predicate<String> isMatch) {
        return IntStream.range(0, width)
                .filter(index -> isMatch.test(getName(index)))
                .boxed()
                .toList();
    }

    /** Returns the column's values that are not missing. */
    List<String> getValues(int index) {
        return rows.stream()
                .map(row -> row.getField(index))
                .filter(isMissing.negate())
                .toList();
    }

    /** Returns true if the column has values and all of them match. */
    public boolean hasOnly(int index, Predicate<String> isMatch) {
        List<String> values = getValues(index);
        return !values.isEmpty() && values.stream().allMatch(isMatch);
    }

    public String describeColumn(int index) {
        return "column " + (index + 1) + (header == null ? "" : " (" + shortenField(getName(index)) + ")");
    }

    /** Returns each column's number, name and first value. */
    String describeColumns() {
        return IntStream.range(0, Math.min(width, MAX_DESCRIBED_COLUMN_COUNT))
                        .mapToObj(index -> (index + 1)
                                + (header == null ? "" : " " + shortenField(getName(index)))
                                + (rows.isEmpty()
                                        ? ""
                                        : " [" + shortenField(rows.getFirst().getField(index)) + "]"))
                        .collect(Collectors.joining(", "))
                + (width > MAX_DESCRIBED_COLUMN_COUNT ? ", and " + (width - MAX_DESCRIBED_COLUMN_COUNT) + " more" : "");
    }

    long getStartLineNumber() {
        return header != null
                ? header.lineNumber()
                : rows.isEmpty() ? 1 : rows.getFirst().lineNumber();
    }

    public InputException createError(String message) {
        return new InputException(getStartLineNumber(), message);
    }

    private static String shortenField(String field) {
        return field.length() <= MAX_DESCRIBED_FIELD_LENGTH
                ? field
                : field.substring(0, MAX_DESCRIBED_FIELD_LENGTH) + "...";
    }
}
