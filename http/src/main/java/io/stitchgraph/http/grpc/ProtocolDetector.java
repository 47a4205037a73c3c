package io.stitchgraph.http.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/**
 * Hands a new connection over to HTTP/2 if it starts with that protocol's preface, and removes itself once that is
 * decided. Until then the connection has the handlers and the timeouts of HTTP/1.1. Owned by the thread
 * on which the connection is registered.
 */
public final class ProtocolDetector extends ByteToMessageDecoder {
    private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

    private final Runnable http1Remover;
    private final EventLoopGroup streamGroup;
    private final Runnable http2Installer;
    private boolean isHttp2;

    /** An HTTP/2 connection moves to a thread of streamGroup, on which http2Installer runs. */
    public ProtocolDetector(Runnable http1Remover, EventLoopGroup streamGroup, Runnable http2Installer) {
        this.http1Remover = http1Remover;
        this.streamGroup = streamGroup;
        this.http2Installer = http2Installer;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (isHttp2) {
            return; // The input accumulates until the connection has moved.
        }
        int length = Math.min(input.readableBytes(), PREFACE.readableBytes());
        if (!ByteBufUtil.equals(input, input.readerIndex(), PREFACE, PREFACE.readerIndex(), length)) {
            context.pipeline().remove(this);
        } else if (length == PREFACE.readableBytes()) {
            isHttp2 = true;
            http1Remover.run();
            moveConnection(context.channel());
        }
    }

    private void moveConnection(Channel channel) {
        channel.deregister()
                .addListener(_ -> streamGroup.register(channel).addListener(registration -> {
                    // A failed registration closes the channel, and a closed channel has lost its handlers.
                    if (registration.isSuccess() && channel.isActive()) {
                        http2Installer.run();
                        channel.pipeline().remove(this);
                    }
                }));
    }
}
