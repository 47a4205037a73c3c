package io.stitchgraph.http.admission;

import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.Limits;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory and the expensive calls in flight. Small requests have their own budget, so bulk writes, listings
 * and exports cannot cause a check to be refused. Thread-safe; a {@link Reservation} is owned by one HTTP thread.
 */
public final class Admission {
    private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;
    static final int MAX_SMALL_LISTING_LIMIT = 1000;
    private static final int MAX_SCRAPE_COUNT = 8;
    private static final int UNIT_BYTES = 1 << 10;

    private final Budget smallRequestBytes;
    private final Budget largeRequestBytes;
    private final Budget smallListings;
    private final Budget largeListings;
    private final Budget exports;
    private final Budget scrapes = new Budget("metrics scrapes", MAX_SCRAPE_COUNT);
    private final BatchThrottle batches = new BatchThrottle();

    public Admission(Limits limits) {
        smallRequestBytes = new Budget("bytes of small requests", limits.smallRequestBytes());
        largeRequestBytes = new Budget("bytes of large requests", limits.largeRequestBytes());
        smallListings = new Budget("listings", limits.smallListingCount());
        largeListings = new Budget("listings with limit above " + MAX_SMALL_LISTING_LIMIT, limits.largeListingCount());
        exports = new Budget("exports", limits.exportCount());
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    public long getReservedBytes() {
        return smallRequestBytes.used.get() + largeRequestBytes.used.get();
    }

    /** All threads share a budget. In whole units, a check changes it only at its start and its end. */
    private static long roundUp(long byteCount) {
        return Math.ceilDiv(byteCount, UNIT_BYTES) * UNIT_BYTES;
    }

    private Budget getByteBudget(long requestBytes) {
        return requestBytes <= MAX_SMALL_REQUEST_BYTES ? smallRequestBytes : largeRequestBytes;
    }

    /** The resources that one request holds. A method that refuses throws a 429 and changes nothing. */
    public final class Reservation {
        private long byteCount;
        private long batchBytes;
        private @Nullable Budget callBudget;

        /**
         * Refuses a request whose declared size does not fit now. It reserves nothing, because a client that declares a
         * body and does not send it must not displace others.
         */
        public void checkCapacity(long expectedBytes) {
            getByteBudget(expectedBytes).checkCapacity(expectedBytes);
        }

        public void reserveBytes(long addedBytes) {
            Budget budget = getByteBudget(byteCount + addedBytes);
            budget.checkCapacity(budget == getByteBudget(byteCount) ? addedBytes : byteCount + addedBytes);
            setBytes(byteCount + addedBytes);
        }

        /** Accounts for memory that is already allocated, even above the limit. */
        public void setBytes(long newByteCount) {
            Budget budget = getByteBudget(newByteCount);
            if (budget != getByteBudget(byteCount)) {
                budget.used.addAndGet(roundUp(newByteCount));
                getByteBudget(byteCount).used.addAndGet(-roundUp(byteCount));
            } else if (roundUp(newByteCount) != roundUp(byteCount)) {
                budget.used.addAndGet(roundUp(newByteCount) - roundUp(byteCount));
            }
            byteCount = newByteCount;
        }

        /**
         * Replaces the request's bytes by those of its response. Unread responses can take the large requests' bytes above
         * their limit. A large response to a small request is then refused, unless the number of such calls is bounded.
         */
        public void reserveResponse(long responseBytes) {
            if (responseBytes > Math.max(byteCount, MAX_SMALL_REQUEST_BYTES) && callBudget == null) {
                largeRequestBytes.checkCapacity(0);
            }
            setBytes(responseBytes);
        }

        /** Returns what this request holds of the small requests' budget. */
        public long getSmallRequestBytes() {
            return byteCount <= MAX_SMALL_REQUEST_BYTES ? byteCount : 0;
        }

        /** Returns whether the large requests' budget or a call count bounds the memory of this request. */
        public boolean isBulk() {
            return byteCount > MAX_SMALL_REQUEST_BYTES || callBudget != null;
        }

        public void checkBatch(long bodyBytes) {
            if (bodyBytes >= BatchThrottle.MIN_BATCH_BYTES) {
                batches.checkCapacity(bodyBytes, System.nanoTime());
            }
        }

        public void reserveEdgeWrite(long bodyBytes) {
            checkBatch(bodyBytes);
            if (bodyBytes >= BatchThrottle.MIN_BATCH_BYTES) {
                batchBytes = bodyBytes;
                batches.addBytes(bodyBytes);
            }
        }

        /** Called when the service has refused this request as overloaded. */
        public void handleServiceRefusal() {
            if (batchBytes > 0) {
                release();
                batches.handleServiceRefusal(System.nanoTime());
            }
        }

        /** Only unread responses take the bytes above their limit, so large writes alone refuse no listing. */
        public void reserveListing(int limit) {
            largeRequestBytes.checkCapacity(0);
            reserveCall(limit <= MAX_SMALL_LISTING_LIMIT ? smallListings : largeListings);
        }

        public void reserveExport() {
            reserveCall(exports);
        }

        public void reserveScrape() {
            reserveCall(scrapes);
        }

        public void release() {
            if (byteCount > 0) {
                setBytes(0);
            }
            if (batchBytes > 0) {
                batches.addBytes(-batchBytes);
                batchBytes = 0;
            }
            if (callBudget != null) {
                callBudget.used.decrementAndGet();
                callBudget = null;
            }
        }

        private void reserveCall(Budget budget) {
            budget.checkCapacity(1);
            budget.used.incrementAndGet();
            callBudget = budget;
        }
    }

    /** The check and the addition are separate steps, so each HTTP thread can exceed limit by one reservation. */
    private static final class Budget {
        private final AtomicLong used = new AtomicLong();
        private final long limit;
        private final String refusalMessage;

        Budget(String unit, long limit) {
            this.limit = limit;
            refusalMessage = "this server is at its limit of " + limit + " " + unit + " in flight";
        }

        void checkCapacity(long amount) {
            if (used.get() + amount > limit) {
                throw new ApiException(ApiError.RESOURCE_EXHAUSTED, refusalMessage);
            }
        }
    }
}
