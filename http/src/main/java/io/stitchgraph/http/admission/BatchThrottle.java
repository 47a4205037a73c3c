package io.stitchgraph.http.admission;

import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Refuses a batch of edges or bans before it is parsed if the service would probably refuse it afterwards. The service limits
 * edges, whose count only parsing reveals, so each of its refusals briefly limits the body bytes to those then in flight.
 * journal/overload.md has the measurements. Thread-safe; a race admits or refuses one batch too many.
 */
final class BatchThrottle {
    /** Above the size of any check, also with the longest keys. */
    static final int MIN_BATCH_BYTES = 40 << 10;

    private static final long LIMIT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Limit(long byteCount, long expiryNanos) {}

    private final AtomicLong bytesInFlight = new AtomicLong();
    private volatile Limit limit = new Limit(Long.MAX_VALUE, 0);

    /** Throws a 429 if the batch does not fit. It always fits if no other is in flight. */
    void checkCapacity(long batchBytes, long nowNanos) {
        Limit current = limit;
        long usedBytes = bytesInFlight.get();
        if (usedBytes > 0 && usedBytes + batchBytes > current.byteCount() && nowNanos - current.expiryNanos() < 0) {
            throw new ApiException(ApiError.RESOURCE_EXHAUSTED, "this server has too many writes in flight");
        }
    }

    void addBytes(long byteCount) {
        bytesInFlight.addAndGet(byteCount);
    }

    /** Called once the refused batch's bytes have been subtracted. */
    void handleServiceRefusal(long nowNanos) {
        limit = new Limit(bytesInFlight.get(), nowNanos + LIMIT_LIFETIME_NANOS);
    }
}
