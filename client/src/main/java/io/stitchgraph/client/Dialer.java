package io.stitchgraph.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens a TCP connection to the first address of a host that accepts one. Thread-safe. */
final class Dialer {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The time of each address's last failure. Otherwise the resolver's order holds. */
    private final Map<SocketAddress, Long> failureNanosByAddress = new ConcurrentHashMap<>();

    /** For a while, address is tried after those that have not failed since. A closed channel's is null. */
    void avoidAddress(@Nullable SocketAddress address) {
        if (address == null) {
            return;
        }
        long nowNanos = System.nanoTime();
        failureNanosByAddress.values().removeIf(failureNanos -> nowNanos - failureNanos >= AVOIDANCE_NANOS);
        failureNanosByAddress.put(address, nowNanos);
    }

    /** Runs one of the callbacks on loop. If no address works, onFailure gets the failure of the first. */
    void openChannel(
            EventLoop loop,
            ServerAuthority server,
            List<InetAddress> addresses,
            Consumer<Channel> onOpen,
            Consumer<Throwable> onFailure) {
        long nowNanos = System.nanoTime();
        InetAddress address = Collections.max(addresses, Comparator.comparingLong(candidate -> {
            Long failureNanos = failureNanosByAddress.get(new InetSocketAddress(candidate, server.port()));
            return failureNanos == null ? AVOIDANCE_NANOS : Math.min(AVOIDANCE_NANOS, nowNanos - failureNanos);
        }));
        ChannelFuture connection = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address, server.port());
        connection.addListener(future -> {
            if (future.isSuccess()) {
                onOpen.accept(connection.channel());
                return;
            }
            avoidAddress(new InetSocketAddress(address, server.port()));
            List<InetAddress> others =
                    addresses.stream().filter(other -> !other.equals(address)).toList();
            if (others.isEmpty() || loop.isShuttingDown()) {
                onFailure.accept(future.cause());
            } else {
                openChannel(loop, server, others, onOpen, laterCause -> onFailure.accept(future.cause()));
            }
        });
    }
}
