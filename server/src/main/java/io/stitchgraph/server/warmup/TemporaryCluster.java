package io.stitchgraph.server.warmup;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.core.Edge;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.endpoint.ClusterIdentity;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.network.TcpNetwork;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.HttpLoopGroup;
import io.stitchgraph.server.platform.HttpThreads;
import io.stitchgraph.server.platform.NativeMemory;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import io.stitchgraph.server.platform.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Four servers inside this process, on ephemeral loopback ports. They share only classes with the real server: the
 * cluster id, threads, sockets, markers and directory are their own. Used by one thread.
 */
final class TemporaryCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final InetSocketAddress EPHEMERAL_ADDRESS = new InetSocketAddress(InetAddress.ofLiteral(HOST), 0);
    /** The servers that get requests. */
    private static final int SERVER_COUNT = 3;
    /** One more server, which {@link #scheduleMove} removes. */
    private static final int LEAVING_ID = SERVER_COUNT;

    private static final long REMOVAL_TIMEOUT_MILLIS = 5000;
    private static final int PATH_EDGE_COUNT = 64;

    /** Coprime with SERVER_COUNT. */
    private static final int ELECTION_PERIOD = 2;

    // Small enough that a short load reaches window rotation, heavy components and checkpoints.
    private static final int WINDOW_ENTRY_COUNT = 1 << 14;
    private static final int HEAVY_THRESHOLD = 256;
    private static final int CHECKPOINT_BYTES = 512 << 10;

    private final Path path;
    private final CompletableFuture<List<ProtocolServer>> servers = new CompletableFuture<>();
    private final NettyEventLoop loop;
    private final EventLoopGroup httpGroup;
    private final List<HttpServer> httpServers = new ArrayList<>();
    private volatile @Nullable Throwable failure;
    private int handoverCount;
    private int removalCount;

    /** @param path an empty directory, which the caller deletes after {@link #close} */
    TemporaryCluster(Path path) {
        this.path = path;
        loop = new NettyEventLoop(cause -> {
            failure = cause;
            servers.completeExceptionally(cause);
        });
        httpGroup = new HttpLoopGroup(1, new DefaultThreadFactory("warm-up"), loop);
    }

    /** Returns the HTTP addresses. The groups may have no leaders yet. */
    List<InetSocketAddress> startServers() throws IOException {
        String clusterId = UUID.randomUUID().toString();
        List<TcpNetwork> networks = new ArrayList<>();
        List<ServerAddress> founders = new ArrayList<>();
        for (int serverId = 0; serverId <= LEAVING_ID; serverId++) {
            var network = new TcpNetwork(loop, clusterId, serverId, null);
            var address = (InetSocketAddress) network.listen(EPHEMERAL_ADDRESS, createListener(serverId))
                    .syncUninterruptibly()
                    .channel()
                    .localAddress();
            networks.add(network);
            founders.add(new ServerAddress(serverId, HOST + ":" + address.getPort(), "", "machine-" + serverId, ""));
        }
        var settings = new ClusterSettings(
                0, SERVER_COUNT, founders, WINDOW_ENTRY_COUNT, HEAVY_THRESHOLD, CHECKPOINT_BYTES, Integer.MAX_VALUE, 0);
        loop.execute(() -> servers.complete(founders.stream()
                .map(founder -> startProtocol(networks.get(founder.id()), settings, founder.id()))
                .toList()));
        var options = new HttpServer.Options(
                EPHEMERAL_ADDRESS,
                httpGroup,
                Transport.getServerChannelClass(),
                new AccessState(),
                HttpServer.DEFAULT_PLACEHOLDER_IDS,
                path,
                new ClusterIdentity(clusterId, settings.shardCount()));
        for (ProtocolServer server : servers.join().subList(0, SERVER_COUNT)) {
            httpServers.add(HttpServer.start(
                    options,
                    loop,
                    server.getService(),
                    HttpThreads.chooseCount() == 0 ? Map.of() : HttpThreads.startGateways(httpGroup, loop, server)));
        }
        return httpServers.stream().map(HttpServer::getAddress).toList();
    }

    /**
     * Drains the next server in place of the last. In some steps the others also take it for dead, which starts
     * elections.
     */
    void moveLeadership() {
        int step = handoverCount++;
        loop.execute(() -> {
            int drainingId = step % SERVER_COUNT;
            for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
                ProtocolServer server = getServer(serverId);
                if (step % ELECTION_PERIOD == ELECTION_PERIOD - 1 && serverId != drainingId) {
                    server.handleDisconnect(drainingId);
                }
                server.setDraining(serverId == drainingId);
                server.getHandoverState();
            }
        });
    }

    /**
     * Writes a path, and splits it by removing an edge or a node. The writes that expire at its switch take branches that no other
     * request does. A failure only leaves that code cold.
     */
    void splitComponent() {
        int step = removalCount++;
        List<Edge> edges = IntStream.range(0, PATH_EDGE_COUNT)
                .mapToObj(index -> new Edge(
                        createPathKey(step, index), createPathKey(step, index + 1), GraphRequests.DEFAULT_TYPE))
                .toList();
        Edge middle = edges.get(PATH_EDGE_COUNT / 2);
        var request = new RemovalRequest(
                step % 2 == 0
                        ? new RemovalRequest.Edges(List.of(middle))
                        : new RemovalRequest.Nodes(List.of(middle.source()), /* blocks= */ false),
                /* removesIsolatedNodes= */ false,
                /* isDryRun= */ false);
        loop.execute(() -> {
            GraphService service = getServer(step % SERVER_COUNT).getService();
            Runnable startRemoval = () -> service.getOperations()
                    .startRemoval(
                            "removal-" + step, request, REMOVAL_TIMEOUT_MILLIS, Callback.create(_ -> {}, (_, _) -> {}));
            service.writeEdges(
                    edges, List.of(), REMOVAL_TIMEOUT_MILLIS, Callback.create(_ -> startRemoval.run(), (_, _) -> {}));
        });
    }

    /** Removes a server after delay, so that the others copy its replicas. A failure only leaves that code cold. */
    void scheduleMove(Duration delay) {
        loop.schedule(
                Math.max(0, delay.toNanos()),
                () -> getServer(0)
                        .getService()
                        .changePlacement(
                                new PlacementChange.RemoveServer(LEAVING_ID),
                                REMOVAL_TIMEOUT_MILLIS,
                                Callback.create(_ -> {}, (_, _) -> {})));
    }

    /** Throws if an exception has escaped a task of these servers. */
    void requireHealthy() throws IOException {
        Throwable cause = failure;
        if (cause != null) {
            throw new IOException(cause.toString(), cause);
        }
    }

    @Override
    public void close() {
        httpServers.forEach(HttpServer::close);
        httpGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        loop.close();
    }

    private static byte[] createPathKey(int step, int index) {
        return ("path:" + step + ":" + index).getBytes(StandardCharsets.US_ASCII);
    }

    private ProtocolServer startProtocol(TcpNetwork network, ClusterSettings settings, int serverId) {
        var platform = new Platform(
                loop,
                network,
                FileDirectory.open(path.resolve("server-" + serverId)),
                SharedMemoryMarker.createUnshared(),
                new NativeMemory(path),
                new Random(),
                System::currentTimeMillis,
                "warmup");
        return ProtocolServer.start(platform, settings, serverId, true);
    }

    /** The ports are bound before the servers exist, because the settings contain them. One task starts all servers. */
    private Network.Listener createListener(int serverId) {
        return new Network.Listener() {
            @Override
            public void handleFrame(int senderId, byte[] frame) {
                getServer(serverId).handleFrame(senderId, frame);
            }

            @Override
            public void handleDisconnect(int peerId) {
                getServer(serverId).handleDisconnect(peerId);
            }
        };
    }

    private ProtocolServer getServer(int serverId) {
        return requireNonNull(servers.getNow(null), "the temporary servers have not started")
                .get(serverId);
    }
}
