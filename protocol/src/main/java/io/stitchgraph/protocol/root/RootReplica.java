package io.stitchgraph.protocol.root;

import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.block.BlockPage;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.WaitAnnouncer;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.ReadVersionMessage;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.message.TimeRequest;
import io.stitchgraph.protocol.message.WitnessMessage;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.commit.RootLeader;
import io.stitchgraph.protocol.root.recovery.RootRecoveryCheck;
import io.stitchgraph.protocol.root.recovery.RootWitness;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.RootStorage;
import io.stitchgraph.protocol.root.state.ShardBacklog;
import io.stitchgraph.protocol.root.state.StitchWorkers;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.storage.edge.RunRepairer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** This server's replica of the root group, which orders versions and decides merges. Owned by the event loop. */
public final class RootReplica implements StateMachine {

    /** An entry above this share of checkpointBytes, 4 KiB by default, is stitched on the workers. */
    private static final int LARGE_ENTRY_DIVISOR = 8192;

    /** Enough to keep the workers busy. Later entries stay unapplied, which lets the leader see a slow follower. */
    private static final int MAX_PENDING_ENTRIES = 8;

    private static final int BACKLOG_HEAP_DIVISOR = 8;

    private final ServerContext context;
    private final RootStorage storage;
    private final StitchWorkers stitchWorkers;
    /** Followers keep subscribers too, so that a new leader can publish at once. */
    private final Publisher publisher;

    private final Replica replica;
    private final WaitAnnouncer announcer;
    /** Null while a checkpoint is restored. */
    private @Nullable RootState state;

    /** False if the state was built from the whole log, so that no peer can have a better one. */
    private boolean isFromCheckpoint;

    private @Nullable RootLeader leader;
    private @Nullable RootRecoveryCheck recoveryCheck;
    /** Present together with the leader or the recovery check. */
    private @Nullable RootWitness witness;

    /** The term in which this replica appended a gap. It leads that term once the gap has been applied. */
    private long gapTerm = -1;

    public RootReplica(
            ServerContext context,
            Placement foundingPlacement,
            Directory scratchDirectory,
            Function<StateMachine, Replica> startReplica) {
        this.context = context;
        storage = new RootStorage(context, foundingPlacement, scratchDirectory);
        stitchWorkers = new StitchWorkers(context.platform().loop());
        publisher = new Publisher(context);
        replica = startReplica.apply(this);
        announcer = new WaitAnnouncer(context, Placement.ROOT, this::describeWait);
        // In a burst a checkpoint holds a second of deltas and the window, several times checkpointBytes.
        replica.extendBacklog(context.platform().memory().getMaxHeapBytes() / BACKLOG_HEAP_DIVISOR);
    }

    public Replica getReplica() {
        return replica;
    }

    public long getVersion() {
        return state == null ? 0 : state.getVersion();
    }

    /** Returns true while {@link #getVersion} lacks entries that the workers are stitching. */
    public boolean isStitching() {
        return state != null && state.getPendingCount() > 0;
    }

    /** Returns the highest epoch of a placement in the state or in log, whose commit index may lag after a restart. */
    public long findLoggedPlacementEpoch(GroupLog log) {
        long epoch = state == null ? 0 : state.getPlacement().epoch();
        for (byte[] entry : log.listPayloadsAfter(log.getCommitIndex())) {
            for (RootCommand command : decodeCommands(log.getCommitIndex(), entry)) {
                if (command instanceof RootCommand.SetPlacement(Placement placement)) {
                    epoch = Math.max(epoch, placement.epoch());
                }
            }
        }
        return epoch;
    }

    public long getWindowBytes() {
        return state == null ? 0 : state.getWindowBytes();
    }

    public long computePurgeDelayMillis() {
        RootLeader currentLeader = getLeader();
        return currentLeader == null ? 0 : currentLeader.computePurgeDelayMillis();
    }

    public long getBacklogBytes() {
        return state == null
                ? 0
                : state.getBacklogs().stream()
                        .mapToLong(ShardBacklog::getMemoryBytes)
                        .sum();
    }

    public void close() {
        announcer.close();
        discardState();
    }

    /** Frees the scratch space of a closed replica, after its pending disk work. */
    public void deleteScratchFiles() {
        storage.deleteScratchFiles();
    }

