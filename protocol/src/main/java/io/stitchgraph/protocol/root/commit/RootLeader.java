package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationLeader;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.RemovalTable;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.ShardBacklog;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The root's leader for one term. It passes the reports that continue each shard's cut to the {@link RootAppender}. After
 * an entry is applied, it publishes the version. Owned by the event loop.
 */
public final class RootLeader {
    private static final long MAINTENANCE_NANOS = 500 * MILLISECOND;

    private final ServerContext context;
    private final Replica replica;
    private final RootState state;
    private final Publisher publisher;
    private final RootAppender appender;
    private final VersionTimes times;
    private final VersionPublisher versions;
    private final PlacementChanger placements;
    private final OverviewPublisher overviews;
    private final RestoreCoordinator restores;
    private final ImportCoordinator imports;
    private final StageCoordinator stages;
    private final OperationLeader operations;
    private final ExpiryScheduler expiries;
    private final RetentionScheduler retentionScheduler;
    private final RetentionCoordinator retentions;
    private final long term;
    private final CoalescingTask maintenance;

    /** The cuts as they will be once every queued command has been applied. */
    private final long[] queuedCutIndexes;

    public RootLeader(ServerContext context, Replica replica, RootState state, Publisher publisher) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.publisher = publisher;
        overviews = new OverviewPublisher(context, publisher);
        term = replica.getTerm();
        times = new VersionTimes(context, state);
        appender = new RootAppender(context, replica, times);
        versions = new VersionPublisher(context, state, publisher, term);
        placements = new PlacementChanger(context, state, appender);
        restores = new RestoreCoordinator(context, state, appender::enqueueCommand, this::hasWriteInFlight);
        stages = new StageCoordinator(context, state, appender::enqueueCommand, versions::requestShipping);
        operations = new OperationLeader(
                context,
                state::getOperations,
                state::getRemovals,
                state::getSettings,
                change -> enqueueCommand(new RootCommand.ChangeOperation(change)));
        imports = new ImportCoordinator(
                context,
                state,
                times,
                appender::enqueueCommand,
                () -> restores.hasRestore() || operations.hasWriter(),
                () -> operations.cancelRemovals("a promotion or another import has ended its increment"));
        expiries = new ExpiryScheduler(state, times, this::enqueueCommand, operations);
        retentionScheduler = new RetentionScheduler(state, times, operations);
        retentions = new RetentionCoordinator(context, state, stages, operations);
        maintenance = new CoalescingTask(context, this::runMaintenance);
        queuedCutIndexes = state.getBacklogs().stream()
                .mapToLong(ShardBacklog::getCutIndex)
                .toArray();
        versions.announceLeadership();
        if (state.getMetadata().idEpochs().isEmpty()) {
            enqueueCommand(new RootCommand.StartIdEpochs(
                    context.platform().random().nextLong() & ClusterMetadata.IdEpoch.TAG_MASK));
        }
        if (state.getClusterVersion() == 0) {
            enqueueCommand(new RootCommand.RaiseClusterVersion(ClusterVersionRange.SUPPORTED.selectFirstVersion(
                    context.platform().knobs())));
        }
        if (state.getVersion() == 0) {
            // A cluster that replaces an earlier one must refuse that one's versions, like those of a lost history.
            enqueueCommand(new RootCommand.SkipVersions(VersionGap.createAfter(0, 0, context.platform())));
        }
        maintenance.runSoon();
    }

    public long getTerm() {
        return term;
    }

    public void close() {
        appender.close();
        versions.close();
        stages.close();
        retentions.close();
        maintenance.close();
    }

    public void sendHeartbeat(int serverId) {
        versions.sendHeartbeat(serverId);
    }

    public void enqueueCommand(RootCommand command) {
        if (command instanceof RootCommand.FenceShard) {
            // No report of a fenced term may follow the fence.
            stages.endPause();
        }
        appender.enqueueCommand(command);
    }

    public VersionTimes getTimes() {
        return times;
    }

    /** Returns by how long the time that the cluster has not served delays the most overdue expiry or retention. */
    public long computePurgeDelayMillis() {
        return Math.max(expiries.computeDelayMillis(), retentionScheduler.computeDelayMillis());
    }

    public PlacementChanger getPlacementChanger() {
        return placements;
    }

    public void handleReport(RootCommand.Report report) {
        if (report.toIndex() > queuedCutIndexes[report.shardId()] && stages.discardHeldReports(report)) {
            queuedCutIndexes[report.shardId()] = report.fromIndex();
        }
        if (report.fromIndex() == queuedCutIndexes[report.shardId()]
                && !appender.isQueueFull()
                && context.hasLogSpace(report.changes().length())) {
            queuedCutIndexes[report.shardId()] = report.toIndex();
            stages.enqueueReport(report);
            return;
        }
        // The shard's leader is new, or has missed a version update.
        ShardBacklog backlog = state.getBacklog(report.shardId());
        List<VersionAssignment> assignments = backlog.listAssignmentsAfter(report.fromIndex());
        if (!assignments.isEmpty()) {
            context.send(
                    report.leaderId(),
                    backlog.createUpdate(state.getVersion(), backlog.getCutIndex(), List.of(), assignments));
        }
    }

    public void handleProgress(RootCommand.ShardProgress progress) {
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

    public void handleShippingProgress(RootCommand.ShippingProgress progress) {
        if (!appender.isQueueFull()
                && progress.cutIndex() <= state.getBacklog(progress.shardId()).getCutIndex()
                && state.getShipping().isChangedBy(progress)) {
            enqueueCommand(progress);
        }
    }

    public void requestShipping(long version) {
        versions.requestShipping(Math.min(version, state.getVersion()));
    }

    /** The sender has raised the lowest version of every server. It repeats the command until the overview has the version. */
    public void raiseClusterVersion(RootCommand.RaiseClusterVersion command) {
        if (command.clusterVersion() > state.getClusterVersion() && !appender.isQueueFull()) {
            enqueueCommand(command);
        }
    }

    public void handleRetentionAnswer(int serverId, RetentionMessage.Answer answer) {
        retentions.handleAnswer(serverId, answer);
    }

    public void handleRankingResult(RankingScan.Result result) {
        if (result.version() <= state.getVersion()) {
            state.readStitcher(stitcher -> stitcher.addRankingResult(result), isComplete -> {
                if (isComplete) {
                    maintenance.runSoon();
                }
            });
        }
    }

    public void changeRestore(Caller caller, RestoreStep step) {
        if (imports.admitWriter(caller, ImportState.NO_IMPORT)) {
            restores.handleStep(caller, step);
        }
    }

    public void handleImportRequest(Caller caller, ImportRequest request) {
        imports.handleRequest(caller, request.step());
    }

    public void manageOperations(Caller caller, OperationRequest request) {
        if (request instanceof OperationRequest.ReadRemovals(long id)) {
            caller.sendResult(
                    0,
                    Bytes.wrap(new ByteWriter()
                            .writeList(state.getRemovals().selectCandidates(id), RemovalTable.Pending::encode)));
        } else if (request instanceof OperationRequest.Fenced(long importId, OperationChange change)) {
            if (imports.admitWriter(caller, importId)) {
                operations.handleCall(caller, change);
            }
        } else {
            operations.handleCall(caller, request);
        }
    }

    public void changeStage(Caller caller, StageRequest.ForRoot call) {
        stages.handleCall(caller, call);
    }

    /** Follows {@link #handleApplied} for an entry with a step of a stage. */
    public void handleStageApplied(StageRequest.ForRoot step) {
        state.readStitcher(Stitcher::listRankedLabels, rankedLabels -> stages.handleApplied(step, rankedLabels));
        if (step instanceof StageRequest.AnySwitch) {
            maintenance.runSoon();
        }
    }

    /** Called for each entry that this leader appended. */
    public void handleApplied(RootState.Changes changes) {
        appender.handleApplied();
        versions.publishChanges(changes);
        times.handleApplied(changes);
        restores.answerAppliedSteps();
        imports.handleApplied();
        placements.answerAppliedChanges();
        if (operations.handleApplied(changes.operationChangeCount())) {
            maintenance.runSoon();
        }
    }

    private boolean hasWriteInFlight() {
        return operations.hasAcceptedWrite()
                || IntStream.range(0, queuedCutIndexes.length)
                        .anyMatch(shardId -> queuedCutIndexes[shardId]
                                != state.getBacklog(shardId).getCutIndex());
    }

    private void runMaintenance() {
        publisher.removeLapsedSubscribers();
        state.readStitcher(OverviewPublisher.Totals::new, totals -> {
            if (replica.getTerm() == term) {
                overviews.publishOverview(
                        totals, state.getOperations().revision(), state.getClusterVersion(), state.getUpgradeVersion());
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
        if (appender.isIdle() && times.needsEntry()) {
            appender.requestEntry();
        }
        retentions.superviseRetentions();
        operations.superviseOperations(state.getStage().fence().hasKeys());
        // A period starts with a version, which would abort the switch.
        if (!stages.isPaused()) {
            expiries.startDueWork(imports.isIdle());
        }
        retentionScheduler.startDueRetention();
        maintenance.runAligned(MAINTENANCE_NANOS);
    }
}
