package io.stitchgraph.protocol.shard.recovery;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.ReplicaMessage.HistoryProgress;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.read.SalvageScan;
import io.stitchgraph.replication.Recovery;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard's leader after a {@link Recovery} from writing until its log is known to hold every entry that the root
 * has versioned, and a replica to serve every delta that the root has dropped. If the log falls short, the shard stays
 * read-only, and every server is told why. The log then gets no entry, so each later leader repeats the recovery check. Owned by
 * the event loop.
 */
public final class ShardRecoveryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRecoveryCheck.class);
    private static final long PERIOD_NANOS = 200 * MILLISECOND;

    private static final String EXPORT_ADVICE =
            "export all of its remaining writes with --content salvage. For one exact version, which may have fewer, export it";

    /** Enough for every running replica to report its delta history. */
    private static final int HISTORY_ROUND_COUNT = 10;

    private final ServerContext context;
    private final int shardId;
    private final ShardLog log;
    private final DeltaFollower follower;
    private final LabelStore labels;
    private final Runnable onPassed;
    private final Runnable onFailed;
    private final CoalescingTask task;
    private final boolean isForced;

    /** The last report of each replica. */
    private final Map<Integer, HistoryProgress> progressByServer = new HashMap<>();

    private boolean hasFailed;
    private int failedRoundCount;

    // From the root's last answer. The root gets no report and drops no delta of a shard whose recovery check has not
    // passed.
    private long rootVersion;
    private long rootTrimmedVersion;

    /** The rounds in which the log was complete, but no known delta history was. */
    private int shortHistoryRoundCount;

    /** @param onFailed is called in each round after the log has fallen short */
    public ShardRecoveryCheck(
            ServerContext context,
            int shardId,
            ShardLog log,
            DeltaFollower follower,
            Recovery recovery,
            Runnable onPassed,
            Runnable onFailed) {
        isForced = recovery == Recovery.FORCED;
        this.context = context;
        this.shardId = shardId;
        this.log = log;
        this.follower = follower;
        labels = follower.getLabels();
        this.onPassed = onPassed;
        this.onFailed = onFailed;
        task = new CoalescingTask(context, this::sendMessages);
        task.runSoon();
    }

    public void close() {
        task.close();
    }

    public void handleHistoryProgress(int senderId, HistoryProgress progress) {
        progressByServer.put(senderId, progress);
    }

    /** Returns null until the shard is suspended, and the labels have every delta that a replica or the root can add. */
    public SalvageScan.@Nullable Snapshot findSalvageSnapshot(long term) {
        if (Math.max(failedRoundCount, shortHistoryRoundCount) < HISTORY_ROUND_COUNT
                || !progressByServer.values().stream().allMatch(HistoryProgress::isLoaded)) {
            return null;
        }
        long version = labels.getVersion();
        long reachableVersion =
                Math.max(findNewestHistoryVersion(_ -> true), version >= rootTrimmedVersion ? rootVersion : 0);
        if (version < reachableVersion && !follower.lacksChunks()) {
            follower.waitForVersion(reachableVersion, () -> {});
            return null;
        }
        return new SalvageScan.Snapshot(term, version, /* hasEveryBan= */ version >= rootVersion);
    }

    public void handleAssignments(ShardUpdate update, long trimmedVersion) {
        if (hasFailed) {
            return;
        }
        rootVersion = update.version();
        rootTrimmedVersion = trimmedVersion;
        long cutIndex = log.getCutIndex();
        for (VersionAssignment assignment : update.assignments()) {
            if (assignment.fromIndex() == cutIndex
                    && log.getUnversionedEntries().stream().anyMatch(entry -> entry.isEndOf(assignment))) {
                cutIndex = assignment.toIndex();
            }
        }
        if (cutIndex < update.cutIndex()) {
            hasFailed = true;
            LOGGER.error("{}", describeLoss());
            task.runSoon();
        } else if (findNewestHistoryVersion(HistoryProgress::servesDeltas) >= trimmedVersion) {
            LOGGER.info("shard {} has recovered, and has every write that the root knows of", shardId);
            onPassed.run();
        } else if (labels.isLoaded()
                && findNewestHistoryVersion(_ -> true) < trimmedVersion
                && ++shortHistoryRoundCount == HISTORY_ROUND_COUNT) {
            LOGGER.error("{}", describeShortHistory());
        }
    }

    /** Returns the newest version in this replica's history, or in a reported one that matches filter. */
    private long findNewestHistoryVersion(Predicate<HistoryProgress> filter) {
        return progressByServer.values().stream()
                .filter(filter)
                .mapToLong(HistoryProgress::durableVersion)
                .reduce(labels.getVersion(), Math::max);
    }

    private void sendMessages() {
        if (hasFailed) {
            context.sendToAllServers(new RecoveryCheckMessage.Suspension(shardId, describeLoss()));
            failedRoundCount++;
            onFailed.run();
        } else {
            context.view()
                    .getHosts(Placement.ROOT)
                    .forEach(serverId -> context.send(serverId, new RecoveryCheckMessage.FetchAssignments(shardId)));
            if (shortHistoryRoundCount >= HISTORY_ROUND_COUNT) {
                context.sendToAllServers(new RecoveryCheckMessage.Suspension(shardId, describeShortHistory()));
            }
        }
        task.runWithin(PERIOD_NANOS);
    }

    private String describeLoss() {
        String loss = isForced
                ? "lost acknowledged writes in a forced verification and is read-only;"
                : "lacks acknowledged writes, so its disks are older copies than the root group's, and it is read-only;"
                        + " restore every disk from one moment, or";
        return "shard %d %s %s at version=%d"
                .formatted(shardId, loss, EXPORT_ADVICE, Math.min(log.getCompleteVersion(), labels.getVersion()));
    }

    private String describeShortHistory() {
        return ("shard %d lacks the labels after version=%d, so its disks are older copies than the root group's; start a"
                        + " replica with a newer disk, restore every disk from one moment, or %s at that version")
                .formatted(shardId, findNewestHistoryVersion(_ -> true), EXPORT_ADVICE);
    }
}
