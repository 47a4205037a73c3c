package io.stitchgraph.http.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.call.ApiCall;
import io.stitchgraph.http.call.ThreadContext;
import io.stitchgraph.http.metrics.RequestTrace;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.RequestBody;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.http.request.Route;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. Endpoints use it to parse the body and respond. */
public final class Exchange extends ApiCall {
    /**
     * Fits 10,000 edges with the longest keys and types, for which the general parser takes CPU time from checks
     * (journal/bulk-queue.md). Scanning needs a contiguous copy of the body, which admission does not account for.
     */
    private static final int MAX_SCANNED_BODY_BYTES = 6 << 20;

    /** The service bounds the number of running calls, which bounds the memory of shorter heads. */
    private static final int MAX_UNRESERVED_HEAD_LENGTH = 512;

    /** Passes a completely received request to its endpoint. */
    public interface Dispatcher {
        void dispatchRequest(Route route, Query query, Exchange exchange);
    }

    private final Dispatcher dispatcher;
    private final ResponseWriter writer;
    private final RequestBody body = new RequestBody();

    private @Nullable Query query;
    private AccessControl.@Nullable Session session;
    private String idempotencyKey = "";
    private long requiredVersion;
    private boolean isGzipEncoded;
    private boolean hasJsonBody;
    private boolean isOptionsRequest;
    private boolean isResponseStarted;
    private boolean isStreaming;
    private long declaredBodyBytes;
    private boolean isRefusalDelayed;

    Exchange(ThreadContext context, Dispatcher dispatcher, ResponseWriter writer) {
        super(context);
        this.dispatcher = dispatcher;
        this.writer = writer;
    }

    /** Makes every check that needs only the request head. Throws the refusal. */
    void admitRequest(RequestHead head, boolean isLoopback) {
        long contentLength = head.contentLength();
        declaredBodyBytes = contentLength;
        head.checkCluster(context.clusterId());
        if (!head.hasValidHostCount()) {
            throw ApiException.createInvalidArgument("the request must have exactly one Host header");
        }
        route = Route.findByRequest(head.method(), head.target());
        isOptionsRequest = head.method().equals("OPTIONS");
        if (!route.allowsMethod(head.method())) {
            throw new ApiException(
                    ApiError.METHOD_NOT_ALLOWED,
                    "the method of " + route.path + " is " + (route == Route.BANS ? "GET or POST" : route.method));
        }
        if (route.role == null) {
            context.accessControl().checkPublicAccess(route);
        } else {
            var newSession = context.accessControl().new Session(head, isLoopback);
            newSession.authenticate();
            authorizeCall(newSession);
            session = route == Route.EXPORT || contentLength > 0 || head.isChunked() ? newSession : null;
        }
        if (contentLength > Limits.MAX_BODY_BYTES) {
            throw createPayloadTooLarge();
        }
        if (contentLength > 0 || head.isChunked()) {
            reservation.checkCapacity(contentLength);
            if (route == Route.EDGES || route == Route.BANS) {
                reservation.checkBatch(contentLength);
            }
            if (route.acceptsBody() && !head.isJson() && !(route == Route.LOAD_EDGES && head.isBinary())) {
                throw ApiException.createInvalidArgument("the header 'Content-Type: application/json' is required");
            }
            hasJsonBody = head.isJson();
            isGzipEncoded = head.isGzipEncoded();
        }
        int retainedLength = head.target().length() + (session == null ? 0 : head.countHeaderLength());
        if (retainedLength > MAX_UNRESERVED_HEAD_LENGTH) {
            reservation.reserveBytes(retainedLength);
        }
        if (route == Route.BANS) {
            idempotencyKey = head.idempotencyKey();
            reservation.reserveBytes(idempotencyKey.length());
        }
        if (head.requiredVersion() != null && route.role != null) {
            requiredVersion = Query.parseLong(
                    RequestHead.REQUIRED_VERSION.toString(), head.requiredVersion(), 0, Query.MAX_VERSION);
        }
        if (head.importId() != null && route.role != null) {
            importId = Query.parseLong(RequestHead.IMPORT_ID.toString(), head.importId(), 1, Query.MAX_VERSION);
        }
        if (head.restoreId() != null && route.role != null) {
            restoreId = Query.parseLong(RequestHead.RESTORE_ID.toString(), head.restoreId(), 1, Query.MAX_VERSION);
        }
        query = new Query(head.target(), route);
        timeoutMillis = query.getTimeoutMillis();
    }

