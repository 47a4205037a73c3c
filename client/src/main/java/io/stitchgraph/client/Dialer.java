package io.stitchgraph.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Opens a TCP connection to the first address of a host that accepts one. Thread-safe. */
final class Dialer {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Beyond this many failures, the timeouts are forgotten like the others. */
    private static final int MAX_FAILURE_COUNT = 1024;

    private record Failure(long timeNanos, boolean isTimeout) {}

    /** Each address's last failure. Otherwise the resolver's order holds. */
    private final Map<SocketAddress, Failure> failuresByAddress = new ConcurrentHashMap<>();

    private final LongSupplier clock;

    Dialer(LongSupplier clock) {
        this.clock = clock;
    }

    /** For a while, address is tried after those that have not failed since. A closed channel's is null. */
    void avoidAddress(@Nullable SocketAddress address) {
        if (address != null) {
            recordFailure(address, /* isTimeout= */ false);
        }
    }

    /** Runs one of the callbacks on loop. If no address works, onFailure gets the failure of the first. */
    void openChannel(
            EventLoop loop,
            ServerAuthority server,
            List<InetAddress> addresses,
            Consumer<Channel> onOpen,
            Consumer<Throwable> onFailure) {
        InetAddress address = Collections.max(addresses, Comparator.comparingLong(candidate -> {
            Failure failure = failuresByAddress.get(new InetSocketAddress(candidate, server.port()));
            return failure == null
                    ? AVOIDANCE_NANOS
                    : Math.min(failure.isTimeout() ? AVOIDANCE_NANOS - 1 : AVOIDANCE_NANOS, getAgeNanos(failure));
        }));
        for (InetAddress other : addresses) {
            if (!other.equals(address)) {
                probeIfDue(loop, new InetSocketAddress(other, server.port()));
            }
        }
        ChannelFuture connection = connect(loop, new InetSocketAddress(address, server.port()));
        connection.addListener(future -> {
            if (future.isSuccess()) {
                onOpen.accept(connection.channel());
                return;
            }
            List<InetAddress> others =
                    addresses.stream().filter(other -> !other.equals(address)).toList();
            if (others.isEmpty() || loop.isShuttingDown()) {
                onFailure.accept(future.cause());
            } else {
                openChannel(loop, server, others, onOpen, laterCause -> onFailure.accept(future.cause()));
            }
        });
    }

    /** An address that drops packets would delay the calls that wait for it, so a connection without any tests whether it is back. */
    private void probeIfDue(EventLoop loop, SocketAddress address) {
        Failure failure = failuresByAddress.get(address);
        if (failure != null && failure.isTimeout() && getAgeNanos(failure) >= AVOIDANCE_NANOS) {
            recordFailure(address, /* isTimeout= */ true);
            connect(loop, address).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private ChannelFuture connect(EventLoop loop, SocketAddress address) {
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address)
                .addListener(future -> {
                    if (future.isSuccess()) {
                        failuresByAddress.computeIfPresent(
                                address, (key, failure) -> failure.isTimeout() ? null : failure);
                    } else {
                        recordFailure(address, future.cause() instanceof ConnectTimeoutException);
                    }
                });
    }

    private void recordFailure(SocketAddress address, boolean isTimeout) {
        boolean keepsTimeouts = failuresByAddress.size() < MAX_FAILURE_COUNT;
        failuresByAddress
                .values()
                .removeIf(
                        failure -> getAgeNanos(failure) >= AVOIDANCE_NANOS && !(failure.isTimeout() && keepsTimeouts));
        failuresByAddress.put(address, new Failure(clock.getAsLong(), isTimeout));
    }

    private long getAgeNanos(Failure failure) {
        return clock.getAsLong() - failure.timeNanos();
    }
}
