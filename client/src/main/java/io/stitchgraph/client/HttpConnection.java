package io.stitchgraph.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One keep-alive connection, which carries one attempt at a time. It is reused only after a complete response, even to
 * a call that has ended, so a response can never be attributed to a later request. Owned by its pool's loop.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final int MAX_CHUNK_BYTES = 1 << 16;
    /** Below the idle timeout of servers and common proxies, so that the peer rarely closes a connection first. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
    /** A server answers by the deadline, so a connection that is silent for this much longer is dead. */
    private static final long MAX_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Bounds the handshakes that a cluster gets while it refuses every request. */
    private static final long MIN_RECONNECT_INTERVAL_NANOS = 1_000_000_000;

    private final long connectNanos = System.nanoTime();
    private final HttpPool pool;
    private final Channel channel;
    private @Nullable Attempt attempt;
    private @Nullable HttpResponse response;
    private @Nullable ByteArrayOutputStream partialBody;
    /** True from the end of a response to the end of that read, whose further input belongs to no request. */
    private boolean isReleasePending;

    private long idleSinceNanos = System.nanoTime();

    /** The start of the first attempt since which every response was a server error, or null. */
    private @Nullable Long failingSinceNanos;

    HttpConnection(HttpPool pool, Channel channel) {
        this.pool = pool;
        this.channel = channel;
        HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES);
        channel.pipeline().addLast(new HttpClientCodec(config, false, false), this);
    }

    /** Returns false, and stays idle, if the attempt's call has ended. */
    boolean trySend(Attempt newAttempt) {
        Call<?> call = newAttempt.call();
        String authorization;
        try {
            authorization = pool.connector.getAuthorization();
        } catch (StitchgraphException e) {
            call.handleFailure(newAttempt, e, 0);
            return false;
        }
        if (!call.tryMarkSent(System.nanoTime())) {
            return false;
        }
        attempt = newAttempt;
        Request request = call.getRequest();
        URI url = pool.endpoint.url;
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                request.method(),
                url.getRawPath()
                        + RequestEncoder.appendParameter(
                                request.target(), "timeoutMillis", call.getServerTimeoutMillis(System.nanoTime())),
                Unpooled.wrappedBuffer(request.body()));
        message.headers().add(HttpHeaderNames.HOST, url.getRawAuthority());
        if (authorization != null) {
            message.headers().add(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        String clusterId = pool.binding.getClusterId();
        if (clusterId != null) {
            message.headers().add(ClusterBinding.HEADER, clusterId);
        }
        if (!call.getIdempotencyKey().isEmpty()) {
            message.headers().add("idempotency-key", call.getIdempotencyKey());
        }
        if (!call.settings.requestId().isEmpty()) {
            message.headers().add("x-request-id", call.settings.requestId());
        }
        LongSupplier requiredVersion = call.settings.requiredVersion();
        if (requiredVersion != null) {
            message.headers().add("stitchgraph-required-version", requiredVersion.getAsLong());
        }
        if (call.settings.importId() != 0) {
            message.headers().add("stitchgraph-import-id", call.settings.importId());
        }
        LongSupplier restoreIdSupplier = call.settings.restoreId();
        long restoreId = restoreIdSupplier == null ? 0 : restoreIdSupplier.getAsLong();
        if (restoreId != 0) {
            message.headers().add("stitchgraph-restore-id", restoreId);
        }
        if (request.method().equals(HttpMethod.POST)) {
            message.headers()
                    .add(
                            HttpHeaderNames.CONTENT_TYPE,
                            request.isBinary()
                                    ? HttpHeaderValues.APPLICATION_OCTET_STREAM
                                    : HttpHeaderValues.APPLICATION_JSON);
            message.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        }
        channel.writeAndFlush(message, channel.voidPromise());
        return true;
    }

    void closeIfUnused(long nowNanos) {
        if (attempt != null && isIntervalOver(attempt.call().deadlineNanos)) {
            leaveServer();
        }
        if (attempt == null
                ? nowNanos - idleSinceNanos > IDLE_TIMEOUT_NANOS
                : nowNanos - attempt.call().deadlineNanos > MAX_OVERDUE_NANOS) {
            close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (attempt == null) {
            throw new IOException("received a response without a request");
        }
        if (message.decoderResult().isFailure()) {
            throw new IOException("received a malformed or truncated HTTP response");
        }
        Request request = attempt.call().getRequest();
        if (message instanceof HttpResponse head) {
            handleHead(attempt, head);
        } else if (message instanceof HttpContent content && response != null) {
            Consumer<byte[]> listener = request.firstChunkListener();
            if (listener != null
                    && partialBody == null
                    && !(content instanceof LastHttpContent)
                    && response.status().code() == 200) {
                listener.accept(ByteBufUtil.getBytes(content.content()));
            }
            byte[] body = appendContent(content);
            if (body != null) {
                handleResponse(attempt, response, body);
            }
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isReleasePending) {
            isReleasePending = false;
            pool.releaseConnection(this);
        }
    }

    private void handleHead(Attempt current, HttpResponse head) throws IOException {
        HttpResponseStatus status = head.status();
        if (status.equals(HttpResponseStatus.SWITCHING_PROTOCOLS)) {
            throw new IOException("received status=101 without asking for another protocol");
        }
        if (status.codeClass() == HttpStatusClass.INFORMATIONAL) {
            return; // The final response follows.
        }
        Call<?> call = current.call();
        boolean isSuccess = isSuccess(status.code());
        String clusterId = head.headers().get(ClusterBinding.HEADER);
        pool.endpoint.reportedClusterId = clusterId;
        pool.endpoint.reportedStatus = status.code();
        boolean mustBeFromServer = status.code() < 400
                || status.equals(HttpResponseStatus.NOT_FOUND)
                || status.equals(HttpResponseStatus.METHOD_NOT_ALLOWED);
        if (!pool.binding.admitResponse(clusterId, mustBeFromServer, call.mayBindCluster())) {
            IOException mismatch = new IOException(pool.binding.describeMismatch(clusterId));
            if (!status.equals(HttpResponseStatus.MISDIRECTED_REQUEST)) {
                throw mismatch;
            }
            StitchgraphException error = pool.endpoint.recordConnectionFailure(mismatch);
            close();
            call.handleRejection(current, error);
        } else if (isSuccess && call.getRequest().kind() == Request.Kind.STREAMING_READ) {
            handOverStream(current);
        } else {
            response = head;
        }
    }

    private void handOverStream(Attempt endedAttempt) {
        Call<?> call = endedAttempt.call();
        ResponseStream stream = new ResponseStream(channel, call.settings.timeoutNanos());
        channel.pipeline().replace(this, null, stream.createHandler());
        attempt = null;
        pool.endpoint.recordResponse(endedAttempt.startNanos(), false, System.nanoTime());
        pool.removeConnection(this);
        boolean isLate = call.result.isDone();
        call.handleBody(endedAttempt, new Call.Body(stream));
        if (isLate || call.result.isCompletedExceptionally()) {
            stream.close();
        }
    }

    private void handleResponse(Attempt endedAttempt, HttpResponse head, byte[] body) {
        int status = head.status().code();
        attempt = null;
        response = null;
        partialBody = null;
        idleSinceNanos = System.nanoTime();
        pool.endpoint.recordResponse(endedAttempt.startNanos(), status >= 500, System.nanoTime());
        if (status < 500) {
            failingSinceNanos = null;
        } else if (failingSinceNanos == null) {
            failingSinceNanos = endedAttempt.startNanos();
        }
        // Behind a TCP load balancer, only a new connection leads to another server. A short burst of timeouts is no
        // reason.
        boolean needsReconnect = failingSinceNanos != null
                && isIntervalOver(connectNanos)
                && (status == 503 || isIntervalOver(failingSinceNanos));
        if (needsReconnect) {
            leaveServer();
        }
        if (HttpUtil.isKeepAlive(head) && !needsReconnect) {
            isReleasePending = true;
        } else {
            close();
        }
        if (isSuccess(status)) {
            endedAttempt.call().handleBody(endedAttempt, new Call.Body(body));
        } else {
            // With another status, it is a proxy's estimate for one URL, and the retry goes to another.
            long retryAfterMillis = status != 429 ? 0 : parseRetryAfterMillis(head.headers());
            StitchgraphException error = ResponseDecoder.decodeError(pool.endpoint.url, status, body);
            if (error.getCode().isRejection()) {
                endedAttempt.call().handleRejection(endedAttempt, error);
            } else {
                endedAttempt.call().handleFailure(endedAttempt, error, retryAfterMillis);
            }
        }
    }

    /** The header has seconds or a date, which is relative to the sender's clock. */
    private static long parseRetryAfterMillis(HttpHeaders headers) {
        Date retryDate = DateFormatter.parseHttpDate(headers.get(HttpHeaderNames.RETRY_AFTER, ""));
        if (retryDate == null) {
            return 1000L * headers.getInt(HttpHeaderNames.RETRY_AFTER, 0);
        }
        Date sendDate = DateFormatter.parseHttpDate(headers.get(HttpHeaderNames.DATE, ""));
        return Duration.between(sendDate == null ? Instant.now() : sendDate.toInstant(), retryDate.toInstant())
                .toMillis();
    }

    /** Lets the next attempts reach another server through the same URL. */
    private void leaveServer() {
        pool.connector.dialer.avoidAddress(channel.remoteAddress());
        if (isIntervalOver(pool.endpoint.getLastAnswerNanos())) {
            pool.listIdleConnections().stream()
                    .filter(other -> isIntervalOver(other.connectNanos))
                    .forEach(HttpConnection::close);
        }
    }

    private static boolean isIntervalOver(long startNanos) {
        return System.nanoTime() - startNanos >= MIN_RECONNECT_INTERVAL_NANOS;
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

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        handleFailure(new IOException("closed by the server"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        handleFailure(cause);
    }

    private void handleFailure(Throwable cause) {
        Attempt failedAttempt = attempt;
        close();
        if (failedAttempt != null) {
            failedAttempt.call().handleFailure(failedAttempt, pool.endpoint.recordConnectionFailure(cause), 0);
        }
    }

    private void close() {
        attempt = null;
        isReleasePending = false;
        channel.close();
        pool.removeConnection(this);
    }

    /** A call that starts a removal gets a 202. */
    private static boolean isSuccess(int status) {
        return status == 200 || status == 202;
    }
}
