package io.stitchgraph.replication;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static java.util.Objects.requireNonNull;

import io.microraft.model.message.RaftMessage;
import io.stitchgraph.replication.Message.AppendRequest;
import io.stitchgraph.replication.Message.AppendResponse;
import io.stitchgraph.replication.Message.ChainedRequest;
import io.stitchgraph.replication.Message.Chunk;
import io.stitchgraph.replication.Message.ChunkRequest;
import io.stitchgraph.replication.Message.Manifest;
import io.stitchgraph.replication.Message.ManifestRequest;
import io.stitchgraph.replication.Message.TimeoutNow;
import io.stitchgraph.replication.Message.VoteRequest;
import io.stitchgraph.replication.Message.VoteResponse;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica: it routes messages and ticks to its parts, and runs them in order in a step after each batch of events.
 * The state machine is called only from a step or at the end of a message, never from a {@link Replica} method. Owned
 * by the event loop.
 */
final class GroupReplica implements Replica {
    /** A healthy replica is at most a few entries behind the commit index that its peers last reported. */
    static final int MAX_CAUGHT_UP_LAG = 256;

    private final GroupContext context;
    private final GroupLog log;
    private final Peers peers;
    /** Takes the longest delay until the next tick. */
    private final LongConsumer requestTick;

    private final RaftCore core;
    private final DiskVerifier verifier;
    private final StateMachineDriver driver;
    private final LeadershipNotifier notifier;
    private final Election election;
    private final MembershipChanger changer;
    private final CheckpointSender sender;
    private final CheckpointFetcher fetcher;
    private final LogReceiver receiver;
    private @Nullable LogReplicator replicator;
    private @Nullable Announcement announcement;
    private boolean isIdle;

    /** The state whose change the peers learn at once. */
    private record Announcement(
            int term, int leaderId, long token, long nonce, Membership membership, Generations generations) {}

