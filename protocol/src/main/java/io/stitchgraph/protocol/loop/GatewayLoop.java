package io.stitchgraph.protocol.loop;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.search.BanFilter;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.shard.read.ConcurrentLookups;
import io.stitchgraph.protocol.shard.read.PublishedLabels;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway for checks on an event loop of its own. Its {@link ServerContext} shares nothing mutable with that of the protocol
 * loop, which sends its messages, confirms its versions and updates its view. So other servers see one peer, and its messages
 * share that peer's frames. It reads the label indexes of this server by itself. Owned by its loop, except where noted.
 */
final class GatewayLoop implements Gateway.Administration {
    private static final VarHandle COUNT = MethodHandles.arrayElementVarHandle(long[].class);

    /** A replica's permission to answer ends with its snapshot, so a stalled protocol loop cannot extend it. */
    private static final long MAX_SNAPSHOT_AGE_NANOS = 20 * ServerContext.MILLISECOND;

    // Only tasks that are passed to the protocol loop may use these two.
    private final GatewayLoops link;
    private final ServerContext mainContext;

    private final BanFilter banFilter;
    private final EventLoop mainLoop;
    private final ServerContext context;
    private final MessageRouter router = new MessageRouter();
    private final ConcurrentLookups localLookups = new ConcurrentLookups(this::findLabels);
    private final CoalescingTask flushTask;
    private final AtomicInteger queuedBatchCount = new AtomicInteger();
    private List<Runnable> mainTasks = new ArrayList<>();
    private ServerSnapshot snapshot;
    private @Nullable Gateway gateway;
    private boolean isApplyingSnapshot;
    private volatile long writeCostInFlight;

    /** Runs on the protocol loop, so it must not start a timer. */
    GatewayLoop(
            GatewayLoops link,
            ServerContext mainContext,
            EventLoop loop,
            int loopIndex,
            int gatewayCount,
            ServerSnapshot firstSnapshot) {
        this.link = link;
        this.mainContext = mainContext;
        banFilter = link.getSearchHost().getBanFilter();
        mainLoop = mainContext.platform().loop();
        snapshot = firstSnapshot;
        context = new ServerContext(
                mainContext.serverId(),
                mainContext.platform().createForLoop(loop),
                mainContext.settings(),
                mainContext.partitioner(),
                Messenger.createForwarding(mainContext.serverId(), loop, this::forwardMessage),
                mainContext.view().createCopy(),
                new long[Counter.values().length],
                loopIndex,
                gatewayCount);
        flushTask = new CoalescingTask(context, this::flushTasks);
        context.view().addLeaderListener(this::forwardLeader);
    }

    /** Creates the gateway at the first call, so that its timers start on its own loop. */
    Gateway getGateway() {
        if (gateway == null) {
            var versions = new ForwardedVersions(
                    context,
                    () -> snapshot,
                    request -> addMainTask(() -> link.confirmVersion(context.loopIndex(), request)));
            gateway = new Gateway(context, versions, this);
            gateway.registerHandlers(router);
        }
        return gateway;
    }

    /** Thread-safe. */
    void submitBatch(ServerSnapshot newSnapshot, List<Consumer<GatewayLoop>> events) {
        queuedBatchCount.incrementAndGet();
        context.platform().loop().execute(() -> {
            queuedBatchCount.decrementAndGet();
            Gateway receiver = getGateway();
            applySnapshot(newSnapshot);
            events.forEach(event -> event.accept(this));
            writeCostInFlight = receiver.getWriteCostInFlight();
        });
    }

    /** Thread-safe. */
    int countQueuedBatches() {
        return queuedBatchCount.get();
    }

    /** Returns the total of the {@link Counter} with that ordinal. Thread-safe. */
    long readCount(int ordinal) {
        return (long) COUNT.getOpaque(context.counters(), ordinal);
    }

    /** Thread-safe. */
    long getWriteCostInFlight() {
        return writeCostInFlight;
    }

    void handleMessage(int senderId, Message message) {
        router.handleMessage(senderId, message);
    }

    void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        getGateway().handleVersionUpdate(update);
    }

    void handleDisconnect(int serverId) {
        getGateway().handleDisconnect(serverId);
    }

    @Override
    public boolean acceptsWrites(int shardId) {
        return snapshot.writableShardIds().get(shardId);
    }

    @Override
    public @Nullable CachedNeighborhoods findNeighborhoods(int shardId) {
        CachedNeighborhoods neighborhoods = snapshot.neighborhoodsByShard().get(shardId);
        return neighborhoods != null && isSnapshotRecent() ? neighborhoods : null;
    }

    @Override
    public BanFilter getBanFilter() {
        return banFilter;
    }

    @Override
    public void loadMissingBans() {
        addMainTask(banFilter::loadMissingBans);
    }

    @Override
    public void addBallDemands(List<BallMessage.Demand> demands) {
        addMainTask(() -> link.getSearchHost().addBallDemands(demands));
    }

    @Override
    public ServerStatus getStatus() {
        throw createRefusal();
    }

    @Override
    public void bootstrapServer(Callback<Integer> callback) {
        throw createRefusal();
    }

    @Override
    public void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback) {
        throw createRefusal();
    }

    @Override
    public int forceVerification() {
        throw createRefusal();
    }

    private IllegalStateException createRefusal() {
        return new IllegalStateException(
                "loopIndex=" + context.loopIndex() + " serves only writes of edges and reads of nodes");
    }

    private void applySnapshot(ServerSnapshot newSnapshot) {
        ClusterView view = context.view();
        long metadataVersion = view.getMetadata().version();
        ClusterView.Snapshot previous = snapshot.view();
        snapshot = newSnapshot;
        isApplyingSnapshot = true;
        view.applySnapshot(previous, newSnapshot.view());
        isApplyingSnapshot = false;
        if (view.getMetadata().version() != metadataVersion) {
            getGateway().handleNewMetadata();
        }
    }

    private void forwardMessage(int destinationId, Message message) {
        CallResponse response =
                destinationId == context.serverId() && message instanceof CallRequest request && isSnapshotRecent()
                        ? localLookups.tryAnswer(request)
                        : null;
        if (response == null) {
            addMainTask(() -> mainContext.send(destinationId, message));
        } else {
            context.addCount(Counter.CONCURRENT_LOOKUPS, 1);
            context.messenger().defer(() -> handleMessage(destinationId, response));
        }
    }

    private boolean isSnapshotRecent() {
        return context.getNanoTime() - snapshot.takenNanos() < MAX_SNAPSHOT_AGE_NANOS;
    }

    private @Nullable PublishedLabels findLabels(int shardId) {
        return snapshot.labelsByShard().get(shardId);
    }

    /** Passes on a leader that a redirect has named. One from a snapshot could replace a newer one. */
    private void forwardLeader(int groupId) {
        if (!isApplyingSnapshot) {
            int leaderId = context.view().getLeader(groupId);
            addMainTask(() -> mainContext.view().setLeader(groupId, leaderId));
        }
    }

    private void addMainTask(Runnable task) {
        mainTasks.add(task);
        flushTask.runSoon();
    }

    private void flushTasks() {
        List<Runnable> tasks = mainTasks;
        mainTasks = new ArrayList<>();
        long latestVersion = context.view().getLatestVersion();
        writeCostInFlight = getGateway().getWriteCostInFlight();
        mainLoop.execute(() -> link.handleBatch(context.loopIndex(), latestVersion, tasks));
    }
}
