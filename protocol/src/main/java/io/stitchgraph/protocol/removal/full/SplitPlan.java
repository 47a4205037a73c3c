package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.IndexExchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.GraphLabeler;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.restitch.VertexLookup;
import io.stitchgraph.protocol.restitch.VertexSums;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/**
 * Fills the {@link SplitState} for the first version, once the surviving edges are labeled and the keys include the ends of the matching
 * ones. Each computed component lies within one live label. The largest keeps that label, and each other becomes a unit. Owned by the
 * worker's thread.
 */
final class SplitPlan {

    /** The share of the time at which all keys have been looked up. */
    private static final double LOOKUP_END = 0.6;

    private final Worker worker;
    private final ReplicaReader replica;
    private final GraphLabeler labeler;
    private final SplitState state;
    private final int keyCount;

    // By key index. A node's state is its label times 2, plus 1 if it is banned. The counts are those of a component's
    // root.
    private final LongArray nodeStates;
    private final LongArray sizes;
    private final LongArray bannedCounts;

    // By the home index of a label: its size, and its largest component.
    private final LongArray liveSizes;
    private final LongArray keeperRoots;
    private final LongArray keeperSizes;
    private final LongArray keeperBannedCounts;

    /** The roots of the other components of the labels whose home is this shard. */
    private final LongArray detachedRoots;

    SplitPlan(Worker worker, ReplicaReader replica, GraphLabeler labeler, SplitState state) {
        this.worker = worker;
        this.replica = replica;
        this.labeler = labeler;
        this.state = state;
        keyCount = state.keys.getCount();
        nodeStates = new LongArray(worker.getMemory());
        sizes = new LongArray(worker.getMemory());
        bannedCounts = new LongArray(worker.getMemory());
        liveSizes = new LongArray(worker.getMemory());
        keeperRoots = new LongArray(worker.getMemory());
        keeperSizes = new LongArray(worker.getMemory());
        keeperBannedCounts = new LongArray(worker.getMemory());
        detachedRoots = new LongArray(worker.getMemory());
    }

    /** Runs on all workers together. onProgress receives a fraction from 0 to 1. */
    void planSplit(long version, DoubleConsumer onProgress, Runnable next) {
        replica.findNodes(
                state.keys,
                keyCount,
                keyIndex -> keyIndex,
                version,
                (keyIndex, label, isBanned) -> {
                    addNode(keyIndex, label, isBanned);
                    onProgress.accept(LOOKUP_END * keyIndex / keyCount);
                },
                () -> VertexSums.countItems(
                        worker,
                        keyCount,
                        this::findRoot,
                        this::isBanned,
                        (_, rootIndex, count, bannedCount) -> {
                            sizes.addValue(rootIndex, count);
                            bannedCounts.addValue(rootIndex, bannedCount);
                        },
                        () -> worker.runExchange(
                                new LabelClaims(),
                                () -> worker.forEachIndex(
                                        liveSizes.getLength(), this::addLabelRow, () -> moveNodes(next)))));
    }

    private void addNode(int keyIndex, long label, boolean isBanned) {
        nodeStates.set(keyIndex, label << 1 | (isBanned ? 1 : 0));
        if (label != Labels.NONE && state.isRemovable(keyIndex, isBanned)) {
            state.assignKey(keyIndex, SplitState.REMOVED);
        }
    }

    private long getLabel(int keyIndex) {
        return nodeStates.get(keyIndex) >>> 1;
    }

    private boolean isBanned(int keyIndex) {
        return (nodeStates.get(keyIndex) & 1) != 0;
    }

    /** A listed key may have no node. */
    private long findRoot(int keyIndex) {
        return getLabel(keyIndex) == Labels.NONE ? VertexLookup.SKIPPED : labeler.getComponent(keyIndex);
    }

