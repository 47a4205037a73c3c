package io.stitchgraph.client;

import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request and the state of its attempts. After submission it is owned by the thread of one dispatcher. */
final class Call {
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

    final Request request;
    final long timeoutNanos;
    final long deadlineNanos;
    final int maxAttempts;
    final CompletableFuture<Body> result = new CompletableFuture<>();
    int attemptCount;
    int activeAttemptCount;
    long earliestHedgeNanos;
    /** True once bytes of the request may have reached a server. */
    boolean wasSent;

    @Nullable
    Endpoint lastEndpoint;

    @Nullable
    StitchgraphException lastError;

    Call(Request request, long timeoutNanos, int maxAttempts) {
        this.request = request;
        this.timeoutNanos = timeoutNanos;
        this.deadlineNanos = System.nanoTime() + timeoutNanos;
        this.maxAttempts = maxAttempts;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }

    boolean canStartAttempt() {
        boolean mayBeStored = wasSent || activeAttemptCount > 0;
        return !result.isDone()
                && attemptCount < maxAttempts
                && !(request.kind() == Request.Kind.AT_MOST_ONCE_WRITE && mayBeStored);
    }

    void fail(StitchgraphException error) {
        boolean isOutcomeKnown = !wasSent || error.getCode().isRejection();
        result.completeExceptionally(
                request.kind().isWrite() && !isOutcomeKnown ? new UnknownOutcomeException(error) : error);
    }

    /** Fails with a server's last refusal if there was one, because it names the cause. */
    void failAtDeadline() {
        if (lastError != null && (lastError.getCode() != ErrorCode.CONNECTION_FAILED || !wasSent)) {
            fail(lastError);
            return;
        }
        String server = lastEndpoint == null ? "" : " from " + lastEndpoint.url;
        fail(new StitchgraphException(
                ErrorCode.DEADLINE_EXCEEDED,
                "no response" + server + " within timeoutMillis=" + TimeUnit.NANOSECONDS.toMillis(timeoutNanos),
                lastError));
    }
}
