package io.stitchgraph.client;

import io.stitchgraph.schema.ProtobufWriter;
import io.stitchgraph.schema.Response;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One operation and its attempts: deadline, hedges and retries. The home loop owns the state, and connections on other
 * loops report to it. One timer stands for whatever is due next.
 */
final class Call<T> {
    /** The body of a successful response: a stream for a STREAMING_READ, else the complete bytes. */
    record Body(byte[] bytes, InputStream stream) {
        private static final InputStream NO_STREAM = InputStream.nullInputStream();

        Body(byte[] bytes) {
            this(bytes, NO_STREAM);
        }

        Body(InputStream stream) {
            this(new byte[0], stream);
        }
    }

    /** Its own stack trace would be that of an I/O thread, or of its cause. */
    private static final class FailureWrapper extends CompletionException {
        FailureWrapper(StitchgraphException cause) {
            super(null, cause);
        }

        /** Built on demand, because a flood of refused calls rarely reads it. */
        @Override
        public String getMessage() {
            return String.valueOf(getCause());
        }

        @Override
        public Throwable fillInStackTrace() {
            return this;
        }
    }

    /** Ends the call when the caller completes it. A dependent action for that would cost each call two more objects. */
    private final class Result extends CallFuture<T> {
        Result() {
            super(Call.this::fail);
        }

        @Override
        public boolean complete(T value) {
            return endCall(super.complete(value));
        }

        @Override
        public boolean completeExceptionally(Throwable error) {
            return endCall(super.completeExceptionally(error));
        }

        @Override
        public boolean cancel(boolean mayInterrupt) {
            return endCall(super.cancel(mayInterrupt));
        }

        private boolean endCall(boolean hasChanged) {
            handleCompletion();
            return hasChanged;
        }
    }

    /** The wait after a refusal for overload that has no Retry-After header. */
    static final long OVERLOAD_RETRY_MILLIS = 100;

    private static final long FIRST_BACKOFF_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 250;
    private static final long MAX_SERVER_TIMEOUT_MILLIS = 60_000;
    private static final int MAX_ACTIVE_ATTEMPTS = 3;

    /** With more calls pending, one that a window refuses does not wait, or their timers would saturate the I/O threads. */
    private static final int MAX_DELAYED_CALL_COUNT = 4096;

    final CompletableFuture<T> result = new Result();
    final CallSettings settings;
    final long deadlineNanos;

    /** Belongs to {@link CallTimers}. */
    int timerIndex = CallTimers.NO_INDEX;

    private final Transport transport;
    private final Operation<T> operation;
    private final Route route;
    private final long startNanos;
    private final List<Attempt> activeAttempts = new ArrayList<>(2);
    private final IoLoop home;
    private final Endpoint firstEndpoint;
    private @Nullable Request request;
    private @Nullable ProtobufWriter message;

    private @Nullable Attempt lastAttempt;
    private @Nullable StitchgraphException lastError;
    private @Nullable StitchgraphException rejection;
    private int attemptCount;
    private int backoffCount;
    private long hedgeDelayNanos;

    // Guarded by this, so that a call that fails as unsent is never sent by another loop.
    /** The attempts that were sent and not rejected, so that they may take effect. */
    private int sentCount;

    private volatile boolean isFinished;
    private boolean isSubmitted;

    /** The window in which the first attempt has a slot. The retry budget limits the others. */
    private @Nullable CallWindow heldWindow;

    /** Encodes on the caller's thread, which keeps that work off the I/O threads. */
    Call(Transport transport, Operation<T> operation, Route route, CallSettings settings, long startNanos) {
        this.transport = transport;
        this.operation = operation;
        this.route = route;
        this.settings = settings;
        this.startNanos = startNanos;
        deadlineNanos = startNanos + settings.timeoutNanos();
        firstEndpoint = transport.router.selectFirstEndpoint(route, startNanos);
        StreamConnection stream = route.isStreamable() ? firstEndpoint.selectStream() : null;
        boolean isStreamed = stream != null;
        home = stream != null ? stream.loop : transport.selectHttpLoop(route.isStreamable());
        CallWindow window = route.findWindow(firstEndpoint);
        lastError = window == null ? null : window.tryAcquire(startNanos);
        if (lastError != null) {
            return;
        }
        heldWindow = window;
        try {
            if (isStreamed) {
                encodeMessage();
            } else {
                getRequest();
            }
        } catch (RuntimeException e) {
            releaseWindow(/* isTimeout= */ false);
            throw e;
        }
    }

