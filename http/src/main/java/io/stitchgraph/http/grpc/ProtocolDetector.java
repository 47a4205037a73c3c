package io.stitchgraph.http.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;
import java.util.function.Consumer;

/**
 * Hands a new connection over to HTTP/2 if it starts with that protocol's preface, and removes itself once that is
 * decided. Until then the connection has the handlers and the timeouts of HTTP/1.1. Owned by the HTTP thread.
 */
public final class ProtocolDetector extends ByteToMessageDecoder {
    private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

    private final Consumer<Runnable> http2Installer;
    private boolean isInstalling;

    /** http2Installer runs its argument once the handlers of HTTP/2 are in the pipeline, which passes them the input so far. */
    public ProtocolDetector(Consumer<Runnable> http2Installer) {
        this.http2Installer = http2Installer;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int length = Math.min(input.readableBytes(), PREFACE.readableBytes());
        if (!ByteBufUtil.equals(input, input.readerIndex(), PREFACE, PREFACE.readerIndex(), length)) {
            context.pipeline().remove(this);
        } else if (length == PREFACE.readableBytes() && !isInstalling) {
            isInstalling = true;
            http2Installer.accept(() -> context.pipeline().remove(this));
        }
    }
}
