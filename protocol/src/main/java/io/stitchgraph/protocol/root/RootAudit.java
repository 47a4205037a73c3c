package io.stitchgraph.protocol.root;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.AuditMessage;
import io.stitchgraph.protocol.placement.Placement;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the root's first leader after a forced verification from making or confirming a version until it knows that no
 * server has followed a history which its log lacks. It needs a leader of every shard and every server that answers:
 * by forcing, the operator has declared the silent ones lost.
 *
 * <p>If the audit fails, the cluster stays readable at pinned versions only, and every server is told why. The log then
 * gets no entry, so each later leader repeats the audit. Owned by the event loop.
 */
final class RootAudit {
    private static final Logger LOGGER = LoggerFactory.getLogger(RootAudit.class);
    private static final long PERIOD_NANOS = 200 * MILLISECOND;

    /** Counted in rounds, so that a pause of this process does not expire it. */
    private static final int SILENCE_ROUND_COUNT = 15;

    private final ServerContext context;
    private final RootState state;
    private final Runnable onPassed;
    private final Trigger trigger;
    private final Set<Integer> pendingShardIds = new TreeSet<>();

    /** The rounds left until each unchecked server counts as lost. */
    private final Map<Integer, Integer> pendingServers = new TreeMap<>();

    private boolean hasFailed;

    RootAudit(ServerContext context, RootState state, Runnable onPassed) {
        this.context = context;
        this.state = state;
        this.onPassed = onPassed;
        IntStream.range(0, context.settings().shardCount()).forEach(pendingShardIds::add);
        context.view().getPlacement().servers().forEach(server -> pendingServers.put(server.id(), SILENCE_ROUND_COUNT));
        trigger = new Trigger(context, this::runRound);
        trigger.runSoon();
    }

    void close() {
        trigger.close();
    }

    /**
     * Returns a version that committed before the forced verification. The entries that were in flight then have
     * committed since, although the lost majority may have replaced them, so no shard learns of them until the audit passes.
     */
    static long getCertainVersion(RootState state) {
        return Math.max(0, state.getVersion() - RootLeader.MAX_ENTRIES_IN_FLIGHT);
    }

    void handlePositions(int serverId, AuditMessage.Positions positions) {
        boolean isConsistent = positions.latestVersion() <= state.getVersion()
                && positions.shards().stream().allMatch(this::isInHistory);
        if (!isConsistent && !hasFailed) {
            hasFailed = true;
            LOGGER.error("{}; server {} has {}", describeState(), serverId, positions);
        }
        pendingServers.remove(serverId);
        for (AuditMessage.ShardPosition position : positions.shards()) {
            if (position.isLeader()) {
                pendingShardIds.remove(position.shardId());
            }
            if (!position.isLoaded()) {
                pendingServers.put(serverId, SILENCE_ROUND_COUNT);
            }
            // Edge listings at pinned versions need the cut and the outcomes, and no stream carries them yet.
            context.send(serverId, state.getBacklog(position.shardId()).createOutcomeUpdate(getCertainVersion(state)));
        }
    }

    /** The version alone does not decide it: the log may end with entries that the lost majority had replaced. */
    private boolean isInHistory(AuditMessage.ShardPosition position) {
        ShardBacklog backlog = state.getBacklog(position.shardId());
        return position.version() <= state.getVersion()
                && (!position.isLeader() || backlog.canContinueFrom(position.loggedCutIndex()))
                && backlog.matchesLastBlock(
                        position.version(), position.lastBlockVersion(), position.lastBlockChecksum());
    }

    private void runRound() {
        pendingServers.replaceAll((_, roundCount) -> roundCount - 1);
        pendingServers.values().removeIf(roundCount -> roundCount < 0);
        if (!hasFailed && pendingServers.isEmpty() && pendingShardIds.isEmpty()) {
            LOGGER.info("the root group was verified by force, and has every version that a server knows of");
            onPassed.run();
            return;
        }
        context.sendToAllServers(new AuditMessage.FetchPositions(getCertainVersion(state)));
        context.sendToAllServers(new AuditMessage.Suspension(Placement.ROOT, describeState()));
        trigger.runWithin(PERIOD_NANOS);
    }

    private String describeState() {
        return hasFailed
                ? "the root group lost versions in a forced verification and is read-only; export the graph at version="
                        + getCertainVersion(state)
                : "the root group was verified by force, and waits for servers %s and for leaders of shards %s"
                        .formatted(pendingServers.keySet(), pendingShardIds);
    }
}
