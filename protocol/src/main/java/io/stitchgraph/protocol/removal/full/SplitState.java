package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Labels;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import io.stitchgraph.protocol.restitch.KeyDictionary;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import io.stitchgraph.storage.edge.PreviewCursor;
import io.stitchgraph.storage.edge.RemovalPreview;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of what a removal does to the labels of one version. Owned by the worker's thread.
 *
 * <p>A node is <em>attached</em> and keeps its live label, or it is removed, or it is moved to a <em>unit</em>, which gets a reserved
 * label. A <em>vertex</em> is a unit or a live label. A link joins a vertex to another, on each shard where it has moved nodes, so that
 * shard finds the end of the chain by itself. Each vertex that has no link is exactly one component of the graph without the matching
 * edges, or is empty. Its home has its <em>row</em>, unless it is a live label that the removal does not change.
 *
 * <p>The state lists its changes for the {@link SplitWriter}.
 */
final class SplitState {
    static final long ATTACHED = 0;
    static final long REMOVED = 1;

    /** Above every label. Below it a unit has its home shard and its index there, like any of {@link Vertices}. */
    private static final long UNIT_FLAG = 1L << 44;

    // A key's state has these flags, and above them its assignment.
    private static final int HAS_SURVIVING_EDGE = 1;
    private static final int HAS_MATCHING_EDGE = 2;
    private static final int IS_LISTED = 4;
    private static final int FLAG_BITS = 3;

    /** The live size of a row whose vertex has a link, or has been absorbed. */
    private static final long RETIRED = -1;

    final KeyDictionary keys;
    final GroupTable rows;

    // What has changed, in order, with repeats.
    final LongArray changedKeys;
    final LongArray changedRows;

    /**
     * The assignment of each of changedKeys at that time. A shard stays in a row after its node has left, and so needs the record that
     * makes it a member, even if a later one replaces it.
     */
    final LongArray changedAssignments;

    /** The vertices that have a link on this shard, in order. */
    final LongDictionary linkedVertices;

    private final int shardId;
    private final int heavyThreshold;
    private final boolean removesIsolatedNodes;
    private final LongArray keyStates;
    private final LongArray linkTargets;

    /** For each row, the size of its label without the removal, which is 0 for a unit. */
    private final LongArray liveSizes;

    private final LongArray releasedUnits;
    private final IntSet heavyRows = new IntLinkedOpenHashSet();
    private final long[] edgeCounts;
    private int connectedKeyCount;
    private int unitCount;
    private int releasedUnitCount;
    private long removedNodeCount;
    private long componentCountChange;

    SplitState(Worker worker, KeyDictionary keys, RemovalSet removals, int heavyThreshold) {
        this.keys = keys;
        this.heavyThreshold = heavyThreshold;
        shardId = worker.getShardId();
        removesIsolatedNodes = removals.removesIsolatedNodes();
        rows = new GroupTable(worker);
        changedKeys = new LongArray(worker.getMemory());
        changedAssignments = new LongArray(worker.getMemory());
        changedRows = new LongArray(worker.getMemory());
        linkedVertices = new LongDictionary(worker.getMemory());
        keyStates = new LongArray(worker.getMemory());
        linkTargets = new LongArray(worker.getMemory());
        liveSizes = new LongArray(worker.getMemory());
        releasedUnits = new LongArray(worker.getMemory());
        edgeCounts = new long[removals.rules().size()];
    }

    static boolean isUnit(long vertex) {
        return (vertex & UNIT_FLAG) != 0;
    }

    /** States that each key so far has a surviving edge. */
    void markKeysConnected() {
        connectedKeyCount = keys.getCount();
    }

    void markListed(byte[] key) {
        addFlag(keys.addKey(key, 0, key.length), IS_LISTED);
    }

    void markEdge(int keyIndex, boolean isMatch) {
        addFlag(keyIndex, isMatch ? HAS_MATCHING_EDGE : HAS_SURVIVING_EDGE);
    }

    /** Returns whether the key has been marked as an end of a matching edge. */
    boolean hasMatchingEdge(byte[] array, int offset, int length) {
        int keyIndex = keys.findKey(array, offset, length);
        return keyIndex != KeyDictionary.ABSENT && (keyStates.get(keyIndex) & HAS_MATCHING_EDGE) != 0;
    }

    /** Counts the edge of cursor for the rule that takes it now, and no longer for the one that did before. */
    void countEdge(PreviewCursor cursor) {
        if (cursor.getMatch() != RemovalPreview.NO_MATCH) {
            edgeCounts[cursor.getMatch()]++;
        }
        if (cursor.getEarlierMatch() != RemovalPreview.NO_MATCH) {
            edgeCounts[cursor.getEarlierMatch()]--;
        }
    }

