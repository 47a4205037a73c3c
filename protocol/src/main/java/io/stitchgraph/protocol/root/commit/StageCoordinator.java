package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.root.state.RootStage;
import io.stitchgraph.protocol.root.state.RootState;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Logs the calls that reserve labels, fence, pause and switch, for one {@link RootLeader}, and holds back the reports during a
 * pause. Each call is answered from the state after its own entry. A pause only makes it likely that a switch finds
 * its version unchanged, so no safety property depends on it. Owned by the event loop.
 */
final class StageCoordinator {
    private static final int MAX_PAUSE_MILLIS = 2000;

    private final ServerContext context;
    private final RootState state;
    private final Consumer<RootCommand> commandQueue;
    private final LongConsumer requestShipping;
    private final CoalescingTask pauseTimeout;

    /** The callers of the queued commands, by the command's number. */
    private final Map<Long, Caller> callers = new HashMap<>();

    private final Map<Integer, List<RootCommand.Report>> heldReports = new TreeMap<>();
    private long queuedCount;
    private long appliedCount;
    private boolean isPaused;
    private long pauseDeadlineNanos;

    StageCoordinator(
            ServerContext context, RootState state, Consumer<RootCommand> commandQueue, LongConsumer requestShipping) {
        this.requestShipping = requestShipping;
        this.context = context;
        this.state = state;
        this.commandQueue = commandQueue;
        pauseTimeout = new CoalescingTask(context, this::checkPauseTimeout);
    }

    void close() {
        pauseTimeout.close();
    }

    /** Takes each report that continues its shard's cut. */
    void enqueueReport(RootCommand.Report report) {
        if (!isPaused) {
            commandQueue.accept(report);
        } else if (report.resolvedVersion() != RootCommand.Report.NO_VERSION
                && !(report.hasShipments() && isRemoval())) {
            heldReports
                    .computeIfAbsent(report.shardId(), _ -> new ArrayList<>())
                    .add(report);
        } else {
            // The switch waits for these chunks or shipments, and the cut reaches them only through the earlier
            // reports.
            heldReports
                    .getOrDefault(report.shardId(), List.of())
                    .forEach(held -> commandQueue.accept(held.toExpired()));
            heldReports.remove(report.shardId());
            commandQueue.accept(
                    report.resolvedVersion() == RootCommand.Report.NO_VERSION ? report : report.toExpired());
        }
    }

    /**
     * Discards the held reports of a shard if they begin at the fromIndex of replacement, and returns whether it did. A shard
     * resends only from its cut, so during a pause nothing else can fill a gap after them. They are in no log, so this
     * equals their loss in the network.
     */
    boolean discardHeldReports(RootCommand.Report replacement) {
        List<RootCommand.Report> reports = heldReports.get(replacement.shardId());
        if (reports == null || reports.getFirst().fromIndex() != replacement.fromIndex()) {
            return false;
        }
        heldReports.remove(replacement.shardId());
        return true;
    }

    boolean isPaused() {
        return isPaused;
    }

    void endPause() {
        isPaused = false;
        heldReports.values().forEach(reports -> reports.forEach(commandQueue));
        heldReports.clear();
    }

