package io.stitchgraph.importer.read;

import io.stitchgraph.core.key.KeyValidator;
import io.stitchgraph.importer.read.ColumnMapping.KeyColumn;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Recognizes the headers of concatenated files among the data rows of a text table. */
final class LaterHeaders {
    /** The end of an id that no name continues: an email address, a hexadecimal number or two digits. */
    private static final Pattern ID_END =
            Pattern.compile("(?i)(@[^@]+\\.\\p{L}{2,}|(^|:)(?=[a-f-]*[0-9])[0-9a-f-]+|[0-9]{2})$");

    private static final Pattern HEXADECIMAL_ID = Pattern.compile("(?i)([^:]*:)?[0-9a-f-]+");

    /** A name of up to this length, such as id or user, also ends real keys. */
    private static final int MAX_SHORT_NAME_LENGTH = 4;

    private static final Pattern NUMBER_AND_NAME = Pattern.compile("[0-9]+\"?\\p{L}[\\p{L}_ -]{3,}\"?");

    private final TableSample sample;
    private final List<KeyColumn> keys;
    private final List<ColumnProfile> columns;
    private final Set<String> keyNames;
    private final boolean hasVerbatimKeys;
    /** True if a prefix or a name states that a key column has one kind of ids, and the sample shows their shape. */
    private final boolean expectsCodes;
    /** Finds the table's own name or a well-known one at the end of a cell. Null unless the table is a list of keys. */
    private final @Nullable Pattern trailingName;
    /** The sampled keys of the first column that have a number, with their numbers masked. */
    private final Set<String> numberedForms;