    /** A call that the window refuses, and that cannot be retried in time, fails without any work on an I/O thread. */
    void submit() {
        if (lastError == null) {
            transport.retryBudget.recordCall();
        } else if (settings.maxAttempts() == 1
                || transport.getPendingCallCount() > MAX_DELAYED_CALL_COUNT
                || settings.timeoutNanos() <= TimeUnit.MILLISECONDS.toNanos(OVERLOAD_RETRY_MILLIS)) {
            fail(lastError);
            return;
        }
        isSubmitted = true;

        home.submitCall(this);
        if (transport.isClosed()) {
            fail(Transport.createClosedError());
        }
    }

    /** Returns the HTTP form. It is called on the home loop, which runs all HTTP attempts. */
    Request getRequest() {
        if (request == null) {
            request = operation.encodeRequest();
        }
        return request;
    }

    /** Returns true if a response to this call may decide which cluster the client calls. */
    boolean mayBindCluster() {
        return route.server() == null;
    }

    String getIdempotencyKey() {
        return operation.getIdempotencyKey();
    }

    int getWeight() {
        return ((StreamOperation<T>) operation).getWeight();
    }

    ProtobufWriter getMessage() {
        return Objects.requireNonNull(message);
    }

    /** Returns the timeout to send to a server. In an export it limits each stall. */
    int getServerTimeoutMillis(long nowNanos) {
        long nanos =
                operation.getKind() == Request.Kind.STREAMING_READ ? settings.timeoutNanos() : deadlineNanos - nowNanos;
        return (int) Math.max(1, Math.min(MAX_SERVER_TIMEOUT_MILLIS, (nanos + 999_999) / 1_000_000));
    }

    /** Returns false if the call has ended or expired, so that it must not be sent. Thread-safe. */
    synchronized boolean tryMarkSent(long nowNanos) {
        boolean isLive = !isFinished && !result.isDone() && nowNanos - deadlineNanos < 0;
        sentCount += isLive ? 1 : 0;
        return isLive;
    }

    void handleBody(Attempt attempt, Body body) {
        succeed(attempt, body, System.nanoTime());
    }

    void handleMessage(Attempt attempt, Response response, long nowNanos) {
        if (home.eventLoop.inEventLoop()) {
            succeed(attempt, response, nowNanos);
        } else {
            home.submit(() -> succeed(attempt, response, nowNanos));
        }
    }

    void handleFailure(Attempt attempt, StitchgraphException error, long retryAfterMillis) {
        home.run(() -> retryOrFail(attempt, error, retryAfterMillis));
    }

    /** Like {@link #handleFailure}, for a sent attempt of which a response proves that it had no effect. */
    void handleRejection(Attempt attempt, StitchgraphException error) {
        synchronized (this) {
            sentCount--;
        }
        handleFailure(attempt, error, 0);
    }

    /** The attempt's stream stopped taking calls before it was sent, so it does not count. */
    void handleUnsent(Attempt attempt) {
        home.submit(() -> {
            removeAttempt(attempt);
            attemptCount--;
            if (!activeAttempts.isEmpty() || result.isDone()) {
                return;
            }
            if (rejection != null) {
                fail(rejection);
            } else {
                startAttempt(transport.router.selectEndpoint(route), attempt.isBudgeted(), System.nanoTime());
            }
        });
    }

    void fail(StitchgraphException cause) {
        if (tryFinish()) {
            StitchgraphException error = describeOutcome(cause);
            release(error);
            // Dependent actions see a CompletionException, as they do for any derived future.
            result.completeExceptionally(new FailureWrapper(error));
        }
    }

