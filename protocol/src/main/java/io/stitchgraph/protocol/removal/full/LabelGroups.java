package io.stitchgraph.protocol.removal.full;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.IndexExchange;
import io.stitchgraph.protocol.job.JobException;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import io.stitchgraph.protocol.staging.LiveSummaries;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link CatchUpRound} at the home of live labels. It connects the vertices that the round has changed into
 * <em>groups</em>, each of which lies within one label. The group of the label's own vertex keeps the label, or the largest group if that
 * vertex is empty. Every other group becomes one unit. The senders drop the edges that they know to be redundant, so the giant's home gets
 * about as many records as the root got merges. Owned by the worker's thread.
 */
final class LabelGroups {
    /** Marks the vertex of a new node. Above every label and unit. */
    private static final long NODE_FLAG = 1L << 45;

    private static final int NODE_CHANGE = 0;
    private static final int ABSORBED_LABEL = 1;
    private static final int PAIR = 2;

    /** What one node adds to the size of its live label, and to the totals of its vertex. Each is from -1 to 1. */
    record NodeChange(int liveSize, int size, int bannedCount) {
        private static final int NONE = new NodeChange(0, 0, 0).pack();

        int pack() {
            return (liveSize + 1) << 4 | (size + 1) << 2 | (bannedCount + 1);
        }

        /** Only an isolated node leaves its vertex, of which it is the only node. */
        boolean isEmptyingLabel(long vertex) {
            return size < 0 && !SplitState.isUnit(vertex);
        }

        static NodeChange unpack(int bits) {
            return new NodeChange((bits >> 4) - 1, (bits >> 2 & 3) - 1, (bits & 3) - 1);
        }
    }

    private final Worker worker;
    private final SplitState state;

    // By the row of a vertex, which is also its index in forest.
    private final GroupTable vertices;
    private final LocalForest forest;
    private final LongArray labelRows;

    /** The summaries of the absorbed labels at the earlier version. */
    private final GroupTable oldSummaries;

    /** By the root's row in vertices. The survivor is the group's largest unit. */
    private final GroupTable groups;

    // By the row of a live label. A keeper is the row of a group plus 1, or 0 if there is none.
    private final LongDictionary labels;
    private final LongArray liveSizes;
    private final LongArray keepers;

    /** By the row of a live label: the shards of its empty vertices, each of which has a link to it, or is the label itself. */
    private final GroupTable emptyVertices;

    /** The labels whose only node was isolated, and has been unbanned. */
    private final LongDictionary emptiedLabels;

    LabelGroups(Worker worker, SplitState state) {
        this.worker = worker;
        this.state = state;
        vertices = new GroupTable(worker);
        forest = new LocalForest(worker.getMemory());
        labelRows = new LongArray(worker.getMemory());
        oldSummaries = new GroupTable(worker);
        groups = new GroupTable(worker);
        labels = new LongDictionary(worker.getMemory());
        liveSizes = new LongArray(worker.getMemory());
        keepers = new LongArray(worker.getMemory());
        emptyVertices = new GroupTable(worker);
        emptiedLabels = new LongDictionary(worker.getMemory());
    }

    static long createNodeVertex(int shardId, int keyIndex) {
        return NODE_FLAG | Vertices.createVertex(shardId, keyIndex);
    }

    static boolean isNode(long vertex) {
        return (vertex & NODE_FLAG) != 0;
    }

    /** Returns empty totals for a label that did not exist. */
    static GroupTotals toTotals(GroupTable table, @Nullable Summary summary) {
        GroupTotals totals = table.createTotals();
        if (summary != null) {
            totals.size = summary.size();
            totals.bannedCount = summary.bannedCount();
            totals.addShards(summary.shards());
        }
        return totals;
    }

    /** vertex is NONE for a node that neither was nor is kept. */
    static void writeNodeChange(Outbox outbox, long liveLabel, long vertex, int packedChange) {
        if (packedChange != NodeChange.NONE) {
            beginRecord(outbox, liveLabel, NODE_CHANGE).writeVarint(vertex).writeVarint(packedChange);
        }
    }

    static void writePair(Outbox outbox, long liveLabel, long firstVertex, long secondVertex) {
        beginRecord(outbox, liveLabel, PAIR).writeVarint(firstVertex).writeVarint(secondVertex);
    }

    /** Hands the row of a label whose home is this shard over to the home of liveLabel. */
    void writeAbsorbedLabel(Outbox outbox, long liveLabel, long label, GroupTotals oldSummary) {
        if (oldSummary.size > 0) {
            ByteWriter writer = beginRecord(outbox, liveLabel, ABSORBED_LABEL).writeVarint(label);
            oldSummary.encode(writer);
            getOldTotals(label, oldSummary).encode(writer);
            state.retireRow(label);
        }
    }

