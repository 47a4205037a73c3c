package io.stitchgraph.protocol;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.replication.host.FilePurge;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers the polls of a retention for one server, whose replicas and files it moves through the phases. Owned by the event loop. */
final class RetentionAgent {
    private final ServerContext context;
    private final LocalReplicas replicas;
    private @Nullable FilePurge purge;
    private long startVersion;

    RetentionAgent(ServerContext context, LocalReplicas replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void handlePoll(int senderId, RetentionMessage.Poll poll) {
        if (poll.startVersion() > startVersion) {
            startVersion = poll.startVersion();
            purge = null;
        }
        if (poll.startVersion() == startVersion) {
            context.send(
                    senderId, new RetentionMessage.Answer(poll, Objects.requireNonNullElse(advancePhase(poll), "")));
        }
    }

    /** Returns what this server waits for, or null if it has completed the phase. */
    private @Nullable String advancePhase(RetentionMessage.Poll poll) {
        ClusterView view = context.view();
        if (view.getDivergence() != null
                || view.getOldestVersion() < poll.oldestVersion()
                || view.getPlacement().epoch() < poll.placementEpoch()) {
            return "is catching up";
        }
        RootReplica root = replicas.getRoot();
        String wait = root == null || root.hasTrimmedDeltas(poll.startVersion())
                ? null
                : "is waiting for the shards to store their labels";
        for (ShardReplica shard : replicas.getShards().values()) {
            String shardWait = shard.handleRetentionPoll(poll);
            wait = shardWait == null ? wait : "is " + shardWait + " on shard " + shard.getShardId();
        }
        if (wait == null && poll.phase() == RetentionMessage.Phase.PREPARE) {
            wait = describeDiskShortage(poll.oldestVersion());
        }
        if (wait != null || (purge != null && purge.isOutdated())) {
            purge = null;
        }
        if (wait != null || poll.phase() != RetentionMessage.Phase.PURGE) {
            return wait;
        }
        if (purge == null) {
            purge = replicas.getHost().startPurge();
        }
        return purge.advancePurge();
    }

    /**
     * Returns null if the bases of all replicas fit the disk. They may use most of its margin, so that a retention can
     * free a disk that refuses edges.
     */
    private @Nullable String describeDiskShortage(long oldestVersion) {
        long baseBytes = replicas.getShards().values().stream()
                .mapToLong(shard -> shard.estimateBaseBytes(oldestVersion))
                .sum();
        // The log has a second copy of the chunks until the next checkpoint.
        long logBytes = Math.min(baseBytes, context.settings().checkpointBytes());
        long missingBytes =
                baseBytes + logBytes - context.platform().diskBudget().getRetentionBytes();
        return baseBytes == 0 || missingBytes <= 0
                ? null
                : "is out of disk space for the labels of the oldest version, which need about %d MiB more"
                        .formatted(Math.ceilDiv(missingBytes, 1 << 20));
    }
}
