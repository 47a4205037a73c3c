package io.stitchgraph.protocol.gateway.lookup;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.replication.Timeouts.STILL_UNAVAILABLE_NANOS;
import static io.stitchgraph.replication.Timeouts.UNAVAILABLE_NANOS;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.LatencyEstimate;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ReadVersionMessage;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Confirms versions for fresh reads in one round trip, without clocks. A round asks root replicas for their term, and
 * the leader also for its version. If a majority is in no later term than the leader, then no later leader had
 * committed anything when the round began, so the version covers every write acknowledged before that. A round serves
 * only the waiters that arrived before it began. Owned by the event loop.
 */
public final class ReadVersions implements VersionSource {
    private static final long BASE_SPACING_NANOS = 200_000;
    private static final long MAX_SPACING_NANOS = 25 * MILLISECOND;
    /** More than 8 rounds must begin before the root counts as unavailable. */
    private static final long MAX_HEDGE_NANOS = 201 * MILLISECOND;

    private static final int MAX_ROUNDS = 128;
    private static final long RELAY_BYPASS_NANOS = 250 * MILLISECOND;
    /** A slow root makes every server's round late at once, so they try another relay before they all ask the root. */
    private static final long RELAYS_TIMEOUT_NANOS = 100 * MILLISECOND;
    /** Keeps a recent confirmation at hand, so that stale reads outlast an outage of the root. */
    private static final long REFRESH_NANOS = 500 * MILLISECOND;

    /** version covers every write that was acknowledged before sentNanos. */
    public record Confirmation(long version, long sentNanos) {}

    /** Receives exactly one of the two calls. */
    public interface Waiter {
        void handleConfirmation(Confirmation confirmation);

        default void handleUnavailable() {}
    }

    private static final class Round {
        final long id;
        final long sentNanos;
        final List<Waiter> waiters;
        final Map<Integer, Long> termsByServer = new LinkedHashMap<>();
        ReadVersionMessage.@Nullable Vote leaderVote;
        boolean isRelayed;

        Round(long id, long sentNanos, List<Waiter> waiters) {
            this.id = id;
            this.sentNanos = sentNanos;
            this.waiters = waiters;
        }
    }

    private final ServerContext context;
    private final RootLink rootLink;
    private final CoalescingTask roundTask;
    private final CoalescingTask refreshTask;
    private final LatencyEstimate latency = new LatencyEstimate(100 * MILLISECOND);
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private List<Waiter> newWaiters = new ArrayList<>();
    /** The majority that answered the last round. Only these are asked, until a round is late. */
    private Collection<Integer> quorumIds = List.of();

    private @Nullable Confirmation lastConfirmation;
    private long nextRoundId;
    private long relayBypassEndNanos;

    public ReadVersions(ServerContext context, RootLink rootLink) {
        this.context = context;
        this.rootLink = rootLink;
        roundTask = new CoalescingTask(context, this::startRoundIfDue);
        refreshTask = new CoalescingTask(context, this::refreshConfirmation);
        nextRoundId = context.platform().random().nextLong();
        relayBypassEndNanos = context.getNanoTime();
        refreshTask.runAligned(REFRESH_NANOS);
        rootLink.setHedgeListener(this::bypassRelay);
    }

    @Override
    public @Nullable Confirmation getLastConfirmation() {
        return lastConfirmation;
    }

    @Override
    public boolean isRootUnavailable() {
        return rootLink.isRootUnavailable();
    }

    @Override
    public void confirmVersion(Waiter waiter) {
        newWaiters.add(waiter);
        roundTask.runSoon();
    }

    public void handleMessage(int senderId, ReadVersionMessage message) {
        switch (message) {
            case ReadVersionMessage.Query query ->
                confirmVersion(confirmation -> context.send(
                        senderId, new ReadVersionMessage.Confirmed(query.roundId(), confirmation.version())));
            case ReadVersionMessage.Vote vote -> handleVote(senderId, vote);
            case ReadVersionMessage.Confirmed confirmed -> {
                Round round = findRound(confirmed.roundId());
                if (round != null) {
                    completeRound(round, confirmed.version());
                }
            }
        }
    }

    /** A new round through the backup relay also completes those that the lagging relay holds. */
    private void bypassRelay(long endNanos) {
        if (endNanos - relayBypassEndNanos > 0) {
            relayBypassEndNanos = endNanos;
        }
        if (!rounds.isEmpty() && rounds.getLast().isRelayed) {
            rounds.forEach(round -> round.isRelayed = false);
            confirmVersion(_ -> {});
        }
    }

    private void handleVote(int senderId, ReadVersionMessage.Vote vote) {
        Round round = findRound(vote.roundId());
        if (round == null) {
            return;
        }
        round.termsByServer.put(senderId, vote.term());
        if (!vote.voters().isEmpty() && (round.leaderVote == null || vote.term() > round.leaderVote.term())) {
            round.leaderVote = vote;
        }
        ReadVersionMessage.Vote leaderVote = round.leaderVote;
        if (leaderVote == null) {
            return;
        }
        int supporterCount = 0;
        for (int voterId : leaderVote.voters()) {
            supporterCount += round.termsByServer.getOrDefault(voterId, Long.MAX_VALUE) <= leaderVote.term() ? 1 : 0;
        }
        int majorityCount = leaderVote.voters().size() / 2 + 1;
        if (supporterCount >= majorityCount) {
            rememberQuorum(round, leaderVote, majorityCount);
            completeRound(round, leaderVote.version());
        }
    }