    /** Consumes one record of the methods above. */
    void addRecord(ByteReader record) {
        int labelRow = labels.addKey(record.readVarint());
        int kind = record.readVarintBelow(PAIR + 1);
        long vertex = record.readVarint();
        if (kind == PAIR) {
            forest.connectIndexes(addVertex(vertex, labelRow), addVertex(record.readVarint(), labelRow));
        } else if (kind == ABSORBED_LABEL) {
            GroupTotals oldSummary = vertices.createTotals().decodeFrom(record);
            addLabel(vertex, labelRow, oldSummary, vertices.createTotals().decodeFrom(record));
        } else {
            NodeChange change = NodeChange.unpack(record.readVarint32());
            liveSizes.addValue(labelRow, change.liveSize());
            if (change.isEmptyingLabel(vertex)) {
                emptiedLabels.addKey(vertex);
            }
            if (vertex != Labels.NONE) {
                vertices.updateTotals(addVertex(vertex, labelRow), totals -> {
                    totals.size += change.size();
                    totals.bannedCount += change.bannedCount();
                });
            }
        }
    }

    /** Adds the vertex of each live label that a record has named. */
    void addLiveLabels(LiveSummaries summaries, long oldVersion, Runnable next) {
        summaries.readSummaries(
                labels.getCount(),
                labels::getKey,
                oldVersion,
                (labelRow, summary) -> {
                    long label = labels.getKey(labelRow);
                    GroupTotals oldSummary = toTotals(vertices, summary.orElse(null));
                    addLabel(label, labelRow, oldSummary, getOldTotals(label, oldSummary));
                },
                next);
    }

    /** Runs on all workers together, after {@link #addLiveLabels} and the last record. */
    void formGroups(Runnable next) {
        worker.runExchange(
                new UnitLookup(),
                () -> worker.forEachIndex(
                        getVertexCount(),
                        this::addToGroup,
                        () -> worker.forEachIndex(getVertexCount(), this::offerKeeper, next)));
    }

    boolean isEmptiedLabel(int row) {
        return emptiedLabels.findKey(getVertex(row)) != LongDictionary.ABSENT;
    }

    long getLiveLabel(int row) {
        return labels.getKey((int) labelRows.get(row));
    }

    int getVertexCount() {
        return vertices.getRowCount();
    }

    long getVertex(int row) {
        return vertices.getVertex(row);
    }

    /** Returns the row of the vertex's group if that must become a unit, and otherwise ABSENT. */
    int findDetachedGroup(int row) {
        int groupRow = groups.findRow(forest.findRoot(row));
        return groupRow + 1 == keepers.get((int) labelRows.get(row)) ? GroupTable.ABSENT : groupRow;
    }

    /** Returns the unit of a group, or NONE if it has none yet. */
    long findUnit(int groupRow) {
        return groups.getTotals(groupRow).survivor;
    }

    /** Calls action for each shard that may have attached nodes of an absorbed label. */
    void forEachMemberShard(long label, IntConsumer action) {
        oldSummaries.getTotals(oldSummaries.findRow(label)).forEachShard(action);
    }

    /** Records that shardId moves nodes to a group, and returns the group's unit. That is offeredUnit if it had none. */
    long addMovedNodes(int groupRow, int shardId, long offeredUnit) {
        groups.updateTotals(groupRow, totals -> {
            totals.addShard(shardId);
            totals.survivor = totals.survivor == Labels.NONE ? offeredUnit : totals.survivor;
        });
        return findUnit(groupRow);
    }

    /** Runs on all workers together, after the moves. Sends the links, and updates the rows. */
    void publishGroups(Runnable next) {
        worker.forEachIndex(labels.getCount(), this::updateLabelRow, () -> worker.runExchange(new Publication(), next));
    }

    private static ByteWriter beginRecord(Outbox outbox, long liveLabel, int kind) {
        return outbox.beginRecord(Labels.getHomeShard(liveLabel))
                .writeVarint(liveLabel)
                .writeVarint(kind);
    }

    private GroupTotals getOldTotals(long label, GroupTotals oldSummary) {
        GroupTotals totals = state.findTotals(label);
        if (totals == null) {
            totals = vertices.createTotals();
            totals.size = oldSummary.size;
            totals.bannedCount = oldSummary.bannedCount;
        }
        return totals;
    }

    private int addVertex(long vertex, int labelRow) {
        int row = vertices.addRow(vertex);
        forest.addId(vertex);
        labelRows.set(row, labelRow);
        return row;
    }

