package io.stitchgraph.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response. Endpoints use it to parse the body, call the service and respond.
 *
 * <p>Owned by the connection's HTTP thread: every handler that is passed to it runs there, and an exception in one
 * becomes the error response. Exactly one response is started, and {@link #finish} runs when it has ended.
 */
final class Exchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);

    // Each limit is at most about 200 microseconds of work. Larger payloads go to a worker.
    private static final int MAX_INLINE_BODY_BYTES = 32 << 10;
    private static final int MAX_INLINE_ITEM_COUNT = 500;

    /** Scanning needs a contiguous copy of the body, which admission does not account for. */
    private static final int MAX_SCANNED_BODY_BYTES = 4 << 20;

    private final ThreadContext context;
    private final ResponseWriter writer;
    private final Admission.Reservation reservation;
    private final RequestBody body = new RequestBody();
    private final RequestTrace trace = new RequestTrace();

    private @Nullable Route route;
    private @Nullable Query query;
    private @Nullable ApiError error;
    private boolean isGzipEncoded;
    private boolean isOptionsRequest;
    private boolean isResponseStarted;
    private boolean isStreaming;

    Exchange(ThreadContext context, ResponseWriter writer) {
        this.context = context;
        this.writer = writer;
        reservation = context.admission().createReservation();
    }

    static ApiException createPayloadTooLarge() {
        return new ApiException(
                ApiError.PAYLOAD_TOO_LARGE, "the body must have at most " + Limits.MAX_BODY_BYTES + " bytes");
    }

    /** Makes every check that needs only the request head. Throws the refusal. */
    void admitRequest(RequestHead head, boolean isLoopback) {
        long contentLength = head.contentLength();
        if (!head.hasValidHostCount()) {
            throw ApiException.createInvalidArgument("the request must have exactly one Host header");
        }
        route = Route.findByTarget(head.target());
        isOptionsRequest = head.method().equals("OPTIONS");
        if (!route.allowsMethod(head.method())) {
            throw new ApiException(ApiError.METHOD_NOT_ALLOWED, "the method of " + route.path + " is " + route.method);
        }
        context.accessControl().checkAccess(head, route.role, isLoopback);
        if (contentLength > Limits.MAX_BODY_BYTES) {
            throw createPayloadTooLarge();
        }
        if (contentLength > 0 || head.isChunked()) {
            reservation.checkCapacity(contentLength);
            if (route == Route.EDGES) {
                reservation.checkEdgeWrite(contentLength);
            }
            if (route.acceptsBody() && !head.isJson()) {
                throw ApiException.createInvalidArgument("the header 'Content-Type: application/json' is required");
            }
            isGzipEncoded = head.isGzipEncoded();
        }
        query = new Query(head.target(), route);
    }

    void appendBody(ByteBuf content) {
        if (isResponseStarted || !content.isReadable()) {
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

    void dispatchRequest() {
        if (!isResponseStarted) {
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
        context.router().dispatchRequest(requireNonNull(route), requireNonNull(query), this);
    }

    Admission.Reservation getReservation() {
        return reservation;
    }

    long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(trace.getElapsedNanos());
    }

    void reserveEdgeWrite() {
        reservation.reserveEdgeWrite(body.getByteCount());
    }

    boolean hasBody() {
        return body.getByteCount() > 0;
    }

    <T> void parseBody(JsonReader.Parser<T> parser, Consumer<T> handler) {
        compute(body.getByteCount() > MAX_INLINE_BODY_BYTES, () -> JsonReader.parseBody(body, parser), handler);
    }

    /** Tries scanner, a faster parser for a subset of the bodies that parser accepts, before parser. */
    <T> void scanOrParseBody(Function<byte[], Optional<T>> scanner, JsonReader.Parser<T> parser, Consumer<T> handler) {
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

    /** Runs call on the protocol loop. A failure becomes the response. */
    <T> void callService(Consumer<Callback<T>> call, Consumer<T> handler) {
        trace.startStep(RequestTrace.Step.SERVICE);
        context.toProtocolLoop().execute(new ServiceCall<>(call, handler));
    }

    /** Passes whether the client has closed the connection, once the input that follows the request has been read. */
    void checkPeerClosed(Consumer<Boolean> handler) {
        context.httpThread()
                .schedule(() -> runGuarded(() -> handler.accept(writer.isPeerClosed())), 1, TimeUnit.MILLISECONDS);
    }

    /** Runs task on a worker if isExpensive, else at once. */
    <T> void compute(boolean isExpensive, Supplier<T> task, Consumer<T> handler) {
        if (!isExpensive) {
            handler.accept(task.get());
            return;
        }
        context.workers().execute(() -> {
            try {
                T result = task.get();
                context.httpThread().execute(() -> runGuarded(() -> handler.accept(result)));
            } catch (RuntimeException | OutOfMemoryError e) {
                context.httpThread().execute(() -> fail(e));
            }
        });
    }

    /** itemCount is the number of array elements or lines in content. */
    void serializeJson(int itemCount, JsonWriter.Content content, Consumer<ByteBuf> handler) {
        compute(itemCount > MAX_INLINE_ITEM_COUNT, () -> JsonWriter.serialize(writer.getAllocator(), content), handler);
    }

    /** Responds with a 200 whose body is one object with the given fields. */
    void respondWithFields(int itemCount, JsonWriter.Content fields) {
        serializeJson(itemCount, JsonWriter.wrapInObject(fields), this::respondWithJson);
    }

    void respondWithJson(ByteBuf json) {
        reservation.setBytes(json.readableBytes());
        if (isOptionsRequest) {
            HttpHeaders headers = ResponseWriter.createHeaders(HttpHeaderValues.APPLICATION_JSON)
                    .add(HttpHeaderNames.ALLOW, requireNonNull(route).formatAllowedMethods());
            respond(HttpResponseStatus.OK, headers, json);
        } else {
            startResponse();
            writer.sendJson(json);
        }
    }

    void respond(HttpResponseStatus status, HttpHeaders headers, ByteBuf content) {
        startResponse();
        writer.sendResponse(status, headers, content);
    }

    void startStream(CharSequence contentType, long timeoutMillis) {
        startResponse();
        isStreaming = true;
        writer.startStream(ResponseWriter.createHeaders(contentType), timeoutMillis);
    }

    private void startResponse() {
        isResponseStarted = true;
        trace.startStep(RequestTrace.Step.SEND);
    }

    /** continuation runs once the socket has accepted part, and never if the client has gone. */
    void writeStream(ByteBuf part, Runnable continuation) {
        writer.writeBody(part, continuation);
    }

    void endStream() {
        writer.endStream();
    }

    /** Sends the error response, or aborts a stream. Does nothing if another response has started. */
    void fail(Throwable cause) {
        if (!(cause instanceof ApiException)) {
            LOGGER.error("Unexpected exception in the HTTP call {} with id={}", route, writer.getRequestId(), cause);
        }
        if (isResponseStarted && !isStreaming) {
            return;
        }
        ApiException refusal = cause instanceof ApiException known
                ? known
                : new ApiException(ApiError.INTERNAL, "unexpected exception; the server's log has the details");
        error = refusal.getError();
        if (isStreaming) {
            isStreaming = false;
            writer.abortStream();
            return;
        }
        body.clear();
        reservation.release();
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

    void finish() {
        releaseResources();
        long durationNanos = trace.startStep(RequestTrace.Step.SEND);
        context.statistics().recordRequest(route, error, durationNanos);
        if (durationNanos >= SlowRequestLog.THRESHOLD_NANOS && route != null && route != Route.EXPORT) {
            boolean isBulk = route.isBulkRead() || body.getByteCount() > MAX_INLINE_BODY_BYTES;
            if (!isBulk || durationNanos >= SlowRequestLog.BULK_THRESHOLD_NANOS) {
                context.statistics()
                        .slowRequestLog
                        .logRequest(writer.getRequestId(), route, error, trace, context.workers());
            }
        }
    }

    void releaseResources() {
        reservation.release();
    }

    private void handleServiceFailure(ErrorCode code, String message) {
        var refusal = new ApiException(ApiError.fromErrorCode(code), message);
        long delayMillis = 0;
        if (code == ErrorCode.RESOURCE_EXHAUSTED) {
            reservation.handleServiceRefusal();
            delayMillis = Math.min(
                    context.refusalPacer().computeDelayMillis(System.nanoTime()),
                    requireNonNull(query).getTimeoutMillis() - getElapsedMillis());
        }
        if (delayMillis <= 0) {
            fail(refusal);
        } else {
            body.clear();
            reservation.release();
            context.httpThread().schedule(() -> fail(refusal), delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void runGuarded(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            // Netty reports exhausted direct memory as an OutOfMemoryError, which fails only this request.
            fail(e);
        }
    }

    /**
     * Runs twice: on the protocol loop to start the call, and on the HTTP thread to deliver its outcome. The protocol
     * loop allocates nothing for it, and reads no other object of the exchange.
     */
    private final class ServiceCall<T> implements Runnable, Callback<T> {
        private final Executor toHttpThread = context.toHttpThread();
        private final Consumer<Callback<T>> call;
        private final Consumer<T> handler;
        private @Nullable T result;
        private @Nullable ErrorCode failureCode;
        private String failureMessage = "";

        ServiceCall(Consumer<Callback<T>> call, Consumer<T> handler) {
            this.call = call;
            this.handler = handler;
        }

        @Override
        public void run() {
            T value = result;
            if (value != null) {
                trace.startStep(RequestTrace.Step.SERIALIZE);
                runGuarded(() -> handler.accept(value));
            } else if (failureCode != null) {
                handleServiceFailure(failureCode, failureMessage);
            } else {
                call.accept(this);
            }
        }

        @Override
        public void handleSuccess(T value) {
            result = requireNonNull(value);
            toHttpThread.execute(this);
        }

        @Override
        public void handleFailure(ErrorCode code, String message) {
            failureCode = code;
            failureMessage = message;
            toHttpThread.execute(this);
        }
    }
}
