package io.stitchgraph.protocol.load;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * One worker's part of a distributed union-find. A vertex is a component of the load's own edges, or a live label that
 * shares a key with one. A tree is a <em>group</em>: one component of the graph with the load. The owner of a vertex is
 * the shard in its low 12 bits. Owned by the worker's thread.
 *
 * <p>The row of a root has its group's totals. Any other row has its parent and, during a {@link MergeRound}, the
 * differences that its root has yet to receive.
 */
final class GroupForest {
    /** Above every label, and every vertex of the level 1 labeling. */
    private static final long LOAD_COMPONENT_FLAG = 1L << 43;

    private static final long ABSORBED = -1;

    private final GroupTable table;
    private final int heavyThreshold;

    /** For a live label, what its group has counted for it. The size is ABSORBED once the label is no longer live. */
    private final LongArray countedSizes;

    private final LongArray countedBans;

    /** For a root, the survivor that the staged links of its group lead to. */
    private final LongArray stagedSurvivors;

    private final LongSet heavyLabels = new LongLinkedOpenHashSet();
    private long rootCount;
    private long liveLabelCount;

    GroupForest(Worker worker, int heavyThreshold) {
        this.heavyThreshold = heavyThreshold;
        table = new GroupTable(worker);
        countedSizes = new LongArray(worker.getMemory());
        countedBans = new LongArray(worker.getMemory());
        stagedSurvivors = new LongArray(worker.getMemory());
    }

    static long toVertex(long loadComponent) {
        return loadComponent | LOAD_COMPONENT_FLAG;
    }

    GroupTable getTable() {
        return table;
    }

    /** Adds vertex as a group of its own unless it is present, and returns its row. */
    int addVertex(long vertex) {
        int rowCount = table.getRowCount();
        int row = table.addRow(vertex);
        if (row == rowCount) {
            table.updateTotals(row, totals -> totals.root = vertex);
            rootCount++;
        }
        return row;
    }

    long getParent(int row) {
        return table.getTotals(row).root;
    }

    boolean isRoot(int row) {
        return getParent(row) == table.getVertex(row);
    }

    boolean isLiveLabel(int row) {
        return table.getVertex(row) < LOAD_COMPONENT_FLAG && countedSizes.get(row) != ABSORBED;
    }

    /** Returns NONE for a row that is no root, or whose group has staged nothing. */
    long getStagedSurvivor(int row) {
        return stagedSurvivors.get(row);
    }

    /** Gives a load component the label of its hidden nodes. */
    void setReservedLabel(int row, long label) {
        table.updateTotals(row, totals -> totals.offerSurvivor(label, 0));
        stagedSurvivors.set(row, label);
    }

    /** Replaces what the group has counted for a live label. */
    void updateSummary(int row, Summary summary) {
        long label = table.getVertex(row);
        table.updateTotals(row, totals -> {
            totals.offerSurvivor(label, summary.size());
            totals.addShards(summary.shards());
        });
        liveLabelCount += countedSizes.get(row) == 0 ? 1 : 0;
        replaceCounts(row, summary.size(), summary.bannedCount());
        if (summary.size() >= heavyThreshold) {
            heavyLabels.add(label);
        }
    }

    /** Stops counting a live label. The caller connects it to the label that has absorbed it. */
    void markAbsorbed(int row) {
        replaceCounts(row, 0, 0);
        countedSizes.set(row, ABSORBED);
        heavyLabels.remove(table.getVertex(row));
        liveLabelCount--;
    }

    /** Ends a round for row, given the totals of its merged group. */
    void assignGroup(int row, GroupTotals group) {
        boolean isNewRoot = group.root == table.getVertex(row);
        rootCount += (isNewRoot ? 1 : 0) - (isRoot(row) ? 1 : 0);
        GroupTotals parentOnly = table.createTotals();
        parentOnly.root = group.root;
        table.setTotals(row, isNewRoot ? group : parentOnly);
        stagedSurvivors.set(row, isNewRoot ? group.survivor : Labels.NONE);
    }

    /** Returns this worker's live labels that are heavy. */
    long[] listHeavyLabels() {
        return heavyLabels.toLongArray();
    }

    /** Returns this worker's share of the change in the cluster's number of components. */
    long getComponentCountChange() {
        return rootCount - liveLabelCount;
    }

    private void replaceCounts(int row, long size, long bannedCount) {
        table.updateTotals(row, totals -> {
            totals.size += size - countedSizes.get(row);
            totals.bannedCount += bannedCount - countedBans.get(row);
        });
        countedSizes.set(row, size);
        countedBans.set(row, bannedCount);
    }
}
