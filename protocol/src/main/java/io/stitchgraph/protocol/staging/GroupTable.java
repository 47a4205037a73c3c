package io.stitchgraph.protocol.staging;

import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;
import java.util.function.Consumer;

/** Maps vertices to {@link GroupTotals}, outside the heap. Rows are numbered from 0 in the order of their addition. */
public final class GroupTable {
    public static final int ABSENT = LongDictionary.ABSENT;

    private final int shardCount;
    private final LongDictionary vertices;
    private final LongArray rows;

    public GroupTable(Worker worker) {
        shardCount = worker.getWorkerCount();
        vertices = new LongDictionary(worker.getMemory());
        rows = new LongArray(worker.getMemory());
    }

    public int getRowCount() {
        return vertices.getCount();
    }

    /** Returns the row of vertex, or {@link #ABSENT}. */
    public int findRow(long vertex) {
        return vertices.findKey(vertex);
    }

    /** Adds an empty row unless vertex has one, and returns the row. */
    public int addRow(long vertex) {
        return vertices.addKey(vertex);
    }

    public long getVertex(int row) {
        return vertices.getKey(row);
    }

    public GroupTotals createTotals() {
        return new GroupTotals(shardCount);
    }

    /** Returns a copy. */
    public GroupTotals getTotals(int row) {
        return createTotals().loadRow(rows, row);
    }

    public void setTotals(int row, GroupTotals totals) {
        totals.storeRow(rows, row);
    }

    public void updateTotals(int row, Consumer<GroupTotals> update) {
        GroupTotals totals = getTotals(row);
        update.accept(totals);
        setTotals(row, totals);
    }
}
