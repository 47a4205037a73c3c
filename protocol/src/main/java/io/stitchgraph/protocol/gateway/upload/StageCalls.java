package io.stitchgraph.protocol.gateway.upload;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.placement.Placement;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends the calls of {@link StageRequest}, from any server. A call ends without a callback once isCancelled
 * returns true. Until then it is repeated while its group is overloaded or unavailable, except for appendEdges. A definite refusal is an
 * INVALID_ARGUMENT. Owned by the event loop.
 */
public final class StageCalls {
    /** The size of a full call, which keeps its log entry and its time on the event loop small. */
    public static final int CALL_BYTES = 128 << 10;

    private static final long RETRY_NANOS = 10 * MILLISECOND;

    /** A replica that takes longer than this after the majority will refuse reads for a while after the switch. */
    private static final long STRAGGLER_TIMEOUT_NANOS = 10_000 * MILLISECOND;

    /** The stage owns, for each home shard, the requested number of sequence numbers from firstSequences on. */
    public record Reservation(long stageId, int[] firstSequences) {}

    /** rankedLabels are those that a switch must remove if it changes them, besides the heavy ones. */
    public record Pause(long version, long[] rankedLabels) {}

    private final ServerContext context;
    private final Dispatcher dispatcher;

    public StageCalls(ServerContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
    }

    /** Passes a receipt once edges, a series of {@code Edge.encode} records, are durable, or none if the load is sealed. */
    public void appendEdges(
            long operationId, int shardId, Bytes edges, BooleanSupplier isCancelled, Callback<LoadReceipts> callback) {
        dispatcher.startCall(
                shardId,
                new StageRequest.AppendEdges(operationId, /* receiptId= */ 0, edges),
                new LeaderCall(
                        isCancelled,
                        response -> callback.handleSuccess(
                                LoadReceipts.decode(response.payload().openReader())),
                        callback::handleFailure));
    }

    /** Passes true if the shard has all acknowledged edges of load. It then keeps them until load has ended. */
    public void sealEdges(OperationRecord load, int shardId, BooleanSupplier isCancelled, Callback<Boolean> callback) {
        callLeader(
                shardId,
                new StageRequest.SealEdges(
                        load.id(),
                        load.recoveryRevision(),
                        load.receipts().selectShard(shardId, context.settings().shardCount())),
                isCancelled,
                callback,
                response -> callback.handleSuccess(response.value() != 0));
    }

    /** Passes true once the records of reverse entries are durable in a sealed load, and false if the load is not sealed. */
    public void appendReverseEntries(
            long operationId, int shardId, Bytes records, BooleanSupplier isCancelled, Callback<Boolean> callback) {
        callLeader(
                shardId,
                new StageRequest.AppendReverseEntries(operationId, records),
                isCancelled,
                callback,
                response -> callback.handleSuccess(response.value() != 0));
    }

    /** Passes the position up to which shardId has the entries of the origin of append. */
    public void appendBackfill(
            int shardId, StageRequest.AppendBackfill append, BooleanSupplier isCancelled, Callback<Long> callback) {
        callLeader(shardId, append, isCancelled, callback, response -> callback.handleSuccess(response.value()));
    }

    /**
     * Opens the attempt's stage, after the stage of any other operation has ended.
     *
     * @param replacedStageId the attempt's open stage, or {@link LabelStage#NO_STAGE} if it has none
     */
    public void reserveLabels(
            OperationRecord load,
            int attempt,
            long replacedStageId,
            int[] labelCounts,
            BooleanSupplier isCancelled,
            Callback<Reservation> callback) {
        var reserve = new StageRequest.Reserve(load.id(), attempt, load.recoveryRevision(), labelCounts);
        callLeader(
                Placement.ROOT,
                replacedStageId == LabelStage.NO_STAGE
                        ? reserve
                        : new StageRequest.ReplaceStage(replacedStageId, reserve),
                isCancelled,
                callback,
                response -> callback.handleSuccess(new Reservation(
                        response.value(),
                        Labels.decodeSequences(response.payload().openReader()))));
    }

    /** Passes the index that follows chunks, once they are durable. All chunks before firstIndex must be durable. */
    public void appendChunks(
            long stageId,
            int shardId,
            int firstIndex,
            List<byte[]> chunks,
            BooleanSupplier isCancelled,
            Callback<Integer> callback) {
        if (chunks.isEmpty()) {
            callback.handleSuccess(firstIndex);
            return;
        }
        int count = 0;
        for (int byteCount = 0; count < chunks.size() && byteCount < context.getStageEntryBytes(); count++) {
            byteCount += chunks.get(count).length;
        }
        int nextIndex = firstIndex + count;
        List<byte[]> rest = List.copyOf(chunks.subList(count, chunks.size()));
        var append = new StageRequest.AppendChunks(stageId, firstIndex, chunks.subList(0, count));
        callLeader(shardId, append, isCancelled, callback, response -> {
            if (response.value() >= nextIndex) {
                appendChunks(stageId, shardId, nextIndex, rest, isCancelled, callback);
            } else {
                callback.handleFailure(
                        ErrorCode.INVALID_ARGUMENT,
                        "shardId=%d has chunkCount=%d of stageId=%d, below firstIndex=%d"
                                .formatted(shardId, response.value(), stageId, firstIndex));
            }
        });
    }