    GroupReplica(GroupContext.Services services, GroupLog log, StateMachine machine, LongConsumer requestTick) {
        context = new GroupContext(services, log, this::runStep);
        this.log = log;
        this.requestTick = requestTick;
        peers = context.peers;
        core = new RaftCore(context.serverId, log, context.random, this::sendElectionMessage);
        verifier = new DiskVerifier(context, core, () -> createReport(context.serverId));
        driver = new StateMachineDriver(context, core, machine);
        notifier = new LeadershipNotifier(context, driver, machine);
        changer = new MembershipChanger(context, core);
        sender = new CheckpointSender(context, driver);
        fetcher = new CheckpointFetcher(context, core, driver);
        receiver = new LogReceiver(context, core, verifier, fetcher, driver);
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
        if (!canAppendEntry() || !core.appendEntry(new Entry(log.getTerm(), entry, null))) {
            return NOT_APPENDED;
        }
        context.scheduleStep();
        return log.getLastIndex();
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
        return verifier.isVerified() && driver.getDamage() == null && !receiver.hasDiverged() && !context.isStopped();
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
    public void rebuildFromPeers(String reason) {
        if (!context.isStopped()) {
            driver.rebuildFromPeers(reason);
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
    public boolean hasDiverged() {
        return receiver.hasDiverged();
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
    public void acceptWitness(long nonce, int minTerm, LogPosition floor) {
        if (!context.isStopped()) {
            verifier.acceptWitness(nonce, minTerm, floor);
            context.scheduleStep();
        }
    }

    @Override
    public Status getStatus() {
        long reachableVoterCount = getVoters().stream()
                .filter(id -> id == context.serverId || peers.isReachable(id))
                .count();
        return new Status(
                describeWait(),
                log.getTerm(),
                driver.getAppliedIndex(),
                (int) reachableVoterCount,
                notifier.getElectionCount());
    }

    /** Returns whether this replica leads and has sent entries or probes recently. */
    boolean isBusyLeader() {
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

    void stop() {
        context.stop();
        fetcher.advanceTransfer();
        sender.expireLeases();
    }

    List<Integer> getHeartbeatReceivers() {
        return peers.getKnownMembers();
    }

    Heartbeat.Report createReport(int receiverId) {
        return new Heartbeat.Report(
                log.getGroupId(),
                log.getTerm(),
                getAnnouncedLeaderId(),
                core.isCandidate() || core.isLeader(),
                !isBusyLeader(),
                verifier.getTrust(),
                log.getLastPosition(),
                log.getPosition(log.getCommitIndex()),
                log.getDeletedPosition(),
                log.getMembership(),
                log.getMembershipAt(log.getCommitIndex()),
                log.getDurableGenerations(),
                verifier.getToken(),
                verifier.getNonce(),
                verifier.getPeerNonce(receiverId));
    }

    void handleContact(int senderId, Peers.Contact contact) {
        Heartbeat.Report report = contact.report();
        if (!peers.isReachable(senderId)) {
            context.monitor.announceState(senderId);
        }
        peers.putContact(senderId, contact);
        verifier.mergeGenerations(senderId, report.generations());
        election.handleReport(senderId, report);
        boolean hasNewNonce = verifier.updatePeerNonce(senderId, report.nonce());
        boolean hasNewToken = peers.updateToken(senderId, report.token());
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
            case ManifestRequest request -> sender.handleManifestRequest(senderId, request);
            case Manifest manifest -> fetcher.handleManifest(senderId, manifest);
            case ChunkRequest request -> sender.handleChunkRequest(senderId, request);
            case Chunk chunk -> fetcher.handleChunk(chunk);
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
     * @param isLate whether the process has just been paused, so that its peers' silence is no evidence of a failure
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
                getVoters().forEach(serverId -> changer.startTransfer(active, serverId));
            }
        }
        sender.expireLeases();
        trimLog();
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
        fetcher.advanceTransfer();
        announceChanges();
        if (election.isTimerActive() || fetcher.isFetching() || (active != null && active.isTimerActive())) {
            requestTick.accept(
                    ReplicationHost.FAST_TICK_NANOS + context.getContention().batchNanos());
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

    private int getAnnouncedLeaderId() {
        return core.isLeader() && !log.isVoteDurable() ? NO_LEADER : core.getLeaderId();
    }

    private void sendElectionMessage(int receiverId, RaftMessage raftMessage) {
        Message message =
                MicroRaftModel.toElectionMessage(raftMessage, verifier.getToken(), peers.getToken(receiverId));
        if (message != null) {
            election.sendMessage(receiverId, message);
        }
    }

    private void announceChanges() {
        var current = new Announcement(
                log.getTerm(),
                getAnnouncedLeaderId(),
                verifier.getToken(),
                verifier.getNonce(),
                log.getMembership(),
                log.getDurableGenerations());
        if (!current.equals(announcement)) {
            announcement = current;
            getHeartbeatReceivers().forEach(context.monitor::announceState);
        }
    }

    private void notifyLeadership() {
        notifier.updateLeadership(getLeaderId(), isLeader());
    }

    /** Keeps entries from before the checkpoint for members that lag: many if they are reachable, otherwise few. */
    private void trimLog() {
        long checkpointIndex = log.getCheckpoint().getIndex();
        if (log.getBaseIndex() < checkpointIndex) {
            long neededIndex = peers.findLowestCommitIndex();
            long maxBytes = neededIndex < checkpointIndex ? context.getMaxBacklogBytes() : context.getCheckpointBytes();
            log.trimEntries(peers.hasUnreachableMember() ? 0 : neededIndex, maxBytes);
        }
    }

    private @Nullable String describeWait() {
        String verificationWait = verifier.describeWait();
        if (receiver.hasDiverged()) {
            return "diverged: the group has lost entries that this replica committed; unless it rejoins by itself,"
                    + " save its data directory and then empty it";
        } else if (driver.getDamage() != null) {
            return "damaged: " + driver.getDamage() + "; fetching a checkpoint from a peer";
        } else if (verificationWait != null) {
            return verificationWait;
        } else if (driver.isRestoring()) {
            return "restoring a checkpoint";
        } else if (fetcher.isFetching()) {
            return "behind the leader's log; fetching a checkpoint";
        } else if (!getVoters().contains(context.serverId)) {
            return log.getMembership().isMember(context.serverId) ? "learner: not yet a voter" : "not a member";
        } else if (!peers.hasMajorityContact()) {
            return "no contact with a majority of the verified voters " + getVoters();
        }
        long lagCount = peers.findHighestCommitIndex() - driver.getAppliedIndex();
        return lagCount > MAX_CAUGHT_UP_LAG ? "behind by " + lagCount + " entries" : null;
    }
}
