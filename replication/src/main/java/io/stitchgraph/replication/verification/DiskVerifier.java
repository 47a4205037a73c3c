package io.stitchgraph.replication.verification;

import static io.stitchgraph.replication.verification.Evidence.findNewest;
import static io.stitchgraph.replication.verification.Evidence.hasDiskState;
import static io.stitchgraph.replication.verification.Evidence.hasVerifiedMajority;
import static io.stitchgraph.replication.verification.Evidence.isSufficient;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.log.DiskGenerations;
import io.stitchgraph.replication.log.DiskState;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.raft.RaftCore;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica whose disk may have gone back in time can vote and acknowledge again. Owned by the event loop.
 *
 * <p>An unverified replica puts a random <em>nonce</em> in its reports, and a report that echoes it was made after the
 * restart. Such reports are sufficient evidence if every quorum that the replica may have been part of has an intact
 * member among them: they come from a majority of verified voters, or from one voter more than a majority, of which at
 * most one is known to have lost data. The replica then adopts their highest term, gives up its vote in that term, and
 * takes their newest log position as its <em>required position</em>. It may vote for a candidate that has reached the required position, and
 * is verified once its own log has.
 *
 * <p>That covers the quorums that were complete when the evidence was given. The <em>token</em> covers those still
 * forming, which may include a vote or an acknowledgement that the disk has since lost. A replica changes its token
 * whenever it sees a new nonce. It ignores a vote request that does not name its current token, and a leader that sees
 * any token change discards the acknowledgements that it has collected and asks again.
 *
 * <p>The volatile marker proves only that the disk is the one that this machine last used. The server may have run on
 * another machine since, which the <em>generation</em> reveals. Between two rounds of sufficient evidence, an unverified
 * replica claims a generation above all that it has seen for itself, and the second round counts only reports that hold
 * the claim durably. Every majority that includes the replica then has another member with the claim. So a disk that
 * matches the marker needs only <em>confirmation</em>: reports from a bare majority, itself included. A report with a
 * higher generation than the disk's own shows, at any time, that the disk is outdated.
 *
 * <p>A replica that stops cleanly can write a <em>stop record</em>, after which it sends nothing. The record names one
 * peer as its <em>confirmer</em>, and obliges every run that starts from this disk to claim a generation, with or without a
 * marker. A bare majority suffices for that claim if it includes the confirmer. Any two such majorities share the
 * confirmer, and each shares a peer with any sufficient evidence. So if one of them knows no later generation, no run has
 * voted or acknowledged since the stop, and the disk is current. The claim deletes the record. A group with a
 * witness must not use it, because a witness shares no peer with those majorities. Only the confirmer need know of a later
 * run, so while it reports that it has lost data, a disk with the record counts as lost too.
 *
 * <p>Evidence without a verified majority is wrong if several disks are old copies, so it raises the term as a {@link
 * Recovery}, which makes the next leader audit its log. A <em>witness</em> outside the group can stand in for the
 * reports beyond a bare majority: it supplies a required position, and a term above all that the lost disk can have used.
 *
 * <p>Evidence counts only within one history. Of two replicas, the one with the longer log compares the checksums. If they
 * differ, it neither uses the other's reports nor echoes its nonce.
 *
 * <p>Forcing replaces the evidence, but not the comparison of logs. Empty replicas know only the founding voters, among
 * which they can be a majority. So the newest log that a voter has reported is a forced replica's <em>election floor</em>:
 * it neither votes nor campaigns below it, and a restart undoes the forcing until its own log has reached it.
 */