    void appendBody(ByteBuf content) {
        if (isResponseStarted || isRefusalDelayed || !content.isReadable()) {
            return;
        }
        runGuarded(() -> {
            if (!requireNonNull(route).acceptsBody()) {
                throw ApiException.createInvalidArgument(route.method + " " + route.path + " accepts no body");
            }
            reservation.reserveBytes(content.readableBytes() + RequestBody.PART_OVERHEAD_BYTES);
            body.append(content);
        });
    }

    public void dispatchRequest() {
        if (!isResponseStarted && !isRefusalDelayed) {
            trace.startStep(RequestTrace.Step.PARSE);
            runGuarded(isGzipEncoded ? this::decompressAndRoute : this::routeRequest);
        }
    }

    private void decompressAndRoute() {
        long contentBytes = body.readGzipSize();
        if (contentBytes > Limits.MAX_BODY_BYTES) {
            throw new ApiException(
                    ApiError.PAYLOAD_TOO_LARGE,
                    "the body must be gzip with at most " + Limits.MAX_BODY_BYTES
                            + " bytes of content, and its trailer declares " + contentBytes);
        }
        reservation.reserveBytes(contentBytes);
        compute(
                contentBytes + body.getByteCount() > MAX_INLINE_BODY_BYTES,
                () -> {
                    body.decompressGzip((int) contentBytes);
                    return body;
                },
                _ -> routeRequest());
    }

    private void routeRequest() {
        recheckAccess();
        admitCall(() -> dispatcher.dispatchRequest(requireNonNull(route), requireNonNull(query), this));
    }

    @Override
    public boolean isPeerClosed() {
        return writer.isPeerClosed();
    }

    /** Returns an empty string if there is none. */
    public String getIdempotencyKey() {
        return idempotencyKey;
    }

    /** Returns the version whose writes the cluster must have for this request, or 0. */
    public long getRequiredVersion() {
        return requiredVersion;
    }

    @Override
    public String getRequestId() {
        return writer.getRequestId();
    }

    @Override
    public long getBodyBytes() {
        return body.getByteCount();
    }

    @Override
    public void discardBody() {
        body.clear();
    }

    @Override
    protected long prefetchConnection() {
        return writer.prefetchChannel();
    }

    public boolean hasBody() {
        return body.getByteCount() > 0;
    }

    public <T> void parseBody(JsonReader.Parser<T> parser, Consumer<T> handler) {
        compute(body.getByteCount() > MAX_INLINE_BODY_BYTES, () -> JsonReader.parseBody(body, parser), handler);
    }

    public boolean hasJsonBody() {
        return hasJsonBody;
    }

    /** Parses a body that is not JSON, and frees it. */
    public <T> void decodeBody(Function<byte[], T> decoder, Consumer<T> handler) {
        compute(body.getByteCount() > MAX_INLINE_BODY_BYTES, () -> decoder.apply(body.joinParts()), result -> {
            body.clear();
            handler.accept(result);
        });
    }

    /** Tries scanner, a faster parser for a subset of the bodies that parser accepts, before parser. */
    public <T> void scanOrParseBody(
            Function<byte[], Optional<T>> scanner, JsonReader.Parser<T> parser, Consumer<T> handler) {
        if (body.getByteCount() > MAX_SCANNED_BODY_BYTES) {
            parseBody(parser, handler);
            return;
        }
        compute(body.getByteCount() > MAX_INLINE_BODY_BYTES, () -> scanner.apply(body.joinParts()), result -> {
            if (result.isPresent()) {
                body.clear();
                handler.accept(result.get());
            } else {
                parseBody(parser, handler);
            }
        });
    }

    /** itemCount is the number of array elements or lines in content. */
    public void serializeJson(int itemCount, JsonWriter.Content content, Consumer<ByteBuf> handler) {
        compute(itemCount > MAX_INLINE_ITEM_COUNT, () -> JsonWriter.serialize(writer.getAllocator(), content), handler);
    }

