package io.stitchgraph.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Opens a TCP connection to the first address of a host that accepts one. Thread-safe. */
final class Dialer {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    /** The address of each server's last connection. It is tried first, so a dead one costs its timeout only once. */
    private final Map<ServerAuthority, InetAddress> lastAddresses = new ConcurrentHashMap<>();

    /** Runs one of the callbacks on loop. If no address works, onFailure gets the failure of the first. */
    void openChannel(
            EventLoop loop,
            ServerAuthority server,
            List<InetAddress> addresses,
            Consumer<Channel> onOpen,
            Consumer<Throwable> onFailure) {
        InetAddress lastAddress = lastAddresses.get(server);
        List<InetAddress> ordered = addresses.stream()
                .sorted(Comparator.comparing(address -> !address.equals(lastAddress)))
                .toList();
        ChannelFuture connection = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(ordered.get(0), server.port());
        connection.addListener(future -> {
            if (future.isSuccess()) {
                lastAddresses.put(server, ordered.get(0));
                onOpen.accept(connection.channel());
            } else if (ordered.size() == 1 || loop.isShuttingDown()) {
                onFailure.accept(future.cause());
            } else {
                List<InetAddress> others = ordered.subList(1, ordered.size());
                openChannel(loop, server, others, onOpen, laterCause -> onFailure.accept(future.cause()));
            }
        });
    }
}
