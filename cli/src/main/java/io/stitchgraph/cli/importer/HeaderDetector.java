package io.stitchgraph.cli.importer;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header in the first rows of a table. An edge cannot be removed and a dropped row is a lost edge, so it
 * decides only on evidence, and otherwise throws an error that names the option.
 */
final class HeaderDetector {
    private static final int MAX_TITLE_ROW_COUNT = 20;
    private static final int MIN_DIGITS_IN_CODE = 4;
    private static final String WORD_SHAPE = "word";
    private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9][0-9.]*");
    private static final Pattern TYPED_KEY = Pattern.compile("[^:\\s]+:\\S.*");
    private static final Pattern NUMBERED_LABEL = Pattern.compile("(\\p{L}+[ _-]?)[0-9]+");

    private final List<Row> rows;
    private final InputOptions options;
    private final int[] keyIndexes;

    /** rows are the first rows of the table, without comments. */
    HeaderDetector(List<Row> rows, InputOptions options) {
        this.rows = rows;
        this.options = options;
        this.keyIndexes = new int[] {
            Math.max(0, Columns.getIndexByNumber(options.sourceColumn, 0)),
            Math.max(0, Columns.getIndexByNumber(options.targetColumn, 1))
        };
    }

    /** Returns the index of the first row that has the requested names, or else well-known ones, or -1. */
    int findNamedHeader() {
        return IntStream.range(0, Math.min(rows.size(), MAX_TITLE_ROW_COUNT))
                .filter(index -> hasColumnNames(rows.get(index)))
                .findFirst()
                .orElse(-1);
    }

    /** Returns the header, or null if the table has none. Rows above the header are a title. */
    @Nullable
    Row findHeader() throws InputException {
        if (Boolean.FALSE.equals(options.hasHeader)) {
            return null;
        }
        int firstIndex = IntStream.range(0, rows.size())
                .filter(index -> rows.get(index).getWidth() > 1)
                .findFirst()
                .orElse(0);
        Row first = rows.get(firstIndex);
        int namedIndex = findNamedHeader();
        if (Boolean.TRUE.equals(options.hasHeader)) {
            return namedIndex >= 0 && !Columns.getRequestedNames(options).isEmpty() ? rows.get(namedIndex) : first;
        }
        if (namedIndex >= 0) {
            checkRowsAroundHeader(namedIndex);
            return rows.get(namedIndex);
        }
        if (!Columns.getRequestedNames(options).isEmpty() || hasWordsAboveCodes(firstIndex)) {
            return first;
        }
        if (first.getWidth() < 2 || resemblesLaterRows(firstIndex)) {
            return null;
        }
        throw new InputException(
                first.lineNumber(),
                "cannot tell whether " + first.fields() + " is a header or an edge; pass --header or --no-header"
                        + " (and --skip-lines N for a title)");
    }

    /** Returns true if most rows start with a code, such as a number or type:id, and not with a word. */
    boolean hasMostlyCodes() {
        return 2
                        * rows.stream()
                                .filter(row -> !isWord(row.getField(keyIndexes[0])))
                                .count()
                >= rows.size();
    }

    private boolean hasOnlyCodesAfter(long lineNumber) {
        return rows.stream()
                .filter(row -> row.lineNumber() > lineNumber)
                .allMatch(row -> Arrays.stream(keyIndexes).noneMatch(index -> isWord(row.getField(index))));
    }

    private boolean hasColumnNames(Row row) {
        List<String> requestedNames = Columns.getRequestedNames(options);
        List<String> fields = row.fields();
        if (!requestedNames.isEmpty()) {
            return requestedNames.stream()
                    .allMatch(name -> fields.stream().anyMatch(field -> Columns.hasName(field, name)));
        }
        long roleCount = Stream.<Predicate<String>>of(
                        ColumnNames::isSourceName, ColumnNames::isTargetName, ColumnNames::isTypeName)
                .filter(isName -> fields.stream().anyMatch(isName))
                .count();
        return roleCount >= 2
                || Arrays.stream(keyIndexes).allMatch(index -> ColumnNames.isKeyName(row.getField(index)));
    }

    private void checkRowsAroundHeader(int headerIndex) throws InputException {
        Row header = rows.get(headerIndex);
        for (Row row : rows.subList(0, headerIndex)) {
            if (row.getWidth() >= header.getWidth() && hasShapesOf(row, rows.subList(headerIndex + 1, rows.size()))) {
                throw new InputException(
                        row.lineNumber(),
                        "cannot tell whether " + row.fields() + " is an edge or a title above the header on line "
                                + header.lineNumber() + "; pass --no-header or --skip-lines "
                                + (header.lineNumber() - 1));
            }
        }
        Columns columns = Columns.select(options, header, true);
        keyIndexes[0] = columns.source();
        keyIndexes[1] = columns.target();
        if (headerIndex + 1 < rows.size() && hasWordsAboveCodes(headerIndex + 1)) {
            Row next = rows.get(headerIndex + 1);
            throw new InputException(
                    next.lineNumber(),
                    "cannot tell whether " + next.fields() + " is an edge or a second header row; pass --header for an"
                            + " edge, or else --skip-lines " + next.lineNumber() + " --no-header");
        }
    }

    private boolean hasWordsAboveCodes(int rowIndex) {
        Row row = rows.get(rowIndex);
        return rowIndex + 1 < rows.size()
                && Arrays.stream(keyIndexes).allMatch(index -> isWord(row.getField(index)))
                && hasOnlyCodesAfter(row.lineNumber());
    }

    private boolean resemblesLaterRows(int rowIndex) {
        Row row = rows.get(rowIndex);
        List<Row> laterRows = rows.subList(rowIndex + 1, rows.size()).stream()
                .filter(later -> !later.fields().equals(row.fields()))
                .toList();
        List<String> keys = getKeys(row).filter(key -> !key.isEmpty()).toList();
        if (laterRows.isEmpty()) {
            return keys.stream()
                    .anyMatch(key -> NUMBER.matcher(key).matches()
                            || TYPED_KEY.matcher(key).matches());
        }
        boolean hasRecurringKey = laterRows.stream().flatMap(this::getKeys).anyMatch(keys::contains);
        return hasRecurringKey || (!keys.stream().allMatch(HeaderDetector::isWord) && hasShapesOf(row, laterRows));
    }

    /** Returns true if each key of row has the shape of a key in the same column of at least half of otherRows. */
    private boolean hasShapesOf(Row row, List<Row> otherRows) {
        return Arrays.stream(keyIndexes)
                .filter(index -> !row.getField(index).isEmpty())
                .allMatch(index -> {
                    String shape = getShape(row.getField(index));
                    long matchCount = otherRows.stream()
                            .filter(other -> getShape(other.getField(index)).equals(shape))
                            .count();
                    return 2 * matchCount >= otherRows.size();
                });
    }

    private Stream<String> getKeys(Row row) {
        return Arrays.stream(keyIndexes).mapToObj(row::getField);
    }

    private static boolean isWord(String field) {
        return getShape(field).equals(WORD_SHAPE);
    }

    private static String getShape(String field) {
        if (field.isEmpty()) {
            return "empty";
        }
        if (NUMBER.matcher(field).matches()) {
            return "number";
        }
        if (TYPED_KEY.matcher(field).matches()) {
            return "typed key";
        }
        if (field.indexOf('@') > 0) {
            return "email address";
        }
        Matcher label = NUMBERED_LABEL.matcher(field);
        if (label.matches()) {
            return "label " + label.group(1);
        }
        return field.chars().filter(Character::isDigit).count() >= MIN_DIGITS_IN_CODE ? "code" : WORD_SHAPE;
    }
}
