package io.stitchgraph.protocol.root.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.WitnessMessage;
import io.stitchgraph.protocol.message.WitnessMessage.Survivor;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.ShardBacklog;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Recovery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands in for one silent replica of a shard whose other replicas cannot vouch for each other. One instance serves the
 * root's leader during its audit, and another after it. Owned by the event loop.
 *
 * <p>Every acknowledged write lies inside the root's cut. So the root first logs a <em>fence</em>: a term above all that
 * the shard has had, below which it accepts no more reports. If the best surviving log then holds the cut and whatever the
 * root has dropped, the survivors may continue from that log in that term. Entries beyond the cut may be lost, but no
 * client has been told of them. journal/root-witness.md has the design.
 */
public final class RootWitness {
    private static final Logger LOGGER = LoggerFactory.getLogger(RootWitness.class);

    /** Far more elections than the silent replica can have held unseen. It also makes the next leader audit its log. */
    private static final int FENCE_INCREMENT = 1 << 11;

    private static final long STATEMENT_TIMEOUT_NANOS = 1500 * MILLISECOND;

    private record ReplicaId(int shardId, int serverId) {}

    private record Statement(Survivor survivor, long heardNanos) {}

    /** The fence that was logged for one nonce. */
    private record Fence(long nonce, int minTerm) {}

    private final ServerContext context;
    private final RootState state;
    private final Recovery unauditedRecovery;
    private final Predicate<RootCommand> logCommand;
    private final Map<ReplicaId, Statement> statements = new HashMap<>();
    private final Map<ReplicaId, Fence> fences = new HashMap<>();

    /** Each shard's fence as it will be once every command has been applied. */
    private final int[] minTerms;

    /** The highest term in which each shard's leader has reported progress, which it does only after its audit. */
    private final long[] leaderTerms;

    /** @param logCommand logs a command after all earlier ones, or returns false */
    public RootWitness(
            ServerContext context, RootState state, Recovery unauditedRecovery, Predicate<RootCommand> logCommand) {
        this.context = context;
        this.state = state;
        this.unauditedRecovery = unauditedRecovery;
        this.logCommand = logCommand;
        minTerms = new int[context.settings().shardCount()];
        leaderTerms = new long[minTerms.length];
        for (int shardId = 0; shardId < minTerms.length; shardId++) {
            minTerms[shardId] = state.getRecoveryState().getMinTerm(shardId);
        }
    }

    public boolean admitReport(RootCommand.Report report) {
        return report.leaderTerm() >= minTerms[report.shardId()];
    }

    /** Returns false, and tells the sender, if progress is from a term below the fence. */
    public boolean admitProgress(RootCommand.ShardProgress progress) {
        int shardId = progress.shardId();
        if (progress.term() < minTerms[shardId]) {
            context.send(progress.leaderId(), new WitnessMessage.Fenced(shardId, minTerms[shardId], false));
            return false;
        }
        leaderTerms[shardId] = Math.max(leaderTerms[shardId], progress.term());
        return true;
    }

    public void handleSurvivor(int serverId, Survivor survivor) {
        int shardId = survivor.shardId();
        List<Integer> hosts = state.getPlacement().getGroup(shardId).hosts();
        if (!hosts.contains(serverId)) {
            return;
        }
        var replicaId = new ReplicaId(shardId, serverId);
        switch (survivor.need()) {
            case REJOIN ->
                context.send(
                        serverId,
                        new WitnessMessage.Fenced(shardId, minTerms[shardId], hasLeaderAfterFence(shardId, hosts)));
            case TERM -> judgeSurvivors(replicaId, survivor.nonce(), List.of(survivor), hosts);
            case EVIDENCE -> {
                statements.put(replicaId, new Statement(survivor, context.getNanoTime()));
                List<Survivor> survivors = hosts.stream()
                        .map(hostId -> findSurvivor(new ReplicaId(shardId, hostId)))
                        .filter(Objects::nonNull)
                        .toList();
                if (survivor.nonce() != 0
                        && hasEnoughVoters(shardId, findBest(survivors).voters())) {
                    judgeSurvivors(replicaId, survivor.nonce(), survivors, hosts);
                }
            }
        }
    }

