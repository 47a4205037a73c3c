package io.stitchgraph.protocol.shard.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.replication.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The periodic duties of a shard's leader for one term: it tells the root which deltas and assignments the shard has
 * stored, and moves replicas and leadership to where the placement puts them. Leadership leaves a slow or
 * draining server at once, and returns to the preferred one after a delay. Owned by the event loop.
 */
public final class ShardSupervisor {
    private static final long PERIOD_NANOS = 500 * MILLISECOND;
    private static final long REPLICA_TIMEOUT_NANOS = 3000 * MILLISECOND;
    private static final long TRANSFER_INTERVAL_NANOS = 5000 * MILLISECOND;

    private record Progress(long durableVersion, boolean isCaughtUp, long heardNanos) {}

    private final ServerContext context;
    private final int shardId;
    private final Replica replica;
    private final ShardLog log;
    private final RootLink rootLink;
    private final CoalescingTask task;
    private final Map<Integer, Progress> progressByServer = new TreeMap<>();
    /** Since when the preferred leader has been able to take over. */
    private long preferredSinceNanos;

    public ShardSupervisor(ServerContext context, int shardId, Replica replica, ShardLog log, RootLink rootLink) {
        this.context = context;
        this.shardId = shardId;
        this.replica = replica;
        this.log = log;
        this.rootLink = rootLink;
        preferredSinceNanos = context.getNanoTime();
        task = new CoalescingTask(context, this::supervise);
        task.runSoon();
    }

    public void close() {
        task.close();
    }

    public void superviseSoon() {
        task.runSoon();
    }

    public void handleProgress(int serverId, ReplicaMessage.HistoryProgress progress) {
        progressByServer.put(
                serverId, new Progress(progress.durableVersion(), progress.isCaughtUp(), context.getNanoTime()));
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
                isSettled ? replica.getVoters() : List.of(),
                context.view().getPlacement().epoch()));
        int preferredId = target.getFirst();
        if (!isSettled
                || !isCaughtUp(preferredId)
                || replica.hasSlowCheckpoints(preferredId)
                || context.view().getAvoidedIds().contains(preferredId)) {
            preferredSinceNanos = nowNanos;
        } else if (nowNanos - preferredSinceNanos >= TRANSFER_INTERVAL_NANOS) {
            preferredSinceNanos = nowNanos;
            replica.transferLeadership(preferredId);
        }
        leaveAvoidedServer();
        task.runAligned(PERIOD_NANOS);
    }

    /** Successors are ordered by shard, so that the shards of one server move to different ones. */
    public void leaveAvoidedServer() {
        List<Integer> successorIds = new ArrayList<>(context.view().listSuccessors(shardId));
        Collections.rotate(successorIds, shardId);
        successorIds.stream().filter(this::isCaughtUp).forEach(replica::transferLeadership);
    }

    public boolean isCaughtUp(int serverId) {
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
