package io.stitchgraph.http.metrics;

import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.Route;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs slow requests without their keys. A stall makes every request slow at once, so the lines are limited in rate and
 * written on a worker. Thread-safe.
 */
public final class SlowRequestLog {
    public static final long THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    public static final long BULK_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(SlowRequestLog.class);
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_LINES_PER_PERIOD = 10;

    private long periodStartNanos = System.nanoTime();
    private int lineCount;
    private long omittedCount;

    /** trace must not change after this call. error is null for a success. */
    public synchronized void logRequest(
            String requestId, Route route, @Nullable ApiError error, RequestTrace trace, Executor workers) {
        long nowNanos = System.nanoTime();
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            lineCount = 0;
        }
        if (lineCount == MAX_LINES_PER_PERIOD) {
            omittedCount++;
            return;
        }
        lineCount++;
        long omittedBefore = omittedCount;
        omittedCount = 0;
        workers.execute(() -> LOGGER.info(
                "Slow request: id={} path={} result={} {} omittedBefore={}",
                requestId,
                route.path,
                error == null ? "OK" : error,
                trace.formatSteps(),
                omittedBefore));
    }
}
