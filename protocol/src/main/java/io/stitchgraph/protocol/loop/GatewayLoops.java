package io.stitchgraph.protocol.loop;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.ball.Ball;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.lookup.VersionSource;
import io.stitchgraph.protocol.gateway.search.SearchHost;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.protocol.shard.read.PublishedLabels;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The protocol loop's side of its links to the {@link GatewayLoop}s. All that one iteration has for a gateway leaves as one
 * batch, with a {@link ServerSnapshot} from the end of that iteration. journal/event-loops.md has the measurements. Owned by
 * the protocol loop.
 */
public final class GatewayLoops {
    /** Bounds the age of a snapshot for changes that no message causes, such as the root's silence. */
    private static final long REFRESH_NANOS = 250 * MILLISECOND;

    /** A gateway that lags by more batches gets only responses. It treats that like lost frames. */
    private static final int MAX_QUEUED_BATCH_COUNT = 256;

    private static final class Link {
        final GatewayLoop gateway;
        final long[] collectedCounts = new long[Counter.values().length];
        List<Consumer<GatewayLoop>> events = new ArrayList<>();
        boolean needsSnapshot;

        Link(GatewayLoop gateway) {
            this.gateway = gateway;
        }

        boolean isLagging() {
            return gateway.countQueuedBatches() > MAX_QUEUED_BATCH_COUNT;
        }
    }

    private final ServerContext context;
    private final Gateway mainGateway;
    private final VersionSource versions;
    private final IntPredicate acceptsWrites;
    private final IntFunction<@Nullable ShardReplica> servingShards;
    private final SearchHost searchHost;
    private final CoalescingTask flushTask;
    private final CoalescingTask refreshTask;
    private final List<Link> links = new ArrayList<>();

    public GatewayLoops(
            ServerContext context,
            Gateway mainGateway,
            VersionSource versions,
            IntPredicate acceptsWrites,
            IntFunction<@Nullable ShardReplica> servingShards,
            SearchHost searchHost) {
        this.searchHost = searchHost;
        this.servingShards = servingShards;
        this.context = context;
        this.mainGateway = mainGateway;
        this.versions = versions;
        this.acceptsWrites = acceptsWrites;
        flushTask = new CoalescingTask(context, this::flushLinks);
        refreshTask = new CoalescingTask(context, this::refreshSnapshots);
        context.view().addLeaderListener(_ -> publishSnapshot());
        context.view().addExclusionListener(this::publishSnapshot);
    }

    /** Call it before the main gateway registers its own. */
    public void registerHandlers(MessageRouter router) {
        router.addHandler(
                CallResponse.class, response -> ServerContext.getLoopIndex(response.callId()) > 0, this::routeResponse);
        router.addObserver(StreamMessage.Metadata.class, (_, _) -> publishSnapshot());
        router.addObserver(MonitorMessage.class, (_, _) -> publishSnapshot());
        router.addObserver(RecoveryCheckMessage.Suspension.class, (_, _) -> publishSnapshot());
    }

    /** Includes the gateway of the protocol loop. */
    public int countGateways() {
        return 1 + links.size();
    }

    /** Starts a gateway on each of loops. Each result may be called only on its loop. */
    public List<Supplier<GraphService>> startGateways(List<? extends EventLoop> loops) {
        if (!links.isEmpty() || loops.size() >= ServerContext.MAX_LOOP_COUNT) {
            throw new IllegalArgumentException(
                    "cannot add loopCount=%d to linkCount=%d".formatted(loops.size(), links.size()));
        }
        for (EventLoop loop : loops) {
            links.add(new Link(new GatewayLoop(this, context, loop, links.size() + 1, loops.size(), takeSnapshot())));
            refreshTask.runAligned(REFRESH_NANOS);
        }
        return links.stream()
                .<Supplier<GraphService>>map(link -> link.gateway::getGateway)
                .toList();
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        for (Link link : links) {
            if (!link.isLagging()) {
                addEvent(link, gateway -> gateway.handleVersionUpdate(update));
            }
        }
    }

