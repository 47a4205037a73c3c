package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the start of a replica whose labels were loaded despite a read error, unless its peers supply what it could not read. The
 * error may be transient, and these files may be the only copy. Such a load has renamed and deleted nothing. Owned by the event loop.
 */
public final class LabelLoadRetry {
    private static final Logger LOGGER = LoggerFactory.getLogger(LabelLoadRetry.class);

    /** Longer than a recovery of the cluster waits for a server, so that the retries cannot prevent one. */
    private static final long MIN_DELAY_NANOS = 10_000 * MILLISECOND;

    /** Bounds the share of the time that loads take while an error persists. */
    private static final int LOAD_TIME_FACTOR = 4;

    private final ServerContext context;
    private final int shardId;
    private final DeltaFollower follower;
    private final Runnable restartReplica;
    private final long startNanos;
    private long delayNanos;
    private long observedVersion = -1;
    private long progressNanos;

    public LabelLoadRetry(ServerContext context, int shardId, DeltaFollower follower, Runnable restartReplica) {
        this.context = context;
        this.shardId = shardId;
        this.follower = follower;
        this.restartReplica = restartReplica;
        startNanos = context.getNanoTime();
    }

    /** Call it periodically. It may close the replica. */
    public void checkProgress() {
        LabelStore labels = follower.getLabels();
        if (!labels.hasIncompleteLoad()) {
            return;
        }
        long nowNanos = context.getNanoTime();
        if (delayNanos == 0) {
            delayNanos = Math.max(MIN_DELAY_NANOS, LOAD_TIME_FACTOR * (nowNanos - startNanos));
        }
        if (follower.hasReachedStream()) {
            labels.completeLoad();
        } else if (labels.getVersion() != observedVersion) {
            observedVersion = labels.getVersion();
            progressNanos = nowNanos;
        } else if (nowNanos - progressNanos > delayNanos) {
            LOGGER.warn(
                    "The labels of shard {} are loaded again, because a file had a read error and no peer supplies the versions after {}",
                    shardId,
                    observedVersion);
            restartReplica.run();
        }
    }
}
