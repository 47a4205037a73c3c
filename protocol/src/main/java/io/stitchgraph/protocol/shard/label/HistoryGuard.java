package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.storage.history.DeltaBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the deltas of a lost history apart from the root's. The root's audit cannot wait for a dead server, which may
 * return with versions that restored disks no longer have. The root never used their numbers, so the metadata reveals them.
 * Such a replica keeps its files, and neither follows the stream nor answers. Owned by the event loop.
 */
public final class HistoryGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryGuard.class);

    private final ClusterView view;
    private final int shardId;
    private final LabelStore labels;
    private boolean isLossLogged;
    private @Nullable String comparisonWait;

    HistoryGuard(ClusterView view, int shardId, LabelStore labels) {
        this.view = view;
        this.shardId = shardId;
        this.labels = labels;
    }

    /** Returns why {@code HistoryComparison} keeps the labels from being used, or null. */
    public @Nullable String getComparisonWait() {
        return comparisonWait;
    }

    void setComparisonWait(@Nullable String comparisonWait) {
        this.comparisonWait = comparisonWait;
    }

    /** Returns true if the labels hold a version that the root does not have. */
    public boolean hasLostVersion() {
        boolean isLost = labels.isLoaded()
                && view.getMetadata().content().isUnused(labels.getNewestBlock().version());
        if (isLost && !isLossLogged) {
            isLossLogged = true;
            LOGGER.error("{}", describeLoss());
        }
        return isLost;
    }

    /** Returns true if the metadata is recent enough to reveal a lost version, and reveals none. */
    public boolean isInRootHistory() {
        return labels.isLoaded()
                && comparisonWait == null
                && view.getMetadata().coversVersion(view.getLatestVersion())
                && !hasLostVersion();
    }

    /** Returns false if update is from a lost history, or could carry one across a gap. */
    boolean admitUpdate(ShardUpdate update) {
        boolean mayCrossGap = update.version() - labels.getLastBlock().version() >= VersionGap.MIN_DISTANCE / 2;
        if ((mayCrossGap && !view.getMetadata().coversVersion(update.version()))
                || comparisonWait != null
                || hasLostVersion()) {
            return false;
        }
        ClusterMetadata metadata = view.getMetadata().content();
        for (DeltaBlock block : update.blocks()) {
            if (metadata.isUnused(block.version())) {
                return false;
            }
        }
        return true;
    }

    public String describeLoss() {
        return ("diverged: this replica of shard %d has version=%d, which the root group lost when it continued from older"
                        + " disks. Save this server's data directory, which may hold the only copy of those writes, and then empty it")
                .formatted(shardId, labels.getNewestBlock().version());
    }
}