    /** A leader whose followers have all diverged reports no progress, so its statement must show that it has every write. */
    private boolean hasLeaderAfterFence(int shardId, List<Integer> hosts) {
        ShardBacklog backlog = state.getBacklog(shardId);
        return leaderTerms[shardId] >= minTerms[shardId]
                || hosts.stream()
                        .map(hostId -> findSurvivor(new ReplicaId(shardId, hostId)))
                        .anyMatch(survivor -> survivor != null
                                && survivor.last().term() >= minTerms[shardId]
                                && backlog.isCoveredByLog(survivor.last(), survivor.loggedCutIndex())
                                && backlog.hasDeltasAfter(survivor.historyVersion()));
    }

    /** The hosts also include the targets of a move, which vote only once the log says so. */
    private boolean hasEnoughVoters(int shardId, List<Integer> voterIds) {
        long heardCount = voterIds.stream()
                .filter(id -> findSurvivor(new ReplicaId(shardId, id)) != null)
                .count();
        return heardCount >= Math.max(voterIds.size() - 1, voterIds.size() / 2 + 1);
    }

    private static Survivor findBest(List<Survivor> survivors) {
        return survivors.stream().max(Comparator.comparing(Survivor::last)).orElseThrow();
    }

    private @Nullable Survivor findSurvivor(ReplicaId replicaId) {
        Statement statement = statements.get(replicaId);
        return statement != null && context.getNanoTime() - statement.heardNanos() < STATEMENT_TIMEOUT_NANOS
                ? statement.survivor()
                : null;
    }

    /** The comparison is repeated after the fence has been applied, because earlier reports may have moved the cut. */
    private void judgeSurvivors(ReplicaId asker, long nonce, List<Survivor> survivors, List<Integer> hosts) {
        int shardId = asker.shardId();
        Survivor best = findBest(survivors);
        ShardBacklog backlog = state.getBacklog(shardId);
        Fence fence = fences.get(asker);
        if (!hosts.containsAll(best.voters())
                || !backlog.isCoveredByLog(best.last(), best.loggedCutIndex())
                || survivors.stream().noneMatch(survivor -> backlog.hasDeltasAfter(survivor.historyVersion()))) {
            List<Integer> silentHostIds = hosts.stream()
                    .filter(id -> id != asker.serverId() && findSurvivor(new ReplicaId(shardId, id)) == null)
                    .toList();
            context.send(asker.serverId(), new WitnessMessage.Refusal(shardId, silentHostIds));
        } else if (fence == null || fence.nonce() != nonce) {
            logFence(asker, nonce, survivors, best.last());
        } else if (state.getRecoveryState().getMinTerm(shardId) >= fence.minTerm()) {
            context.send(asker.serverId(), new WitnessMessage.Grant(shardId, nonce, fence.minTerm(), best.last()));
        }
    }

    private void logFence(ReplicaId asker, long nonce, List<Survivor> survivors, LogPosition bestLast) {
        int shardId = asker.shardId();
        long highestTerm = survivors.stream().mapToLong(Survivor::term).reduce(minTerms[shardId], Math::max);
        int minTerm = Math.toIntExact(Math.max(highestTerm, leaderTerms[shardId]) + FENCE_INCREMENT);
        if (logCommand.test(new RootCommand.FenceShard(shardId, minTerm, unauditedRecovery))) {
            minTerms[shardId] = minTerm;
            fences.put(asker, new Fence(nonce, minTerm));
            LOGGER.info(
                    "the root vouches for server {} in shard {}: a survivor's log at {} has every acknowledged write; terms below {} are fenced",
                    asker.serverId(),
                    shardId,
                    bestLast,
                    minTerm);
        }
    }
}
