package io.stitchgraph.http;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts requests by call: a latency histogram of the successful ones, and errors by code. Recording allocates nothing
 * and loads no class of the metrics library. Thread-safe.
 */
final class RequestStatistics {
    private static final long[] BUCKET_BOUNDS_MICROS = {
        250, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000, Long.MAX_VALUE
    };
    private static final int ROUTE_COUNT = Route.values().length;
    private static final int ERROR_COUNT = ApiError.values().length;

    final SlowRequestLog slowRequestLog = new SlowRequestLog();

    private final AtomicLongArray bucketCounts = new AtomicLongArray(ROUTE_COUNT * BUCKET_BOUNDS_MICROS.length);
    private final AtomicLongArray totalMicros = new AtomicLongArray(ROUTE_COUNT);
    private final AtomicLongArray errorCounts = new AtomicLongArray((ROUTE_COUNT + 1) * ERROR_COUNT);

    /** route is null if the request was refused before it was routed. error is null for a success. */
    void recordRequest(@Nullable Route route, @Nullable ApiError error, long durationNanos) {
        if (error != null) {
            errorCounts.incrementAndGet(getErrorIndex(route, error));
        } else if (route != null) {
            long micros = durationNanos / 1000;
            int bucketIndex = 0;
            while (micros > BUCKET_BOUNDS_MICROS[bucketIndex]) {
                bucketIndex++;
            }
            bucketCounts.incrementAndGet(route.ordinal() * BUCKET_BOUNDS_MICROS.length + bucketIndex);
            totalMicros.addAndGet(route.ordinal(), micros);
        }
    }

    long countRequests() {
        return sumElements(bucketCounts) + sumElements(errorCounts);
    }

    static double[] getBucketBoundsSeconds() {
        return Arrays.stream(BUCKET_BOUNDS_MICROS)
                .mapToDouble(micros -> micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e6)
                .toArray();
    }

    /** Returns the count of each bucket, not cumulative. */
    long[] getBucketCounts(Route route) {
        long[] counts = new long[BUCKET_BOUNDS_MICROS.length];
        Arrays.setAll(counts, index -> bucketCounts.get(route.ordinal() * counts.length + index));
        return counts;
    }

    double getTotalSeconds(Route route) {
        return totalMicros.get(route.ordinal()) / 1e6;
    }

    long getErrorCount(@Nullable Route route, ApiError error) {
        return errorCounts.get(getErrorIndex(route, error));
    }

    private static long sumElements(AtomicLongArray counts) {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).sum();
    }

    private static int getErrorIndex(@Nullable Route route, ApiError error) {
        return (route == null ? ROUTE_COUNT : route.ordinal()) * ERROR_COUNT + error.ordinal();
    }
}
