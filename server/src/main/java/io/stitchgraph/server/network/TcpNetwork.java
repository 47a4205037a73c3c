package io.stitchgraph.server.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.FileDescriptors;
import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.platform.Network;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.server.platform.Transport;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames between servers over TCP, with one connection for each pair, opened on demand by either side. Owned by the
 * event loop. The listener is never called from inside {@link #sendFrame}.
 */
public final class TcpNetwork implements Network {
    private static final Logger LOGGER = LoggerFactory.getLogger(TcpNetwork.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long REJECTION_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A new attempt replaces the kernel's SYN retransmission, whose interval doubles from one second. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    /**
     * A TLS handshake takes milliseconds of this loop. If 1,000 started at once, they would block it until they and the
     * established connections had timed out. A busy loop stretches the rounds. See journal/thousand-servers.md.
     */
    private static final int MAX_ATTEMPTS_PER_ROUND = 16;

    private static final long ATTEMPT_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** At the kernel's 200 ms, a few lost packets stall a link for seconds. See journal/peer-connections.md. */
    private static final int MIN_RETRANSMISSION_MICROS = 20_000;

    /** With more peers, most connections are sparse, and packets without data are much of the traffic. */
    static final int MAX_SMALL_CLUSTER_PEERS = 64;

    private static final int MAX_CONNECTION_COUNT = 8192;
    /** Connections of unknown senders must leave the file descriptors that data files need. */
    private static final long SPARE_CONNECTION_COUNT = FileDescriptors.getLimit() / 16;

    static final long MAX_TOTAL_QUEUED_BYTES = MemoryBudget.createForProcess().getPeerQueueBytes();

    private final NettyEventLoop loop;
    private final PeerAdmission admission;
    private final int serverId;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private final Set<Connection> connections = new HashSet<>();

    /** Name lookups block. Each peer has at most one in progress. */
    private final Executor resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    /** Each peer has at most one attempt here. */
    private final Queue<Runnable> waitingAttempts = new ArrayDeque<>();

    private @Nullable PeerTls tls;
    private int roundAttemptCount;
    private @Nullable Listener listener;
    private long queuedBytes;
    private long nextRejectionLogNanos = System.nanoTime();

    /** @param tls null for plain TCP */
    public TcpNetwork(NettyEventLoop loop, PeerAdmission admission, @Nullable PeerTls tls) {
        this.loop = loop;
        this.admission = admission;
        this.serverId = admission.getServerId();
        this.tls = tls;
    }

    /** For servers that share their settings by construction. */
    public TcpNetwork(NettyEventLoop loop, String clusterId, int serverId, @Nullable PeerTls tls) {
        this(loop, new PeerAdmission(clusterId, serverId, Map.of(), new PeerAdmission.Listener() {}), tls);
    }

    /** Uses newTls for later connections. If a CA is no longer trusted, the peers must authenticate again. */
    public void setTls(PeerTls newTls, boolean hasTrustChanged) {
        tls = newTls;
        if (hasTrustChanged) {
            List.copyOf(connections).forEach(connection -> connection.close("the trusted CAs changed"));
        }
    }

    /** listener gets the reason for each refused handshake of a peer that supports only higher cluster versions. */
    public void setNewerPeerListener(Consumer<String> listener) {
        admission.setNewerPeerListener(listener);
    }

    /** Refuses each later handshake whose range does not overlap the one that clusterVersions then supplies. */
    public void setClusterVersions(Supplier<ClusterVersionRange> clusterVersions) {
        admission.setClusterVersions(clusterVersions);
    }

    /** Starts to accept connections. Call it no later than in the task that sends the first frame. */
    public ChannelFuture listen(InetSocketAddress bindAddress, Listener newListener) {
        listener = newListener;
        loop.schedule(TICK_NANOS, this::handleTick);
        return new ServerBootstrap()
                .group(loop.getIoLoop())
                .channel(Transport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(null))
                .bind(bindAddress);
    }

    @Override
    public void sendFrame(int receiverId, byte[] bytes, int length) {
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("frame length=" + length + " exceeds " + MAX_FRAME_BYTES);
        }
        if (receiverId == serverId) {
            byte[] frame = Arrays.copyOf(bytes, length);
            loop.execute(() -> deliverFrame(serverId, frame));
        } else if (!admission.isRemoved()) {
            getPeer(receiverId).sendFrame(bytes, length);
        }
    }

    @Override
    public void setAddresses(Map<Integer, String> addresses) {
        addresses.keySet().forEach(this::getPeer);
        peers.forEach((id, peer) -> peer.setAddress(addresses.get(id)));
    }

    @Override
    public void setMembership(Membership membership) {
        admission.setMembership(membership);
        closeUnadmittedConnections();
    }

    void closeUnadmittedConnections() {
        List.copyOf(connections).forEach(Connection::closeUnlessAdmitted);
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    PeerAdmission getAdmission() {
        return admission;
    }

    int getServerId() {
        return serverId;
    }

    boolean isLargeCluster() {
        return peers.size() > MAX_SMALL_CLUSTER_PEERS;
    }

    Peer getPeer(int id) {
        Peer peer = peers.get(id);
        if (peer == null) {
            peer = new Peer(this, id);
            peers.put(id, peer);
        }
        return peer;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    boolean hasQueueCapacity() {
        return queuedBytes < MAX_TOTAL_QUEUED_BYTES;
    }

    void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
    }

    /** Runs a connection attempt now, or in a later round if this one is full. */
    void admitAttempt(Runnable attempt) {
        if (roundAttemptCount == MAX_ATTEMPTS_PER_ROUND) {
            waitingAttempts.add(attempt);
            return;
        }
        if (roundAttemptCount++ == 0) {
            loop.schedule(ATTEMPT_ROUND_NANOS, this::startAttemptRound);
        }
        attempt.run();
    }

    void resolveAddress(String address, Consumer<InetSocketAddress> onSuccess, Consumer<String> onFailure) {
        resolver.execute(() -> {
            try {
                InetSocketAddress resolved = Endpoints.resolveAddress(address);
                loop.execute(() -> onSuccess.accept(resolved));
            } catch (UnknownHostException | IllegalArgumentException exception) {
                loop.execute(() -> onFailure.accept(String.valueOf(exception.getMessage())));
            }
        });
    }

    void openConnection(Peer peer, InetSocketAddress address) {
        ChannelFuture attempt = new Bootstrap()
                .group(loop.getIoLoop())
                .channel(Transport.getChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .disableResolver()
                .handler(createInitializer(peer))
                .connect(address);
        attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                String reason = String.valueOf(attempt.cause().getMessage());
                Connection connection = attempt.channel().pipeline().get(Connection.class);
                if (connection == null) {
                    peer.handleFailedAttempt(reason); // No socket could be created.
                } else {
                    connection.close(reason);
                }
            }
        });
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    /** Passes on a {@link CorruptDataException}, which closes the connection. Any other exception stops the server. */
    void deliverFrame(int senderId, byte[] frame) {
        try {
            Objects.requireNonNull(listener).handleFrame(senderId, frame);
        } catch (CorruptDataException exception) {
            throw exception;
        } catch (RuntimeException | Error failure) {
            loop.reportFailure(failure);
        }
    }

    void reportDisconnect(int peerId) {
        loop.execute(() -> Objects.requireNonNull(listener).handleDisconnect(peerId));
    }

    /** Limits the rate, because any host that can reach the port can cause a rejection. */
    void logRejection(@Nullable SocketAddress remoteAddress, String reason) {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - nextRejectionLogNanos >= 0) {
            nextRejectionLogNanos = nowNanos + REJECTION_LOG_INTERVAL_NANOS;
            LOGGER.warn("closed the peer connection with {}: {}", remoteAddress, reason);
        }
    }

    private ChannelInitializer<Channel> createInitializer(@Nullable Peer peer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (peer == null && admission.isRemoved()) {
                    channel.close();
                    return;
                }
                // Both sides of a pair may connect at once.
                long connectionLimit = Math.min(MAX_CONNECTION_COUNT, 2L * peers.size() + SPARE_CONNECTION_COUNT);
                if (peer == null && connections.size() >= connectionLimit) {
                    logRejection(channel.remoteAddress(), "the limit of " + connectionLimit + " is reached");
                    channel.close();
                    return;
                }
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                // The lower timeout also halves the delay of acknowledgements, so fewer of them ride on data.
                if (!isLargeCluster()) {
                    Transport.requestMinRetransmissionTimeout(channel, MIN_RETRANSMISSION_MICROS);
                }
                if (tls != null) {
                    SslHandler handler =
                            (peer == null ? tls.acceptorContext() : tls.initiatorContext()).newHandler(channel.alloc());
                    handler.setCloseNotifyFlushTimeoutMillis(1); // A dead connection must release its queue now.
                    channel.pipeline().addLast(handler);
                }
                var connection = new Connection(TcpNetwork.this, channel, peer);
                channel.pipeline().addLast(connection);
                connections.add(connection);
                if (peer != null) {
                    peer.setPendingConnection(connection);
                }
            }
        };
    }

    private void startAttemptRound() {
        roundAttemptCount = 0;
        while (roundAttemptCount < MAX_ATTEMPTS_PER_ROUND && !waitingAttempts.isEmpty()) {
            admitAttempt(waitingAttempts.remove());
        }
    }

    private void handleTick() {
        List.copyOf(connections).forEach(Connection::handleTick);
        loop.schedule(loop.getAlignedDelay(TICK_NANOS), this::handleTick);
    }
}
