package io.stitchgraph.replication.verification;

import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.log.DiskState;
import io.stitchgraph.replication.message.Heartbeat;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of a replica's state that counts as evidence for a peer's disk, and the rules for when evidence suffices. */
record Evidence(
        int term,
        DiskState diskState,
        LogPosition last,
        LogPosition deleted,
        Membership membership,
        Membership committed) {
    /** A learner's uncommitted entries count toward no commit, and no voter may ever reach them. */
    static Evidence fromReport(int serverId, Heartbeat.ReplicaState report) {
        Membership committed = report.committedMembership();
        return report.membership().voters().contains(serverId)
                ? new Evidence(
                        report.term(),
                        report.diskState(),
                        report.last(),
                        report.deleted(),
                        report.membership(),
                        committed)
                : new Evidence(
                        report.term(), report.diskState(), report.committed(), report.deleted(), committed, committed);
    }

    static Evidence findNewest(Map<Integer, Evidence> evidence) {
        return Collections.max(evidence.values(), Comparator.comparing(Evidence::last));
    }

    /** Judges by the membership of the newest log: a majority of it intersects the majorities of its neighbors. */
    static boolean isSufficient(Map<Integer, Evidence> reported, Evidence newest) {
        // A removed replica is not the one tolerated loss: it counts only if it deleted nothing newer than newest.
        Map<Integer, Evidence> evidence = new TreeMap<>(reported);
        evidence.values()
                .removeIf(peer ->
                        peer.diskState() == DiskState.LOST && !newest.last().isAtLeast(peer.deleted()));
        Membership membership = newest.membership();
        if (hasVerifiedMajority(evidence, membership)) {
            return true;
        }
        List<Integer> voters = membership.voters();
        long lostCount = voters.stream()
                .filter(id -> hasDiskState(evidence, id, DiskState.LOST))
                .count();
        long intactCount = voters.stream().filter(evidence::containsKey).count() - lostCount;
        if (voters.size() > membership.getMajority()) {
            return intactCount + Math.min(lostCount, 1) > membership.getMajority();
        }
        // One or two voters leave no intact majority, so the members of the neighboring memberships must report too.
        return intactCount > 0
                && evidence.keySet().containsAll(membership.getMembers())
                && evidence.keySet().containsAll(newest.committed().getMembers());
    }

    /** Returns whether every voter has reported and lacks the newest log, which no leader can then supply. */
    static boolean isEveryVoterBehind(Map<Integer, Evidence> evidence) {
        Evidence newest = findNewest(evidence);
        return !hasVerifiedMajority(evidence, newest.membership())
                && newest.membership().voters().stream()
                        .map(evidence::get)
                        .allMatch(voter -> voter != null && !voter.last().isAtLeast(newest.last()));
    }

    static boolean hasVerifiedMajority(Map<Integer, Evidence> evidence, Membership membership) {
        return membership.hasMajority(id -> hasDiskState(evidence, id, DiskState.VERIFIED));
    }

    static boolean hasDiskState(Map<Integer, Evidence> evidence, int serverId, DiskState diskState) {
        Evidence peer = evidence.get(serverId);
        return peer != null && peer.diskState() == diskState;
    }
}
