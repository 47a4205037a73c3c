package io.stitchgraph.protocol.shard;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.TimeRequest;
import io.stitchgraph.protocol.message.WitnessMessage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelLoadRetry;
import io.stitchgraph.protocol.shard.label.LabelResources;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.leader.ShardLeader;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.read.BanRecordBarrier;
import io.stitchgraph.protocol.shard.read.PublishedLabels;
import io.stitchgraph.protocol.shard.read.RankingScanner;
import io.stitchgraph.protocol.shard.read.SalvageScan;
import io.stitchgraph.protocol.shard.read.ShardReader;
import io.stitchgraph.protocol.shard.read.ShardScanner;
import io.stitchgraph.protocol.shard.recovery.HistoryComparison;
import io.stitchgraph.protocol.shard.recovery.ShardRecoveryCheck;
import io.stitchgraph.protocol.shard.recovery.ShardSupervisor;
import io.stitchgraph.protocol.shard.recovery.WitnessClient;
import io.stitchgraph.protocol.shard.retention.ShardRetention;
import io.stitchgraph.protocol.shard.shipping.EdgeReadBarrier;
import io.stitchgraph.protocol.shard.stage.ShardStages;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.RunRepairer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * This server's replica of one shard. It joins the shard's two inputs, the Raft log ({@link ShardLog}) and the delta
 * stream ({@link DeltaFollower}), to the read path and, while it leads, to the write path. Owned by the event loop.
 */
public final class ShardReplica implements StateMachine {
    private static final long PROGRESS_PERIOD_NANOS = 500 * MILLISECOND;

    private record Leadership(ShardLeader leader, ShardSupervisor supervisor) {}

    private final ServerContext context;
    private final int shardId;
    private final RootLink rootLink;
    private final GroupCaller groupCaller;
    private final Scrubber scrubber;
    private final ShardLog log;
    private final DeltaFollower follower;
    private final Replica replica;
    private final ShardReader reader;
    private final EdgeReadBarrier barrier;
    private final BanRecordBarrier banBarrier;
    private final ShardScanner scanner;
    private final RankingScanner rankingScanner;
    private final WitnessClient witnessClient;
    private final HistoryComparison comparison;
    private final LabelLoadRetry loadRetry;
    private final ShardRetention retention;
    private final CoalescingTask progressTask;
    private @Nullable Leadership leadership;
    private @Nullable ShardRecoveryCheck recoveryCheck;
    private ReplicaMessage.@Nullable SalvageDelegation salvageDelegation;
    private boolean isClosed;

    /** The first term in which this replica's recovery check failed, or 0. */
    private long firstFailedCheckTerm;

    /** historyDirectory is called on historyWorker. */
    public ShardReplica(
            ServerContext context,
            LabelResources labelResources,
            int shardId,
            RootLink rootLink,
            GroupCaller groupCaller,
            Directory scratchDirectory,
            Supplier<Directory> historyDirectory,
            Executor historyWorker,
            Scrubber scrubber,
            boolean comparesHistory,
            Runnable restartReplica,
            Runnable restartEmpty,
            IntFunction<@Nullable ShardReplica> localShards,
            Function<StateMachine, Replica> startReplica) {
        this.context = context;
        this.shardId = shardId;
        this.rootLink = rootLink;
        this.groupCaller = groupCaller;
        log = new ShardLog(context, shardId, scratchDirectory, this::handleDamage, this::handleMismatch);
        follower = new DeltaFollower(
                context,
                labelResources,
                shardId,
                historyDirectory,
                historyWorker,
                scrubber,
                log.getStages().getChunks(),
                comparesHistory ? this::startComparison : () -> {},
                this::handleStageProgress);
        this.scrubber = scrubber;
        scrubber.addTarget(log.getStages().getChunks());
        replica = startReplica.apply(this);
        log.watchCheckpointTransfers(replica::isCheckpointInTransfer);
        reader = new ShardReader(replica, follower, log, homeShardId -> {
            ShardReplica home = localShards.apply(homeShardId);
            return home == null ? null : home.reader;
        });
        barrier = new EdgeReadBarrier(context, shardId, log, rootLink, this::logAssignments);
        banBarrier = new BanRecordBarrier(log, barrier, this::logAssignments);
        scanner = new ShardScanner(
                context, shardId, reader, follower, log, barrier, banBarrier, groupCaller, this::findSalvageSnapshot);
        rankingScanner = new RankingScanner(context, reader, follower);
        witnessClient = new WitnessClient(context, shardId, replica, log, follower, restartEmpty);
        comparison = new HistoryComparison(context, shardId, replica, follower);
        loadRetry = new LabelLoadRetry(context, shardId, follower, restartReplica);
        retention = new ShardRetention(context, log, follower, this::requestStoredEdges);
        progressTask = new CoalescingTask(context, this::sendProgress);
        progressTask.runAligned(PROGRESS_PERIOD_NANOS);
    }

