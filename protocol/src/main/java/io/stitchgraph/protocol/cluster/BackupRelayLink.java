package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hedges this server's reports and its version updates through a relay of another group, while its own relay lags. The
 * responses to lookups name the versions that other relays have delivered. So the lag costs no message to detect, and
 * a stall of the root or of this server does not count as one.
 *
 * <p>Every message that it causes is a copy of one on the usual route, so no safety property depends on it.
 * journal/commit-path.md has the measurements. Owned by the event loop.
 */
final class BackupRelayLink {
    /** The relay lags if it has not delivered a version that this server has known for this long. */
    private static final int MAX_LAG_MICROS = 3000;

    private static final long RENEW_NANOS = 400 * MILLISECOND;
    private static final int MAX_PENDING_REPORT_COUNT = 64;

    private final ServerContext context;
    private final CoalescingTask lagTask;
    private final long maxLagNanos;

    /** The reports that have no assignment yet, in the order in which they were sent. */
    private final ArrayDeque<RootCommand.Report> pendingReports = new ArrayDeque<>();

    private LongConsumer hedgeListener = _ -> {};
    private @Nullable Integer backupId;
    private List<Integer> subscribedShardIds = List.of();
    private long renewedNanos;
    private long hedgeEndNanos;

    /** The newest version from the usual route. */
    private long relayVersion;

    /** The newest version from any route. */
    private long streamVersion;

    /** The version that lagTask waits for, or 0. */
    private long awaitedVersion;

    /** A burst's versions have no digests. The link of the root's leader is then the limit, and copies would fill it. */
    private boolean isBurst;

    BackupRelayLink(ServerContext context) {
        this.context = context;
        lagTask = new CoalescingTask(context, this::hedgeIfLagging);
        maxLagNanos = 1000L * context.getKnob("relayLagMicros", 1, MAX_LAG_MICROS);
        hedgeEndNanos = context.getNanoTime();
    }

    /** listener receives the end of the hedge whenever one begins or is extended. */
    void setHedgeListener(LongConsumer listener) {
        hedgeListener = listener;
    }

    /** Keeps relayId supplied with the updates of the shards that this server leads. A relayId of null ends the hedging. */
    void renewSubscription(@Nullable Integer relayId) {
        ClusterView view = context.view();
        if (relayId == null || isBurst || view.getClusterVersion() < ClusterVersionRange.RELEASE_070) {
            backupId = null;
            pendingReports.clear();
            return;
        }
        List<Integer> shardIds = view.getLocalShardIds().stream()
                .filter(shardId -> view.getLeader(shardId) == context.serverId())
                .toList();
        if (!relayId.equals(backupId)
                || !shardIds.equals(subscribedShardIds)
                || context.getNanoTime() - renewedNanos >= RENEW_NANOS) {
            backupId = relayId;
            subscribedShardIds = shardIds;
            renewedNanos = context.getNanoTime();
            context.send(
                    relayId, new StreamMessage.BackupSubscribe(shardIds, StreamMessage.BackupSubscribe.NO_UPDATES));
        }
    }

    /** Sends report to this server's relay, relayId, and during a hedge to the backup too. */
    void sendReport(int relayId, RootCommand.Report report) {
        if (backupId != null && context.getNanoTime() - hedgeEndNanos < 0) {
            var hedged = new StreamMessage.HedgedReport(false, report);
            context.send(relayId, hedged);
            context.send(backupId, hedged);
        } else {
            context.send(relayId, new StreamMessage.Forward(report));
        }
        if (backupId != null) {
            if (pendingReports.size() == MAX_PENDING_REPORT_COUNT) {
                pendingReports.removeFirst();
            }
            pendingReports.addLast(report);
        }
    }

    /** After a change of the route, the root must answer a repeated report, because its assignment may have been lost. */
    void endHedge() {
        hedgeEndNanos = context.getNanoTime();
    }

    /** Called for each update of the usual route. */
    void handleRelayUpdate(StreamMessage.VersionUpdate update) {
        relayVersion = Math.max(relayVersion, update.version());
        recordUpdate(update);
    }

    /** Returns false unless update continues the stream. A gap would clear the gateway's caches. */
    boolean admitBackupUpdate(StreamMessage.VersionUpdate update) {
        boolean isNext = update.previousVersion() == streamVersion;
        if (isNext) {
            recordUpdate(update);
        }
        return isNext;
    }

    private void recordUpdate(StreamMessage.VersionUpdate update) {
        streamVersion = Math.max(streamVersion, update.version());
        if (update.version() > update.previousVersion()) {
            isBurst = update.digest().length() == 0;
        }
        for (ShardUpdate shard : update.shardUpdates()) {
            pendingReports.removeIf(
                    report -> report.shardId() == shard.shardId() && report.toIndex() <= shard.cutIndex());
        }
    }

    /** Called when this server may have learned of a later version. */
    void checkLag() {
        if (awaitedVersion == 0 && backupId != null && context.view().getLatestVersion() > relayVersion) {
            awaitedVersion = context.view().getLatestVersion();
            lagTask.runWithin(context.getTimeouts().extendTimeout(maxLagNanos));
        }
    }

    private void hedgeIfLagging() {
        boolean isLagging = relayVersion < awaitedVersion;
        awaitedVersion = 0;
        long nowNanos = context.getNanoTime();
        Integer relayId = backupId;
        if (relayId != null && isLagging && hedgeEndNanos - nowNanos < BackupMembers.HEDGE_NANOS / 2) {
            context.send(relayId, new StreamMessage.BackupSubscribe(subscribedShardIds, streamVersion));
            if (nowNanos - hedgeEndNanos >= 0) {
                context.addCount(Counter.RELAY_HEDGES, 1);
                pendingReports.forEach(report -> context.send(relayId, new StreamMessage.HedgedReport(false, report)));
            }
            hedgeEndNanos = nowNanos + BackupMembers.HEDGE_NANOS;
            hedgeListener.accept(hedgeEndNanos);
        }
    }
}
