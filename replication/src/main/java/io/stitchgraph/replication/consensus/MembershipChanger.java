package io.stitchgraph.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.TimeoutNow;
import io.stitchgraph.replication.raft.RaftCore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group to its target voters, one committed change at a time, and hands over leadership. It acts only while
 * the replica leads. A change is made only if the caught-up voters are a majority of the result, so that it cannot stall
 * writes. A reachable voter is removed only if a majority of the result is also intact. A leader never removes itself: it hands over, and its successor removes it. Owned by the event loop.
 */
public final class MembershipChanger {
    /** Bounds how long a transfer refuses appends. */
    private static final long TRANSFER_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

    private static final long TRANSFER_RETRY_NANOS = SECONDS.toNanos(2);
    private static final long TIMEOUT_NOW_RETRY_NANOS = MILLISECONDS.toNanos(20);

    /** Successors with at most this many unapplied bytes keep the order of the target. */
    private static final long NEGLIGIBLE_LAG_BYTES = 32 << 10;

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private List<Integer> targetVoters = List.of();
    private IntPredicate isIntact = _ -> false;
    private BiPredicate<Integer, Integer> sharesZone = (_, _) -> false;
    private @Nullable Transfer transfer;
    private long timeoutNowNanos;
    private long targetNanos;

    private record Transfer(int term, int serverId, long startNanos) {}

    public MembershipChanger(GroupContext context, RaftCore core) {
        this.context = context;
        this.core = core;
        log = context.log;
    }

    public void setTargetVoters(List<Integer> serverIds, IntPredicate newIsIntact) {
        if (!Set.copyOf(serverIds).equals(Set.copyOf(targetVoters))) {
            targetNanos = context.getNanoTime();
        }
        targetVoters = List.copyOf(serverIds);
        isIntact = newIsIntact;
    }

    public void setZones(BiPredicate<Integer, Integer> newSharesZone) {
        sharesZone = newSharesZone;
    }

    public boolean hasReachedTargetVoters() {
        Membership membership = log.getMembership();
        return log.isMembershipCommitted()
                && membership.learners().isEmpty()
                && membership.voters().size() == targetVoters.size()
                && membership.voters().containsAll(targetVoters);
    }

    /** Returns whether appends are suspended for a transfer of leadership. */
    public boolean isTransferring() {
        return hasTransferWithin(TRANSFER_TIMEOUT_NANOS);
    }

    public void startTransfer(LogReplicator replicator, int serverId) {
        if (serverId != context.serverId
                && !hasTransferWithin(TRANSFER_RETRY_NANOS)
                && log.getMembership().voters().contains(serverId)
                && replicator.isCaughtUp(serverId)) {
            transfer = new Transfer(log.getTerm(), serverId, context.getNanoTime());
            timeoutNowNanos = context.getNanoTime();
        }
    }

    /** A leader that waits for its checkpoint hands over, unless the election would need a voter whose checkpoints are slow too. */
    public void transferIfBlocked(LogReplicator replicator) {
        IntPredicate canLead = serverId -> replicator.isCaughtUp(serverId) && !replicator.hasSlowCheckpoints(serverId);
        if (context.backlogMonitor.isBlocked() && log.getMembership().hasMajority(canLead)) {
            targetVoters.stream()
                    .filter(canLead.and(isIntact)::test)
                    .forEach(serverId -> startTransfer(replicator, serverId));
        }
    }

    /** Tells the successor to campaign once it holds every entry and they have all committed. */
    public void advanceTransfer(LogReplicator replicator) {
        if (transfer != null
                && isTransferring()
                && log.getCommitIndex() == log.getLastIndex()
                && replicator.getMatchIndex(transfer.serverId()) == log.getLastIndex()
                && context.getNanoTime() - timeoutNowNanos >= 0) {
            timeoutNowNanos = context.getNanoTime() + TIMEOUT_NOW_RETRY_NANOS;
            context.sendMessage(transfer.serverId(), new TimeoutNow(log.getTerm(), log.getLastPosition()));
        }
    }

    /** Appends the next change, if one is due. An entry of the current term must have committed. */
    public void advanceMembership(LogReplicator replicator) {
        if (targetVoters.isEmpty() || !log.isMembershipCommitted() || hasReachedTargetVoters() || isTransferring()) {
            return;
        }
        Membership current = log.getMembership();
        for (Membership next : listPossibleChanges(current, replicator)) {
            // A server is often removed because it has just failed, so contact from before that shows nothing.
            if (next.hasMajority(id -> replicator.isCaughtUp(id) && replicator.hasContactSince(id, targetNanos))) {
                core.appendEntry(new Entry(log.getTerm(), null, next));
                context.scheduleStep();
                return;
            }
        }
        if (listSurplusVoters(current).contains(context.serverId)) {
            // A successor appends nothing until it has applied its log, and a new voter may still be replaying that.
            targetVoters.stream()
                    .sorted(Comparator.comparingLong(
                            serverId -> Math.max(replicator.countUnappliedBytes(serverId), NEGLIGIBLE_LAG_BYTES)))
                    .forEach(serverId -> startTransfer(replicator, serverId));
        }
    }

    /** Returns the memberships that are one step closer to the target, in order of preference. */
    private List<Membership> listPossibleChanges(Membership current, LogReplicator replicator) {
        List<Membership> changes = new ArrayList<>();
        for (int serverId : current.learners()) {
            if (!targetVoters.contains(serverId)) {
                changes.add(current.removeMember(serverId));
            } else if (replicator.isCaughtUp(serverId) && isIntact.test(serverId)) {
                changes.add(current.promoteLearner(serverId));
            }
        }
        targetVoters.stream().filter(id -> !current.isMember(id)).forEach(id -> changes.add(current.addLearner(id)));
        listSurplusVoters(current).stream()
                .filter(id -> id != context.serverId)
                .filter(id ->
                        !replicator.isCaughtUp(id) || current.removeMember(id).hasMajority(isIntact))
                .sorted(Comparator.comparing(replicator::isCaughtUp))
                .forEach(id -> changes.add(current.removeMember(id)));
        return changes;
    }

    /**
     * Returns the voters that may leave now. Before all of the target votes, those are the ones whose zone or machine has gained a
     * voter, so that a move does not wait for another server with half of its voters there.
     */
    private List<Integer> listSurplusVoters(Membership current) {
        List<Integer> voters = current.voters();
        return voters.stream()
                .filter(id -> !targetVoters.contains(id))
                .filter(id -> voters.containsAll(targetVoters)
                        || (voters.size() > targetVoters.size()
                                && voters.stream()
                                        .anyMatch(otherId -> otherId != id.intValue() && sharesZone.test(id, otherId))))
                .toList();
    }

    private boolean hasTransferWithin(long nanos) {
        return transfer != null
                && transfer.term() == log.getTerm()
                && context.getNanoTime() - transfer.startNanos() < nanos;
    }
}