    public int getShardId() {
        return shardId;
    }

    public Replica getReplica() {
        return replica;
    }

    /** Returns null unless this replica may answer reads. */
    public @Nullable EdgeStore findEdgeStore() {
        return reader.findEdgeStore();
    }

    /** Returns the index for reads at version or before. Otherwise returns null, and fetches what the labels lack. */
    public @Nullable LabelIndex findIndex(long version) {
        if (follower.hasApplied(version)) {
            return follower.getLabels().getIndex(version);
        }
        follower.waitForVersion(version, () -> {});
        return null;
    }

    /** Passes some of the deltas after afterVersion, or null if this replica has none. */
    public void readDeltas(long afterVersion, int maxBytes, Consumer<@Nullable ShardUpdate> onDone) {
        follower.getLabels().readUpdate(afterVersion, maxBytes, onDone);
    }

    /** Returns true once the edge store has every edge of a load, until the load has taken effect or is dropped. */
    public boolean isSealed(long operationId) {
        return log.isRestored() && log.getStages().getLoadState(operationId) == ShardStages.LoadState.SEALED;
    }

    /** Returns true if the labels have version, and the edge store has its edges. */
    public boolean hasStoredEdges(long version) {
        return scanner.hasStoredEdges(version);
    }

    /** Returns the edges of version. Otherwise returns null, and requests what the edge store lacks. */
    public @Nullable EdgeSnapshot openEdgeSnapshot(long version) {
        return requestStoredEdges(version) ? log.getEdgeStore().openSnapshot(version) : null;
    }

    /** Like {@link #hasStoredEdges}, and requests what the edge store lacks. */
    public boolean requestStoredEdges(long version) {
        if (hasStoredEdges(version)) {
            return true;
        }
        follower.waitForVersion(version, () -> {});
        barrier.requestVersion(version);
        return false;
    }

    public long getVersion() {
        return follower.getLabels().getVersion();
    }

    public ShardDigests getDigests() {
        return new ShardDigests(context, log, follower.getLabels());
    }

    public boolean hasLoadedLabels() {
        return follower.getLabels().isLoaded();
    }

    /** Returns the newest versions of which the labels and the log have a trace. */
    public LongStream streamKnownVersions() {
        return witnessClient.streamKnownVersions();
    }

    /** Returns why the labels or their history are incomplete, or null. */
    public @Nullable String describeDeltaWait() {
        if (follower.getGuard().hasLostVersion()) {
            return follower.getGuard().describeLoss();
        }
        String damage = follower.getLabels().describeDamage();
        if (damage != null) {
            return "damaged: " + damage;
        }
        if (follower.getLabels().hasIncompleteLoad()) {
            return "damaged: a file of its labels had a read error at the start; fetching them from a peer, or reading it again";
        }
        if (follower.getGuard().getComparisonWait() != null) {
            return follower.getGuard().getComparisonWait();
        }
        // A full disk cannot store the deltas. The root keeps them meanwhile, and reads are served from memory.
        boolean lacksOnlyCapacity = context.view().getExhaustion() != null && !follower.isBehind();
        return follower.isCaughtUp() || lacksOnlyCapacity
                ? null
                : "its labels have not caught up with the root's deltas";
    }

    /** Returns whether this replica is copying or loading its edges or labels. */
    public boolean isCatchingUp() {
        return replica.isCatchingUp()
                || (follower.isBehind() && !follower.getGuard().hasLostVersion());
    }

    public LabelIndex.Usage getLabelUsage() {
        LabelStore labels = follower.getLabels();
        return labels.isLoaded() ? labels.getIndex(labels.getAppliedVersion()).getUsage() : LabelIndex.Usage.EMPTY;
    }

