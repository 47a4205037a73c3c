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
        if (!targetVoters.contains(context.serverId) && current.voters().containsAll(targetVoters)) {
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
        // A move that waits halfway for another server can have half of its voters in one zone. Only a group that
        // already lacks a voter gains from such a step.
        boolean mayPromote =
                targetVoters.stream().allMatch(id -> current.voters().contains(id) || isPromotable(id, replicator))
                        || !current.voters().stream().allMatch(replicator::isCaughtUp);
        for (int serverId : current.learners()) {
            if (!targetVoters.contains(serverId)) {
                changes.add(current.removeMember(serverId));
            } else if (mayPromote && isPromotable(serverId, replicator)) {
                changes.add(current.promoteLearner(serverId));
            }
        }
        targetVoters.stream().filter(id -> !current.isMember(id)).forEach(id -> changes.add(current.addLearner(id)));
        if (current.voters().containsAll(targetVoters)) {
            current.voters().stream()
                    .filter(id -> id != context.serverId && !targetVoters.contains(id))
                    .filter(id -> !replicator.isCaughtUp(id)
                            || current.removeMember(id).hasMajority(isIntact))
                    .sorted(Comparator.comparing(replicator::isCaughtUp))
                    .forEach(id -> changes.add(current.removeMember(id)));
        }
        return changes;
    }

    private boolean isPromotable(int serverId, LogReplicator replicator) {
        return replicator.isCaughtUp(serverId) && isIntact.test(serverId);
    }

    private boolean hasTransferWithin(long nanos) {
        return transfer != null
                && transfer.term() == log.getTerm()
                && context.getNanoTime() - transfer.startNanos() < nanos;
    }
}