    LaterHeaders(TableSample sample, ColumnMapping mapping, List<ColumnProfile> columns, InputOptions options) {
        this.sample = sample;
        this.keys = mapping.keys();
        this.columns = columns;
        this.hasVerbatimKeys = options.allowsFormattedNumbers;
        this.keyNames = keys.stream()
                .map(key -> ColumnNames.joinWords(sample.getName(key.index())))
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toSet());
        String ownName = sample.header() == null ? "" : Pattern.quote(sample.getName(0)) + "|";
        this.trailingName = sample.width() > 1 || options.allowsFormattedNumbers
                ? null
                : Pattern.compile("(?i)\"?(" + ownName + ColumnNames.ID_NAME + ")\"?$");
        this.numberedForms = sample.getValues(0).stream()
                .filter(PartNames.NUMBER.asPredicate())
                .map(PartNames::maskNumbers)
                .collect(Collectors.toSet());
        this.expectsCodes = options.hasHeader == null
                && keys.stream()
                        .anyMatch(key -> columns.get(key.index()).isUniform()
                                && (key.prefix() != null || ColumnNames.findKind(sample.getName(key.index())) != null));
    }

    /** Returns true for a repeat of the header. Throws at another header, since the rows below it have other columns. */
    boolean isRepeatedHeader(Row row) throws InputException {
        if (sample.header() != null && row.fields().equals(sample.getNames())) {
            return true;
        }
        // After a file without a final line end, the next header continues a data row.
        boolean canBeHeader = row.getWidth() > sample.width() || !hasDataKey(row);
        if (canBeHeader && sample.header() != null && hasAllNames(row)) {
            return true;
        }
        if (row.getWidth() > sample.width() && endsWithSameHeader(row)) {
            return false; // It is a bad row, and the later rows have the same columns.
        }
        boolean hasNames = canBeHeader && (hasKeyNames(row) || hasKnownNames(row));
        if ((hasNames && !hasOneNameAmongValues(row)) || endsWithHeader(row)) {
            throw createHeaderError(row);
        }
        if (hasNames && !hasVerbatimKeys) {
            throw new InputException(
                    row.lineNumber(),
                    "cannot tell whether " + row.fields() + " is data or another header; split the file before this"
                            + " line, or pass --verbatim-keys if it is data");
        }
        if (row.getWidth() == 1 && continuesWithName(row.getField(0))) {
            throw new InputException(
                    row.lineNumber(),
                    "the key '" + row.getField(0) + "' ends with another header, as if a line end were missing between"
                            + " two files; pass each file as an argument, or --verbatim-keys if it is the real key");
        }
        if (canBeHeader && expectsCodes && lacksCodes(row)) {
            throw new InputException(
                    row.lineNumber(),
                    "cannot tell whether " + row.fields() + " is data or another header; split the file before this"
                            + " line, or pass " + (sample.header() == null ? "--no-header" : "--header")
                            + " if it is data");
        }
        return false;
    }

    /** Throws if header, from a comment between row and the row before it, gives row other key columns. */
    void checkCommentedHeader(Row header, Row row) throws InputException {
        boolean describesRow = header.getWidth() == row.getWidth()
                && (sample.header() != null || header.lineNumber() == row.lineNumber() - 1);
        boolean hasSameKinds = keys.stream()
                .allMatch(key -> Objects.equals(
                        ColumnNames.findKind(header.getField(key.index())),
                        ColumnNames.findKind(sample.getName(key.index()))));
        // Keys with a type state their kinds themselves.
        boolean hasTypedKeys =
                sample.width() == row.getWidth() && row.fields().stream().allMatch(FieldShapes::isTypedKey);
        if (describesRow && !hasSameKinds && !hasTypedKeys) {
            throw createHeaderError(header);
        }
    }

    /** Throws if comment lacks its line end, and continues with a header that has the table's names in another order. */
    void checkCommentEnd(Row comment) throws InputException {
        int start = comment.fields().size() - sample.width();
        if (sample.header() == null || start < 0) {
            return;
        }
        List<String> names = sample.getNames();
        String text = StringUtils.stripStart(comment.getField(start), "#% ");
        List<String> laterNames =
                comment.fields().subList(start + 1, comment.fields().size());
        for (String name : names) {
            boolean isJoined = text.endsWith(name) && !text.equals(name) && !text.endsWith(" " + name);
            List<String> header =
                    Stream.concat(Stream.of(name), laterNames.stream()).toList();
            if (isJoined && header.containsAll(names) && !header.equals(names)) {
                throw createHeaderError(new Row(comment.lineNumber(), header));
            }
        }
    }

    private static InputException createHeaderError(Row header) {
        return new InputException(
                header.lineNumber(),
                "expected data but found another header, " + header.fields() + "; split the file before this line");
    }

    /** Returns true if the last cell of a row continues with the first name of the table's own header. */
    private boolean endsWithSameHeader(Row row) {
        int start = sample.width() - 1;
        return sample.header() != null
                && row.getWidth() == start + sample.width()
                && row.getField(start).endsWith(sample.getName(0))
                && IntStream.range(1, sample.width())
                        .allMatch(index -> row.getField(start + index).equals(sample.getName(index)));
    }

    /** Returns true if the last cell of a row continues with the first name of a header. */
    private boolean endsWithHeader(Row row) {
        if (row.getWidth() <= sample.width()) {
            return false;
        }
        String joined = StringUtils.right(row.getField(sample.width() - 1), ColumnNames.MAX_NAME_LENGTH);
        List<String> names = row.fields().subList(sample.width(), row.getWidth());
        boolean endsWithName =
                IntStream.range(0, joined.length()).mapToObj(joined::substring).anyMatch(this::isName);
        return names.stream().noneMatch(LaterHeaders::isLiteral)
                && (names.stream().filter(this::isName).count() + (endsWithName ? 1 : 0) >= 2
                        || (keys.size() == 1 && keyNames.stream().anyMatch(ColumnNames.joinWords(joined)::endsWith)));
    }

    /** Returns true if the cell of a table of one column is an id that continues with a header. */
    private boolean continuesWithName(String cell) {
        if (trailingName == null || cell.length() > KeyValidator.MAX_KEY_BYTES) {
            return false; // A longer key is a bad row.
        }
        Matcher name = trailingName.matcher(cell);
        return (name.find() && isJoinedName(cell.substring(0, name.start()), name.group()))
                || (columns.getFirst().hasUniformShapeOf("0")
                        && NUMBER_AND_NAME.matcher(cell).matches());
    }

    /** Returns true if name, or the other keys of the sample, show that id followed by name is not one key. */
    private boolean isJoinedName(String id, String name) {
        if (numberedForms.contains(PartNames.maskNumbers(id))) {
            return true;
        }
        if (!ID_END.matcher(id).find()) {
            return false;
        }
        String cell = id + name;
        boolean isLongName = name.length() > MAX_SHORT_NAME_LENGTH;
        if (id.contains("@")) {
            String topLevelDomain = "." + StringUtils.substringAfterLast(id, '.');
            return isLongName || sample.getValues(0).stream().anyMatch(key -> key.endsWith(topLevelDomain));
        }
        if (isLongName && StringUtils.containsAny(name, "_- ")) {
            return true;
        }
        String type = id.substring(0, id.indexOf(':') + 1);
        List<String> otherKeys = sample.getValues(0).stream()
                .filter(key -> key.startsWith(type) && !key.endsWith(name))
                .toList();
        return !otherKeys.isEmpty()
                && otherKeys.stream().allMatch(HEXADECIMAL_ID.asMatchPredicate())
                && HEXADECIMAL_ID.matcher(id).matches()
                && !HEXADECIMAL_ID.matcher(cell).matches();
    }

    private boolean isName(String field) {
        return keyNames.contains(ColumnNames.joinWords(field)) || ColumnNames.isKnownName(field);
    }

    private boolean hasAllNames(Row row) {
        return IntStream.range(0, Math.max(sample.width(), row.getWidth()))
                .allMatch(index -> ColumnNames.hasSameWords(row.getField(index), sample.getName(index)));
    }

    private boolean hasDataKey(Row row) {
        for (KeyColumn key : keys) {
            String cell = row.getField(key.index());
            if (isLiteral(cell) || columns.get(key.index()).hasUniformShapeOf(cell)) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if the name of a key column is in a key column, or two of those names are anywhere. */
    private boolean hasKeyNames(Row row) {
        return keys.stream().anyMatch(key -> keyNames.contains(ColumnNames.joinWords(row.getField(key.index()))))
                || row.fields().stream()
                                .map(ColumnNames::joinWords)
                                .filter(keyNames::contains)
                                .distinct()
                                .count()
                        >= Math.min(2, keys.size());
    }

    /** Where the keys are words, one of the header's names can be a value, such as the role "user" or the merchant "Target". */
    private boolean hasOneNameAmongValues(Row row) {
        long nameCount = row.fields().stream()
                .filter(cell -> sample.getNames().stream().anyMatch(name -> ColumnNames.hasSameWords(cell, name)))
                .count();
        return row.getWidth() > 1
                && row.getWidth() <= sample.width()
                && nameCount == 1
                && !(keys.size() > 1 && hasKnownNames(row))
                && keys.stream().allMatch(key -> followsMostlyWords(row, key.index()));
    }

    /** If row is a header, the sampled rows below it have other columns. */
    private boolean followsMostlyWords(Row row, int index) {
        List<String> values = sample.rows().stream()
                .filter(other -> other.lineNumber() < row.lineNumber())
                .map(other -> other.getField(index))
                .toList();
        return 2 * values.stream().filter(FieldShapes::isWord).count() > values.size();
    }

    private boolean hasKnownNames(Row row) {
        Row header = sample.header();
        return keys.stream()
                .map(key -> row.getField(key.index()))
                .allMatch(cell -> !cell.isEmpty()
                        && (ColumnNames.isKnownName(cell)
                                || (header != null && header.fields().contains(cell))));
    }

    /** Returns true if row has names in the columns of codes. One column may mix user names such as bob7 and ann. */
    private boolean lacksCodes(Row row) {
        if (row.fields().stream().anyMatch(LaterHeaders::isLiteral)
                || keys.stream().anyMatch(key -> sample.isMissing().test(row.getField(key.index())))) {
            return false;
        }
        long nameCount = IntStream.range(0, sample.width())
                .filter(index -> columns.get(index).isUniform()
                        && !sample.isMissing().test(row.getField(index))
                        && FieldShapes.canBeName(row.getField(index))
                        && !columns.get(index).hasUniformShapeOf(row.getField(index)))
                .count();
        return nameCount >= 2
                || (nameCount == 1 && sample.width() == 1 && columns.getFirst().hasUniformShapeOf("0"));
    }

    /** A quick test that passes most keys and no column name. */
    private static boolean isLiteral(String cell) {
        return !cell.isEmpty()
                && (Character.isDigit(cell.charAt(0))
                        || cell.indexOf('@') > 0
                        || (cell.indexOf(':') > 0
                                && (Character.isDigit(cell.charAt(cell.length() - 1))
                                        || FieldShapes.isTypedKey(cell))));
    }
}
