package io.stitchgraph.replication.host;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.replication.ElectionHints;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.archive.ArchiveSender;
import io.stitchgraph.replication.archive.ArchiveStore;
import io.stitchgraph.replication.checkpoint.CheckpointSender;
import io.stitchgraph.replication.checkpoint.CheckpointStore;
import io.stitchgraph.replication.checkpoint.RepairSender;
import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.consensus.CatchUp;
import io.stitchgraph.replication.consensus.Election;
import io.stitchgraph.replication.consensus.LogReceiver;
import io.stitchgraph.replication.consensus.LogReplicator;
import io.stitchgraph.replication.consensus.MembershipChanger;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.PeerMonitor;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.AppendResponse;
import io.stitchgraph.replication.message.Message.ChainedRequest;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.ChunkRequest;
import io.stitchgraph.replication.message.Message.FramesRequest;
import io.stitchgraph.replication.message.Message.FramesResponse;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.replication.message.Message.ManifestRequest;
import io.stitchgraph.replication.message.Message.RepairRequest;
import io.stitchgraph.replication.message.Message.RepairResponse;
import io.stitchgraph.replication.message.Message.TimeoutNow;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import io.stitchgraph.replication.raft.RaftCore;
import io.stitchgraph.replication.verification.DiskVerifier;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica: it routes messages and ticks to its parts, and runs them in order in a step after each batch of events.
 * The state machine is called only from a step or at the end of a message, never from a {@link Replica} method. Owned
 * by the event loop.
 */
final class GroupReplica implements Replica, PeerMonitor.LocalReplica {

    private final GroupContext context;
    private final GroupLog log;
    private final Peers peers;
    /** Takes the longest delay until the next tick. */
    private final LongConsumer requestTick;

    private final BooleanSupplier usesChecksums;
    private final RaftCore core;
    private final DiskVerifier verifier;
    private final StateMachineDriver driver;
    private final LeadershipNotifier notifier;
    private final Election election;
    private final MembershipChanger changer;
    private final CheckpointSender sender;
    private final RepairSender repairSender;
    private final ArchiveSender archiveSender;
    private final CatchUp catchUp;
    private final LogReceiver receiver;
    private final StateAnnouncer announcer;
    private final StatusDescriber describer;
    private @Nullable LogReplicator replicator;
    private boolean isIdle;

    GroupReplica(
            GroupContext.Services services,
            CheckpointStore checkpoints,
            ArchiveStore archives,
            GroupLog log,
            StateMachine machine,
            LongConsumer requestTick,
            BooleanSupplier usesChecksums) {
        this.usesChecksums = usesChecksums;
        context = new GroupContext(services, log, this::runStep);
        this.log = log;
        this.requestTick = requestTick;
        peers = context.peers;
        core = new RaftCore(context.serverId, log, context.random, new ElectionOutput());
        verifier = new DiskVerifier(context, core, () -> createReport(context.serverId));
        driver = new StateMachineDriver(context, checkpoints, archives, core, machine);
        notifier = new LeadershipNotifier(context, driver, machine);
        changer = new MembershipChanger(context, core);
        sender = new CheckpointSender(context, driver);
        repairSender = new RepairSender(context, driver);
        archiveSender = new ArchiveSender(context, driver.getArchive());
        catchUp = new CatchUp(context, core, driver, archives);
        receiver = new LogReceiver(context, core, verifier, catchUp, driver);
        announcer = new StateAnnouncer(context, core, verifier, driver, receiver::hasDiverged);
        describer = new StatusDescriber(context, verifier, driver, catchUp, receiver);
        election = new Election(context, core, verifier, driver, receiver);
    }

    @Override
    public boolean isLeader() {
        LogReplicator active = getActiveReplicator();
        return active != null && driver.isRunning() && driver.getAppliedIndex() >= active.getTermStartIndex();
    }

    @Override
    public int getLeaderId() {
        return core.getLeaderId();
    }

    @Override
    public long getTerm() {
        return log.getTerm();
    }

