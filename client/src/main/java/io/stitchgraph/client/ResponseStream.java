package io.stitchgraph.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * A response body that the I/O thread appends to and one other thread reads. The channel stops reading while the
 * buffer is full. The stream ends when the body or the connection does, so its content must mark its own end.
 */
final class ResponseStream extends InputStream {
    private static final int MAX_BUFFERED_BYTES = 1 << 20;

    private final Channel channel;
    private final long stallTimeoutNanos;
    private final ArrayDeque<ByteArrayInputStream> chunks = new ArrayDeque<>();
    private int bufferedBytes;
    private boolean isEnded;

    ResponseStream(Channel channel, long stallTimeoutNanos) {
        this.channel = channel;
        this.stallTimeoutNanos = stallTimeoutNanos;
    }

    ChannelHandler createHandler() {
        return new SimpleChannelInboundHandler<HttpContent>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, HttpContent content) {
                appendChunk(ByteBufUtil.getBytes(content.content()));
                if (content instanceof LastHttpContent) {
                    close();
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                close();
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                close();
            }
        };
    }

    private synchronized void appendChunk(byte[] chunk) {
        if (chunk.length > 0) {
            chunks.add(new ByteArrayInputStream(chunk));
            bufferedBytes += chunk.length;
            channel.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
            notifyAll();
        }
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
    }

    @Override
    public synchronized int read(byte[] buffer, int offset, int length) throws IOException {
        waitForChunk();
        ByteArrayInputStream chunk = chunks.peek();
        if (chunk == null) {
            return -1;
        }
        int byteCount = chunk.read(buffer, offset, length);
        bufferedBytes -= byteCount;
        if (chunk.available() == 0) {
            chunks.remove();
        }
        if (!isEnded && bufferedBytes < MAX_BUFFERED_BYTES / 2) {
            channel.config().setAutoRead(true);
        }
        return byteCount;
    }

    private synchronized void waitForChunk() throws IOException {
        long deadlineNanos = System.nanoTime() + stallTimeoutNanos;
        while (chunks.isEmpty() && !isEnded) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                throw new IOException("no data for timeoutMillis=" + TimeUnit.NANOSECONDS.toMillis(stallTimeoutNanos));
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the reading thread was interrupted");
            }
        }
    }

    @Override
    public synchronized void close() {
        if (!isEnded) {
            isEnded = true;
            channel.close();
            notifyAll();
        }
    }
}
