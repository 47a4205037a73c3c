package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.IndexExchange;
import io.stitchgraph.protocol.job.JobException;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.restitch.VertexLookup;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import io.stitchgraph.protocol.staging.LiveSummaries;
import io.stitchgraph.storage.edge.PreviewCursor;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Advances the {@link SplitState} from one version to a later one. Each worker collects what those versions did to its keys and to the
 * labels whose home it is, in terms of the vertices of the earlier version, and sends that to the {@link LabelGroups} at the home of the
 * label that they now belong to. A new node is a vertex of its own. The work follows the changes. Owned by the worker's thread.
 */
final class CatchUpRound implements EdgeExchange.Receiver {
    private final Worker worker;
    private final ReplicaReader replica;
    private final LiveSummaries summaries;
    private final SplitState state;
    private final long oldVersion;
    private final long version;
    private final DeltaBatch batch;
    private final LabelGroups groups;

    /** The indexes of the keys that are new, have a new edge or have changed their ban. Each has a position in the next arrays. */
    private final LongDictionary keyIndexes;

    /** The label at oldVersion times 2, plus 1 if the node was banned. */
    private final LongArray oldStates;

    private final LongArray liveLabels;
    private final LongArray vertices;
    private final LongArray nodeChanges;

    // For each surviving edge that ends at this shard.
    private final LongArray sources;
    private final LongArray targetPositions;

    // For each label with its home here that was absorbed. Its summary at oldVersion has the same row.
    private final GroupTable absorbedLabels;
    private final LongArray absorbingLabels;

    /** The number of labels whose own vertex has lost a node of this shard. It is absent before cluster version 7. */
    private final long[] emptiedLabelCounts;

    /** @param canEmptyVertices whether all workers run release 0.7.0 or later */
    CatchUpRound(
            Worker worker,
            ReplicaReader replica,
            LiveSummaries summaries,
            SplitState state,
            long oldVersion,
            long version,
            boolean canEmptyVertices) {
        emptiedLabelCounts = new long[canEmptyVertices ? 1 : 0];
        this.worker = worker;
        this.replica = replica;
        this.summaries = summaries;
        this.state = state;
        this.oldVersion = oldVersion;
        this.version = version;
        batch = new DeltaBatch(worker.getWorkerCount());
        groups = new LabelGroups(worker, state);
        keyIndexes = new LongDictionary(worker.getMemory());
        oldStates = new LongArray(worker.getMemory());
        liveLabels = new LongArray(worker.getMemory());
        vertices = new LongArray(worker.getMemory());
        nodeChanges = new LongArray(worker.getMemory());
        sources = new LongArray(worker.getMemory());
        targetPositions = new LongArray(worker.getMemory());
        absorbedLabels = new GroupTable(worker);
        absorbingLabels = new LongArray(worker.getMemory());
    }

    /** Runs on all workers together. cursor has the edges that were written between the two versions. */
    void runRound(Partitioner partitioner, PreviewCursor cursor, Runnable next) {
        Runnable resolveGroups = () -> groups.formGroups(() ->
                new GroupMoves(worker, replica, state, groups, oldVersion).moveNodes(() -> groups.publishGroups(next)));
        Consumer<long[][]> addLabels = counts -> groups.addLiveLabels(summaries, oldVersion, () -> {
            if (canEmptyVertices() && Worker.sumValues(counts, 0) > 0) {
                new RemainingPartSearch(worker, replica, state, groups, oldVersion).addRemainingParts(resolveGroups);
            } else {
                resolveGroups.run();
            }
        });
        Runnable sendChanges = () -> VertexLookup.replaceVertices(
                worker,
                sources,
                sources.getLength(),
                vertices::get,
                () -> worker.runExchange(new Changes(), emptiedLabelCounts, addLabels));
        replica.readDeltas(
                oldVersion,
                version,
                batch,
                this::scanRecord,
                () -> worker.runExchange(
                        new EdgeExchange(worker.getShardId(), partitioner, state, cursor, this),
                        () -> findNodes(() -> readAbsorbedLabels(sendChanges))));
    }

    @Override
    public int addKey(int keyIndex) {
        return keyIndexes.addKey(keyIndex);
    }

    @Override
    public void addSurvivingEdge(long source, int target) {
        sources.append(source);
        targetPositions.append(target);
    }

    private boolean canEmptyVertices() {
        return emptiedLabelCounts.length > 0;
    }

    private void scanRecord(byte[] deltas, int index) {
        int kind = batch.kinds[index];
        if (kind == DeltaWriter.NODE || kind == DeltaBatch.BAN_CHANGE) {
            addKey(state.keys.addKey(deltas, batch.offsets[index], batch.lengths[index]));
        } else if (kind == DeltaWriter.LINK && Labels.getHomeShard(batch.values[index]) == worker.getShardId()) {
            absorbedLabels.addRow(batch.values[index]);
        }
    }

