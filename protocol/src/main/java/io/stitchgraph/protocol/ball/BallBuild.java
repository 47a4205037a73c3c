package io.stitchgraph.protocol.ball;

import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallCoverage;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds a filter from all bans. It first makes every shard record its changes, and waits for a version from which all have.
 * A ball that exceeds the memory starts again with the lower degree, and then with a smaller radius. Owned by the event loop.
 */
final class BallBuild {
    /** The rest of the budget is for growth. */
    private static final int MAX_BUDGET_PERCENT = 80;

    private final ServerContext context;
    private final GroupCaller caller;
    private final PendingChanges changes;
    private final long requestedDegree;
    private final long fallbackDegree;
    private final Runnable onProgress;
    private final BitSet calledShardIds = new BitSet();
    private int recordingShardCount;
    private long minVersion = 1;
    private long maxDegree;
    private int radius;
    private @Nullable BallJob job;
    private boolean isCancelled;

    BallBuild(
            ServerContext context,
            GroupCaller caller,
            PendingChanges changes,
            long requestedDegree,
            long fallbackDegree,
            Runnable onProgress) {
        this.context = context;
        this.caller = caller;
        this.changes = changes;
        this.requestedDegree = requestedDegree;
        this.fallbackDegree = fallbackDegree;
        this.onProgress = onProgress;
        maxDegree = requestedDegree;
        radius = context.getKnob("ballRadius", 1, BallTable.MAX_RADIUS);
    }

    /** Returns true if no radius fits the memory. */
    boolean hasFailed() {
        return radius == 0;
    }

    long getByteCount() {
        return job == null ? 0 : job.getAdded().getByteCount();
    }

    void cancel() {
        isCancelled = true;
        cancelJob();
    }

    /** Returns the filter once it is complete, and null before. Must be called periodically. */
    @Nullable
    BallCopy advanceBuild() {
        if (job != null && !isReadable(context, changes, job.getResult())) {
            cancelJob();
        }
        if (100 * getByteCount() > MAX_BUDGET_PERCENT * BallBuilder.getMaxBytes(context)) {
            cancelJob();
            radius -= maxDegree == fallbackDegree ? 1 : 0;
            maxDegree = fallbackDegree;
        }
        if (job != null) {
            return job.isDone() ? BallCopy.createComplete(context, job.getAdded(), job.getResult()) : null;
        }
        long version = changes.getShippedVersion();
        var result = new BallCoverage(maxDegree, requestedDegree, radius, version, version, version, version);
        if (hasFailed() || version < minVersion || !isReadable(context, changes, result)) {
            return null;
        }
        int shardCount = context.settings().shardCount();
        if (recordingShardCount == shardCount) {
            job = new BallJob(context, caller, new BallTable(shardCount), result, onProgress);
            job.addBans(0);
        }
        for (int shardId = calledShardIds.nextClearBit(0);
                shardId < shardCount;
                shardId = calledShardIds.nextClearBit(shardId + 1)) {
            startRecording(shardId, version);
        }
        return null;
    }

    /** Returns false if a retention or a gap in the versions lies after the start of coverage. */
    static boolean isReadable(ServerContext context, PendingChanges changes, BallCoverage coverage) {
        long version = Math.min(coverage.minVersion(), coverage.edgeVersion());
        return version >= context.view().getOldestVersion()
                && changes.getLastVersion() - version < VersionGap.MIN_DISTANCE;
    }

    private void cancelJob() {
        if (job != null) {
            job.cancel();
            job = null;
        }
    }

    private void startRecording(int shardId, long version) {
        calledShardIds.set(shardId);
        var request = new BallRequest.ListChanges(version, version, /* acceptsGap= */ true);
        caller.callGroup(shardId, request, () -> isCancelled, response -> {
            if (response == null || response.value() != 0) {
                calledShardIds.clear(shardId);
            } else {
                minVersion = Math.max(
                        minVersion,
                        BallRequest.ChangedNodes.decode(response.payload().openReader())
                                .minAfterVersion());
                recordingShardCount++;
                onProgress.run();
            }
        });
    }
}