    /** Responds with a 200 whose body is one object with the given fields. */
    public void respondWithFields(int itemCount, JsonWriter.Content fields) {
        serializeJson(itemCount, JsonWriter.wrapInObject(fields), this::sendResult);
    }

    /** Responds with a 202 whose body is one small object with the given fields. */
    public void respondAccepted(JsonWriter.Content fields) {
        serializeJson(1, JsonWriter.wrapInObject(fields), json -> {
            reserveResponse(json, 0);
            respond(HttpResponseStatus.ACCEPTED, ResponseWriter.createHeaders(HttpHeaderValues.APPLICATION_JSON), json);
        });
    }

    /** Throws a 403 unless the token of this request, which must have a body, may also call otherRoute. */
    public void requireAccess(Route otherRoute) {
        requireNonNull(session).checkRoute(otherRoute);
    }

    @Override
    public void sendResult(ByteBuf json) {
        reserveResponse(json, 0);
        if (isOptionsRequest) {
            HttpHeaders headers = ResponseWriter.createHeaders(HttpHeaderValues.APPLICATION_JSON)
                    .add(HttpHeaderNames.ALLOW, requireNonNull(route).formatAllowedMethods());
            respond(HttpResponseStatus.OK, headers, json);
        } else {
            startResponse();
            writer.sendJson(json);
        }
    }

    public void respond(HttpResponseStatus status, HttpHeaders headers, ByteBuf content) {
        startResponse();
        writer.sendResponse(status, headers, content);
    }

    public void startStream(CharSequence contentType, long timeoutMillis) {
        startResponse();
        isStreaming = true;
        writer.startStream(ResponseWriter.createHeaders(contentType), timeoutMillis);
    }

    private void startResponse() {
        isResponseStarted = true;
        startStep(RequestTrace.Step.SEND);
    }

    /** Throws the refusal if the token has lost its role, or this server was removed, while a body or an export was in transit. */
    public void recheckAccess() {
        if (session != null) {
            session.authenticate();
            session.checkRoute(requireNonNull(route));
        }
    }

    /** continuation runs once the socket has accepted part, and never if the client has gone. */
    public void writeStream(ByteBuf part, Runnable continuation) {
        writer.writeBody(part, continuation);
    }

    public void endStream() {
        writer.endStream();
    }

    /** Sends the error response, or aborts a stream. Does nothing if another response has started. */
    @Override
    public void fail(Throwable cause) {
        ApiException refusal = convertFailure(cause);
        if (isResponseStarted && !isStreaming) {
            return;
        }
        ApiError error = refusal.getError();
        setError(error);
        if (isStreaming) {
            isStreaming = false;
            writer.abortStream();
            return;
        }
        body.clear();
        reservation.release();
        if (error == ApiError.RESOURCE_EXHAUSTED && delayRefusal(refusal)) {
            return;
        }
        HttpHeaders headers = ResponseWriter.createHeaders(HttpHeaderValues.APPLICATION_JSON);
        switch (error) {
            case RESOURCE_EXHAUSTED -> headers.add(HttpHeaderNames.RETRY_AFTER, "1");
            case UNAUTHENTICATED -> headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            case METHOD_NOT_ALLOWED ->
                headers.add(HttpHeaderNames.ALLOW, requireNonNull(route).formatAllowedMethods());
            case UNSUPPORTED_MEDIA_TYPE -> headers.add(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP);
            default -> {}
        }
        respond(error.getStatus(), headers, JsonWriter.serializeError(writer.getAllocator(), refusal));
    }

    /** Returns true if refusal is sent later, because refused bodies take too much of this thread. */
    private boolean delayRefusal(ApiException refusal) {
        long bodyBytes = Math.max(declaredBodyBytes, getBodyBytes());
        if (isRefusalDelayed || bodyBytes <= MAX_INLINE_BODY_BYTES || !writer.isKeepAlive()) {
            return false;
        }
        long delayMillis = Math.min(
                context.refusalPacer().computeDelayMillis(System.nanoTime(), bodyBytes),
                timeoutMillis - getElapsedMillis());
        isRefusalDelayed = delayMillis > 0;
        if (isRefusalDelayed) {
            context.httpThread().schedule(() -> fail(refusal), delayMillis, TimeUnit.MILLISECONDS);
        }
        return isRefusalDelayed;
    }
}
