package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.protocol.job.JobException;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.staging.ChunkAppender;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the changes of a {@link SplitState} to its shard's stage. The last record for a key or label counts. Owned by the worker's thread. */
final class SplitWriter {
    /** Up to about this many changed components in all, the root gets each, and need not rank the others again. */
    private static final int MAX_LISTED_ROW_COUNT = 4096;

    private final Worker worker;
    private final SplitState state;
    private final ChunkAppender appender;
    private final int[] firstSequences;
    private final int[] labelCounts;
    private final boolean canReplaceStage;
    private final byte[] key = new byte[Keys.MAX_LENGTH];
    private int writtenKeyCount;
    private int writtenRowCount;
    private int writtenLinkCount;

    /** @param canReplaceStage whether the coordinator discards a stage with too few labels, so that this may omit their records */
    SplitWriter(
            Worker worker,
            SplitState state,
            ChunkAppender appender,
            int[] firstSequences,
            int[] labelCounts,
            boolean canReplaceStage) {
        this.canReplaceStage = canReplaceStage;
        this.worker = worker;
        this.state = state;
        this.appender = appender;
        this.firstSequences = firstSequences;
        this.labelCounts = labelCounts;
    }

    /** Runs next once the changes since the last call are committed. */
    void writeChanges(Runnable next) {
        int keyEnd = state.changedKeys.getLength();
        int rowEnd = state.changedRows.getLength();
        int linkEnd = state.linkedVertices.getCount();
        Runnable finish = () -> {
            writtenKeyCount = keyEnd;
            writtenRowCount = rowEnd;
            writtenLinkCount = linkEnd;
            appender.appendChunks(next);
        };
        Runnable writeDeferred = () -> appender.writeRecords(
                writtenRowCount,
                rowEnd,
                index -> writeRow(index, /* isUnit= */ false),
                () -> appender.writeRecords(writtenLinkCount, linkEnd, this::writeLink, finish));
        appender.writeRecords(
                writtenKeyCount,
                keyEnd,
                this::writeKey,
                () -> appender.writeRecords(
                        writtenRowCount, rowEnd, index -> writeRow(index, /* isUnit= */ true), writeDeferred));
    }

    /** Returns this shard's share of the switch, with all of its rows if they are few, and otherwise the heavy and ranked ones. */
    ShardSwitch createSwitch(List<Long> rankedLabels) {
        GroupTable rows = state.rows;
        boolean isComplete = rows.getRowCount() <= Math.ceilDiv(MAX_LISTED_ROW_COUNT, worker.getWorkerCount());
        IntStream listedRows = isComplete
                ? IntStream.range(0, rows.getRowCount())
                : IntStream.concat(
                                state.streamHeavyRows(), rankedLabels.stream().mapToInt(rows::findRow))
                        .distinct();
        var changedLabels = new LongArrayList();
        List<StitcherSwitch.Component> components = new ArrayList<>();
        listedRows
                .filter(row -> row != GroupTable.ABSENT && !state.isRetired(row) && hasLabel(rows.getVertex(row)))
                .forEach(row -> {
                    long vertex = rows.getVertex(row);
                    GroupTotals totals = rows.getTotals(row);
                    if (SplitState.isUnit(vertex)) {
                        components.add(new StitcherSwitch.Component(toLabel(vertex), totals.toSummary()));
                        return;
                    }
                    changedLabels.add(vertex);
                    if (totals.size > 0) {
                        components.add(new StitcherSwitch.Component(
                                vertex, new Summary(totals.size, totals.bannedCount, ShardSet.EMPTY)));
                    }
                });
        return new ShardSwitch(
                appender.getChunkCount(),
                new StitcherSwitch(
                        changedLabels,
                        components,
                        -state.getRemovedNodeCount(),
                        state.getComponentCountChange(),
                        isComplete));
    }

    private void writeKey(int index) {
        int keyIndex = (int) state.changedKeys.get(index);
        int length = state.keys.readKey(keyIndex, key);
        long assignment = state.changedAssignments.get(index);
        if (assignment == SplitState.REMOVED) {
            appender.getWriter().removeNode(key, 0, length);
        } else if (hasLabel(assignment)) {
            appender.getWriter().moveNode(toLabel(assignment), key, 0, length);
        }
    }

    private void writeRow(int index, boolean isUnit) {
        int row = (int) state.changedRows.get(index);
        long vertex = state.rows.getVertex(row);
        if (state.isRetired(row) || SplitState.isUnit(vertex) != isUnit || !hasLabel(vertex)) {
            return;
        }
        GroupTotals totals = state.rows.getTotals(row);
        if (isUnit) {
            appender.getWriter().addPartSummary(toLabel(vertex), totals.size, totals.bannedCount, totals.copyShards());
        } else {
            appender.getWriter().setTotals(vertex, totals.size, totals.bannedCount);
        }
    }

    private void writeLink(int index) {
        long vertex = state.linkedVertices.getKey(index);
        if (hasLabel(vertex) && hasLabel(state.getLinkTarget(index))) {
            appender.getWriter().addLink(toLabel(vertex), toLabel(state.getLinkTarget(index)));
        }
    }

    /** Returns false for a unit beyond the reserved labels. */
    private boolean hasLabel(long vertex) {
        int homeShard = Vertices.getOwner(vertex);
        boolean hasLabel = !SplitState.isUnit(vertex) || Vertices.getIndex(vertex) < labelCounts[homeShard];
        if (!hasLabel && !canReplaceStage) {
            throw new JobException(
                    JobFailure.Cause.UNAVAILABLE,
                    "new writes have used up the labelCount=%d reserved labels of shardId=%d"
                            .formatted(labelCounts[homeShard], homeShard));
        }
        return hasLabel;
    }

    private long toLabel(long vertex) {
        int homeShard = Vertices.getOwner(vertex);
        return SplitState.isUnit(vertex)
                ? Labels.createLabel(homeShard, firstSequences[homeShard] + Vertices.getIndex(vertex))
                : vertex;
    }
}
