package io.stitchgraph.protocol.root;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.RootLedger;
import io.stitchgraph.protocol.message.StageOperation;
import io.stitchgraph.protocol.operation.OperationLeader;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Replica;
import java.util.List;

/**
 * The root's leader for one term. It passes the reports that continue each shard's cut to the {@link RootAppender}. After
 * an entry is applied, it publishes the version and then answers the gateways. Owned by the event loop.
 */
final class RootLeader {

    static final int MAX_ENTRIES_IN_FLIGHT = 16;
    private static final long MAINTENANCE_NANOS = 500 * MILLISECOND;

    private final ServerContext context;
    private final Replica replica;
    private final RootState state;
    private final Publisher publisher;
    private final RootAppender appender;
    private final VersionPublisher versions;
    private final PlacementChanger placements;
    private final OverviewPublisher overviews;
    private final RestoreCoordinator restores;
    private final StageCoordinator stages;
    private final OperationLeader operations;
    private final long term;
    private final CoalescingTask maintenance;

    /** The cuts as they will be once every queued command has been applied. */
    private final long[] queuedCutIndexes;

    RootLeader(ServerContext context, Replica replica, RootState state, Publisher publisher) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.publisher = publisher;
        overviews = new OverviewPublisher(context, publisher);
        term = replica.getTerm();
        appender = new RootAppender(context, replica);
        versions = new VersionPublisher(context, state, publisher, term);
        placements = new PlacementChanger(context, state, appender);
        restores = new RestoreCoordinator(context, state, appender::enqueueCommand);
        stages = new StageCoordinator(context, state, appender::enqueueCommand);
        operations = new OperationLeader(
                context, state::getOperations, change -> enqueueCommand(new RootCommand.ChangeOperation(change)));
        maintenance = new CoalescingTask(context, this::runMaintenance);
        queuedCutIndexes = state.getBacklogs().stream()
                .mapToLong(ShardBacklog::getCutIndex)
                .toArray();
        versions.announceLeadership();
        if (state.getLedger().idEpochs().isEmpty()) {
            enqueueCommand(new RootCommand.StartIdEpochs(
                    context.platform().random().nextLong() & RootLedger.IdEpoch.TAG_MASK));
        }
        maintenance.runSoon();
    }

    long getTerm() {
        return term;
    }

    void close() {
        appender.close();
        stages.close();
        maintenance.close();
    }

    void sendHeartbeat(int serverId) {
        versions.sendHeartbeat(serverId);
    }

    void enqueueCommand(RootCommand command) {
        if (command instanceof RootCommand.FenceShard) {
            // No report of a fenced term may follow the fence.
            stages.endPause();
        }
        appender.enqueueCommand(command);
    }

    PlacementChanger getPlacementChanger() {
        return placements;
    }

    void handleReport(RootCommand.Report report) {
        if (report.fromIndex() == queuedCutIndexes[report.shardId()] && !appender.isQueueFull()) {
            queuedCutIndexes[report.shardId()] = report.toIndex();
            stages.enqueueReport(report);
            return;
        }
        // The shard's leader is new, or has missed a version update.
        ShardBacklog backlog = state.getBacklog(report.shardId());
        List<Outcome> outcomes = backlog.listOutcomesAfter(report.fromIndex());
        if (!outcomes.isEmpty()) {
            context.send(
                    report.leaderId(),
                    backlog.createUpdate(state.getVersion(), backlog.getCutIndex(), List.of(), outcomes));
        }
    }

    void handleProgress(RootCommand.ShardProgress progress) {
        if (appender.isQueueFull()) {
            return;
        }
        // A logged retainedVersion proves to an audit that this log had committed that version.
        if (progress.retainedVersion() <= state.getVersion()
                && state.getBacklog(progress.shardId())
                        .canTrim(progress.retainedVersion(), progress.loggedCutIndex())) {
            enqueueCommand(progress);
        }
        if (!overviews.isFromDeposedLeader(progress)) {
            boolean isNewLeader = overviews.recordLeader(progress);
            placements.finishMove(progress.shardId(), progress.settledVoters(), progress.placementEpoch());
            if (isNewLeader) {
                // An overview goes to every server, so under contention many elections share one.
                maintenance.runWithin(Math.max(
                        5 * MILLISECOND,
                        overviews.getLeadersChangedNanos()
                                + context.getTimeouts().getExtraTimeoutNanos()
                                - context.getNanoTime()));
            }
        }
    }

    void handleRankingResult(RankingScan.Result result) {
        if (result.version() <= state.getVersion()) {
            state.readStitcher(stitcher -> stitcher.addRankingResult(result), isComplete -> {
                if (isComplete) {
                    maintenance.runSoon();
                }
            });
        }
    }

    void changeRestore(Caller caller, RestoreStep step) {
        restores.handleStep(caller, step);
    }

    void manageOperations(Caller caller, OperationRequest request) {
        operations.handleCall(caller, request);
    }

    void changeStage(Caller caller, StageOperation.ForRoot call) {
        stages.handleCall(caller, call);
    }

    /** Follows {@link #handleApplied} for an entry with a step of a stage. */
    void handleStageApplied(StageOperation.ForRoot step) {
        state.readStitcher(Stitcher::listRankedLabels, rankedLabels -> stages.handleApplied(step, rankedLabels));
        if (step instanceof StageOperation.Switch) {
            maintenance.runSoon();
        }
    }

    /** Called for each entry that this leader appended. */
    void handleApplied(RootState.Changes changes) {
        appender.handleApplied();
        versions.publishChanges(changes);
        for (RootState.Decision decision : changes.decisions()) {
            for (RootCommand.CallId call : appender.takeCalls(decision)) {
                publisher.sendAnswer(
                        call.serverId(),
                        CallResponse.createForOutcome(call.callId(), decision.outcome(), state.getVersion()));
            }
        }
        restores.answerAppliedSteps();
        placements.answerAppliedChanges();
        if (operations.handleApplied(changes.operationChangeCount())) {
            maintenance.runSoon();
        }
    }

    private void runMaintenance() {
        publisher.removeLapsedSubscribers();
        state.readStitcher(OverviewPublisher.Totals::new, totals -> {
            if (replica.getTerm() == term) {
                overviews.publishOverview(totals, state.getOperations().revision());
            }
        });
        state.readStitcher(Stitcher::requestRankingScans, overviews::sendRankingRequests);
        if (replica.hasReachedTargetVoters()) {
            placements.finishMove(
                    Placement.ROOT,
                    replica.getVoters(),
                    context.view().getPlacement().epoch());
        }
        placements.adoptNewerPlacement();
        placements.notifyMoveTargets();
        stages.dropDeadStage();
        operations.superviseOperations();
        maintenance.runAligned(MAINTENANCE_NANOS);
    }
}