    @Override
    public void restoreCheckpoint(@Nullable Directory checkpoint, Consumer<@Nullable String> onDone) {
        discardState();
        isFromCheckpoint = checkpoint != null;
        context.addCount(Counter.CHECKPOINTS_RESTORED, checkpoint == null ? 0 : 1);
        storage.restoreState(checkpoint, (stored, damage) -> {
            if (stored != null) {
                state = new RootState(context, stored, stitchWorkers, this::handleWorkerDone);
                adoptPlacement(state);
            }
            onDone.accept(damage);
        });
    }

    @Override
    public void applyEntry(long index, long term, byte[] entry) {
        RootState currentState = Objects.requireNonNull(state);
        List<RootCommand> commands = decodeCommands(index, entry);
        boolean isLarge = entry.length > context.settings().checkpointBytes() / LARGE_ENTRY_DIVISOR;
        currentState.applyCommands(commands, isLarge, changes -> {
            if (!currentState.equals(state)) {
                return;
            }
            if (isFromCheckpoint && currentState.getMismatch() != null) {
                discardState();
                replica.rebuildFromPeers("the root's checkpoint does not match its log: " + currentState.getMismatch());
                return;
            }
            adoptPlacement(currentState);
            if (leader != null && leader.getTerm() == term) {
                leader.handleApplied(changes);
                if (commands.getFirst() instanceof RootCommand.ChangeStage(StageRequest.ForRoot step)) {
                    leader.handleStageApplied(step);
                }
            } else if (term == gapTerm && term == replica.getTerm() && getUnauditedRecovery() == Recovery.NONE) {
                startLeading();
            }
        });
    }

    @Override
    public boolean canApplyEntry() {
        return Objects.requireNonNull(state).getPendingCount() < MAX_PENDING_ENTRIES;
    }

    @Override
    public CheckpointWriter captureCheckpoint() {
        return storage.captureCheckpoint(Objects.requireNonNull(state), replica::reportFileDamage);
    }

    /** The root has no edge store, so its repair consists of the correction of inverted bits. */
    @Override
    public CheckpointRepairer createRepairer() {
        return new RunRepairer(
                context.platform(),
                List.of(),
                context.partitioner(),
                context.settings().checkpointBytes());
    }

    @Override
    public void handleLeaderChange() {
        if (leader == null || leader.getTerm() != replica.getTerm() || replica.getLeaderId() != context.serverId()) {
            stopLeading();
        }
        if (replica.getLeaderId() != Replica.NO_LEADER && replica.getLeaderId() != context.serverId()) {
            sendClockReading(replica.getLeaderId());
        }
        if (leader == null && state != null && hasAppliedEarlierTerms(state)) {
            Recovery recovery = getUnauditedRecovery();
            if (recovery == Recovery.NONE) {
                startLeading();
            } else if (gapTerm != replica.getTerm()) {
                long term = replica.getTerm();
                recoveryCheck = new RootRecoveryCheck(context, replica, state, recovery, gap -> appendGap(gap, term));
                witness = new RootWitness(context, state, recovery, command -> appendCommand(command, term));
                // Pinned reads continue during the recovery check. Subscribers get the metadata from this server's
                // view.
                context.send(
                        context.serverId(),
                        new StreamMessage.Metadata(
                                RootRecoveryCheck.getCertainVersion(state),
                                state.getMetadata(),
                                state.getOldestVersion(),
                                state.getImports()));
            }
        }
    }

    public void handleRecoveryPositions(int senderId, RecoveryCheckMessage.Positions positions) {
        if (recoveryCheck != null) {
            recoveryCheck.handlePositions(senderId, positions);
        }
    }

    public void handleSurvivor(int senderId, WitnessMessage.Survivor survivor) {
        if (witness != null
                && replica.isLeader()
                && survivor.shardId() < context.settings().shardCount()) {
            witness.handleSurvivor(senderId, survivor);
        }
    }

    public void handleFetchAssignments(int senderId, int shardId) {
        if (state != null && hasAppliedEarlierTerms(state) && replica.hasMajorityContact()) {
            ShardBacklog backlog = state.getBacklog(shardId);
            context.send(
                    senderId,
                    new RecoveryCheckMessage.Assignments(
                            backlog.createAssignmentUpdate(state.getVersion()), backlog.getTrimmedVersion()));
        }
    }

