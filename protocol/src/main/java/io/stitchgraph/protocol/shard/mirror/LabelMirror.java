package io.stitchgraph.protocol.shard.mirror;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MirrorMessage;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StageRequest.CommitRetention;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelLoadRetry;
import io.stitchgraph.protocol.shard.label.LabelResources;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.read.LookupServer;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import io.stitchgraph.replication.Scrubber;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one shard's labels on a label server that is not a member of that shard. It follows the deltas as a replica does,
 * and fetches from the replicas the chunks that they have in their log. Nothing counts on its files, so they may be deleted
 * at any time. Owned by the event loop.
 *
 * <p>Its answers are exact by themselves. It has a <em>lease</em> only so that it stops answering when the replicas would, after
 * the loss of their majority.
 */
public final class LabelMirror {
    private static final long PERIOD_NANOS = 250 * MILLISECOND;

    private final ServerContext context;
    private final int shardId;
    private final long mirrorId;
    private final ChunkStore chunks;
    private final ChunkFetcher fetcher;
    private final DeltaFollower follower;
    private final MirrorBase base;
    private final LookupServer lookups;
    private final LabelLoadRetry loadRetry;
    private final CoalescingTask periodicTask;
    private final Runnable restartEmpty;
    private long leaseEndNanos;
    private int grantorIndex;
    private boolean isRenewalGranted = true;
    private boolean isDamaged;

    // The startVersion of the last retention whose purge has begun, and has ended.
    private long purgeVersion;
    private long purgedVersion;

    /**
     * @param historyDirectory is called on worker
     * @param restartEmpty closes this mirror and deletes its files
     */
    public LabelMirror(
            ServerContext context,
            LabelResources resources,
            int shardId,
            Directory scratchDirectory,
            Supplier<Directory> historyDirectory,
            Executor worker,
            Scrubber scrubber,
            IntFunction<@Nullable LookupServer> localServers,
            Runnable restartEmpty) {
        this.context = context;
        this.shardId = shardId;
        this.restartEmpty = restartEmpty;
        mirrorId = context.platform().random().nextLong();
        leaseEndNanos = context.getNanoTime();
        grantorIndex = context.serverId();
        // With one worker for both, a stage's files are linked into the history before they are deleted.
        chunks = new ChunkStore(context, shardId, scratchDirectory, worker, _ -> isDamaged = true);
        fetcher = new ChunkFetcher(context, shardId, chunks, resources.fetchLimiter());
        follower = new DeltaFollower(
                context, resources, shardId, historyDirectory, worker, scrubber, chunks, this::advanceStage);
        base = new MirrorBase(follower.getLabels(), chunks);
        lookups = new LookupServer(follower, this::hasLease, localServers);
        loadRetry = new LabelLoadRetry(context, shardId, follower, restartEmpty);
        periodicTask = new CoalescingTask(context, this::runPeriodicWork);
        periodicTask.runSoon();
    }

    public LookupServer getLookups() {
        return lookups;
    }

    /** Returns whether it answers the lookups of recent versions. */
    public boolean isReady() {
        return hasLease() && follower.isCaughtUp() && base.isInstalled();
    }

    public long getMemoryBytes() {
        LabelStore labels = follower.getLabels();
        return labels.isLoaded() ? labels.getIndex(labels.getAppliedVersion()).getMemoryBytes() : 0;
    }

    public void handleUpdate(ShardUpdate update) {
        follower.handlePushedUpdate(update);
    }

    public void handleFetchedDeltas(int senderId, ReplicaMessage.FetchedDeltas fetched) {
        follower.handleFetchedUpdate(senderId, fetched.update());
    }

    public void handleResponse(int senderId, MirrorMessage.Response response) {
        switch (response) {
            case MirrorMessage.Lease(
                    MirrorMessage.RenewLease request,
                    long durationNanos,
                    CommitRetention retention) -> {
                // The replica has measured durationNanos after sentNanos, so the lease ends no later than its own
                // contact.
                if (request.mirrorId() == mirrorId && durationNanos > 0) {
                    isRenewalGranted = true;
                    leaseEndNanos += Math.max(0, request.sentNanos() + durationNanos - leaseEndNanos);
                    base.offerRetention(retention);
                }
            }
            case MirrorMessage.Chunks fetched -> {
                if (fetcher.handleResponse(
                        senderId, fetched, base.needsChunks() ? base.getBaseId() : getOpenStageId())) {
                    follower.handleNewChunks();
                    fetchBase();
                }
            }
        }
    }

    /** Returns true once no file has anything that the retention of poll drops. Otherwise it must be called again. */
    public boolean advancePurge(RetentionMessage.Poll poll) {
        CommitRetention retention = base.getRetention();
        if (purgeVersion < poll.startVersion()
                && retention.oldestVersion() >= poll.oldestVersion()
                && base.isInstalled()
                && !follower.isBehind()) {
            purgeVersion = poll.startVersion();
            deleteUnusedChunks();
            follower.deleteUnusedFiles(retention, () -> purgedVersion = poll.startVersion());
        }
        return purgedVersion >= poll.startVersion();
    }

    public void close() {
        periodicTask.close();
        follower.close();
        chunks.close();
    }

    private boolean hasLease() {
        return leaseEndNanos - context.getNanoTime() > 0;
    }

    private @Nullable LabelStage findStage() {
        LabelStore labels = follower.getLabels();
        return labels.isLoaded() ? labels.getIndex(labels.getVersion()).getStage() : null;
    }

    private long getOpenStageId() {
        LabelStage stage = findStage();
        return stage == null ? LabelStage.NO_STAGE : stage.getStageId();
    }

    /** The next fetch waits until the index has the chunks of the last. The report makes a switch wait for this mirror. */
    private void advanceStage() {
        LabelStage stage = findStage();
        if (stage != null && stage.getStageId() != LabelStage.NO_STAGE) {
            if (!base.needsChunks() && stage.getChunkCount() >= chunks.getChunkCount(stage.getStageId())) {
                fetcher.fetchChunks(stage.getStageId());
            }
            context.send(
                    context.view().getLeader(shardId),
                    new ReplicaMessage.StageProgress(shardId, stage.getStageId(), stage.getChunkCount()));
        }
    }

    private void fetchBase() {
        if (base.needsChunks()) {
            fetcher.fetchChunks(base.getBaseId());
        } else {
            follower.installBase(base);
        }
    }

    private void deleteUnusedChunks() {
        long openStageId = getOpenStageId();
        chunks.deleteStages(stageId -> stageId != openStageId && (stageId != base.getBaseId() || base.isInstalled()));
    }

    private void runPeriodicWork() {
        if (isDamaged || follower.hasFailedInstallation() || follower.getGuard().hasLostVersion()) {
            restartEmpty.run();
            return;
        }
        List<Integer> hostIds = context.view().getHosts(shardId);
        grantorIndex += isRenewalGranted ? 0 : 1;
        isRenewalGranted = false;
        context.send(
                hostIds.get(Math.floorMod(grantorIndex, hostIds.size())),
                new MirrorMessage.RenewLease(shardId, mirrorId, context.getNanoTime()));
        fetchBase();
        advanceStage();
        if (!follower.isBehind()) {
            deleteUnusedChunks();
        }
        periodicTask.runAligned(PERIOD_NANOS);
        loadRetry.checkProgress();
    }
}
