package io.stitchgraph.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings that may differ between the calls of one client.
 *
 * @param requestId empty for none
 * @param requiredVersion null for none
 * @param waitNanos the part of timeoutNanos for which a healthy server may hold the first attempt's response
 * @param importId 0 for none
 * @param restoreId null, or a supplier of 0, for none
 */
record CallSettings(
        long timeoutNanos,
        int maxAttempts,
        String requestId,
        @Nullable CallListener listener,
        @Nullable LongSupplier requiredVersion,
        long waitNanos,
        long importId,
        @Nullable LongSupplier restoreId) {
    private static final int MAX_REQUEST_ID_LENGTH = 128;

    CallSettings(long timeoutNanos, int maxAttempts, String requestId, @Nullable CallListener listener) {
        this(timeoutNanos, maxAttempts, requestId, listener, null, 0, 0, null);
    }

    CallSettings withRequiredVersion(LongSupplier version) {
        return new CallSettings(
                timeoutNanos, maxAttempts, requestId, listener, version, waitNanos, importId, restoreId);
    }

    CallSettings withWait(Duration maxWait) {
        long nanos = Math.max(0, Math.min(TimeUnit.NANOSECONDS.convert(maxWait), Long.MAX_VALUE - timeoutNanos));
        return new CallSettings(
                timeoutNanos + nanos, maxAttempts, requestId, listener, requiredVersion, nanos, importId, restoreId);
    }

    CallSettings withImportId(long newImportId) {
        return new CallSettings(
                timeoutNanos, maxAttempts, requestId, listener, requiredVersion, waitNanos, newImportId, restoreId);
    }

    CallSettings withRestoreId(LongSupplier newRestoreId) {
        return new CallSettings(
                timeoutNanos, maxAttempts, requestId, listener, requiredVersion, waitNanos, importId, newRestoreId);
    }

    CallSettings withSingleAttempt() {
        return new CallSettings(timeoutNanos, 1, requestId, listener, requiredVersion, waitNanos, importId, restoreId);
    }

    CallSettings withTimeout(Duration timeout) {
        ClientOptions.requirePositive("timeoutMillis", timeout.toMillis());
        return new CallSettings(
                timeout.toNanos(), maxAttempts, requestId, listener, requiredVersion, waitNanos, importId, restoreId);
    }

    CallSettings subtractElapsedTime(long elapsedNanos) {
        return new CallSettings(
                Math.max(0, timeoutNanos - elapsedNanos),
                maxAttempts,
                requestId,
                listener,
                requiredVersion,
                waitNanos,
                importId,
                restoreId);
    }

    CallSettings withRequestId(String newRequestId) {
        if (newRequestId.length() > MAX_REQUEST_ID_LENGTH || !ClientOptions.isVisibleAscii(newRequestId)) {
            throw new IllegalArgumentException(
                    "requestId must be 1 to " + MAX_REQUEST_ID_LENGTH + " printable ASCII characters without spaces");
        }
        return new CallSettings(
                timeoutNanos, maxAttempts, newRequestId, listener, requiredVersion, waitNanos, importId, restoreId);
    }
}
