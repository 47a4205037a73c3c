package io.stitchgraph.importer.read;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Many lists of numbered nodes start with the counts of their nodes and edges. Only the end of the file tells that line
 * from an edge, so a first row that the sample does not exclude is deferred until then.
 */
final class CountLine {
    private static final Pattern COUNT = Pattern.compile("[0-9]{1,18}");

    private final @Nullable Row candidate;
    private long laterRowCount;

    CountLine(TableSample sample, InputOptions options) {
        boolean isPlainList = sample.header() == null && options.hasHeader == null && !options.isBanList;
        candidate = isPlainList && sample.width() == 2 && canStartWithCounts(sample.rows())
                ? sample.rows().getFirst()
                : null;
    }

    /** Receives each data row, and returns true for the one that it defers. */
    boolean deferRow(Row row) {
        if (candidate != null && candidate.lineNumber() == row.lineNumber()) {
            return true;
        }
        laterRowCount++;
        return false;
    }

    void submitDeferredRow(RowMapper mapper) throws IOException {
        if (candidate == null) {
            return;
        }
        if (parseCount(candidate, 1) == laterRowCount) {
            mapper.rejectRow(
                    candidate,
                    "cannot tell whether the line is an edge or the counts of nodes and edges; pass --no-header if it"
                            + " is an edge, and otherwise --skip-lines " + candidate.lineNumber());
        } else {
            mapper.acceptRow(candidate);
        }
    }

    /** N nodes have ids up to N. */
    private static boolean canStartWithCounts(List<Row> rows) {
        if (rows.size() < 2 || rows.getFirst().fields().size() != 2) {
            return false;
        }
        long nodeCount = parseCount(rows.getFirst(), 0);
        long edgeCount = parseCount(rows.getFirst(), 1);
        return Math.max(nodeCount, edgeCount) < Long.MAX_VALUE
                && edgeCount >= rows.size() - 1
                && rows.stream().skip(1).allMatch(row -> Math.max(parseCount(row, 0), parseCount(row, 1)) <= nodeCount);
    }

    /** Returns Long.MAX_VALUE if the field is not a count. */
    private static long parseCount(Row row, int index) {
        return COUNT.matcher(row.getField(index)).matches() ? Long.parseLong(row.getField(index)) : Long.MAX_VALUE;
    }
}
