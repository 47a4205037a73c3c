package io.stitchgraph.replication.raft;

import static io.stitchgraph.replication.Replica.NO_LEADER;

import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.raft.MicroRaftModel.Endpoint;
import io.stitchgraph.replication.raft.MicroRaftPorts.Output;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;

/**
 * A MicroRaft node as a synchronous state machine over a {@link GroupLog}. MicroRaft decides terms, pre-votes, votes,
 * roles, log matching, truncation and which membership is in effect. Its timers and the leader's sender are replaced;
 * journal/raft-library.md gives the reasons. This is the only class that uses MicroRaft's internal API.
 */
public final class RaftCore {
    public static final long REJECTED = -1;
    public static final int MAX_UNCOMMITTED_ENTRIES = 1024;

    private static final int LEASE_SECONDS = 1;
    private static final RaftConfig CONFIG = RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(LEASE_SECONDS)
            .setLeaderHeartbeatTimeoutSecs(LEASE_SECONDS)
            .setCommitCountToTakeSnapshot(2048)
            .setMaxPendingLogEntryCount(4 * MAX_UNCOMMITTED_ENTRIES)
            .build();

    /** Receives the pre-vote and vote messages that MicroRaft sends. */
    public interface ElectionOutput {
        /** Returns the token of this replica or, as last reported, of a peer. */
        long getToken(int serverId);

        void sendMessage(int serverId, Message message);
    }

    private final int serverId;
    private final GroupLog log;
    private final Random random;
    private final MicroRaftPorts ports;
    private final ElectionOutput electionOutput;
    private RaftNodeImpl node;

    /** MicroRaft's clock. It advances only when the leader is forgotten, which ends the refusal of other candidates. */
    private Instant logicalTime = Instant.ofEpochSecond(LEASE_SECONDS);

    public RaftCore(int serverId, GroupLog log, Random random, ElectionOutput electionOutput) {
        this.serverId = serverId;
        this.log = log;
        this.random = random;
        this.electionOutput = electionOutput;
        ports = new MicroRaftPorts(log);
        reloadNode();
    }

    /** Replaces the node with a follower that has no leader, after the log has changed outside MicroRaft. */
    public void reloadNode() {
        InstantSource clock = () -> logicalTime;
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(MicroRaftModel.GROUP_ID)
                .setRestoredState(MicroRaftModel.toRestoredState(serverId, log))
                .setConfig(CONFIG)
                .setExecutor(ports)
                .setStore(ports)
                .setTransport(ports)
                .setStateMachine(ports)
                .setRandom(random)
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
        node.start().join();
        // Starting begins a pre-vote, which an unverified replica must not do.
        ports.takeOutputs();
        becomeFollower(log.getTerm());
    }

    public boolean isLeader() {
        return node.state().role() == RaftRole.LEADER;
    }

    public boolean isCandidate() {
        return node.state().role() == RaftRole.CANDIDATE;
    }

    public int getLeaderId() {
        return MicroRaftModel.toServerId(node.state().leader());
    }

    /** Moves to term, which must not be lower than the current one, with no leader and no election in progress. */
    public void becomeFollower(int term) {
        node.toFollower(term);
        finishCall();
    }

    /** Records a contact with the leader of term, which must not be lower than the current one. */
    public void followLeader(int term, int leaderId) {
        if (term > log.getTerm() || getLeaderId() == NO_LEADER) {
            node.toFollower(term);
            node.leader(new Endpoint(leaderId));
        } else if (getLeaderId() != leaderId) {
            throw new IllegalStateException("groupId=%d has two leaders in term=%d: serverId=%d and serverId=%d"
                    .formatted(log.getGroupId(), term, getLeaderId(), leaderId));
        }
        node.leaderHeartbeatReceived();
    }

    /** Moves to at least minTerm and gives up the vote of that term, which a lost disk may have used. */
    public void forfeitVote(int minTerm) {
        if (minTerm > log.getTerm()) {
            becomeFollower(minTerm);
        }
        if (log.getVotedFor() == GroupLog.NO_VOTE) {
            node.state().grantVote(log.getTerm(), new Endpoint(serverId));
        }
    }

    /** Starts a pre-vote, or takes the lead at once as the only voter. */
    public void startElection() {
        node.toFollower(log.getTerm());
        if (log.getMembership().voters().size() == 1) {
            node.toCandidate(false);
            node.toLeader();
        } else {
            node.preCandidate();
        }
        finishCall();
    }

    public void handleElectionMessage(int senderId, Message message) {
        node.handle(MicroRaftModel.toRaftMessage(senderId, message));
        finishCall();
    }

    /** Returns the last index that is known to match the leader's log, or {@link #REJECTED}. */
    public long handleAppendRequest(int senderId, AppendRequest request) {
        ports.offerEntries(request.previous().index() + 1, request.entries());
        node.handle(MicroRaftModel.toRaftMessage(senderId, request));
        for (Output output : finishCall()) {
            if (output.message() instanceof AppendEntriesSuccessResponse response) {
                return response.getLastLogIndex();
            }
        }
        return REJECTED;
    }

    /** Appends entry as the leader, and returns whether MicroRaft accepted it. */
    public boolean appendEntry(Entry entry) {
        long index = log.getLastIndex() + 1;
        ports.offerEntries(index, List.of(entry));
        node.replicate(MicroRaftModel.toOperation(entry));
        finishCall();
        return log.getLastIndex() == index;
    }

    /** Commits the entries up to index as the leader. */
    public void commitEntries(long index) {
        node.state().commitIndex(index);
        node.applyLogEntries();
        finishCall();
    }

    /** Checks the node, because MicroRaft's handlers log an exception and carry on, and passes on its outputs. */
    private List<Output> finishCall() {
        long lastIndex = node.state().log().lastLogOrSnapshotIndex();
        int voterCount = node.state().votingMemberCount();
        if (RaftNodeStatus.isTerminal(node.getStatus())
                || node.state().term() != log.getTerm()
                || lastIndex != log.getLastIndex()
                || voterCount != log.getMembership().voters().size()
                || node.state().lastApplied() != node.state().commitIndex()) {
            throw new IllegalStateException(
                    "groupId=%d: MicroRaft has status=%s term=%d lastIndex=%d voterCount=%d; the log has term=%d, lastIndex=%d and %s"
                            .formatted(
                                    log.getGroupId(),
                                    node.getStatus(),
                                    node.state().term(),
                                    lastIndex,
                                    voterCount,
                                    log.getTerm(),
                                    log.getLastIndex(),
                                    log.getMembership()));
        }
        log.advanceCommitIndex(node.state().commitIndex());
        if (node.state().leader() == null) {
            logicalTime = logicalTime.plusSeconds(LEASE_SECONDS);
        }
        List<Output> outputs = ports.takeOutputs();
        for (Output output : outputs) {
            sendElectionMessage(output.serverId(), output.message());
        }
        return outputs;
    }

    private void sendElectionMessage(int receiverId, RaftMessage raftMessage) {
        Message message = MicroRaftModel.toElectionMessage(
                raftMessage, electionOutput.getToken(serverId), electionOutput.getToken(receiverId));
        if (message != null) {
            electionOutput.sendMessage(receiverId, message);
        }
    }
}