    @Override
    public long appendEntry(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "entry has length=%d, above %d".formatted(entry.length, MAX_ENTRY_BYTES));
        }
        if (!canAppendEntry() || !core.appendEntry(new Entry(log.getTerm(), entry, null, createChecksumSeed()))) {
            return NOT_APPENDED;
        }
        context.scheduleStep();
        return log.getLastIndex();
    }

    /** The clock differs between two runs from one memory snapshot, unlike the random generator. */
    private int createChecksumSeed() {
        return log.getLastPosition().checksum() == LogPosition.NO_CHECKSUM && usesChecksums.getAsBoolean()
                ? Long.hashCode(context.getNanoTime()) | 1
                : LogPosition.NO_CHECKSUM;
    }

    @Override
    public boolean canAppendEntry() {
        return isLeader()
                && !changer.isTransferring()
                && requireNonNull(replicator).hasCapacity();
    }

    @Override
    public void resumeApplying() {
        context.scheduleStep();
    }

    @Override
    public boolean isVerified() {
        return isInGroupHistory() && driver.getDamage() == null;
    }

    @Override
    public boolean isInGroupHistory() {
        return verifier.isVerified() && !receiver.hasDiverged() && !context.isStopped();
    }

    @Override
    public boolean hasCommittedInCurrentTerm() {
        return log.getPosition(log.getCommitIndex()).term() == log.getTerm();
    }

    @Override
    public boolean hasMajorityContact() {
        return isVerified() && peers.hasMajorityContact();
    }

    @Override
    public List<Integer> getVoters() {
        return log.getMembership().voters();
    }

    @Override
    public List<Integer> listCurrentPeers() {
        return getVoters().stream().filter(peers::isCurrent).toList();
    }

    @Override
    public boolean isPeerIntact(int serverId) {
        return peers.hasIntactState(serverId, 0);
    }

    @Override
    public void setElectionHints(ElectionHints hints) {
        election.setHints(hints);
    }

    @Override
    public void setTargetVoters(List<Integer> serverIds, IntPredicate isIntact) {
        if (!new Membership(serverIds, List.of()).isValid()) {
            throw new IllegalArgumentException("serverIds=" + serverIds + " is empty or repeats an id");
        }
        changer.setTargetVoters(serverIds, isIntact);
    }

    @Override
    public void setZones(BiPredicate<Integer, Integer> sharesZone) {
        changer.setZones(sharesZone);
    }

    @Override
    public void limitBacklog(long maxBytes) {
        if (maxBytes < 1) {
            throw new IllegalArgumentException("maxBytes=" + maxBytes + " must be at least 1");
        }
        context.limitBacklog(maxBytes);
    }

    @Override
    public void extendBacklog(long maxBytes) {
        context.extendBacklog(maxBytes);
    }

    @Override
    public boolean hasReachedTargetVoters() {
        return isLeader() && changer.hasReachedTargetVoters();
    }

    @Override
    public void transferLeadership(int serverId) {
        if (isLeader()) {
            changer.startTransfer(requireNonNull(replicator), serverId);
            context.scheduleStep();
        }
    }

    @Override
    public boolean hasSlowCheckpoints(int serverId) {
        return isLeader() && requireNonNull(replicator).hasSlowCheckpoints(serverId);
    }

    @Override
    public boolean isCatchingUp() {
        return driver.isRestoring() || catchUp.archiveFetcher.isFetching() || catchUp.checkpointFetcher.isDownloading();
    }

    @Override
    public void addActivities(Set<String> activities) {
        if (catchUp.archiveFetcher.isFetching()) {
            activities.add("archive fetch");
        }
        if (driver.isAwaitingReplacement()) {
            activities.add("checkpoint replacement");
        } else if (catchUp.checkpointFetcher.isDownloading()) {
            activities.add("checkpoint download");
        }
    }

    StateMachineDriver getDriver() {
        return driver;
    }

    @Override
    public boolean isCheckpointInTransfer() {
        return sender.hasLeases();
    }

    @Override
    public void rebuildFromPeers(String reason) {
        if (!context.isStopped()) {
            driver.rebuildFromPeers(reason);
        }
    }

    @Override
    public void reportFileDamage(String reason) {
        if (!context.isStopped()) {
            driver.reportFileDamage(reason);
        }
    }

    @Override
    public void forceVerification() {
        if (!context.isStopped()) {
            verifier.forceVerification();
            if (driver.getDamage() != null && !driver.isRestoring()) {
                driver.restoreOwnCheckpoint();
            }
        }
    }

    @Override
    public Recovery getRecovery() {
        return driver.findRecoverySinceLastPayload(log.getTerm());
    }

    @Override
    public @Nullable List<Integer> findAwaitedVoters() {
        return verifier.findAwaitedVoters();
    }

    @Override
    public boolean isAwaitingBootstrap() {
        return verifier.isAwaitingBootstrap();
    }

    @Override
    public boolean hasDiverged() {
        return receiver.hasDiverged();
    }

    @Override
    public OptionalInt preserveNewerLogs() {
        LogReplicator active = getActiveReplicator();
        return active == null ? OptionalInt.empty() : active.preserveNewerLogs();
    }

    @Override
    public void commitOwnLog() {
        if (hasDiverged() && !context.isStopped() && log.getCommitIndex() < log.getLastIndex()) {
            core.commitEntries(log.getLastIndex());
            log.appendStateRecord();
            context.scheduleStep();
        }
    }

    @Override
    public LogTail getLogTail() {
        return new LogTail(
                verifier.getNonce(),
                log.getLastPosition(),
                log.getPosition(log.getCommitIndex()),
                log.listPayloadsAfter(driver.getAppliedIndex()));
    }

    @Override
    public void acceptWitness(long nonce, int minTerm, LogPosition requiredPosition) {
        if (!context.isStopped()) {
            verifier.acceptWitness(nonce, minTerm, requiredPosition);
            context.scheduleStep();
        }
    }

    @Override
    public Status getStatus() {
        long reachableVoterCount = getVoters().stream()
                .filter(id -> id == context.serverId || peers.isReachable(id))
                .count();
        return new Status(
                describer.describeWait(),
                log.getTerm(),
                driver.getAppliedIndex(),
                (int) reachableVoterCount,
                notifier.getElectionCount());
    }

    @Override
    public boolean isBusyLeader() {
        LogReplicator active = getActiveReplicator();
        return active != null && !active.isIdle();
    }

    /** Returns whether the group is healthy and without recent entries. Once that ends, this replica requests a tick. */
    boolean updateIdleness() {
        LogReplicator active = getActiveReplicator();
        isIdle = (active != null ? active.isIdle() : election.hasIdleLeader())
                && verifier.isVerified()
                && peers.hasHeardFromAllMembers(
                        active != null
                                ? PeerMonitor.IDLE_INTERVAL_NANOS
                                : PeerMonitor.IDLE_FOLLOWER_INTERVAL_NANOS + ReplicationHost.NORMAL_TICK_NANOS);
        return isIdle;
    }

    boolean bootstrapReplica() {
        return verifier.bootstrapReplica();
    }

    /** Writes a stop record if the group needs one, and then runs onRecorded, which must stop this replica if told true. */
    void recordStop(boolean keepsMarker, Consumer<Boolean> onRecorded) {
        new ConfirmerSelector(context, keepsMarker, confirmerId -> {
                    boolean hasRecord = confirmerId != GroupLog.NO_CONFIRMER
                            && isInGroupHistory()
                            && verifier.describeWait() == null;
                    if (hasRecord) {
                        log.setConfirmerId(confirmerId);
                    }
                    onRecorded.accept(hasRecord);
                })
                .probeVoters();
    }

    @Nullable
    String findStateDamage() {
        return driver.isAwaitingReplacement() ? null : driver.getDamage();
    }

    boolean isReplaying() {
        return driver.isRestoring() || (driver.isRunning() && driver.getAppliedIndex() < log.getCommitIndex());
    }

    void stop() {
        context.stop();
        driver.cancelPendingRestore();
        catchUp.advanceTransfer(receiver.hasDiverged());
        sender.expireLeases();
    }

    @Override
    public List<Integer> getHeartbeatReceivers() {
        return peers.getKnownMembers();
    }

    @Override
    public Heartbeat.ReplicaState createReport(int receiverId) {
        return announcer.createReport(receiverId, !isBusyLeader());
    }

    @Override
    public void handleContact(int senderId, Peers.Contact contact) {
        Heartbeat.ReplicaState report = contact.report();
        if (!peers.isReachable(senderId)) {
            context.monitor.announceState(senderId);
        }
        peers.putContact(senderId, contact);
        verifier.handleReport(senderId, report);
        election.handleReport(senderId, report);
        boolean hasNewNonce = verifier.updatePeerNonce(senderId, report.nonce());
        boolean hasNewToken = peers.updateToken(senderId, report.token());
        if (hasNewToken) {
            election.handleTokenChange();
        }
        LogReplicator active = getActiveReplicator();
        if (active != null) {
            active.handleReport(senderId, report);
            if (hasNewNonce || hasNewToken) {
                active.discardAcknowledgements();
            }
        }
        finishEvent();
    }

    void handleMessage(int senderId, Message message) {
        switch (message) {
            case AppendRequest request -> {
                if (election.followLeader(request.term(), senderId)) {
                    receiver.handleRequest(senderId, request);
                }
            }
            case ChainedRequest(int leaderId, List<Integer> nextIds, AppendRequest request) -> {
                context.forwardRequest(leaderId, nextIds, request);
                handleMessage(leaderId, request);
            }
            case AppendResponse response -> {
                LogReplicator active = getActiveReplicator();
                if (active != null) {
                    active.handleResponse(senderId, response);
                }
            }
            case VoteRequest request -> election.handleVoteRequest(senderId, request);
            case VoteResponse response -> {
                if (response.isPreVote() && !core.isLeader()) {
                    peers.updateToken(senderId, response.token());
                }
                election.advanceCampaign(senderId, response);
            }
            case TimeoutNow request -> election.advanceCampaign(senderId, request);
            case FramesRequest request -> archiveSender.handleRequest(senderId, request);
            case FramesResponse response -> catchUp.archiveFetcher.handleResponse(senderId, response);
            case ManifestRequest request -> sender.handleManifestRequest(senderId, request);
            case Manifest manifest -> catchUp.checkpointFetcher.handleManifest(senderId, manifest);
            case ChunkRequest request -> sender.handleChunkRequest(senderId, request);
            case Chunk chunk -> catchUp.checkpointFetcher.handleChunk(chunk);
            case RepairRequest request -> {
                if (!receiver.hasDiverged()) {
                    repairSender.handleRequest(senderId, request);
                }
            }
            case RepairResponse response -> catchUp.checkpointRepair.handleResponse(response);
        }
        finishEvent();
    }

    void handleDisconnect(int serverId) {
        if (serverId != context.serverId && !context.isStopped()) {
            peers.markDisconnected(serverId);
            election.forgetLeader(serverId);
            finishEvent();
        }
    }

    /**
     * Runs the timers.
     *
     * @param isLate whether the process has just been paused, in which case this tick applies no failure timeout
     */
    void handleTick(boolean isLate) {
        if (context.isStopped()) {
            return;
        }
        LogReplicator active = getActiveReplicator();
        if (!isLate) {
            peers.removeExpiredContacts();
            election.checkLeaderTimeout();
        }
        if (active != null) {
            active.sendProbes();
            if (!isLate && !active.checkQuorum()) {
                core.becomeFollower(log.getTerm());
            } else if (isLeader()) {
                changer.advanceMembership(active);
            } else if (driver.getDamage() != null) {
                // Damaged replicas would pass the leadership around, and a high term counts as a recovery.
                getVoters().stream()
                        .filter(serverId -> context.peers.hasIntactState(serverId, 0))
                        .forEach(serverId -> changer.startTransfer(active, serverId));
            }
            changer.transferIfBlocked(active);
        }
        context.sampleBacklog();
        sender.expireLeases();
        driver.getArchive().trimLog();
        driver.deleteOrphans();
        finishEvent();
    }

    private void finishEvent() {
        startReplicatorIfElected();
        context.scheduleStep();
        notifyLeadership();
    }

    private void runStep() {
        verifier.evaluateEvidence();
        election.advanceElection();
        startReplicatorIfElected();
        LogReplicator active = getActiveReplicator();
        if (active != null) {
            active.replicateEntries();
            changer.advanceTransfer(active);
        }
        catchUp.advanceTransfer(receiver.hasDiverged());
        announcer.announceChanges();
        if (election.isTimerActive() || catchUp.isFetching() || (active != null && active.isTimerActive())) {
            requestTick.accept(
                    ReplicationHost.FAST_TICK_NANOS + context.getTimeouts().batchNanos());
        } else if (isIdle && !updateIdleness()) {
            requestTick.accept(ReplicationHost.NORMAL_TICK_NANOS);
        }
        notifyLeadership();
        if (!context.isStopped()) {
            driver.advanceState();
            notifyLeadership();
        }
    }

    private void startReplicatorIfElected() {
        if (core.isLeader() && getActiveReplicator() == null) {
            replicator = new LogReplicator(context, core);
        }
    }

    private @Nullable LogReplicator getActiveReplicator() {
        return replicator != null && replicator.isActive() ? replicator : null;
    }

    private void notifyLeadership() {
        notifier.updateLeadership(getLeaderId(), isLeader());
    }

    private final class ElectionOutput implements RaftCore.ElectionOutput {
        @Override
        public long getToken(int serverId) {
            return serverId == context.serverId ? verifier.getToken() : peers.getToken(serverId);
        }

        @Override
        public void sendMessage(int serverId, Message message) {
            election.sendMessage(serverId, message);
        }
    }
}
