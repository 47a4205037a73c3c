package io.stitchgraph.server.platform;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Netty's native epoll transport where it is available, and NIO elsewhere. */
public final class Transport {
    static final IntegerUnixChannelOption TCP_RTO_MIN_US =
            new IntegerUnixChannelOption("TCP_RTO_MIN_US", /* level= */ 6, /* optname= */ 45);

    private Transport() {}

    /** Sets the lower bound of TCP's retransmission timeout. It has no effect with NIO or before Linux 6.15. */
    public static void requestMinRetransmissionTimeout(Channel channel, int timeoutMicros) {
        try {
            channel.config().setOption(TCP_RTO_MIN_US, timeoutMicros);
        } catch (ChannelException _) {
            // The kernel does not have the option, and keeps its default.
        }
    }

    public static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Class<? extends SocketChannel> getChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}
