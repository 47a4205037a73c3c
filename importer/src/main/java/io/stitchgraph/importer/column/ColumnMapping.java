package io.stitchgraph.importer.column;

import io.stitchgraph.mapping.KeyColumn;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The meaning of a table's columns. All indexes are zero-based.
 *
 * @param keys the source and then the targets of a row's edges, or the one node of a row in a ban list
 * @param valueIndex the column with the edge type, or in a ban list with the ban state; NONE if there is none
 * @param reasonIndex the column with the reason of a ban, or NONE
 * @param referenceIndex likewise
 */
public record ColumnMapping(List<KeyColumn> keys, int valueIndex, int reasonIndex, int referenceIndex) {
    public static final int NONE = -1;

    public ColumnMapping(List<KeyColumn> keys, int valueIndex) {
        this(keys, valueIndex, NONE, NONE);
    }

    public boolean isBanList() {
        return keys.size() == 1;
    }

    public boolean usesColumn(int index) {
        return requiresExactValue(index) || index == reasonIndex || index == referenceIndex;
    }

    /** Returns true for a key, a type or a ban state. A reason or a reference accepts the text of any value. */
    public boolean requiresExactValue(int index) {
        return index == valueIndex || isKeyColumn(index);
    }

    public boolean isKeyColumn(int index) {
        return keys.stream().anyMatch(key -> key.index() == index);
    }

    public String describeMapping(TableSample table) {
        String first = table.describeColumn(keys.getFirst().index());
        String targets = keys.stream()
                .skip(1)
                .map(key -> table.describeColumn(key.index()))
                .collect(Collectors.joining(" and "));
        long unusedCount = IntStream.range(0, table.width())
                .filter(index -> !usesColumn(index))
                .count();
        return (isBanList() ? "ban list, node is " + first : "source is " + first + ", target is " + targets)
                + (valueIndex == NONE
                        ? ""
                        : (isBanList() ? ", banned is " : ", type is ") + table.describeColumn(valueIndex))
                + (reasonIndex == NONE ? "" : ", reason is " + table.describeColumn(reasonIndex))
                + (referenceIndex == NONE ? "" : ", reference is " + table.describeColumn(referenceIndex))
                + (unusedCount == 0 ? "" : "; unused columns: " + unusedCount);
    }
}
