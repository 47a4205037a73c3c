package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.endpoint.ClusterIdentity;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.platform.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** An {@link HttpServer} on a free loopback port, with the transport of a real server. One of its two HTTP threads is also the protocol loop. */
final class TestServer implements AutoCloseable {
    static final Limits DEFAULT_LIMITS = Limits.createForHeap(1L << 30);

    final FakeGraphService service = new FakeGraphService();
    final AccessState access = new AccessState();

    final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            2, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    final EventLoop protocolLoop = new NettyProtocolLoop(group.next());
    private final List<RawClient> clients = new ArrayList<>();
    final HttpServer server;

    TestServer() {
        this(DEFAULT_LIMITS, null, null);
    }

    TestServer(Limits limits, Map<Role, List<String>> tokenHashes, SslContext sslContext) {
        if (tokenHashes != null) {
            access.setTokenHashes(tokenHashes);
        }
        access.setSslContext(sslContext);
        var options = new HttpServer.Options(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                group,
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class,
                access,
                HttpServer.DEFAULT_PLACEHOLDER_IDS,
                Path.of("."),
                new ClusterIdentity("test", 2));
        try {
            server = HttpServer.start(options, limits, protocolLoop, service);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a server whose tokens are read-token, check-token, write-token and admin-token. */
    static TestServer startWithTokens(SslContext sslContext) {
        Map<Role, List<String>> hashes = new EnumMap<>(Role.class);
        for (Role role : Role.values()) {
            hashes.put(role, List.of(hashToken(role.name().toLowerCase(Locale.ROOT) + "-token")));
        }
        return new TestServer(DEFAULT_LIMITS, hashes, sslContext);
    }

    static String hashToken(String token) {
        return HexFormat.of().formatHex(AccessControl.hashToken(token.getBytes(UTF_8)));
    }

    int getPort() {
        return server.getAddress().getPort();
    }

    RawClient connect() throws IOException {
        var client = new RawClient(new Socket(InetAddress.getLoopbackAddress(), getPort()));
        clients.add(client);
        return client;
    }

    /** Writes one version with edges from hub to count new nodes. */
    void addStar(String hub, int count) {
        List<Edge> edges = IntStream.range(0, count)
                .mapToObj(index ->
                        new Edge(hub.getBytes(UTF_8), ("account:" + index).getBytes(UTF_8), "link".getBytes(UTF_8)))
                .toList();
        long version = service.version + 1;
        service.edges.addAll(
                edges.stream().map(edge -> new VersionedEdge(edge, version)).toList());
        service.version = version;
    }

    /** Waits until the service holds a callback, and returns a task that completes it on the protocol loop. */
    Runnable takeHeldCallback() throws InterruptedException {
        Runnable callback = requireNonNull(service.heldCallbacks.poll(30, TimeUnit.SECONDS), "no call arrived");
        return () -> protocolLoop.execute(callback);
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("nanoseconds past the deadline")
                    .isNegative();
            Thread.sleep(20);
        }
    }

    @Override
    public void close() throws IOException {
        for (RawClient client : clients) {
            client.socket.close();
        }
        server.close();
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