    /** Returns whether the removal takes an existing node. */
    boolean isRemovable(int keyIndex, boolean isBanned) {
        long state = keyStates.get(keyIndex);
        boolean isIsolated = keyIndex >= connectedKeyCount
                && (state & (HAS_SURVIVING_EDGE | HAS_MATCHING_EDGE)) == HAS_MATCHING_EDGE;
        return (state & IS_LISTED) != 0 || (removesIsolatedNodes && isIsolated && !isBanned);
    }

    /** Returns {@link #ATTACHED}, {@link #REMOVED} or a unit. */
    long getAssignment(int keyIndex) {
        return keyStates.get(keyIndex) >>> FLAG_BITS;
    }

    /** assignment is {@link #REMOVED} or a unit. */
    void assignKey(int keyIndex, long assignment) {
        removedNodeCount += (assignment == REMOVED ? 1 : 0) - (getAssignment(keyIndex) == REMOVED ? 1 : 0);
        keyStates.set(keyIndex, assignment << FLAG_BITS | (keyStates.get(keyIndex) & ((1 << FLAG_BITS) - 1)));
        changedKeys.append(keyIndex);
        changedAssignments.append(assignment);
    }

    /** Returns an unused unit whose home is this shard. The caller must move a node of this shard to it, or release it. */
    long createUnit() {
        return releasedUnitCount > 0 ? releasedUnits.get(--releasedUnitCount) : getUnit(unitCount++);
    }

    long getUnit(int unitIndex) {
        return UNIT_FLAG | Vertices.createVertex(shardId, unitIndex);
    }

    void releaseUnit(long unit) {
        releasedUnits.set(releasedUnitCount++, unit);
    }

    int getUnitCount() {
        return unitCount;
    }

    void addLink(long vertex, long target) {
        linkTargets.set(linkedVertices.addKey(vertex), target);
        retireRow(vertex);
    }

    long getLinkTarget(int linkIndex) {
        return linkTargets.get(linkIndex);
    }

    /** Returns the end of the chain of links from a unit that has a node on this shard. */
    long followLinks(long unit) {
        long vertex = unit;
        for (int index = linkedVertices.findKey(vertex);
                index != LongDictionary.ABSENT;
                index = linkedVertices.findKey(vertex)) {
            vertex = linkTargets.get(index);
        }
        return vertex;
    }

    /** Returns a copy of the row of vertex, or null if it has none. Its shards are those on which it has moved nodes. */
    @Nullable
    GroupTotals findTotals(long vertex) {
        int row = rows.findRow(vertex);
        return row == GroupTable.ABSENT ? null : rows.getTotals(row);
    }

    /** Replaces the row of a vertex whose home is this shard. */
    void putRow(long vertex, GroupTotals totals, long liveSize) {
        retireRow(vertex);
        int row = rows.addRow(vertex);
        totals.survivor = Labels.NONE;
        totals.survivorSize = 0;
        rows.setTotals(row, totals);
        liveSizes.set(row, liveSize);
        componentCountChange += countAddedComponents(row);
        if (Math.max(liveSize, totals.size) >= heavyThreshold) {
            heavyRows.add(row);
        }
        changedRows.append(row);
    }

    /** Stops counting the row of vertex, if it has one. */
    void retireRow(long vertex) {
        int row = rows.findRow(vertex);
        if (row != GroupTable.ABSENT && !isRetired(row)) {
            componentCountChange -= countAddedComponents(row);
            liveSizes.set(row, RETIRED);
            heavyRows.remove(row);
        }
    }

    boolean isRetired(int row) {
        return liveSizes.get(row) == RETIRED;
    }

    /** Returns the rows that are heavy with the removal or without it. */
    IntStream streamHeavyRows() {
        return heavyRows.intStream();
    }

    long[] getEdgeCounts() {
        return edgeCounts;
    }

    long getRemovedNodeCount() {
        return removedNodeCount;
    }

    long getComponentCountChange() {
        return componentCountChange;
    }

    private int countAddedComponents(int row) {
        return (rows.getTotals(row).size > 0 ? 1 : 0) - (isUnit(rows.getVertex(row)) ? 0 : 1);
    }

    private void addFlag(int keyIndex, int flag) {
        keyStates.set(keyIndex, keyStates.get(keyIndex) | flag);
    }
}
