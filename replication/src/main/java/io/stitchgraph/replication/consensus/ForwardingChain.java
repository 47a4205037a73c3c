package io.stitchgraph.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the followers that pass entries on to each other in a burst, so that the leader sends each entry once. That
 * adds a hop to each commit, so at lower rates the chain is empty. journal/merge-throughput.md has the measurements.
 * Owned by the event loop.
 *
 * <p>Only the route changes: to its receiver a forwarded request is a delayed one, and each member answers the leader
 * itself. A member that rejects a request, disconnects or stalls is removed, and gets its entries directly again.
 */
final class ForwardingChain {
    /** With fewer followers, the leader's link carries little more than a member's. */
    private static final int MIN_MEMBER_COUNT = 3;

    /** A burst is a rate that fills checkpointBytes in this time: 13 MB/s by default. It ends at 3/4 of that rate. */
    private static final long BURST_FILL_NANOS = MILLISECONDS.toNanos(2500);

    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);
    private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    /** Bounds how often a broken link between two followers can stall the commits. */
    private static final long REJOIN_DELAY_NANOS = SECONDS.toNanos(1);

    private final GroupContext context;
    private final GroupLog log;
    private List<Follower> members = List.of();
    private long sampleStartNanos;
    private long sampleBytes;
    private boolean isBurst;
    private long rejoinNanos;

    ForwardingChain(GroupContext context) {
        this.context = context;
        log = context.log;
        sampleStartNanos = context.getNanoTime();
        rejoinNanos = sampleStartNanos;
    }

    /** Returns the members in the order in which a request reaches them. */
    List<Follower> getMembers() {
        return members;
    }

    void addAppendedBytes(long byteCount) {
        sampleBytes += byteCount;
    }

    void updateMembers(Collection<Follower> followers) {
        if (followers.size() < MIN_MEMBER_COUNT && members.isEmpty()) {
            return;
        }
        long now = context.getNanoTime();
        if (now - sampleStartNanos >= SAMPLE_NANOS) {
            double fillShare = (double) sampleBytes / context.getBaseCheckpointBytes();
            isBurst = fillShare * BURST_FILL_NANOS / (now - sampleStartNanos) > (isBurst ? 0.75 : 1);
            sampleStartNanos = now;
            sampleBytes = 0;
        }
        if (!isBurst) {
            setMembers(List.of(), now);
            return;
        }
        boolean isIntact = members.stream().allMatch(member -> followers.contains(member) && isHealthy(member, now));
        boolean canJoin = now - rejoinNanos >= 0 && members.size() < followers.size();
        if (!isIntact || canJoin) {
            List<Follower> candidates = followers.stream()
                    .filter(follower -> isHealthy(follower, now)
                            && (members.contains(follower) || (canJoin && isCaughtUp(follower))))
                    .sorted(Comparator.comparingLong(follower -> -follower.windowStartIndex))
                    .toList();
            if (!isIntact || candidates.size() > members.size()) {
                setMembers(candidates.size() < MIN_MEMBER_COUNT ? List.of() : candidates, now);
            }
        }
    }

    private boolean isHealthy(Follower follower, long now) {
        return follower.isPipelined
                && context.peers.isConnected(follower.serverId)
                && Math.min(follower.matchIndex, follower.windowStartIndex) >= log.getBaseIndex()
                && follower.windowStartIndex >= follower.pulledIndex
                && (follower.windowStartIndex == follower.sentIndex
                        || now - follower.progressNanos < STALL_TIMEOUT_NANOS);
    }

    private boolean isCaughtUp(Follower follower) {
        return log.countBytes(follower.windowStartIndex, log.getCommitIndex()) <= LogReplicator.MAX_IN_FLIGHT_BYTES
                && log.getMembership().voters().contains(follower.serverId);
    }

    /** Sending resumes after what each follower has acknowledged, so the new route may overtake the old one. */
    private void setMembers(List<Follower> newMembers, long now) {
        if (members.isEmpty() && newMembers.isEmpty()) {
            return;
        }
        members.forEach(member -> member.sentIndex = member.windowStartIndex);
        members = newMembers;
        members.forEach(member -> member.sentIndex = member.windowStartIndex);
        rejoinNanos = now + REJOIN_DELAY_NANOS;
    }
}
