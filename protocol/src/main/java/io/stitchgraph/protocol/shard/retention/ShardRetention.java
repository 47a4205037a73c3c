package io.stitchgraph.protocol.shard.retention;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.leader.StageLeader;
import io.stitchgraph.protocol.shard.log.EdgeOutbox;
import io.stitchgraph.protocol.shard.log.ShardLog;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.Iterator;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in retention. The labels and the edges follow the shard's log by themselves. A poll adds the work
 * of the leader and the purge of the ban records, and finds out what is left. Owned by the event loop.
 */
public final class ShardRetention {
    /** A piece of work that is repeated for each retention, and after each restore. */
    private static final class Task {
        boolean isStarted;
        boolean isDone;
    }

    /** The longest key, with its label, its versions and a link. */
    private static final int MAX_BASE_BYTES_PER_NODE = Keys.MAX_LENGTH + 64;

    /** What a node takes in the index beyond its size in a base. */
    private static final int MIN_INDEX_OVERHEAD_BYTES_PER_NODE = 32;

    private final ServerContext context;
    private final ShardLog log;
    private final DeltaFollower follower;
    private final LabelStore labels;
    private final LongPredicate requestStoredEdges;
    private @Nullable BaseJob baseJob;
    private Task banPurge = new Task();
    private Task filePurge = new Task();
    private long startVersion;

    /** requestStoredEdges returns whether the edge store has a version, and otherwise requests it. */
    public ShardRetention(
            ServerContext context, ShardLog log, DeltaFollower follower, LongPredicate requestStoredEdges) {
        this.context = context;
        this.log = log;
        this.follower = follower;
        this.requestStoredEdges = requestStoredEdges;
        labels = follower.getLabels();
        log.getBanDecisions().setObsoleteFilter(this::getOldestVersion, this::createObsoleteTest);
    }

    /** It follows the log, so a replica that has a ban write omits at least the records that its leader omitted in deciding it. */
    private long getOldestVersion() {
        return Math.max(
                labels.getBase().version(), log.getStages().getRetention().oldestVersion());
    }

    private BiPredicate<byte[], Long> createObsoleteTest() {
        long oldestVersion = Math.min(getOldestVersion(), labels.getVersion());
        if (oldestVersion == 0 || !labels.isLoaded()) {
            return (_, _) -> false;
        }
        LabelIndex index = labels.getIndex(oldestVersion);
        return (key, version) -> index.isObsolete(key, version, oldestVersion);
    }

    /** Starts what the log's last retention still requires. Called periodically. */
    public void followLog() {
        if (baseJob != null && baseJob.isOutdated(log.getStages().getRetention())) {
            dropBaseJob();
        }
        long oldestVersion = log.getStages().getRetention().oldestVersion();
        if (log.isRestored() && oldestVersion > 0) {
            follower.installBase(log.getStages());
            log.getEdgeStore().dropHiddenEntries(oldestVersion);
        }
    }

    public void stopLeading() {
        if (baseJob != null) {
            baseJob.setLeader(null);
        }
    }

    private void dropBaseJob() {
        stopLeading();
        baseJob = null;
    }

    /** Called before the log's state is replaced, possibly by one with older files. */
    public void resetPurge() {
        dropBaseJob();
        banPurge = new Task();
        filePurge = new Task();
    }

    /**
     * Works on the phase of poll. Returns what the replica waits for, or null if it has completed that phase.
     *
     * @param leader null unless this replica leads
     */
    public @Nullable String handlePoll(RetentionMessage.Poll poll, @Nullable StageLeader leader) {
        if (poll.startVersion() > startVersion) {
            startVersion = poll.startVersion();
            resetPurge();
        }
        followLog();
        String wait = prepareReplica(poll);
        if (wait == null && poll.phase() != RetentionMessage.Phase.PREPARE) {
            wait = compactReplica(poll, leader);
        }
        if (wait == null && poll.phase() == RetentionMessage.Phase.PURGE) {
            wait = runOnce(
                            filePurge,
                            onDone -> follower.deleteUnusedFiles(
                                    log.getStages().getRetention(), () -> onDone.accept(true)))
                    ? null
                    : "deleting files";
        }
        return wait;
    }

