package io.stitchgraph.replication.consensus;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.ElectionHints;
import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.log.DiskState;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.VoteKind;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import io.stitchgraph.replication.raft.RaftCore;
import io.stitchgraph.replication.verification.DiskVerifier;
import java.util.List;

/**
 * Detects the loss of a leader, decides when to campaign, and keeps an unverified replica out of elections. The rules
 * of voting are in {@link RaftCore}. Owned by the event loop.
 *
 * <p>Voters campaign in the order of the membership, so a split vote is rare. Every campaign begins with a pre-vote,
 * which a replica that still hears its leader refuses. An election's timeout grows with the voters' sync times.
 */
public final class Election {
    private static final long LEADER_TIMEOUT_NANOS = MILLISECONDS.toNanos(280);

    /** After this much silence the leader is asked for a heartbeat in each round, to get past a lossy link. */
    private static final long LEADER_PROBE_NANOS = MILLISECONDS.toNanos(130);

    /** Extends both periods after a heartbeat from an idle leader. */
    private static final long IDLE_ALLOWANCE_NANOS = MILLISECONDS.toNanos(300);

    private static final long RANK_DELAY_NANOS = MILLISECONDS.toNanos(20);
    private static final long FIRST_TERM_RANK_DELAY_NANOS = MILLISECONDS.toNanos(400);

    /** A replica with a damaged state leads only as a last resort, to pass on entries that no other voter has. */
    private static final long DAMAGED_DELAY_NANOS = SECONDS.toNanos(1);

    /** Longer than the rank delay of the last of five voters. */
    private static final long FOLLOWER_PREFERENCE_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final long PRE_VOTE_RETRY_NANOS = MILLISECONDS.toNanos(15);
    private static final long ELECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(120);
    private static final long STALE_REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_SYNC_ALLOWANCE_NANOS = SECONDS.toNanos(2);
    private static final int MAX_BACKOFF_SHIFT = 4;

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final DiskVerifier verifier;
    private final StateMachineDriver driver;
    private final LogReceiver receiver;
    private final LeaderProber prober;
    private ElectionHints hints = new ElectionHints() {};
    private long leaderContactNanos;
    private int lastLeaderId = NO_LEADER;
    private int observedTerm;
    private boolean wasEligible;

    /** The next campaign is due at this time, plus the sync allowance while an election is in progress. */
    private long campaignNanos;

    private boolean isElectionInProgress;

    /** Whether this replica has voted for a peer, and has not heard of a leader since. */
    private boolean hasOpenVote;

    private boolean hasYielded;
    private boolean hasStaleVoteRequest;
    private int preVoteCount;
    private int leaderlessTermCount;

    public Election(
            GroupContext context,
            RaftCore core,
            DiskVerifier verifier,
            StateMachineDriver driver,
            LogReceiver receiver) {
        this.context = context;
        this.core = core;
        this.verifier = verifier;
        this.driver = driver;
        this.receiver = receiver;
        log = context.log;
        observedTerm = log.getTerm();
        prober = new LeaderProber(context);
    }

    public void setHints(ElectionHints hints) {
        this.hints = hints;
    }

    /** Returns whether a deadline is near, so that ticks should be frequent. */
    public boolean isTimerActive() {
        if (core.getLeaderId() == NO_LEADER) {
            return wasEligible && (preVoteCount <= 2 * MAX_BACKOFF_SHIFT || isElectionInProgress);
        }
        return !core.isLeader() && (usesProber() || getLeaderSilenceNanos() > LEADER_PROBE_NANOS);
    }

    /** Returns whether the leader's last message was a recent heartbeat that said that it is idle. */
    public boolean hasIdleLeader() {
        return core.getLeaderId() != NO_LEADER && leaderContactNanos - context.getNanoTime() > 0;
    }

    /** Records a message from the leader of term, and returns false if that term is over. */
    public boolean followLeader(int term, int leaderId) {
        if (term < log.getTerm()) {
            return false;
        }
        core.followLeader(term, leaderId);
        leaderContactNanos = context.getNanoTime();
        prober.recordLeaderMessage(leaderId);
        return true;
    }

    public void handleReport(int senderId, Heartbeat.ReplicaState report) {
        prober.recordAnswer(senderId);
        if (report.leaderId() == senderId) {
            if (followLeader(report.term(), senderId) && report.isIdle()) {
                leaderContactNanos += IDLE_ALLOWANCE_NANOS;
            }
        } else if (report.term() > log.getTerm() && log.getMembership().isMember(senderId)) {
            core.becomeFollower(report.term());
        } else if (report.term() == log.getTerm() && !report.isCandidate()) {
            forgetLeader(senderId);
        }
    }

