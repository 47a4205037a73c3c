package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerStatus;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and removes servers as an operator would: it repeats each command until it is acknowledged, and may
 * switch a removed server off once the placement no longer lists it. The next change may begin while replicas still move.
 */
final class PlacementOperator {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlacementOperator.class);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private final IntConsumer prepareServer;
    private final Queue<PlacementChange> changes = new ArrayDeque<>();
    private @Nullable Call<Long> call;
    private int nextServerId;
    private boolean isReplacingServer;

    /** prepareServer is called for each new server before it starts. */
    PlacementOperator(
            GraphCluster cluster, RecordingClient client, SplittableRandom random, IntConsumer prepareServer) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        this.prepareServer = prepareServer;
        nextServerId = cluster.getServerIds().size();
    }

    boolean isIdle() {
        return changes.isEmpty();
    }

    /** Returns true while a destroyed server is still in the placement. */
    boolean isReplacingServer() {
        return isReplacingServer;
    }

    void addServer() {
        int serverId = nextServerId++;
        prepareServer.accept(serverId);
        cluster.startServer(serverId);
        changes.add(new PlacementChange.AddServer(GraphCluster.createAddress(serverId)));
    }

    void removeServer(int serverId) {
        changes.add(new PlacementChange.RemoveServer(serverId));
    }

    /** Destroys the server and moves its replicas, to a new server if needsNewServer and otherwise by chance. */
    void replaceServer(int serverId, boolean needsNewServer) {
        isReplacingServer = true;
        cluster.retireServer(serverId);
        if (needsNewServer || random.nextBoolean()) {
            addServer();
        }
        removeServer(serverId);
    }

    /** Takes the next step, if the previous one has finished. */
    void advanceChange() {
        PlacementChange change = changes.peek();
        if (change == null || (call != null && !call.isDone())) {
            return;
        }
        if (call == null || !call.isSuccessful()) {
            call = client.changePlacement(Draws.drawElement(random, cluster.getServerIds()), change);
            return;
        }
        if (change instanceof PlacementChange.RemoveServer(int serverId)) {
            long epoch = call.getResult();
            if (cluster.getStatuses().stream().noneMatch(status -> hasRemoved(status, epoch, serverId))) {
                return;
            }
            if (isReplacingServer || random.nextBoolean()) {
                cluster.retireServer(serverId);
            } else {
                cluster.abandonServer(serverId);
            }
            isReplacingServer = false;
        }
        LOGGER.info("finished {}", change);
        changes.remove();
        call = null;
    }

    private static boolean hasRemoved(ServerStatus status, long epoch, int serverId) {
        return status.placementEpoch() >= epoch
                && status.servers().stream().noneMatch(server -> server.id() == serverId);
    }
}
