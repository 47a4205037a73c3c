package io.stitchgraph.workload.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.stitchgraph.workload.load.Sender.Attempt;
import io.stitchgraph.workload.load.Sender.Listener;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One keep-alive HTTP connection with at most one request in flight. Owned by the event loop of its pool. */
final class Connection extends ChannelInboundHandlerAdapter {
    final Server server;
    private final Channel channel;
    private final ConnectionPool pool;
    private final Listener listener;
    private final Response response = new Response();
    private @Nullable Attempt attempt;
    private long sendNanos;

    Connection(Server server, Channel channel, ConnectionPool pool, Listener listener) {
        this.server = server;
        this.channel = channel;
        this.pool = pool;
        this.listener = listener;
    }

    void send(Attempt newAttempt) {
        attempt = newAttempt;
        response.clear();
        sendNanos = System.nanoTime();
        HttpMessage message = HttpMessage.encodeOperation(newAttempt.request().operation);
        String lastHeaders = message.body().length == 0
                ? "\r\n"
                : "Content-Type: application/json\r\nContent-Length: " + message.body().length + "\r\n\r\n";
        int length = message.requestLinePrefix().length()
                + server.headerBytes().length
                + lastHeaders.length()
                + message.body().length;
        ByteBuf buffer = channel.alloc()
                .directBuffer(length)
                .writeBytes(message.requestLinePrefix().getBytes(StandardCharsets.ISO_8859_1))
                .writeBytes(server.headerBytes())
                .writeBytes(lastHeaders.getBytes(StandardCharsets.ISO_8859_1))
                .writeBytes(message.body());
        channel.writeAndFlush(buffer, channel.voidPromise());
    }

    /**
     * Fails the attempt if it is overdue, and otherwise returns the time until it will be. A late response could not be
     * told from the next one, so a timeout closes the connection.
     */
    long checkTimeout(long nowNanos, long timeoutNanos) {
        if (attempt != null && nowNanos - sendNanos >= timeoutNanos) {
            fail("timeout");
        }
        return attempt == null ? timeoutNanos : sendNanos + timeoutNanos - nowNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            Attempt current = attempt;
            if (current == null) {
                fail("malformed response");
            } else if (response.appendBytes((ByteBuf) message)) {
                completeAttempt(current);
            }
        } catch (ProtocolException e) {
            fail("malformed response: " + e.getMessage());
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("connection lost");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail("connection lost");
    }

    private void completeAttempt(Attempt completed) {
        attempt = null;
        if (response.isKeepAlive()) {
            pool.release(this);
        } else {
            channel.close();
        }
        int status = response.getStatus();
        if (status == 200) {
            listener.handleAnswer(completed, () -> Answer.parse(response), System.nanoTime());
        } else if (status == 429 || status >= 500) {
            listener.handleFailure(completed, "status " + status);
        } else {
            listener.handleRejection(
                    "%s rejected a request with status %d: %s".formatted(server, status, response.getBodyText()));
        }
    }

    private void fail(String cause) {
        Attempt failed = attempt;
        attempt = null;
        pool.remove(this);
        channel.close();
        if (failed != null) {
            listener.handleFailure(failed, cause);
        }
    }
}
