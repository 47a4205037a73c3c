package io.stitchgraph.http.admission;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Pauses a listener while maxOpenCount of its sockets are open. Other threads register and close those sockets, so
 * without it a burst of connections could take every file descriptor. Owned by the listener's thread.
 */
public final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private final int maxOpenCount;
    private int openCount;

    public AcceptLimiter(int maxOpenCount) {
        this.maxOpenCount = maxOpenCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        addOpenCount(context, 1);
        // A task of its own, so that the listener does not resume within the read that paused it.
        ((Channel) message).closeFuture().addListener(_ -> context.executor().execute(() -> addOpenCount(context, -1)));
        context.fireChannelRead(message);
    }

    private void addOpenCount(ChannelHandlerContext context, int increment) {
        openCount += increment;
        context.channel().config().setAutoRead(openCount < maxOpenCount);
    }
}
