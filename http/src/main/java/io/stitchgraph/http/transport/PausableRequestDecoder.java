package io.stitchgraph.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.stitchgraph.http.request.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request decoder that stops between requests. While it is paused, pipelined input stays undecoded and the socket is
 * not read further, so a connection buffers at most one read. A client that does not pipeline causes no change to the
 * socket's read interest.
 *
 * <p>Owned by the connection's HTTP thread.
 */
public final class PausableRequestDecoder extends HttpRequestDecoder {
    private static final int MAX_HEAD_PART_BYTES = 16 << 10;

    private boolean isPaused;
    private boolean isInRequest;
    private boolean isShutdownDeferred;
    private @Nullable ChannelHandlerContext deferredInputContext;

    PausableRequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_HEAD_PART_BYTES)
                .setMaxHeaderSize(MAX_HEAD_PART_BYTES)
                .setMaxChunkSize(Limits.PROGRESS_BYTES));
    }

    /** Returns true from the first byte of a request until {@link #pause}. */
    boolean isInRequest() {
        return isInRequest;
    }

    void pause() {
        isPaused = true;
        isInRequest = false;
    }

    void resume() {
        isPaused = false;
        ChannelHandlerContext context = deferredInputContext;
        if (context == null) {
            return;
        }
        deferredInputContext = null;
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
            if (isShutdownDeferred) {
                userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
                return;
            }
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
        if (deferredInputContext == null) {
            context.channel().config().setAutoRead(true);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        if (isPaused) {
            deferredInputContext = context;
            context.channel().config().setAutoRead(false);
            return;
        }
        isInRequest = true;
        super.decode(context, input, output);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        // Epoll reports the end of the input even while reading is off, and the superclass then drops what is
        // undecoded.
        if (event instanceof ChannelInputShutdownEvent && deferredInputContext != null) {
            isShutdownDeferred = true;
        } else {
            super.userEventTriggered(context, event);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        // The superclass requests another read whenever a read produced no message.
        if (deferredInputContext == null) {
            super.channelReadComplete(context);
        }
    }
}
