package io.stitchgraph.client;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings that may differ between the calls of one client.
 *
 * @param requestId empty for none
 * @param requiredVersion null for none
 * @param waitNanos the part of timeoutNanos for which a healthy server may hold the response
 * @param importId 0 for none
 */
record CallSettings(
        long timeoutNanos,
        int maxAttempts,
        String requestId,
        @Nullable CallListener listener,
        @Nullable LongSupplier requiredVersion,
        long waitNanos,
        long importId) {
    private static final int MAX_REQUEST_ID_LENGTH = 128;

    CallSettings(long timeoutNanos, int maxAttempts, String requestId, @Nullable CallListener listener) {
        this(timeoutNanos, maxAttempts, requestId, listener, null, 0, 0);
    }

    CallSettings withRequiredVersion(LongSupplier version) {
        return new CallSettings(timeoutNanos, maxAttempts, requestId, listener, version, waitNanos, importId);
    }

    CallSettings withWait(Duration maxWait) {
        long nanos = Math.max(0, maxWait.toNanos());
        return new CallSettings(
                timeoutNanos + nanos, maxAttempts, requestId, listener, requiredVersion, nanos, importId);
    }

    CallSettings withImportId(long newImportId) {
        return new CallSettings(
                timeoutNanos, maxAttempts, requestId, listener, requiredVersion, waitNanos, newImportId);
    }

    CallSettings withSingleAttempt() {
        return new CallSettings(timeoutNanos, 1, requestId, listener, requiredVersion, waitNanos, importId);
    }

    CallSettings withTimeout(Duration timeout) {
        ClientOptions.requirePositive("timeoutMillis", timeout.toMillis());
        return new CallSettings(
                timeout.toNanos(), maxAttempts, requestId, listener, requiredVersion, waitNanos, importId);
    }

    CallSettings subtractElapsedTime(long elapsedNanos) {
        return new CallSettings(
                Math.max(0, timeoutNanos - elapsedNanos),
                maxAttempts,
                requestId,
                listener,
                requiredVersion,
                waitNanos,
                importId);
    }

    CallSettings withRequestId(String newRequestId) {
        if (newRequestId.length() > MAX_REQUEST_ID_LENGTH || !ClientOptions.isVisibleAscii(newRequestId)) {
            throw new IllegalArgumentException(
                    "requestId must be 1 to " + MAX_REQUEST_ID_LENGTH + " printable ASCII characters without spaces");
        }
        return new CallSettings(
                timeoutNanos, maxAttempts, newRequestId, listener, requiredVersion, waitNanos, importId);
    }
}
