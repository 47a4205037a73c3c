package io.stitchgraph.http.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import io.stitchgraph.http.admission.Admission;
import io.stitchgraph.http.admission.ClientBuffers;
import io.stitchgraph.http.admission.ConnectionLimiter;
import io.stitchgraph.http.call.ApiCall;
import io.stitchgraph.http.call.ThreadContext;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.http.request.Route;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It runs one {@link Exchange} at a time, so pipelined requests take effect and are answered in
 * order. The next request is decoded once the current one has been received completely and its response has been
 * written. A refusal can precede the end of its request, whose remaining body is then discarded.
 *
 * <p>Owned by the channel's HTTP thread.
 */
public final class Connection extends ChannelInboundHandlerAdapter implements ClientBuffers.Owner {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final int CHECKS_PER_STALL_TIMEOUT = 4;

    /** A slice of a body with its HTTP and TLS framing. */
    private static final int MAX_ENCODED_SLICE_BYTES = Limits.PROGRESS_BYTES + (8 << 10);

    /** A client that has just received a response gets this long to send its next request, and learn of the close. */
    private static final long DRAIN_IDLE_MILLIS = 200;

    /** The user event that closes a connection after its next response, or once it is idle. */
    public static final Object DRAIN_EVENT = new Object();

    private enum Phase {
        IDLE,
        RECEIVING,
        EXECUTING,
        SENDING
    }

    private final SocketChannel channel;
    private final PausableRequestDecoder decoder;
    private final ThreadContext context;
    private final Exchange.Dispatcher dispatcher;
    private final boolean isOverLimit;
    private final boolean isLoopback;
    private final ResponseWriter writer;
    private final ScheduledFuture<?> timer;

    private @Nullable Exchange exchange;
    private boolean isDraining;
    private boolean isRequestReceived;
    private boolean isResponseWritten;
    private long receivedBodyBytes;

    // The timer compares these between its runs, so the request path reads no clock for timeouts.
    private long progressCount;
    private long checkedProgressCount;
    private Phase checkedPhase = Phase.IDLE;
    private long unchangedMillis;

