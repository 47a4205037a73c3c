package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.storage.history.DeltaHistory;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests whether the labels of a cluster's only shard belong to its edges. Nothing in such a delta history of release 0.3.0
 * depends on its cluster, and the {@code HistoryComparison} passes if a majority has the same foreign file. So until the
 * cluster's first gap, which an upgrade logs, only a leader answers whose labels connect a sample of its stored edges. A
 * follower may not have applied its edges yet. Owned by the event loop.
 */
public final class EdgeComparison {
    private static final Logger LOGGER = LoggerFactory.getLogger(EdgeComparison.class);

    /** The edge store is sorted by hash, so its first edges are a random sample. */
    private static final int SAMPLE_COUNT = 1024;

    private final ServerContext context;
    private final Replica replica;
    private final ShardLog log;
    private final LabelStore labels;
    private boolean isScanning;
    private boolean hasPassed;

    public EdgeComparison(ServerContext context, Replica replica, ShardLog log, LabelStore labels) {
        this.context = context;
        this.replica = replica;
        this.log = log;
        this.labels = labels;
        hasPassed = context.settings().shardCount() > 1;
    }

    public boolean isUnconfirmed() {
        return !hasPassed && context.view().getRecoveryEpochs().getId() == 0 && replica.getRecovery() != Recovery.NONE;
    }

    /** Call it periodically. It repeats a scan that has failed. */
    public void startIfDue() {
        if (!isUnconfirmed()
                || isScanning
                || !replica.isLeader()
                || !log.isRestored()
                || !labels.isLoaded()
                || context.view().isPermanentlyDiverged()) {
            return;
        }
        isScanning = true;
        log.getEdgeStore().scanEdges(labels.getVersion(), new byte[0], SAMPLE_COUNT, sample -> {
            isScanning = false;
            if (sample != null && labels.isLoaded()) {
                sample.items().stream()
                        .filter(stored -> !isConnected(stored))
                        .findFirst()
                        .ifPresentOrElse(this::reportDivergence, () -> hasPassed = true);
            }
        });
    }

    private boolean isConnected(VersionedEdge stored) {
        var nodes = new NodeBatch();
        for (byte[] key : List.of(stored.edge().source(), stored.edge().target())) {
            nodes.addKey(key, 0, key.length, stored.version());
        }
        labels.getIndex(stored.version()).findNodes(nodes);
        return nodes.getLabel(0) != Labels.NONE && nodes.getLabel(0) == nodes.getLabel(1);
    }

    private void reportDivergence(VersionedEdge missing) {
        String reason = ("diverged: file %s lacks a stored edge of version=%d, so this data directory has files of two"
                        + " clusters. Replace the whole directory with an intact copy, or restore a backup")
                .formatted(labels.getPath(DeltaHistory.FILE_NAME), missing.version());
        LOGGER.error("{}", reason);
        context.view().setPermanentDivergence(reason);
    }
}
