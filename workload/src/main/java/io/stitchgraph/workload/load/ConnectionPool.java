package io.stitchgraph.workload.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of connections to each of some servers, opened ahead of their use and reopened when they close. The
 * servers take turns, and one without an idle connection is skipped, so load moves away from a dead or paused server.
 * Owned by one event loop.
 */
final class ConnectionPool implements Sender {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final long RECONNECT_DELAY_NANOS = 100_000_000;

    /** Limits the handshakes that compete with requests when a server returns. */
    private static final int MAX_CONNECTS_PER_SERVER = 4;

    /** One request in this many takes the longest-idle connection, so that the server does not close them all at once. */
    private static final int OLDEST_CONNECTION_INTERVAL = 32;

    private static final class Endpoint {
        final Server server;

        /** The most recently used connection is last. Its state is most likely to be in the processor's caches. */
        final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();

        final Set<Connection> openConnections = new HashSet<>();
        int connectingCount;
        int acquireCount;
        long nextConnectNanos = System.nanoTime();

        Endpoint(Server server) {
            this.server = server;
        }

        Connection takeIdleConnection() {
            return ++acquireCount % OLDEST_CONNECTION_INTERVAL == 0
                    ? idleConnections.removeFirst()
                    : idleConnections.removeLast();
        }
    }

    private final Bootstrap bootstrap;
    private final Listener listener;
    private final int connectionsPerServer;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Endpoint[] endpointsByServerIndex;
    private final long timeoutNanos;

    /** No attempt, including a future one, is overdue before this value of System.nanoTime. */
    private long earliestDeadlineNanos = System.nanoTime();

    private int rotationIndex;
    private int idleCount;
    private @Nullable String lastConnectError;

    /** Pool number poolIndex takes all servers if it has enough connections, and otherwise the next few of them. */
    ConnectionPool(
            EventLoop eventLoop,
            List<Server> servers,
            int poolIndex,
            int connectionCount,
            Duration timeout,
            Listener listener) {
        this.listener = listener;
        timeoutNanos = timeout.toNanos();
        bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
        int serverCount = Math.min(servers.size(), connectionCount);
        connectionsPerServer = connectionCount / serverCount;
        endpointsByServerIndex = new Endpoint[servers.size()];
        for (int offset = 0; offset < serverCount; offset++) {
            Server server = servers.get((poolIndex * serverCount + offset) % servers.size());
            endpoints.add(new Endpoint(server));
            endpointsByServerIndex[server.index()] = endpoints.getLast();
        }
    }

    /** Timers have a resolution of microseconds with epoll, and of a millisecond with the portable transport. */
    static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    @Override
    public boolean hasCapacity() {
        return idleCount > 0;
    }

    @Override
    public boolean isConnecting() {
        return endpoints.stream().anyMatch(endpoint -> endpoint.connectingCount > 0);
    }

    @Override
    public @Nullable String getLastConnectError() {
        return lastConnectError;
    }

    @Override
    public void send(Request request, Snapshot snapshot) {
        Connection connection = acquire(request.lastServerIndex);
        request.lastServerIndex = request.isWrite() ? connection.server.index() : -1;
        connection.send(new Attempt(request, snapshot, connection.server));
    }

    /** Takes an idle connection, to avoidedServerIndex only if no other server has one. */
    private Connection acquire(int avoidedServerIndex) {
        idleCount--;
        for (int count = 0; count < endpoints.size(); count++) {
            rotationIndex = rotationIndex + 1 == endpoints.size() ? 0 : rotationIndex + 1;
            Endpoint endpoint = endpoints.get(rotationIndex);
            if (!endpoint.idleConnections.isEmpty() && endpoint.server.index() != avoidedServerIndex) {
                return endpoint.takeIdleConnection();
            }
        }
        return endpointsByServerIndex[avoidedServerIndex].takeIdleConnection();
    }

    void release(Connection connection) {
        endpointsByServerIndex[connection.server.index()].idleConnections.addLast(connection);
        idleCount++;
    }

    void remove(Connection connection) {
        Endpoint endpoint = endpointsByServerIndex[connection.server.index()];
        if (endpoint.openConnections.remove(connection) && endpoint.idleConnections.remove(connection)) {
            idleCount--;
        }
    }

    /** Fails the overdue attempts and replaces the closed connections. */
    @Override
    public void maintain() {
        long nowNanos = System.nanoTime();
        if (nowNanos - earliestDeadlineNanos >= 0) {
            long remainingNanos = timeoutNanos;
            for (Endpoint endpoint : endpoints) {
                for (Connection connection : endpoint.openConnections.toArray(Connection[]::new)) {
                    remainingNanos = Math.min(remainingNanos, connection.checkTimeout(nowNanos, timeoutNanos));
                }
            }
            earliestDeadlineNanos = nowNanos + remainingNanos;
        }
        endpoints.forEach(this::openConnections);
    }

    private void openConnections(Endpoint endpoint) {
        while (endpoint.openConnections.size() + endpoint.connectingCount < connectionsPerServer
                && endpoint.connectingCount < MAX_CONNECTS_PER_SERVER
                && System.nanoTime() - endpoint.nextConnectNanos >= 0) {
            endpoint.connectingCount++;
            ChannelFuture connect = bootstrap
                    .clone()
                    .handler(createInitializer(endpoint.server))
                    .connect(endpoint.server.address());
            connect.addListener(_ -> {
                SslHandler sslHandler =
                        connect.isSuccess() ? connect.channel().pipeline().get(SslHandler.class) : null;
                Future<?> ready = sslHandler == null ? connect : sslHandler.handshakeFuture();
                ready.addListener(result -> finishConnect(endpoint, connect.channel(), result));
            });
        }
    }

    private void finishConnect(Endpoint endpoint, Channel channel, Future<?> result) {
        endpoint.connectingCount--;
        if (!result.isSuccess() || !channel.isActive()) {
            lastConnectError =
                    endpoint.server + ": " + (result.isSuccess() ? "closed" : describeRootCause(result.cause()));
            endpoint.nextConnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
            return;
        }
        Connection connection = channel.pipeline().get(Connection.class);
        endpoint.openConnections.add(connection);
        release(connection);
        openConnections(endpoint);
    }

    /** A failed handshake names the certificate problem only in its root cause. */
    private static String describeRootCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? String.valueOf(failure.getMessage()) : describeRootCause(cause);
    }

    private ChannelInitializer<Channel> createInitializer(Server server) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslContext sslContext = server.sslContext();
                if (sslContext != null) {
                    channel.pipeline()
                            .addLast(sslContext.newHandler(
                                    channel.alloc(),
                                    server.host(),
                                    server.address().getPort()));
                }
                channel.pipeline().addLast(new Connection(server, channel, ConnectionPool.this, listener));
            }
        };
    }
}
