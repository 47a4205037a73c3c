package io.stitchgraph.protocol.shard;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.RecentMean;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.replication.Contention;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The periodic duties of a shard's leader for one term: it tells the root which deltas and outcomes the shard has
 * stored, and moves replicas and leadership to where the placement puts them. In a cluster with relays it
 * also moves leadership off a slow machine, because one such leader in 200 decides the p99 of writes. Owned by the
 * event loop.
 */
final class ShardSupervisor {
    private static final long PERIOD_NANOS = 500 * MILLISECOND;
    private static final long REPLICA_TIMEOUT_NANOS = 3000 * MILLISECOND;
    private static final long TRANSFER_INTERVAL_NANOS = 5000 * MILLISECOND;

    // A leader hands over at the first ratio of lookup latencies, and gets leadership back below the second.
    private static final double SLOW_RATIO = 1.6;
    private static final double RECOVERED_RATIO = 1.25;

    private record Progress(long durableVersion, boolean isCaughtUp, long lookupNanos, long heardNanos) {}

    private final ServerContext context;
    private final int shardId;
    private final Replica replica;
    private final ShardLog log;
    private final RootLink rootLink;
    private final Trigger trigger;
    private final Map<Integer, Progress> progressByServer = new TreeMap<>();
    private int bestLeaderId;
    /** Since when bestLeaderId has been the same. */
    private long bestLeaderNanos;

    ShardSupervisor(ServerContext context, int shardId, Replica replica, ShardLog log, RootLink rootLink) {
        this.context = context;
        this.shardId = shardId;
        this.replica = replica;
        this.log = log;
        this.rootLink = rootLink;
        bestLeaderId = context.serverId();
        trigger = new Trigger(context, this::supervise);
        trigger.runSoon();
    }

    void close() {
        trigger.close();
    }

    void superviseSoon() {
        trigger.runSoon();
    }

    void handleProgress(int serverId, ReplicaMessage.HistoryProgress progress) {
        progressByServer.put(
                serverId,
                new Progress(
                        progress.durableVersion(),
                        progress.isCaughtUp(),
                        progress.lookupNanos(),
                        context.getNanoTime()));
    }

    private void supervise() {
        long nowNanos = context.getNanoTime();
        progressByServer.values().removeIf(progress -> nowNanos - progress.heardNanos() > REPLICA_TIMEOUT_NANOS);
        List<Integer> target = context.view().getPlacement().getGroup(shardId).target();
        boolean isSettled = replica.hasReachedTargetVoters();
        rootLink.sendCommand(new RootCommand.ShardProgress(
                shardId,
                context.serverId(),
                replica.getTerm(),
                computeRetainedVersion(),
                log.getCutIndex(),
                isSettled ? replica.getVoters() : List.of()));
        int leaderId = isSettled ? chooseLeader(target) : context.serverId();
        if (leaderId != bestLeaderId || leaderId == context.serverId()) {
            bestLeaderId = leaderId;
            bestLeaderNanos = nowNanos;
        } else if (nowNanos - bestLeaderNanos >= TRANSFER_INTERVAL_NANOS) {
            bestLeaderNanos = nowNanos;
            replica.transferLeadership(leaderId);
        }
        trigger.runAligned(PERIOD_NANOS);
    }

    private int chooseLeader(List<Integer> target) {
        int ownId = context.serverId();
        int preferredId = target.getFirst();
        if (preferredId != ownId && isCaughtUp(preferredId) && !isSlower(preferredId, ownId, RECOVERED_RATIO)) {
            return preferredId;
        }
        return target.stream()
                .filter(serverId -> isCaughtUp(serverId) && isSlower(ownId, serverId, SLOW_RATIO))
                .findFirst()
                .orElse(ownId);
    }

    private boolean isSlower(int serverId, int otherId, double ratio) {
        Progress progress = progressByServer.get(serverId);
        Progress other = progressByServer.get(otherId);
        // Among servers that share machines, a latency shows the load of the moment.
        return context.view().hasRelays()
                && context.view().getContention().equals(Contention.NONE)
                && progress != null
                && other != null
                && other.lookupNanos() != RecentMean.UNKNOWN
                && progress.lookupNanos() > ratio * other.lookupNanos() + MILLISECOND;
    }

    boolean isCaughtUp(int serverId) {
        Progress progress = progressByServer.get(serverId);
        return progress != null && progress.isCaughtUp();
    }

    /** Returns a version that a majority of the voters, and every replica that is caught up, has on disk. */
    private long computeRetainedVersion() {
        long[] versions = replica.getVoters().stream()
                .map(progressByServer::get)
                .mapToLong(progress -> progress == null ? 0 : progress.durableVersion())
                .sorted()
                .toArray();
        return progressByServer.values().stream()
                .filter(Progress::isCaughtUp)
                .mapToLong(Progress::durableVersion)
                .reduce(versions[(versions.length - 1) / 2], Math::min);
    }
}