    /**
     * Returns about how much disk the base of oldestVersion will add, or 0 if the log has it. A base takes 0.2 times the
     * index's memory with short keys and 0.8 times with the longest. The replica must have completed the first phase.
     */
    public long estimateBaseBytes(long oldestVersion) {
        if (log.getStages().getRetention().oldestVersion() >= oldestVersion) {
            return 0;
        }
        LabelIndex index = labels.getIndex(0);
        long indexBytes = index.getMemoryBytes();
        return Math.min(
                Math.max(indexBytes / 2, indexBytes - index.getNodeCount() * MIN_INDEX_OVERHEAD_BYTES_PER_NODE),
                index.getNodeCount() * MAX_BASE_BYTES_PER_NODE);
    }

    private @Nullable String prepareReplica(RetentionMessage.Poll poll) {
        if (!log.isRestored()
                || !requestStoredEdges.test(poll.startVersion())
                || labels.getDurableVersion() < poll.startVersion()) {
            return "catching up";
        }
        int shardCount = context.settings().shardCount();
        if (context.view().getUpgradeVersion() != 0 && !log.getBackfill().isComplete(shardCount)) {
            return "indexing the edges of earlier releases";
        }
        for (int destinationId = 0; destinationId < shardCount; destinationId++) {
            Iterator<EdgeOutbox.Item> items =
                    log.getShipping().getOutbox().getItems(destinationId).iterator();
            if (items.hasNext() && items.next().entry().version() <= poll.startVersion()) {
                return "shipping edges";
            }
        }
        return null;
    }

    private @Nullable String compactReplica(RetentionMessage.Poll poll, @Nullable StageLeader leader) {
        StageRequest.CommitRetention retention = log.getStages().getRetention();
        if (labels.getBase().version() < retention.baseVersion()) {
            return follower.lacksMemoryForBase() ? "out of memory for a second label index" : "rebuilding its labels";
        }
        if (retention.oldestVersion() < poll.oldestVersion()) {
            if (leader != null) {
                if (baseJob == null || baseJob.hasMismatch()) {
                    long rejectedId = baseJob == null ? 0 : baseJob.getBaseId();
                    dropBaseJob();
                    baseJob = new BaseJob(
                            context, labels, log.getStages().getChunks(), retention, poll.oldestVersion(), rejectedId);
                }
                baseJob.setLeader(leader);
            }
            return "writing the labels of the oldest version";
        }

        boolean hasDroppedBans = runOnce(banPurge, log.getBanDecisions()::dropObsoleteRecords);
        if (log.getEdgeStore().dropHiddenEntries(retention.oldestVersion()) && hasDroppedBans) {
            return null;
        }
        long missingBytes = Math.max(
                log.getEdgeStore().estimateMissingPurgeBytes(),
                log.getBanDecisions().estimateMissingPurgeBytes());
        int percent = log.getEdgeStore().estimatePurgePercent();
        return missingBytes <= 0
                ? "rewriting its edges and bans" + (percent == 0 ? "" : " (" + percent + "%)")
                : "out of disk space for rewriting its edges and bans, which needs up to %d MiB more,"
                        .formatted(Math.ceilDiv(missingBytes, 1 << 20));
    }

    /** Returns whether task is done. work passes false if it must be started again. */
    private static boolean runOnce(Task task, Consumer<BooleanConsumer> work) {
        if (!task.isStarted) {
            task.isStarted = true;
            work.accept(isDone -> {
                task.isStarted = isDone;
                task.isDone = isDone;
            });
        }
        return task.isDone;
    }
}