    void start(long nowNanos) {
        if (transport.isClosed()) {
            fail(Transport.createClosedError());
        } else if (isFinished || result.isDone()) {
            handleCompletion();
        } else {
            home.timers.addCall(this, nowNanos);
            if (lastError == null) {
                startAttempt(firstEndpoint, false, nowNanos);
            } else {
                scheduleRetry(lastError, OVERLOAD_RETRY_MILLIS);
            }
        }
    }

    private void encodeMessage() {
        if (message == null) {
            message = MessageCodec.encodeCall((StreamOperation<T>) operation, settings.requestId());
        }
    }

    private void startAttempt(Endpoint endpoint, boolean isBudgeted, long nowNanos) {
        StreamConnection stream = route.isStreamable() ? endpoint.findStream(home) : null;
        Attempt attempt = new Attempt(this, endpoint, stream != null, isBudgeted, nowNanos);
        activeAttempts.add(attempt);
        lastAttempt = attempt;
        attemptCount++;
        if (attemptCount == 2 && request != null) {
            request = operation.encodeRepeat(request);
        }
        route.recordEndpoint(endpoint);
        HedgeDelay hedgeDelay = route.hedgeDelay();
        hedgeDelayNanos = hedgeDelay == null
                ? transport.failoverDelayNanos + (attemptCount == 1 ? settings.waitNanos() : 0)
                : Math.min(hedgeDelay.getNanos(), settings.timeoutNanos() / 2);
        setTimer(hedgeDelayNanos, nowNanos);
        if (stream != null) {
            encodeMessage();
            if (stream.loop == home) {
                stream.send(attempt);
            } else {
                stream.loop.submit(() -> stream.send(attempt));
            }
        } else if (route.server() != null || transport.discovery.isComplete()) {
            transport.getHttpPool(home, endpoint).send(attempt);
        } else {
            transport
                    .discovery
                    .discoverCluster()
                    .whenComplete((value, error) -> home.submit(() -> handleDiscovery(attempt, error)));
        }
    }

    private void handleDiscovery(Attempt attempt, @Nullable Throwable failure) {
        if (failure == null) {
            transport.getHttpPool(home, attempt.endpoint()).send(attempt);
        } else {
            // Each caller needs an instance of its own, for its stack trace.
            StitchgraphException error = Futures.unwrapError(failure);
            retryOrFail(attempt, new StitchgraphException(error.getCode(), error.getDetail(), error), 0);
        }
    }

    private void setTimer(long delayNanos, long nowNanos) {
        home.timers.setTimer(this, Math.min(delayNanos, deadlineNanos - nowNanos), nowNanos);
    }

    void handleTimer() {
        long nowNanos = System.nanoTime();
        if (result.isDone()) {
            handleCompletion(); // Some methods of the future, such as obtrudeValue, bypass Result.
            return;
        }
        if (nowNanos - deadlineNanos >= 0) {
            failAtDeadline();
        } else if (activeAttempts.isEmpty()) {
            retry(nowNanos);
        } else {
            hedge(nowNanos);
        }
    }

    /** A call of a check is hedged once if it is slow. Any call is hedged while all of its servers are unhealthy. */
    private void hedge(long nowNanos) {
        boolean areAllUnhealthy = true;
        for (Attempt attempt : activeAttempts) {
            attempt.endpoint().recordSilence(nowNanos - hedgeDelayNanos);
            areAllUnhealthy &= !attempt.endpoint().isHealthy();
        }
        boolean isDue = areAllUnhealthy || (route.hedgeDelay() != null && attemptCount == 1);
        if (isDue
                && activeAttempts.size() < MAX_ACTIVE_ATTEMPTS
                && transport.retryBudget.hasToken()
                && canStartAttempt()) {
            Endpoint alternative = transport.router.selectHedgeEndpoint(route, this::isActiveOn);
            if (alternative != null && !isOverloaded(alternative, nowNanos) && transport.retryBudget.tryTakeToken()) {
                startAttempt(alternative, false, nowNanos);
                return;
            }
        }
        hedgeDelayNanos = Math.min(transport.failoverDelayNanos, 2 * hedgeDelayNanos);
        setTimer(hedgeDelayNanos, nowNanos);
    }