    public void handleRetentionAnswer(int senderId, RetentionMessage.Answer answer) {
        RootLeader currentLeader = getLeader();
        if (currentLeader != null) {
            currentLeader.handleRetentionAnswer(senderId, answer);
        }
    }

    /** Returns true if this replica has applied the trim of every shard's deltas up to version, in which each has a block. */
    public boolean hasTrimmedDeltas(long version) {
        return state != null
                && state.getBacklogs().stream().allMatch(backlog -> backlog.getTrimmedVersion() >= version);
    }

    public void handleRankingResult(RankingScan.Result result) {
        RootLeader currentLeader = getLeader();
        if (currentLeader != null) {
            currentLeader.handleRankingResult(result);
        }
    }

    /** Drops the second copy of report if the first has been applied, so that it is not answered. */
    public void handleHedgedReport(RootCommand.Report report) {
        if (state != null
                && report.shardId() < context.settings().shardCount()
                && report.toIndex() > state.getBacklog(report.shardId()).getCutIndex()) {
            handleCommand(report);
        }
    }

    public void handleCommand(RootCommand command) {
        RootLeader currentLeader = getLeader();
        int shardCount = context.settings().shardCount();
        if (currentLeader == null || witness == null) {
            return;
        }
        if (command instanceof RootCommand.Report report
                && report.shardId() < shardCount
                && witness.admitReport(report)) {
            currentLeader.handleReport(report);
        } else if (command instanceof RootCommand.ShardProgress progress
                && progress.shardId() < shardCount
                && witness.admitProgress(progress)) {
            currentLeader.handleProgress(progress);
        } else if (command instanceof RootCommand.ShippingProgress progress && progress.shardId() < shardCount) {
            currentLeader.handleShippingProgress(progress);
        } else if (command instanceof RootCommand.RequestShipping(long version)) {
            currentLeader.requestShipping(version);
        } else if (command instanceof RootCommand.RaiseClusterVersion raise) {
            currentLeader.raiseClusterVersion(raise);
        }
    }

    /** If this replica leads, logs what planner returns for the newest placement, unless that has the same epoch. */
    public void updatePlacement(UnaryOperator<Placement> planner) {
        RootLeader currentLeader = getLeader();
        if (currentLeader != null) {
            currentLeader.getPlacementChanger().updatePlacement(planner);
        }
    }

