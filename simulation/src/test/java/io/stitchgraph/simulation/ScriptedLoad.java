package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Keys.encodeKey;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.PartEnd;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The steps of one bulk load, sent one at a time in place of its job. It adds a path of new nodes to a component that
 * exists.
 */
final class ScriptedLoad {
    static final int PATH_LENGTH = 300;
    private static final long TIMEOUT_MILLIS = 20_000;

    private final ScriptedCluster script;
    private final String liveKey;
    private final List<String> newKeys;
    private final int[] chunkCounts;
    private final OperationRecord operation;
    private long stageId;
    private long stagedLabel;

    /** Uploads and seals the edges, and waits for a coordinator, whose job does nothing. */
    ScriptedLoad(ScriptedCluster script, String name, String liveKey) {
        this.script = script;
        this.liveKey = liveKey;
        newKeys = IntStream.range(0, PATH_LENGTH)
                .mapToObj(index -> name + ":" + index)
                .toList();
        chunkCounts = new int[script.cluster.getSettings().shardCount()];
        script.cluster
                .getServerIds()
                .forEach(id -> script.cluster.getIncarnation(id).registerJob(OperationKind.LOAD, (_, _) -> () -> {}));
        String publicId = this.<OperationStatus>callOperations((operations, callback) ->
                        operations.startLoad(name, 1, LoadPart.createUnfinished(1, 1, 0, 0), TIMEOUT_MILLIS, callback))
                .record()
                .formatPublicId();
        List<Edge> edges = IntStream.range(0, PATH_LENGTH)
                .mapToObj(index -> new Edge(
                        encodeKey(newKeys.get(index)),
                        encodeKey(index == 0 ? liveKey : newKeys.get(index - 1)),
                        encodeKey("load")))
                .toList();
        LoadReceipts receipts = callOperations((operations, callback) -> operations.stageEdges(
                publicId, LoadBatch.createFromEdges(operations.getPartitioner(), edges), TIMEOUT_MILLIS, callback));
        this.<Optional<OperationStatus>>callOperations((operations, callback) ->
                operations.finishPart(publicId, new PartEnd(1, PATH_LENGTH, receipts), TIMEOUT_MILLIS, callback));
        script.runFor(Duration.ofSeconds(2));
        operation = readRecord(publicId);
        for (int shardId = 0; shardId < chunkCounts.length; shardId++) {
            int shard = shardId;
            this.<Boolean>callStages((calls, callback) -> calls.sealEdges(operation, shard, () -> false, callback))
                    .getResult();
        }
    }

    int getCoordinatorId() {
        return operation.attempt().coordinatorId();
    }

    OperationRecord readRecord() {
        return readRecord(operation.formatPublicId());
    }

    void cancelOperation() {
        this.<Optional<OperationStatus>>callOperations((operations, callback) ->
                operations.cancelOperation(operation.formatPublicId(), "cancelled", TIMEOUT_MILLIS, callback));
    }

    Call<StageCalls.Reservation> reserveLabels(int attempt) {
        int[] labelCounts = new int[chunkCounts.length];
        labelCounts[0] = 5;
        return callStages((calls, callback) ->
                calls.reserveLabels(operation, attempt, LabelStage.NO_STAGE, labelCounts, () -> false, callback));
    }

    void stageNodes() {
        StageCalls.Reservation reservation =
                reserveLabels(operation.attempt().number()).getResult();
        stageId = reservation.stageId();
        stagedLabel = Labels.createLabel(0, reservation.firstSequences()[0] + 2);
        appendChunks((shardId, writer) -> {
            newKeys.stream()
                    .filter(key -> script.cluster.getShardId(key) == shardId)
                    .forEach(key -> writer.addNode(stagedLabel, encodeKey(key), 0, key.length()));
            if (shardId == 0) {
                writer.addHiddenSummary(stagedLabel, PATH_LENGTH, createAllShards());
            }
        });
    }

    void awaitChunks() {
        for (int shardId = 0; shardId < chunkCounts.length; shardId++) {
            int shard = shardId;
            this.<Integer>callStages((calls, callback) ->
                            calls.awaitChunks(stageId, shard, chunkCounts[shard], () -> false, callback))
                    .getResult();
        }
    }

    long pauseReports(int timeoutMillis) {
        return this.<StageCalls.Pause>callStages(
                        (calls, callback) -> calls.pauseReports(stageId, timeoutMillis, () -> false, callback))
                .getResult()
                .version();
    }

    /** Appends the deferred records for the live component as it is now, and returns the switch at version. */
    StageRequest.Switch prepareSwitch(long version) {
        Components.NodeState live = script.readNode(getCoordinatorId(), liveKey);
        long label = Long.parseLong(
                Objects.requireNonNull(live.componentId()).replaceAll("^c|-.*", ""), Character.MAX_RADIX);
        var shards = new ByteWriter();
        createAllShards().encode(shards);
        var summary = new Summary(
                live.size() + PATH_LENGTH, live.bannedCount(), ShardSet.decode(new ByteReader(shards.toByteArray())));
        appendChunks((shardId, writer) -> {
            writer.addLink(stagedLabel, label);
            if (shardId == Labels.getHomeShard(label)) {
                writer.addSummary(label, summary.size(), summary.bannedCount(), createAllShards());
            }
        });
        var changes = new StitcherSwitch(
                LongList.of(label), List.of(new StitcherSwitch.Component(label, summary)), PATH_LENGTH, 0);
        return new StageRequest.Switch(stageId, version, chunkCounts.clone(), changes, Map.of());
    }

    Call<OptionalLong> sendSwitch(StageRequest.Switch request) {
        return callStages((calls, callback) -> calls.switchLabels(request, () -> false, callback));
    }

    /** Returns the version of the switch. */
    long finishLoad() {
        return sendSwitch(prepareSwitch(pauseReports(1000))).getResult().orElseThrow();
    }

    private MutableShardSet createAllShards() {
        var shards = new MutableShardSet();
        IntStream.range(0, chunkCounts.length).forEach(shards::addShard);
        return shards;
    }

    private void appendChunks(BiConsumer<Integer, ChunkWriter> records) {
        for (int shardId = 0; shardId < chunkCounts.length; shardId++) {
            int shard = shardId;
            var writer = new ChunkWriter(100);
            records.accept(shard, writer);
            List<byte[]> chunks = writer.drainChunks();
            chunkCounts[shard] = this.<Integer>callStages((calls, callback) ->
                            calls.appendChunks(stageId, shard, chunkCounts[shard], chunks, () -> false, callback))
                    .getResult();
        }
    }

    private OperationRecord readRecord(String publicId) {
        return this.<Optional<OperationStatus>>callOperations(
                        (operations, callback) -> operations.getOperation(publicId, TIMEOUT_MILLIS, callback))
                .orElseThrow()
                .record();
    }

    private <T> T callOperations(BiConsumer<OperationService, Callback<T>> request) {
        int serverId = script.cluster.getStatuses().getFirst().serverId();
        return script.client.retryCall(() -> SwitchTest.<T>sendCall(
                script, serverId, (service, callback) -> request.accept(service.getOperations(), callback)));
    }

    private <T> Call<T> callStages(BiConsumer<StageCalls, Callback<T>> request) {
        return SwitchTest.sendCall(
                script,
                getCoordinatorId(),
                (service, callback) -> request.accept(((Gateway) service).getStageCalls(), callback));
    }
}
