package io.stitchgraph.protocol.upgrade;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.UpgradeMessage;
import io.stitchgraph.replication.host.ReplicationHost;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the range of cluster versions at which this server can run, and starts each {@link Finalization}. Owned by the event loop. */
public final class RollingUpgrade {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollingUpgrade.class);

    private final ServerContext context;
    private final RootLink rootLink;
    private final ReplicationHost host;
    private final MinVersionStore store;
    private final Executor worker;
    private final Map<Long, Finalization> finalizations = new HashMap<>();
    private ClusterVersionRange range;

    /** Blocks. */
    public RollingUpgrade(ServerContext context, RootLink rootLink, ReplicationHost host) {
        this.context = context;
        this.host = host;
        this.rootLink = rootLink;
        store = new MinVersionStore(context.platform().dataDirectory());
        worker = context.platform().loop().createWorker(EventLoop.WorkerKind.SYNC);
        range = store.openRange(ClusterVersionRange.SUPPORTED);
        context.view().setClusterVersionListener(this::handleClusterVersion);
    }

    public void registerHandlers(MessageRouter router) {
        router.addHandler(
                UpgradeMessage.Request.class,
                (senderId, request) -> raiseMinVersion(
                        request.minVersion(),
                        () -> context.send(senderId, new UpgradeMessage.Response(request.requestId(), range))));
        router.addHandler(UpgradeMessage.Response.class, (senderId, response) -> {
            Finalization finalization = finalizations.get(response.requestId());
            if (finalization != null) {
                finalization.handleRange(senderId, response.range());
            }
        });
    }

    /** Returns the versions that this release supports and this data directory allows. */
    public ClusterVersionRange getRange() {
        return range;
    }

    /** Raises the cluster version to the highest that the servers support. The result is the version that then holds. */
    public void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback) {
        long requestId = context.platform().random().nextLong();
        var finalization = new Finalization(
                context, rootLink, requestId, timeoutMillis, callback, () -> finalizations.remove(requestId));
        finalizations.put(requestId, finalization);
        finalization.pollServers();
    }

    /** A server that was added or emptied has missed the finalization. */
    private void handleClusterVersion(int clusterVersion) {
        ClusterVersionRange.requireSupport(clusterVersion);
        raiseMinVersion(clusterVersion, () -> {});
        if (clusterVersion >= ClusterVersionRange.RELEASE_070) {
            host.enableChecksums();
        }
    }

    /** Runs onDone once minVersion is durable, or at once if it is not above the range's lower end or not in the range. */
    private void raiseMinVersion(int minVersion, Runnable onDone) {
        if (minVersion <= range.min() || minVersion > range.max()) {
            onDone.run();
            return;
        }
        context.runOnWorker(
                worker,
                () -> {
                    store.raiseVersion(minVersion);
                    return minVersion;
                },
                _ -> {
                    if (minVersion > range.min()) {
                        LOGGER.info(
                                "This data directory now needs a release that supports cluster version {}", minVersion);
                        range = new ClusterVersionRange(minVersion, range.max());
                    }
                    onDone.run();
                });
    }
}