    /** Passes the state of the ball filter to every gateway, also that of the protocol loop. */
    public void publishBall(@Nullable Ball ball) {
        mainGateway.getSearches().setBall(ball);
        for (Link link : links) {
            if (!link.isLagging() || ball == null) {
                addEvent(link, gateway -> gateway.getGateway().getSearches().setBall(ball));
            }
        }
    }

    public void handleDisconnect(int serverId) {
        for (Link link : links) {
            if (!link.isLagging()) {
                addEvent(link, gateway -> gateway.handleDisconnect(serverId));
            }
        }
    }

    /** Adds to this loop's counters what the gateways have counted since the last call. */
    public void collectCounts() {
        links.forEach(this::collectCounts);
    }

    public long sumWriteCostInFlight() {
        return links.stream()
                .mapToLong(link -> link.gateway.getWriteCostInFlight())
                .sum();
    }

    /** Returns that of the protocol loop. */
    SearchHost getSearchHost() {
        return searchHost;
    }

    /** Runs a batch of the gateway with loopIndex, which knows that latestVersion is committed. */
    void handleBatch(int loopIndex, long latestVersion, List<Runnable> tasks) {
        context.view().observeVersion(latestVersion);
        collectCounts(links.get(loopIndex - 1));
        tasks.forEach(Runnable::run);
    }

    /** The request of a gateway joins a round that begins after this call, and so after its reads have arrived. */
    void confirmVersion(int loopIndex, ForwardedVersions.Request request) {
        versions.confirmVersion(request.createWaiter(result ->
                addEvent(links.get(loopIndex - 1), loop -> loop.getGateway().runEvent(result))));
    }

    private void routeResponse(int senderId, CallResponse response) {
        int loopIndex = ServerContext.getLoopIndex(response.callId());
        // An earlier process of this server may have had more loops.
        if (loopIndex <= links.size()) {
            addEvent(links.get(loopIndex - 1), gateway -> gateway.handleMessage(senderId, response));
        }
    }

    private void addEvent(Link link, Consumer<GatewayLoop> event) {
        link.events.add(event);
        flushTask.runSoon();
    }

    private void collectCounts(Link link) {
        for (int index = 0; index < link.collectedCounts.length; index++) {
            long addedCount = link.gateway.readCount(index) - link.collectedCounts[index];
            link.collectedCounts[index] += addedCount;
            context.counters()[index] += addedCount;
            if (addedCount > 0 && index == Counter.CHECKS.ordinal()) {
                mainGateway.markChecksActive();
            }
        }
    }

    private void refreshSnapshots() {
        collectCounts();
        publishSnapshot();
        refreshTask.runAligned(REFRESH_NANOS);
    }

    private void publishSnapshot() {
        for (Link link : links) {
            link.needsSnapshot = !link.isLagging();
            flushTask.runSoon();
        }
    }

    private void flushLinks() {
        ServerSnapshot snapshot = takeSnapshot();
        for (Link link : links) {
            if (link.needsSnapshot || !link.events.isEmpty()) {
                link.gateway.submitBatch(snapshot, link.events);
                link.events = new ArrayList<>();
                link.needsSnapshot = false;
            }
        }
    }

    private ServerSnapshot takeSnapshot() {
        var writableShardIds = new BitSet();
        var neighborhoodsByShard = new Int2ObjectArrayMap<CachedNeighborhoods>();
        var labelsByShard = new Int2ObjectOpenHashMap<PublishedLabels>(
                context.view().getLocalShardIds().size());
        for (int shardId : context.view().getLocalShardIds()) {
            writableShardIds.set(shardId, acceptsWrites.test(shardId));
            ShardReplica shard = servingShards.apply(shardId);
            PublishedLabels labels = shard == null ? null : shard.publishLabels();
            if (shard != null && labels != null) {
                labelsByShard.put(shardId, labels);
                CachedNeighborhoods neighborhoods = shard.publishNeighborhoods();
                if (neighborhoods != null) {
                    neighborhoodsByShard.put(shardId, neighborhoods);
                }
            }
        }
        return new ServerSnapshot(
                context.view().takeSnapshot(),
                context.getNanoTime(),
                writableShardIds,
                labelsByShard,
                neighborhoodsByShard,
                versions.getLastConfirmation(),
                versions.isRootUnavailable());
    }
}