    private boolean isOverloaded(Endpoint endpoint, long nowNanos) {
        CallWindow window = route.findWindow(endpoint);
        return window != null && window.isLimited(nowNanos);
    }

    /** A record's equals is generated at its first use, which would stall this thread in the first fault. */
    @SuppressWarnings("ReferenceEquality")
    private void removeAttempt(Attempt attempt) {
        activeAttempts.removeIf(active -> active == attempt);
    }

    private boolean isActiveOn(Endpoint endpoint) {
        return activeAttempts.stream().anyMatch(attempt -> attempt.endpoint() == endpoint);
    }

    /** A retry after a failed connection moves load and adds none, so it needs no token. */
    private void retry(long nowNanos) {
        boolean needsToken = Objects.requireNonNull(lastError).getCode() != ErrorCode.CONNECTION_FAILED;
        if (needsToken && !transport.retryBudget.tryTakeToken()) {
            setTimer(getNextBackoffNanos(0), nowNanos);
        } else {
            Endpoint failedEndpoint = lastAttempt == null ? firstEndpoint : lastAttempt.endpoint();
            startAttempt(transport.router.selectRetryEndpoint(route, failedEndpoint), needsToken, nowNanos);
        }
    }

    private synchronized boolean canStartAttempt() {
        boolean mayBeStored = sentCount > 0 || !activeAttempts.isEmpty();
        return attemptCount < settings.maxAttempts()
                && rejection == null
                && !(operation.getKind() == Request.Kind.AT_MOST_ONCE_WRITE && mayBeStored);
    }

    private void retryOrFail(Attempt attempt, StitchgraphException error, long retryAfterMillis) {
        removeAttempt(attempt);
        CallWindow window = route.findWindow(attempt.endpoint());
        if (window != null && error.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
            window.recordRefusal(error.getDetail(), System.nanoTime());
        }
        releaseWindow(error.getCode() == ErrorCode.DEADLINE_EXCEEDED);
        if (result.isDone()) {
            return;
        }
        lastAttempt = attempt;
        if (error.getCode().isRejection()) {
            rejection = error;
        } else {
            lastError = error;
        }
        if (rejection != null) {
            // Servers can differ in their tokens and placeholders, so another attempt of a write may still succeed.
            if (!operation.getKind().isWrite() || activeAttempts.isEmpty() || getSentCount() == 0) {
                fail(rejection);
            }
        } else if (!error.getCode().isTransient()) {
            fail(error);
        } else if (activeAttempts.isEmpty()) {
            scheduleRetry(error, retryAfterMillis);
        }
    }

    /** Fails with error if there is no time or attempt left. */
    private void scheduleRetry(StitchgraphException error, long retryAfterMillis) {
        long nowNanos = System.nanoTime();
        long delayNanos = getNextBackoffNanos(retryAfterMillis);
        if (canStartAttempt() && delayNanos < deadlineNanos - nowNanos) {
            setTimer(delayNanos, nowNanos);
        } else {
            fail(error);
        }
    }