    private void addLabel(long label, int labelRow, GroupTotals oldSummary, GroupTotals oldTotals) {
        liveSizes.addValue(labelRow, oldSummary.size);
        oldSummaries.setTotals(oldSummaries.addRow(label), oldSummary);
        vertices.updateTotals(addVertex(label, labelRow), totals -> totals.addTotals(oldTotals));
    }

    /** An empty vertex has no surviving edge, and belongs to no group. */
    private void addToGroup(int row) {
        GroupTotals totals = vertices.getTotals(row);
        if (totals.size > 0) {
            totals.offerSurvivor(SplitState.isUnit(getVertex(row)) ? getVertex(row) : Labels.NONE, totals.size);
            groups.updateTotals(groups.addRow(forest.findRoot(row)), group -> group.addTotals(totals));
        } else if (totals.hasShards()) {
            emptyVertices.updateTotals(emptyVertices.addRow(labelRows.get(row)), empty -> empty.addTotals(totals));
        }
    }

    private void offerKeeper(int row) {
        int labelRow = (int) labelRows.get(row);
        int ownGroupRow = groups.findRow(forest.findRoot(vertices.findRow(labels.getKey(labelRow))));
        int groupRow = ownGroupRow != GroupTable.ABSENT ? ownGroupRow : groups.findRow(forest.findRoot(row));
        int keeperRow = (int) keepers.get(labelRow) - 1;
        if (groupRow != GroupTable.ABSENT
                && groupRow != keeperRow
                && (keeperRow < 0 || groups.getTotals(groupRow).size > groups.getTotals(keeperRow).size)) {
            keepers.set(labelRow, groupRow + 1);
        }
    }

    private void updateLabelRow(int labelRow) {
        long label = labels.getKey(labelRow);
        int keeperRow = (int) keepers.get(labelRow) - 1;
        GroupTotals totals = keeperRow < 0 ? groups.createTotals() : groups.getTotals(keeperRow);
        int emptyRow = emptyVertices.findRow(labelRow);
        if (emptyRow != GroupTable.ABSENT) {
            // If the label is absorbed later, the chain of links on those shards must continue.
            totals.addTotals(emptyVertices.getTotals(emptyRow));
        }
        if (totals.size != liveSizes.get(labelRow) || totals.hasShards() || state.findTotals(label) != null) {
            state.putRow(label, totals, liveSizes.get(labelRow));
        }
    }

    /** Adds the rows of the units. */
    private final class UnitLookup extends IndexExchange {
        UnitLookup() {
            super(0, getVertexCount());
        }

        @Override
        protected void writeRecords(int row, Outbox outbox) {
            if (SplitState.isUnit(getVertex(row))) {
                outbox.beginRequest(Vertices.getOwner(getVertex(row)), row).writeVarint(getVertex(row));
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            requireNonNull(state.findTotals(record.readVarint())).encode(reply);
        }

        @Override
        public void handleReply(IntList tags, ByteReader reply) {
            tags.forEach((int row) -> vertices.updateTotals(
                    row, totals -> totals.addTotals(vertices.createTotals().decodeFrom(reply))));
        }
    }

    /** A record is a vertex and then either the target of its link, or NONE and the totals of a unit. */
    private final class Publication extends IndexExchange {
        Publication() {
            super(0, getVertexCount());
        }

        @Override
        protected void writeRecords(int row, Outbox outbox) {
            int groupRow = findDetachedGroup(row);
            long vertex = getVertex(row);
            long target = groupRow == GroupTable.ABSENT ? getLiveLabel(row) : findUnit(groupRow);
            if (target == Labels.NONE) {
                // A worker of release 0.6.0 moves only attached nodes.
                throw new JobException(
                        JobFailure.Cause.UNAVAILABLE, "a label without attached nodes was absorbed during the removal");
            }
            if (vertex != target) {
                vertices.getTotals(row)
                        .forEachShard(shardId ->
                                outbox.beginRecord(shardId).writeVarint(vertex).writeVarint(target));
            }
            if (groupRow != GroupTable.ABSENT && forest.findRoot(row) == row) {
                groups.getTotals(groupRow)
                        .encode(outbox.beginRecord(Vertices.getOwner(target))
                                .writeVarint(target)
                                .writeVarint(Labels.NONE));
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            long vertex = record.readVarint();
            long target = record.readVarint();
            if (target == Labels.NONE) {
                state.putRow(vertex, vertices.createTotals().decodeFrom(record), 0);
            } else {
                state.addLink(vertex, target);
            }
        }
    }
}
