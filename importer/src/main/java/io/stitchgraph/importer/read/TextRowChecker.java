package io.stitchgraph.importer.read;

import io.stitchgraph.importer.read.ColumnMapping.KeyColumn;
import io.stitchgraph.importer.read.RowReader.TextRow;
import java.io.IOException;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Checks that each row of a text table splits into the columns that the sample showed. */
final class TextRowChecker {
    private static final String AMBIGUOUS_COMMENT_ERROR =
            "cannot tell whether the line is a comment or a row; pass --comments or --no-comments";

    private static final String JOINED_ROW_ERROR =
            "the comment ends like a row, as if a line end were missing between two files; add it, or pass --comments";

    private static final int MIN_ROWS_FOR_FIXED_LENGTH = 20;
    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?totals?:?");
    private static final Pattern ESCAPED_QUOTE = Pattern.compile("\"\"\\w");
    private static final Pattern PROSE_WORD = Pattern.compile("\\p{L}*\\p{Ll}\\.?");
    private static final String OTHER_DELIMITERS = "|;";

    /** Two numbers, or a field and a typed key. */
    private static final Pattern TWO_KEYS = Pattern.compile("^[0-9]+ *[|;] *[0-9]|^[^ |;]+ *[|;] *\\p{L}[\\w-]*:\\S");

    /** A field and a boolean, a typed key or a comment. */
    private static final Pattern NODE_AND_FIELD =
            Pattern.compile("(?i)[|; ](true|false|yes|no)$|[|; ]\\p{L}[\\w-]*:\\S| #( |$)");

    /** The start of "edges: 2", which is no typed key because of its space. */
    private static final Pattern STATISTIC = Pattern.compile("\\p{L}[^:]*: ");

    /** A number or an email address, and a word after it. */
    private static final Pattern ID_AND_NOTE = Pattern.compile("(\\S*:)?([0-9]+|\\S+@\\S+) +[-(\\p{L}]");

    /** The line below the header, and the last line, in the output of an SQL shell. */
    private static final Pattern RULER_OR_ROW_COUNT =
            Pattern.compile("\\s*([+|]?[-=]{3}[-+=|\\s]*|\\([0-9]+ rows?( affected)?\\)\\s*)");

    private final TableSample sample;
    private final ColumnMapping mapping;
    private final TextDialect dialect;
    private final InputOptions options;
    private final List<ColumnProfile> columns;
    private final int[] keyIndexes;
    private final int requiredWidth;
    /** It exceeds the width if the rows end with delimiters. */
    private final int usualFieldCount;

    /** The placeholders that the sample has after the last key column, and not in it. */
    private final Set<String> unusedPlaceholders;

    private final boolean hasCodeKeys;
    /** True if the first column holds keys, and none in the sample has a space. */
    private final boolean startsWithUnspacedKey;

    private final IntSummaryStatistics lastKeyLengths = new IntSummaryStatistics();
    /** A repeated key is no evidence of a fixed length. */
    private String previousLastKey = "";

    private boolean hasReadRow;

