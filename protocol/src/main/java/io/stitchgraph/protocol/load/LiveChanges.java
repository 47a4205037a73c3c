package io.stitchgraph.protocol.load;

import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.GraphLabeler;
import io.stitchgraph.protocol.restitch.KeyDictionary;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.staging.GroupTable;

/**
 * Passes to a {@link MergeRound} what the versions since the last round have changed for the load. One shard's deltas
 * have all that its worker needs: its new keys, and the links and light summaries of the labels whose home it is. Owned
 * by the worker's thread.
 */
final class LiveChanges {
    private final ReplicaReader replica;
    private final GraphLabeler labeler;
    private final GroupForest forest;
    private final MergeRound round;
    private final DeltaBatch batch;
    private final LongArray voidKeyIndexes;
    private final LongArray absorbedLabels;

    LiveChanges(Worker worker, ReplicaReader replica, GraphLabeler labeler, GroupForest forest, MergeRound round) {
        this.replica = replica;
        this.labeler = labeler;
        this.forest = forest;
        this.round = round;
        batch = new DeltaBatch(worker.getWorkerCount());
        voidKeyIndexes = new LongArray(worker.getMemory());
        absorbedLabels = new LongArray(worker.getMemory());
    }

    /** Adds the changes in (afterVersion, version]. */
    void addChanges(long afterVersion, long version, Runnable next) {
        replica.readDeltas(afterVersion, version, batch, this::scanRecord, () -> {
            // The summary of a heavy label does not reach its home.
            for (long label : forest.listHeavyLabels()) {
                round.touchVertex(label);
            }
            connectVoidNodes(version, () -> connectAbsorbedLabels(version, next));
        });
    }

    /** Returns the number of hidden nodes whose keys have become live. */
    int getVoidNodeCount() {
        return voidKeyIndexes.getLength();
    }

    private void scanRecord(byte[] deltas, int index) {
        switch (batch.kinds[index]) {
            case DeltaWriter.NODE -> scanNode(deltas, batch.offsets[index], batch.lengths[index]);
            case DeltaWriter.LINK -> scanLink(batch.values[index]);
            case DeltaBatch.BAN_CHANGE -> {}
            default -> scanSummary(batch.labels[index]);
        }
    }

    /** A key is created once, so one that is in the load was absent at the first round, and has a hidden node. */
    private void scanNode(byte[] array, int offset, int length) {
        int keyIndex = labeler.getKeys().findKey(array, offset, length);
        if (keyIndex != KeyDictionary.ABSENT) {
            voidKeyIndexes.append(keyIndex);
        }
    }

    private void scanLink(long absorbedLabel) {
        int row = forest.getTable().findRow(absorbedLabel);
        if (row != GroupTable.ABSENT) {
            forest.markAbsorbed(row);
            absorbedLabels.append(absorbedLabel);
        }
    }

    private void scanSummary(long label) {
        if (forest.getTable().findRow(label) != GroupTable.ABSENT) {
            round.touchVertex(label);
        }
    }

    private void connectVoidNodes(long version, Runnable next) {
        replica.findNodes(
                labeler.getKeys(),
                voidKeyIndexes.getLength(),
                position -> (int) voidKeyIndexes.get(position),
                version,
                (keyIndex, label, _) -> {
                    long vertex = GroupForest.toVertex(labeler.getComponent(keyIndex));
                    round.connectVertices(vertex, label);
                    round.addVoidNode(vertex);
                },
                next);
    }

    private void connectAbsorbedLabels(long version, Runnable next) {
        replica.readLabels(
                absorbedLabels.getLength(),
                absorbedLabels::get,
                version,
                (index, label) -> index.findLiveLabel(label, version),
                (position, liveLabel) -> round.connectVertices(absorbedLabels.get(position), liveLabel),
                next);
    }
}
