package io.stitchgraph.replication.raft;

import static io.stitchgraph.replication.Replica.NO_LEADER;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.TimeoutNow;
import io.stitchgraph.replication.message.Message.VoteKind;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts to and from MicroRaft's model. MicroRaft receives each entry's term and membership but not its payload, so
 * its log, which is bounded by a count of entries, uses little heap.
 */
final class MicroRaftModel {
    static final String GROUP_ID = "group";

    /** The operation of every entry that does not change the membership. */
    static final Object OPAQUE_OPERATION = "entry";

    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** A server. */
    record Endpoint(int serverId) implements RaftEndpoint {
        @Override
        public Object getId() {
            return serverId;
        }
    }

    private MicroRaftModel() {}

    static int toServerId(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? NO_LEADER : ((Endpoint) endpoint).serverId();
    }

    /**
     * A membership operation names no member as removed. MicroRaft terminates a node that applies its own removal, even
     * when it replays that entry after it has been added again.
     */
    static Object toOperation(Entry entry) {
        Membership membership = entry.membership();
        if (membership == null) {
            return OPAQUE_OPERATION;
        }
        UpdateRaftGroupMembersOp.UpdateRaftGroupMembersOpBuilder builder =
                FACTORY.createUpdateRaftGroupMembersOpBuilder();
        return builder.setMembers(toEndpoints(membership.getMembers()))
                .setVotingMembers(toEndpoints(membership.voters()))
                .setEndpoint(new Endpoint(NO_LEADER))
                .setMode(MembershipChangeMode.ADD_LEARNER)
                .build();
    }

    /** Presents the committed prefix of log as a snapshot, followed by the uncommitted entries. */
    static RestoredRaftState toRestoredState(int serverId, GroupLog log) {
        LogPosition committed = log.getPosition(log.getCommitIndex());
        Membership membership = log.getMembershipAt(committed.index());
        SnapshotEntry snapshot = FACTORY.createSnapshotEntryBuilder()
                .setIndex(committed.index())
                .setTerm(committed.term())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(toMembersView(committed.index(), membership))
                .build();
        List<LogEntry> entries = LongStream.rangeClosed(committed.index() + 1, log.getLastIndex())
                .mapToObj(index -> toLogEntry(index, log.getEntry(index)))
                .toList();
        // The initial members equal the snapshot's: a change of role during the restore would use a null store.
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(serverId))
                        .setVoting(membership.voters().contains(serverId))
                        .build(),
                toMembersView(0, membership),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(log.getTerm())
                        .setVotedFor(log.getVotedFor() == GroupLog.NO_VOTE ? null : new Endpoint(log.getVotedFor()))
                        .build(),
                snapshot,
                entries);
    }

    static RaftMessage toRaftMessage(int senderId, Message message) {
        var sender = new Endpoint(senderId);
        return switch (message) {
            case AppendRequest request -> toAppendEntriesRequest(sender, request);
            case VoteRequest request
            when request.kind() == VoteKind.PRE_VOTE ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(request.term())
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .build();
            case VoteRequest request ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(request.term())
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .setSticky(request.kind() == VoteKind.VOTE)
                        .build();
            case VoteResponse response
            when response.isPreVote() ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(response.term())
                        .setGranted(response.isGranted())
                        .build();
            case VoteResponse response ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(response.term())
                        .setGranted(response.isGranted())
                        .build();
            case TimeoutNow request ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(request.term())
                        .setLastLogTerm(request.last().term())
                        .setLastLogIndex(request.last().index())
                        .build();
            default -> throw new IllegalArgumentException("MicroRaft does not handle " + message.getClass());
        };
    }

    /** Returns the election message, or null for a message of any other kind. */
    static @Nullable Message toElectionMessage(RaftMessage message, long ownToken, long receiverToken) {
        int term = message.getTerm();
        return switch (message) {
            case PreVoteRequest request ->
                new VoteRequest(
                        VoteKind.PRE_VOTE,
                        term,
                        new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()),
                        receiverToken);
            case io.microraft.model.message.VoteRequest request ->
                new VoteRequest(
                        request.isSticky() ? VoteKind.VOTE : VoteKind.TRANSFER_VOTE,
                        term,
                        new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()),
                        receiverToken);
            case PreVoteResponse response -> new VoteResponse(true, term, response.isGranted(), ownToken);
            case io.microraft.model.message.VoteResponse response ->
                new VoteResponse(false, term, response.isGranted(), ownToken);
            default -> null;
        };
    }

    private static RaftMessage toAppendEntriesRequest(Endpoint sender, AppendRequest request) {
        List<LogEntry> entries = new ArrayList<>(request.entries().size());
        for (Entry entry : request.entries()) {
            entries.add(toLogEntry(request.previous().index() + 1 + entries.size(), entry));
        }
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(request.term())
                .setPreviousLogTerm(request.previous().term())
                .setPreviousLogIndex(request.previous().index())
                .setCommitIndex(request.commitIndex())
                .setLogEntries(entries)
                .build();
    }

    private static LogEntry toLogEntry(long index, Entry entry) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(index)
                .setTerm(entry.term())
                .setOperation(toOperation(entry))
                .build();
    }

    private static RaftGroupMembersView toMembersView(long index, Membership membership) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(toEndpoints(membership.getMembers()))
                .setVotingMembers(toEndpoints(membership.voters()))
                .build();
    }

    private static List<RaftEndpoint> toEndpoints(List<Integer> serverIds) {
        return serverIds.stream().<RaftEndpoint>map(Endpoint::new).toList();
    }
}