    /** Adds its handlers to the end of the channel's pipeline. */
    public Connection(
            SocketChannel channel, ThreadContext context, Exchange.Dispatcher dispatcher, boolean isOverLimit) {
        this.channel = channel;
        this.context = context;
        this.dispatcher = dispatcher;
        this.isOverLimit = isOverLimit;
        isLoopback = channel.localAddress().getAddress().isLoopbackAddress();
        decoder = new PausableRequestDecoder();
        channel.pipeline().addLast(decoder, new HttpResponseEncoder(), this);
        writer = new ResponseWriter(channel, context.clusterId(), this::handleResponseEnd);
        long periodMillis = context.limits().stallTimeoutMillis() / CHECKS_PER_STALL_TIMEOUT;
        timer = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> checkProgress(periodMillis), periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    /** Removes its handlers from a channel that they have received nothing from. */
    public void removeHandlers() {
        timer.cancel(false);
        channel.pipeline().remove(decoder).remove(this).remove(HttpResponseEncoder.class);
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        try {
            handleMessage((HttpObject) message);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void handleMessage(HttpObject message) {
        if (!channel.isActive()) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            Exchange current = exchange == null ? startExchange() : exchange;
            if (message instanceof HttpRequest request) {
                writer.prepareResponse(RequestHead.fromRequest(request));
            }
            refuseAndClose(
                    current,
                    ApiException.createInvalidArgument("malformed HTTP request: "
                            + ApiException.abbreviateText(String.valueOf(
                                    message.decoderResult().cause().getMessage()))));
        } else if (message instanceof HttpRequest request) {
            handleHead(RequestHead.fromRequest(request));
        } else {
            handleContent(((HttpContent) message).content(), message instanceof LastHttpContent);
        }
    }

    private Exchange startExchange() {
        exchange = new Exchange(context, dispatcher, writer);
        isRequestReceived = false;
        isResponseWritten = false;
        receivedBodyBytes = 0;
        progressCount++;
        return exchange;
    }

    private void handleHead(RequestHead head) {
        Exchange current = startExchange();
        writer.prepareResponse(head);
        if (isOverLimit || isDraining) {
            writer.disableKeepAlive();
        }
        try {
            if (isOverLimit && !Route.isServedAtConnectionLimit(head.target())) {
                throw ConnectionLimiter.createRefusal(context.limits().connectionCount());
            }
            current.admitRequest(head, isLoopback);
        } catch (ApiException refusal) {
            // After a refused Expect, it is unknown whether the next bytes are the body or another request.
            if (head.isContinueExpected() || head.contentLength() > Limits.MAX_BODY_BYTES) {
                writer.disableKeepAlive();
            }
            current.fail(refusal);
            return;
        }
        if (head.isContinueExpected()) {
            writer.sendContinue();
        }
    }

    private void handleContent(ByteBuf content, boolean isLast) {
        Exchange current = requireNonNull(exchange);
        long previousBytes = receivedBodyBytes;
        receivedBodyBytes += content.readableBytes();
        if (receivedBodyBytes > Limits.MAX_BODY_BYTES) {
            refuseAndClose(current, ApiCall.createPayloadTooLarge());
        } else {
            progressCount += receivedBodyBytes / Limits.PROGRESS_BYTES - previousBytes / Limits.PROGRESS_BYTES;
            current.appendBody(content);
        }
        if (isLast) {
            isRequestReceived = true;
            decoder.pause();
            if (isResponseWritten) {
                finishExchange();
            } else {
                current.dispatchRequest();
            }
        }
    }

    private void refuseAndClose(Exchange current, ApiException refusal) {
        boolean isAlreadyRefused = isResponseWritten && writer.isKeepAlive();
        writer.disableKeepAlive();
        current.fail(refusal);
        if (isAlreadyRefused) {
            channel.shutdownOutput();
        }
    }

    /** Runs once for each response, also if the channel is closed. */
    private void handleResponseEnd() {
        requireNonNull(exchange).finish();
        isResponseWritten = true;
        if (isRequestReceived) {
            finishExchange();
        } else if (!writer.isKeepAlive()) {
            // Closing with unread input would reset the connection, and the client could lose the response. TLS sends
            // no close_notify here, because BoringSSL decrypts nothing after it.
            channel.shutdownOutput();
        }
    }

    private void finishExchange() {
        exchange = null;
        if (writer.isKeepAlive() && channel.isActive()) {
            decoder.resume();
        } else {
            channel.close();
        }
    }

    @Override
    public long measureBufferedBytes(long socketQueueBytes) {
        long byteCount = decoder.getBufferedBytes();
        if (exchange == null) {
            return byteCount + socketQueueBytes;
        }
        Admission.Reservation reservation = exchange.getReservation();
        // A bulk response has one slice in the socket's queue, which its reservation bounds.
        long slicedBytes = reservation.isBulk() ? MAX_ENCODED_SLICE_BYTES : 0;
        // A response that the socket has taken whole is measured before its listener has run, and does not wait.
        boolean isWaitingForClient = writer.isWriting() ? socketQueueBytes > 0 : getPhase() != Phase.EXECUTING;
        return byteCount
                + Math.max(0, socketQueueBytes - slicedBytes)
                + (isWaitingForClient && !reservation.isBulk() ? reservation.getSmallRequestBytes() : 0);
    }

    @Override
    public long getProgressCount() {
        return progressCount + writer.getWriteCount();
    }

    @Override
    public void sendRefusal(ApiException refusal) {
        if (getPhase() != Phase.RECEIVING) {
            return;
        }
        Exchange current = exchange;
        if (current == null) {
            current = startExchange();
            writer.prepareResponse(
                    RequestHead.fromRequest(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/")));
        }
        refuseAndClose(current, refusal);
    }

    private void checkProgress(long periodMillis) {
        Phase phase = getPhase();
        long currentProgressCount = getProgressCount();
        boolean isUnchanged = phase == checkedPhase && currentProgressCount == checkedProgressCount;
        unchangedMillis = isUnchanged ? unchangedMillis + periodMillis : 0;
        checkedPhase = phase;
        checkedProgressCount = currentProgressCount;
        Limits limits = context.limits();
        long timeoutMillis = switch (phase) {
            case IDLE -> isOverLimit ? periodMillis : limits.idleTimeoutMillis();
            case RECEIVING -> limits.stallTimeoutMillis();
            case EXECUTING -> Long.MAX_VALUE; // The service enforces the request's timeoutMillis.
            case SENDING -> Math.max(limits.stallTimeoutMillis(), writer.getStreamTimeoutMillis());
        };
        if (unchangedMillis >= timeoutMillis) {
            channel.close();
        }
    }

    private void startDrain() {
        isDraining = true;
        if (!isResponseWritten && !writer.isWriting()) {
            writer.disableKeepAlive();
        }
        closeWhenIdle(channel, () -> getPhase() == Phase.IDLE, channel::close);
    }

    /** Runs close once isIdle holds for a draining channel. */
    public static void closeWhenIdle(Channel channel, BooleanSupplier isIdle, Runnable close) {
        Runnable check = () -> {
            if (isIdle.getAsBoolean()) {
                close.run();
            }
        };
        ScheduledFuture<?> idleTimer = channel.eventLoop()
                .scheduleWithFixedDelay(check, DRAIN_IDLE_MILLIS, DRAIN_IDLE_MILLIS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> idleTimer.cancel(false));
    }

    private Phase getPhase() {
        if (writer.isWriting()) {
            return Phase.SENDING;
        }
        if (decoder.isInRequest()) {
            return Phase.RECEIVING;
        }
        return exchange == null ? Phase.IDLE : Phase.EXECUTING;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
        if (DRAIN_EVENT.equals(event)) {
            startDrain();
        } else if (event instanceof SslCloseCompletionEvent) {
            handleCloseNotify();
        } else if (event instanceof ChannelInputShutdownEvent) {
            if (exchange != null && isRequestReceived) {
                writer.disableKeepAlive();
            } else {
                channel.close();
            }
        }
    }

    /** In TLS 1.3, close_notify is a half-close. TLS 1.2 requires an immediate close (RFC 5246, section 7.2.1). */
    private void handleCloseNotify() {
        SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
        if (!channel.isActive()
                || !SslProtocols.TLS_v1_3.equals(
                        tlsHandler.engine().getSession().getProtocol())) {
            channel.close();
        } else if (!channel.isInputShutdown()) {
            channel.shutdownInput();
            channel.pipeline().context(tlsHandler).fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
        // A dispatched request keeps its reservation until the service has answered, because the work continues.
        if (exchange != null && !isRequestReceived) {
            exchange.releaseResources();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
        logFailure(cause);
        channel.close();
    }

    public static void logFailure(Throwable cause) {
        // Resets and failed TLS handshakes are the client's concern, and their messages can contain its bytes.
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOGGER.error("Closing an HTTP connection after an unexpected exception", cause);
        }
    }
}
