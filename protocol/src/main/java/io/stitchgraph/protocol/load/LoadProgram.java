package io.stitchgraph.protocol.load;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.LoadCapacity;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.JobException;
import io.stitchgraph.protocol.job.JobProgram;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.restitch.GraphLabeler;
import io.stitchgraph.protocol.restitch.KeyDictionary;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.restitch.VertexLookup;
import io.stitchgraph.protocol.restitch.VertexSums;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.protocol.staging.ChunkAppender;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import io.stitchgraph.protocol.staging.LiveSummaries;
import io.stitchgraph.storage.edge.EdgeCursor;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.RemovalPreview;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's worker of a {@link BulkLoadJob}. Its progress restarts with each {@link LoadCommand}. */
final class LoadProgram implements JobProgram {
    private static final long BLOCKS_TIMEOUT_MILLIS = 10_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(LoadProgram.class);

    private final LongSupplier spareReplicaBytes;
    private final Worker worker;
    private final long operationId;
    private final long stageQueueBytes;
    private final ReverseProgress reverseProgress;
    private final Partitioner partitioner;
    private final StageCalls stageCalls;
    private final Gateway gateway;
    private final ReplicaReader replica;
    private final LiveSummaries summaries;
    private final GraphLabeler labeler;
    private final KeyDictionary keys;
    private final GroupForest forest;
    private final LargestGroups largestGroups;

    /** For each key, its live label at the first round, or NONE. */
    private final LongArray liveLabels;

    private final List<byte[]> blockedKeys = new ArrayList<>();

    /** Owned by the event loop. */
    private @Nullable EdgeSnapshot snapshot;

    private @Nullable ChunkAppender appender;
    private long version;
    private long newNodeCount;
    private long newKeyBytes;
    private long blockedKeyBytes;

    /** @param spareReplicaBytes returns, on the event loop, by how much each label index of this server can grow */
    LoadProgram(
            ServerContext context,
            Worker worker,
            ReverseProgress reverseProgress,
            Gateway gateway,
            ReplicaReader replica,
            LongSupplier spareReplicaBytes) {
        this.spareReplicaBytes = spareReplicaBytes;
        this.worker = worker;
        this.gateway = gateway;
        stageCalls = gateway.getStageCalls();
        summaries =
                new LiveSummaries(worker, replica, gateway, context.platform().loop());
        this.replica = replica;
        this.reverseProgress = reverseProgress;
        operationId = reverseProgress.getOperationId();
        partitioner = context.partitioner();
        stageQueueBytes = context.getStageQueueBytes();
        labeler = new GraphLabeler(worker, partitioner);
        keys = labeler.getKeys();
        forest = new GroupForest(worker, context.settings().heavyThreshold());
        largestGroups = new LargestGroups(forest, context.settings().heavyThreshold());
        liveLabels = new LongArray(worker.getMemory());
    }

    @Override
    public void runCommand(ByteReader command) {
        worker.setProgress(0);
        switch (LoadCommand.decode(command)) {
            case LoadCommand.LabelEdges(List<byte[]> excludedKeys) -> labelEdges(excludedKeys);
            case LoadCommand.FindKeys(long firstVersion) -> findKeys(firstVersion);
            case LoadCommand.StageLabels(long stageId, int[] firstSequences) -> {
                appender = new ChunkAppender(worker, stageCalls, stageId);
                stageHiddenRecords(firstSequences[worker.getShardId()], this::runFirstRound);
            }
            case LoadCommand.CatchUp(long newVersion, List<Long> rankedLabels) ->
                replica.waitForVersion(newVersion, () -> catchUp(newVersion, rankedLabels));
        }
    }

    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private void labelEdges(List<byte[]> excludedKeys) {
        var exclusion = new RemovalPreview(partitioner, List.of(new RemovalRule.Nodes(excludedKeys)));
        replica.pollReplica("have all edges of the load", this::openSnapshot, edges -> {
            Supplier<EdgeCursor> openCursor = () -> excludedKeys.isEmpty()
                    ? edges.openCursor(0, 1, worker.getBufferBytes())
                    : edges.openPreview(
                            exclusion, /* afterVersion= */ -1, /* skipsMatches= */ true, worker.getBufferBytes());
            int[] runningCount = {2};
            Runnable finishPart = () -> {
                if (--runningCount[0] == 0) {
                    finishLabeling();
                }
            };
            // The slower of the two parts decides when the labeling ends.
            var shares = new double[2];
            IntFunction<DoubleConsumer> reportShare = part -> share -> {
                shares[part] = share;
                worker.setProgress(Math.min(shares[0], shares[1]));
            };
            // The progress counts excluded edges too. The load's rule hides their reverse entries.
            new ReverseEntrySender(
                            worker,
                            stageCalls,
                            partitioner,
                            stageQueueBytes,
                            reverseProgress,
                            edges.openCursor(0, 1, worker.getBufferBytes()),
                            reportShare.apply(0),
                            finishPart)
                    .sendEntries();
            long startNanos = worker.getNanoTime();
            labeler.labelEdges(openCursor, reportShare.apply(1), () -> {
                LOGGER.info(
                        "Labeled the load's edges: shardId={} edgeCount={} elapsedMillis={}",
                        worker.getShardId(),
                        labeler.getEdgeCount(),
                        (worker.getNanoTime() - startNanos) / ServerContext.MILLISECOND);
                reportShare.apply(1).accept(1);
                finishPart.run();
            });
        });
    }