    /** Called when a voter's token has changed, after which it ignores the vote request that it was sent. */
    public void handleTokenChange() {
        hasStaleVoteRequest = core.isCandidate();
    }

    /** Stops following serverId if it is the leader. */
    public void forgetLeader(int serverId) {
        if (core.getLeaderId() == serverId) {
            core.becomeFollower(log.getTerm());
        }
    }

    public void handleVoteRequest(int senderId, VoteRequest request) {
        // A vote that is still being synced belongs to an election in progress, which a pre-vote would restart.
        boolean isAllowed = request.kind() == VoteKind.PRE_VOTE
                ? log.isVoteDurable()
                : request.receiverToken() == verifier.getToken();
        if (isAllowed && verifier.canVoteFor(request.last())) {
            core.handleElectionMessage(senderId, request);
        }
    }

    /** Handles a vote response or a {@link TimeoutNow}, either of which can make this replica a candidate or leader. */
    public void advanceCampaign(int senderId, Message message) {
        boolean isSupport = !(message instanceof VoteResponse response) || response.isGranted();
        if (isEligible() && !(isSupport && lacksCommittedEntryOf(senderId))) {
            core.handleElectionMessage(senderId, message);
        }
    }

    /**
     * Raft compares only the ends of two logs. A log from an abandoned history can end in a higher term than the group's,
     * and must still not win with the vote of a replica whose committed entries it lacks. A disk that is known
     * to be outdated may have committed them in a term that a witness has fenced. It keeps them, because it then diverges.
     */
    private boolean lacksCommittedEntryOf(int voterId) {
        Peers.Contact contact = context.peers.getContacts().get(voterId);
        return contact != null
                && contact.report().diskState() != DiskState.LOST
                && log.lacksPosition(contact.report().committed());
    }

    public void sendMessage(int receiverId, Message message) {
        if (message instanceof VoteResponse response && response.isPreVote()) {
            context.sendMessage(receiverId, message);
            if (response.isGranted()) {
                yieldToCandidate(receiverId);
            }
        } else if (message instanceof VoteRequest request && request.kind() == VoteKind.PRE_VOTE) {
            context.sendMessage(receiverId, message);
        } else {
            context.sendWhenDurable(receiverId, message);
            if (message instanceof VoteResponse vote && vote.isGranted() && core.getLeaderId() == NO_LEADER) {
                // A pre-vote of this replica that is still open would depose the winner, and then lose for its shorter
                // log.
                abandonCampaign();
                hasOpenVote = true;
            }
        }
    }

    /** Forgets a leader that has been silent for too long. */
    public void checkLeaderTimeout() {
        int leaderId = core.getLeaderId();
        if (leaderId != NO_LEADER && !core.isLeader()) {
            long silenceNanos = getLeaderSilenceNanos();
            if (silenceNanos > LEADER_TIMEOUT_NANOS || (usesProber() && prober.checkTimeout(leaderId))) {
                forgetLeader(leaderId);
            }
            if (silenceNanos > LEADER_PROBE_NANOS) {
                context.monitor.probePeer(leaderId);
            }
        }
    }

    /** Campaigns if there is no leader and it is this replica's turn. */
    public void advanceElection() {
        boolean hasNewTerm = log.getTerm() != observedTerm;
        observedTerm = log.getTerm();
        if (core.getLeaderId() != NO_LEADER) {
            lastLeaderId = core.getLeaderId();
            wasEligible = false;
            hasOpenVote = false;
            leaderlessTermCount = 0;
            return;
        }
        if (!isEligible()) {
            wasEligible = false;
            return;
        }
        long now = context.getNanoTime();
        if (!wasEligible) {
            wasEligible = true;
            preVoteCount = 0;
            hasYielded = false;
            // A replica can vote before it may campaign, and must then still wait for that election.
            isElectionInProgress = hasOpenVote && campaignNanos - now > 0;
            campaignNanos = (isElectionInProgress ? campaignNanos : now) + getRankDelayNanos();
        }
        if (hasNewTerm) {
            awaitElection(leaderlessTermCount++);
        }
        if (hasStaleVoteRequest && core.isCandidate() && campaignNanos - now > STALE_REQUEST_TIMEOUT_NANOS) {
            campaignNanos = now + STALE_REQUEST_TIMEOUT_NANOS;
        }
        hasStaleVoteRequest = false;
        if (now - campaignNanos >= (isElectionInProgress ? 3 * getSlowestSyncNanos() : 0) && log.isVoteDurable()) {
            isElectionInProgress = false;
            hasYielded = false;
            campaignNanos = now + addJitter(PRE_VOTE_RETRY_NANOS << Math.min(preVoteCount++ / 2, MAX_BACKOFF_SHIFT));
            core.startElection();
            context.scheduleStep();
        }
    }

