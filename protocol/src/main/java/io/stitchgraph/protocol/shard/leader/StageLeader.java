package io.stitchgraph.protocol.shard.leader;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.stage.ShardStages;
import io.stitchgraph.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Logs the stage records of a shard's leader for one term: the calls of bulk loads and of the backfill, and the commits and drops that
 * follow from the root's decisions. Owned by the event loop.
 *
 * <p>Beside checks, stage entries are small and only one is in flight, so a payment shares the disk and the network with at most one.
 * The root learns only their positions, from reports that make no version. A call is answered once the root's cut
 * includes it, so whatever keeps a shard from continuing without an acknowledged write protects it too.
 */
public final class StageLeader {
    private static final int MAX_ENTRIES_IN_FLIGHT = 2;
    private static final int RECORD_OVERHEAD_BYTES = 64;
    private static final long MAX_EDGE_BACKLOG_BYTES = 96 << 20;
    /** Above the size of a flush, and below the backlog that refuses writes. */
    private static final long MAX_BACKFILL_BACKLOG_BYTES = 48 << 20;

    private static final long MAX_UNWRITTEN_CHUNK_BYTES = 16 << 20;
    private static final long RETRY_NANOS = 5 * MILLISECOND;
    private static final long PERIOD_NANOS = 500 * MILLISECOND;
    private static final long REPLICA_TIMEOUT_NANOS = 1500 * MILLISECOND;
    private static final long NO_RECEIPT_ID = -1;

    /** caller is null for a record of this leader's own, and onApplied then runs after it. */
    private record Pending(@Nullable Caller caller, StageRequest.ShardRecord record, Runnable onApplied) {}

    private record Answer(Caller caller, long index, long value, Bytes payload) {}

    private record Progress(ReplicaMessage.StageProgress report, long heardNanos) {}

    private final ServerContext context;
    private final int shardId;
    private final Replica replica;
    private final ShardLog log;
    private final ShardStages stages;
    private final DeltaFollower follower;
    private final long term;
    private final long maxQueuedBytes;
    private final CoalescingTask appendTask;
    private final CoalescingTask superviseTask;
    private final Set<Caller> callers = new LinkedHashSet<>();
    private final Map<Integer, Progress> progressByServer = new TreeMap<>();

    // A call moves through these in order.
    private final ArrayDeque<Pending> queue = new ArrayDeque<>();
    private final ArrayDeque<List<Pending>> entriesInFlight = new ArrayDeque<>();
    private final ArrayDeque<Answer> answers = new ArrayDeque<>();

    private long queuedBytes;
    private int ownRecordCount;
    private long receiptId = NO_RECEIPT_ID;

    StageLeader(ServerContext context, int shardId, Replica replica, ShardLog log, DeltaFollower follower) {
        this.context = context;
        this.shardId = shardId;
        this.replica = replica;
        this.log = log;
        this.follower = follower;
        stages = log.getStages();
        term = replica.getTerm();
        maxQueuedBytes = context.getStageQueueBytes();
        appendTask = new CoalescingTask(context, this::appendEntry);
        superviseTask = new CoalescingTask(context, this::resolveStages);
        superviseTask.runSoon();
    }