    private void addLabelRow(int homeIndex) {
        if (keeperSizes.get(homeIndex) != liveSizes.get(homeIndex)) {
            GroupTotals totals = state.rows.createTotals();
            totals.size = keeperSizes.get(homeIndex);
            totals.bannedCount = keeperBannedCounts.get(homeIndex);
            state.putRow(Labels.createLabel(worker.getShardId(), homeIndex + 1), totals, liveSizes.get(homeIndex));
        }
    }

    /** A unit's home is the shard of its component's root. */
    private void moveNodes(Runnable next) {
        var rootUnits = new LongArray(worker.getMemory());
        var units = new LongArray(worker.getMemory());
        var detachRoots = new IndexExchange(0, detachedRoots.getLength()) {
            @Override
            protected void writeRecords(int index, Outbox outbox) {
                long root = detachedRoots.get(index);
                outbox.beginRecord(Vertices.getOwner(root)).writeVarint(Vertices.getIndex(root));
            }

            @Override
            protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
                rootUnits.set(record.readVarint32(), state.createUnit());
            }
        };
        worker.forEachIndex(
                keyCount,
                keyIndex -> units.set(keyIndex, findRoot(keyIndex)),
                () -> worker.runExchange(
                        detachRoots,
                        () -> VertexLookup.replaceVertices(
                                worker, units, keyCount, rootUnits::get, () -> sumUnits(units, next))));
    }

    private void sumUnits(LongArray units, Runnable next) {
        var sums = new GroupTable(worker);
        IntToLongFunction findUnit = keyIndex -> units.get(keyIndex) > 0 ? units.get(keyIndex) : VertexLookup.SKIPPED;
        VertexSums.Receiver addCounts = (senderId, unitIndex, count, bannedCount) ->
                sums.updateTotals(sums.addRow(state.getUnit(unitIndex)), totals -> {
                    totals.size += count;
                    totals.bannedCount += bannedCount;
                    totals.addShard(senderId);
                });
        IntConsumer moveNode = keyIndex -> {
            if (units.get(keyIndex) > 0) {
                state.assignKey(keyIndex, units.get(keyIndex));
            }
        };
        worker.forEachIndex(
                keyCount,
                moveNode,
                () -> VertexSums.countItems(
                        worker,
                        keyCount,
                        findUnit,
                        this::isBanned,
                        addCounts,
                        () -> worker.forEachIndex(
                                sums.getRowCount(),
                                row -> state.putRow(sums.getVertex(row), sums.getTotals(row), 0),
                                next)));
    }

    /** Each root claims its label at the label's home. A removed node is a root, which only adds to the label's size. */
    private final class LabelClaims extends IndexExchange {
        LabelClaims() {
            super(0, sizes.getLength());
        }

        @Override
        protected void writeRecords(int rootIndex, Outbox outbox) {
            if (sizes.get(rootIndex) > 0) {
                long label = getLabel(rootIndex);
                outbox.beginRecord(Labels.getHomeShard(label))
                        .writeVarint(Labels.getHomeIndex(label))
                        .writeVarint(rootIndex)
                        .writeVarint(sizes.get(rootIndex))
                        .writeVarint(bannedCounts.get(rootIndex))
                        .writeBoolean(state.getAssignment(rootIndex) == SplitState.REMOVED);
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            int homeIndex = record.readVarint32();
            long root = Vertices.createVertex(senderId, record.readVarint32());
            long size = record.readVarint();
            long bannedCount = record.readVarint();
            liveSizes.addValue(homeIndex, size);
            if (record.readBoolean()) {
                return;
            }
            if (size <= keeperSizes.get(homeIndex)) {
                detachedRoots.append(root);
                return;
            }
            if (keeperSizes.get(homeIndex) > 0) {
                detachedRoots.append(keeperRoots.get(homeIndex));
            }
            keeperRoots.set(homeIndex, root);
            keeperSizes.set(homeIndex, size);
            keeperBannedCounts.set(homeIndex, bannedCount);
        }
    }
}