    private void findNodes(Runnable next) {
        IntUnaryOperator getKeyIndex = position -> (int) keyIndexes.getKey(position);
        replica.findNodes(
                state.keys,
                keyIndexes.getCount(),
                getKeyIndex,
                oldVersion,
                (_, label, isBanned) -> oldStates.append(label << 1 | (isBanned ? 1 : 0)),
                () -> replica.findNodes(state.keys, keyIndexes.getCount(), getKeyIndex, version, this::addNode, next));
    }

    /** Called for each position in order. */
    private void addNode(int keyIndex, long liveLabel, boolean isBanned) {
        long oldState = oldStates.get(liveLabels.getLength());
        long oldLabel = oldState >>> 1;
        long assignment = state.getAssignment(keyIndex);
        boolean wasKept = oldLabel != Labels.NONE && assignment != SplitState.REMOVED;
        boolean wasBanned = wasKept && (oldState & 1) != 0;
        boolean isKept = !state.isRemovable(keyIndex, isBanned);
        if (liveLabel == Labels.NONE) {
            throw new IllegalStateException("a key of an edge or a delta has no node at version=" + version);
        } else if (wasBanned && !isKept && !canEmptyVertices()) {
            throw new JobException(JobFailure.Cause.UNAVAILABLE, "an isolated node was unbanned during the removal");
        }
        long vertex = Labels.NONE;
        if (wasKept) {
            vertex = assignment == SplitState.ATTACHED ? oldLabel : state.followLinks(assignment);
        } else if (isKept) {
            vertex = assignment == SplitState.ATTACHED
                    ? LabelGroups.createNodeVertex(worker.getShardId(), keyIndex)
                    : reviveNode(keyIndex);
        }
        if (!isKept && assignment != SplitState.REMOVED) {
            state.assignKey(keyIndex, SplitState.REMOVED);
        }
        liveLabels.append(liveLabel);
        vertices.append(vertex);
        var change = new LabelGroups.NodeChange(
                oldLabel == Labels.NONE ? 1 : 0,
                (isKept ? 1 : 0) - (wasKept ? 1 : 0),
                (isKept && isBanned ? 1 : 0) - (wasBanned ? 1 : 0));
        nodeChanges.append(change.pack());
        if (change.isEmptyingLabel(vertex)) {
            if (!canEmptyVertices()) {
                throw new JobException(JobFailure.Cause.UNAVAILABLE, "a kept node became isolated during the removal");
            }
            emptiedLabelCounts[0]++;
        }
    }

    /** An isolated node has gained an edge or a ban. Only a move replaces its removal in the stage. */
    private long reviveNode(int keyIndex) {
        long unit = state.createUnit();
        GroupTotals totals = state.rows.createTotals();
        totals.addShard(worker.getShardId());
        state.putRow(unit, totals, 0);
        state.assignKey(keyIndex, unit);
        return unit;
    }

    private void readAbsorbedLabels(Runnable next) {
        summaries.readSummaries(
                absorbedLabels.getRowCount(),
                absorbedLabels::getVertex,
                oldVersion,
                (row, summary) ->
                        absorbedLabels.setTotals(row, LabelGroups.toTotals(absorbedLabels, summary.orElse(null))),
                () -> replica.readLabels(
                        absorbedLabels.getRowCount(),
                        absorbedLabels::getVertex,
                        version,
                        (index, label) -> index.findLiveLabel(label, version),
                        absorbingLabels::set,
                        next));
    }

    /** Sends the changes of nodes, then the absorbed labels, and then the edges that connect two vertices for the first time here. */
    private final class Changes extends IndexExchange {
        private final LocalForest sentPairs = new LocalForest(worker.getMemory());

        Changes() {
            super(0, vertices.getLength() + absorbedLabels.getRowCount() + sources.getLength());
        }

        @Override
        protected void writeRecords(int index, Outbox outbox) {
            int row = index - vertices.getLength();
            int edgeIndex = row - absorbedLabels.getRowCount();
            if (row < 0) {
                LabelGroups.writeNodeChange(
                        outbox, liveLabels.get(index), vertices.get(index), (int) nodeChanges.get(index));
            } else if (edgeIndex < 0) {
                groups.writeAbsorbedLabel(
                        outbox, absorbingLabels.get(row), absorbedLabels.getVertex(row), absorbedLabels.getTotals(row));
            } else {
                int position = (int) targetPositions.get(edgeIndex);
                long source = sources.get(edgeIndex);
                long target = vertices.get(position);
                if (source != target && sentPairs.connectIndexes(sentPairs.addId(source), sentPairs.addId(target))) {
                    LabelGroups.writePair(outbox, liveLabels.get(position), source, target);
                }
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            groups.addRecord(record);
        }
    }
}