    void handleCall(Caller caller, StageRequest.ForRoot call) {
        int shardCount = context.settings().shardCount();
        if (callers.containsValue(caller)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if ((call instanceof StageRequest.Reserve reserve && reserve.labelCounts().length != shardCount)
                || (call instanceof StageRequest.ReplaceStage replace
                        && replace.reserve().labelCounts().length != shardCount)
                || (call instanceof StageRequest.SetFence fence
                        && fence.keyHashes().size() != shardCount)
                || (call instanceof StageRequest.AnySwitch request
                        && request.labels().chunkCounts().length != shardCount)) {
            caller.sendInvalid("the call must have a count for each of shardCount=" + shardCount);
        } else if (call instanceof StageRequest.Resume(long stageId)) {
            endPauseOf(stageId);
            caller.sendResult(0, Bytes.EMPTY);
        } else {
            callers.put(queuedCount, caller);
            enqueueCommand(call);
            if (call instanceof StageRequest.Pause pause) {
                startPause(pause);
            } else if (call instanceof StageRequest.AnySwitch request) {
                endPauseOf(request.labels().stageId());
            } else if (call instanceof StageRequest.ReplaceStage replace) {
                endPauseOf(replace.stageId());
            }
        }
    }

    /** Frees the shards' memory and disks of a stage whose attempt has ended. */
    void dropDeadStage() {
        if (queuedCount == appliedCount
                && state.getStage().isOpen()
                && !state.getStage().isAlive(state.getOperations())) {
            endPause();
            enqueueCommand(new StageRequest.DropStage());
        }
    }

    /** Does nothing while an earlier step is in flight. */
    void startRetention(long operationId) {
        if (queuedCount == appliedCount) {
            endPause();
            enqueueCommand(new StageRequest.StartRetention(operationId));
        }
    }

    /** Called for each stage command of this leader, after it has been applied. */
    void handleApplied(StageRequest.ForRoot command, LongList rankedLabels) {
        Caller caller = callers.remove(appliedCount++);
        if (caller == null) {
            return;
        }
        RootStage stage = state.getStage();
        boolean isAlive = stage.isAlive(state.getOperations());
        if ((command instanceof StageRequest.Pause || command instanceof StageRequest.EnforceFence) && isRemoval()) {
            requestShipping.accept(state.getVersion());
        }
        switch (command) {
            case StageRequest.Reserve reserve -> answerReserve(caller, reserve);
            case StageRequest.ReplaceStage replace
            when replace.stageId() != stage.stageId() -> answerReserve(caller, replace.reserve());
            case StageRequest.AnySwitch request
            when request.labels().stageId() == stage.stageId() && (isAlive || !stage.isOpen()) ->
                caller.sendResult(isAlive ? StageRequest.Switch.MOVED : stage.switchVersion(), Bytes.EMPTY);
            case StageRequest.Pause pause
            when pause.stageId() == stage.stageId() && isAlive ->
                caller.sendResult(
                        state.getVersion(),
                        Bytes.wrap(new ByteWriter().writeList(rankedLabels, (label, out) -> out.writeVarint(label))));
            case StageRequest.SetFence fence
            when fence.stageId() == stage.stageId() && isAlive -> caller.sendResult(state.getVersion(), Bytes.EMPTY);
            case StageRequest.EnforceFence fence
            when fence.stageId() == stage.stageId() && isAlive -> caller.sendResult(state.getVersion(), Bytes.EMPTY);
            default -> caller.sendInvalid("the stage is no longer open");
        }
    }

    private boolean isRemoval() {
        OperationRecord record =
                state.getOperations().findRecord(state.getStage().operationId());
        return record != null && record.getKind() == OperationKind.REMOVAL;
    }

    private void answerReserve(Caller caller, StageRequest.Reserve reserve) {
        RootStage stage = state.getStage();
        if (!state.getOperations().isCurrent(reserve.operationId(), reserve.attempt(), reserve.recoveryRevision())) {
            caller.sendInvalid(
                    "attempt=%d of operationId=%d has ended".formatted(reserve.attempt(), reserve.operationId()));
        } else if (!stage.isAlive(state.getOperations())) {
            caller.sendInvalid("a shard has too few unused labels for this operation");
        } else if (stage.operationId() != reserve.operationId()) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        } else {
            var payload = new ByteWriter();
            Labels.encodeSequences(stage.firstSequences(), payload);
            caller.sendResult(stage.stageId(), Bytes.wrap(payload));
        }
    }

    private void enqueueCommand(StageRequest.ForRoot command) {
        queuedCount++;
        commandQueue.accept(new RootCommand.ChangeStage(command));
    }

    private void startPause(StageRequest.Pause pause) {
        RootStage stage = state.getStage();
        if (pause.timeoutMillis() > 0 && pause.stageId() == stage.stageId() && stage.isAlive(state.getOperations())) {
            isPaused = true;
            pauseDeadlineNanos =
                    context.getNanoTime() + Math.min(pause.timeoutMillis(), MAX_PAUSE_MILLIS) * MILLISECOND;
            checkPauseTimeout();
        }
    }

    private void endPauseOf(long stageId) {
        if (stageId == state.getStage().stageId()) {
            endPause();
        }
    }

    private void checkPauseTimeout() {
        long remainingNanos = pauseDeadlineNanos - context.getNanoTime();
        if (remainingNanos > 0) {
            pauseTimeout.runWithin(remainingNanos);
        } else {
            endPause();
        }
    }
}
