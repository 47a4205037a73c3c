package io.stitchgraph.protocol.shard;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.AuditMessage;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.placement.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard's first leader after a forced verification from writing until its log is known to hold every entry that
 * the root has versioned. If it does not, the shard stays read-only, and every server is told why. The log then gets no
 * entry, so each later leader repeats the audit. Owned by the event loop.
 */
final class ShardAudit {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardAudit.class);
    private static final long PERIOD_NANOS = 200 * MILLISECOND;

    private final ServerContext context;
    private final int shardId;
    private final ShardLog log;
    private final LabelStore labels;
    private final Runnable onPassed;
    private final Trigger trigger;
    private boolean hasFailed;

    ShardAudit(ServerContext context, int shardId, ShardLog log, LabelStore labels, Runnable onPassed) {
        this.context = context;
        this.shardId = shardId;
        this.log = log;
        this.labels = labels;
        this.onPassed = onPassed;
        trigger = new Trigger(context, this::sendMessages);
        trigger.runSoon();
    }

    void close() {
        trigger.close();
    }

    void handleOutcomes(ShardUpdate update) {
        if (hasFailed) {
            return;
        }
        long cutIndex = log.getCutIndex();
        for (Outcome outcome : update.outcomes()) {
            if (outcome.fromIndex() == cutIndex
                    && log.getUnversionedEntries().stream().anyMatch(entry -> entry.isEndOf(outcome))) {
                cutIndex = outcome.toIndex();
            }
        }
        if (cutIndex >= update.cutIndex()) {
            LOGGER.info("shard {} was verified by force, and has every write that the root knows of", shardId);
            onPassed.run();
        } else {
            hasFailed = true;
            LOGGER.error("{}", describeLoss());
            trigger.runSoon();
        }
    }

    private void sendMessages() {
        if (hasFailed) {
            context.sendToAllServers(new AuditMessage.Suspension(shardId, describeLoss()));
        } else {
            context.view()
                    .getHosts(Placement.ROOT)
                    .forEach(serverId -> context.send(serverId, new AuditMessage.FetchOutcomes(shardId)));
        }
        trigger.runWithin(PERIOD_NANOS);
    }

    private String describeLoss() {
        return "shard %d lost acknowledged writes in a forced verification and is read-only; export it at version=%d"
                .formatted(shardId, Math.min(log.getCompleteVersion(), labels.getVersion()));
    }
}