    public long getEdgeStoreBytes() {
        return log.getDiskBytes();
    }

    public long getRuleBytes() {
        return log.getEdgeStore().getRuleBytes();
    }

    public long getEdgeIndexBytes() {
        return log.getMemoryBytes();
    }

    public void addGauges(Map<String, Long> gauges) {
        LabelStore labels = follower.getLabels();
        gauges.merge("label_index_bytes", getLabelUsage().memoryBytes(), Long::sum);
        gauges.merge(
                "local_nodes",
                labels.isLoaded() ? labels.getIndex(labels.getAppliedVersion()).getNodeCount() : 0,
                Long::sum);
        gauges.merge("edge_store_bytes", log.getDiskBytes(), Long::sum);
        gauges.merge("edge_index_bytes", log.getMemoryBytes(), Long::sum);
        gauges.merge("outbox_bytes", log.getShipping().getOutbox().getByteCount(), Long::sum);
        gauges.merge("edge_backlog_bytes", log.getBacklogBytes(), Long::sum);
    }

    /** Adds the name of each kind of background work that is in progress. */
    public void addActivities(Set<String> activities) {
        replica.addActivities(activities);
        if (leadership != null) {
            leadership.leader().getShipping().addActivities(activities);
        }
    }

    /** Runs onClosed once no disk work uses the scratch directory any more. */
    public void close(Runnable onClosed) {
        isClosed = true;
        stopLeading();
        progressTask.close();
        rankingScanner.close();
        witnessClient.close();
        comparison.close();
        follower.close();
        scrubber.removeTarget(log.getStages().getChunks());
        log.close();
        log.runAfterClose(onClosed);
    }

    /** A new replica may vote only once its state is intact and its history complete, because an old one is deleted next. */
    public void setTargetVoters(List<Integer> serverIds) {
        replica.setTargetVoters(
                serverIds,
                serverId -> leadership != null && leadership.supervisor().isCaughtUp(serverId));
    }

    public @Nullable PublishedLabels publishLabels() {
        return reader.publishLabels();
    }

    public @Nullable CachedNeighborhoods publishNeighborhoods() {
        return scanner.publishNeighborhoods();
    }

    /** Makes the edge store record its changed nodes for the builder of the ball filter, for some minutes. */
    public void recordChanges() {
        scanner.recordChanges();
    }

    public void handleCall(Caller caller, GroupRequest groupRequest) {
        switch (groupRequest) {
            case GroupRequest.Lookup lookup -> reader.handleLookup(caller, lookup);
            case GroupRequest.FindBanDecisions search
            when search.awaitsLog() ->
                barrier.runWhenStored(caller, search.version(), () -> reader.handleBanSearch(caller, search));
            case GroupRequest.FindBanDecisions search -> reader.handleBanSearch(caller, search);
            case GroupRequest.Scan scan when scan.isSalvage() -> handleSalvageScan(caller, scan);
            case GroupRequest.Scan scan -> scanner.handleScan(caller, scan);
            case NeighborhoodRequest request -> scanner.handleNeighborhoods(caller, request);
            case BallRequest request -> scanner.handleBallRequest(caller, request);
            case GroupRequest.Append append -> runAsLeader(caller, leader -> leader.handleAppend(caller, append));
            case StageRequest call ->
                runAsLeader(caller, leader -> leader.getStages().handleCall(caller, call));
            case BanGroupRequest write -> runAsLeader(caller, leader -> leader.handleBans(caller, write));
            case Shipment shipment -> runAsLeader(caller, leader -> leader.handleShipment(caller, shipment));
            case GroupRequest.Probe probe -> runAsLeader(caller, leader -> leader.handleProbe(caller, probe));
            case GroupRequest.ChangePlacement _,
                    GroupRequest.ChangeRestore _,
                    ImportRequest _,
                    GroupRequest.ManageOperations _,
                    TimeRequest _ -> caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
        }
    }

    public void handleUpdate(ShardUpdate update) {
        if (leadership != null && ShardRecoveryCheck.contradictsLog(update, log)) {
            // Either this leader is deposed, or an earlier one has reported a lost entry after this one's check.
            startRecoveryCheck(update.version());
        } else if (leadership != null) {
            leadership.leader().handleAssignments(update);
        }
        banBarrier.handleUpdate(update);
        follower.handlePushedUpdate(update);
    }

