package io.stitchgraph.protocol.removal.full;

import static io.stitchgraph.protocol.job.Exchange.SLICE_SIZE;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.JobProgram;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import io.stitchgraph.protocol.restitch.GraphLabeler;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.protocol.staging.ChunkAppender;
import io.stitchgraph.protocol.staging.LiveSummaries;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.PreviewCursor;
import io.stitchgraph.storage.edge.RemovalPreview;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's worker of a {@link FullPlanner}. */
public final class RemovalProgram implements JobProgram {
    private static final long UNPLANNED = -1;

    // The shares of the first command's time at which the labeling and the scan for matching edges end.
    private static final double LABELING_END = 0.65;
    private static final double MATCHING_END = 0.75;

    private final Worker worker;
    private final Partitioner partitioner;
    private final StageCalls stageCalls;
    private final ReplicaReader replica;
    private final LiveSummaries summaries;
    private final RemovalSet removals;
    private final boolean hasVersion7Rounds;
    private final RemovalPreview preview;
    private final GraphLabeler labeler;
    private final SplitState state;
    private @Nullable SplitWriter writer;
    private long stageId;
    private long version = UNPLANNED;

    /** Owned by the event loop. One is always open, which postpones the full merges that would spread new edges over all blocks. */
    private @Nullable EdgeSnapshot snapshot;

    private volatile long nodeCount;

    /** parameters has a {@link RemovalSet}, and from cluster version 7 on a true value. */
    public RemovalProgram(
            ServerContext context, Worker worker, Gateway gateway, ReplicaReader replica, ByteReader parameters) {
        this.worker = worker;
        this.replica = replica;
        partitioner = context.partitioner();
        stageCalls = gateway.getStageCalls();
        summaries =
                new LiveSummaries(worker, replica, gateway, context.platform().loop());
        removals = RemovalSet.decode(parameters);
        hasVersion7Rounds = parameters.hasRemaining() && parameters.readBoolean();
        preview = new RemovalPreview(partitioner, removals.rules());
        labeler = new GraphLabeler(worker, partitioner);
        state = new SplitState(
                worker, labeler.getKeys(), removals, context.settings().heavyThreshold());
    }

    @Override
    public void runCommand(ByteReader encoded) {
        RemovalCommand command = RemovalCommand.decode(encoded);
        replica.pollReplica(
                "store the edges of version " + command.version(),
                shard -> openSnapshot(shard, command.version()),
                edges -> {
                    switch (command) {
                        case RemovalCommand.CountEdges _ -> countEdges(edges);
                        case RemovalCommand.Plan plan -> advanceState(edges, plan.version(), this::reportSize);
                        case RemovalCommand.Stage stage ->
                            advanceState(edges, stage.version(), () -> stageChanges(stage));
                    }
                });
    }

    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private @Nullable EdgeSnapshot openSnapshot(ShardReplica shard, long newVersion) {
        LabelIndex index = shard.findIndex(newVersion);
        EdgeSnapshot opened = index == null ? null : shard.openEdgeSnapshot(newVersion);
        if (index != null && opened != null) {
            close();
            snapshot = opened;
            nodeCount = index.getNodeCount();
        }
        return opened;
    }

    private PreviewCursor openCursor(EdgeSnapshot edges, long afterVersion, boolean skipsMatches) {
        return edges.openPreview(preview, afterVersion, skipsMatches, worker.getBufferBytes());
    }

    private void countEdges(EdgeSnapshot edges) {
        PreviewCursor cursor = openCursor(edges, 0, /* skipsMatches= */ false);
        worker.runSlices(
                () -> {
                    for (int count = 0; count < SLICE_SIZE; count++) {
                        if (!cursor.advanceEdge()) {
                            return false;
                        }
                        state.countEdge(cursor);
                    }
                    return true;
                },
                () -> finishCommand(_ -> {}));
    }

    private void advanceState(EdgeSnapshot edges, long newVersion, Runnable next) {
        long oldVersion = version;
        version = newVersion;
        if (oldVersion == UNPLANNED) {
            planSplit(edges, next);
        } else if (oldVersion == newVersion) {
            next.run();
        } else {
            PreviewCursor cursor = openCursor(edges, oldVersion, /* skipsMatches= */ false);
            cursor.setEarlierMatchSources(state::hasMatchingEdge);
            new CatchUpRound(worker, replica, summaries, state, oldVersion, newVersion, hasVersion7Rounds)
                    .runRound(partitioner, cursor, next);
        }
    }

    private void planSplit(EdgeSnapshot edges, Runnable next) {
        worker.getMemory().requireFreeBytes(GraphLabeler.estimateMemoryBytes(nodeCount, 0));
        labeler.labelEdges(
                () -> openCursor(edges, 0, /* skipsMatches= */ true),
                share -> worker.setProgress(share * LABELING_END),
                () -> {
                    worker.setProgress(LABELING_END);
                    state.markKeysConnected();
                    removals.listNodes().stream()
                            .filter(key -> partitioner.getShard(key) == worker.getShardId())
                            .forEach(state::markListed);
                    worker.runExchange(
                            new EdgeExchange(
                                    worker.getShardId(),
                                    partitioner,
                                    state,
                                    openCursor(edges, 0, /* skipsMatches= */ false),
                                    null),
                            () -> {
                                worker.setProgress(MATCHING_END);
                                new SplitPlan(worker, replica, labeler, state)
                                        .planSplit(
                                                version,
                                                share -> worker.setProgress(MATCHING_END + share * (1 - MATCHING_END)),
                                                next);
                            });
                });
    }

    private void reportSize() {
        byte[] key = new byte[Keys.MAX_LENGTH];
        long[] keyBytes = {0};
        int keyCount = state.changedKeys.getLength();
        worker.forEachIndex(
                keyCount,
                index -> keyBytes[0] += state.keys.readKey((int) state.changedKeys.get(index), key),
                () -> finishCommand(result -> result.writeVarint(state.getUnitCount())
                        .writeVarint(keyCount)
                        .writeVarint(keyBytes[0])));
    }

    private void stageChanges(RemovalCommand.Stage stage) {
        if (writer == null || stage.stageId() != stageId) {
            stageId = stage.stageId();
            writer = new SplitWriter(
                    worker,
                    state,
                    new ChunkAppender(worker, stageCalls, stage.stageId()),
                    stage.firstSequences(),
                    stage.labelCounts(),
                    hasVersion7Rounds);
        }
        SplitWriter current = writer;
        current.writeChanges(() -> finishCommand(result -> {
            current.createSwitch(stage.rankedLabels()).encode(result);
            if (hasVersion7Rounds) {
                result.writeVarint(state.getUnitCount());
            }
        }));
    }

    private void finishCommand(Consumer<ByteWriter> writeResult) {
        var result = new ByteWriter();
        Arrays.stream(state.getEdgeCounts()).forEach(result::writeVarint);
        writeResult.accept(result);
        worker.setProgress(1);
        worker.finishCommand(result.toByteArray());
    }
}