    /** The first retry is immediate, because it usually goes to another server. */
    private long getNextBackoffNanos(long retryAfterMillis) {
        long backoffMillis = backoffCount == 0
                ? 0
                : Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(backoffCount - 1, 10));
        backoffCount++;
        long delayNanos = Math.min(
                settings.timeoutNanos(), TimeUnit.MILLISECONDS.toNanos(Math.max(retryAfterMillis, backoffMillis)));
        return delayNanos + ThreadLocalRandom.current().nextLong(delayNanos / 4 + 1);
    }

    /** answer is a Response or a Body. */
    private void succeed(Attempt attempt, Object answer, long nowNanos) {
        if (result.isDone()) {
            return;
        }
        lastAttempt = attempt;
        HedgeDelay hedgeDelay = route.hedgeDelay();
        if (hedgeDelay != null) {
            transport.router.recordLatency(firstEndpoint, hedgeDelay, nowNanos - startNanos);
            if (attempt.isStreamed()) {
                home.pacer.recordLatency(nowNanos - startNanos);
            }
        }
        CallWindow window = route.findWindow(attempt.endpoint());
        if (window != null) {
            window.recordSuccess(nowNanos - attempt.startNanos(), settings.timeoutNanos(), nowNanos);
        }
        if (attempt.isBudgeted()) {
            // A retry that succeeds was no waste, so the calls that an outage has delayed can all follow it.
            transport.retryBudget.addToken();
        }
        T value;
        try {
            value = answer instanceof Response response
                    ? ((StreamOperation<T>) operation).decodeMessage(response)
                    : operation.decodeBody((Body) answer);
        } catch (RuntimeException e) {
            fail(
                    e instanceof StitchgraphException known
                            ? known
                            : new StitchgraphException(ErrorCode.INVALID_RESPONSE, "cannot decode the response", e));
            return;
        }
        if (tryFinish()) {
            release(null);
            result.complete(value);
        }
    }

    /** Fails with a server's last refusal if there was one, because it names the cause. */
    private void failAtDeadline() {
        releaseWindow(/* isTimeout= */ true);
        if (rejection != null) {
            fail(rejection);
            return;
        }
        if (lastError != null && (lastError.getCode() != ErrorCode.CONNECTION_FAILED || getSentCount() == 0)) {
            fail(lastError);
            return;
        }
        String server = lastAttempt == null ? "" : " from " + lastAttempt.endpoint().url;
        long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(settings.timeoutNanos());
        fail(new StitchgraphException(
                ErrorCode.DEADLINE_EXCEEDED,
                "no response" + server + " within timeoutMillis=" + timeoutMillis
                        + (lastError == null ? "" : "; an earlier attempt failed: " + lastError.getDetail()),
                lastError));
    }

    /** Ends a call whose future the caller has cancelled or completed. */
    private void handleCompletion() {
        if (!isFinished && tryFinish()) {
            release(describeOutcome(new StitchgraphException(ErrorCode.CANCELLED, "the caller cancelled the call")));
        }
    }

    private StitchgraphException describeOutcome(StitchgraphException error) {
        if (!operation.getKind().isWrite() || getSentCount() == 0) {
            return error;
        }
        if (!error.getCode().isRejection()) {
            return new UnknownOutcomeException(error);
        }
        // The code of a rejection would say that nothing was stored.
        StitchgraphException other = lastError;
        return new UnknownOutcomeException(new StitchgraphException(
                other == null ? ErrorCode.DEADLINE_EXCEEDED : other.getCode(),
                (other == null ? "an attempt has no response" : other.getDetail())
                        + "; another attempt was rejected with " + error.getMessage(),
                error));
    }

    private synchronized int getSentCount() {
        return sentCount;
    }

    private synchronized boolean tryFinish() {
        boolean wasFinished = isFinished;
        isFinished = true;
        return !wasFinished;
    }

    private synchronized void releaseWindow(boolean isTimeout) {
        if (heldWindow != null) {
            if (isTimeout) {
                heldWindow.recordTimeout(sentCount > 0, System.nanoTime());
            }
            heldWindow.release();
            heldWindow = null;
        }
    }

    private void release(@Nullable StitchgraphException error) {
        transport.releaseCall();
        releaseWindow(/* isTimeout= */ false);
        if (home.eventLoop.inEventLoop()) {
            home.timers.removeCall(this);
        } else if (isSubmitted) {
            home.submit(() -> home.timers.removeCall(this));
        }
        CallListener listener = settings.listener();
        if (listener != null) {
            Attempt attempt = lastAttempt;
            CallReport report = new CallReport(
                    operation.getName(),
                    settings.requestId(),
                    System.nanoTime() - startNanos,
                    attemptCount,
                    attempt == null ? null : attempt.endpoint().url,
                    attempt != null && attempt.isStreamed(),
                    error);
            Transport.notifyListener(() -> listener.onEnd(report));
        }
    }
}