    /** The stage has grown meanwhile, and the snapshot pins the files that its merges have replaced. */
    private void finishLabeling() {
        byte[] result = new ByteWriter()
                .writeVarint(labeler.getEdgeCount())
                .writeVarint(keys.getCount())
                .toByteArray();
        worker.<byte[]>callOnLoop(
                onDone -> {
                    requireNonNull(snapshot).close();
                    onDone.accept(result);
                },
                worker::finishCommand);
    }

    private @Nullable EdgeSnapshot openSnapshot(ShardReplica shard) {
        EdgeStore store = shard.findEdgeStore();
        snapshot = store != null && shard.isSealed(operationId) ? store.openStageSnapshot(operationId) : null;
        return snapshot;
    }

    private void findKeys(long firstVersion) {
        version = firstVersion;
        worker.<BlockList>callOnLoop(
                onDone -> gateway.getOperations()
                        .readBlocks(
                                firstVersion,
                                BLOCKS_TIMEOUT_MILLIS,
                                Callback.create(
                                        onDone,
                                        (_, message) -> worker.failJob(
                                                JobFailure.Cause.UNAVAILABLE,
                                                "the blocks cannot be read: " + message))),
                this::findKeys);
    }

    /** The upload has skipped the nodes that were blocked before it began, so this finds only the later blocks. */
    private void findKeys(BlockList blocks) {
        var hasher = new BlockHasher();
        byte[] key = new byte[Keys.MAX_LENGTH];
        ReplicaReader.NodeConsumer recordLabel = (keyIndex, label, _) -> {
            if (label == Labels.NONE) {
                newNodeCount++;
                int length = keys.readKey(keyIndex, key);
                newKeyBytes += length;
                if (!blocks.isEmpty() && blocks.containsKey(Arrays.copyOf(key, length), hasher)) {
                    addBlockedKey(Arrays.copyOf(key, length));
                }
            } else {
                liveLabels.set(keyIndex, label);
            }
            reportProgress(keyIndex);
        };
        replica.waitForVersion(
                version,
                () -> replica.findNodes(
                        keys, keys.getCount(), keyIndex -> keyIndex, version, recordLabel, this::countNewKeys));
    }

    private void addBlockedKey(byte[] key) {
        blockedKeys.add(key);
        blockedKeyBytes += key.length;
        if (blockedKeyBytes > BulkLoadJob.MAX_EXCLUDED_BYTES) {
            throw new JobException(JobFailure.Cause.CAPACITY, BulkLoadJob.EXCLUSION_REFUSAL);
        }
    }

    /** Adds the load components that have new keys. Each needs a label, whose offset in the reservation is its row. */
    private void countNewKeys() {
        VertexSums.countItems(
                worker,
                keys.getCount(),
                this::findComponentOfNewKey,
                _ -> false,
                (senderId, vertexIndex, count, _) -> forest.getTable()
                        .updateTotals(forest.addVertex(getOwnVertex(vertexIndex)), totals -> {
                            totals.size += count;
                            totals.addShard(senderId);
                        }),
                () -> checkMemory(() -> worker.finishCommand(new ByteWriter()
                        .writeVarint(forest.getTable().getRowCount())
                        .writeVarint(newNodeCount)
                        .writeVarint(newKeyBytes)
                        .writeList(blockedKeys, (key, out) -> out.writeBytes(key))
                        .toByteArray())));
    }

    private long findComponentOfNewKey(int keyIndex) {
        return liveLabels.get(keyIndex) == Labels.NONE ? labeler.getComponent(keyIndex) : VertexLookup.SKIPPED;
    }

    private long getOwnVertex(int vertexIndex) {
        return GroupForest.toVertex(Vertices.createVertex(worker.getWorkerId(), vertexIndex));
    }