    /** update and status are from one version update. */
    public void handleUpdate(ShardUpdate update, ShippingStatus status) {
        handleUpdate(update);
        barrier.handleStatus(status, update);
        if (leadership != null) {
            leadership.leader().getShipping().handleStatus(status);
        }
    }

    public void handleMessage(int senderId, ReplicaMessage message) {
        switch (message) {
            case ReplicaMessage.FetchDeltas _
            when !canServeDeltas() -> context.send(senderId, new ReplicaMessage.FetchedDeltas(shardId, null));
            case ReplicaMessage.FetchDeltas fetch ->
                follower.getLabels()
                        .readUpdate(
                                fetch.afterVersion(),
                                update -> context.send(senderId, new ReplicaMessage.FetchedDeltas(shardId, update)));
            case ReplicaMessage.FetchedDeltas fetched -> follower.handleFetchedUpdate(senderId, fetched.update());
            case ReplicaMessage.ChecksumQuery query -> comparison.handleQuery(senderId, query);
            case ReplicaMessage.ChecksumAnswer answer -> comparison.handleAnswer(senderId, answer);
            case ReplicaMessage.SalvageDelegation delegation -> {
                salvageDelegation = delegation;
                replica.commitOwnLog();
                follower.waitForVersion(delegation.labelVersion(), () -> {});
            }
            case ReplicaMessage.CorrectedHashes hashes ->
                follower.getLabels().getCorrection().handleHashes(hashes);
            case ReplicaMessage.StageProgress progress -> {
                if (leadership != null) {
                    leadership.leader().getStages().handleProgress(senderId, progress);
                }
            }
            case ReplicaMessage.HistoryProgress progress -> {
                if (leadership != null) {
                    leadership.supervisor().handleProgress(senderId, progress);
                } else if (recoveryCheck != null) {
                    recoveryCheck.handleHistoryProgress(senderId, progress);
                }
            }
        }
    }

    /** Works on the phase of poll. Returns what this replica waits for, or null if it has completed that phase. */
    public @Nullable String handleRetentionPoll(RetentionMessage.Poll poll) {
        return retention.handlePoll(
                poll, leadership == null ? null : leadership.leader().getStages());
    }

    public long estimateBaseBytes(long oldestVersion) {
        return retention.estimateBaseBytes(oldestVersion);
    }

    public void handleRankingRequest(int senderId, RankingScan.Request request) {
        rankingScanner.handleRequest(senderId, request);
    }

    public void handleFetchedAssignments(RecoveryCheckMessage.Assignments assignments) {
        if (recoveryCheck != null && replica.isLeader()) {
            recoveryCheck.handleAssignments(assignments.update(), assignments.trimmedVersion());
        }
    }

    public void handleTermQuery(int senderId, RecoveryCheckMessage.TermQuery query) {
        if (replica.isVerified()) {
            context.send(senderId, new RecoveryCheckMessage.TermAnswer(shardId, query.nonce(), replica.getTerm()));
        }
    }

    public void handleTermAnswer(int senderId, RecoveryCheckMessage.TermAnswer answer) {
        if (recoveryCheck != null) {
            recoveryCheck.handleTermAnswer(senderId, answer);
        }
    }

    public void handleWitnessMessage(WitnessMessage message) {
        witnessClient.handleMessage(message);
    }

    public RecoveryCheckMessage.ShardPosition getRecoveryPosition() {
        LabelStore labels = follower.getLabels();
        return new RecoveryCheckMessage.ShardPosition(
                shardId,
                labels.isLoaded(),
                context.measureDiskHealth().isStalled(),
                replica.isLeader(),
                log.getCutIndex(),
                Math.max(labels.getVersion(), labels.getNewestBlock().version()),
                labels.getNewestBlock().version(),
                labels.getNewestBlock().computeChecksum(),
                log.getShipping().getPositions(),
                Math.max(
                        labels.getBase().version(),
                        log.getStages().getRetention().oldestVersion()));
    }

    public void handleExclusionChange() {
        if (leadership != null) {
            leadership.supervisor().leaveAvoidedServer();
        }
    }

