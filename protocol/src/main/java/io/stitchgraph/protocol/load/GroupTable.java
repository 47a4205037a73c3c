package io.stitchgraph.protocol.load;

import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;
import java.util.function.Consumer;

/** Maps vertices to {@link GroupTotals}, outside the heap. Rows are numbered from 0 in the order of their addition. */
final class GroupTable {
    static final int ABSENT = LongDictionary.ABSENT;

    private final int shardCount;
    private final LongDictionary vertices;
    private final LongArray rows;

    GroupTable(Worker worker) {
        shardCount = worker.getWorkerCount();
        vertices = new LongDictionary(worker.getMemory());
        rows = new LongArray(worker.getMemory());
    }

    int getRowCount() {
        return vertices.getCount();
    }

    /** Returns the row of vertex, or {@link #ABSENT}. */
    int findRow(long vertex) {
        return vertices.findKey(vertex);
    }

    /** Adds an empty row unless vertex has one, and returns the row. */
    int addRow(long vertex) {
        return vertices.addKey(vertex);
    }

    long getVertex(int row) {
        return vertices.getKey(row);
    }

    GroupTotals createTotals() {
        return new GroupTotals(shardCount);
    }

    /** Returns a copy. */
    GroupTotals getTotals(int row) {
        return createTotals().loadRow(rows, row);
    }

    void setTotals(int row, GroupTotals totals) {
        totals.storeRow(rows, row);
    }

    void updateTotals(int row, Consumer<GroupTotals> update) {
        GroupTotals totals = getTotals(row);
        update.accept(totals);
        setTotals(row, totals);
    }
}
