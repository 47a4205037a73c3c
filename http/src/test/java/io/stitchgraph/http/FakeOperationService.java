package io.stitchgraph.http;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.block.BlockChange;
import io.stitchgraph.protocol.block.BlockGroup;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationProgress;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.PartEnd;
import io.stitchgraph.protocol.operation.RetentionState;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A real table without a root or jobs. Its first operation has the public id "1-k3". */
final class FakeOperationService implements OperationService {
    private static final int TAG = Integer.parseInt("k3", Character.MAX_RADIX);

    final Map<Integer, List<Edge>> edgesByShard = new ConcurrentHashMap<>();
    volatile OperationTable table = OperationTable.EMPTY;
    volatile BlockList blocks = BlockList.EMPTY;
    volatile RetentionState retention = RetentionState.NONE;
    volatile RemovalRequest lastRemoval;

    /** If set, each removal is done at once. */
    volatile OperationResult removalResult;

    @Override
    public void startLoad(
            String name, int partCount, LoadPart part, long timeoutMillis, Callback<OperationStatus> callback) {
        startOperation(new OperationRecord.Definition(OperationKind.LOAD, name, TAG, 0, partCount), part, callback);
    }

    @Override
    public Partitioner getPartitioner() {
        return new Partitioner(42, 4);
    }

    @Override
    public void stageEdges(String publicId, LoadBatch batch, long timeoutMillis, Callback<LoadReceipts> callback) {
        for (LoadBatch.Slice slice : batch.getSlices()) {
            for (var reader = new ByteReader(slice.edges().toByteArray()); reader.hasRemaining(); ) {
                edgesByShard
                        .computeIfAbsent(slice.shardId(), _ -> new CopyOnWriteArrayList<>())
                        .add(Edge.decode(reader));
            }
        }
        callback.handleSuccess(LoadReceipts.EMPTY.withCount(7, 2));
    }

    @Override
    public void finishPart(
            String publicId, PartEnd end, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        table = table.applyChange(new OperationChange.FinishPart(findId(publicId), end), 0);
        getOperation(publicId, timeoutMillis, callback);
    }

    @Override
    public void startAudit(String requestId, ReadMode mode, long timeoutMillis, Callback<OperationStatus> callback) {
        startOperation(new OperationRecord.Definition(OperationKind.AUDIT, requestId, TAG, 0, 0), null, callback);
    }

    @Override
    public void startRemoval(
            String requestId, RemovalRequest request, long timeoutMillis, Callback<OperationStatus> callback) {
        lastRemoval = request;
        var definition = new OperationRecord.Definition(OperationKind.REMOVAL, requestId, TAG, 0, 0);
        if (removalResult == null) {
            startOperation(definition, null, callback);
        } else {
            table = table.addDoneOperation(definition, removalResult);
            callback.handleSuccess(createStatus(table.findByName(definition)));
        }
    }

    @Override
    public void changeSettings(Map<Setting, OptionalDouble> changes, long timeoutMillis, Callback<Settings> callback) {
        callback.handleSuccess(Settings.NONE.withChanges(changes));
    }

    @Override
    public void startRetention(
            String requestId, long oldestVersion, long timeoutMillis, Callback<OperationStatus> callback) {
        startOperation(
                new OperationRecord.Definition(OperationKind.RETENTION, requestId, TAG, oldestVersion, 0),
                null,
                callback);
    }

    @Override
    public void unblockNodes(
            String requestId, List<byte[]> keys, long timeoutMillis, Callback<OperationStatus> callback) {
        changeBlocks(OperationKind.UNBLOCK, requestId, blocks.createUnblock(keys), callback);
    }

    @Override
    public void recordStandby(
            String clusterId, long version, long timeoutMillis, Callback<Map<String, Long>> callback) {
        retention = retention.withStandby(clusterId, version);
        callback.handleSuccess(retention.standbyVersions());
    }

    @Override
    public void addBlocks(
            String requestId,
            BlockGroup group,
            long basedOnVersion,
            long timeoutMillis,
            Callback<OperationStatus> callback) {
        changeBlocks(OperationKind.BLOCK, requestId, new BlockChange(true, List.of(group)), callback);
    }

    @Override
    public void removeBlocks(
            String requestId, BlockGroup group, long timeoutMillis, Callback<OperationStatus> callback) {
        changeBlocks(OperationKind.UNBLOCK, requestId, blocks.createUnblock(group), callback);
    }

    private void changeBlocks(
            OperationKind kind, String requestId, BlockChange change, Callback<OperationStatus> callback) {
        var definition = new OperationRecord.Definition(kind, requestId, TAG, 0, 0);
        long version = blocks.getVersion() + 1;
        blocks = blocks.withChange(version, change);
        table = table.addDoneOperation(
                definition, new OperationResult(version, Map.of("nodeCount", (long) change.countHashes()), List.of()));
        callback.handleSuccess(createStatus(table.findByName(definition)));
    }

    @Override
    public void readBlocks(long version, long timeoutMillis, Callback<BlockList> callback) {
        callback.handleSuccess(blocks);
    }

    @Override
    public void getOperation(String publicId, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        callback.handleSuccess(
                Optional.ofNullable(table.findByPublicId(publicId)).map(FakeOperationService::createStatus));
    }

    @Override
    public void listOperations(long timeoutMillis, Callback<List<OperationStatus>> callback) {
        callback.handleSuccess(
                table.records().stream().map(FakeOperationService::createStatus).toList());
    }

    @Override
    public void cancelOperation(
            String publicId, String reason, long timeoutMillis, Callback<Optional<OperationStatus>> callback) {
        table = table.applyChange(new OperationChange.Fail(findId(publicId), reason), 0);
        getOperation(publicId, timeoutMillis, callback);
    }

    private void startOperation(
            OperationRecord.Definition definition, LoadPart part, Callback<OperationStatus> callback) {
        table = table.applyChange(new OperationChange.Start(definition, part), 0);
        callback.handleSuccess(createStatus(table.findByName(definition)));
    }

    private long findId(String publicId) {
        OperationRecord record = table.findByPublicId(publicId);
        return record == null ? 0 : record.id();
    }

    private static OperationStatus createStatus(OperationRecord record) {
        return new OperationStatus(record, new OperationProgress("uploading", 0.25, 1000));
    }
}