public final class DiskVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskVerifier.class);

    /** Puts a forced replica's generation beyond those that the lost disks can plausibly have. */
    private static final int FORCED_INCREMENT = 1 << 16;

    /** Without a verified majority, the time for the remaining voters to start. One of them may have the newest disk. */
    private static final long LATE_VOTER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long NO_CLAIM = 0;

    /** 2020-01-01T00:00:00Z. */
    private static final long CLOCK_ORIGIN_SECONDS = 1_577_836_800;

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final Supplier<Heartbeat.ReplicaState> ownReport;
    private final Map<Integer, Long> peerNonces = new TreeMap<>();

    /** Whether this is the group's first start, which leaves nothing to audit. */
    private boolean isFounding;

    /** Whether the replica started on a verified disk that the volatile marker showed to be the last one used. */
    private final boolean hasStartedOnCurrentDisk;

    private final long startBaseIndex;

    /** The confirmer in the stop record of this start, for as long as that record can still verify the disk. */
    private int confirmerId;

    /** Whether the confirmer's last report, however old, says that it has lost data. */
    private boolean isConfirmerLost;

    private boolean isVerified;
    private boolean isVerificationDurable;
    private long claimedGeneration = NO_CLAIM;
    private long nonce;
    private long token;
    private @Nullable LogPosition requiredPosition;
    private @Nullable Witness witness;

    /** The newest log that a voter had reported at the forcing, until this replica's log has reached it. */
    private @Nullable LogPosition forcedFloor;

    /** The newest log that a voter has reported to this unverified replica. An empty one waits for it even after its silence. */
    private LogPosition newestHeardPosition = LogPosition.NONE;

    /** The most doubtful recovery for which this verification has raised the term. */
    private Recovery recovery = Recovery.NONE;

    /** When the evidence first was sufficient, although it had no verified majority and lacked a voter. */
    private @Nullable Long partialEvidenceNanos;

    private record Witness(int minTerm, LogPosition requiredPosition) {}

    public DiskVerifier(GroupContext context, RaftCore core, Supplier<Heartbeat.ReplicaState> ownReport) {
        this.ownReport = ownReport;
        this.context = context;
        this.core = core;
        log = context.log;
        isFounding = log.getTerm() == 0 && log.getDiskState() == DiskState.UNVERIFIED;
        startBaseIndex = log.getBaseIndex();
        hasStartedOnCurrentDisk = isAwaitingConfirmation();
        confirmerId = log.getDiskState() == DiskState.LOST ? GroupLog.NO_CONFIRMER : log.getConfirmerId();
        token = context.random.nextLong();
        nonce = createNonce();
    }

    public boolean isVerified() {
        return isVerified;
    }

    /** Returns the disk state to report to the peers. */
    public DiskState getDiskState() {
        if (hasVoidStopRecord()) {
            return DiskState.LOST;
        }
        return isAwaitingConfirmation() ? DiskState.UNVERIFIED : log.getDiskState();
    }

    /** Returns 0 once the replica is verified. */
    public long getNonce() {
        return nonce;
    }

    public long getToken() {
        return token;
    }

    /** Returns the nonce to echo to serverId. */
    public long getPeerNonce(int serverId) {
        Peers.Contact contact = context.peers.getContacts().get(serverId);
        return contact != null && hasOtherContent(contact.report()) ? 0 : peerNonces.getOrDefault(serverId, 0L);
    }

    /** Records a peer's nonce, and returns whether it is new, in which case the token has changed. */
    public boolean updatePeerNonce(int serverId, long peerNonce) {
        if (peerNonce == 0 || peerNonce == peerNonces.getOrDefault(serverId, 0L)) {
            return false;
        }
        peerNonces.put(serverId, peerNonce);
        token = context.random.nextLong();
        return true;
    }

    /** Records the disk state and the generations that senderId has reported, and starts verification again if the disk is outdated. */
    public void handleReport(int senderId, Heartbeat.ReplicaState report) {
        if (hasOtherContent(report)) {
            return;
        }
        if (senderId == confirmerId) {
            isConfirmerLost = report.diskState() == DiskState.LOST;
        }
        DiskGenerations reported = report.generations();
        long ownGeneration = log.getGenerations().getGeneration(context.serverId);
        long reportedGeneration = reported.getGeneration(context.serverId);
        if (reportedGeneration > ownGeneration) {
            if (log.getDiskState() != DiskState.LOST) {
                LOGGER.warn(
                        "groupId={} has generation={} on this disk, but serverId={} knows generation={}: this server has run on another disk",
                        log.getGroupId(),
                        ownGeneration,
                        senderId,
                        reportedGeneration);
                log.setDiskState(DiskState.LOST);
            }
            if (isVerified) {
                isVerified = false;
                nonce = createNonce();
                core.becomeFollower(log.getTerm());
            }
            claimedGeneration = NO_CLAIM;
            confirmerId = GroupLog.NO_CONFIRMER;
            requiredPosition = null;
            witness = null;
            forcedFloor = null;
            recovery = Recovery.NONE;
        }
        storeGenerations(log.getGenerations().mergeWith(reported));
    }

    public boolean canVoteFor(LogPosition candidateLast) {
        return (isVerified() || (requiredPosition != null && candidateLast.isAtLeast(requiredPosition)))
                && candidateLast.isAtLeast(getElectionFloor());
    }

    /** Takes the next step that the current reports allow: confirmation, a claim, a required position or verification. */
    public void evaluateEvidence() {
        if (forcedFloor != null && log.getLastPosition().isAtLeast(forcedFloor)) {
            forcedFloor = null;
            markVerified();
        }
        if (isVerified()) {
            return;
        }
        newestHeardPosition = Collections.max(List.of(newestHeardPosition, findNewestVoterLog()));
        Map<Integer, Evidence> evidence = collectEvidence();
        Evidence newest = findNewest(evidence);
        if (isAheadOfMajority(evidence)) {
            return;
        }
        if (confirmsStop(evidence, newest.membership())) {
            if (claimedGeneration == NO_CLAIM) {
                claimGeneration(1);
            } else if (isClaimDurable()) {
                LOGGER.info(
                        "groupId={} is verified: serverId={} knows of no run since the clean stop",
                        log.getGroupId(),
                        confirmerId);
                markVerified();
            }
            return;
        }
        if (isAwaitingConfirmation() && confirmerId == GroupLog.NO_CONFIRMER) {
            if (newest.membership()
                            .hasMajority(id -> evidence.containsKey(id) && !hasDiskState(evidence, id, DiskState.LOST))
                    || isSufficient(evidence, newest)) {
                markVerified();
            }
            return;
        }
        if (isSufficient(evidence, newest)) {
            if (hasVerifiedMajority(evidence, newest.membership())) {
                advanceClaim(evidence, newest.last(), Recovery.NONE, 0);
            } else if (newest.membership().voters().contains(context.serverId)
                    && hasAwaitedLateVoters(evidence, newest.membership())) {
                // Only a voter starts a recovery: a learner would also do so while intact voters await confirmation.
                advanceClaim(evidence, newest.last(), isFounding ? Recovery.NONE : Recovery.WITHOUT_MAJORITY, 0);
            }
        } else if (witness != null && newest.membership().hasMajority(evidence::containsKey)) {
            LogPosition witnessedPosition = Collections.max(List.of(newest.last(), witness.requiredPosition()));
            advanceClaim(evidence, witnessedPosition, Recovery.NONE, witness.minTerm());
        }
        if (requiredPosition != null && log.getLastPosition().isAtLeast(requiredPosition) && !isContradicted()) {
            LOGGER.info("groupId={} is verified at {}", log.getGroupId(), log.getLastPosition());
            markVerified();
        }
    }

    /** See {@link Replica#acceptWitness}. A verified replica only adopts the term. */
    public void acceptWitness(long witnessedNonce, int minTerm, LogPosition witnessedPosition) {
        if (isVerified() && minTerm > log.getTerm()) {
            core.becomeFollower(minTerm);
        } else if (!isVerified() && witnessedNonce == nonce) {
            witness = new Witness(minTerm, witnessedPosition);
            if (isAwaitingConfirmation()) {
                log.setDiskState(DiskState.UNVERIFIED);
            }
        }
    }

    /** See {@link Replica#findAwaitedVoters}. */
    public @Nullable List<Integer> findAwaitedVoters() {
        if (isVerified() || requiredPosition != null) {
            return null;
        }
        Map<Integer, Evidence> evidence = collectEvidence();
        Evidence newest = findNewest(evidence);
        boolean hasPeerWithOtherLeader = context.peers.getContacts().values().stream()
                .map(contact -> contact.report().leaderId())
                .anyMatch(leaderId -> leaderId != Replica.NO_LEADER && !evidence.containsKey(leaderId));
        if (hasPeerWithOtherLeader
                || !newest.membership().hasMajority(evidence::containsKey)
                || isSufficient(evidence, newest)) {
            return null;
        }
        return newest.membership().voters().stream()
                .filter(id -> !evidence.containsKey(id))
                .toList();
    }

    /** Makes the empty replica of a founding member count as intact. Returns false if the group is known to have existed. */
    public boolean bootstrapReplica() {
        if (!canBootstrap()) {
            return false;
        }
        isFounding = true;
        log.setDiskState(DiskState.UNVERIFIED);
        context.scheduleStep();
        return true;
    }

    /** See {@link Replica#isAwaitingBootstrap}. */
    public boolean isAwaitingBootstrap() {
        return canBootstrap()
                && context.peers.getContacts().values().stream()
                        .allMatch(contact -> contact.report().term() == 0);
    }

    private boolean canBootstrap() {
        return log.getDiskState() == DiskState.LOST
                && log.getTerm() == 0
                && log.getDeletedPosition().equals(LogPosition.NONE)
                && log.getGenerations().getGeneration(context.serverId) == 0
                && log.getMembership().isMember(context.serverId);
    }

    public void forceVerification() {
        if (!isVerified()) {
            LOGGER.warn("groupId={} is verified by force at {}", log.getGroupId(), log.getLastPosition());
            int highestTerm = context.peers.getContacts().values().stream()
                    .mapToInt(contact -> contact.report().term())
                    .reduce(log.getTerm(), Math::max);
            core.forfeitVote(Recovery.FORCED.raiseTerm(highestTerm));
            claimGeneration(FORCED_INCREMENT);
            forcedFloor = Collections.max(List.of(
                    findNewestVoterLog(), log.getLastPosition().term() == 0 ? newestHeardPosition : LogPosition.NONE));
            markVerified();
        }
    }

    /** Returns why the replica is not verified, or null once a crash can no longer undo its verification. */
    public @Nullable String describeWait() {
        if (forcedFloor != null) {
            return "unverified: forced, and waiting for a leader with the newest surviving log; catching up from index %d to index %d"
                    .formatted(log.getLastIndex(), forcedFloor.index());
        }
        if (isVerified()) {
            return isVerificationDurable ? null : "unverified: syncing the log";
        }
        String disk = log.getDiskState() == DiskState.LOST
                ? "the disk is empty, old or damaged"
                : "the disk may be an old copy";
        Map<Integer, Evidence> evidence = collectEvidence();
        List<Integer> otherHistoryIds = context.peers.getContacts().entrySet().stream()
                .filter(peer -> hasOtherContent(peer.getValue().report()))
                .map(Map.Entry::getKey)
                .toList();
        if (!otherHistoryIds.isEmpty()) {
            return ("unverified: servers %s have other entries at the same positions of the log. Save and empty the data"
                            + " directories that are from an abandoned run")
                    .formatted(otherHistoryIds);
        }
        if (Evidence.isEveryVoterBehind(evidence)) {
            return "unverified: a replica without a vote has committed entries that every voter lacks, so the voters' disks"
                    + " are older copies. Restore every disk from one moment, or run force-verify and accept the loss";
        }
        if (requiredPosition != null) {
            return "unverified: %s; catching up from index %d to index %d"
                    .formatted(disk, log.getLastIndex(), requiredPosition.index());
        }
        Membership membership = findNewest(evidence).membership();
        List<Integer> silentIds = membership.getMembers().stream()
                .filter(id -> !evidence.containsKey(id))
                .toList();
        if (hasVoidStopRecord()) {
            return ("unverified: the server has stopped cleanly, and server %d, which must confirm that this disk is not an older copy, has lost its own."
                            + " Start the other voters (no report from %s), or run force-verify, which loses nothing if this disk is the one that the server used last")
                    .formatted(confirmerId, silentIds);
        }
        if (confirmerId != GroupLog.NO_CONFIRMER) {
            return "unverified: the server has stopped cleanly; waiting for reports from server %d and %d verified voters in all, itself included (voters %s, no report from %s)"
                    .formatted(confirmerId, membership.getMajority(), membership.voters(), silentIds);
        }
        if (isAwaitingConfirmation()) {
            return "unverified: the process has restarted; waiting for reports from %d intact voters, itself included (voters %s, no report from %s)"
                    .formatted(membership.getMajority(), membership.voters(), silentIds);
        }
        List<Integer> lostIds = membership.voters().stream()
                .filter(id -> hasDiskState(evidence, id, DiskState.LOST))
                .toList();
        return ("unverified: %s; waiting for reports from %d verified voters, or from %d voters of which at most one has"
                        + " lost data (voters %s, no report from %s, lost data %s)")
                .formatted(
                        disk,
                        membership.getMajority(),
                        Math.min(
                                membership.getMajority() + 1,
                                membership.voters().size()),
                        membership.voters(),
                        silentIds,
                        lostIds);
    }

    /**
     * Returns whether evidence has the verified confirmer and a bare majority. Only the confirmer need know of a later
     * run, so an empty or old disk there proves nothing. Unless the marker matches this disk, the other peers must be
     * verified too: copies of all disks then still start with a {@link Recovery}.
     */
    private boolean confirmsStop(Map<Integer, Evidence> evidence, Membership membership) {
        if (!hasDiskState(evidence, confirmerId, DiskState.VERIFIED) || isContradicted()) {
            return false;
        }
        if (hasStartedOnCurrentDisk) {
            return membership.hasMajority(
                    id -> evidence.containsKey(id) && !hasDiskState(evidence, id, DiskState.LOST));
        }
        return membership.hasMajority(id -> id == context.serverId || hasDiskState(evidence, id, DiskState.VERIFIED));
    }

    /** A log from an abandoned history can end above the required position. The majority can elect a leader without it. */
    private boolean isContradicted() {
        Map<Integer, Peers.Contact> contacts = context.peers.getContacts();
        return contacts.values().stream()
                .anyMatch(contact -> contact.report()
                        .membership()
                        .hasMajority(id -> context.peers.isVerified(id)
                                && conflictsWithLog(requireNonNull(contacts.get(id))
                                        .report()
                                        .committed())));
    }

    private boolean hasOtherContent(Heartbeat.ReplicaState report) {
        return log.hasOtherContentAt(report.last()) || log.hasOtherContentAt(report.committed());
    }

    /**
     * Returns whether the logs of a verified majority end before the checkpoint of this start. Every majority has each committed
     * entry, so this disk is from another history, although no checksum can show that. Forced replicas lack entries too, but wait for a survivor until their next entry.
     */
    private boolean isAheadOfMajority(Map<Integer, Evidence> evidence) {
        return log.getMembership().hasMajority(id -> {
            Evidence peer = evidence.get(id);
            return peer != null
                    && peer.diskState() == DiskState.VERIFIED
                    && peer.last().index() < startBaseIndex
                    && Recovery.findBetween(peer.last().term(), peer.term()) != Recovery.FORCED;
        });
    }

    private boolean conflictsWithLog(LogPosition committed) {
        return committed.index() <= log.getLastIndex()
                ? log.lacksPosition(committed)
                : committed.term() < log.getLastPosition().term();
    }

    /** The floor holds for every replica from a forced term until its next entry, and so also for a late survivor. */
    private LogPosition getElectionFloor() {
        LogPosition floor = forcedFloor == null ? LogPosition.NONE : forcedFloor;
        return Recovery.findBetween(log.getLastPosition().term(), log.getTerm()) == Recovery.FORCED
                ? Collections.max(List.of(floor, findNewestVoterLog()))
                : floor;
    }

    /** Only a voter can pass its log on, as a leader. */
    private LogPosition findNewestVoterLog() {
        return context.peers.getContacts().entrySet().stream()
                .filter(peer -> peer.getValue().report().membership().voters().contains(peer.getKey()))
                .map(peer -> peer.getValue().report().last())
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.NONE);
    }

    /** A claim follows the confirmer's report, so a later loss of its disk changes nothing. */
    private boolean hasVoidStopRecord() {
        return confirmerId != GroupLog.NO_CONFIRMER && isConfirmerLost && claimedGeneration == NO_CLAIM;
    }

    private boolean isAwaitingConfirmation() {
        return !isVerified && log.getDiskState() == DiskState.VERIFIED;
    }

    private long createNonce() {
        return context.random.nextLong() | 1;
    }

    /**
     * The wall clock puts a claim above those that this server made after its restored disk was copied, which a late peer
     * may know. Safety does not depend on it: with a wrong clock, that peer makes this replica repeat its verification.
     */
    private void claimGeneration(int increment) {
        if (log.getConfirmerId() != GroupLog.NO_CONFIRMER) {
            // One batch has these changes and the claim. After a crash, the marker must not replace the confirmer.
            log.setConfirmerId(GroupLog.NO_CONFIRMER);
            log.setDiskState(Collections.max(List.of(log.getDiskState(), DiskState.UNVERIFIED)));
        }
        long clockGeneration = isFounding
                ? 0
                : TimeUnit.MILLISECONDS.toSeconds(context.epochMillis.getAsLong()) - CLOCK_ORIGIN_SECONDS;
        claimedGeneration = Math.max(log.getGenerations().getGeneration(context.serverId) + increment, clockGeneration);
        storeGenerations(log.getGenerations().withGeneration(context.serverId, claimedGeneration));
    }

    private boolean isClaimDurable() {
        return log.getDurableGenerations().getGeneration(context.serverId) == claimedGeneration;
    }

    private void storeGenerations(DiskGenerations generations) {
        if (!generations.equals(log.getGenerations())) {
            log.setGenerations(generations);
            log.runWhenDurable(context::scheduleStep);
        }
    }

    private boolean hasAwaitedLateVoters(Map<Integer, Evidence> evidence, Membership membership) {
        if (evidence.keySet().containsAll(membership.voters())) {
            return true;
        }
        if (partialEvidenceNanos == null) {
            partialEvidenceNanos = context.getNanoTime();
        }
        return context.getNanoTime() - partialEvidenceNanos >= LATE_VOTER_NANOS;
    }

    /** Claims a generation after the first round of sufficient evidence, and adopts newRequiredPosition after the second. */
    private void advanceClaim(
            Map<Integer, Evidence> evidence, LogPosition newRequiredPosition, Recovery newRecovery, int minTerm) {
        if (claimedGeneration == NO_CLAIM) {
            // This claim may hide a later generation that only the confirmer knows.
            confirmerId = GroupLog.NO_CONFIRMER;
            claimGeneration(1);
            return;
        }
        // Each one is valid by itself. The lowest neither moves away under load nor depends on a dead peer.
        if (!isClaimDurable() || (requiredPosition != null && newRequiredPosition.isAtLeast(requiredPosition))) {
            return;
        }
        int term = evidence.values().stream().mapToInt(Evidence::term).reduce(minTerm, Math::max);
        if (newRecovery.compareTo(recovery) > 0) {
            recovery = newRecovery;
            term = recovery.raiseTerm(term);
        }
        core.forfeitVote(term);
        requiredPosition = newRequiredPosition;
    }

    private void markVerified() {
        isVerificationDurable = isAwaitingConfirmation();
        isVerified = true;
        if (forcedFloor != null) {
            log.setVolatileDiskState(DiskState.VERIFIED);
        } else if (!isVerificationDurable) {
            log.setDiskState(DiskState.VERIFIED);
            log.runWhenDurable(() -> isVerificationDurable = true);
        }
        nonce = 0;
        confirmerId = GroupLog.NO_CONFIRMER;
        context.scheduleStep();
    }

    private Map<Integer, Evidence> collectEvidence() {
        Map<Integer, Evidence> evidence = new TreeMap<>();
        evidence.put(context.serverId, Evidence.fromReport(context.serverId, ownReport.get()));
        context.peers.getContacts().forEach((serverId, contact) -> {
            if (contact.report().echoedNonce() == nonce
                    && !hasOtherContent(contact.report())
                    && contact.report().generations().getGeneration(context.serverId) >= claimedGeneration) {
                evidence.put(serverId, Evidence.fromReport(serverId, contact.report()));
            }
        });
        return evidence;
    }
}