    private void rememberQuorum(Round round, ReadVersionMessage.Vote leaderVote, int majorityCount) {
        if (quorumIds.size() == majorityCount
                && isQuorumCurrent()
                && round.termsByServer.keySet().containsAll(quorumIds)) {
            return;
        }
        int leaderId = context.view().getLeader(Placement.ROOT);
        quorumIds = round.termsByServer.keySet().stream()
                .filter(leaderVote.voters()::contains)
                .sorted(Comparator.comparing(serverId -> serverId != leaderId))
                .limit(majorityCount)
                .toList();
    }

    private @Nullable Round findRound(long roundId) {
        for (Round round : rounds) {
            if (round.id == roundId) {
                return round;
            }
        }
        return null;
    }

    private void completeRound(Round completed, long version) {
        long nowNanos = context.getNanoTime();
        latency.addSample(nowNanos - completed.sentNanos);
        context.view().observeVersion(version);
        var confirmation = new Confirmation(version, completed.sentNanos);
        lastConfirmation = confirmation;
        Round round;
        do {
            round = rounds.removeFirst();
            if (round.isRelayed && !completed.isRelayed) {
                relayBypassEndNanos = nowNanos + RELAY_BYPASS_NANOS;
            }
            round.waiters.forEach(waiter -> waiter.handleConfirmation(confirmation));
        } while (round.id != completed.id);
        if (!newWaiters.isEmpty()) {
            roundTask.runSoon();
        }
    }

    private void startRoundIfDue() {
        long nowNanos = context.getNanoTime();
        failOldRounds(nowNanos);
        if (rounds.isEmpty() && newWaiters.isEmpty()) {
            return;
        }
        long hedgeNanos = Math.min(context.getTimeouts().extendTimeout(latency.getHedgeNanos()), MAX_HEDGE_NANOS);
        if (!rounds.isEmpty()) {
            long spacingNanos = Math.min(MAX_SPACING_NANOS, BASE_SPACING_NANOS << Math.min(rounds.size() / 2, 16))
                    + context.getTimeouts().batchNanos() / 2;
            long delayNanos = newWaiters.isEmpty() ? Math.max(spacingNanos, hedgeNanos) : spacingNanos;
            long remainingNanos = rounds.getLast().sentNanos + delayNanos - nowNanos;
            if (remainingNanos > 0) {
                roundTask.runWithin(Math.max(remainingNanos, MILLISECOND / 2));
                return;
            }
        }
        boolean isLate = !rounds.isEmpty() && nowNanos - rounds.getFirst().sentNanos >= hedgeNanos;
        var round = new Round(nextRoundId++, nowNanos, newWaiters);
        newWaiters = new ArrayList<>();
        rounds.addLast(round);
        sendQueries(round, isLate);
        roundTask.runWithin(hedgeNanos);
    }

    private void sendQueries(Round round, boolean isLate) {
        context.addCount(Counter.READ_VERSION_ROUNDS, 1);
        Integer relayId = rootLink.getRelayId();
        if (relayId != null && !isLate && round.sentNanos - relayBypassEndNanos >= 0) {
            round.isRelayed = true;
            context.send(relayId, new ReadVersionMessage.Query(round.id, false));
            return;
        }
        int leaderId = context.view().getLeader(Placement.ROOT);
        if (relayId == null && !isLate && leaderId != context.serverId() && sharesLeadersRounds()) {
            context.send(leaderId, new ReadVersionMessage.Query(round.id, false));
            return;
        }
        Integer backupId = rootLink.getBackupRelayId();
        if (relayId != null
                && backupId != null
                && round.sentNanos - rounds.getFirst().sentNanos
                        < RELAYS_TIMEOUT_NANOS + 3 * context.getTimeouts().getExtraTimeoutNanos()) {
            context.send(backupId, new ReadVersionMessage.Query(round.id, false));
            return;
        }
        boolean isQuorumUsable = !isLate && isQuorumCurrent();
        var query = new ReadVersionMessage.Query(round.id, true);
        for (int serverId : isQuorumUsable ? quorumIds : context.view().getHosts(Placement.ROOT)) {
            rootLink.sendToRootReplica(serverId, query);
        }
    }

    /**
     * The root's leader can act as every server's relay. That adds a round trip to a fresh read, and takes all other servers'
     * frames off the root's followers, which every write waits for. journal/fewer-packets.md has the measurements.
     */
    private boolean sharesLeadersRounds() {
        return context.view().hasBusyRoot()
                && !context.view().hasRelays()
                && context.messenger().isPacing();
    }

    private boolean isQuorumCurrent() {
        int leaderId = context.view().getLeader(Placement.ROOT);
        for (int serverId : quorumIds) {
            if (serverId != leaderId && context.view().getAvoidedIds().contains(serverId)) {
                return false;
            }
        }
        return quorumIds.contains(leaderId);
    }

    /** Fails only after several rounds, so that a pause of this server does not look like an outage of the root. */
    private void failOldRounds(long nowNanos) {
        long limitNanos = rootLink.isRootUnavailable() ? STILL_UNAVAILABLE_NANOS : UNAVAILABLE_NANOS;
        while (rounds.size() >= MAX_ROUNDS
                || (rounds.size() > 8 && nowNanos - rounds.getFirst().sentNanos > limitNanos)) {
            rounds.removeFirst().waiters.forEach(Waiter::handleUnavailable);
        }
        if (rounds.size() > 8 && rounds.stream().allMatch(round -> round.waiters.isEmpty())) {
            rounds.clear();
        }
    }

    private void refreshConfirmation() {
        if (rounds.isEmpty()) {
            confirmVersion(_ -> {});
        }
        refreshTask.runAligned(REFRESH_NANOS);
    }
}
