package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.ball.Ball;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admits the searches of one gateway. Those of checks have a limit of their own. Owned by the event loop. */
public final class Searches {
    private static final int MAX_PATH_READ_COUNT = 4096;

    private final SearchServices services;
    private final Admission checkSearches;
    private final Admission pathReads;

    public Searches(Services gateway, SearchHost host) {
        ServerContext context = gateway.context();
        var edgeVersions = new EdgeVersions(gateway);
        var longSearches = new LongSearchQueue(context);
        var readWindow = new ReadWindow(context);
        MemoryBudget budget = context.platform().memory().getBudget();
        long searchBytes = context.loopIndex() == 0
                ? budget.getSearchBytes()
                : budget.getCheckSearchBytes() / context.gatewayCount();
        services = new SearchServices(
                gateway,
                host,
                new NeighborhoodReads(context, gateway.dispatcher(), edgeVersions, readWindow),
                edgeVersions,
                new BallView(gateway, host::addBallDemands),
                new HubCache(gateway, edgeVersions, budget.getSearchCacheBytes() / context.gatewayCount()),
                readWindow,
                longSearches,
                new SearchMemory(context, searchBytes, longSearches::markOverloaded));
        checkSearches = new Admission(context, "searches of checks");
        pathReads = new Admission(context, "searches");
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        services.edgeVersions().handleVersionUpdate(update);
        services.balls().handleVersionUpdate(update);
        services.hubs().handleMarkers(update.shipping().markers());
    }

    public void setBall(@Nullable Ball ball) {
        services.balls().setBall(ball);
    }

    public void findPath(PathQuery query, ReadMode mode, long timeoutMillis, Callback<PathResult> callback) {
        services.gateway().context().addCount(Counter.SEARCHES, 1);
        pathReads.startRequest(new PathRead(services, query, mode, callback), 1, MAX_PATH_READ_COUNT, timeoutMillis);
    }

    /** Runs body with a reader of version, which the root must have committed, until body passes its result. */
    public <T> void readGraph(
            long version, long timeoutMillis, BiConsumer<GraphReader, Consumer<T>> body, Callback<T> callback) {
        pathReads.startRequest(new GraphRead<>(services, version, body, callback), 1, Long.MAX_VALUE, timeoutMillis);
    }

    /** Returns the callback for a write of edges and checkKeys that starts now, which adds the searches to its result. */
    public Callback<Components> addSearches(
            List<Edge> edges,
            List<byte[]> checkKeys,
            NearestBanQuery query,
            long timeoutMillis,
            Callback<CheckResult> callback) {
        return new SearchingWrite(services, checkSearches, edges, checkKeys, query, timeoutMillis, callback);
    }
}
