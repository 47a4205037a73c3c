package io.stitchgraph.protocol.shard;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import io.stitchgraph.protocol.message.RootLedger;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.storage.DeltaBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the deltas of a lost history apart from the root's. The root's audit cannot wait for a dead server, which may
 * return with versions that restored disks no longer have. The root never used their numbers, so the ledger reveals them.
 * Such a replica keeps its files, and neither follows the stream nor answers. Owned by the event loop.
 */
final class HistoryGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryGuard.class);

    private final ClusterView view;
    private final int shardId;
    private final LabelStore labels;
    private boolean isLossLogged;

    HistoryGuard(ClusterView view, int shardId, LabelStore labels) {
        this.view = view;
        this.shardId = shardId;
        this.labels = labels;
    }

    /** Returns true if the labels hold a version that the root does not have. */
    boolean hasLostVersion() {
        boolean isLost = labels.isLoaded()
                && view.getLedger().content().isUnused(labels.getNewestBlock().version());
        if (isLost && !isLossLogged) {
            isLossLogged = true;
            LOGGER.error("{}", describeLoss());
        }
        return isLost;
    }

    /** Returns true if the ledger is recent enough to reveal a lost version, and reveals none. */
    boolean isInRootHistory() {
        return labels.isLoaded() && view.getLedger().coversVersion(view.getLatestVersion()) && !hasLostVersion();
    }

    /** Returns false if update is from a lost history, or could carry one across a gap. */
    boolean admitUpdate(ShardUpdate update) {
        boolean mayCrossGap = update.version() - labels.getLastBlock().version() >= SkipVersions.MIN_DISTANCE / 2;
        if ((mayCrossGap && !view.getLedger().coversVersion(update.version())) || hasLostVersion()) {
            return false;
        }
        RootLedger ledger = view.getLedger().content();
        for (DeltaBlock block : update.blocks()) {
            if (ledger.isUnused(block.version())) {
                return false;
            }
        }
        return true;
    }

    String describeLoss() {
        return ("diverged: this replica of shard %d has version=%d, which the root group lost when it continued from older"
                        + " disks. Save this server's data directory, which may hold the only copy of those writes, and then empty it")
                .formatted(shardId, labels.getNewestBlock().version());
    }
}