    /** Among many servers on one host, the probes would cost more than they gain. */
    private boolean usesProber() {
        return context.getTimeouts().batchNanos() == 0 && hints.needsFastFailover();
    }

    /** Does not count the time that a healthy leader may wait for a core. */
    private long getLeaderSilenceNanos() {
        return context.getNanoTime()
                - leaderContactNanos
                - context.getTimeouts().getExtraTimeoutNanos();
    }

    private boolean isEligible() {
        return verifier.isVerified()
                && verifier.canVoteFor(log.getLastPosition())
                && !driver.isRestoring()
                && !receiver.hasDiverged()
                && log.getMembership().voters().contains(context.serverId)
                && hints.mayCampaign();
    }

    /**
     * Lets a peer's pre-vote go ahead. Of two that cross, the one from the lower server id continues. This happens once
     * between campaigns, so that a peer that cannot win does not block the group, and never for the last leader, which may be unable to receive.
     */
    private void yieldToCandidate(int candidateId) {
        boolean hasPriority = candidateId != lastLeaderId && (preVoteCount == 0 || candidateId < context.serverId);
        if (hasPriority && wasEligible && !hasYielded && !core.isCandidate()) {
            hasYielded = true;
            abandonCampaign();
        }
    }

    private void abandonCampaign() {
        awaitElection(0);
        core.becomeFollower(log.getTerm());
    }

    private void awaitElection(int failureCount) {
        isElectionInProgress = true;
        campaignNanos = context.getNanoTime()
                + context.getTimeouts().getExtraTimeoutNanos()
                + addJitter(ELECTION_TIMEOUT_NANOS * (1 + Math.min(failureCount, MAX_BACKOFF_SHIFT)));
    }

    /** A slow disk also delays a campaign, so that a faster replica leads. */
    private long getRankDelayNanos() {
        if (!driver.isRunning()) {
            return DAMAGED_DELAY_NANOS;
        }
        List<Integer> voters = log.getMembership().voters();
        int rank = voters.indexOf(context.serverId);
        if (voters.subList(0, rank).contains(lastLeaderId)) {
            rank--;
        }
        long syncNanos = context.monitor.getSyncNanos();
        long diskDelayNanos = syncNanos > RANK_DELAY_NANOS ? Math.min(syncNanos, ELECTION_TIMEOUT_NANOS) : 0;
        return rank * (log.getTerm() == 0 ? FIRST_TERM_RANK_DELAY_NANOS : RANK_DELAY_NANOS)
                + diskDelayNanos
                + (hints.prefersToFollow() ? FOLLOWER_PREFERENCE_DELAY_NANOS : 0);
    }

    /** Leaves out the peers whose sync exceeds the allowance, if the other voters are a majority. */
    private long getSlowestSyncNanos() {
        long slowestNanos = context.monitor.getSyncNanos();
        for (Peers.Contact contact : context.peers.getContacts().values()) {
            if (contact.syncNanos() <= MAX_SYNC_ALLOWANCE_NANOS || !hasResponsiveMajority()) {
                slowestNanos = Math.max(slowestNanos, contact.syncNanos());
            }
        }
        return Math.min(slowestNanos, MAX_SYNC_ALLOWANCE_NANOS);
    }

    private boolean hasResponsiveMajority() {
        List<Integer> voters = log.getMembership().voters();
        return voters.stream()
                        .filter(id -> id == context.serverId || canVoteWithinAllowance(id))
                        .count()
                > voters.size() / 2;
    }

    private boolean canVoteWithinAllowance(int peerId) {
        Peers.Contact contact = context.peers.getContacts().get(peerId);
        return contact != null && contact.syncNanos() <= MAX_SYNC_ALLOWANCE_NANOS && context.peers.isCurrent(peerId);
    }

    private long addJitter(long nanos) {
        return nanos + context.random.nextLong(nanos);
    }
}
