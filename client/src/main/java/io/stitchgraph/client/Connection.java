package io.stitchgraph.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One keep-alive connection, which carries one attempt at a time. Each attempt ends in exactly one callback to the
 * dispatcher. A connection whose attempt did not end with a complete response is closed, so a response can never be
 * attributed to a later request. Owned by the dispatcher's thread.
 */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final long MAX_SERVER_TIMEOUT_MILLIS = 60_000;

    final Endpoint endpoint;
    private final Dispatcher dispatcher;
    private final Connector connector;
    private @Nullable Channel channel;
    private @Nullable Call call;
    private @Nullable HttpResponse response;
    private @Nullable ByteArrayOutputStream partialBody;
    /** When the current attempt began or, on an idle connection, when the last one ended. */
    long stateChangeNanos;

    Connection(Dispatcher dispatcher, Connector connector, Endpoint endpoint) {
        this.dispatcher = dispatcher;
        this.connector = connector;
        this.endpoint = endpoint;
    }

    @Nullable
    Call getCall() {
        return call;
    }

    void startAttempt(Call newCall, EventLoop eventLoop) {
        call = newCall;
        stateChangeNanos = System.nanoTime();
        if (channel != null) {
            sendRequest();
            return;
        }
        ChannelFuture connectFuture = connector.connect(eventLoop, endpoint.url, this);
        channel = connectFuture.channel();
        connectFuture.addListener(connect -> {
            SslHandler tls = connectFuture.channel().pipeline().get(SslHandler.class);
            if (connect.isSuccess() && tls != null) {
                tls.handshakeFuture().addListener(handshake -> handleConnect(handshake.cause()));
            } else {
                handleConnect(connect.cause());
            }
        });
    }

    /** Closes the channel without reporting the current attempt to the dispatcher. */
    void close() {
        call = null;
        if (channel != null) {
            channel.close();
        }
    }

    private void handleConnect(@Nullable Throwable cause) {
        if (cause == null) {
            sendRequest();
        } else {
            handleFailure(cause);
        }
    }

    private void sendRequest() {
        if (call == null || channel == null) {
            return;
        }
        Request request = call.request;
        long timeoutNanos = request.kind() == Request.Kind.STREAMING_READ
                ? call.timeoutNanos
                : call.deadlineNanos - System.nanoTime();
        long timeoutMillis =
                Math.max(1, Math.min(MAX_SERVER_TIMEOUT_MILLIS, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                request.method(),
                endpoint.url.getRawPath()
                        + RequestEncoder.appendParameter(request.target(), "timeoutMillis", timeoutMillis),
                Unpooled.wrappedBuffer(request.body()));
        message.headers().add(HttpHeaderNames.HOST, endpoint.url.getRawAuthority());
        if (connector.authorization != null) {
            message.headers().add(HttpHeaderNames.AUTHORIZATION, connector.authorization);
        }
        if (request.method().equals(HttpMethod.POST)) {
            message.headers().add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
            message.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        }
        call.wasSent = true;
        channel.writeAndFlush(message, channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (call == null) {
            throw new IOException("received a response without a request");
        }
        if (message.decoderResult().isFailure()) {
            throw new IOException("received a malformed or truncated HTTP response");
        }
        if (message instanceof HttpResponse head) {
            response = head;
            if (call.request.kind() == Request.Kind.STREAMING_READ
                    && head.status().code() == 200) {
                ResponseStream stream = new ResponseStream(context.channel(), call.timeoutNanos);
                context.pipeline().replace(this, null, stream.createHandler());
                dispatcher.handleStream(this, endAttempt(call), stream);
            }
        } else if (message instanceof HttpContent content && response != null) {
            Consumer<byte[]> listener = call.request.firstChunkListener();
            if (listener != null
                    && partialBody == null
                    && !(content instanceof LastHttpContent)
                    && response.status().code() == 200) {
                listener.accept(ByteBufUtil.getBytes(content.content()));
            }
            byte[] body = appendContent(content);
            if (body != null) {
                dispatcher.handleResponse(this, endAttempt(call), response, body, HttpUtil.isKeepAlive(response));
            }
        }
    }

    /** Returns the complete body after the last chunk, else null. */
    private byte @Nullable [] appendContent(HttpContent content) throws IOException {
        boolean isLast = content instanceof LastHttpContent;
        if (partialBody == null) {
            if (isLast) {
                return ByteBufUtil.getBytes(content.content());
            }
            partialBody = new ByteArrayOutputStream();
        }
        content.content().readBytes(partialBody, content.content().readableBytes());
        if (partialBody.size() > MAX_RESPONSE_BYTES) {
            throw new IOException("the response exceeds " + MAX_RESPONSE_BYTES + " bytes");
        }
        return isLast ? partialBody.toByteArray() : null;
    }

    private Call endAttempt(Call endedCall) {
        call = null;
        partialBody = null;
        stateChangeNanos = System.nanoTime();
        return endedCall;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        handleFailure(new IOException("closed by the server"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        handleFailure(cause);
    }

    private void handleFailure(Throwable cause) {
        Call failedCall = call;
        close();
        if (failedCall == null) {
            endpoint.idleConnections.remove(this);
        } else {
            dispatcher.handleConnectionFailure(this, failedCall, cause);
        }
    }
}