    TextRowChecker(TableSample sample, ColumnMapping mapping, TextDialect dialect, InputOptions options) {
        this.sample = sample;
        this.mapping = mapping;
        this.dialect = dialect;
        this.options = options;
        this.keyIndexes = mapping.keys().stream().mapToInt(KeyColumn::index).toArray();
        this.requiredWidth = IntStream.of(keyIndexes).max().orElseThrow() + 1;
        Set<Integer> shiftedFieldCounts = findShiftedFieldCounts(sample);
        List<Row> fullRows = sample.rows().stream()
                .filter(row -> row.fields().size() >= sample.width() && row.getWidth() <= sample.width())
                .filter(row -> !shiftedFieldCounts.contains(row.fields().size()))
                .toList();
        TableSample fullSample = new TableSample(sample.header(), fullRows, sample.width(), sample.isMissing());
        this.columns = IntStream.range(0, sample.width())
                .mapToObj(index -> new ColumnProfile(fullSample.getValues(index)))
                .toList();
        this.unusedPlaceholders = fullRows.stream()
                .flatMap(row -> row.fields().stream().skip(requiredWidth))
                .filter(cell -> !cell.isBlank() && options.isMissing(cell))
                .distinct()
                .filter(cell -> fullRows.stream()
                        .noneMatch(row -> row.getField(requiredWidth - 1).equals(cell)))
                .collect(Collectors.toSet());
        this.usualFieldCount =
                fullRows.stream()
                        .collect(Collectors.groupingBy(row -> row.fields().size(), Collectors.counting()))
                        .entrySet()
                        .stream()
                        .max(Map.Entry.<Integer, Long>comparingByValue()
                                .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder())))
                        .map(Map.Entry::getKey)
                        .orElse(sample.width());
        this.hasCodeKeys = !sample.getValues(keyIndexes[0]).stream()
                .filter(value -> !isTotalLabel(value))
                .allMatch(FieldShapes::isWord);
        this.startsWithUnspacedKey =
                mapping.isKeyColumn(0) && sample.getValues(0).stream().noneMatch(value -> value.contains(" "));
    }

    /**
     * If a row has a value in a field beyond the header's, equally long rows do not merely end with a delimiter.
     */
    private static Set<Integer> findShiftedFieldCounts(TableSample sample) {
        Row header = sample.header();
        return sample.rows().stream()
                .filter(row -> header != null
                        && row.getWidth() > sample.width()
                        && row.fields().size() > header.fields().size())
                .map(row -> row.fields().size())
                .collect(Collectors.toSet());
    }

    List<ColumnProfile> getColumns() {
        return columns;
    }

    /** Returns why a row is bad, or null. isUnterminated tells whether the input ends in the row without a line end. */
    @Nullable
    String findError(TextRow textRow, IOSupplier<Boolean> isUnterminated) throws IOException {
        Row row = textRow.row();
        hasReadRow = true;
        String first = row.getField(0);
        if (options.hasComments == null
                && first.startsWith("#")
                && !textRow.isQuoted(first)
                && !options.isMissing(first)) {
            return AMBIGUOUS_COMMENT_ERROR;
        }
        if (hasCodeKeys && isTotalLabel(first)) {
            return "expected data but found a row of totals";
        }
        if (!first.isEmpty()
                && "-+=(".indexOf(first.charAt(0)) >= 0
                && !options.isMissing(first)
                && RULER_OR_ROW_COUNT.matcher(textRow.lines().getFirst()).matches()) {
            return "expected data but found a ruler or a row count";
        }
        int fieldCount = row.fields().size();
        if (!hasUsableWidth(row)) {
            return "expected " + sample.width() + " fields but found " + fieldCount;
        }
        if (fieldCount < sample.width() && isUnterminated.get()) {
            return "expected " + sample.width() + " fields but found " + fieldCount
                    + " and no line end; the file may be truncated";
        }
        String lastKey = row.getField(requiredWidth - 1);
        if (fieldCount == requiredWidth && !lastKey.isEmpty() && !lastKey.equals(previousLastKey)) {
            if (isShorterThanFixedLength(lastKey)
                    && !options.isMissing(lastKey)
                    && !textRow.isQuoted(lastKey)
                    && isUnterminated.get()) {
                return "expected " + lastKeyLengths.getMin() + " characters in the last key but found "
                        + lastKey.length()
                        + " and no line end; the file may be truncated, and otherwise add the line end";
            }
            lastKeyLengths.accept(lastKey.length());
            previousLastKey = lastKey;
        }
        for (KeyColumn key : mapping.keys()) {
            String error = findDelimiterError(textRow, key);
            if (error != null) {
                return error;
            }
        }
        return findQuoteError(textRow);
    }

    /** The length of account:5029 says nothing about card:77, which has another type. */
    private boolean isShorterThanFixedLength(String lastKey) {
        return lastKeyLengths.getCount() >= MIN_ROWS_FOR_FIXED_LENGTH
                && lastKeyLengths.getMin() == lastKeyLengths.getMax()
                && lastKey.length() < lastKeyLengths.getMin()
                && (!FieldShapes.isTypedKey(lastKey)
                        || previousLastKey.startsWith(StringUtils.substringBefore(lastKey, ':') + ":"));
    }

    /** Returns why a comment is bad, or null. */
    @Nullable
    String findCommentError(Row comment) {
        if (canCommentBeRow(comment)) {
            return AMBIGUOUS_COMMENT_ERROR;
        }
        return canCommentEndWithRow(comment) ? JOINED_ROW_ERROR : null;
    }

    /** If a file ends in a comment without a line end, the first row of a concatenated file continues that comment. */
    private boolean canCommentEndWithRow(Row comment) {
        int start = comment.fields().size() - usualFieldCount;
        if (options.hasComments != null || start < 0 || (sample.width() == 1 && !hasReadRow)) {
            return false;
        }
        String text = StringUtils.stripStart(comment.getField(start), "#% ").replace("\"", "");
        String lastWord = text.substring(text.lastIndexOf(' ') + 1);
        return columns.getFirst()
                        .hasValueAsSuffix(lastWord, index -> sample.width() > 1 || canStartNode(lastWord, index))
                && IntStream.range(1, sample.width())
                        .filter(mapping::usesColumn)
                        .allMatch(index -> options.isMissing(comment.getField(start + index))
                                || canBeValue(comment.getField(start + index), index));
    }

    /**
     * In a list of one column, no second field confirms a row, and FRAUD-1234, #1234 or an email address is ordinary text.
     * So the node at index in word needs a type, or a word of prose before it.
     */
    private static boolean canStartNode(String word, int index) {
        return FieldShapes.isTypedKey(word.substring(index))
                || (!word.contains("@")
                        && PROSE_WORD.matcher(word).region(0, index).matches());
    }

    /** Two stray quotes in an unused column make one valid field of all the rows between them. */
    @Nullable
    String findQuoteError(TextRow row) {
        if (row.lines().size() == 1 || options.allowsMultiLineFields) {
            return null;
        }
        // The line with the closing stray quote is at least as wide as the row that the quotes produce.
        int minFieldCount = Math.max(
                requiredWidth, Math.min(sample.width(), row.row().fields().size()));
        String firstLine = row.lines().getFirst();
        // A field such as "see case" with a number on its second line has no delimiter there.
        boolean enclosesDelimiter = row.row().fields().stream()
                .anyMatch(field -> StringUtils.substringAfter(field, '\n').indexOf(dialect.delimiter()) >= 0);
        long laterRowCount = row.lines().stream()
                .skip(1)
                .filter(line -> (enclosesDelimiter && hasCodesAsKeys(line) && !startsWithShortNumber(line))
                        || ((hasSpaceAfterDelimiter(firstLine) || !hasSpaceAfterDelimiter(line))
                                && canLineBeRow(line, minFieldCount)))
                .count();
        return laterRowCount + (canLineBeRow(firstLine, requiredWidth) ? 1 : 0) > 1
                ? "a quoted field spans lines that look like rows; remove the stray quote, or pass --multi-line-fields"
                        + " if the field is real"
                : null;
    }

    /** Returns true if line alone would be a row whose keys have the shapes of their columns, whatever its spacing. */
    private boolean hasCodesAsKeys(String line) {
        Row row = splitWithoutQuotes(line);
        return row.fields().size() >= requiredWidth
                && row.getWidth() <= sample.width()
                && IntStream.of(keyIndexes)
                        .noneMatch(
                                index -> STATISTIC.matcher(row.getField(index)).lookingAt())
                && IntStream.of(keyIndexes).anyMatch(index -> columns.get(index).hasCodeLike(row.getField(index)))
                && IntStream.of(keyIndexes)
                        .allMatch(index -> options.isMissing(row.getField(index))
                                || columns.get(index).hasShapeOf(row.getField(index)));
    }

    /**
     * Returns true for a line such as "12, Rue de Rivoli", which has no second key, and whose number is shorter than the
     * first cell of any sampled row.
     */
    private boolean startsWithShortNumber(String line) {
        String start = StringUtils.substringBefore(line, dialect.delimiter());
        return hasSpaceAfterDelimiter(line)
                && StringUtils.isNumeric(start)
                && IntStream.of(keyIndexes)
                        .noneMatch(index -> index > 0
                                && columns.get(index)
                                        .hasCodeLike(splitWithoutQuotes(line).getField(index)))
                && sample.getValues(0).stream().allMatch(value -> value.length() > start.length());
    }

    private Row splitWithoutQuotes(String line) {
        return new Row(0, RowReader.splitLine(line.replace("\"", ""), dialect.delimiter()));
    }

    /**
     * Returns true if line starts with several words where the rows have a key, and it has an escaped quote or its first
     * comma is between digits, as in "total 1,200 EUR".
     */
    private boolean canBeFieldText(String line) {
        String start = StringUtils.substringBefore(line, dialect.delimiter());
        if (!startsWithUnspacedKey || !start.strip().contains(" ")) {
            return false;
        }
        return ESCAPED_QUOTE.matcher(line).find()
                || (dialect.delimiter() == ','
                        && StringUtils.isNumeric(StringUtils.right(start, 1))
                        && StringUtils.isNumeric(StringUtils.mid(line, start.length() + 1, 1)));
    }

    /** Prose has a space after its first comma, and the rows of most tables do not. */
    private boolean hasSpaceAfterDelimiter(String line) {
        return StringUtils.substringAfter(line, dialect.delimiter()).startsWith(" ");
    }

    /** Returns true for a comment that may be a row whose first cell starts with the comment's marker. */
    private boolean canCommentBeRow(Row comment) {
        String first = comment.getField(0);
        if (options.hasComments != null
                || comment.fields().size() < requiredWidth
                || (dialect.delimiter() == RowReader.WHITESPACE && first.length() == 1)) {
            return false;
        }
        if (first.startsWith("###") && StringUtils.containsOnly(first, '#')) {
            // A spreadsheet shows this for a value that is wider than its column.
            return comment.getWidth() <= sample.width()
                    && (comment.getWidth() > 1 || (sample.width() == 1 && hasReadRow));
        }
        String unmarked = StringUtils.substring(first, 1).strip();
        boolean isDisabledRow = columns.getFirst().hasCodeLike(unmarked)
                && ((mapping.usesColumn(0) && !unmarked.contains(" ")) || FieldShapes.isAttributeValue(unmarked));
        List<Integer> indexes = IntStream.range(1, sample.width())
                .filter(index -> mapping.usesColumn(index) && !options.isMissing(comment.getField(index)))
                .filter(index -> !STATISTIC.matcher(comment.getField(index)).lookingAt())
                .boxed()
                .toList();
        return !isDisabledRow
                && !indexes.isEmpty()
                && (indexes.stream().anyMatch(index -> columns.get(index).hasCodeLike(comment.getField(index)))
                        || indexes.stream().allMatch(index -> canBeValue(comment.getField(index), index)));
    }

    private boolean canBeValue(String cell, int index) {
        return (mapping.isBanList() && index == mapping.valueIndex())
                ? RowMapper.parseBoolean(cell) != null
                : columns.get(index).hasShapeOf(cell) && !ColumnNames.isKnownName(cell);
    }

    /**
     * A row may omit unused fields at its end, or end with delimiters. The same field counts result from a lost cell, or
     * from an unquoted delimiter before an empty last cell, and those shift the keys.
     */
    private boolean hasUsableWidth(Row row) {
        int fieldCount = row.fields().size();
        if (fieldCount < requiredWidth || row.getWidth() > sample.width()) {
            return false;
        }
        if (fieldCount < sample.width()) {
            return dialect.delimiter() != RowReader.WHITESPACE && hasUnshiftedKeys(row);
        }
        return fieldCount <= usualFieldCount
                || row.getWidth() < 2
                || (requiredWidth == sample.width()
                        && !options.skipsMissingCells()
                        && row.getWidth() == sample.width()
                        && hasUnshiftedKeys(row));
    }

    private boolean hasUnshiftedKeys(Row row) {
        // Any lost cell up to the last key column moves the value of a later column there.
        String lastKey = row.getField(requiredWidth - 1);
        int lostCount = Math.max(0, sample.width() - row.fields().size());
        if (unusedPlaceholders.contains(lastKey)
                || columns.subList(requiredWidth, columns.size()).stream()
                        .limit(lostCount)
                        .anyMatch(unused -> unused.hasCodeLike(lastKey))) {
            return false;
        }
        return IntStream.of(keyIndexes).allMatch(index -> {
            String cell = row.getField(index);
            ColumnProfile column = columns.get(index);
            boolean isUnusable = options.getValidator().findKeyError(cell) != null
                    || (index < requiredWidth - 1 && KeySpelling.findError(cell, options) != null);
            return isUnusable
                    || column.hasValue(cell)
                    || (column.hasShapeOf(cell)
                            && columns.subList(requiredWidth, columns.size()).stream()
                                    .noneMatch(unused -> unused.hasValue(cell)));
        });
    }

    private boolean canLineBeRow(String line, int minFieldCount) {
        Row row = splitWithoutQuotes(line);
        if (row.fields().size() < minFieldCount || row.getWidth() == 0) {
            return false;
        }
        if (canBeFieldText(line)) {
            return hasCodesAsKeys(line);
        }
        if (row.fields().size() == sample.width() && !line.contains(dialect.delimiter() + " ")) {
            return true; // Its keys may have shapes that the sample lacks.
        }
        int codeCount = 0;
        int foreignWordCount = 0;
        for (int index : keyIndexes) {
            String cell = row.getField(index);
            if (columns.get(index).hasCodeLike(cell)) {
                codeCount++;
            } else if (!options.isMissing(cell)
                    && FieldShapes.isWord(cell)
                    && !columns.get(index).hasShapeOf(cell)) {
                foreignWordCount++;
            }
        }
        return codeCount > foreignWordCount
                || (foreignWordCount == 0 && row.fields().size() >= sample.width());
    }

    /** Unless an option states the delimiter, a key may consist of the fields of a row with another one. */
    private @Nullable String findDelimiterError(TextRow row, KeyColumn key) {
        String cell = row.row().getField(key.index());
        if (dialect.delimiter() == RowReader.WHITESPACE && cell.contains("\"")) {
            return "a key has a quote, but whitespace-separated fields have no quoting; save the file as CSV";
        }
        boolean isNodeList = sample.width() == 1;
        if (options.delimiter != null
                || !(StringUtils.containsAny(cell, OTHER_DELIMITERS) || (isNodeList && cell.contains(" ")))
                || row.isQuoted(cell)) {
            return null;
        }
        boolean hasFields = isNodeList
                ? NODE_AND_FIELD.matcher(cell).find() || hasIdAndField(key, cell)
                : TWO_KEYS.matcher(cell).find() && !hasDelimiterInFirstRow(key.index(), OTHER_DELIMITERS);
        return hasFields
                ? "cannot tell whether column " + (key.index() + 1) + " holds one key or several fields; if it is one"
                        + " key, quote it or pass --delimiter with the delimiter of the file"
                : null;
    }

    private boolean hasDelimiterInFirstRow(int index, String delimiters) {
        return !sample.rows().isEmpty()
                && StringUtils.containsAny(sample.rows().getFirst().getField(index), delimiters);
    }

    /** Below a header of one column, the first row shows whether the keys contain delimiters. */
    private boolean hasIdAndField(KeyColumn key, String cell) {
        if (ID_AND_NOTE.matcher(cell).lookingAt()
                && !FieldShapes.canHaveSpaces(key.createKey(cell))
                && !FieldShapes.canHaveSpaces(sample.getName(0) + ":")) {
            return true;
        }
        if (sample.header() != null
                && (hasDelimiterInFirstRow(0, OTHER_DELIMITERS + " ")
                        || !columns.getFirst().hasCodeLike(cell.split("[|; ]", 2)[0]))) {
            return false;
        }
        return StringUtils.containsAny(cell, OTHER_DELIMITERS)
                || (!FieldShapes.canHaveSpaces(key.createKey(cell))
                        && StringUtils.containsAny(StringUtils.substringBefore(cell, ' '), "0123456789@"));
    }

    private static boolean isTotalLabel(String field) {
        // The last letters exclude almost every key before the pattern runs.
        return !field.isEmpty()
                && "lLsS:".indexOf(field.charAt(field.length() - 1)) >= 0
                && TOTAL_LABEL.matcher(field).matches();
    }
}