    /** Called when commands on their way to the root may have been lost. */
    public void handleRootRouteChange() {
        if (leadership != null) {
            leadership.leader().restartReports();
            leadership.leader().getShipping().resendProgress();
            leadership.supervisor().superviseSoon();
        } else if (recoveryCheck != null) {
            recoveryCheck.handleRootRouteChange();
        }
    }

    @Override
    public void restoreCheckpoint(@Nullable Directory checkpoint, Consumer<@Nullable String> onDone) {
        stopLeading();
        retention.resetPurge();
        context.addCount(Counter.CHECKPOINTS_RESTORED, checkpoint == null ? 0 : 1);
        log.restoreCheckpoint(checkpoint, damage -> {
            follower.handleNewChunks();
            onDone.accept(damage);
            // On an idle shard, no entry follows the checkpoint.
            if (log.isRestored() && !isClosed) {
                notifyBarriers();
            }
        });
    }

    @Override
    public void applyEntry(long index, long term, byte[] bytes) {
        ShardEntry entry = ShardEntry.decodeBytes(index, term, bytes);
        log.applyEntry(entry);
        if (leadership != null && (leadership.leader().getTerm() != term || !log.isRestored())) {
            stopLeading();
        } else if (leadership != null) {
            leadership.leader().handleCommitted(entry);
        }
        if (entry.isStage()) {
            follower.handleNewChunks();
        }
        notifyBarriers();
    }

    @Override
    public boolean needsCheckpoint() {
        return log.needsCheckpoint();
    }

    @Override
    public CheckpointWriter captureCheckpoint() {
        return log.captureCheckpoint();
    }

    @Override
    public Map<String, FileChecksums> getWrittenChecksums() {
        return log.getWrittenChecksums();
    }

    @Override
    public CheckpointRepairer createRepairer() {
        return new RunRepairer(
                context.platform(),
                List.of("edges", ShardLog.BAN_MANIFEST_FILE),
                context.partitioner(),
                context.settings().checkpointBytes());
    }

    @Override
    public void handleLeaderChange() {
        context.view().setLeader(shardId, replica.getLeaderId());
        if (leadership == null
                || leadership.leader().getTerm() != replica.getTerm()
                || replica.getLeaderId() != context.serverId()) {
            stopLeading();
        }
        if (leadership == null && replica.isLeader() && log.isRestored()) {
            startRecoveryCheck(0);
        }
    }

    private void startRecoveryCheck(long minRootVersion) {
        stopLeading();
        recoveryCheck = new ShardRecoveryCheck(
                context, shardId, replica, log, follower, minRootVersion, this::startLeading, this::handleFailedCheck);
    }

    private boolean canServeDeltas() {
        return replica.isInGroupHistory()
                && hasLoadedLabels()
                && follower.getGuard().getComparisonWait() == null;
    }

    private void startComparison() {
        comparison.start();
    }

