package io.stitchgraph.server.platform;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.GraphService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Chooses how many threads serve clients, and starts their gateways. journal/event-loops.md has the measurements. */
public final class HttpThreads {
    private static final int MAX_DEFAULT_COUNT = 8;

    private HttpThreads() {}

    /** Returns 0 if the protocol loop serves the clients, because a handoff would cost more than the parallelism gains. */
    public static int chooseCount() {
        // One polling thread serves as many small requests as the protocol loop, but with 3 cores it sleeps, and that
        // takes two.
        int processorCount = Runtime.getRuntime().availableProcessors();
        int defaultCount = switch (processorCount) {
            case 1, 2 -> 0;
            case 3 -> 2;
            default -> Math.min((processorCount - 1) / 2, MAX_DEFAULT_COUNT);
        };
        return Integer.getInteger("stitchgraph.httpThreads", defaultCount);
    }

    /** Gives each thread of group a gateway for its checks, unless group is protocolLoop. It blocks until they have started. */
    public static Map<EventExecutor, HttpServer.CheckGateway> startGateways(
            EventLoopGroup group, NettyEventLoop protocolLoop, ProtocolServer protocol) {
        Map<EventExecutor, HttpServer.CheckGateway> gateways = new HashMap<>();
        if (group instanceof HttpLoopGroup httpGroup) {
            List<NettyEventLoop> loops = httpGroup.getLoops();
            List<Supplier<GraphService>> services = CompletableFuture.supplyAsync(
                            () -> protocol.startCheckGateways(loops), protocolLoop)
                    .join();
            for (int index = 0; index < loops.size(); index++) {
                NettyEventLoop loop = loops.get(index);
                gateways.put(
                        loop.getIoLoop(),
                        new HttpServer.CheckGateway(
                                loop,
                                loop::runTask,
                                CompletableFuture.supplyAsync(services.get(index), loop)
                                        .join()));
            }
        }
        return gateways;
    }
}
