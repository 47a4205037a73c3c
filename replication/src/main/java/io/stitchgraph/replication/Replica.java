package io.stitchgraph.replication;

import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** This server's member of one Raft group. Called on the event loop only. Getters are cheap enough for each request. */
public interface Replica {
    int NO_LEADER = -1;
    long NOT_APPENDED = -1;
    int MAX_ENTRY_BYTES = 16 << 20;

    /** Returns true if this replica leads its term and has applied every entry of earlier terms. */
    boolean isLeader();

    /** Returns the server that is believed to lead, or {@link #NO_LEADER}. */
    int getLeaderId();

    /** Returns the current term: at least every term in which a verified replica has voted or accepted an entry. */
    long getTerm();

    /**
     * Appends entry and returns its index, or returns {@link #NOT_APPENDED}. It has committed exactly if the state
     * machine receives that index with the current term. Takes ownership of entry.
     */
    long appendEntry(byte[] entry);

    /** Returns false if {@link #appendEntry} would refuse now, which spares the caller encoding a large entry. */
    boolean canAppendEntry();

    /** Reports that {@link StateMachine#canApplyEntry} may have become true. */
    void resumeApplying();

    /** Returns true once this replica has shown that its disk did not go back in time, so it may vote and answer. */
    boolean isVerified();

    /** Like {@link #isVerified}, but also true while the state is damaged: what is intact belongs to the group's history. */
    boolean isInGroupHistory();

    /** Returns true once this replica has committed an entry of the current term, whose leader then has all of its committed entries. */
    boolean hasCommittedInCurrentTerm();

    /** Returns false from less than 2 s after the last contact with a majority of verified voters, itself included. */
    boolean hasMajorityContact();

    /** Returns the voters of the newest configuration in the log. */
    List<Integer> getVoters();

    /** Returns the other voters that are connected, verified, and had about all committed entries at their last report. */
    List<Integer> listCurrentPeers();

    /** Returns whether the replica of serverId reported no damage and no divergence, and had its state machine running. */
    boolean isPeerIntact(int serverId);

    void setElectionHints(ElectionHints hints);

    /**
     * Sets the members that this replica, while it leads, moves the group to: one change at a time, additions first. A
     * learner becomes a voter once it has caught up and isIntact accepts its server id. A reachable voter is removed
     * only if isIntact accepts a majority of the others.
     */
    void setTargetVoters(List<Integer> serverIds, IntPredicate isIntact);

    /** sharesZone accepts two server ids if they are on one machine, or in one zone although the cluster has enough zones. */
    void setZones(BiPredicate<Integer, Integer> sharesZone);

    /** Caps the backlog of this replica at maxBytes, and its checkpointBytes at a third of that. */
    void limitBacklog(long maxBytes);

    /**
     * For a state whose checkpoint is larger than the entries between two of them. If maxBytes exceeds the default
     * backlog, it becomes the backlog, and checkpoints stay 5 s apart until half of it has filled.
     */
    void extendBacklog(long maxBytes);

    /** Returns true if this replica leads and the committed members are exactly the target voters. */
    boolean hasReachedTargetVoters();

    /** Hands leadership to serverId if this replica leads and that voter is verified, reachable and caught up. */
    void transferLeadership(int serverId);

    /** Returns true if this replica leads, and the backlog of serverId was nearly full in the last 30 s. */
    boolean hasSlowCheckpoints(int serverId);

    /** Returns true while this replica restores a checkpoint, or pulls one or entries from a peer that has offered them. */
    boolean isCatchingUp();

    /** Adds the name of each kind of transfer that this replica is pulling. */
    void addActivities(Set<String> activities);

    /** Returns true while a peer pulls a checkpoint from this replica, which keeps that checkpoint's files on disk. */
    boolean isCheckpointInTransfer();

    /** Discards a state that is wrong although its files may pass their checksums, and rebuilds it from peers. */
    void rebuildFromPeers(String reason);

    /**
     * Like {@link #rebuildFromPeers}, after a file has failed a read or a checksum. While no peer is intact, the own
     * checkpoint is also repaired, or restored once it passes its checksums.
     */
    void reportFileDamage(String reason);

    /** The operator's override: trusts the local disk although safety cannot be shown. Can lose acknowledged writes. */
    void forceVerification();

    /**
     * Returns the recovery that came after the last entry that the state machine has applied. Unless that is NONE, the
     * log may lack entries that had committed, which a leader must rule out before it appends.
     */
    Recovery getRecovery();

    /**
     * Returns the voters whose reports this replica lacks if a majority has reported, their disks cannot be trusted
     * without more evidence, and the group therefore has no service. Otherwise returns null.
     */
    @Nullable
    List<Integer> findAwaitedVoters();

    /** Returns true if this replica is empty and not founding, and neither it nor a reachable peer knows of an election. */
    boolean isAwaitingBootstrap();

    /** Returns true if the leader lacks an entry that is committed here. This replica then accepts no entries. */
    boolean hasDiverged();

    /**
     * For a leader whose log is known to lack acknowledged entries. For the rest of its term, a peer whose log is newer than its
     * last payload counts as diverged, and so keeps even its uncommitted entries. Returns the connected one with the newest log.
     */
    OptionalInt preserveNewerLogs();

    /** Counts every entry of this diverged replica as committed, so that it is applied and no later leader replaces it. */
    void commitOwnLog();

    LogTail getLogTail();

    /**
     * Takes the word of a witness outside the group in place of the reports that are missing. The witness must have
     * learned of nonce first, must reject everything from terms below minTerm, and must know of no entry that a log
     * at requiredPosition lacks. minTerm must exceed every earlier term of the group. Entries that the witness does not know of
     * may be lost although they had committed.
     */
    void acceptWitness(long nonce, int minTerm, LogPosition requiredPosition);

    Status getStatus();

    /**
     * What a witness needs to know about this replica's log.
     *
     * @param nonce identifies the verification in progress, or is 0 if there is none
     * @param unappliedEntries the entries that the state machine has not received, committed or not
     */
    record LogTail(long nonce, LogPosition last, LogPosition committed, List<byte[]> unappliedEntries) {}

    /**
     * A replica's state for operators.
     *
     * @param waitReason why the replica is not a verified, caught-up voter; null if it is
     * @param reachableVoterCount the voters heard from recently, itself included
     * @param electionCount the leader changes seen since the process started
     */
    record Status(
            @Nullable String waitReason, long term, long appliedIndex, int reachableVoterCount, long electionCount) {}
}
