package io.stitchgraph.importer.column;

import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.ColumnWords;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a ban list in which each row counts as a ban, although another column may say that some are none. The order of the rows does
 * not matter. One thread owns it.
 */
final class BanStateSearch {
    /** A header below a title, or a second header, adds this many words to a column of ban states. */
    private static final int MAX_WORDS_AMONG_STATES = 2;

    /** The names of a JSON object's fields may be data, such as ids. */
    private static final int MAX_OTHER_FIELD_COUNT = 10_000;

    private static final String ENDING_WORDS =
            "cleared|lifted|revoked|released|reinstated|reversed|overturned|withdrawn|whitelisted|allowlisted|falsepositive|notfraud|notbanned";
    private static final Set<String> ENDED_STATES = Set.of(StringUtils.split(ENDING_WORDS, '|'));

    /** These also describe a card or a payment, so they count only in a column that is named like a state. */
    private static final Set<String> AMBIGUOUS_ENDED_STATES =
            Set.of("inactive", "expired", "removed", "deleted", "approved", "allowed", "allow", "ok");

    private static final Pattern STATE_NAME = Pattern.compile(
            "(ban|block|list|case|review|account|current)?(status|state|action|decision|verdict|outcome)");
    private static final Pattern END_TIME_NAME =
            Pattern.compile("(ban)?(unban(ned)?|unblock(ed)?|" + ENDING_WORDS + ")(at|on|by|date|time)");

    /** What the values of one column show. */
    private static final class Column {
        final boolean isStateName;
        final boolean comparesValues;
        final boolean isEndTimeName;
        final boolean isNote;

        @Nullable
        String firstValue;

        long valueCount;
        long trueCount;
        long falseCount;
        boolean hasOtherDigits;
        boolean hasUnban;
        boolean hasEndedBan;

        Column(String path, boolean isNote) {
            String name = ColumnWords.joinWords(path.substring(path.lastIndexOf('.') + 1));
            // A column that is named just "state" may be part of an address.
            isStateName = STATE_NAME.matcher(name).matches();
            comparesValues = isStateName && !name.equals("state");
            isEndTimeName = END_TIME_NAME.matcher(name).matches();
            this.isNote = isNote;
        }

        void addValue(String cell) {
            Boolean state = BooleanCells.parseBanState(cell);
            String words = ColumnWords.joinWords(cell);
            firstValue = firstValue == null ? words : firstValue;
            hasUnban |= Boolean.FALSE.equals(state) && words.startsWith("unb");
            hasEndedBan |= isEndTimeName
                    || (!isNote && ENDED_STATES.contains(words))
                    || (isStateName && AMBIGUOUS_ENDED_STATES.contains(words))
                    || (comparesValues && !words.equals(firstValue));
            valueCount++;
            trueCount += Boolean.TRUE.equals(state) ? 1 : 0;
            falseCount += Boolean.FALSE.equals(state) ? 1 : 0;
            hasOtherDigits = hasOtherDigits || (state == null && FieldShapes.hasDigit(cell));
        }

        boolean mayHoldStates(boolean countsWords) {
            long stateCount = trueCount + falseCount;
            return hasUnban
                    || (countsWords && hasEndedBan)
                    || (falseCount > 0
                            && !hasOtherDigits
                            && valueCount - stateCount <= Math.min(MAX_WORDS_AMONG_STATES, stateCount));
        }
    }

    private final TableSample table;
    private final InputOptions options;
    private final Map<Integer, Column> columnsByIndex = new TreeMap<>();
    private final Map<String, Column> columnsByPath = new TreeMap<>();

    BanStateSearch(TableSample table, ColumnMapping mapping, InputOptions options) {
        this.table = table;
        this.options = options;
        IntStream.range(0, table.width())
                .filter(index -> !mapping.isKeyColumn(index))
                .forEach(index ->
                        columnsByIndex.put(index, new Column(table.getName(index), mapping.usesColumn(index))));
    }

    void addRow(Row row) {
        columnsByIndex.forEach((index, column) -> addValue(column, row.getField(index)));
        row.otherFields().forEach((path, value) -> {
            if (columnsByPath.size() < MAX_OTHER_FIELD_COUNT || columnsByPath.containsKey(path)) {
                addValue(
                        columnsByPath.computeIfAbsent(path, _ -> new Column(path, ColumnNames.isNoteName(path))),
                        value);
            }
        });
    }

    /** Follows the last row. */
    void checkColumns() throws InputException {
        for (Map.Entry<Integer, Column> entry : columnsByIndex.entrySet()) {
            checkColumn(entry.getValue(), table.describeColumn(entry.getKey()), Integer.toString(entry.getKey() + 1));
        }
        for (Map.Entry<String, Column> entry : columnsByPath.entrySet()) {
            String path = entry.getKey();
            checkColumn(entry.getValue(), "the field '" + path + "'", path.contains(".") ? null : path);
        }
    }

    private void addValue(Column column, String cell) {
        if (!options.isMissing(cell)) {
            column.addValue(cell);
        }
    }

    /** optionValue is null if no option can select the column. */
    private void checkColumn(Column column, String description, @Nullable String optionValue) throws InputException {
        if (column.mayHoldStates(!options.isRemovalList)) {
            boolean isReadable = optionValue != null && column.trueCount + column.falseCount > 0;
            throw table.createError(description + " holds booleans or states, and may say which nodes are banned; "
                    + (isReadable ? "pass --banned-column " + optionValue : "keep only the rows of banned nodes")
                    + " if it does, and "
                    + (isReadable ? "otherwise" : "in either case pass")
                    + " --banned-column ''");
        }
    }
}