    private void runAsLeader(Caller caller, Consumer<ShardLeader> task) {
        if (leadership != null && replica.isLeader() && leadership.leader().getTerm() == replica.getTerm()) {
            task.accept(leadership.leader());
        } else if (recoveryCheck != null && recoveryCheck.awaitsOnlyRoot() && rootLink.isRootUnavailable()) {
            caller.sendStatus(CallResponse.Status.ROOT_UNAVAILABLE, 0);
        } else if (recoveryCheck == null || !recoveryCheck.holdCall(caller, () -> runAsLeader(caller, task))) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        }
    }

    /**
     * The checkpoint here may be a misplaced one that no later entry has revealed yet, so another voter repeats the recovery check.
     * Each replica gives way in only one term, so a group that has lost writes keeps a leader.
     */
    private void handleFailedCheck() {
        if (firstFailedCheckTerm == 0) {
            firstFailedCheckTerm = replica.getTerm();
        }
        if (replica.getTerm() == firstFailedCheckTerm) {
            replica.getVoters().forEach(replica::transferLeadership);
        }
    }

    private boolean isSalvageDelegate() {
        return salvageDelegation != null
                && salvageDelegation.term() == replica.getTerm()
                && follower.hasApplied(salvageDelegation.labelVersion())
                && replica.hasDiverged()
                && log.isRestored()
                && replica.getLogTail().unappliedEntries().isEmpty();
    }

    private SalvageScan.@Nullable Snapshot findSalvageSnapshot() {
        if (isSalvageDelegate()) {
            // This term differs from the leader's, so a salvage that has begun there cannot continue here.
            return new SalvageScan.Snapshot(replica.getLogTail().last().term(), getVersion(), /* hasEveryBan= */ false);
        }
        boolean isLogTrusted = recoveryCheck == null
                ? leadership != null
                : recoveryCheck.awaitsOnlyRoot()
                        && context.view().findSuspensionReason(Placement.ROOT, context.getNanoTime()) != null;
        if (isLogTrusted && replica.isLeader()) {
            return new SalvageScan.Snapshot(replica.getTerm(), getVersion(), /* hasEveryBan= */ false);
        }
        return recoveryCheck != null && replica.isLeader() ? recoveryCheck.findSalvageSnapshot() : null;
    }

    /** Any shard can hold edges of a suspended one, or lack some that it has. Only a leader has all entries applied. */
    private void handleSalvageScan(Caller caller, GroupRequest.Scan scan) {
        boolean isOwnSalvage = scan.kind() == GroupRequest.Scan.Kind.SALVAGE || scan.label() == shardId;
        if (isSalvageDelegate()) {
            scanner.handleDelegatedSalvage(caller, scan);
        } else if (!replica.isLeader() || (recoveryCheck != null && recoveryCheck.hasDelegatedSalvage())) {
            ShardReader.refuse(caller);
        } else if (isOwnSalvage && leadership != null && !context.view().hasSuspendedGroup(context.getNanoTime())) {
            caller.sendInvalid(
                    "content=salvage needs a suspended shard or root, but shard=" + shardId + " accepts writes");
        } else {
            scanner.handleScan(caller, scan);
        }
    }

    private void startLeading() {
        stopLeading();
        leadership = new Leadership(
                new ShardLeader(
                        context, shardId, replica, log, follower, rootLink, groupCaller, barrier::getEdgeVersion),
                new ShardSupervisor(context, shardId, replica, log, rootLink));
    }

    private void stopLeading() {
        retention.stopLeading();
        if (recoveryCheck != null) {
            recoveryCheck.close();
            recoveryCheck = null;
        }
        if (leadership != null) {
            leadership.leader().close();
            leadership.supervisor().close();
            leadership = null;
        }
    }

    private void notifyBarriers() {
        barrier.handleLogProgress();
        banBarrier.handleLogProgress();
    }

    private void logAssignments() {
        if (leadership != null) {
            leadership.leader().logAssignments();
        }
    }

    private void handleDamage(String reason) {
        if (!isClosed) {
            replica.reportFileDamage(reason);
        }
    }

    private void handleMismatch(String reason) {
        if (!isClosed) {
            replica.rebuildFromPeers(reason);
        }
    }

    private void handleStageProgress() {
        sendStageProgress();
        if (leadership != null) {
            leadership.leader().getStages().superviseSoon();
        }
    }

    private void sendStageProgress() {
        LabelStore labels = follower.getLabels();
        if (labels.isLoaded() && replica.getLeaderId() != Replica.NO_LEADER) {
            LabelStage stage = labels.getIndex(labels.getAppliedVersion()).getStage();
            if (stage.getStageId() != LabelStage.NO_STAGE) {
                context.send(
                        replica.getLeaderId(),
                        new ReplicaMessage.StageProgress(shardId, stage.getStageId(), stage.getChunkCount()));
            }
        }
    }

    private void sendProgress() {
        sendStageProgress();
        if (replica.getLeaderId() != Replica.NO_LEADER) {
            context.send(
                    replica.getLeaderId(),
                    new ReplicaMessage.HistoryProgress(
                            shardId,
                            replica.hasDiverged() ? 0 : follower.getLabels().getDurableVersion(),
                            hasLoadedLabels(),
                            canServeDeltas() && replica.hasCommittedInCurrentTerm(),
                            follower.isCaughtUp()
                                    && replica.isVerified()
                                    && context.view().isRunningNormally()));
        }
        progressTask.runAligned(PROGRESS_PERIOD_NANOS);
        loadRetry.checkProgress();
        retention.followLog();
    }
}
