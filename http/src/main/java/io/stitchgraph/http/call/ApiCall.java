package io.stitchgraph.http.call;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.Admission;
import io.stitchgraph.http.admission.CheckQueue;
import io.stitchgraph.http.metrics.RequestTrace;
import io.stitchgraph.http.metrics.SlowRequestLog;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportState;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call of the API in either protocol: its reservation, timeout, thread handoffs, metrics and log line.
 *
 * <p>Owned by the connection's HTTP thread: every handler that is passed to it runs there, and an exception in one
 * becomes the error response. Exactly one response is started, and {@link #finish} runs when it has ended.
 */
public abstract class ApiCall {
    // Each limit is at most about 200 microseconds of work. Larger payloads go to a worker.
    public static final int MAX_INLINE_BODY_BYTES = 32 << 10;
    public static final int MAX_INLINE_ITEM_COUNT = 500;

    /** A larger body is a batch, whose latency depends on its size. */
    private static final int MAX_CHECK_BODY_BYTES = 8 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(ApiCall.class);

    protected final ThreadContext context;
    protected final Admission.Reservation reservation;
    protected final RequestTrace trace;

    protected @Nullable Route route;
    protected long timeoutMillis = Query.DEFAULT_TIMEOUT_MILLIS;
    protected long importId = ImportState.NO_IMPORT;
    protected long restoreId;

    private @Nullable ApiError error;
    private @Nullable Check check;
    private @Nullable AuditLine auditLine;
    private String tokenName = "";
    private boolean isAdmin;

    public ApiCall(ThreadContext context) {
        this.context = context;
        reservation = context.admission().createReservation();
        trace = new RequestTrace(System.nanoTime());
    }

    public static ApiException createPayloadTooLarge() {
        return new ApiException(
                ApiError.PAYLOAD_TOO_LARGE, "the body must have at most " + Limits.MAX_BODY_BYTES + " bytes");
    }

    /** Responds with a success, and takes ownership of content. */
    public abstract void sendResult(ByteBuf content);

    /** Responds with the error that cause stands for, unless another response has started. */
    public abstract void fail(Throwable cause);

    /** Returns whether the client is known to expect no response any more. Thread-safe. */
    public abstract boolean isPeerClosed();

    public abstract String getRequestId();

    /** Returns the size of the body, also after {@link #discardBody}. */
    public abstract long getBodyBytes();

    public abstract void discardBody();

    /** Loads the cache lines that sending the response needs, and returns a meaningless value that depends on them. */
    protected long prefetchConnection() {
        return 0;
    }

    public final Admission.Reservation getReservation() {
        return reservation;
    }

    public final long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(trace.getElapsedNanos());
    }

    public final long getTimeoutMillis() {
        return timeoutMillis;
    }

    /** Returns the timeout for the next service call, which is at least 1. Receiving the request takes none of it. */
    public final long getRemainingMillis() {
        return Math.max(1, timeoutMillis - trace.getUsedTimeoutNanos() / 1_000_000);
    }

    public final void reserveEdgeWrite() {
        reservation.reserveEdgeWrite(getBodyBytes());
    }

    /** Throws a 429, and releases content, if there is no memory to hold it until the client has read it. */
    protected final void reserveResponse(ByteBuf content, int overheadBytes) {
        try {
            reservation.reserveResponse(content.readableBytes() + overheadBytes);
        } catch (ApiException refusal) {
            content.release();
            throw refusal;
        }
    }

    /** Throws a 403 unless session, which is authenticated, may call the route. A denied call is audited too. */
    protected final void authorizeCall(AccessControl.Session session) {
        if (requireNonNull(route).isAudited()) {
            tokenName = session.getTokenName();
            isAdmin = session.isAdmin();
            auditLine = new AuditLine(route, tokenName.isEmpty() ? "none" : tokenName);
        }
        session.checkRoute(route);
    }

    /** Is empty unless the route is audited and the call has a token. */
    public final String getTokenName() {
        return tokenName;
    }

    /** Is false unless the route is audited and the caller has every right. */
    public final boolean isAdmin() {
        return isAdmin;
    }

    public final boolean isKnownTokenName(String name) {
        return context.accessControl().hasTokenName(name);
    }

    /** Does nothing unless the route is audited. value must not contain a key or any other text of the request. */
    public final void addAuditField(String name, Object value) {
        if (auditLine != null) {
            auditLine.addField(name, value);
        }
    }

    /** Runs step, which parses and starts the received call. A check may wait or be refused first. */
    protected final void admitCall(Runnable step) {
        CheckQueue queue = getBodyBytes() > MAX_CHECK_BODY_BYTES
                ? null
                : switch (requireNonNull(route)) {
                    case EDGES -> context.writeChecks();
                    case CONNECTED, COMPONENT, COMPONENTS -> context.readChecks();
                    default -> null;
                };
        if (queue == null) {
            step.run();
        } else {
            trace.replaceStep(RequestTrace.Step.QUEUE);
            check = new Check(queue, step);
            queue.submit(check, trace.getStepStartNanos());
        }
    }

    /** Fails with refusal, a 429 for a small request, and possibly later. */
    protected void sendPacedRefusal(ApiException refusal) {
        long delayMillis = Math.min(
                context.refusalPacer().computeDelayMillis(System.nanoTime()), timeoutMillis / 2 - getElapsedMillis());
        if (delayMillis <= 0) {
            fail(refusal);
        } else {
            discardBody();
            reservation.release();
            context.httpThread().schedule(() -> fail(refusal), delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    /** Runs call on the protocol loop. A failure becomes the response. */
    public final <T> void callService(Consumer<Callback<T>> call, Consumer<T> handler) {
        callService(context.mainLink(), call, handler);
    }

    /** Runs call, which may use only the service of link, on that service's loop. */
    final <T> void callService(ServiceLink link, Consumer<Callback<T>> call, Consumer<T> handler) {
        startStep(RequestTrace.Step.SERVICE);
        link.toService().execute(new ServiceCall<>(link.toHttpThread(), call, handler));
    }

    public final void runLater(long delayMillis, Runnable step) {
        context.httpThread().schedule(() -> runGuarded(step), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Runs task on a worker if isExpensive, else at once. */
    public final <T> void compute(boolean isExpensive, Supplier<T> task, Consumer<T> handler) {
        if (!isExpensive) {
            handler.accept(task.get());
            return;
        }
        context.workers().execute(() -> {
            try {
                T result = task.get();
                context.httpThread().execute(() -> runGuarded(() -> handler.accept(result)));
            } catch (RuntimeException | VirtualMachineError e) {
                context.httpThread().execute(() -> fail(e));
            }
        });
    }

    /** Returns what the client is told about cause, and logs cause if it is unexpected. */
    protected final ApiException convertFailure(Throwable cause) {
        if (cause instanceof ApiException refusal) {
            return refusal;
        }
        LOGGER.error("Unexpected exception in the call {} with id={}", route, getRequestId(), cause);
        return new ApiException(ApiError.INTERNAL, "unexpected exception; the server's log has the details");
    }

    protected final void setError(ApiError error) {
        this.error = error;
        if (check != null) {
            check.queue.release(check);
        }
    }

    /** A check is small, so it takes microseconds to parse and to serialize, and those steps are not worth a clock reading. */
    protected final void startStep(RequestTrace.Step step) {
        if (check != null && error == null) {
            trace.replaceStep(step);
        } else {
            trace.startStep(step);
        }
    }

    public final void finish() {
        finish(System.nanoTime());
    }

    public final void finish(long nowNanos) {
        releaseResources();
        long durationNanos = trace.startStep(RequestTrace.Step.SEND, nowNanos);
        context.statistics().recordRequest(route, error, durationNanos);
        if (auditLine != null && (error != null || requireNonNull(route).isSuccessAudited())) {
            auditLine.write(getRequestId(), error, context.workers());
        }
        if (durationNanos >= SlowRequestLog.THRESHOLD_NANOS && route != null && !route.isLongRunning()) {
            boolean isBulk = route.isBulkRead() || getBodyBytes() > MAX_INLINE_BODY_BYTES;
            if (!isBulk || durationNanos >= SlowRequestLog.BULK_THRESHOLD_NANOS) {
                context.statistics().slowRequestLog.logRequest(getRequestId(), route, error, trace, context.workers());
            }
        }
    }

    public final void releaseResources() {
        reservation.release();
    }

    protected final void runGuarded(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | VirtualMachineError e) {
            // A stack overflow or exhausted direct memory fails only this request.
            fail(e);
        }
    }

    private void handleServiceFailure(ErrorCode code, String message) {
        var refusal = new ApiException(ApiError.fromErrorCode(code), message);
        if (check != null && code == ErrorCode.DEADLINE_EXCEEDED) {
            check.queue.recordTimeout(check);
        } else if (check != null) {
            check.queue.release(check);
        }
        if (code == ErrorCode.RESOURCE_EXHAUSTED) {
            reservation.handleServiceRefusal();
            sendPacedRefusal(refusal);
        } else {
            fail(refusal);
        }
    }

    /** This call in its {@link CheckQueue}, until the service's first outcome. */
    private final class Check extends CheckQueue.Ticket {
        private final CheckQueue queue;
        private final Runnable step;

        Check(CheckQueue queue, Runnable step) {
            super(TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
            this.queue = queue;
            this.step = step;
        }

        @Override
        protected void start(long nowNanos) {
            trace.startStep(RequestTrace.Step.PARSE, nowNanos);
            runGuarded(step);
        }

        @Override
        protected void refuse() {
            sendPacedRefusal(new ApiException(
                    ApiError.RESOURCE_EXHAUSTED, "the cluster is too busy to answer within timeoutMillis"));
        }

        @Override
        protected void expire() {
            fail(new ApiException(ApiError.DEADLINE_EXCEEDED, "timeoutMillis=" + timeoutMillis + " passed"));
        }
    }

    /**
     * Runs twice: on the service's loop to start the call, and on the HTTP thread to deliver its outcome. The former
     * allocates nothing for it.
     */
    private final class ServiceCall<T> implements CompletionQueue.Completion, Callback<T> {
        private final Executor toHttpThread;
        private final Consumer<Callback<T>> call;
        private final Consumer<T> handler;
        private @Nullable T result;
        private @Nullable ErrorCode failureCode;
        private String failureMessage = "";

        ServiceCall(Executor toHttpThread, Consumer<Callback<T>> call, Consumer<T> handler) {
            this.toHttpThread = toHttpThread;
            this.call = call;
            this.handler = handler;
        }

        @Override
        public void run() {
            T value = result;
            if (value != null) {
                trace.startStep(RequestTrace.Step.SERIALIZE);
                if (check != null) {
                    check.queue.recordSuccess(
                            check,
                            trace.getServiceStepNanos(TimedStep.SEARCH),
                            value instanceof CheckResult write && write.hasSearchTimeout(),
                            trace.getStepStartNanos());
                }
                try {
                    handler.accept(value);
                } catch (RuntimeException | VirtualMachineError e) {
                    fail(e);
                }
            } else if (failureCode != null) {
                handleServiceFailure(failureCode, failureMessage);
            } else {
                call.accept(this);
            }
        }

        @Override
        public long prefetchState() {
            return trace.prefetchState() + reservation.getSmallRequestBytes();
        }

        @Override
        public long prefetchResponse() {
            return prefetchState() + prefetchConnection();
        }

        @Override
        public long getImportId() {
            return importId;
        }

        @Override
        public long getRestoreId() {
            return restoreId;
        }

        @Override
        public boolean isAbandoned() {
            return isPeerClosed();
        }

        @Override
        public void handleStepEnd(TimedStep step, long durationNanos) {
            trace.addServiceStep(step, durationNanos);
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
