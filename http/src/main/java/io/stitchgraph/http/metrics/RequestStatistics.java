package io.stitchgraph.http.metrics;

import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.platform.DurationHistogram;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts requests by call: a latency histogram of the successful ones, and errors by code. Recording allocates nothing
 * and loads no class of the metrics library. Thread-safe.
 */
public final class RequestStatistics {
    private static final int ROUTE_COUNT = Route.values().length;
    private static final int ERROR_COUNT = ApiError.values().length;

    public final SlowRequestLog slowRequestLog = new SlowRequestLog();
    public final CheckOutcomes checkOutcomes = new CheckOutcomes();

    private final DurationHistogram[] durations = new DurationHistogram[ROUTE_COUNT];
    private final AtomicLongArray errorCounts = new AtomicLongArray((ROUTE_COUNT + 1) * ERROR_COUNT);

    public RequestStatistics() {
        Arrays.setAll(durations, _ -> new DurationHistogram());
    }

    /** route is null if the request was refused before it was routed. error is null for a success. */
    public void recordRequest(@Nullable Route route, @Nullable ApiError error, long durationNanos) {
        if (error != null) {
            errorCounts.incrementAndGet(getErrorIndex(route, error));
        } else if (route != null) {
            durations[route.ordinal()].addDuration(durationNanos);
        }
    }

    public long countRequests() {
        return Arrays.stream(durations).mapToLong(DurationHistogram::getCount).sum()
                + IntStream.range(0, errorCounts.length())
                        .mapToLong(errorCounts::get)
                        .sum();
    }

    DurationHistogram getDurations(Route route) {
        return durations[route.ordinal()];
    }

    long getErrorCount(@Nullable Route route, ApiError error) {
        return errorCounts.get(getErrorIndex(route, error));
    }

    private static int getErrorIndex(@Nullable Route route, ApiError error) {
        return (route == null ? ROUTE_COUNT : route.ordinal()) * ERROR_COUNT + error.ordinal();
    }
}
