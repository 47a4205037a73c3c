package io.stitchgraph.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.netty.util.ByteProcessor;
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
    private static final int MAX_FIELD_COUNT = 256;

    /** The objects of one decoded header field. */
    private static final int FIELD_OVERHEAD_BYTES = 128;

    /** An ordinary head stays below this, and the connection limit bounds those. */
    private static final int UNCOUNTED_BYTES = 4 << 10;

    private int fieldCount;

    /** The input of the current request that is not content. */
    private long framingBytes;

    /** The superclass keeps a buffer for the longest line that it has read. */
    private long maxFramingBytes;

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

    /** Returns an estimate of the memory that undecoded input and the current head take. */
    long getBufferedBytes() {
        ByteBuf undecodedInput = internalBuffer();
        long headBytes = maxFramingBytes + framingBytes + (long) fieldCount * FIELD_OVERHEAD_BYTES;
        return (undecodedInput.isReadable() ? undecodedInput.capacity() : 0) + Math.max(0, headBytes - UNCOUNTED_BYTES);
    }

    void pause() {
        fieldCount = 0;
        framingBytes = 0;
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
        if (!isInRequest) {
            // RFC 9112 permits empty lines before a request, which do not begin it.
            int firstIndex = input.forEachByte(ByteProcessor.FIND_NON_CRLF);
            input.readerIndex(firstIndex < 0 ? input.writerIndex() : firstIndex);
            if (!input.isReadable()) {
                return;
            }
        }
        isInRequest = true;
        int startIndex = input.readerIndex();
        super.decode(context, input, output);
        int contentBytes = !output.isEmpty() && output.getLast() instanceof HttpContent content
                ? content.content().readableBytes()
                : 0;
        framingBytes =
                Math.min(framingBytes + input.readerIndex() - startIndex - contentBytes, 2 * MAX_HEAD_PART_BYTES);
        maxFramingBytes = Math.max(maxFramingBytes, framingBytes);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new TooLongHttpHeaderException("a request may have at most " + MAX_FIELD_COUNT + " header fields");
        }
        return super.splitHeaderName(line, start, length);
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
