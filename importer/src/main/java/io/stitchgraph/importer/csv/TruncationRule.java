package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.csv.RowReader.TextRow;
import java.util.IntSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** The rule for a last row without a line end. A truncated key in its last field is another node. One thread owns it. */
final class TruncationRule {
    /** Fewer keys can have one length by chance. */
    private static final int MIN_KEY_COUNT = 20;

    private final int lastIndex;
    private final boolean endsWithKey;
    private final InputOptions options;

    /** It omits a key that repeats the previous one. */
    private final IntSummaryStatistics keyLengths = new IntSummaryStatistics();

    private String previousKey = "";

    TruncationRule(ColumnMapping mapping, int fieldCount, InputOptions options) {
        this.lastIndex = fieldCount - 1;
        this.endsWithKey = mapping.isKeyColumn(lastIndex);
        this.options = options;
    }

    void addRow(Row row) {
        String key = row.getField(lastIndex);
        if (endsWithKey && hasFixedLength() && !key.equals(previousKey) && !options.isMissing(key)) {
            keyLengths.accept(key.length());
            previousKey = key;
        }
    }

    /** Returns why lastRow, which has no line end, is bad, or null. */
    @Nullable
    String findError(TextRow lastRow, boolean isAtBlockBoundary) {
        String key = lastRow.row().getField(lastIndex);
        boolean isShorter = keyLengths.getCount() >= MIN_KEY_COUNT
                && hasFixedLength()
                && key.length() < previousKey.length()
                && previousKey.regionMatches(0, key, 0, key.indexOf(':') + 1)
                && !options.isMissing(key)
                && lastRow.line().endsWith(key);
        if (!isShorter && !isAtBlockBoundary) {
            return null;
        }
        return "the input ends without a line end "
                + (isShorter ? "in a key that is shorter than all others" : "at a multiple of 4096 bytes")
                + "; it may be truncated, and otherwise add the line end";
    }

    private boolean hasFixedLength() {
        return keyLengths.getMax() <= keyLengths.getMin();
    }
}