    public void changePlacement(Caller caller, PlacementChange change) {
        RootLeader currentLeader = getLeader();
        if (currentLeader == null) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        } else {
            currentLeader.getPlacementChanger().changePlacement(caller, change);
        }
    }

    public void convertTimes(Caller caller, TimeRequest request) {
        RootLeader currentLeader = getLeader();
        if (currentLeader == null) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        } else {
            currentLeader.getTimes().handleCall(caller, request);
        }
    }

    /** If this replica leads, takes what the clock of each server shows now, in epoch milliseconds. */
    public void updateClock(Supplier<long[]> readClocks) {
        RootLeader currentLeader = getLeader();
        if (currentLeader != null) {
            currentLeader.getTimes().handleClockReadings(readClocks.get());
        }
    }

    public void changeRestore(Caller caller, RestoreStep step) {
        RootLeader currentLeader = getLeader();
        if (currentLeader == null) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        } else {
            currentLeader.changeRestore(caller, step);
        }
    }

    public void handleImportRequest(Caller caller, ImportRequest request) {
        RootLeader currentLeader = getLeader();
        if (currentLeader == null) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        } else {
            currentLeader.handleImportRequest(caller, request);
        }
    }

    public void manageOperations(Caller caller, OperationRequest request) {
        RootLeader currentLeader = getLeader();
        if (request instanceof OperationRequest.ReadBlocks(int entryCount, long copyVersion)
                && state != null
                && (currentLeader != null || recoveryCheck != null)) {
            // Pinned exports continue during the recovery check.
            long version = currentLeader != null ? state.getVersion() : RootRecoveryCheck.getCertainVersion(state);
            var writer = new ByteWriter();
            BlockPage.create(state.getBlocks().rewindTo(version), version, entryCount, copyVersion)
                    .encode(writer);
            caller.sendResult(0, Bytes.wrap(writer));
        } else if (currentLeader == null) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        } else {
            currentLeader.manageOperations(caller, request);
        }
    }

    public void changeStage(Caller caller, StageRequest.ForRoot call) {
        RootLeader currentLeader = getLeader();
        if (currentLeader == null) {
            caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId());
        } else {
            currentLeader.changeStage(caller, call);
        }
    }

    public void handleSubscribe(int senderId, StreamMessage.Subscribe request) {
        RootLeader currentLeader = getLeader();
        boolean isLive = currentLeader != null && replica.hasMajorityContact();
        publisher.addSubscriber(senderId, request, isLive);
        if (currentLeader != null && isLive) {
            currentLeader.sendHeartbeat(senderId);
        }
    }

    public void handleSubscribers(StreamMessage.Subscribers subscribers) {
        publisher.importSubscribers(subscribers);
    }

    /** If this replica leads, hands leadership to the first of successorIds that is able to take it. */
    public void transferLeadership(List<Integer> successorIds) {
        if (getLeader() != null) {
            for (int serverId : successorIds) {
                context.send(serverId, publisher.exportSubscribers());
                replica.transferLeadership(serverId);
            }
        }
    }

    public void handleReadVersionQuery(int senderId, long roundId) {
        if (replica.isVerified()) {
            List<Integer> voters = getLeader() == null ? List.of() : replica.getVoters();
            context.send(senderId, new ReadVersionMessage.Vote(roundId, replica.getTerm(), getVersion(), voters));
        }
    }

    /** Any verified replica may answer, because its state is a committed prefix. */
    public void handleFetch(int senderId, ReplicaMessage.FetchDeltas fetch) {
        int shardId = fetch.shardId();
        long afterVersion = fetch.afterVersion();
        if (state == null
                || !replica.isInGroupHistory()
                || shardId >= context.settings().shardCount()
                || afterVersion > state.getVersion()
                || !state.getBacklog(shardId).hasDeltasAfter(afterVersion)) {
            context.send(senderId, new ReplicaMessage.FetchedDeltas(shardId, null));
            return;
        }
        ShardBacklog backlog = state.getBacklog(shardId);
        boolean isAudited = leader != null || getUnauditedRecovery() == Recovery.NONE;
        long certainVersion = RootRecoveryCheck.getCertainVersion(state);
        Consumer<ShardUpdate> sendUpdate = update -> context.send(
                senderId,
                new ReplicaMessage.FetchedDeltas(shardId, isAudited ? update : update.truncateAt(certainVersion)));
        ShardBacklog.SpillFile file = backlog.findSpillFile(afterVersion);
        if (file == null) {
            sendUpdate.accept(backlog.readMemory(afterVersion, state.getVersion()));
            return;
        }
        storage.readSpillFile(file, blocks -> {
            if (!blocks.isEmpty()) {
                sendUpdate.accept(ShardUpdate.createPrefix(
                        shardId,
                        afterVersion,
                        blocks,
                        file.lastVersion(),
                        ShardUpdate.UNKNOWN_CUT,
                        ShardUpdate.FETCH_BYTES));
            } else if (state != null && backlog.equals(state.getBacklog(shardId))) {
                replica.reportFileDamage("spill file " + file.name() + " is damaged");
            }
        });
    }

    /** {@link Replica#isLeader} alone does not show this, because the workers may still be stitching those entries. */
    private boolean hasAppliedEarlierTerms(RootState currentState) {
        return getLeader() != null || (replica.isLeader() && currentState.getPendingCount() == 0);
    }

    private static List<RootCommand> decodeCommands(long index, byte[] entry) {
        var reader = new ByteReader(entry);
        int formatVersion = reader.readByte();
        if (formatVersion != RootState.ENTRY_FORMAT_VERSION) {
            throw new IllegalStateException("root entry at index=" + index + " has formatVersion=" + formatVersion);
        }
        List<RootCommand> commands = new ArrayList<>();
        while (reader.hasRemaining()) {
            commands.add(MessageCodec.decode(reader, RootCommand.class));
        }
        return commands;
    }

    private void handleWorkerDone() {
        replica.resumeApplying();
        if (leader == null && recoveryCheck == null && state != null && hasAppliedEarlierTerms(state)) {
            handleLeaderChange();
        }
    }

    private @Nullable RootLeader getLeader() {
        return leader != null && replica.isLeader() && leader.getTerm() == replica.getTerm() ? leader : null;
    }

    /** The terms show a recovery only until the next entry, so a fence that precedes the gap records it. */
    private Recovery getUnauditedRecovery() {
        Recovery recorded =
                state == null ? Recovery.NONE : state.getRecoveryState().getUnauditedRecovery();
        return Collections.max(List.of(recorded, replica.getRecovery()));
    }

    private void appendGap(VersionGap gap, long auditTerm) {
        if (appendCommand(new RootCommand.SkipVersions(gap), auditTerm)) {
            gapTerm = auditTerm;
            stopLeading();
        }
    }

    private boolean appendCommand(RootCommand command, long auditTerm) {
        var writer = new ByteWriter().writeByte(RootState.ENTRY_FORMAT_VERSION);
        MessageCodec.encode(command, writer);
        // The recovery check is only valid in its term, and the notice of a newer term may still be on its way.
        return replica.getTerm() == auditTerm && replica.appendEntry(writer.toByteArray()) != Replica.NOT_APPENDED;
    }

    private void startLeading() {
        stopLeading();
        if (state != null && hasAppliedEarlierTerms(state)) {
            sendClockReading(context.serverId());
            var newLeader = new RootLeader(context, replica, state, publisher);
            leader = newLeader;
            witness = new RootWitness(context, state, Recovery.NONE, command -> {
                newLeader.enqueueCommand(command);
                return true;
            });
        }
    }

    /**
     * An entry has a time only once its leader knows a majority's clocks. A follower sends its own as it learns of the
     * leader, so the readings arrive with the acknowledgements that the leader needs before its first version.
     */
    private void sendClockReading(int leaderId) {
        context.send(
                leaderId,
                new MonitorMessage.ClockReading(context.platform().epochMillis().getAsLong()));
    }

    private void discardState() {
        stopLeading();
        state = null;
    }

    private @Nullable String describeWait() {
        List<Integer> awaitedIds = replica.findAwaitedVoters();
        if (awaitedIds == null) {
            return null;
        }
        if (replica.isAwaitingBootstrap()) {
            return WaitAnnouncer.describeEmptyGroup("the root group", awaitedIds);
        }
        if (awaitedIds.isEmpty()) {
            return "the root group waits because all of its replicas run, but several of their disks are empty or older"
                    + " copies than the servers last used. Put the newest disks back, or run force-verify and accept the loss";
        }
        List<Integer> hostIds = context.view().getHosts(Placement.ROOT);
        if (!hostIds.containsAll(awaitedIds)) {
            return ("the root group waits because its disks are older copies, from before its replicas moved to servers"
                            + " %s. Start any of those that is down. Otherwise restore every disk from one moment, or run"
                            + " force-verify and accept the loss")
                    .formatted(hostIds);
        }
        return ("the root group waits because replicas have restarted and cannot show that their disks are current without servers %s."
                        + " Start the missing servers with their data directories. Only if they are lost for good, run"
                        + " force-verify on the running ones")
                .formatted(awaitedIds);
    }

    private void stopLeading() {
        witness = null;
        if (recoveryCheck != null) {
            recoveryCheck.close();
            recoveryCheck = null;
        }
        if (leader != null) {
            leader.close();
            leader = null;
        }
    }

    /** The placement of a state from before the server's history may be one that a recovery has lost. */
    private void adoptPlacement(RootState currentState) {
        List<VersionGap> gaps = currentState.getMetadata().gaps();
        long recoveryEpochsId = gaps.isEmpty() ? 0 : gaps.getLast().nextVersion();
        if (recoveryEpochsId != context.view().getRecoveryEpochs().getId()) {
            context.send(
                    context.serverId(),
                    new RecoveryEpochsMessage.Announcement(
                            RecoveryEpochs.fromMetadata(currentState.getMetadata()), currentState.getPlacement()));
        } else if (currentState.getPlacement().epoch()
                > context.view().getPlacement().epoch()) {
            context.send(context.serverId(), new RootCommand.SetPlacement(currentState.getPlacement()));
        }
    }
}