    void close() {
        appendTask.close();
        superviseTask.close();
        callers.forEach(caller -> caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId()));
    }

    public void handleCall(Caller caller, StageRequest groupRequest) {
        switch (groupRequest) {
            case StageRequest.CheckChunks check ->
                caller.sendResult(computeCoverage(check).ordinal(), Bytes.EMPTY);
            case StageRequest.AppendEdges append -> admitCall(caller, assignReceiptId(append));
            case StageRequest.SealEdges seal -> admitCall(caller, seal);
            // The copy releases the frame, as for edges.
            case StageRequest.AppendReverseEntries(long operationId, Bytes records) ->
                admitCall(caller, new StageRequest.AppendReverseEntries(operationId, records.copy()));
            case StageRequest.AppendBackfill append
            when !log.getBackfill().isContinuedBy(append) ->
                caller.sendResult(log.getBackfill().getPosition(append.originId()), Bytes.EMPTY);
            case StageRequest.AppendBackfill(int originId, long startPosition, long endPosition, Bytes batch) ->
                admitCall(caller, new StageRequest.AppendBackfill(originId, startPosition, endPosition, batch.copy()));
            case StageRequest.AppendChunks append -> admitCall(caller, append);
            case StageRequest.AppendRules append -> admitCall(caller, append);
            default ->
                caller.sendInvalid("a shard takes no " + groupRequest.getClass().getSimpleName());
        }
    }

    boolean containsCall(Caller caller) {
        return callers.contains(caller);
    }

    public void handleProgress(int serverId, ReplicaMessage.StageProgress progress) {
        progressByServer.put(serverId, new Progress(progress, context.getNanoTime()));
    }

    /** Logs a record of a retention after the waiting ones. onApplied runs unless this leader's term ends first. */
    public void appendRecord(StageRequest.ShardRecord record, Runnable onApplied) {
        queue.addLast(new Pending(null, record, onApplied));
        queuedBytes += countBytes(record);
        appendTask.runSoon();
    }

    public void superviseSoon() {
        superviseTask.runSoon();
    }

    /** Called after the log has applied the oldest entry in flight. */
    void handleCommitted(long index) {
        for (Pending pending : entriesInFlight.removeFirst()) {
            if (pending.caller() != null) {
                answers.addLast(createAnswer(pending.caller(), pending.record(), index));
            } else {
                pending.onApplied().run();
            }
        }
        appendTask.runSoon();
    }

    /** Called when the root's cut has reached cutIndex. */
    void handleCut(long cutIndex) {
        while (!answers.isEmpty() && answers.getFirst().index() <= cutIndex) {
            Answer answer = answers.removeFirst();
            callers.remove(answer.caller());
            answer.caller().sendResult(answer.value(), answer.payload());
        }
    }

    private StageRequest.AppendEdges assignReceiptId(StageRequest.AppendEdges append) {
        if (receiptId == NO_RECEIPT_ID) {
            receiptId = LoadReceipts.drawId(
                    context.platform().random(), shardId, context.settings().shardCount());
        }
        // The copy releases the frame, which has the slices of other shards too.
        return new StageRequest.AppendEdges(
                append.operationId(), receiptId, append.edges().copy());
    }

    private Answer createAnswer(Caller caller, StageRequest.ShardRecord record, long index) {
        return switch (record) {
            case StageRequest.AppendEdges append -> {
                var payload = new ByteWriter();
                stages.createReceipt(append).encode(payload);
                yield new Answer(caller, index, 0, Bytes.wrap(payload));
            }
            case StageRequest.SealEdges seal -> new Answer(caller, index, stages.isComplete(seal) ? 1 : 0, Bytes.EMPTY);
            case StageRequest.AppendReverseEntries append ->
                new Answer(
                        caller,
                        index,
                        stages.getLoadState(append.operationId()) == ShardStages.LoadState.SEALED ? 1 : 0,
                        Bytes.EMPTY);
            case StageRequest.AppendBackfill append ->
                new Answer(caller, index, log.getBackfill().getPosition(append.originId()), Bytes.EMPTY);
            case StageRequest.AppendChunks append ->
                new Answer(caller, index, stages.getChunks().getChunkCount(append.stageId()), Bytes.EMPTY);
            case StageRequest.AppendRules _ -> new Answer(caller, index, 0, Bytes.EMPTY);
            default -> throw new IllegalArgumentException("no caller sends " + record);
        };
    }

    private void admitCall(Caller caller, StageRequest.ShardRecord record) {
        if (callers.contains(caller)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (Math.max(queuedBytes, (long) callers.size() * RECORD_OVERHEAD_BYTES) >= maxQueuedBytes) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        } else {
            callers.add(caller);
            queue.addLast(new Pending(caller, record, () -> {}));
            queuedBytes += countBytes(record);
            appendTask.runSoon();
        }
    }

    private static int countBytes(StageRequest.ShardRecord record) {
        return RECORD_OVERHEAD_BYTES + record.getPayloadBytes();
    }

    private void appendEntry() {
        if (queue.isEmpty() || !canAddEntry() || replica.getTerm() != term) {
            return;
        }
        boolean hasBacklog = log.getEdgeStore().getStageBacklogBytes() > MAX_EDGE_BACKLOG_BYTES
                || stages.getChunks().getUnwrittenBytes() > MAX_UNWRITTEN_CHUNK_BYTES;
        boolean hasWriteBacklog = log.getEdgeStore().getBacklogBytes() > MAX_BACKFILL_BACKLOG_BYTES;
        List<StageRequest.ShardRecord> records = new ArrayList<>();
        int byteCount = 0;
        for (Pending pending : queue) {
            if (byteCount >= context.getStageEntryBytes()
                    || ((pending.record() instanceof StageRequest.AppendBackfill ? hasWriteBacklog : hasBacklog)
                            && pending.record().getPayloadBytes() > 0)) {
                break;
            }
            records.add(pending.record());
            byteCount += countBytes(pending.record());
        }
        if (records.isEmpty()
                || !replica.canAppendEntry()
                || replica.appendEntry(ShardEntry.encodeStageBytes(records, byteCount)) == Replica.NOT_APPENDED) {
            appendTask.runWithin(RETRY_NANOS);
            return;
        }
        List<Pending> entry = new ArrayList<>();
        records.forEach(_ -> entry.add(queue.removeFirst()));
        entriesInFlight.addLast(entry);
        queuedBytes -= byteCount;
        if (!queue.isEmpty() && canAddEntry()) {
            appendTask.runSoon();
        }
    }

    /** Only a full entry follows one that is in flight, so that pipelining adds no syncs. */
    private boolean canAddEntry() {
        return entriesInFlight.isEmpty()
                || (entriesInFlight.size() < MAX_ENTRIES_IN_FLIGHT
                        && queuedBytes >= context.getStageEntryBytes()
                        && !context.view().hasChecks());
    }

    private StageRequest.CheckChunks.Coverage computeCoverage(StageRequest.CheckChunks check) {
        progressByServer
                .values()
                .removeIf(progress -> context.getNanoTime() - progress.heardNanos() > REPLICA_TIMEOUT_NANOS);
        List<Integer> readyIds = progressByServer.entrySet().stream()
                .filter(entry -> entry.getValue().report().stageId() == check.stageId()
                        && entry.getValue().report().chunkCount() >= check.chunkCount())
                .map(Map.Entry::getKey)
                .toList();
        List<Integer> voters = replica.getVoters();
        if (voters.stream().filter(readyIds::contains).count() <= voters.size() / 2) {
            return StageRequest.CheckChunks.Coverage.MINORITY;
        }
        return Stream.concat(progressByServer.keySet().stream(), replica.listCurrentPeers().stream())
                        .allMatch(id -> readyIds.contains(id)
                                || context.view().getStalledServerIds().contains(id))
                ? StageRequest.CheckChunks.Coverage.ALL
                : StageRequest.CheckChunks.Coverage.MAJORITY;
    }

    /** Both of its sources, the deltas and the table of operations, hold only decisions that the root has committed. */
    private void resolveStages() {
        superviseTask.runAligned(PERIOD_NANOS);
        LabelStore labels = follower.getLabels();
        if (ownRecordCount > 0 || !labels.isLoaded() || !follower.getGuard().isInRootHistory()) {
            return;
        }
        long version = labels.getVersion();
        LabelStage stage = labels.getIndex(version).getStage();
        LabelStage.Activation activation = stages.findUncommitted(stage.listActivations());
        if (activation != null) {
            addOwnRecord(
                    new StageRequest.CommitLoad(activation.operationId(), activation.stageId(), activation.version()));
            return;
        }
        for (long stageId : stages.listUncommittedStages()) {
            if (stageId <= version && stageId != stage.getStageId()) {
                addOwnRecord(new StageRequest.DropChunks(stageId));
            }
        }
        OperationTable operations = context.view().getOperations();
        for (long operationId : stages.listPendingLoads()) {
            OperationTable.Fate fate = operations.getFate(operationId);
            boolean isDead = fate == OperationTable.Fate.DEAD
                    || (fate == OperationTable.Fate.FORGOTTEN && operations.forgottenVersion() <= version);
            var drop = new StageRequest.DropEdges(operationId, operations.revision());
            if (isDead && stages.canDrop(drop)) {
                addOwnRecord(drop);
            }
        }
    }

    /** These pass the calls, which may be waiting for disk space. */
    private void addOwnRecord(StageRequest.ShardRecord record) {
        ownRecordCount++;
        queue.addFirst(new Pending(null, record, () -> {
            if (--ownRecordCount == 0) {
                superviseTask.runSoon();
            }
        }));
        queuedBytes += countBytes(record);
        appendTask.runSoon();
    }
}