    /** Passes true once the rules of a removal are durable on the shard. */
    public void appendRules(
            int shardId, StageRequest.AppendRules append, BooleanSupplier isCancelled, Callback<Boolean> callback) {
        callLeader(shardId, append, isCancelled, callback, _ -> callback.handleSuccess(true));
    }

    /** Passes chunkCount once the shard's running replicas have that many chunks in their label indexes. */
    public void awaitChunks(
            long stageId, int shardId, int chunkCount, BooleanSupplier isCancelled, Callback<Integer> callback) {
        pollChunks(
                shardId,
                new StageRequest.CheckChunks(stageId, chunkCount),
                context.getNanoTime(),
                isCancelled,
                callback);
    }

    /** Passes the newest version, which stays the newest for up to timeoutMillis unless the root's leader changes. */
    public void pauseReports(long stageId, int timeoutMillis, BooleanSupplier isCancelled, Callback<Pause> callback) {
        callLeader(Placement.ROOT, new StageRequest.Pause(stageId, timeoutMillis), isCancelled, callback, response -> {
            List<Long> labels = response.payload().openReader().readList(ByteReader::readVarint);
            callback.handleSuccess(new Pause(response.value(), new LongArrayList(labels).toLongArray()));
        });
    }

    /** Takes a {@link StageRequest.SetFence} or a {@link StageRequest.EnforceFence}, and passes the newest version after its entry. */
    public void changeFence(StageRequest.ForRoot request, BooleanSupplier isCancelled, Callback<Long> callback) {
        callLeader(
                Placement.ROOT, request, isCancelled, callback, response -> callback.handleSuccess(response.value()));
    }

    /** Ends a pause early, if the call arrives. */
    public void resumeReports(long stageId) {
        dispatcher.startCall(
                Placement.ROOT, new StageRequest.Resume(stageId), new LeaderCall(() -> false, _ -> {}, (_, _) -> {}));
    }

    /** Passes the version of the switch, or nothing if the version has moved. Until then no chunk may be appended. */
    public void switchLabels(
            StageRequest.AnySwitch request, BooleanSupplier isCancelled, Callback<OptionalLong> callback) {
        callLeader(
                Placement.ROOT,
                request,
                isCancelled,
                callback,
                response -> callback.handleSuccess(
                        response.value() == StageRequest.Switch.MOVED
                                ? OptionalLong.empty()
                                : OptionalLong.of(response.value())));
    }

    /** @param minorityNanos when less than a majority last had the chunks */
    private void pollChunks(
            int shardId,
            StageRequest.CheckChunks check,
            long minorityNanos,
            BooleanSupplier isCancelled,
            Callback<Integer> callback) {
        callLeader(shardId, check, isCancelled, callback, response -> {
            long nowNanos = context.getNanoTime();
            long sinceNanos =
                    response.value() == StageRequest.CheckChunks.Coverage.MINORITY.ordinal() ? nowNanos : minorityNanos;
            if (response.value() == StageRequest.CheckChunks.Coverage.ALL.ordinal()
                    || nowNanos - sinceNanos > STRAGGLER_TIMEOUT_NANOS) {
                callback.handleSuccess(check.chunkCount());
            } else {
                context.platform()
                        .loop()
                        .schedule(RETRY_NANOS, () -> pollChunks(shardId, check, sinceNanos, isCancelled, callback));
            }
        });
    }

    private void callLeader(
            int groupId,
            StageRequest operation,
            BooleanSupplier isCancelled,
            Callback<?> callback,
            Consumer<CallResponse> onResponse) {
        if (isCancelled.getAsBoolean()) {
            return;
        }
        dispatcher.startCall(groupId, operation, new LeaderCall(isCancelled, onResponse, (code, message) -> {
            if (code == ErrorCode.INVALID_ARGUMENT) {
                callback.handleFailure(code, message);
            } else {
                context.platform()
                        .loop()
                        .schedule(RETRY_NANOS, () -> callLeader(groupId, operation, isCancelled, callback, onResponse));
            }
        }));
    }

    private record LeaderCall(
            BooleanSupplier isCancelled, Consumer<CallResponse> onResponse, BiConsumer<ErrorCode, String> onFailure)
            implements Call {
        @Override
        public boolean isAbandoned() {
            return isCancelled.getAsBoolean();
        }

        @Override
        public void handleResponse(CallResponse response) {
            if (!isAbandoned()) {
                onResponse.accept(response);
            }
        }

        @Override
        public void handleFailure(ErrorCode code, String message) {
            if (!isAbandoned()) {
                onFailure.accept(code, message);
            }
        }
    }
}