    /** Unlike the root's check, this counts the job's own memory. Hashing gives this server's other replicas about as many nodes. */
    private void checkMemory(Runnable next) {
        long newIndexBytes = (long) LoadCapacity.estimateIndexBytes(
                newNodeCount, (double) newKeyBytes, forest.getTable().getRowCount());
        worker.<Long>callOnLoop(onDone -> onDone.accept(spareReplicaBytes.getAsLong()), spareBytes -> {
            if (newIndexBytes > 0 && newIndexBytes > spareBytes) {
                throw new JobException(
                        JobFailure.Cause.CAPACITY,
                        ("the load does not fit the memory: %d new nodes need %d KiB in each replica, and %d KiB are"
                                        + " spare. Add servers or memory, or load less")
                                .formatted(newNodeCount, newIndexBytes >> 10, Math.max(spareBytes, 0) >> 10));
            }
            next.run();
        });
    }

    private void stageHiddenRecords(int firstSequence, Runnable next) {
        GroupTable table = forest.getTable();
        var reservedLabels = new LongArray(worker.getMemory());
        Runnable stageSummaries = () -> getAppender()
                .writeRecords(0, table.getRowCount(), row -> stageSummary(row, createLabel(firstSequence + row)), next);
        worker.forEachIndex(
                keys.getCount(),
                keyIndex -> reservedLabels.set(keyIndex, findComponentOfNewKey(keyIndex)),
                () -> VertexLookup.replaceVertices(
                        worker,
                        reservedLabels,
                        keys.getCount(),
                        vertexIndex -> createLabel(firstSequence + table.findRow(getOwnVertex(vertexIndex))),
                        () -> stageNodes(reservedLabels, stageSummaries)));
    }

    private long createLabel(int sequence) {
        return Labels.createLabel(worker.getShardId(), sequence);
    }

    private void stageNodes(LongArray reservedLabels, Runnable next) {
        byte[] key = new byte[Keys.MAX_LENGTH];
        ChunkAppender chunks = getAppender();
        chunks.writeRecords(
                0,
                keys.getCount(),
                keyIndex -> {
                    long label = reservedLabels.get(keyIndex);
                    if (label != VertexLookup.SKIPPED) {
                        chunks.getWriter().addNode(label, key, 0, keys.readKey(keyIndex, key));
                    }
                    reportProgress(keyIndex);
                },
                next);
    }

    private void stageSummary(int row, long label) {
        GroupTotals totals = forest.getTable().getTotals(row);
        getAppender().getWriter().addHiddenSummary(label, totals.size, totals.copyShards());
        forest.setReservedLabel(row, label);
        largestGroups.offerRow(row);
    }

    private void runFirstRound() {
        var round = new MergeRound(worker, forest, summaries, getAppender(), version, true);
        worker.forEachIndex(
                liveLabels.getLength(),
                keyIndex -> {
                    if (liveLabels.get(keyIndex) != Labels.NONE) {
                        round.connectVertices(
                                GroupForest.toVertex(labeler.getComponent(keyIndex)), liveLabels.get(keyIndex));
                    }
                },
                () -> finishRound(round, List.of()));
    }

    private void catchUp(long newVersion, List<Long> rankedLabels) {
        var round = new MergeRound(worker, forest, summaries, getAppender(), newVersion, false);
        var changes = new LiveChanges(worker, replica, labeler, forest, round);
        changes.addChanges(version, newVersion, () -> {
            version = newVersion;
            newNodeCount -= changes.getVoidNodeCount();
            largestGroups.setRequiredLabels(rankedLabels);
            rankedLabels.stream()
                    .filter(label -> forest.getTable().findRow(label) != GroupTable.ABSENT)
                    .forEach(round::touchVertex);
            finishRound(round, rankedLabels);
        });
    }

    private void finishRound(MergeRound round, List<Long> rankedLabels) {
        round.runRound(() -> {
            largestGroups.removeTouchedRows(round);
            round.forEachTouchedRow(
                    largestGroups::offerRow,
                    () -> getAppender()
                            .appendChunks(() -> worker.finishCommand(
                                    createResult(rankedLabels).encodeBytes())));
        });
    }

    private RoundResult createResult(List<Long> rankedLabels) {
        Stream<Long> replacedLabels = Stream.concat(
                Arrays.stream(forest.listHeavyLabels()).boxed(),
                rankedLabels.stream().filter(label -> forest.getTable().findRow(label) != GroupTable.ABSENT));
        return new RoundResult(
                getAppender().getChunkCount(),
                newNodeCount,
                forest.getComponentCountChange(),
                replacedLabels.distinct().toList(),
                largestGroups.listGroups().stream()
                        .map(group -> new StitcherSwitch.Component(group.survivor, group.toSummary()))
                        .toList());
    }

    private void reportProgress(int keyIndex) {
        if (keyIndex % 4096 == 0) {
            worker.setProgress((double) keyIndex / keys.getCount());
        }
    }

    private ChunkAppender getAppender() {
        return requireNonNull(appender);
    }
}
